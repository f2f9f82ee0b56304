package archive

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/ledger"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
)

// Each recorded successor is upgraded in its first block, and then gets the claims of its recorded blocks.
func TestAPrepaidAdvanceTakesNoPenaltyUnderRelease6(t *testing.T) {
	penalties := 0
	for _, s := range readSuccessors(t) {
		g := rulestest.NewGame(t, s.Genesis, t.TempDir())
		if a := g.Transit.Account(rulestest.Bob); a.Prepaid.IsZero() || a.Prepaid != a.Advance {
			continue
		}
		g.Body = record.Body{First: s.Genesis.Succession.FirstSequence, MayStart: genesis.Release6}
		g.EndBlock(g.OperatorTxOf(record.StartRelease, uint64(genesis.Release6), common.Address{}))
		for _, encoded := range s.Blocks {
			b, err := record.Decode(encoded)
			must(t, err)
			g.Body.Actions = b.Actions
			for _, m := range g.EndBlock().Movements {
				switch {
				case m.Account != rulestest.Bob: // Another's advance may not be prepaid.
				case m.Cause == ledger.Recouped:
					t.Errorf("%s: %d wei are taken from Bob", s.Name, &m.Amount)
				case m.Cause == ledger.Penalty:
					penalties++
				}
			}
		}
	}
	if penalties == 0 {
		t.Error("no account with a prepaid advance has got a penalty")
	}
}
