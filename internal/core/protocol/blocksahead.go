package protocol

import (
	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
)

// ChooseBlocksAhead sets MaxBlocksAhead to a gateway's own choice, unless the client has set it.
//
// On a chain that is quicker than Genesis.SlotMs, a few blocks would end a wait in the book within a moment. A request
// for such a chain keeps the value 0. On each of its chains, that stands for DefaultBlocksAhead blocks, or for the time
// of that many slots of Genesis.SlotMs if that is longer.
func (r *Request) ChooseBlocksAhead(g *genesis.Genesis, blocks uint64) {
	if r.MaxBlocksAhead == 0 && !HasQuickChain(g, r.Txs) {
		r.MaxBlocksAhead = blocks
	}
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
