package rules

import (
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// noteGap is part of step 1. It gives a chain a gap if a final header has a longer delay than the chain's blocks so far.
// The delay must not put the block into the future. So a chain cannot stop its own clock for long, nor change the list
// of chains more often than once in each genesis.GapUnitMs.
func (a *blockApplier) noteGap(chain int, h *protocol.Header) {
	g := a.genesis
	if h.DelayMs <= g.Chains[chain].DelayMs(h.Number) || h.DelayMs%genesis.GapUnitMs != 0 {
		return
	}
	overdueMs := max(0, int64(a.block.TimeMs)-g.UndelayedSealMs(chain, h.Number))
	if h.DelayMs <= uint64(overdueMs) && !a.hasFixedChains() {
		a.SetRules(g.WithGap(chain, genesis.Gap{From: h.Number, DelayMs: h.DelayMs}))
	}
}
