package oracle

import (
	"errors"
	"math"
	"reflect"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/oracle/ledger"
	"github.com/keelhaul/keelhaul/internal/oracle/record"
	"github.com/keelhaul/keelhaul/promise"
)

func smallGame(t *testing.T) *game { return newGame(t, smallGenesis(), t.TempDir()) }

func (g *game) wantCheck(a *record.Action, wantDone bool, want error) {
	g.t.Helper()
	if done, err := g.Check(a, g.store); done != wantDone || !errors.Is(err, want) {
		g.t.Fatalf("at block %d the action is done: %v, with error %v; want %v and %v", g.Height, done, err, wantDone, want)
	}
}

func TestABundleIsJudgedWhenItsLastBlockIsFinal(t *testing.T) {
	g := smallGame(t)
	kept := g.log(g.promise(10, 6, g.leg(ferrow, 1, 0, 1), g.leg(quay, 1, 0, 2)))
	voided := g.log(g.promise(20, 6, g.leg(ferrow, 1, 1, 3), g.leg(quay, 1, 1, 4)))
	moved := g.log(g.promise(40, 6, g.leg(ferrow, 1, 2, 5), g.leg(quay, 1, 2, 6)))
	g.seal(ferrow, 1, 3, 9, 5)
	g.cut()
	g.wantVerdict(kept, 0, 0)
	g.wantBooks(books{escrow: 1000, reserved: 70, bond: 2000})

	g.seal(quay, 2, 0)
	g.cut()
	g.wantVerdict(kept, 2, 0)
	g.wantVerdict(voided, 2, 0b10)
	g.wantVerdict(moved, 2, 0b11)
	g.cutUntil(8)
	g.wantBooks(books{escrow: 940, bond: 2000, alice: 60})
	if got, want := g.View().Chains[quay].Inclusions, []protocol.Inclusion{{Block: 1, Count: 2, Voids: []uint32{1}}}; !reflect.DeepEqual(got, want) {
		t.Fatalf("Quay's landings are %v, want %v", got, want)
	}
}

func TestAHaltedChainIsPaidForAtTheDeadlineEvenIfTheLegLandsLater(t *testing.T) {
	g := smallGame(t)
	late := g.log(g.promise(10, 3, g.leg(ferrow, 1, 0, 1), g.leg(quay, 1, 0, 2)))
	justInTime := g.log(g.promise(10, 4, g.leg(quay, 1, 1, 3)))
	g.seal(ferrow, 1)
	g.cutUntil(2)
	g.wantVerdict(late, 0, 0)
	g.cut()
	g.seal(quay, 2, 3)
	g.cut()
	g.wantVerdict(late, 3, 0b10)
	g.wantVerdict(justInTime, 4, 0)
	g.wantBooks(books{escrow: 990, bond: 2000, alice: 10})
}

func TestALateStatementIsJudgedOnEvidenceWithinTheHorizon(t *testing.T) {
	g := smallGame(t)
	g.seal(ferrow, 1, 2)
	g.cutUntil(15)
	within := g.log(g.promise(10, 5, g.leg(ferrow, 1, 0, 1)))
	g.cut()
	beyond := g.log(g.promise(10, 5, g.leg(ferrow, 1, 1, 2)))
	g.cut()
	g.wantVerdict(within, 16, 0)
	g.wantVerdict(beyond, 17, 1)
}

func TestAPromiseIsPaidOnceInAnyOrderOfStatementAndClaims(t *testing.T) {
	for _, deadline := range []uint64{3, 40} { // The second one's claim window outlasts the horizon.
		for _, statementAt := range []uint64{1, 2, 4, 30} {
			for _, claimAt := range []uint64{1, 4, deadline + 5} {
				g := smallGame(t)
				p := g.promise(10, deadline, g.leg(ferrow, 1, 0, 1))
				g.seal(ferrow)
				for g.Height < 50 {
					if g.Height+1 == statementAt {
						g.log(p)
					}
					if g.Height+1 >= claimAt && g.Height%2 != claimAt%2 {
						g.cut(g.claimOf(p), g.claimOf(p))
					} else {
						g.cut()
					}
				}
				g.wantVerdict(p, min(statementAt, claimAt), 1)
				g.wantBooks(books{escrow: 990, bond: 2000, alice: 10})
				if len(g.Tracked) > 0 {
					t.Fatalf("the promise is still remembered after its window")
				}
			}
		}
	}
}

