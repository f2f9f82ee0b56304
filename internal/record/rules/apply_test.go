package rules_test

import (
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/ledger"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
	"github.com/keelhaul/keelhaul/promise"
)

// balances are the ledger's totals, and the balances of Alice and the reporter.
type balances struct{ escrow, reserved, bond, burned, debt, alice, reporter uint64 }

func wantBalances(g *rulestest.Game, want balances) {
	g.T.Helper()
	l := g.Ledger
	a, r := l.Balance(rulestest.Alice), l.Balance(rulestest.Reporter)
	got := balances{
		escrow: l.Escrow.Uint64(), reserved: l.Reserved.Uint64(), bond: l.Bond.Uint64(), burned: l.Burned.Uint64(),
		debt: l.Debt.Uint64(), alice: a.Uint64(), reporter: r.Uint64(),
	}
	if got != want {
		g.T.Fatalf("at block %d the balances are %+v, want %+v", g.Height, got, want)
	}
}

// wantCheck fails the test unless State.Check gives these results for the action.
func wantCheck(g *rulestest.Game, a *record.Action, wantDone bool, want error) {
	g.T.Helper()
	if done, err := g.Check(a, g.Store); done != wantDone || !errors.Is(err, want) {
		g.T.Fatalf("at block %d the action is done: %v, with error %v; want %v and %v",
			g.Height, done, err, wantDone, want)
	}
}

func TestABundleIsJudgedWhenItsLastBlockIsFinal(t *testing.T) {
	g := rulestest.SmallGame(t)
	kept := g.AddStatement(g.Promise(10, 6, g.Leg(rulestest.Ferrow, 1, 0, 1), g.Leg(rulestest.Quay, 1, 0, 2)))
	voided := g.AddStatement(g.Promise(20, 6, g.Leg(rulestest.Ferrow, 1, 1, 3), g.Leg(rulestest.Quay, 1, 1, 4)))
	moved := g.AddStatement(g.Promise(40, 6, g.Leg(rulestest.Ferrow, 1, 2, 5), g.Leg(rulestest.Quay, 1, 2, 6)))
	g.Seal(rulestest.Ferrow, 1, 3, 9, 5)
	g.EndBlock()
	g.WantVerdict(kept, 0, 0)
	wantBalances(g, balances{escrow: 1000, reserved: 70, bond: 2000})

	g.Seal(rulestest.Quay, 2, 0)
	g.EndBlock()
	g.WantVerdict(kept, 2, 0)
	g.WantVerdict(voided, 2, 0b10)
	g.WantVerdict(moved, 2, 0b11)
	g.EndBlocksUntil(8)
	wantBalances(g, balances{escrow: 940, bond: 2000, alice: 60})
	got := g.SettlementStatus().Chains[rulestest.Quay].Inclusions
	want := []protocol.Inclusion{{Block: 1, End: 2, Voids: []promise.Position{1}, FinalAt: 2}}
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("Quay's inclusions are %v, want %v", got, want)
	}
}

// Guarantees: G2.
func TestAHaltedChainIsPaidForAtTheDeadlineEvenIfTheLegLandsLater(t *testing.T) {
	g := rulestest.SmallGame(t)
	late := g.AddStatement(g.Promise(10, 3, g.Leg(rulestest.Ferrow, 1, 0, 1), g.Leg(rulestest.Quay, 1, 0, 2)))
	justInTime := g.AddStatement(g.Promise(10, 4, g.Leg(rulestest.Quay, 1, 1, 3)))
	g.Seal(rulestest.Ferrow, 1)
	g.EndBlocksUntil(2)
	g.WantVerdict(late, 0, 0)
	g.EndBlock()
	g.Seal(rulestest.Quay, 2, 3)
	g.EndBlock()
	g.WantVerdict(late, 3, 0b10)
	g.WantVerdict(justInTime, 4, 0)
	wantBalances(g, balances{escrow: 990, bond: 2000, alice: 10})
}

