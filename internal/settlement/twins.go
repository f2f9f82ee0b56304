package settlement

import (
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// lastLegs holds the last protocol.NodeProgress.LastLeg of each node whose chain has a standby. Every member keeps them,
// so that a new leader's first status has them too.
type lastLegs map[string]protocol.Cursor

// ofTwin returns the furthest leg that another node of the same chain has reported.
func (legs lastLegs) ofTwin(node string) (furthest protocol.Cursor) {
	chain := genesis.ChainNameOfNode(node)
	for other, leg := range legs {
		if other != node && genesis.ChainNameOfNode(other) == chain && leg.Compare(furthest) > 0 {
			furthest = leg
		}
	}
	return furthest
}
