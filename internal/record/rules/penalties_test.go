package rules_test

import (
	"errors"
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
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
