package genesis

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/promise"
)

func TestEachBlockIsDueFromItsSealUntilTheNextAcrossAnyGaps(t *testing.T) {
	founding := Default(time.Unix(1000, 0))
	founding.Chains[0].SlotMs = 700
	g := founding
	for i := range uint64(maxGaps + 2) {
		g = g.WithGap(0, Gap{From: promise.BlockNumber(1 + i*i), DelayMs: (i + 1) * GapUnitMs})
	}
	for block := range promise.BlockNumber(2000) {
		if first, last := g.BlockAt(0, g.SealMs(0, block)), g.BlockAt(0, g.SealMs(0, block+1)-1); first != block || last != block {
			t.Fatalf("block %d is due at the seal of block %d, and %d just before the next", first, block, last)
		}
	}
	if len(g.Chains[0].Gaps) != maxGaps || g.Hash() != founding.Hash() || founding.Chains[0].Gaps != nil {
		t.Errorf("there are %d gaps, or the genesis has changed", len(g.Chains[0].Gaps))
	}
}
