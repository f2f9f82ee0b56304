package rules_test

import (
	"errors"
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/record/transit"
	"github.com/keelhaul/keelhaul/promise"
)

// cheapSwap returns a swap whose legs each buy a penalty of 50,000 wei at the base fee, and pay twice that fee.
func cheapSwap(t *testing.T, release genesis.Release, penalty, minPenalty uint64) *swap {
	g := rulestest.SmallGenesis()
	g.Release, g.Chains[0].BaseFee, g.Chains[1].BaseFee = release, 1, 1
	g.Escrow = uint256.NewInt(1e6)
	game := rulestest.NewGame(t, g, t.TempDir())
	game.EndBlock()
	return newSwapOn(game, 0, promise.Bundle{Penalty: uint256.Int{penalty}, MinPenalty: uint256.Int{minPenalty}},
		types.DynamicFeeTx{Gas: 5000 - promise.BindingGas, GasFeeCap: big.NewInt(2), GasTipCap: big.NewInt(2)})
}

// Guarantees: G1, G48.
func TestAKeptBundleWithALowPenaltyIsNoSplit(t *testing.T) {
	for release, paidIfWritten := range map[genesis.Release]uint64{genesis.Release6: 49_999, genesis.Release7: 0} {
		s := cheapSwap(t, release, 49_999, 0)
		s.AddStatement(s.Promise(49_999, s.Height+5, s.legs[0], s.legs[1]))
		seal(ferrow, s)
		seal(rulestest.Quay, s)
		s.EndBlock()
		if _, err := s.Check(s.report(0), s.Store); !errors.Is(err, refusal.NoSplit) {
			t.Errorf("under release %d, a member answers the report with %v", release, err)
		}
		s.EndBlock(s.report(0))
		wantPaid(t, s.Game, paidIfWritten) // An old record keeps its verdict.
	}
}

// Guarantees: G48.
func TestASplitPaysNoMoreThanItsFeeBuys(t *testing.T) {
	s := cheapSwap(t, genesis.Release7, 900_000, 1)
	seal(ferrow, s)
	s.passPosition()
	s.EndBlock(s.report(0))
	wantPaid(t, s.Game, 100_000)
}

// Guarantees: G1, G48.
func TestALostBundleIsPaidItsReceiptsPenaltyAndNotItsCap(t *testing.T) {
	for _, release := range []genesis.Release{genesis.Release6, genesis.Release7} {
		s := cheapSwap(t, release, 900_000, 1)
		lost := lostSwap{s, s.Promise(100_000, 6, s.legs[0], s.legs[1])}
		seal(ferrow, s)
		s.Seal(rulestest.Quay)
		s.Body.First += 1000
		s.EndBlock()
		s.passPosition()
		report := lost.reportWith(rulestest.StandbyKey, 0)
		if _, err := s.Check(report, s.Store); errors.Is(err, refusal.Unavailable) != (release == genesis.Release6) {
			t.Fatalf("under release %d, a member answers the report with %v", release, err)
		} else if err == nil {
			s.EndBlock(report)
			wantPaid(t, s.Game, 50_000)
		}
		s.EndBlock(s.ClaimOf(lost.promise))
		wantPaid(t, s.Game, 100_000)
	}
}

// joinedGame has a surety of 300 wei on Ferrow, which has brought its own ether.
func joinedGame(t *testing.T, release genesis.Release) guaranteedGame {
	g := guaranteedGame{publicGame(t, func(g *genesis.Genesis) {
		g.Release, g.GraceBlocks = release, 10
		g.Chains[ferrow].BroughtRoot, g.Chains[ferrow].Unfunded = common.Hash{1}, true
	})}
	transfer := g.TransferOf(rulestest.Quay, 0, 300)
	g.EndBlock(g.DepositOf(record.DepositSurety, 300, transfer, &record.ChainTerms{Name: "ferrow"}))
	g.SealTransfer(rulestest.Quay, transfer)
	g.hearSequencersUntil(10)
	return g
}

