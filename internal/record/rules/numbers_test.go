package rules_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/record"
)

// Guarantees: G46.
func TestAChainKeepsItsNumbersOnlyWithAStateAndUnderRelease7(t *testing.T) {
	const number = 5_000_000
	for name, c := range map[string]struct {
		release genesis.Release
		edit    func(*record.ChainTerms)
		want    error
	}{
		"under release 7":     {genesis.Release7, func(*record.ChainTerms) {}, nil},
		"under release 6":     {genesis.Release6, func(*record.ChainTerms) {}, refusal.Malformed},
		"without a state":     {genesis.Release7, func(t *record.ChainTerms) { t.BroughtRoot = common.Hash{} }, refusal.Malformed},
		"from before 1970":    {genesis.Release7, func(t *record.ChainTerms) { t.BroughtNumber = 1 << 32 }, refusal.Malformed},
		"that would overflow": {genesis.Release7, func(t *record.ChainTerms) { t.BroughtNumber = 1 << 63 }, refusal.Malformed},
	} {
		t.Run(name, func(t *testing.T) {
			g := publicGame(t, func(g *genesis.Genesis) { g.Release, g.SlotMs, g.TimeMs = c.release, 1000, 1_800_000_000_000 })
			terms := &record.ChainTerms{
				Name: "skerry", ChainID: 77, GasLimit: 5e7, BaseFee: 1e9, SlotMs: 1000, Engine: genesis.EVM,
				BroughtRoot: common.Hash{1}, BroughtNumber: number,
			}
			c.edit(terms)
			if wantCheck(g, g.ChainTxOf(record.AddChain, terms), false, c.want); c.want != nil {
				return
			}
			g.EndBlock(g.ChainTxOf(record.AddChain, terms))
			restart(t, g)
			chain, addedMs := g.Rules().ChainByName("skerry"), max(g.Config.TimeMs, int64(g.Blocks[len(g.Blocks)-1].TimeMs))
			if final, due := g.SettlementStatus().Chains[chain].Final, g.Rules().BlockAt(chain, addedMs); final != number || due != number {
				t.Errorf("as the chain joins, block %d is final, and block %d is due", final, due)
			}
		})
	}
}
