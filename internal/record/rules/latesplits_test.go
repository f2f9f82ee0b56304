package rules_test

import (
	"crypto/ecdsa"
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/promise"
)

// Guarantees: G48.
func TestASplitIsPaidOnceLongAfterItsWindow(t *testing.T) {
	g := splitGame(t, genesis.Release6)
	var swaps []*swap
	for position := range promise.Position(40) {
		s := newSwap(g, position)
		switch swaps = append(swaps, s); position {
		case 17:
			g.AddStatement(g.Promise(0, 5, s.legs[0]))
		case 15, 33: // No statement has these.
		default:
			g.AddStatement(s.honestPromise())
		}
	}
	seal(ferrow, swaps...)
	seal(rulestest.Quay, swaps...)
	g.EndBlock()
	swaps[33].wantPaidOnce(swaps[33].report(0), rulestest.Alice)
	g.EndBlocksUntil(100)
	for position, s := range swaps {
		if report := g.WithExcerpts(s.report(0)); position == 15 || position == 17 {
			s.wantRefused(s.report(0))
			s.wantPaidOnce(report, rulestest.Alice)
		} else if position != 33 {
			s.wantRefused(report)
		}
	}
	g.EndBlocksUntil(200)
	g.EndBlock(g.WithExcerpts(swaps[15].report(0)), g.WithExcerpts(swaps[17].report(0)), g.WithExcerpts(swaps[33].report(0)))
	wantPaid(t, g, 3*splitPenalty)
	wantReplayWithoutOldBlocks(t, g)
}

func TestAChainCannotSaveUpStagedSplits(t *testing.T) {
	g := splitGame(t, genesis.Release6)
	var swaps []*swap
	var reports []*record.Action
	for position := range promise.Position(30) {
		swaps = append(swaps, newSwap(g, position))
		reports = append(reports, swaps[position].report(0))
	}
	seal(ferrow, swaps...)
	swaps[0].passPosition()
	for _, report := range reports {
		g.EndBlocksUntil(g.Height + 20)
		g.EndBlock(g.WithExcerpts(report))
	}
	wantPaid(t, g, 20*splitPenalty)
}

// A lostSwap has its first leg in a final block, and its statement was lost in an override.
type lostSwap struct {
	*swap
	promise *promise.Promise
}

func newLostSwap(t *testing.T, sealQuay func(*swap)) lostSwap {
	return lostSwapIn(splitGame(t, genesis.Release6), sealQuay)
}

func lostSwapIn(g *rulestest.Game, sealQuay func(*swap)) lostSwap {
	g.EndBlock()
	s := newSwap(g, 0)
	lost := lostSwap{s, s.Promise(splitPenalty+2, 6, s.legs[0], s.legs[1])}
	seal(ferrow, s)
	sealQuay(s)
	s.Body.First += 1000
	s.EndBlock()
	s.passPosition()
	return lost
}

// reportWith seals a transfer on Quay, and returns a report that shows it as the replacement of the second leg.
func (s lostSwap) reportWith(key *ecdsa.PrivateKey, nonce uint64) *record.Action {
	id := new(big.Int).SetUint64(s.legs[1].ChainID)
	tx := types.MustSignNewTx(key, types.LatestSignerForChainID(id), &types.DynamicFeeTx{ChainID: id, Nonce: nonce, To: &common.Address{1}})
	raw, _ := tx.MarshalBinary()
	s.SealTransfer(rulestest.Quay, raw)
	s.EndBlock()
	report := s.report(0)
	report.Split.OtherTx = s.raw[1]
	report.Split.Replacement = &record.IncludedTx{Tx: raw, BlockNumber: hexutil.Uint64(s.Headers[rulestest.Quay].Number)}
	return report
}

