package settlement

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// lastLegs holds the last protocol.NodeProgress.LastLeg of each node whose chain has a standby. Every member keeps them,
// so that a new leader's first status has them too.
type lastLegs map[string]lastLeg

type lastLeg struct {
	protocol.Cursor
	heardAt time.Time
}

// ofTwin returns the furthest leg that another node of the same chain has reported, and SettlementStatus.TwinIsSilent.
func (legs lastLegs) ofTwin(now time.Time, node string) (furthest protocol.Cursor, isSilent bool) {
	chain, isSilent := genesis.ChainNameOfNode(node), true
	for other, leg := range legs {
		if other == node || genesis.ChainNameOfNode(other) != chain {
			continue
		}
		isSilent = isSilent && now.Sub(leg.heardAt) >= protocol.RelayAfter
		if leg.Compare(furthest) > 0 {
			furthest = leg.Cursor
		}
	}
	return furthest, isSilent
}
