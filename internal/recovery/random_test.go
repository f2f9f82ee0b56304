package recovery

import (
	"bytes"
	"cmp"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/internal/chain/salvage"
	"github.com/keelhaul/keelhaul/internal/chain/store"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/disk/memfs"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/ledger"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/record/transit"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/promise"
)

var histories = flag.Uint64("histories", 200, "how many histories, of three recoveries each, the test of random recoveries plays")

// The judge reckons from the events alone what each owner must have, wherever that ether is. It compares that with the ledger and
// the chains after every settlement block, and after every recovery.
//   - A recovery keeps what each owner had at the newest cashbook, but for the transactions that it undoes or adds.
//   - If an undone deposit or withdrawal was spent, its payer keeps the ether, and the operator pays. Nobody else ever pays.
//   - A deposit that neither a cashbook nor a surviving block names stays in the vault, for a refund to its payer.
//   - No cashbook and no final block is lost that an undamaged disk has.
//   - A promise is paid once. A successor pays each whose leg its chain lacks, and no other unless no disk could tell.
//
// Guarantees: G50, G51.
func TestEveryWeiKeepsItsOwnerThroughRandomRecoveries(t *testing.T) {
	network, counts := randomNetwork(t), &tally{counts: map[string]int{}}
	t.Run("seed", func(t *testing.T) {
		for seed := range *histories {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				counts.add("histories")
				e := newEconomy(t, network, seed, counts)
				for range 3 {
					e.play(e.IntN(60))
					e.wreck().recover()
				}
				e.play(5)
			})
		}
	})
	t.Log(counts.counts)
	if counts.counts["histories"] < 200 { // Only some seeds were asked for.
		return
	}
	for _, event := range []string{
		"cashbooks beyond the record", "chains that went back", "spent deposits", "debts", "removals", "lost removals",
		"carried deposits", "withheld pages", "damaged pages", "damaged chains", "pruned chains", "forged payouts",
		"withdrawals", "undone withdrawals", "spent withdrawals", "withdrawals that only a chain knew", "carried withdrawals",
	} {
		if counts.counts[event] == 0 {
			t.Errorf("the histories have no %s", event)
		}
	}
}

// A tally counts the events of all histories.
type tally struct {
	mu     sync.Mutex
	counts map[string]int
}

func (c *tally) add(event string) { c.addIf(true, event) }

func (c *tally) addIf(hasHappened bool, event string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if hasHappened {
		c.counts[event]++
	}
}

// randomNetwork makes a configuration, whose directory no history changes.
func randomNetwork(t *testing.T) *config.Network {
	g := randomGenesis()
	topology := config.Topology{Tuning: config.DefaultTuning()}
	add := func(role config.Role, names ...string) {
		for _, name := range names {
			port := 100 + len(topology.Nodes)
			node := config.Node{Name: name, Role: role, HTTP: fmt.Sprint("host:", port), Peer: fmt.Sprint("host:", port+50)}
			topology.Nodes = append(topology.Nodes, node)
		}
	}
	add(config.Sequencer, "sequencer")
	add(config.Oracle, "oracle")
	add(config.Gateway, "gateway")
	add(config.Settlement, members...)
	add(config.ChainRole, g.Chains[0].Name, g.Chains[1].Name, g.Chains[2].Name, g.Chains[twinChain].Name+genesis.StandbySuffix)
	keyed := randomGenesis() // Create gives it new keys.
	keyed.Escrow = genesis.Ether(1000)
	created, err := config.Create(t.TempDir(), keyed, topology)
	rulestest.Must(t, err)
	return &config.Network{Dir: created.Dir, Genesis: g, Topology: created.Topology}
}

// play plays some settlement blocks. In a successor, every old receipt is claimed in time, unless the network ends very early.
func (e *economy) play(blocks int) {
	isTakingClaims := func(blocksAhead uint64) bool {
		return e.earlier != nil && e.Height+blocksAhead < e.Config.Succession.ClaimsUntil
	}
	for range blocks {
		if isTakingClaims(0) && !isTakingClaims(1) {
			e.claimAll()
			for _, r := range e.receipts {
				r.hasLapsed = r.network != e.Genesis
			}
		}
		e.playBlock()
	}
	if isTakingClaims(0) && blocks >= 5 {
		e.claimAll()
	}
}