func TestForgedForeignAndExpiredReceiptsAreRefused(t *testing.T) {
	g := smallGame(t)
	p := g.promise(10, 2, g.leg(ferrow, 1, 0, 1))
	altered, forged := g.claimOf(p), &record.Action{Claim: g.receipt(p, strangerKey)}
	altered.Claim.Promise.Penalty.SetUint64(999)
	other := smallGenesis()
	other.TimeMs++
	foreign := newGame(t, other, t.TempDir()).claimOf(p)
	for _, a := range []*record.Action{altered, forged, foreign} {
		g.wantCheck(a, false, refusal.InvalidReceipt)
	}
	g.body.Actions = [][]byte{nil, []byte("junk"), new(record.Action).Encode()}
	g.cut(altered, forged, foreign)
	g.cutUntil(6)
	g.wantCheck(g.claimOf(p), false, nil)
	g.cut()
	g.wantCheck(g.claimOf(p), false, refusal.ClaimExpired)
	g.cut(g.claimOf(p))
	g.wantBooks(books{escrow: 1000, bond: 2000})
	if v, err := g.Verdict(p.Sequence, p.Hash(), g.store); v != nil || err != nil {
		t.Fatalf("a promise that is not in the record has verdict %v, %v", v, err)
	}
}

func TestAHiddenPromiseTakesFreeEscrowThenTheBondThenTheNextDeposit(t *testing.T) {
	g := smallGame(t)
	recorded := g.log(g.promise(900, 4, g.leg(quay, 1, 0, 1)))
	hidden := g.promise(2500, 1, g.leg(ferrow, 1, 0, 2))
	g.cut(g.claimOf(hidden))
	g.wantCheck(g.claimOf(recorded), true, nil)
	g.wantBooks(books{escrow: 900, reserved: 900, debt: 400, alice: 2100})
	g.cut(g.moveOf(record.DepositBond, 300, common.Address{}))
	g.wantBooks(books{escrow: 900, reserved: 900, debt: 100, alice: 2400})
	g.cut(g.moveOf(record.DepositEscrow, 150, common.Address{}))
	g.cut()
	g.wantBooks(books{escrow: 50, alice: 3400})
}

func TestAConflictSlashesOnceAndAfterItsVictimsArePaid(t *testing.T) {
	g := smallGame(t)
	first := g.log(g.promise(10, 5, g.leg(ferrow, 1, 0, 1)))
	second := g.promise(30, 5, g.leg(ferrow, 1, 0, 2))
	honest := g.promise(10, 5, g.leg(ferrow, 1, 1, 3))
	g.wantCheck(g.conflictOf(first, first), false, refusal.NoConflict)
	g.wantCheck(g.conflictOf(first, honest), false, refusal.NoConflict)
	g.wantCheck(g.conflictOf(second, honest), false, nil) // one sequence number

	g.cut(g.conflictOf(first, first), g.conflictOf(first, honest), g.conflictOf(first, second), g.conflictOf(second, first))
	g.wantCheck(g.conflictOf(second, first), true, nil)
	g.wantBooks(books{escrow: 1000, reserved: 10, bond: 2000})
	g.seal(ferrow, 1)
	g.cut(g.conflictOf(first, second))
	g.wantVerdict(first, 2, 0)
	g.wantVerdict(second, 2, 1)
	g.wantBooks(books{escrow: 970, bond: 1980, burned: 19, alice: 30, reporter: 1})
	g.cutUntil(10)
	g.wantCheck(g.conflictOf(second, honest), false, refusal.ClaimExpired)
}

func TestAWithdrawalCannotOutrunAClaimOrAnOpenPromise(t *testing.T) {
	g := smallGame(t)
	g.wantCheck(g.moveOf(record.Withdraw, 1001, common.Address{}), false, refusal.Malformed)
	withdrawal := g.moveOf(record.Withdraw, 1000, common.Address{})
	hidden := g.promise(100, 11, g.leg(ferrow, 1, 0, 1))
	g.log(g.promise(200, 20, g.leg(quay, 1, 0, 2)))
	g.cut(withdrawal, withdrawal)
	if backing := g.View().Escrow; !backing.IsZero() {
		t.Fatalf("%v of an announced withdrawal still backs promises", backing)
	}
	g.cutUntil(15)
	g.wantBooks(books{escrow: 1000, reserved: 200, bond: 2000})
	g.cut(g.claimOf(hidden))
	g.wantBooks(books{escrow: 200, reserved: 200, bond: 2000, alice: 100})
	g.cutUntil(20)
	g.cut(g.moveOf(record.DepositEscrow, 50, common.Address{}))
	g.wantBooks(books{escrow: 50, bond: 2000, alice: 300})
}

