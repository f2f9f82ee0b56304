package rules_test

import (
	"errors"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
	"github.com/keelhaul/keelhaul/promise"
)

// A guaranteedGame has a surety of 300 wei on Ferrow, and is at block 10.
type guaranteedGame struct{ *rulestest.Game }

func newGuaranteedGame(t *testing.T, release genesis.Release) guaranteedGame {
	g := guaranteedGame{publicGame(t, func(g *genesis.Genesis) { g.Release, g.GraceBlocks = release, 10 })}
	transfer := g.TransferOf(rulestest.Quay, 0, 300)
	g.EndBlock(g.DepositOf(record.DepositSurety, 300, transfer, &record.ChainTerms{Name: "ferrow"}))
	g.SealTransfer(rulestest.Quay, transfer)
	g.hearSequencersUntil(10)
	return g
}

// hearSequencersUntil ends blocks in each of which the sequencers have seen the block before. They are then away.
func (g guaranteedGame) hearSequencersUntil(height uint64) {
	g.SequencersAreAway = false
	g.EndBlocksUntil(height)
	g.SequencersAreAway = true
}

// promiseOfNext returns a promise for the next position of Ferrow's block 1.
func (g guaranteedGame) promiseOfNext(penalty uint64) *promise.Promise {
	return g.Promise(penalty, 22, g.Leg(ferrow, 1, promise.Position(g.Body.First)+promise.Position(g.Body.Count), 1))
}

func (g guaranteedGame) wantRepaid(t *testing.T, paid, repaid uint64) {
	t.Helper()
	wantPaid(t, g.Game, paid)
	if left := g.Transit.Chains[ferrow].Surety.Amount.Uint64(); left != 300-repaid {
		t.Errorf("the surety has repaid %d wei, and not %d", 300-left, repaid)
	}
}

func TestASuretyRepaysNoLegThatWasLostWithTheSequencers(t *testing.T) {
	for release, repaid := range map[genesis.Release]uint64{genesis.Release5: 1 + 2 + 4, genesis.Release6: 1} {
		g := newGuaranteedGame(t, release)
		g.AddStatement(g.promiseOfNext(1)) // The sequencers outlive this one by a whole block.
		g.hearSequencersUntil(11)
		g.AddStatement(g.promiseOfNext(2))
		g.hearSequencersUntil(12)
		g.AddStatement(g.promiseOfNext(4))
		g.hearSequencersUntil(13)
		g.EndBlocksUntil(18)
		restart(t, g.Game)
		g.Seal(ferrow) // The chain has waited for as long as it could.
		g.EndBlock()
		g.Body.First += 1000
		g.EndBlock()
		g.wantRepaid(t, 1+2+4, repaid)
	}
}

// Guarantees: G52.
func TestASuretyRepaysEveryPenaltyThatAChainsOwnEtherHasBought(t *testing.T) {
	g := guaranteedGame{publicGame(t, func(g *genesis.Genesis) {
		g.GraceBlocks = 10
		c := &g.Chains[ferrow]
		c.UseEVM()
		c.BroughtRoot, c.Unfunded = common.Hash{1}, true
	})}
	transfer := g.TransferOf(rulestest.Quay, 0, 300)
	g.EndBlock(g.DepositOf(record.DepositSurety, 300, transfer, &record.ChainTerms{Name: "ferrow"}))
	g.SealTransfer(rulestest.Quay, transfer)
	g.hearSequencersUntil(12)
	g.AddStatement(g.promiseOfNext(4)) // It is lost with the sequencers, which no other chain would pay for.
	g.EndBlocksUntil(24)
	g.wantRepaid(t, 4, 4)
}

func TestASuretyRepaysNoLegThatTheSequencersStateAfterTheirOutage(t *testing.T) {
	g := newGuaranteedGame(t, genesis.Release6)
	claimed := g.promiseOfNext(1)
	g.Seal(ferrow)
	g.EndBlocksUntil(20)
	g.EndBlock(g.ClaimOf(claimed))
	g.EndBlocksUntil(100)
	g.AddStatement(claimed)
	g.AddStatement(g.promiseOfNext(2))
	g.hearSequencersUntil(101)
	g.wantRepaid(t, 1+2, 0)

	g.AddStatement(g.Promise(4, 110, g.Leg(ferrow, 2, 0, 1)))
	g.Seal(ferrow)
	g.hearSequencersUntil(102)
	g.wantRepaid(t, 1+2+4, 4)
}

// Guarantees: G52.
func TestATeamThatIgnoresItsLegsFarmsNothing(t *testing.T) {
	for name, play := range map[string]func(guaranteedGame){
		"it halts":                   func(guaranteedGame) {},
		"it seals an empty block":    func(g guaranteedGame) { g.hearSequencersUntil(19); g.Seal(ferrow) },
		"it seals one ahead of time": func(g guaranteedGame) { g.Seal(ferrow) },
		"it seals one in a failover": func(g guaranteedGame) { g.EndBlocksUntil(12); g.Seal(ferrow) },
	} {
		t.Run(name, func(t *testing.T) {
			g := newGuaranteedGame(t, genesis.Release6)
			g.AddStatement(g.promiseOfNext(1))
			play(g)
			g.hearSequencersUntil(30)
			g.wantRepaid(t, 1, 1)
		})
	}
}

func TestASuretyRepaysNoLegThatRunningSequencersHaveWithheld(t *testing.T) {
	g := newGuaranteedGame(t, genesis.Release6)
	g.AddStatement(g.promiseOfNext(1))
	g.hearSequencersUntil(30)
	knownbug.Expect(t, 1508, func() error {
		if g.Transit.Chains[ferrow].Surety.Amount.Uint64() < 300 {
			return errors.New("the surety has repaid a leg that nothing shows to have been on offer")
		}
		return nil
	})
}