func (e *economy) claimAll() {
	for _, r := range e.receipts {
		if r.network != e.Genesis {
			e.actions = append(e.actions, &record.Action{Claim: r.Receipt})
		}
	}
	e.endBlock()
	for _, r := range e.receipts {
		if r.network != e.Genesis && !r.hasLapsed && !e.keeps(r) && !e.paid[r.Promise.Hash()] {
			_, err := e.Check(&record.Action{Claim: r.Receipt}, e.Store)
			e.t.Fatalf("the successor lacks the leg of %+v, and has not paid: %v", r.Promise, err)
		}
	}
}

// keeps reports whether a receipt's leg is at its position in a final block.
func (e *economy) keeps(r *heldReceipt) bool {
	leg := r.Promise.Legs[0]
	b := e.final[e.Config.ChainByID(leg.ChainID)].at(leg.BlockNumber)
	return b.number() == leg.BlockNumber && b.At(leg.Position) == leg.TxHash
}

// reckon changes owned by the events of a settlement block. surety is the team's from before it.
func (e *economy) reckon(before *moment, surety int64, verdicts *record.BlockVerdicts) {
	for chain, final := range e.final {
		e.exchange(before.final[chain], final)
		for _, b := range final.after(before.final[chain].number()) {
			e.wasFinal[b.hash] = true
			if slices.Contains(unnamedDeposits(e.Transit.Chains[chain], final), b) {
				e.t.Fatalf("the deposit in block %d of chain %d has not landed", b.number(), chain)
			}
			if p := b.payment; p != nil && p.isWithdrawal {
				e.counts.add("withdrawals")
				if w := withdrawalsOf(e.Transit.Chains[chain])[p.hash]; w.Amount.IsZero() || w.PromiseBy != 0 {
					e.t.Fatalf("the promised withdrawal in block %d of chain %d is %+v", b.number(), chain, w)
				}
			}
			if p := b.payment; p != nil && p.isDeposit() && p.from == team {
				surety += p.wei
			}
		}
		e.counts.addIf(e.Rules().Chains[chain].HasLeft() && !before.hasLeft[chain], "removals")
	}
	for _, v := range verdicts.Broken {
		r := e.receipts[slices.IndexFunc(e.receipts, func(r *heldReceipt) bool { return r.Promise.Hash() == v.PromiseHash })]
		p, penalty := &r.Promise, weiOf(r.Promise.Penalty)
		if e.paid[v.PromiseHash] {
			e.t.Fatalf("block %d pays %+v a second time", e.Height, *p)
		}
		if r.network != e.Genesis && e.keeps(r) && !r.isUnprovable {
			e.t.Fatalf("block %d pays %+v, whose leg has survived", e.Height, *p)
		}
		e.counts.addIf(r.network != e.Genesis && e.keeps(r), "kept promises that no disk could prove")
		e.paid[v.PromiseHash] = true
		e.owned.move(operator, p.Beneficiary, penalty)
		if r.network == e.Genesis && p.Legs[0].ChainID == e.Config.Chains[teamChain].ChainID {
			e.owned.move(team, operator, min(surety, penalty))
			surety -= min(surety, penalty)
		}
	}
	for _, m := range verdicts.Movements {
		if m.Cause != ledger.PaidOut {
			continue
		}
		signed, isSigned := e.orders[m.Account]
		if !isSigned || m.To != signed.To || m.ChainID != signed.ChainID || m.Amount != signed.Amount {
			e.t.Fatalf("block %d pays out %+v, and the order is %+v", e.Height, m, signed)
		}
		delete(e.orders, m.Account)
		e.owned.move(signed.Account, signed.To, weiOf(signed.Amount))
	}
}

