package rules_test

import (
	"testing"

	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
)

// Guarantees: G51.
func TestAChainStaysOpenIfAPayoutHasOvertakenItsRemoval(t *testing.T) {
	for _, release := range []genesis.Release{genesis.Release6, genesis.Release7} {
		config := rulestest.SmallGenesis()
		config.Release, config.Testing, config.InitialBalance = release, false, new(uint256.Int)
		g := rulestest.NewGame(t, config, t.TempDir())
		g.PayBob(0, 5)
		g.EndBlocksUntil(g.Height + 4)
		removal := func(bound uint64) *record.Action {
			return g.DepositOf(record.RemoveChain, bound, nil, &record.ChainTerms{Name: config.Chains[1].Name})
		}
		_, err := g.Check(removal(5), g.Store)
		rulestest.Must(t, err)
		g.EndBlock(g.PayoutOf(0, 1, 5))
		if _, err := g.Check(removal(5), g.Store); err == nil {
			t.Errorf("under release %d, a member takes the removal", release)
		}
		_, err = g.Check(removal(6), g.Store)
		rulestest.Must(t, err)
		if g.EndBlock(removal(5)); g.Rules().Chains[1].IsOpen() != (release == genesis.Release7) {
			t.Errorf("under release %d, the chain is %+v", release, g.Rules().Chains[1])
		}
	}
}
