package settlement

import (
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// firstEras returns the Eras at the genesis. A successor starts as after an override, so its sequencers found an empty
// log, and import the accounts of the chains that it has adopted.
func firstEras(g *genesis.Genesis) protocol.Eras {
	if g.Succession == nil {
		return protocol.Eras{}
	}
	override := protocol.Override{Era: protocol.Era(g.Succession.Era), NextSequence: g.Succession.FirstSequence}
	for _, head := range g.Succession.Heads {
		override.Closed = append(override.Closed, head.Number)
	}
	return protocol.Eras{Last: override.Era, Override: override}
}
