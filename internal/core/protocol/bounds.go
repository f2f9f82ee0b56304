package protocol

import (
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/promise"
)

// LastPromisable returns the last block of a chain that can be promised until a block after final is known to be final.
func LastPromisable(g *genesis.Genesis, chain int, final promise.BlockNumber) promise.BlockNumber {
	return LastOpenable(g, chain, final) + g.MaxBlocksAheadOn(chain) - 1
}

// LastOldBlock returns the last block of a chain that a successor's predecessor can have promised before it was stopped.
// The successor promises only later ones, so that nobody holds two receipts for one position. No penalty or slash depends
// on that.
func LastOldBlock(g *genesis.Genesis, chain int) promise.BlockNumber {
	endMs := g.Succession.Predecessors[len(g.Succession.Predecessors)-1].EndMs
	lastOpen := g.BlockAt(chain, endMs+MaxCutoff.Milliseconds()) + g.MaxBlocksAheadOn(chain)
	return max(lastOpen, g.Succession.Heads[chain].Number)
}
