package rules_test

import (
	"fmt"
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/record/transit"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
	"github.com/keelhaul/keelhaul/promise"
)

// withdrawalOf returns a transaction in which Bob withdraws from a chain. publicGame gives him 500 wei on each.
func withdrawalOf(g *rulestest.Game, chain int, nonce, amount uint64) []byte {
	signer := types.NewEIP155Signer(new(big.Int).SetUint64(g.Config.Chains[chain].ChainID))
	return record.Encode(types.MustSignNewTx(rulestest.BobKey, signer, &types.LegacyTx{
		Nonce: nonce, Gas: 30_000, To: &payments.DepositVault, Value: new(big.Int).SetUint64(amount), Data: []byte(promise.WithdrawalData),
	}))
}

// promiseOf returns a promise without a penalty for these transactions, in Ferrow's next block.
func promiseOf(g *rulestest.Game, txs ...[]byte) *promise.Promise {
	p := g.Promise(0, g.Height+3)
	for i, raw := range txs {
		p.Legs = append(p.Legs, g.Leg(ferrow, g.Headers[ferrow].Number+1, promise.Position(i), 0))
		p.Legs[i].TxHash = crypto.Keccak256Hash(raw)
	}
	return p
}

// sealWithdrawals adds Ferrow's next block, which holds some transactions, and lists some.
func sealWithdrawals(g *rulestest.Game, held [][]byte, listed ...[]byte) {
	var hashes []common.Hash
	for _, raw := range held {
		hashes = append(hashes, crypto.Keccak256Hash(raw))
	}
	g.Seal(ferrow)
	g.EditLastRollup(ferrow, func(r *record.Rollup) {
		r.Hashes, r.Header.TxRoot = record.Flatten(hashes), protocol.TxRoot(hashes)
		r.Header.Payments = (&payments.Payments{Withdrawals: listed}).Encode()
	})
}

// withdraw ends a block in which these withdrawals are promised and final.
func withdraw(g *rulestest.Game, txs ...[]byte) {
	g.AddStatement(promiseOf(g, txs...))
	sealWithdrawals(g, txs, txs...)
	g.EndBlock()
}

func wantWithdrawn(t *testing.T, g *rulestest.Game, credited, waiting, stray uint64) {
	t.Helper()
	c := g.Transit.Chains[ferrow]
	got := [3]uint256.Int{g.Ledger.Balance(rulestest.Bob), c.Book.Withdrawals.WaitingSum(), c.Stray}
	if got != [3]uint256.Int{{credited}, {waiting}, {stray}} {
		t.Fatalf("at block %d, %v wei are credited, waiting and stray; want %d, %d and %d", g.Height, got, credited, waiting, stray)
	}
	restored, err := rules.Restore(g.Config, g.Checkpoint())
	rulestest.Must(t, err)
	g.State = restored
}

// Guarantees: G51.
func TestAWithdrawalCountsOnceWheneverItsPromiseComes(t *testing.T) {
	for name, play := range map[string]func(g *rulestest.Game, p *promise.Promise, seal func()){
		"a statement before the block": func(g *rulestest.Game, p *promise.Promise, seal func()) { g.AddStatement(p); g.EndBlock(); seal() },
		"a statement after the block":  func(g *rulestest.Game, p *promise.Promise, seal func()) { seal(); g.AddStatement(p); g.EndBlock() },
		"a claim":                      func(g *rulestest.Game, p *promise.Promise, seal func()) { seal(); g.EndBlock(g.ClaimOf(p)) },
		"a promise that broke long before the block": func(g *rulestest.Game, p *promise.Promise, seal func()) {
			g.AddStatement(p)
			g.EndBlocksUntil(40)
			wantWithdrawn(t, g, 0, 0, 0)
			seal()
		},
	} {
		t.Log(name)
		g := publicGame(t)
		tx := withdrawalOf(g, ferrow, 0, 70)
		p := promiseOf(g, tx)
		play(g, p, func() { sealWithdrawals(g, [][]byte{tx}, tx, tx); g.EndBlock() })
		wantWithdrawn(t, g, 70, 0, 0)
		sealWithdrawals(g, [][]byte{tx}, tx) // The chain replays it.
		g.EndBlock(g.ClaimOf(p))
		wantWithdrawn(t, g, 70, 70, 0)
		g.EndBlocksUntil(g.Height + rules.LookbackBlocks(g.Config))
		wantWithdrawn(t, g, 70, 0, 70)
		if overdue := g.Chains[ferrow].Overdue; overdue != nil {
			t.Errorf("the state still has %v", overdue)
		}
	}
}

