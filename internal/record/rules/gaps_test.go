package rules_test

import (
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
)

func TestAChainGetsAGapOnlyForWholeMinutesThatHavePassed(t *testing.T) {
	const minute = genesis.GapUnitMs
	config := rulestest.SmallGenesis()
	config.TimeMs = 1000
	g := rulestest.NewGame(t, config, t.TempDir())
	g.EndBlocksUntil(uint64(g.Config.TimeMs+2*minute)/1000 + 5)
	for _, delayMs := range []uint64{0, 3 * minute, minute + 1, minute, minute, 0, 2 * minute, 1 << 63} {
		g.Seal(rulestest.Quay)
		g.Body.Rollups[0].Header.DelayMs = delayMs
		g.EndBlock()
	}
	want := []genesis.Gap{{From: 4, DelayMs: minute}, {From: 7, DelayMs: 2 * minute}}
	if got := g.Rules().Chains[rulestest.Quay].Gaps; !slices.Equal(got, want) {
		t.Errorf("the gaps are %v, want %v", got, want)
	}
}