func TestASplitBeforeAnOverrideIsPaid(t *testing.T) {
	for _, delay := range []uint64{0, 50} {
		for name, isClaimedFirst := range map[string]bool{"the claim first": true, "the report first": false} {
			t.Run(name, func(t *testing.T) {
				s := newLostSwap(t, func(s *swap) { s.Seal(rulestest.Quay) })
				report := s.reportWith(rulestest.StandbyKey, 0)
				if s.EndBlocksUntil(s.Height + delay); isClaimedFirst {
					s.EndBlock(s.ClaimOf(s.promise))
				} else {
					s.wantPaidOnce(s.WithExcerpts(report), rulestest.Alice)
				}
				for range 2 {
					s.EndBlocksUntil(s.Height + 20)
					s.EndBlock(s.WithExcerpts(report), s.ClaimOf(s.promise))
				}
				wantPaid(t, s.Game, splitPenalty+2)
				outcome := &record.PromiseOutcome{PromiseHash: s.promise.Hash(), Paid: uint256.Int{2}, Missed: 2}
				if paid := s.PaidInAll(outcome); paid != s.promise.Penalty {
					t.Errorf("the verdict's event would say that %s wei were paid", &paid)
				}
				wantReplayWithoutOldBlocks(t, s.Game)
			})
		}
	}
}

func TestOnAChainWithASuretyOnlyItsReceiptPaysALostBundle(t *testing.T) {
	s := newLostSwap(t, func(s *swap) { s.Seal(rulestest.Quay) })
	s.EndBlock(s.DepositOf(record.DepositSurety, 100, nil, &record.ChainTerms{Name: "ferrow"}))
	s.wantRefused(s.WithExcerpts(s.reportWith(rulestest.StandbyKey, 0)))
	s.EndBlock(s.ClaimOf(s.promise))
	s.EndBlocksUntil(s.Height + 20)
	wantPaid(t, s.Game, splitPenalty+2)
	if left := s.Transit.Chains[ferrow].Surety.Amount.Uint64(); left != 100 {
		t.Errorf("the surety has %d of 100 wei", left)
	}
}

// Guarantees: G48.
func TestASuretyThatIsPledgedAfterASplitDoesNotKeepItFromBeingPaid(t *testing.T) {
	for _, isPledgedFirst := range []bool{false, true} {
		g := splitGame(t, genesis.Release7)
		pledge := func() { g.EndBlock(g.DepositOf(record.DepositSurety, 1, nil, &record.ChainTerms{Name: "ferrow"})) }
		if isPledgedFirst {
			pledge()
		}
		s := lostSwapIn(g, func(s *swap) { s.Seal(rulestest.Quay) })
		pledge()
		restart(t, g)
		if report := s.WithExcerpts(s.reportWith(rulestest.StandbyKey, 0)); isPledgedFirst {
			s.wantRefused(report)
		} else if g.EndBlock(report); new(g.Ledger.Balance(rulestest.Alice)).IsZero() || g.Transit.Chains[ferrow].Surety.Amount.Uint64() != 1 {
			t.Error("the operator has not paid for the split")
		}
	}
}

func TestABundleThatLandedWholeBeforeAnOverrideIsNoSplit(t *testing.T) {
	s := newLostSwap(t, func(s *swap) { seal(rulestest.Quay, s) })
	itself, unsealed, notALeg := s.reportWith(rulestest.StandbyKey, 1), s.reportWith(rulestest.StandbyKey, 0), s.reportWith(rulestest.StandbyKey, 1)
	itself.Split.Replacement = &record.IncludedTx{Tx: s.raw[1], BlockNumber: 1}
	unsealed.Split.Replacement.BlockNumber = 1
	notALeg.Split.OtherTx = newSwap(s.Game, 1).raw[1]
	for _, report := range []*record.Action{
		s.report(0), itself, unsealed, notALeg, s.reportWith(rulestest.StandbyKey, 1), s.reportWith(rulestest.UnlistedKey, 0),
	} {
		s.wantRefused(s.WithExcerpts(report))
	}
}

func TestASuccessorDeductsASplitAcrossAnOverride(t *testing.T) {
	s := newLostSwap(t, func(s *swap) { s.Seal(rulestest.Quay) })
	s.wantPaidOnce(s.reportWith(rulestest.StandbyKey, 0), rulestest.Alice)
	s.EndBlocksUntil(50)
	next := s.Successor(t, 1000, rules.ChainRemains{Shared: 1, Head: 1})
	next.EndBlock(s.ClaimOf(s.promise))
	wantPaid(t, next, splitPenalty+2)
}