// Guarantees: G51.
func TestAHostileChainWithdrawsNoMoreThanItsSupply(t *testing.T) {
	g := publicGame(t)
	absent, foreign, plain := withdrawalOf(g, ferrow, 0, 1), withdrawalOf(g, rulestest.Quay, 0, 2), g.TransferOf(ferrow, 0, 4)
	g.AddStatement(promiseOf(g, foreign, plain, absent))
	sealWithdrawals(g, [][]byte{foreign, plain}, absent, foreign, plain, []byte("junk"))
	g.EndBlock()
	wantWithdrawn(t, g, 0, 0, 0)

	withdraw(g, withdrawalOf(g, ferrow, 1, 9000))
	wantWithdrawn(t, g, 500, 8500, 0)
	if left := g.Transit.Supply(g.Rules(), rulestest.Quay); left.Uint64() != 500 || g.Ledger.Escrow != *g.Config.Escrow {
		t.Errorf("Quay has %v wei, and the escrow %v", left, g.Ledger.Escrow)
	}
}

// allowance returns the operator's order that a chain may give up an amount.
func allowance(t *testing.T, g *rulestest.Game, chain string, amount uint64) *record.Action {
	tx := &record.OperatorTx{Kind: record.AllowWithdrawals, Nonce: g.Nonce(), Amount: uint256.Int{amount}, Chain: &record.ChainTerms{Name: chain}}
	rulestest.Must(t, tx.Sign(g.Genesis, rulestest.OperatorKey))
	return &record.Action{OperatorTx: tx}
}

// Guarantees: G51, G52.
func TestAChainGivesUpNoMoreThanItsSuretyWithoutTheOperator(t *testing.T) {
	g := publicGame(t)
	g.Transit.Chains[ferrow].Surety = &transit.Surety{Guarantor: rulestest.Alice, Amount: uint256.Int{100}}
	wantWithdrawn(t, g, 0, 0, 0)
	withdraw(g, withdrawalOf(g, ferrow, 0, 250), withdrawalOf(g, ferrow, 1, 30))
	wantWithdrawn(t, g, 100, 180, 0)
	if waiting := g.Transit.Chains[ferrow].Book.Withdrawals.Waiting; len(waiting) != 1 || waiting[0].Nonce != 0 {
		t.Fatalf("the large withdrawal holds the small one up: %+v", waiting)
	}
	g.EndBlocksUntil(g.Height + 3*rules.LookbackBlocks(g.Config))
	wantWithdrawn(t, g, 100, 180, 0)
	if atCap := g.EtherAtCap(); len(atCap) != 1 || atCap["ferrow"] != genesis.InEther(uint256.Int{180}) {
		t.Fatalf("the operator is told that %v ether wait", atCap)
	}

	renewal := allowance(t, g, "ferrow", 100)
	g.EndBlock(renewal)
	g.EndBlock(renewal) // Anybody can send it again.
	g.EndBlocksUntil(g.Height + rules.LookbackBlocks(g.Config))
	wantWithdrawn(t, g, 200, 80, 0)

	// The operator closes the chain, and then decides on the rest.
	tx := &record.OperatorTx{Kind: record.RemoveChain, Nonce: g.Nonce(), Chain: &record.ChainTerms{Name: g.Config.Chains[ferrow].Name}}
	rulestest.Must(t, tx.Sign(g.Genesis, rulestest.OperatorKey))
	g.EndBlock(&record.Action{OperatorTx: tx})
	g.Body.Actions = append(g.Body.Actions, record.Complete(g.Height))
	g.EndBlock()
	wantWithdrawn(t, g, 200, 0, 80)
}

