package rules_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/promise"
)

const ferrow, claimsUntil = rulestest.Ferrow, rulestest.ClaimsUntil

func succeed(t *testing.T, g *rulestest.Game, fund uint64, history rules.ChainRemains) *rulestest.Game {
	return g.Successor(t, fund, history)
}

// blockOf returns a chain's block with the given test transactions.
func blockOf(number uint64, txs ...byte) record.HashRun {
	var hashes []common.Hash
	for _, tx := range txs {
		hashes = append(hashes, rulestest.TxOf(tx))
	}
	return record.NewHashRun(number, hashes)
}

// restart takes the state through a checkpoint.
func restart(t *testing.T, g *rulestest.Game) {
	t.Helper()
	saved := g.Checkpoint()
	state, err := rules.Restore(g.Config, saved)
	rulestest.Must(t, err)
	if g.State = state; !bytes.Equal(saved, g.Checkpoint()) {
		t.Fatal("the checkpoint changed the state")
	}
}

func wantPaid(t *testing.T, g *rulestest.Game, wei uint64) {
	t.Helper()
	if balance := g.Ledger.Balance(rulestest.Alice); balance != *uint256.NewInt(wei) {
		t.Fatalf("at block %d, %s wei have been paid; want %d", g.Height, balance.Dec(), wei)
	}
}

func TestASuccessorKeepsTheLedgerAndPaysEachOldPromiseOnce(t *testing.T) {
	old := rulestest.SmallGame(t)
	honored := old.AddStatement(old.Promise(1, 6, old.Leg(ferrow, 1, 0, 1)))
	paid := old.AddStatement(old.Promise(2, 6, old.Leg(ferrow, 1, 1, 2)))
	openKept := old.AddStatement(old.Promise(4, 6, old.Leg(ferrow, 2, 0, 3)))
	openBroken := old.AddStatement(old.Promise(8, 6, old.Leg(ferrow, 2, 1, 4)))
	old.Seal(ferrow, 1)
	old.EndBlock()
	lost := old.Promise(16, 5000, old.Leg(ferrow, 3, 0, 5))
	claimedLater := old.Promise(32, 5000, old.Leg(ferrow, 3, 1, 6))

	first := succeed(t, old, 1000, rules.ChainRemains{Shared: 1, Later: []record.HashRun{blockOf(2, 3)}, Head: 2})
	wantPaid(t, first, 2)
	first.WantVerdict(openBroken, 0, 0)
	first.Seal(ferrow, 5, 6) // These are the successor's blocks, and keep no old promise.
	first.EndBlock()
	wantPaid(t, first, 2+8)
	first.WantVerdict(honored, 1, 0)
	first.WantVerdict(paid, 1, 1)
	first.WantVerdict(openKept, 1, 0)
	first.WantVerdict(openBroken, 1, 1)

	var claims []*record.Action
	for _, p := range []*promise.Promise{honored, paid, openKept, openBroken, lost, lost} {
		claims = append(claims, old.ClaimOf(p))
	}
	for range 3 {
		first.EndBlock(claims...)
		wantPaid(t, first, 2+8+16)
		first.EndBlocksUntil(first.Height + 20)
		restart(t, first)
	}
	first.WantVerdict(lost, 2, 1)
	ofFirst := first.ClaimOf(first.Promise(64, 5000, first.Leg(ferrow, 4, 0, 7)))

	second := succeed(t, first, 1000, rules.ChainRemains{Shared: 3, Head: 3})
	for range 2 {
		second.EndBlock(append(claims, old.ClaimOf(claimedLater), ofFirst)...)
		wantPaid(t, second, 2+8+16+32+64)
	}
	if l := second.Ledger; l.Escrow.Uint64() != 1000-122 || !l.Reserved.IsZero() || !l.Unbacked.IsZero() || second.Pending != 0 {
		t.Errorf("the ledger has %+v, with %d promises pending", l.Totals, second.Pending)
	}
}

func TestASuccessorThatMadeNoBlockPassesOnItsOpenPromises(t *testing.T) {
	old := rulestest.SmallGame(t)
	kept := old.AddStatement(old.Promise(1, 6, old.Leg(ferrow, 1, 0, 1)))
	broken := old.AddStatement(old.Promise(2, 6, old.Leg(ferrow, 1, 1, 2)))
	old.EndBlock()
	first := succeed(t, old, 0, rules.ChainRemains{Later: []record.HashRun{blockOf(1, 1)}, Head: 1})
	second := succeed(t, first, 0, rules.ChainRemains{Shared: 1, Head: 1})
	second.EndBlock()
	second.WantVerdict(kept, 1, 0)
	second.WantVerdict(broken, 1, 1)
	wantPaid(t, second, 2)
}

