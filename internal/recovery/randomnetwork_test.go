package recovery

import (
	"crypto/ecdsa"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/page"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/disk/memfs"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/recordstore"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/record/transit"
	"github.com/keelhaul/keelhaul/promise"
)

// This file plays the network of TestEveryWeiKeepsItsOwnerThroughRandomRecoveries, by the real rules.

// The first chain has a standby, the second an EVM, and the third belongs to a team with a surety.
const twinChain, evmChain, teamChain, chainCount = 0, 1, 2, 3

var (
	aliceKey  = crypto.ToECDSAUnsafe(crypto.Keccak256([]byte("alice")))
	teamKey   = crypto.ToECDSAUnsafe(crypto.Keccak256([]byte("team")))
	ownerKeys = []*ecdsa.PrivateKey{aliceKey, rulestest.BobKey, teamKey, rulestest.OperatorKey}

	alice, team, operator = rulestest.AddressOf(aliceKey), rulestest.AddressOf(teamKey), rulestest.AddressOf(rulestest.OperatorKey)
	owners                = []common.Address{alice, rulestest.Bob, team, operator}
)

func randomGenesis() *genesis.Genesis {
	g := rulestest.SmallGenesis()
	g.Chains = slices.Clone(genesis.Default(time.UnixMilli(g.TimeMs)).Chains[:chainCount])
	g.Chains[evmChain].UseEVM()
	g.SlotMs, g.ClaimWindow = 1000, 2 // The look-back is 25 blocks.
	g.Chains[teamChain].FeeRecipient = team
	g.Testing, g.InitialBalance, g.Alloc = false, new(uint256.Int), map[common.Address]*uint256.Int{}
	g.Escrow, g.Bond = uint256.NewInt(250*params.GWei), uint256.NewInt(100*params.GWei)
	for _, owner := range owners {
		g.Alloc[owner] = uint256.NewInt(100 * params.GWei)
	}
	return g
}

// A chainNode is one node of a chain. It has the pages up to the settlement block heard.
type chainNode struct {
	name  string
	chain int
	tip   *sealed
	heard uint64
}

// A moment is the network after one settlement block.
type moment struct {
	checkpoint []byte
	status     *protocol.SettlementStatus
	hasLeft    [chainCount]bool
	final      [chainCount]*sealed
	nodes      []chainNode
	// owned is what each owner must have, as the judge has reckoned it from the events.
	owned purse
	// paid has the promises that were paid by then, in this network or a predecessor.
	paid map[common.Hash]bool
}

// A heldReceipt is a receipt, and what the judge knows of it.
type heldReceipt struct {
	*promise.Receipt
	network common.Hash
	// isUnprovable says that a recovery found the block of one of its legs on no disk, or could not prove it final.
	isUnprovable bool
	// hasLapsed says that a successor has come to the end of its window for old receipts.
	hasLapsed bool
}

// An economy is a line of networks, of which each is the successor of the one before.
type economy struct {
	*rand.Rand
	*rulestest.Game
	t       *testing.T
	network *config.Network
	signer  *ecdsa.PrivateKey
	trees   [chainCount]*blockTree
	counts  *tally

	moment           // the present
	past    []moment // of this network, by height
	pages   []*keptPage
	earlier *earlierNetwork // nil in the first

	receipts []*heldReceipt
	signed   map[common.Hash]*payment
	// next has the transactions of a chain's next blocks, which it had received before a recovery.
	next    [chainCount][]*payment
	actions []*record.Action
	// orders has each owner's payout in the open block.
	orders map[common.Address]promise.Payout
	// wasFinal has the blocks that any of the networks has taken as final.
	wasFinal map[common.Hash]bool
	gas      uint64 // rises with each transaction, so that no two are equal
}

func newEconomy(t *testing.T, network *config.Network, seed uint64, counts *tally) *economy {
	e := &economy{Rand: rand.New(rand.NewPCG(seed, 0)), t: t, counts: counts, signed: map[common.Hash]*payment{}, gas: 50_000}
	g := network.Genesis
	e.orders, e.wasFinal = map[common.Address]promise.Payout{}, map[common.Hash]bool{}
	e.owned, e.paid = purse{operator: weiOf(*g.Escrow) + weiOf(*g.Bond)}, map[common.Hash]bool{}
	for chain := range chainCount {
		e.trees[chain], e.final[chain] = newBlockTree(g, chain)
		for _, owner := range owners {
			e.owned[owner] += weiOf(*g.Alloc[owner])
		}
	}
	e.begin(network, rulestest.SignerKey)
	return e
}