func TestAStatementIsJudgedOnItsBlockHoweverLateItComes(t *testing.T) {
	g := rulestest.SmallGame(t)
	g.Seal(rulestest.Ferrow, 1, 2, 0)
	g.EndBlocksUntil(15)
	within := g.AddStatement(g.Promise(10, 5, g.Leg(rulestest.Ferrow, 1, 0, 1)))
	g.EndBlock()
	g.WantVerdict(within, 16, 0)

	g.EndBlocksUntil(60)
	must(t, g.Store.Prune(g.OldestNeeded(), 0, 0))
	var err error
	g.State, err = rules.Restore(g.Config, g.Checkpoint())
	must(t, err)
	kept := g.AddStatement(g.Promise(10, 5, g.Leg(rulestest.Ferrow, 1, 1, 2)))
	voided := g.AddStatement(g.Promise(20, 5, g.Leg(rulestest.Ferrow, 1, 2, 3)))
	g.EndBlock()
	wantBalances(g, balances{escrow: 980, bond: 2000, alice: 20})
	g.WantVerdict(kept, 61, 0)
	g.WantVerdict(voided, 61, 1)
	g.EndBlocksUntil(60 + rules.LookbackBlocks(g.Config))
	if len(g.Chains[rulestest.Ferrow].Awaiting) == 0 {
		t.Fatal("the block is released less than a look-back after its statements")
	}
	g.EndBlock()
	if awaiting := g.Chains[rulestest.Ferrow].Awaiting; len(awaiting) > 0 {
		t.Fatalf("%d blocks are kept after the statements have passed them", len(awaiting))
	}
}

func TestABlockThatTheStatementsHavePassedCountsOnlyWithinTheLookback(t *testing.T) {
	g := rulestest.SmallGame(t)
	g.Seal(rulestest.Ferrow, 1, 2, 3)
	g.AddStatement(g.Promise(10, 5, g.Leg(rulestest.Ferrow, 1, 2, 3)))
	g.EndBlocksUntil(15)
	within := g.AddStatement(g.Promise(10, 5, g.Leg(rulestest.Ferrow, 1, 0, 1)))
	g.EndBlock()
	beyond := g.AddStatement(g.Promise(10, 5, g.Leg(rulestest.Ferrow, 1, 1, 2)))
	g.EndBlock()
	g.WantVerdict(within, 16, 0)
	g.WantVerdict(beyond, 17, 1)
}

func TestAClaimInTheLastBlockOfItsWindowIsDone(t *testing.T) {
	g := rulestest.SmallGame(t)
	g.AddStatement(g.Promise(10, 50, g.Leg(rulestest.Quay, 1, 0, 1)))
	hidden := g.Promise(10, 2, g.Leg(rulestest.Ferrow, 1, 0, 1))
	hidden.Sequence = 1
	g.EndBlocksUntil(6)
	g.EndBlock(g.ClaimOf(hidden))
	g.WantVerdict(hidden, 7, 1)
	wantCheck(g, g.ClaimOf(hidden), true, nil)
}

// Guarantees: G1.
func TestAPromiseIsPaidOnceInAnyOrderOfStatementAndClaims(t *testing.T) {
	for _, deadline := range []uint64{3, 40} { // The claim window of deadline 40 outlasts the look-back.
		for _, statementAt := range []uint64{1, 2, 4, 30} {
			for _, claimAt := range []uint64{1, 4, deadline + 5} {
				g := rulestest.SmallGame(t)
				p := g.Promise(10, deadline, g.Leg(rulestest.Ferrow, 1, 0, 1))
				g.Seal(rulestest.Ferrow)
				for g.Height < 50 {
					if g.Height+1 == statementAt {
						g.AddStatement(p)
					}
					if g.Height+1 >= claimAt && g.Height%2 != claimAt%2 {
						g.EndBlock(g.ClaimOf(p), g.ClaimOf(p))
					} else {
						g.EndBlock()
					}
				}
				g.WantVerdict(p, min(statementAt, claimAt), 1)
				wantBalances(g, balances{escrow: 990, bond: 2000, alice: 10})
				if len(g.Tracked) > 0 {
					t.Fatalf("the promise is still remembered after its window")
				}
			}
		}
	}
}