// Guarantees: G51.
func TestTheOperatorsCapReplacesWhatIsLeft(t *testing.T) {
	g := publicGame(t)
	g.Transit.Chains[ferrow].Surety = &transit.Surety{Guarantor: rulestest.Alice, Amount: uint256.Int{100}}
	wantWithdrawn(t, g, 0, 0, 0)
	for _, chain := range []string{"quay", "unknown"} { // Quay has no surety.
		wantCheck(g, allowance(t, g, chain, 5), false, refusal.Malformed)
	}
	g.EndBlock(allowance(t, g, "ferrow", 300))
	withdraw(g, withdrawalOf(g, ferrow, 0, 150))
	wantWithdrawn(t, g, 150, 0, 0)
	g.EndBlock(allowance(t, g, "ferrow", 0))
	withdraw(g, withdrawalOf(g, ferrow, 1, 10))
	wantWithdrawn(t, g, 150, 10, 0)
	if _, err := g.AdoptCashbook(g.Pages); err != nil || new(g.Transit.Chains[ferrow].Allowance()).Sign() != 0 {
		t.Errorf("the cashbook's pages renew the cap: %v", err)
	}
}

func TestTheWithdrawalsThatAreKeptHaveABound(t *testing.T) {
	g := publicGame(t)
	ws := &g.Transit.Chains[ferrow].Book.Withdrawals
	const each, blocks = 5000, 12
	for block := range promise.BlockNumber(blocks) {
		for range each {
			ws.Add(transit.Withdrawal{Block: block + 1, Amount: uint256.Int{1}, PromiseBy: 1000})
		}
		g.EndBlock()
	}
	kept, forgotten := len(ws.Waiting), ws.ForgottenUpTo
	for w := range ws.Logged() {
		if kept++; w.Block <= forgotten {
			t.Fatalf("block %d is kept, and the forgotten ones reach to %d", w.Block, forgotten)
		}
	}
	if len(ws.Waiting) != 8*payments.MaxWithdrawals || forgotten == 0 || kept != len(ws.Waiting)+each*int(blocks-forgotten) {
		t.Fatalf("%d withdrawals wait, %d are kept, and those up to block %d are forgotten", len(ws.Waiting), kept, forgotten)
	}
	want := record.Encode(ws)
	if _, err := g.AdoptCashbook(g.Pages); err != nil || string(record.Encode(&g.Transit.Chains[ferrow].Book.Withdrawals)) != string(want) {
		t.Errorf("the pages give other withdrawals: %v", err)
	}
}

// The operator sees a withdrawal before any chain does.
// Guarantees: G51.
func TestTheOperatorCannotTakeAWithdrawalAsADeposit(t *testing.T) {
	surety := &record.ChainTerms{Name: rulestest.SmallGenesis().Chains[rulestest.Quay].Name}
	for kind, terms := range map[record.OperatorTxKind]*record.ChainTerms{record.DepositEscrow: nil, record.DepositBond: nil, record.DepositSurety: surety} {
		g := publicGame(t)
		tx := withdrawalOf(g, ferrow, 0, 70)
		g.EndBlock(g.DepositOf(kind, 70, tx, terms))
		withdraw(g, tx)
		wantWithdrawn(t, g, 70, 0, 0)
		g.EndBlock(g.DepositOf(kind, 70, g.TransferOf(ferrow, 1, 70), terms))
		if g.Nonce() != 1 {
			t.Errorf("%d deposits of kind %d are announced, and only that of a plain transfer should be", g.Nonce(), kind)
		}
	}
}

