package genesis

import (
	"cmp"
	"slices"

	"github.com/keelhaul/keelhaul/promise"
)

// After a long stop, a chain does not seal a block for every slot that it has missed. It leaves a gap in its slots: the
// block numbers go on, but from one block on, all seal later. The chain says so in its headers, and the record's rules
// then add the gap to the list of chains.

// A Gap says that a chain's blocks from From on seal DelayMs later than they would have if it had never stopped.
type Gap struct {
	From    promise.BlockNumber `json:"from" pb:"1"`
	DelayMs uint64              `json:"delayMs" pb:"2"`
}

const (
	// GapUnitMs divides every delay, so that a block's timestamp shows the delay exactly.
	GapUnitMs = 60_000
	// maxGaps is how many gaps of a chain are remembered. SealMs gives too early a time for the blocks before those.
	maxGaps = 32
)

// DelayMs returns how much later a block seals on account of gaps.
func (c *Chain) DelayMs(block promise.BlockNumber) uint64 {
	for _, gap := range slices.Backward(c.Gaps) {
		if block >= gap.From {
			return gap.DelayMs
		}
	}
	return 0
}

// UndelayedSealMs returns when a block would seal if its chain had no gaps, in Unix milliseconds.
func (g *Genesis) UndelayedSealMs(chain int, block promise.BlockNumber) int64 {
	c := &g.Chains[chain]
	return cmp.Or(c.StartMs, g.TimeMs) + c.OffsetMs + int64(block)*g.Slot(chain)
}

// SealMs returns when a block seals, in Unix milliseconds. Block 0 is the empty genesis block.
func (g *Genesis) SealMs(chain int, block promise.BlockNumber) int64 {
	return g.UndelayedSealMs(chain, block) + int64(g.Chains[chain].DelayMs(block))
}

// BlockAt returns the last block of a chain whose seal is due by unixMs.
func (g *Genesis) BlockAt(chain int, unixMs int64) promise.BlockNumber {
	withDelay := func(delayMs uint64) promise.BlockNumber {
		return promise.BlockNumber(max(0, unixMs-g.UndelayedSealMs(chain, 0)-int64(delayMs)) / g.Slot(chain))
	}
	block := withDelay(0)
	for _, gap := range g.Chains[chain].Gaps {
		if block >= gap.From {
			block = max(gap.From-1, withDelay(gap.DelayMs))
		}
	}
	return block
}

// WithGap returns g with a new last gap of a chain, in place of any that contradict it.
func (g *Genesis) WithGap(chain int, gap Gap) *Genesis {
	chains := slices.Clone(g.Chains)
	gaps := slices.DeleteFunc(slices.Clone(chains[chain].Gaps), func(other Gap) bool {
		return other.From >= gap.From || other.DelayMs >= gap.DelayMs
	})
	chains[chain].Gaps = append(gaps[max(0, len(gaps)+1-maxGaps):], gap)
	return g.With(&Registry{Version: g.RegistryVersion + 1, Chains: chains})
}
