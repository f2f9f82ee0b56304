package rules_test

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
)

func TestAnOldBundleThatIsUndoneOnOneChainKeepsItsOtherLeg(t *testing.T) {
	old := rulestest.SmallGame(t)
	p := old.AddStatement(old.Promise(1, 5, old.Leg(ferrow, 1, 0, 1), old.Leg(rulestest.Quay, 1, 0, 2)))
	old.EndBlock()
	old.Seal(ferrow, 1)
	old.Seal(rulestest.Quay, 2)
	old.EndBlocksUntil(50)
	g := old.Successor(t, 0, rules.ChainRemains{})
	g.EndBlock()
	g.WantVerdict(p, 1, 0b01)
}