// exchange reckons that a chain now ends with another block.
func (e *economy) exchange(from, to *sealed) {
	for _, owner := range owners {
		e.owned[owner] += to.transferred[owner] - from.transferred[owner]
	}
}

// checkOwners compares what the ledger and the final blocks give each owner with what the judge has reckoned.
func (e *economy) checkOwners() {
	l := e.Ledger
	has := purse{operator: weiOf(l.Escrow) + weiOf(l.Bond)}
	for _, a := range l.Accounts() {
		has[a.Address] += weiOf(a.Balance)
	}
	for _, debt := range l.Debts {
		has.move(operator, debt.Beneficiary, weiOf(debt.Amount))
	}
	has[team] += weiOf(e.Transit.Chains[teamChain].Surety.Amount)
	for chain, c := range e.Transit.Chains {
		has[payments.DepositVault] -= weiOf(c.Book.Shortfall)
		if e.hasLeft[chain] {
			continue
		}
		for _, p := range e.status.Chains[chain].Due.Payouts {
			has[p.Payout.To] += weiOf(p.Payout.Amount)
		}
		unnamed := int64(0)
		for _, b := range unnamedDeposits(c, e.final[chain]) {
			has[b.payment.from] += b.payment.wei
			unnamed += b.payment.wei
		}
		inVault, _ := uncredited(c, e.final[chain])
		for owner, wei := range inVault {
			has[owner] += wei
			unnamed += wei
		}
		supply := weiOf(c.Stray) + weiOf(c.Book.Withdrawals.WaitingSum())
		has[alice] += supply - unnamed
		for _, owner := range owners {
			if e.final[chain].balances[owner] < 0 {
				e.t.Fatalf("at block %d, owner %d has spent more than it had on chain %d", e.Height, slices.Index(owners, owner), chain)
			}
			has[owner] += e.final[chain].balances[owner]
			supply += e.final[chain].balances[owner]
		}
		if counted := weiOf(e.Transit.Supply(e.Rules(), chain)); counted != supply || c.Credited != e.final[chain].payouts() {
			e.t.Fatalf("at block %d, chain %d holds %d wei after %d payouts, and the ledger counts %d after %d",
				e.Height, chain, supply, e.final[chain].payouts(), counted, c.Credited)
		}
	}
	for address := range has {
		if has[address] != e.owned[address] {
			e.t.Fatalf("at block %d, owner %d has %d wei, and must have %d", e.Height, slices.Index(owners, address), has[address], e.owned[address])
		}
	}
}

// recover makes a successor from the wreck, and begins it.
func (w *wreck) recover() {
	network := &config.Network{Dir: w.network.Dir, Genesis: w.Config, Topology: w.network.Topology}
	for chain, c := range w.Config.Running {
		if w.hasLeft[chain] { // The operator's network.toml is the latest.
			network.Nodes = slices.DeleteFunc(slices.Clone(network.Nodes), func(n config.Node) bool { return n.Name == c.Name })
			network.Revoked = append(slices.Clone(network.Revoked), c.Name)
		}
	}
	survey, err := Inspect(Sources{FS: w.fs, Network: network, Dirs: []string{"/remains"}})
	w.must(err)
	defer survey.Close()
	now := time.UnixMilli(w.Config.TimeMs).Add(time.Duration(len(w.receipts)) * time.Minute)
	claimFor := []time.Duration{time.Hour, time.Hour, time.Second}[w.IntN(3)] // The last lasts for one look-back.
	p, err := survey.Plan(w.t.Context(), Choices{
		Successor: true, LoseChainBlocks: true, ClaimFor: claimFor, Now: now, Random: rand.NewChaCha8([32]byte{byte(w.Uint32())}),
	})
	w.must(err)
	w.t.Log(p)
	height, shown := p.record.state.Height, p.record.state.Height
	if run := survey.cashbook; run != nil {
		w.counts.addIf(run.Last.Height > height, "cashbooks beyond the record")
		height, shown = max(height, run.Height), max(shown, run.Last.Height)
	}
	if height < w.booked {
		w.t.Fatalf("the successor has the cashbook of block %d, and a disk has that of block %d", height, w.booked)
	}
	w.checkProven(p, &w.past[shown])
	w.continueFrom(p, &w.past[height])
	key, err := crypto.HexToECDSA(string(bytes.TrimSpace(p.files["keys/sequencer.signer"])))
	w.must(err)
	w.earlier = &earlierNetwork{w.network, w.past}
	w.begin(&config.Network{Dir: network.Dir, Genesis: p.next.Genesis.Founding(), Topology: p.next.Topology}, key)
	w.counts.add("recoveries")
	w.counts.addIf(len(w.Ledger.Debts) > 0, "debts")
}

