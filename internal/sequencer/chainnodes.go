package sequencer

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// A chain may have a standby. Both of its nodes get every ping and leg, and the chain is as well as the better of them.
// So when one is lost, there is nothing to switch. But a node that is cut off from settlement cannot make up for the
// other, whose blocks become final with or without the legs (G13).

// twinClockDelay is the delay up to which the clock of the slower of two nodes counts. It may still seal by that clock.
const twinClockDelay = time.Second

// setNodes gives each chain the nodes that the topology lists, and keeps what is known of those that stay.
func (cm *chainMonitor) setNodes(topology *config.Topology) {
	peers := map[string]*chainPeer{}
	for i := range cm.links {
		link := &cm.links[i]
		link.nodes = nil
		for _, name := range topology.NodesOfChain(link.name) {
			n := &nodeLink{name: name, nextPing: cm.firstPing}
			if known := cm.link(name); known != nil {
				n = known.nodeLink
			}
			link.nodes = append(link.nodes, n)
			peers[name] = &chainPeer{i, link, n}
		}
	}
	cm.topology, cm.nodes = topology, peers
}

// isGone reports whether the node has closed its connection to this replica, and has not answered it since.
func (c *nodeLink) isGone() bool {
	return !c.closedAt.IsZero() && c.answered.sent.Before(c.closedAt.Add(reportTransit))
}

func (c *nodeLink) isCutOff() bool { return c.lastPong != nil && c.lastPong.CutOff }

// ownStatus returns the status of the node that this replica reaches fastest, or of the other if that one is cut off from
// settlement. The time is that of the clock which is further ahead, so that a block which was due never opens again when
// the other node becomes the faster.
func (c *chainLink) ownStatus(now time.Time) protocol.ChainStatus {
	best := c.nodes[0].ownStatus(now)
	if len(c.nodes) == 1 {
		return best
	}
	other := c.nodes[1].ownStatus(now)
	isBestCutOff, isOtherCutOff := c.nodes[0].isCutOff(), c.nodes[1].isCutOff()
	swap := func() { best, other, isBestCutOff, isOtherCutOff = other, best, isOtherCutOff, isBestCutOff }
	if !best.Known || (other.Known && other.DelayMs < best.DelayMs) {
		swap()
	}
	if isBestCutOff && other.Known {
		swap()
	} else if isBestCutOff {
		best.Stalled = true
	}
	best.Sequence = max(best.Sequence, other.Sequence)
	if other.Known && other.DelayMs <= millis(twinClockDelay) {
		best.Stalled = best.Stalled && (other.Stalled || isOtherCutOff)
		best.ArrivalMs = max(best.ArrivalMs, other.ArrivalMs-other.DelayMs+best.DelayMs)
	}
	return best
}

// received returns how far the chain has acknowledged legs. best is its bestStatus. Of two nodes, both must have the legs,
// unless one is down or too far behind to get promises by itself.
func (c *chainLink) received(now time.Time, best *protocol.ChainStatus, lagLimit time.Duration) protocol.Cursor {
	cursor := acknowledged(best)
	for _, n := range c.nodes {
		cursor = later(cursor, n.acked)
	}
	for _, n := range c.nodes {
		if own := n.ownStatus(now); len(c.nodes) > 1 && own.Known && !n.isGone() && own.DelayMs <= millis(lagLimit) {
			cursor = earlier(cursor, later(n.acked, acknowledged(&own)))
		}
	}
	return cursor
}

func later(a, b protocol.Cursor) protocol.Cursor {
	if a.Compare(b) > 0 {
		return a
	}
	return b
}

func earlier(a, b protocol.Cursor) protocol.Cursor {
	if a.Compare(b) < 0 {
		return a
	}
	return b
}

// A chainPeer is a node with its chain.
type chainPeer struct {
	chain int
	*chainLink
	*nodeLink
}

// link returns the chain's node of that name, or nil if there is none.
func (cm *chainMonitor) link(name string) *chainPeer { return cm.nodes[name] }