func TestOnlyTheOperatorMovesAndOnlyOnce(t *testing.T) {
	g := smallGame(t)
	deposit, stolen := g.moveOf(record.DepositEscrow, 5, common.Address{}), g.moveOf(record.Withdraw, 5, common.Address{})
	must(t, stolen.OperatorTx.Sign(g.Genesis, signerKey))
	g.wantCheck(stolen, false, refusal.BadSignature)
	g.cut(stolen, deposit)
	g.wantCheck(deposit, true, nil)
	g.cut(g.moveOf(record.DepositBond, 7, common.Address{}), deposit)
	g.cutUntil(20)
	g.wantBooks(books{escrow: 1005, bond: 2007})
}

func TestARetiredKeyBindsForWhatItCouldSignWhileListed(t *testing.T) {
	g := smallGame(t)
	old, last, later := g.promise(10, 12, g.leg(ferrow, 1, 0, 1)), g.promise(10, 27, g.leg(ferrow, 1, 0, 1)), g.promise(10, 28, g.leg(ferrow, 1, 0, 1))
	g.cut(g.moveOf(record.AddSigner, 0, addressOf(strangerKey)))
	g.cut(g.moveOf(record.RetireSigner, 0, addressOf(signerKey)))
	g.cutUntil(16)
	g.wantCheck(g.claimOf(old), false, nil)
	g.wantCheck(g.claimOf(last), false, nil)
	g.wantCheck(g.claimOf(later), false, refusal.InvalidReceipt)
	g.wantCheck(&record.Action{Claim: g.receipt(later, strangerKey)}, false, nil)
	listed := func() bool { return slices.Contains(g.SignerAddresses(), addressOf(signerKey)) }
	before := listed()
	if g.cut(); !before || listed() {
		t.Fatalf("a retired signer is listed until its last window closes; got %v, then %v", before, listed())
	}
}

func TestAbsurdPromisesNeitherOverflowNorBlockTheSlash(t *testing.T) {
	g := smallGame(t)
	for range 3 {
		p := g.promise(0, 0, g.leg(ferrow, 0, math.MaxUint32, 0))
		p.Penalty.SetAllOne()
		g.log(p)
	}
	forever := g.promise(1, math.MaxUint64, promise.Leg{ChainID: 1, BlockNumber: math.MaxUint64})
	forever.Sequence = math.MaxUint64
	twin := *forever
	twin.RequestID[0]++
	g.cut(g.conflictOf(forever, &twin))
	g.cutUntil(12)
	g.wantVerdict(forever, 0, 0)
	owed := ledger.MaxAmount
	owed.Add(&owed, &ledger.MaxAmount).Add(&owed, &ledger.MaxAmount).SubUint64(&owed, 3000)
	if g.Ledger.Debt != owed || len(g.Slashes) > 0 {
		t.Fatalf("the debt is %v with %d slashes waiting; want %v and none", &g.Ledger.Debt, len(g.Slashes), &owed)
	}
}

func TestPrunedHistoryIsNeverUnknown(t *testing.T) {
	g := smallGame(t)
	p := g.log(g.promise(10, 3, g.leg(ferrow, 1, 0, 1)))
	hidden := g.promise(10, 3, g.leg(ferrow, 1, 1, 2))
	g.cut(g.claimOf(hidden))
	g.cutUntil(30)
	g.log(hidden)
	g.cut()
	must(t, g.store.Prune(g.oldestNeeded(), 0, 0))
	if v, err := g.Verdict(p.Sequence, p.Hash(), g.store); !errors.Is(err, refusal.Pruned) {
		t.Fatalf("a pruned promise has verdict %v, %v", v, err)
	}
	g.wantVerdict(hidden, 3, 1) // from its claim, which is pruned, and not from its statement, which is not
}

// BenchmarkFold decodes and folds a second of the full load, with three seconds of promises open.
func BenchmarkFold(b *testing.B) {
	genesis := smallGenesis()
	genesis.Escrow = &ledger.MaxAmount
	g := newGame(b, genesis, b.TempDir())
	for b.Loop() {
		b.StopTimer()
		for i := range uint32(40_000) {
			legs := []promise.Leg{g.leg(ferrow, g.Height+4, i, 1), g.leg(quay, g.Height+3, i/3, 1)}
			g.log(g.promise(1, g.Height+8, legs[:1+(3-i%3)/3]...))
		}
		g.seal(ferrow, slices.Repeat([]byte{1}, 40_000)...)
		g.seal(quay, slices.Repeat([]byte{1}, 13_334)...)
		g.blocks = nil
		b.StartTimer()
		if len(g.cut().Broken) > 0 {
			b.Fatal("promises broke")
		}
	}
}
