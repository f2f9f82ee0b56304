package genesis

import "github.com/keelhaul/keelhaul/promise"

// maxSlotsAhead bounds how far a promised block may lie beyond the cut-off, in slots of Genesis.SlotMs. The record's
// rules and the clients allow for 15 such slots with the cut-off, whatever slots the chains have.
const maxSlotsAhead = 12

// MaxBlocksAheadOn returns the cap on a request's maxBlocksAhead on a chain. That is MaxBlocksAhead unless the chain is
// slow: by default no promise is for a block more than 24 s beyond the cut-off.
func (g *Genesis) MaxBlocksAheadOn(chain int) promise.BlockNumber {
	return promise.BlockNumber(min(max(maxSlotsAhead*g.SlotMs/g.Slot(chain), 1), MaxBlocksAhead))
}

// BlocksIn returns how many whole slots of a chain fit into that many slots of Genesis.SlotMs.
func (g *Genesis) BlocksIn(chain int, slots int64) promise.BlockNumber {
	return promise.BlockNumber(slots * g.SlotMs / g.Slot(chain))
}

// LongestSlot returns the longest slot of any chain, in milliseconds.
func (g *Genesis) LongestSlot() (longest int64) {
	for chain := range g.Running {
		longest = max(longest, g.Slot(chain))
	}
	return longest
}
