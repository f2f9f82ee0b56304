package chains

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
)

// A chain may have a standby. Both of its nodes get every ping and leg, and the chain is as well as the better of them.
// So when one is lost, there is nothing to switch. But a node that is cut off from settlement cannot make up for the
// other, whose blocks become final with or without the legs (G13).

// twinClockDelay is the delay up to which the clock of the slower of two nodes counts. It may still seal by that clock.
const twinClockDelay = time.Second

// SetNodes gives each chain the nodes that the topology lists, and keeps what is known of those that stay.
func (cm *Monitor) SetNodes(topology *config.Topology) {
	peers := map[string]*Node{}
	cm.all = nil
	for i := range cm.links {
		link := &cm.links[i]
		link.nodes = nil
		for _, name := range topology.NodesOfChain(link.name) {
			n := &nodeLink{name: name, nextPing: cm.firstPing}
			if known := cm.Node(name); known != nil {
				n = known.nodeLink
			}
			link.nodes = append(link.nodes, n)
			peers[name] = &Node{i, link, n}
			cm.all = append(cm.all, peers[name])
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
	if other.Known && other.DelayMs <= timing.Millis(twinClockDelay) {
		best.Executed = best.Executed.Lesser(other.Executed)
		best.Stalled = best.Stalled && (other.Stalled || isOtherCutOff)
		best.ArrivalMs = max(best.ArrivalMs, other.ArrivalMs-other.DelayMs+best.DelayMs)
	}
	return best
}

// received returns how far the chain has acknowledged legs. best is its bestStatus. Of two nodes, both must have the legs,
// unless one is down or does not keep up.
func (c *chainLink) received(now time.Time, best *protocol.ChainStatus, lagLimit time.Duration) protocol.Cursor {
	cursor := saved(best)
	for _, n := range c.nodes {
		cursor = later(later(cursor, n.acked), saved(new(n.ownStatus(now))))
	}
	for _, n := range c.nodes {
		if own := n.ownStatus(now); len(c.nodes) > 1 && !n.isGone() && keepsUp(&own, lagLimit) {
			cursor = earlier(cursor, later(n.acked, saved(&own)))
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

// A Node is one node of a chain. It is valid until the monitor gets another chain or topology.
type Node struct {
	chain int
	*chainLink
	*nodeLink
}

// Node returns the chain's node of that name, or nil if there is none.
func (cm *Monitor) Node(name string) *Node { return cm.nodes[name] }

// Nodes returns the nodes of all chains, by chain. A standby follows its twin.
func (cm *Monitor) Nodes() []*Node { return cm.all }

// Topology returns the last that SetNodes got.
func (cm *Monitor) Topology() *config.Topology { return cm.topology }

// Name returns the node's name.
func (c *Node) Name() string { return c.nodeLink.name }

// Chain returns the index of the node's chain.
func (c *Node) Chain() int { return c.chain }