// checkProven checks the recovery's word on which blocks were final, since that excuses payments. shown is the last moment
// whose final blocks the record or a page names.
func (w *wreck) checkProven(p *Plan, shown *moment) {
	for chain, final := range shown.final {
		head, proven := w.headOf(chain, p.chains[chain]), p.chains[chain].LastProven()
		isTooLow, isTooHigh := head.has(final) && proven < final.number(), proven > 0 && !w.wasFinal[head.at(proven).hash]
		if (isTooLow || isTooHigh) && !shown.hasLeft[chain] {
			w.t.Fatalf("chain %d is said to be proven up to block %d, and the disks show block %d as final", chain, proven, final.number())
		}
	}
}

// continueFrom reckons what each owner has in a successor that has the cashbook of a moment.
func (w *wreck) continueFrom(p *Plan, booked *moment) {
	w.owned, w.paid = maps.Clone(booked.owned), maps.Clone(booked.paid)
	state, err := rules.Restore(w.Config, booked.checkpoint)
	w.must(err)
	successor := rules.NewState(p.next.Genesis)
	// teamCanRepay is what the team has in the ledger's hands, less the deposits that it has on the chains again.
	teamCanRepay := weiOf(state.Transit.Chains[teamChain].Surety.Amount) + weiOf(state.Ledger.Balance(team))
	undone := purse{} // what the undone withdrawals had credited
	for chain, final := range booked.final {
		w.counts.addIf(w.hasLeft[chain] && !booked.hasLeft[chain], "lost removals")
		head := w.headOf(chain, p.chains[chain])
		if head.number() < w.leastHead[chain] && !booked.hasLeft[chain] {
			w.t.Fatalf("chain %d goes on from block %d, and a disk has its final block %d", chain, p.chains[chain].Head().Number, w.leastHead[chain])
		}
		w.counts.addIf(!head.has(final), "chains that went back")
		w.exchange(final, head)
		before, after := state.Transit.Chains[chain], successor.Transit.Chains[chain]
		teamCanRepay += landedFrom(team, after) - landedFrom(team, before)
		var refundable int64
		for _, b := range unnamedDeposits(after, head) {
			isNew := !slices.Contains(unnamedDeposits(before, final), b)
			isThisOne := func(d transit.Deposit) bool { return d.TxHash == b.payment.hash }
			needsRefund := chain == teamChain && !slices.ContainsFunc(slices.Concat(before.Awaited, before.Landed), isThisOne)
			if w.counts.addIf(isNew, "deposits that no disk names"); isNew && !needsRefund && (final.has(b) || w.hasAllFrom(b.number(), head)) {
				w.t.Fatalf("the deposit in block %d of chain %d counts for nobody", b.number(), chain)
			}
			if w.counts.addIf(isNew && needsRefund, "deposits that need a refund"); isNew && needsRefund {
				refundable += b.payment.wei
			}
		}
		if weiOf(after.Stray) < refundable {
			w.t.Fatalf("chain %d has %d wei for refunds, and deposits of %d need one", chain, weiOf(after.Stray), refundable)
		}
		if chain == teamChain && slices.ContainsFunc(after.Landed, func(d transit.Deposit) bool { return d.IsUnannounced() }) {
			w.t.Fatal("a deposit counts on the word of a chain with a surety")
		}
		w.judgeWithdrawals(before, after, head, undone)
		if was, is := &before.Book.Withdrawals, &after.Book.Withdrawals; is.Given.Lt(&was.Given) || is.Cap != was.Cap || is.IsCapSet != was.IsCapSet {
			w.t.Fatalf("the recovery has renewed the cap of chain %d", chain)
		}
		if chain == evmChain { // Alice keeps a refund whose stray ether she has on the chain again.
			inVault, _ := uncredited(before, final)
			refunded := strayOf(final) + inVault.sum() - weiOf(before.Stray) - weiOf(before.Book.Withdrawals.WaitingSum())
			w.owned.move(operator, alice, max(0, refunded-strayOf(head)))
		}
		w.final[chain], w.next[chain] = head, w.carried(p.carried[chain], head)
	}
	for _, owner := range owners {
		// A deposit that only its chain knew may have repaid a debt to the owner.
		canRepay := weiOf(state.Ledger.Balance(owner)) + owedTo(owner, state.Ledger) - owedTo(owner, successor.Ledger)
		if owner == team { // Its surety repays only its deposits.
			canRepay = min(canRepay, teamCanRepay)
		}
		w.owned.move(operator, owner, max(0, undone[owner]-canRepay))
		w.counts.addIf(undone[owner] > max(0, canRepay), "spent withdrawals")
	}
	w.counts.addIf(teamCanRepay < 0, "spent deposits")
	for _, r := range w.receipts {
		leg := r.Promise.Legs[0]
		chain := w.Config.ChainByID(leg.ChainID)
		isProven := leg.BlockNumber <= p.chains[chain].LastProven()
		switch {
		case leg.BlockNumber <= w.past[0].final[chain].number(): // The inheritance has the evidence.
			r.isUnprovable = r.isUnprovable || !isProven
		case leg.BlockNumber <= p.finalOf(chain) && isProven: // The record has it.
			r.isUnprovable = r.isUnprovable || (w.isRecordDamaged && !w.hasAllFrom(leg.BlockNumber, w.final[chain]))
		default:
			r.isUnprovable = r.isUnprovable || !w.hasAllFrom(leg.BlockNumber, w.final[chain])
		}
	}
}