// begin starts a network, whose chains go on from their final blocks.
func (e *economy) begin(network *config.Network, signer *ecdsa.PrivateKey) {
	g := network.Genesis
	store, err := recordstore.Open("/record", disk.Options{FS: memfs.New(), SegmentBytes: 64 << 10})
	rulestest.Must(e.t, err)
	e.t.Cleanup(func() { store.Close() })
	e.Game = &rulestest.Game{State: rules.NewState(g), Config: g, T: e.t, Store: store, Body: record.Body{First: 1}}
	if g.Succession != nil {
		e.Body.First = g.Succession.FirstSequence
	}
	e.network, e.signer, e.past, e.pages, e.nodes, e.actions = network, signer, nil, nil, nil, nil
	for _, node := range network.Of(config.ChainRole) {
		chain := g.ChainOfNode(node.Name)
		e.nodes = append(e.nodes, chainNode{name: node.Name, chain: chain, tip: e.final[chain]})
	}
	for _, final := range e.final {
		for _, b := range final.after(0) {
			e.wasFinal[b.hash] = true
		}
	}
	e.remember()
}

// remember ends a moment.
func (e *economy) remember() {
	e.checkpoint, e.status = e.Checkpoint(), e.SettlementStatus()
	for chain := range chainCount {
		e.hasLeft[chain] = e.Rules().Chains[chain].HasLeft()
	}
	e.checkOwners()
	e.past = append(e.past, e.moment)
	e.nodes, e.owned, e.paid = slices.Clone(e.nodes), maps.Clone(e.owned), maps.Clone(e.paid)
}

func (e *economy) oneIn(n int) bool { return e.IntN(n) == 0 }

// upTo returns an amount from 1 wei to most, which is often most itself.
func (e *economy) upTo(most int64) int64 { return min(most, 1+e.Int64N(most+most/3)) }

// playBlock plays one settlement block, and what the chains do meanwhile.
func (e *economy) playBlock() {
	for i := range e.nodes {
		if n := &e.nodes[i]; !e.hasLeft[n.chain] {
			e.playNode(n)
		}
	}
	if e.oneIn(3) {
		e.promise(promise.Leg{ChainID: e.Config.Chains[e.IntN(chainCount)].ChainID, BlockNumber: 1e6, TxHash: common.Hash{1}})
	}
	for _, key := range ownerKeys {
		if e.oneIn(2) {
			e.payOut(key)
		}
	}
	if len(e.receipts) > 0 && e.oneIn(2) {
		e.actions = append(e.actions, &record.Action{Claim: e.receipts[e.IntN(len(e.receipts))].Receipt})
	}
	if e.oneIn(8) {
		e.Body.Actions = append(e.Body.Actions, []byte(record.Snapshot))
	}
	if tx := e.operatorTx(); tx != nil {
		tx.Nonce = e.Nonce()
		rulestest.Must(e.t, tx.Sign(e.Genesis, rulestest.OperatorKey))
		e.actions = append(e.actions, &record.Action{OperatorTx: tx})
	}
	e.endBlock()
}

func (e *economy) playNode(n *chainNode) {
	if !e.oneIn(4) {
		n.heard = e.Height
	}
	known := &e.past[n.heard]
	if final := known.final[n.chain]; !n.tip.has(final) || (e.oneIn(12) && n.tip.number() > final.number()) {
		n.tip = final // Its twin's block has won, or it has lost its last blocks.
	}
	carried := e.next[n.chain]
	for _, p := range carried {
		n.tip = e.trees[n.chain].seal(n.tip, p, known.due(n))
	}
	if e.oneIn(2) {
		p, payouts := e.payment(n), known.due(n)
		n.tip = e.trees[n.chain].seal(n.tip, p, payouts[:e.IntN(len(payouts)+1)])
		if p != nil && (p.isWithdrawal || (!p.isDeposit() && e.oneIn(2))) {
			e.promise(promise.Leg{ChainID: n.tip.Header.ChainID, BlockNumber: n.tip.number(), TxHash: p.hash})
		}
	}
	if final := e.final[n.chain]; n.tip.has(final) && (carried != nil || e.oneIn(2)) {
		for _, b := range n.tip.after(final.number()) {
			e.Body.Rollups = append(e.Body.Rollups, b.Rollup)
		}
		e.final[n.chain], e.next[n.chain] = n.tip, nil
	}
}