func TestAnHonoredPromiseWhoseBlockIsLostIsPaidWithoutAClaim(t *testing.T) {
	old := rulestest.SmallGame(t)
	claimedFirst := old.Promise(1, 1, old.Leg(ferrow, 1, 1, 2))
	old.EndBlock(old.ClaimOf(claimedFirst))
	old.AddStatement(claimedFirst)
	undone := old.AddStatement(old.Promise(2, 6, old.Leg(ferrow, 1, 0, 1)))
	old.Seal(ferrow, 1)
	old.EndBlocksUntil(40)
	wantPaid(t, old, 1)

	g := succeed(t, old, 0, rules.ChainRemains{})
	g.EndBlock()
	g.WantVerdict(undone, 1, 1)
	wantPaid(t, g, 3)
}

func TestAKeptPromiseOfALostHistoryIsHonoredHoweverLateItIsClaimed(t *testing.T) {
	old := rulestest.SmallGame(t)
	lost := old.Promise(10, 1000, old.Leg(ferrow, 1, 0, 1))
	g := succeed(t, old, 1000, rules.ChainRemains{Later: []record.HashRun{blockOf(1, 1)}, Head: 1})
	g.EndBlocksUntil(claimsUntil - 1)
	g.EndBlock(old.ClaimOf(lost))
	g.EndBlocksUntil(2 * claimsUntil)
	g.WantVerdict(lost, claimsUntil, 0)
	wantCheck(g, old.ClaimOf(lost), true, nil)
	wantPaid(t, g, 0)
}

func TestNoOperatorTransactionOfALostHistoryActsInASuccessor(t *testing.T) {
	old := rulestest.SmallGame(t)
	added := rulestest.AddressOf(rulestest.UnlistedKey)
	old.EndBlock(old.OperatorTxOf(record.AddSigner, 0, added))
	retirement := old.OperatorTxOf(record.RetireSigner, 0, added)
	lost := &record.Action{Claim: old.Receipt(old.Promise(10, 1000, old.Leg(ferrow, 1, 0, 1)), rulestest.UnlistedKey)}

	g := succeed(t, old, 1000, rules.ChainRemains{})
	wantCheck(g, retirement, false, refusal.BadSignature)
	wantCheck(g, g.OperatorTxOf(record.AddSigner, 0, added), false, refusal.Malformed)
	anew := g.Receipt(g.Promise(10, 6, g.Leg(ferrow, 1, 0, 1)), rulestest.UnlistedKey)
	wantCheck(g, &record.Action{Claim: anew}, false, refusal.InvalidReceipt)
	g.EndBlock(retirement, lost)
	wantPaid(t, g, 10)
}

func TestASuccessorRefusesTheOldReceiptsThatDoNotBind(t *testing.T) {
	old := rulestest.SmallGame(t)
	old.EndBlock(old.OperatorTxOf(record.RetireSigner, 0, rulestest.AddressOf(rulestest.StandbyKey)))
	old.EndBlocksUntil(20)
	g := succeed(t, old, 25, rules.ChainRemains{Later: []record.HashRun{blockOf(2)}, Head: 2})
	broken := func(penalty, deadline uint64) *promise.Promise {
		return old.Promise(penalty, deadline, old.Leg(ferrow, 2, 0, 1))
	}

	wantCheck(g, old.ClaimOf(broken(1, 15)), false, refusal.ClaimExpired)
	wantCheck(g, old.ClaimOf(broken(1, 16)), false, nil)
	wantCheck(g, &record.Action{Claim: old.Receipt(broken(1, 5000), rulestest.StandbyKey)}, false, refusal.InvalidReceipt)

	g.EndBlock(old.ClaimOf(broken(20, 30)), old.ClaimOf(broken(20, 31)))
	wantPaid(t, g, 20)
	wantCheck(g, old.ClaimOf(broken(20, 31)), false, refusal.ClaimExpired)

	g.EndBlocksUntil(claimsUntil)
	wantCheck(g, old.ClaimOf(broken(1, 5000)), false, refusal.ClaimExpired)
	second := succeed(t, g, 1000, rules.ChainRemains{Shared: 2, Head: 2})
	wantCheck(second, old.ClaimOf(broken(20, 30)), false, refusal.ClaimExpired)
	if _, err := second.Verdict(1, broken(20, 30).Hash(), second.Store); !errors.Is(err, refusal.Pruned) {
		t.Errorf("a verdict that was left behind gives %v", err)
	}
}