// headOf returns the last block of a chain's remains. The recovery may have sealed the last ones itself.
func (w *wreck) headOf(chain int, remains *salvage.Remains) *sealed {
	tree, last := w.trees[chain], remains.Head()
	if known := tree.byHash[last.Hash(w.Config)]; known != nil {
		return known
	}
	headers, err := remains.HeadersAfter(remains.LastProven())
	txs := map[promise.BlockNumber]*payment{}
	w.must(errors.Join(err, remains.BlocksAfter(remains.LastProven(), func(number promise.BlockNumber, hashes []common.Hash) {
		for _, hash := range hashes {
			txs[number] = w.signed[hash]
		}
	})))
	slices.SortFunc(headers, func(a, b protocol.Header) int { return cmp.Compare(a.Number, b.Number) })
	for _, h := range headers {
		if parent := tree.byHash[h.ParentHash]; tree.byHash[h.Hash(w.Config)] == nil {
			tree.seal(parent, txs[h.Number], nil)
		}
	}
	return tree.byHash[last.Hash(w.Config)]
}

// carried returns the transactions of the blocks after head that a chain must seal in the successor.
func (w *wreck) carried(open salvage.OpenLegs, head *sealed) (next []*payment) {
	if open.Last == 0 {
		return nil
	}
	fs := memfs.New()
	w.must(open.Write(fs, "/", 1<<20))
	log, err := disk.Open("/"+store.LogDir, disk.Options{FS: fs, ReadOnly: true, KeepHoles: true})
	w.must(err)
	defer log.Close()
	next = make([]*payment, open.Last-head.number())
	for number := log.First(); number < log.Next(); number++ {
		encoded, errOfRead := log.Read(number)
		r, err := blockstore.Decode(encoded)
		w.must(errors.Join(errOfRead, err))
		p := w.signed[r.Run.Legs[0].Hash]
		w.counts.addIf(p.isDeposit(), "carried deposits")
		w.counts.addIf(p.isWithdrawal, "carried withdrawals")
		next[r.Start.Block-head.number()-1] = p
	}
	return next
}

