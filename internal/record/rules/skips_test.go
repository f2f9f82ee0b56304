package rules_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/promise"
)

func TestAReceiptThatAnOverrideHasLostIsJudgedRightlyLongAfterItsDeadline(t *testing.T) {
	g := rulestest.SmallGame(t)
	kept := g.Promise(1, 6, g.Leg(ferrow, 1, 0, 1))
	broken := g.Promise(2, 6, g.Leg(ferrow, 1, 1, 2))
	claimedInTime := g.Promise(4, 6, g.Leg(ferrow, 1, 2, 3))
	keptAfterSkip := g.Promise(8, 44, g.Leg(ferrow, 2, 0, 4))
	g.Seal(ferrow, 1)
	g.EndBlock(g.ClaimOf(claimedInTime))
	g.EndBlocksUntil(39)
	g.EndBlock(g.OperatorTxOf(record.Withdraw, 996, common.Address{}))
	g.Body.First += 1000
	g.EndBlock()
	g.Seal(ferrow, 4)
	g.Seal(ferrow, 5)
	g.AddStatement(g.Promise(0, 46, g.Leg(ferrow, 3, 0, 5)))
	for _, height := range []uint64{100, 150} {
		g.EndBlocksUntil(height)
		restart(t, g)
		g.EndBlock(g.ClaimOf(kept), g.ClaimOf(broken), g.ClaimOf(claimedInTime), g.ClaimOf(keptAfterSkip))
		wantPaid(t, g, 2+4)
	}
	g.WantVerdict(kept, 101, 0)
	g.WantVerdict(keptAfterSkip, 101, 0)
	if escrow := g.Ledger.Escrow.Uint64(); escrow != 994 {
		t.Errorf("a withdrawal has left %d wei for such claims", escrow)
	}
}

func TestASkipOpensNoOtherWindow(t *testing.T) {
	for release, ofLost := range map[genesis.Release]error{genesis.Release4: refusal.ClaimExpired, genesis.Release5: nil} {
		config := rulestest.SmallGenesis()
		config.Release, config.SettlementBlockMs = release, 60*60*1000
		g := rulestest.NewGame(t, config, t.TempDir())
		g.EndBlocksUntil(40)
		hidden := g.Promise(1, 45, g.Leg(ferrow, 1, 1, 2))
		g.AddStatement(g.Promise(0, 45, g.Leg(ferrow, 1, 0, 1)))
		lost, backdated := g.Promise(1, 45, g.Leg(ferrow, 1, 2, 3)), g.Promise(1, 6, g.Leg(ferrow, 1, 2, 4))
		g.EndBlock()
		g.Body.First += 1000
		g.EndBlocksUntil(41 + 7*24)
		wantCheck(g, g.ClaimOf(lost), false, ofLost)
		wantCheck(g, g.ClaimOf(hidden), false, refusal.ClaimExpired)
		wantCheck(g, g.ClaimOf(backdated), false, refusal.ClaimExpired)
		g.EndBlock()
		wantCheck(g, g.ClaimOf(lost), false, refusal.ClaimExpired)
	}
}

func TestAReceiptWhoseNumberTheRecordHasNotReachedDoesNotLapse(t *testing.T) {
	g := rulestest.SmallGame(t)
	kept, broken := g.Promise(1, 6, g.Leg(ferrow, 1, 0, 1)), g.Promise(2, 6, g.Leg(ferrow, 1, 1, 2))
	broken.Sequence++
	g.Seal(ferrow, 1)
	g.EndBlock(g.OperatorTxOf(record.RetireSigner, 0, rulestest.AddressOf(rulestest.StandbyKey)))
	g.EndBlocksUntil(100)
	wantCheck(g, &record.Action{Claim: g.Receipt(broken, rulestest.StandbyKey)}, false, refusal.ClaimExpired)
	g.EndBlock(g.ClaimOf(kept), g.ClaimOf(broken))
	g.WantVerdict(kept, 101, 0)
	wantPaid(t, g, 2)
	g.EndBlocksUntil(150)
	g.AddStatement(kept)
	g.AddStatement(broken)
	for range 50 {
		g.EndBlock(g.ClaimOf(kept), g.ClaimOf(broken))
	}
	wantPaid(t, g, 2)
}

// stolenKeyGame retires the standby's key as stolen in block 1. The key lapses with block 12, and an override comes in a given block.
func stolenKeyGame(t *testing.T, release genesis.Release, overrideAt uint64) (g *rulestest.Game, claim func(penalty uint64) *record.Action) {
	config := rulestest.SmallGenesis()
	config.Release, config.SettlementBlockMs, config.MaxPenalty = release, 60*60*1000, uint256.NewInt(2)
	g = rulestest.NewGame(t, config, t.TempDir())
	g.EndBlock(g.OperatorTxOf(record.RetireSigner, record.StolenSigner, rulestest.AddressOf(rulestest.StandbyKey)))
	g.EndBlocksUntil(overrideAt - 1)
	g.Body.First += 1000
	g.EndBlocksUntil(30)
	var sequence promise.Sequence
	return g, func(penalty uint64) *record.Action {
		p := g.Promise(penalty, 6, g.Leg(ferrow, 1, 0, 1))
		sequence++
		p.Sequence = sequence
		return &record.Action{Claim: g.Receipt(p, rulestest.StandbyKey)}
	}
}

// Guarantees: G37, G39.
func TestAnOverrideRevivesNoKeyThatHadLapsed(t *testing.T) {
	for release, paidIfWritten := range map[genesis.Release]uint64{genesis.Release6: 1, genesis.Release7: 0} {
		g, claim := stolenKeyGame(t, release, 25)
		wantCheck(g, claim(1), false, refusal.ClaimExpired)
		g.EndBlock(claim(1))
		wantPaid(t, g, paidIfWritten)
	}
}

// Guarantees: G1, G39.
func TestAKeyThatLapsesAfterAnOverrideGetsNoMoreThanTheChainsBudgets(t *testing.T) {
	g, claim := stolenKeyGame(t, genesis.Release7, 5)
	g.EndBlock(claim(3), claim(1000), claim(2))
	wantPaid(t, g, 2)
	for range 2 {
		var claims []*record.Action
		for range 150 {
			claims = append(claims, claim(2))
		}
		restart(t, g)
		g.EndBlock(claims...)
	}
	const budgets = 2 * 100 * 2 // Each chain has a hundred of the largest penalties.
	wantPaid(t, g, budgets)
	ofAnActiveKey := claim(7).Claim.Promise
	g.EndBlock(g.ClaimOf(&ofAnActiveKey))
	wantPaid(t, g, budgets+7)
}