func TestASuccessorLetsTheOperatorEscapeNoSlashAndNoClaim(t *testing.T) {
	old := rulestest.SmallGame(t)
	conflictAt := func(block promise.BlockNumber) *record.Action {
		return old.ConflictOf(old.Promise(0, 9, old.Leg(ferrow, block, 0, 1)), old.Promise(0, 9, old.Leg(ferrow, block, 0, 2)))
	}
	old.EndBlock(conflictAt(1), old.OperatorTxOf(record.Withdraw, 1000, common.Address{}))
	g := succeed(t, old, 1000, rules.ChainRemains{})
	g.EndBlock(conflictAt(1), conflictAt(2), conflictAt(2))
	if g.Ledger.Bond.Uint64() != 2000-2*20 {
		t.Errorf("two conflicts left a bond of %s", g.Ledger.Bond.Dec())
	}
	across := conflictAt(3)
	across.Conflict.B = *g.Receipt(&across.Conflict.B.Promise, rulestest.SignerKey)
	wantCheck(g, across, false, refusal.NoConflict)

	g.EndBlocksUntil(claimsUntil - 1)
	held := g.Ledger.Escrow
	if g.EndBlock(); held.Uint64() != 1000 || !g.Ledger.Escrow.IsZero() {
		t.Errorf("the escrow was %s before the window closed, and %s after", held.Dec(), g.Ledger.Escrow.Dec())
	}
}

func TestADepositThatIsRepeatedAtASuccessorCountsOnce(t *testing.T) {
	old := rulestest.SmallGame(t)
	deposit := old.OperatorTxOf(record.DepositEscrow, 7, common.Address{})
	old.EndBlock(deposit)
	g := succeed(t, old, 0, rules.ChainRemains{})
	rulestest.Must(t, deposit.OperatorTx.Sign(g.Genesis, rulestest.OperatorKey))
	wantCheck(g, deposit, true, nil)
}

func TestAnInheritedBlockThatASecondSuccessorLosesIsPaidFor(t *testing.T) {
	old := rulestest.SmallGame(t)
	undone := old.AddStatement(old.Promise(1, 6, old.Leg(ferrow, 1, 0, 1)))
	paid := old.AddStatement(old.Promise(2, 6, old.Leg(ferrow, 1, 1, 2)))
	old.Seal(ferrow, 1)
	old.EndBlock()
	first := succeed(t, old, 1000, rules.ChainRemains{Shared: 1, Head: 1})
	first.EndBlock()
	second := succeed(t, first, 1000, rules.ChainRemains{})
	second.EndBlock(old.ClaimOf(undone), old.ClaimOf(paid))
	wantPaid(t, second, 3)
}

// gameOfRelease returns a small game that begins under a release.
func gameOfRelease(t *testing.T, release genesis.Release) *rulestest.Game {
	g := rulestest.SmallGenesis()
	g.Release = release
	return rulestest.NewGame(t, g, t.TempDir())
}

func TestAWithdrawalInASuccessorWaitsForTheOldClaims(t *testing.T) {
	for release, held := range map[genesis.Release]uint64{genesis.Release4: 0, genesis.Release5: 1000} {
		g := succeed(t, gameOfRelease(t, release), 1000, rules.ChainRemains{})
		g.EndBlock(g.OperatorTxOf(record.Withdraw, 1000, common.Address{}))
		g.EndBlocksUntil(claimsUntil - 1)
		before := g.Ledger.Escrow.Uint64()
		if g.EndBlock(); before != held || !g.Ledger.Escrow.IsZero() {
			t.Errorf("under release %d, the escrow was %d, and then %s", release, before, g.Ledger.Escrow.Dec())
		}
	}
}

