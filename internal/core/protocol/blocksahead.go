package protocol

import (
	"cmp"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
)

// ChooseBlocksAhead sets MaxBlocksAhead to a gateway's own choice, unless the client has set it.
//
// On a chain that is quicker than Genesis.SlotMs, a few blocks would end a wait in the book within a moment. A request
// for such a chain keeps the value 0, unless the choice is more. On each of its chains, 0 stands for DefaultBlocksAhead
// blocks, or for the time of that many slots of Genesis.SlotMs if that is longer. With a LastBlock, it stands for at
// least MaxBlocksAhead blocks.
func (r *Request) ChooseBlocksAhead(g *genesis.Genesis, blocks uint64) {
	for i := range r.Txs {
		chain := g.ChainByID(r.Txs[i].ChainID)
		if chain >= 0 && g.Slot(chain) < g.SlotMs && uint64(g.BlocksIn(chain, genesis.DefaultBlocksAhead)) >= blocks {
			return
		}
	}
	r.MaxBlocksAhead = cmp.Or(r.MaxBlocksAhead, blocks)
}

// HasQuickChain reports whether one of txs is for a chain that is quicker than Genesis.SlotMs.
func HasQuickChain(g *genesis.Genesis, txs []ethtx.Tx) bool {
	for i := range txs {
		if chain := g.ChainByID(txs[i].ChainID); chain >= 0 && g.Slot(chain) < g.SlotMs {
			return true
		}
	}
	return false
}
