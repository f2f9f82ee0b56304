package chains

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
)

// A Delivery says how the delivery of legs to one chain stands.
type Delivery struct {
	Received  protocol.Cursor // how far the chain has acknowledged legs, to any replica
	IsFailing bool            // the chain is down, or lags too much to get promises
}

// Delivery returns how the delivery to a chain stands. It costs far more than HasAcknowledged.
func (cm *Monitor) Delivery(now time.Time, chain int) Delivery {
	link := &cm.links[chain]
	best := link.bestStatus(now)
	afterFinal := protocol.Cursor{Block: cm.book.Final(chain) + 1}
	return Delivery{
		Received:  later(link.received(now, &best, cm.tuning.LagLimit), afterFinal),
		IsFailing: !best.Known || best.DelayMs > timing.Millis(cm.tuning.LagLimit) || link.disconnected(),
	}
}

// HasAcknowledged reports whether every node of a chain has sent this replica a LegsAck for the legs up to end.
func (cm *Monitor) HasAcknowledged(chain int, end protocol.Cursor) bool {
	return cm.links[chain].ack.Compare(end) >= 0
}

// LacksFrom returns where a new leader should begin to send the node legs.
func (c *Node) LacksFrom(now time.Time) protocol.Cursor {
	status := c.nodeLink.ownStatus(now)
	if len(c.nodes) == 1 || !status.Known { // Otherwise a peer's report may be of the other node.
		status = c.bestStatus(now)
	}
	return acknowledged(&status)
}

// acknowledged returns how far a chain is known to have come in its stream of legs.
func acknowledged(status *protocol.ChainStatus) protocol.Cursor {
	cursor := protocol.Cursor{Block: status.Sealed + 1}
	for _, held := range status.Held {
		if held.Compare(cursor) > 0 {
			cursor = held
		}
	}
	return cursor
}