func TestAReceiptWhoseBlockNoDiskHadIsPaid(t *testing.T) {
	for release, refused := range map[genesis.Release]error{genesis.Release4: refusal.Pruned, genesis.Release5: nil} {
		old := gameOfRelease(t, release)
		old.AddStatement(old.Promise(1, 6, old.Leg(ferrow, 1, 0, 1)))
		old.EndBlock()
		claim := old.ClaimOf(old.Promise(2, 30, old.Leg(ferrow, 1, 1, 2)))
		g := succeed(t, old, 1000, rules.ChainRemains{Later: []record.HashRun{blockOf(2)}, Head: 2})
		wantCheck(g, claim, false, refused)
		if g.EndBlock(claim, claim); refused == nil {
			wantPaid(t, g, 3)
		} else {
			wantPaid(t, g, 0)
		}
	}
}

func TestLegsThatAnEVMChainHandsOnAreJudgedByTheSuccessorsBlock(t *testing.T) {
	old := rulestest.SmallGame(t)
	open := old.AddStatement(old.Promise(1, 6, old.Leg(ferrow, 1, 0, 1)))
	undelivered := old.AddStatement(old.Promise(2, 6, old.Leg(ferrow, 1, 3, 4)))
	old.EndBlock()
	late, later := old.Promise(4, 6, old.Leg(ferrow, 1, 1, 2)), old.Promise(8, 6, old.Leg(ferrow, 1, 2, 3))
	g := succeed(t, old, 1000, rules.ChainRemains{LastCarried: 1})
	g.EndBlock()
	g.WantVerdict(open, 0, 0)
	g.Seal(ferrow, 1, 2, 3)
	g.AddStatement(g.Promise(0, 6, g.Leg(ferrow, 9, 0, 9)))
	g.EndBlock()
	g.WantVerdict(open, 2, 0)
	g.WantVerdict(undelivered, 2, 1)
	g.EndBlocksUntil(50)
	restart(t, g)
	g.EndBlock(old.ClaimOf(late))
	g.WantVerdict(late, 51, 0)
	second := succeed(t, g, 1000, rules.ChainRemains{Shared: 1, Head: 1})
	second.EndBlock(old.ClaimOf(later))
	second.WantVerdict(later, 1, 0)
	wantPaid(t, second, 2)
	undone := succeed(t, g, 1000, rules.ChainRemains{})
	undone.EndBlock(old.ClaimOf(late))
	undone.WantVerdict(late, 1, 1)

	halted := succeed(t, old, 1000, rules.ChainRemains{LastCarried: 1})
	halted.EndBlocksUntil(rules.LookbackBlocks(old.Config))
	wantPaid(t, halted, 3)
}

// The promises have no statements, and the record ends with block 8.
func TestASuccessorPaysAPromiseWhoseDeadlineTheOldRecordShowsAsMissed(t *testing.T) {
	for _, c := range []struct{ deadline, finalAt, paid uint64 }{{5, 5, 0}, {5, 6, 7}, {5, 9, 7}, {8, 9, 7}, {9, 9, 0}} {
		old := rulestest.SmallGame(t)
		p := old.Promise(7, c.deadline, old.Leg(ferrow, 1, 0, 1))
		history := rules.ChainRemains{Later: []record.HashRun{blockOf(1, 1)}, Head: 1}
		if old.EndBlocksUntil(c.finalAt - 1); c.finalAt <= 8 {
			old.Seal(ferrow, 1)
			history = rules.ChainRemains{Shared: 1, Head: 1}
		}
		old.EndBlocksUntil(8)
		g := succeed(t, old, 1000, history)
		g.EndBlock(old.ClaimOf(p))
		wantPaid(t, g, c.paid)
	}
}

// Guarantees: G40.
func TestAPromiseThatALostBlockHasHonoredIsNotUnknown(t *testing.T) {
	old := rulestest.SmallGame(t)
	old.AddStatement(old.Promise(1, 6, old.Leg(ferrow, 1, 0, 1)))
	old.Seal(ferrow, 1)
	old.EndBlock()
	honored := old.Promise(2, 6, old.Leg(ferrow, 2, 0, 2))
	successor := succeed(t, old, 1000, rules.ChainRemains{Shared: 1, Later: []record.HashRun{blockOf(2, 2)}, Head: 2})
	old.AddStatement(honored)
	old.Seal(ferrow, 2)
	old.EndBlock() // No disk has kept this block.
	old.WantVerdict(honored, 2, 0)

	successor.EndBlock()
	if v, err := successor.Verdict(honored.Sequence, honored.Hash(), successor.Store); !errors.Is(err, refusal.Pruned) {
		t.Errorf("the verdict is %+v, %v", v, err)
	}
	successor.EndBlock(old.ClaimOf(honored))
	successor.WantVerdict(honored, 2, 0)
}