func TestForgedForeignAndExpiredReceiptsAreRefused(t *testing.T) {
	// From release 6 on, a receipt lapses only a claim window after the last deadline for which its key is registered.
	for release, lastBlock := range map[genesis.Release]uint64{genesis.Release5: 2 + 5, genesis.Release6: 1 + 15 + 130 + 5} {
		config := rulestest.SmallGenesis()
		config.Release = release
		testRefusedReceipts(t, rulestest.NewGame(t, config, t.TempDir()), lastBlock)
	}
}

func testRefusedReceipts(t *testing.T, g *rulestest.Game, lastBlock uint64) {
	p := g.Promise(10, 2, g.Leg(rulestest.Ferrow, 1, 0, 1))
	altered := g.ClaimOf(p)
	forged := &record.Action{Claim: g.Receipt(p, rulestest.UnlistedKey)}
	altered.Claim.Promise.Penalty.SetUint64(999)
	other := rulestest.SmallGenesis()
	other.TimeMs++
	foreign := rulestest.NewGame(t, other, t.TempDir()).ClaimOf(p)
	for _, a := range []*record.Action{altered, forged, foreign} {
		wantCheck(g, a, false, refusal.InvalidReceipt)
	}
	g.Body.Actions = [][]byte{nil, []byte("junk"), new(record.Action).Encode()}
	g.EndBlock(altered, forged, foreign, g.OperatorTxOf(record.RetireSigner, 0, rulestest.AddressOf(rulestest.StandbyKey)))
	ofRetiredKey := &record.Action{Claim: g.Receipt(p, rulestest.StandbyKey)}
	g.EndBlocksUntil(lastBlock - 1)
	wantCheck(g, ofRetiredKey, false, nil)
	g.EndBlock()
	wantCheck(g, ofRetiredKey, false, refusal.ClaimExpired)
	g.EndBlock(ofRetiredKey)
	wantBalances(g, balances{escrow: 1000, bond: 2000})
	if v, err := g.Verdict(p.Sequence, p.Hash(), g.Store); v != nil || err != nil {
		t.Fatalf("a promise that is not in the record has verdict %v, %v", v, err)
	}
}

// Guarantees: G37.
func TestAHiddenPromiseTakesFreeEscrowThenTheBondThenTheNextDeposit(t *testing.T) {
	g := rulestest.SmallGame(t)
	recorded := g.AddStatement(g.Promise(900, 4, g.Leg(rulestest.Quay, 1, 0, 1)))
	hidden := g.Promise(2500, 1, g.Leg(rulestest.Ferrow, 1, 0, 2))
	g.EndBlock(g.ClaimOf(hidden))
	wantCheck(g, g.ClaimOf(recorded), true, nil)
	wantBalances(g, balances{escrow: 900, reserved: 900, debt: 400, alice: 2100})
	g.EndBlock(g.OperatorTxOf(record.DepositBond, 300, common.Address{}))
	wantBalances(g, balances{escrow: 900, reserved: 900, debt: 100, alice: 2400})
	g.EndBlock(g.OperatorTxOf(record.DepositEscrow, 150, common.Address{}))
	g.EndBlock()
	wantBalances(g, balances{escrow: 50, alice: 3400})
}