// A chain can invent a transfer, and say that the lost blocks had its announcement.
// Guarantees: G51.
func TestASuccessorTakesNoUnannouncedDepositFromAChainWithASurety(t *testing.T) {
	for _, hasSurety := range []bool{false, true} {
		old := publicGame(t)
		credited, stray, awaited := uint64(300), uint64(0), 1
		if hasSurety {
			old.Transit.Chains[ferrow].Surety = &transit.Surety{Guarantor: rulestest.Alice, Amount: uint256.Int{100}}
			credited, stray, awaited = 0, 300, 0
		}
		old.Seal(ferrow)
		remains := survivorAt(300, old.Headers[ferrow])
		forged := transit.Deposit{TxHash: common.Hash{1}, From: rulestest.Bob, Amount: uint256.Int{300}, Block: remains.Head}
		open := transit.Deposit{TxHash: common.Hash{2}, From: rulestest.Bob, Nonce: 1, Amount: uint256.Int{200}}
		remains.Survivor.Transfers, remains.Survivor.Carried = []transit.Transfer{{Deposit: forged}}, []transit.Transfer{{Deposit: open}}
		c := succeed(t, old, 1000, remains).Transit.Chains[ferrow]
		if c.Deposited.Uint64() != credited || c.Stray.Uint64() != stray || len(c.Awaited) != awaited {
			t.Errorf("with a surety: %v; %v wei are credited, %v are stray, and %d deposits are awaited", hasSurety, &c.Deposited, &c.Stray, len(c.Awaited))
		}
	}
}

// The surviving blocks may have a withdrawal in the place of the stray payment that was refunded.
// Guarantees: G51.
func TestAWaitingWithdrawalDoesNotPayForAnUndoneRefund(t *testing.T) {
	old := publicGame(t)
	old.Transit.Chains[ferrow].Stray = uint256.Int{60}
	old.Transit.Chains[ferrow].Refund(old.Ledger, rulestest.Alice, uint256.Int{60})
	old.Seal(ferrow)
	remains := survivorAt(500, old.Headers[ferrow])
	remains.Survivor.Withdrawals = []transit.Deposit{{TxHash: common.Hash{1}, From: rulestest.Bob, Amount: uint256.Int{500}, Block: remains.Head}}
	g := succeed(t, old, 1000, remains)
	g.EndBlock()
	wantWithdrawn(t, g, 500, 0, 0)
}

// undoARefund refunds 60 wei of stray ether to an address, and continues Ferrow without that ether. Another 50 wei survive, which a
// held withdrawal of Alice has left, or else a contract. It returns the successor's stray ether and escrow.
func undoARefund(t *testing.T, to common.Address, isHeld bool) [2]uint64 {
	old := publicGame(t)
	old.Seal(ferrow)
	c, head := old.Transit.Chains[ferrow], old.Headers[ferrow]
	if c.Stray = (uint256.Int{110}); isHeld {
		c.Book.Withdrawals.Add(transit.Withdrawal{From: rulestest.Alice, Block: head.Number, Amount: uint256.Int{50}, PromiseBy: 1})
		c.Stray = uint256.Int{60}
	}
	old.EndBlock()
	tx := &record.OperatorTx{Kind: record.Refund, Nonce: old.Nonce(), Amount: uint256.Int{60}, Signer: to, Chain: &record.ChainTerms{Name: "ferrow"}}
	rulestest.Must(t, tx.Sign(old.Genesis, rulestest.OperatorKey))
	old.EndBlock(&record.Action{OperatorTx: tx})
	remains := survivorAt(50, head)
	remains.Survivor.Proven = head.Number
	remains.Survivor.Account = func(common.Address) (uint64, uint256.Int) { return 1, uint256.Int{50} }
	g := succeed(t, old, 1000, remains)
	return [2]uint64{g.Transit.Chains[ferrow].Stray.Uint64(), g.Ledger.Escrow.Uint64()}
}

// Guarantees: G51.
func TestAHeldWithdrawalDoesNotPayForAnothersUndoneRefund(t *testing.T) {
	if got, want := undoARefund(t, rulestest.Bob, true), [2]uint64{50, 940}; got != want {
		t.Errorf("the stray ether and the escrow are %d; want %d", got, want)
	}
	if got, want := undoARefund(t, rulestest.Alice, true), [2]uint64{0, 990}; got != want {
		t.Errorf("if the refund was Alice's own, the stray ether and the escrow are %d; want %d", got, want)
	}
}

func TestAContractsStrayEtherDoesNotPayForAnUndoneRefund(t *testing.T) {
	got := undoARefund(t, rulestest.Bob, false)
	knownbug.Expect(t, 5165, func() error {
		if want := [2]uint64{50, 940}; got != want {
			return fmt.Errorf("the stray ether and the escrow are %d; want %d (G51)", got, want)
		}
		return nil
	})
}