// hasAllFrom reports whether a block has survived, with the later ones that prove it to be a part of the chain.
func (w *wreck) hasAllFrom(number promise.BlockNumber, head *sealed) bool {
	return !slices.ContainsFunc(head.after(number-1), func(b *sealed) bool { return !w.surviving[b] })
}

// unnamedDeposits returns the blocks up to last with a deposit that the ledger does not count. Such ether must be stray.
func unnamedDeposits(c *transit.Chain, last *sealed) []*sealed {
	return slices.DeleteFunc(last.after(0), func(b *sealed) bool {
		isThisOne := func(d transit.Deposit) bool { return d.TxHash == b.payment.hash }
		return b.payment == nil || !b.payment.isDeposit() || slices.ContainsFunc(c.Landed, isThisOne)
	})
}

func landedFrom(payer common.Address, c *transit.Chain) (wei int64) {
	for _, d := range c.Landed {
		if d.From == payer {
			wei += weiOf(d.Amount)
		}
	}
	return wei
}

func strayOf(last *sealed) (wei int64) {
	for _, b := range last.after(0) {
		if p := b.payment; p != nil && p.isStray {
			wei += p.wei
		}
	}
	return wei
}

// withdrawalsOf returns the withdrawals that the ledger lists for a chain, by hash.
func withdrawalsOf(c *transit.Chain) map[common.Hash]transit.Withdrawal {
	all := map[common.Hash]transit.Withdrawal{}
	for _, w := range slices.Concat(c.Book.Withdrawals.Waiting, c.Book.Withdrawals.Logs[0], c.Book.Withdrawals.Logs[1]) {
		all[w.TxHash] = w
	}
	return all
}

// uncredited returns what the withdrawals up to last have left in the vault, and whether any of that is stray.
func uncredited(c *transit.Chain, last *sealed) (inVault purse, isHeld bool) {
	inVault, listed := purse{}, withdrawalsOf(c)
	for _, b := range last.after(0) {
		if p := b.payment; p != nil && p.isWithdrawal {
			inVault[p.from] += p.wei - weiOf(listed[p.hash].Credited)
		}
	}
	return inVault, inVault.sum() > weiOf(c.Book.Withdrawals.WaitingSum())
}

func (p purse) sum() (wei int64) {
	for _, part := range p {
		wei += part
	}
	return wei
}

// judgeWithdrawals checks that a successor lists the withdrawals up to a chain's head, as far as their blocks have survived, and no
// others. It adds to undone what the others had credited.
func (w *wreck) judgeWithdrawals(before, after *transit.Chain, head *sealed, undone purse) {
	old, kept := withdrawalsOf(before), withdrawalsOf(after)
	for hash, lost := range old {
		if _, isKept := kept[hash]; !isKept {
			w.counts.add("undone withdrawals")
			undone[lost.From] += weiOf(lost.Credited)
		}
	}
	for _, b := range head.after(0) {
		if p := b.payment; p != nil && p.isWithdrawal {
			_, wasListed := old[p.hash]
			_, isListed := kept[p.hash]
			w.counts.addIf(isListed && !wasListed, "withdrawals that only a chain knew")
			if delete(kept, p.hash); !isListed && b.number() > w.past[0].final[w.Config.ChainByID(b.Header.ChainID)].number() && w.hasAllFrom(b.number(), head) {
				w.t.Fatalf("the withdrawal in block %d of chain %d counts for nobody", b.number(), b.Header.ChainID)
			}
		}
	}
	if len(kept) > 0 {
		w.t.Fatalf("the successor lists %+v, which its chain lacks", kept)
	}
}

func owedTo(owner common.Address, l *ledger.Ledger) (wei int64) {
	for _, debt := range l.Debts {
		if debt.Beneficiary == owner {
			wei += weiOf(debt.Amount)
		}
	}
	return wei
}