// Guarantees: G38.
func TestAConflictSlashesOnceAndAfterItsVictimsArePaid(t *testing.T) {
	g := rulestest.SmallGame(t)
	first := g.AddStatement(g.Promise(10, 5, g.Leg(rulestest.Ferrow, 1, 0, 1)))
	second := g.Promise(30, 5, g.Leg(rulestest.Ferrow, 1, 0, 2))
	honest := g.Promise(10, 5, g.Leg(rulestest.Ferrow, 1, 1, 3))
	wantCheck(g, g.ConflictOf(first, first), false, refusal.NoConflict)
	wantCheck(g, g.ConflictOf(first, honest), false, refusal.NoConflict)
	wantCheck(g, g.ConflictOf(second, honest), false, nil) // They have the same sequence number.

	g.EndBlock(
		g.ConflictOf(first, first),
		g.ConflictOf(first, honest),
		g.ConflictOf(first, second),
		g.ConflictOf(second, first),
	)
	wantCheck(g, g.ConflictOf(second, first), true, nil)
	wantBalances(g, balances{escrow: 1000, reserved: 10, bond: 2000})
	g.Seal(rulestest.Ferrow, 1)
	g.EndBlock(g.ConflictOf(first, second))
	g.WantVerdict(first, 2, 0)
	g.WantVerdict(second, 2, 1)
	wantBalances(g, balances{escrow: 970, bond: 1980, burned: 19, alice: 30, reporter: 1})
	g.EndBlocksUntil(10)
	wantCheck(g, g.ConflictOf(second, honest), false, refusal.ClaimExpired)
}

// Guarantees: G39.
func TestAWithdrawalCannotOutrunAClaimOrAnOpenPromise(t *testing.T) {
	g := rulestest.SmallGame(t)
	wantCheck(g, g.OperatorTxOf(record.Withdraw, 1001, common.Address{}), false, refusal.Malformed)
	withdrawal := g.OperatorTxOf(record.Withdraw, 1000, common.Address{})
	hidden := g.Promise(100, 11, g.Leg(rulestest.Ferrow, 1, 0, 1))
	g.AddStatement(g.Promise(200, 20, g.Leg(rulestest.Quay, 1, 0, 2)))
	g.EndBlock(withdrawal, withdrawal)
	if backing := g.SettlementStatus().Escrow; !backing.IsZero() {
		t.Fatalf("%v of an announced withdrawal still backs promises", backing)
	}
	g.EndBlocksUntil(15)
	wantBalances(g, balances{escrow: 1000, reserved: 200, bond: 2000})
	g.EndBlock(g.ClaimOf(hidden))
	wantBalances(g, balances{escrow: 200, reserved: 200, bond: 2000, alice: 100})
	g.EndBlocksUntil(20)
	g.EndBlock(g.OperatorTxOf(record.DepositEscrow, 50, common.Address{}))
	wantBalances(g, balances{escrow: 50, bond: 2000, alice: 300})
}

func TestAWithdrawalLeavesThePenaltyOfAPromiseThatIsRecordedLate(t *testing.T) {
	genesis := rulestest.SmallGenesis()
	genesis.Bond.Clear()
	g := rulestest.NewGame(t, genesis, t.TempDir())
	signed := g.Promise(10, 5, g.Leg(rulestest.Ferrow, 1, 0, 1)) // Then the sequencers die.
	g.EndBlock(g.OperatorTxOf(record.Withdraw, 1000, common.Address{}))
	for g.Height < 20 {
		if !g.SettlementStatus().Withdrawing {
			t.Fatalf("at block %d settlement is not told of the withdrawal", g.Height)
		}
		g.Body.Actions = [][]byte{[]byte(record.Hold)}
		g.EndBlock()
	}
	g.AddStatement(signed)
	g.EndBlock()
	wantBalances(g, balances{alice: 10})
}

func TestAnOperatorTxNeedsTheOperatorsKeyAndTakesEffectOnce(t *testing.T) {
	g := rulestest.SmallGame(t)
	deposit := g.OperatorTxOf(record.DepositEscrow, 5, common.Address{})
	stolen := g.OperatorTxOf(record.Withdraw, 5, common.Address{})
	must(t, stolen.OperatorTx.Sign(g.Genesis, rulestest.SignerKey))
	wantCheck(g, stolen, false, refusal.BadSignature)
	g.EndBlock(stolen, deposit)
	wantCheck(g, deposit, true, nil)
	g.EndBlock(g.OperatorTxOf(record.DepositBond, 7, common.Address{}), deposit)
	g.EndBlocksUntil(20)
	wantBalances(g, balances{escrow: 1005, bond: 2007})
}