// due returns the payouts that a node can credit next.
func (m *moment) due(n *chainNode) (payouts []promise.Payout) {
	if due := m.status.Chains[n.chain].Due; n.tip.payouts() >= due.Credited {
		for _, p := range due.Payouts[n.tip.payouts()-due.Credited:] {
			payouts = append(payouts, p.Payout)
		}
	}
	return payouts
}

// payment returns the transaction of a node's next block, or nil.
func (e *economy) payment(n *chainNode) *payment {
	if !e.Rules().Chains[n.chain].IsOpen() {
		return nil
	}
	for _, d := range e.Transit.Chains[n.chain].Awaited { // The node may get this leg before it hears of the announcement.
		if p := e.signed[d.TxHash]; n.tip.nonces[p.from] == p.nonce && n.tip.balances[p.from] >= p.wei && !e.oneIn(6) {
			return p
		}
	}
	key, to := ownerKeys[e.IntN(len(ownerKeys))], owners[e.IntN(len(owners))]
	if n.chain == evmChain && key == aliceKey && e.oneIn(2) {
		to = contract
	} else if e.oneIn(4) {
		return e.sign(key, n.tip, payments.DepositVault, promise.WithdrawalData)
	}
	return e.sign(key, n.tip, to, "")
}

// sign returns a payment that can follow a block, or nil.
func (e *economy) sign(key *ecdsa.PrivateKey, after *sealed, to common.Address, data transit.Purpose) *payment {
	from := rulestest.AddressOf(key)
	if e.gas++; after.balances[from] == 0 {
		return nil
	}
	p := newPayment(key, after.Header.ChainID, after.nonces[from], e.gas, to, e.upTo(after.balances[from]), string(data))
	e.signed[p.hash] = p
	return p
}

func (e *economy) promise(leg promise.Leg) {
	if !e.Rules().Chains[e.Config.ChainByID(leg.ChainID)].IsOpen() {
		return
	}
	p := e.Promise(uint64(e.upTo(40*params.GWei)), e.Height+3, leg)
	p.Beneficiary = owners[e.IntN(2)]
	e.receipts = append(e.receipts, &heldReceipt{Receipt: e.Receipt(e.AddStatement(p), e.signer), network: e.Genesis})
}

func (e *economy) payOut(key *ecdsa.PrivateKey) {
	from, chain := rulestest.AddressOf(key), e.IntN(chainCount)
	balance := weiOf(e.Ledger.Balance(from))
	if balance == 0 {
		return
	}
	wei := e.upTo(balance) / int64(1+7*e.IntN(2))
	if chain == evmChain {
		wei -= wei % params.GWei
	}
	order := &promise.Payout{
		Account: from, Nonce: e.Transit.Account(from).Nonce, ChainID: e.Config.Chains[chain].ChainID, To: from, Amount: uint256.Int{uint64(wei)},
	}
	if e.oneIn(3) {
		order.To = owners[e.IntN(len(owners))]
	}
	rulestest.Must(e.t, order.Sign(e.Config.Domain(), key))
	e.orders[from] = *order
	e.actions = append(e.actions, &record.Action{Payout: order, Tag: e.Uint64()})
}

