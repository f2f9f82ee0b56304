package chains

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
)

// A Delivery says how the delivery of legs to one chain stands.
type Delivery struct {
	Received  protocol.Cursor // how far the chain has acknowledged legs, to any replica
	IsFailing bool            // the chain is down, or takes over Tuning.LagLimit to receive or to save legs
}

// Delivery returns how the delivery to a chain stands. It costs far more than HasAcknowledged.
func (cm *Monitor) Delivery(now time.Time, chain int) Delivery {
	link := &cm.links[chain]
	best := link.bestStatus(now)
	nodeKeepsUp := func(n *nodeLink) bool { return keepsUp(new(n.ownStatus(now)), cm.tuning.LagLimit) }
	afterFinal := protocol.Cursor{Block: cm.book.Final(chain) + 1}
	return Delivery{
		Received:  later(link.received(now, &best, cm.tuning.LagLimit), afterFinal),
		IsFailing: link.disconnected() || !keepsUp(&best, cm.tuning.LagLimit) && !slices.ContainsFunc(link.nodes, nodeKeepsUp),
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

// keepsUp reports whether a node receives and saves its legs within a limit.
func keepsUp(status *protocol.ChainStatus, limit time.Duration) bool {
	isSaving := status.Saved == nil || status.Saved.WaitMs <= timing.Millis(limit)
	return status.Known && status.DelayMs <= timing.Millis(limit) && isSaving
}

// saved returns how far a node is known to have its legs on disk.
func saved(status *protocol.ChainStatus) protocol.Cursor {
	if status.Saved == nil {
		return acknowledged(status)
	}
	return status.Saved.End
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