func TestOfTwoEqualOperatorTxsWithOneNonceOnlyOneIsDone(t *testing.T) {
	g := rulestest.SmallGame(t)
	tagged := func(tag uint64) *record.Action {
		a := g.OperatorTxOf(record.DepositEscrow, 5, common.Address{})
		a.OperatorTx.Tag = tag
		must(t, a.OperatorTx.Sign(g.Genesis, rulestest.OperatorKey))
		return a
	}
	first, second, repeat, retagged := tagged(1), tagged(2), tagged(0), tagged(1)
	retagged.OperatorTx.Tag = 3
	wantCheck(g, retagged, false, refusal.BadSignature)
	g.EndBlock(first, second)
	g.EndBlock(g.OperatorTxOf(record.DepositBond, 7, common.Address{})) // A later one changes no answer.
	wantCheck(g, first, true, nil)
	wantCheck(g, repeat, true, nil)
	wantCheck(g, second, false, refusal.NonceTooLow)
	wantBalances(g, balances{escrow: 1005, bond: 2007})
}

// Guarantees: G39.
func TestARetiredKeyBindsForWhatItCouldSignWhileListed(t *testing.T) {
	g := rulestest.SmallGame(t)
	leg := g.Leg(rulestest.Ferrow, 1, 0, 1)
	old := g.Promise(10, 12, leg)
	last := g.Promise(10, 147, leg) // 147 is the block of the retirement, 2, plus the look-back and retiredKeyLead.
	later := g.Promise(10, 148, leg)
	g.EndBlock(g.OperatorTxOf(record.AddSigner, 0, rulestest.AddressOf(rulestest.UnlistedKey)))
	g.EndBlock(g.OperatorTxOf(record.RetireSigner, 0, rulestest.AddressOf(rulestest.SignerKey)))
	g.EndBlocksUntil(16)
	wantCheck(g, g.ClaimOf(old), false, nil)
	wantCheck(g, g.ClaimOf(last), false, nil)
	wantCheck(g, g.ClaimOf(later), false, refusal.InvalidReceipt)
	wantCheck(g, &record.Action{Claim: g.Receipt(later, rulestest.UnlistedKey)}, false, nil)
	listed := func() bool { return slices.Contains(g.SignerAddresses(), rulestest.AddressOf(rulestest.SignerKey)) }
	before := listed()
	g.EndBlock()
	if !before || listed() {
		t.Fatalf("a retired signer is listed until its last window closes; got %v, then %v", before, listed())
	}
}

func TestAbsurdPromisesNeitherOverflowNorBlockTheSlash(t *testing.T) {
	g := rulestest.SmallGame(t)
	for range 3 {
		p := g.Promise(0, 0, g.Leg(rulestest.Ferrow, 0, math.MaxUint32, 0))
		p.Penalty.SetAllOne()
		g.AddStatement(p)
	}
	forever := g.Promise(1, math.MaxUint64, promise.Leg{ChainID: 1, BlockNumber: math.MaxUint64})
	forever.Sequence = math.MaxUint64
	twin := *forever
	twin.RequestID[0]++
	g.EndBlock(g.ConflictOf(forever, &twin))
	g.EndBlocksUntil(12)
	g.WantVerdict(forever, 0, 0)
	owed := ledger.MaxAmount
	owed.Add(&owed, &ledger.MaxAmount).Add(&owed, &ledger.MaxAmount).SubUint64(&owed, 3000)
	if g.Ledger.Debt != owed || len(g.Slashes) > 0 {
		t.Fatalf("the debt is %v with %d slashes waiting; want %v and none", &g.Ledger.Debt, len(g.Slashes), &owed)
	}
}