// TestASplitAcrossAnOverrideIsNotPaidAgainLate has the leg passed by the second leaf after the override. A report in time goes
// by the whole block, which follows the skip, and a late one by that leaf, which does not.
// Guarantees: G48.
func TestASplitAcrossAnOverrideIsNotPaidAgainLate(t *testing.T) {
	g := splitGame(t, genesis.Release6)
	g.EndBlock()
	g.Body.First += 1000
	g.AddStatement(g.Promise(0, 9, g.Leg(ferrow, 1, 0, 1)))
	g.Seal(ferrow)
	for position := range promise.Position(15) {
		g.AddStatement(g.Promise(0, 9, g.Leg(rulestest.Quay, 1, position, 1)))
	}
	s := lostSwap{swap: newSwap(g, 0)}
	seal(ferrow, s.swap)
	s.passPosition()
	report := s.reportWith(rulestest.StandbyKey, 0)
	s.wantPaidOnce(report, rulestest.Alice)
	s.EndBlocksUntil(100)
	s.EndBlock(s.WithExcerpts(report))
	wantPaid(t, g, splitPenalty)
}

func TestATeamGainsNothingFromSplitsThatItStagesAfterAnOverride(t *testing.T) {
	g := splitGame(t, genesis.Release6)
	g.EndBlock(g.DepositOf(record.DepositSurety, 1000, nil, &record.ChainTerms{Name: "ferrow"}))
	g.Body.First += 1000
	g.EndBlocksUntil(20) // The override is long over when the chain fills the positions.
	var swaps []*swap
	for position := range promise.Position(50) {
		swaps = append(swaps, newSwap(g, position))
	}
	seal(ferrow, swaps...)
	var reports []*record.Action
	for nonce, s := range swaps {
		reports = append(reports, lostSwap{swap: s}.reportWith(rulestest.StandbyKey, uint64(nonce)))
	}
	swaps[0].passPosition()
	for _, report := range reports {
		g.EndBlock(g.WithExcerpts(report))
	}
	if repaid := 1000 - g.Transit.Chains[ferrow].Surety.Amount.Uint64(); repaid != g.Paid.Uint64() {
		t.Errorf("%d times the largest penalty is paid, and the surety has repaid %d wei", g.Paid.Uint64()/splitPenalty, repaid)
	}
}

func TestASplitIsNotPaidAfterAClaimThatRelease5HasForgotten(t *testing.T) {
	t.Run("the chain's next statement follows the upgrade", func(t *testing.T) { playForgottenClaim(t, false) })
	t.Run("it comes before", func(t *testing.T) { playForgottenClaim(t, true) })
}

func playForgottenClaim(t *testing.T, isStatedBefore bool) {
	config := rulestest.SmallGenesis()
	config.Release, config.MaxPenalty, config.SettlementBlockMs = genesis.Release5, uint256.NewInt(splitPenalty), 60*60*1000
	g := rulestest.NewGame(t, config, t.TempDir())
	g.EndBlock()
	s := lostSwap{swap: newSwap(g, 0)}
	claim := s.ClaimOf(s.honestPromise())
	s.Body.First += 1000
	s.EndBlock(claim)
	s.EndBlocksUntil(8 * 24)
	if isStatedBefore {
		g.AddStatement(g.Promise(0, g.Height+5, g.Leg(ferrow, 1, 1, 1)))
		g.EndBlock()
	}
	s.Body.MayStart = genesis.Release6
	s.EndBlock(s.OperatorTxOf(record.StartRelease, uint64(genesis.Release6), common.Address{}))
	seal(ferrow, s.swap)
	if isStatedBefore {
		s.EndBlock()
	} else {
		s.passPosition()
	}
	wantPaid(t, g, splitPenalty)
	s.EndBlock(s.reportWith(rulestest.StandbyKey, 0))
	wantPaid(t, g, splitPenalty)
}
