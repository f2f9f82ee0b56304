package rules_test

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
)

func TestAChangeOfAStoppedChainHoldsForItsFirstNewPromise(t *testing.T) {
	for release, wantLimit := range map[genesis.Release]uint64{genesis.Release4: 4e6, genesis.Release5: 5e6} {
		config := rulestest.SmallGenesis()
		config.Release = release
		// An earlier change is still hours away, as release 4 could leave it.
		config.Chains[rulestest.Ferrow].Earlier = []genesis.Period{{Last: 3604, GasLimit: 4e6}}
		config.TimeMs = 0
		g := rulestest.NewGame(t, config, t.TempDir())
		g.EndBlocksUntil(200)
		g.EndBlock(g.ChainTxOf(record.SetChain, &record.ChainTerms{Name: "ferrow", GasLimit: 5e6}))

		chain, promised := &g.Rules().Chains[rulestest.Ferrow], protocol.LastPromisable(config, rulestest.Ferrow, 0)
		before, _ := chain.ParametersAt(promised)
		after, _ := chain.ParametersAt(promised + 1)
		if before != 4e6 || after != wantLimit {
			t.Errorf("release %d: the limit goes from %d to %d, want %d", release, before, after, wantLimit)
		}
	}
}