// Guarantees: G40.
func TestPrunedHistoryIsNeverUnknown(t *testing.T) {
	g := rulestest.SmallGame(t)
	g.Seal(rulestest.Quay, 1)
	p := g.AddStatement(g.Promise(10, 3, g.Leg(rulestest.Quay, 1, 0, 1)))
	paid := g.AddStatement(g.Promise(10, 3, g.Leg(rulestest.Ferrow, 1, 0, 1)))
	hidden := g.Promise(10, 3, g.Leg(rulestest.Ferrow, 1, 1, 2))
	g.EndBlock(g.ClaimOf(hidden))
	g.EndBlocksUntil(30)
	g.AddStatement(hidden)
	g.EndBlock()
	must(t, g.Store.Prune(g.OldestNeeded(), 0, 0))
	if v, err := g.Verdict(p.Sequence, p.Hash(), g.Store); !errors.Is(err, refusal.Pruned) {
		t.Fatalf("a pruned promise has verdict %v, %v", v, err)
	}
	g.WantVerdict(paid, 3, 1) // The paid list is never pruned.
	// The verdict is that of the claim, whose block is pruned, and not of the statement, whose block is retained.
	g.WantVerdict(hidden, 3, 1)
}

// BenchmarkApplyBlock decodes and applies a second of the full load, with three seconds of promises open.
func BenchmarkApplyBlock(b *testing.B) {
	genesis := rulestest.SmallGenesis()
	genesis.Escrow = &ledger.MaxAmount
	g := rulestest.NewGame(b, genesis, b.TempDir())
	for b.Loop() {
		b.StopTimer()
		for i := range promise.Position(40_000) {
			legs := []promise.Leg{
				g.Leg(rulestest.Ferrow, promise.BlockNumber(g.Height+4), i, 1),
				g.Leg(rulestest.Quay, promise.BlockNumber(g.Height+3), i/3, 1),
			}
			g.AddStatement(g.Promise(1, g.Height+8, legs[:1+(3-i%3)/3]...)) // Every third promise has both legs.
		}
		g.Seal(rulestest.Ferrow, slices.Repeat([]byte{1}, 40_000)...)
		g.Seal(rulestest.Quay, slices.Repeat([]byte{1}, 13_334)...)
		g.Blocks = nil
		b.StartTimer()
		if len(g.EndBlock().Broken) > 0 {
			b.Fatal("promises broke")
		}
	}
}

var must = rulestest.Must

func TestTheHolderOfASigningKeyCannotTakeWhatBacksAHiddenPromise(t *testing.T) {
	g := rulestest.SmallGame(t)
	hidden := g.Promise(100, 1, g.Leg(rulestest.Ferrow, 1, 0, 1))
	theft := g.Promise(3000, 1, g.Leg(rulestest.Ferrow, 1, 1, 2))
	theft.Sequence++
	theft.Beneficiary = rulestest.Reporter
	knownbug.Expect(t, 38, func() error {
		g.EndBlock(g.ClaimOf(theft))
		g.EndBlock(g.ClaimOf(hidden))
		taken, paid := g.Ledger.Balance(rulestest.Reporter), g.Ledger.Balance(rulestest.Alice)
		if paid.Uint64() < 100 {
			return fmt.Errorf("the key's holder takes %v, and a user gets %v of a penalty of 100 (B9)", &taken, &paid)
		}
		return nil
	})
}

func TestAnOracleNeedNotKeepAPromiseThatNeverFallsDue(t *testing.T) {
	const never = 1 << 60
	g := rulestest.SmallGame(t)
	g.AddStatement(g.Promise(0, never, g.Leg(rulestest.Ferrow, never, 0, 1)))
	g.EndBlocksUntil(10 * rules.LookbackBlocks(g.Config))
	knownbug.Expect(t, 38, func() error {
		if len(g.Open)+len(g.Tracked) > 0 {
			return fmt.Errorf("a promise that reserves nothing is still in memory at block %d (G42)", g.Height)
		}
		return nil
	})
}