// Guarantees: G52.
func TestNoSuretyRepaysAKeptPromiseThatWasClaimedBeforeItsStatement(t *testing.T) {
	for release, repaidIfWritten := range map[genesis.Release]uint64{genesis.Release6: 4, genesis.Release7: 0} {
		g := joinedGame(t, release)
		kept, broken := g.Promise(4, 22, g.Leg(ferrow, 1, 0, 1)), g.Promise(8, 22, g.Leg(ferrow, 1, 1, 2))
		broken.Sequence++
		g.Seal(ferrow, 1)
		g.EndBlock()
		wantCheck(g.Game, g.ClaimOf(kept), false, map[genesis.Release]error{genesis.Release6: refusal.Unavailable}[release])
		wantCheck(g.Game, g.ClaimOf(broken), false, nil)
		g.EndBlock(g.ClaimOf(kept), g.ClaimOf(broken))
		g.AddStatement(kept)
		g.AddStatement(broken)
		g.EndBlock()
		g.wantRepaid(t, 8, 8+repaidIfWritten)
	}
}

// Guarantees: G52.
func TestAfterAnOverrideASuretyIsNotOnSaleAgainForTheOldLogsPromises(t *testing.T) {
	g := joinedGame(t, genesis.Release7)
	g.AddStatement(g.Promise(100, 22, g.Leg(ferrow, 1, 0, 1), g.Leg(rulestest.Quay, 9, 0, 2)))
	g.EndBlock()
	g.Body.First += 1000
	g.AddStatement(g.Promise(7, 30, g.Leg(ferrow, 2, 0, 3))) // The new log's book counts this one itself.
	g.EndBlock()
	if onSale := g.SettlementStatus().Chains[ferrow].Surety; onSale.Uint64() != 200 {
		t.Errorf("%s of 300 wei are on sale", onSale)
	}
}

// Guarantees: G51.
func TestAJoinedChainsStrayEtherHoldsUpNoWithdrawal(t *testing.T) {
	for _, release := range []genesis.Release{genesis.Release6, genesis.Release7} {
		g := joinedGame(t, release)
		c := g.Transit.Chains[ferrow]
		c.PaidIn, c.Stray, c.Book.Log = uint256.Int{5}, uint256.Int{100}, []transit.LoggedPayout{{To: rulestest.Bob, Amount: uint256.Int{5}}}
		if available := g.Transit.Withdrawable(g.Rules(), ferrow, rulestest.Bob); available.Uint64() != 5 {
			t.Errorf("under release %d, %s of the 5 wei that were paid out can be withdrawn", release, &available)
		}
	}
}

// Guarantees: G1, G37.
func TestADebtIsPaidOnceTheEscrowIsFree(t *testing.T) {
	for release, want := range map[genesis.Release]uint64{genesis.Release6: 10, genesis.Release7: 50} {
		g := publicGame(t, func(g *genesis.Genesis) { g.Release, g.Bond = release, uint256.NewInt(10) })
		hidden := g.Promise(50, 1, g.Leg(rulestest.Quay, 1, 0, 2))
		g.AddStatement(g.Promise(1000, 9, g.Leg(ferrow, 1, 0, 1)))
		g.EndBlock(g.ClaimOf(hidden))
		g.EndBlock()
		if g.Ledger.Debt.Uint64() != 40 {
			t.Fatalf("beside a reserve of the whole escrow, the debt is %s wei", &g.Ledger.Debt)
		}
		g.Seal(ferrow, 1)
		g.EndBlock()
		if got := g.Ledger.Balance(rulestest.Alice); got.Uint64() != want {
			t.Errorf("under release %d, the holder has got %s of 50 wei", release, &got)
		}
		restart(t, g)
	}
}

// Guarantees: G51.
func TestBeforeRelease7AMemberTakesTheClaimThatAWithdrawalAwaits(t *testing.T) {
	g := joinedGame(t, genesis.Release6)
	withdrawal := [][]byte{withdrawalOf(g.Game, ferrow, 0, 5)}
	kept := promiseOf(g.Game, withdrawal...)
	sealWithdrawals(g.Game, withdrawal, withdrawal...)
	g.EndBlock()
	wantCheck(g.Game, g.ClaimOf(kept), false, nil)
}