// operatorTx returns an unsigned operator transaction, which the rules may skip, or nil.
func (e *economy) operatorTx() *record.OperatorTx {
	chain := e.IntN(chainCount)
	terms := &record.ChainTerms{Name: e.Config.Chains[chain].Name}
	for leaving := range chainCount {
		if tx := e.nextBalances(leaving); tx != nil && !e.oneIn(4) {
			return tx
		}
	}
	switch x := e.IntN(30); {
	case x < 3:
		return &record.OperatorTx{Kind: record.Withdraw, Amount: uint256.Int{uint64(e.upTo(1 + weiOf(e.Ledger.Backing())))}}
	case x < 5 && chain != twinChain:
		return &record.OperatorTx{Kind: record.RemoveChain, Chain: terms}
	case x < 9:
		if _, isHeld := uncredited(e.Transit.Chains[evmChain], e.final[evmChain]); isHeld { // The stray ether is not only Alice's.
			return nil
		}
		terms.Name = e.Config.Chains[evmChain].Name
		return &record.OperatorTx{Kind: record.Refund, Chain: terms, Signer: alice, Amount: e.Transit.Chains[evmChain].Stray}
	case x >= 26:
		terms.Name = e.Config.Chains[teamChain].Name
		_, waiting := e.Transit.Chains[teamChain].AtCap()
		return &record.OperatorTx{Kind: record.AllowWithdrawals, Chain: terms, Amount: uint256.Int{uint64(e.upTo(1 + 2*weiOf(waiting)))}}
	case x < 20:
		tx, key := &record.OperatorTx{Kind: record.OperatorTxKind(e.IntN(2))}, rulestest.OperatorKey
		if chain != teamChain && e.oneIn(2) {
			terms.Name = e.Config.Chains[teamChain].Name
			tx.Kind, tx.Chain, key = record.DepositSurety, terms, teamKey
		}
		i := slices.IndexFunc(e.nodes, func(n chainNode) bool { return n.chain == chain })
		if i < 0 {
			return nil
		}
		if p := e.sign(key, e.nodes[i].tip, payments.DepositVault, tx.Purpose()); p != nil {
			tx.Funding, tx.Amount = p.raw, uint256.Int{uint64(p.wei)}
			return tx
		}
	}
	return nil
}

// nextBalances is what remove-chain sends next for a chain that is at rest, or nil. Alice's stray ether is refunded first.
func (e *economy) nextBalances(chain int) *record.OperatorTx {
	c, final := e.Transit.Chains[chain], e.final[chain]
	isBusy := func(n chainNode) bool {
		return n.chain == chain && (!final.has(n.tip) || final != e.past[e.Height].final[chain])
	}
	if c.Exit.Stage != transit.Returning || c.Ordered() > c.Credited || e.next[chain] != nil || slices.ContainsFunc(e.nodes, isBusy) {
		return nil
	}
	tx := &record.OperatorTx{Kind: record.ReturnBalances, Chain: &record.ChainTerms{Name: e.Config.Chains[chain].Name}}
	if _, isHeld := uncredited(c, final); isHeld || (!c.Stray.IsZero() && chain != evmChain) {
		return nil
	} else if !c.Stray.IsZero() {
		tx.Kind, tx.Signer, tx.Amount = record.Refund, alice, c.Stray
		return tx
	}
	due, _ := c.Exit.Due(e.trees[chain].accountsAfter(final).Balances)
	var balances evm.Credits
	for _, a := range due[:min(2, len(due))] {
		balances = balances.Append(a.Address, &a.Balance)
	}
	tx.Balances = string(balances)
	return tx
}

// endBlock ends the settlement block, and has the judge reckon what it has changed.
func (e *economy) endBlock() {
	before := e.past[e.Height]
	surety := weiOf(e.Transit.Chains[teamChain].Surety.Amount)
	e.Body.Actions = append(e.Body.Actions, record.Complete(e.Height+1))
	verdicts := e.EndBlock(e.actions...)
	if e.actions = nil; e.Page() != nil {
		e.pages = append(e.pages, e.keepPage(e.Page()))
	}
	e.reckon(&before, surety, verdicts)
	clear(e.orders)
	if e.Height%4 == 0 { // A member that has just restarted must get the same page.
		restarted, err := rules.Restore(e.Config, before.checkpoint)
		rulestest.Must(e.t, err)
		if _, err = restarted.ApplyBlock(e.Blocks[e.Height-1], e.Store); err != nil || restarted.LastPage != e.LastPage {
			e.t.Fatalf("after a restart, block %d yields another page, or fails: %v", e.Height, err)
		}
	}
	e.remember()
}

// A keptPage is a page that the rules have yielded.
type keptPage struct {
	page.Header
	id      page.ID
	encoded []byte
}

func (e *economy) keepPage(encoded []byte) *keptPage {
	id, p, err := page.Decode(encoded)
	rulestest.Must(e.t, err)
	return &keptPage{p.Header, id, encoded}
}
