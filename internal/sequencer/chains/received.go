package chains

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
)

// SlowChainDelay is the delay above which a chain is slow.
const SlowChainDelay = 15 * time.Millisecond

// A Delivery says how the delivery of legs to one chain stands.
type Delivery struct {
	Received  protocol.Cursor // how far the chain has acknowledged legs, to any replica
	IsSlow    bool            // the chain answers this replica late, or only answers others
	IsFailing bool            // the chain is down, or lags too much to get promises
}

// Delivery returns how the delivery to a chain stands. It costs far more than HasAcknowledged.
func (cm *Monitor) Delivery(now time.Time, chain int) Delivery {
	link := &cm.links[chain]
	own, best := link.ownStatus(now), link.bestStatus(now)
	afterFinal := protocol.Cursor{Block: cm.book.Final(chain) + 1}
	return Delivery{
		Received:  later(link.received(now, &best, cm.tuning.LagLimit), afterFinal),
		IsSlow:    !own.Known || own.DelayMs > timing.Millis(SlowChainDelay),
		IsFailing: !best.Known || best.DelayMs > timing.Millis(cm.tuning.LagLimit) || link.disconnected(),
	}
}

// HasAcknowledged reports whether every node of a chain has sent this replica a LegsAck for the legs up to end.
func (cm *Monitor) HasAcknowledged(chain int, end protocol.Cursor) bool {
	return cm.links[chain].ack.Compare(end) >= 0
}

// Holds returns how far the node holds legs, by its last answer to this replica's pings.
func (c *Node) Holds(now time.Time) protocol.Cursor {
	status := c.nodeLink.ownStatus(now)
	return acknowledged(&status)
}

// LacksFrom returns where a new leader should begin to send the node legs.
func (c *Node) LacksFrom(now time.Time) protocol.Cursor {
	status := c.nodeLink.ownStatus(now)
	if len(c.nodes) == 1 || !status.Known { // Otherwise a peer's report may be of the other node.
		status = c.bestStatus(now)
	}
	return acknowledged(&status)
}

// IsNear reports whether a follower has lately found the node's chain to be at most so much further away than this
// replica does.
func (c *Node) IsNear(now time.Time, follower string, further time.Duration) bool {
	return slices.ContainsFunc(c.reports, func(r report) bool {
		isRecent := r.from == follower && r.Known && !r.Disconnected && now.Sub(r.at) < timing.SlowHeartbeatInterval
		return isRecent && r.DelayMs <= c.chainLink.ownStatus(now).DelayMs+timing.Millis(further)
	})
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
