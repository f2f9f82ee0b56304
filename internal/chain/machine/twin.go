package machine

import (
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// A chain with a standby has two nodes, and each is the other's twin. Neither leads. Both take the legs, seal and post,
// and the same legs give the same block. If two blocks ever differ, settlement keeps the first, and no node has shown the
// second. So nothing happens when a node is lost, except that its twin's posts are the only ones.
//
// A node that lacks legs does not win with a shorter block, since it waits for them; see seal.go.
//
// trailing.go brings a node up to its twin's blocks, and currency.go keeps its answers from being older than the twin's.

// cutOffLimit is how long a node may lack a settlement block that a sequencer knows, before it says Pong.CutOff. That
// leaves time to get the block's status through a follower.
const cutOffLimit = 2 * protocol.RelayAfter

// A twin is what a node knows of the other node of its chain.
type twin struct {
	exists  atomic.Bool     // Any goroutine may read it.
	name    string          // empty if the chain has no standby
	lastLeg protocol.Cursor // SettlementStatus.TwinLeg
	// mayBeAhead is set while there is a twin, and after its removal until settlement has proven that the node has all
	// that the twin may have shown. Any goroutine may read it. listedAt is when the twin was last known to exist.
	mayBeAhead atomic.Bool
	listedAt   time.Time
}

// FindTwin notes the other node of the chain, if the topology lists one. self is this node's name.
func (c *Chain) FindTwin(topology *config.Topology, self string) {
	c.twin.name = ""
	for _, name := range topology.NodesOfChain(c.state.Rules().Name) {
		if name != self {
			c.twin.name = name
		}
	}
	c.twin.exists.Store(c.twin.name != "")
	if c.HasTwin() {
		c.twin.mayBeAhead.Store(true)
	}
}

// HasTwin reports whether the chain has another node. Any goroutine may call it.
func (c *Chain) HasTwin() bool { return c.twin.exists.Load() }

// isCutOff returns Pong.CutOff. An outage of settlement cuts no node off, since the sequencers get no new block either.
func (c *Chain) isCutOff(now time.Time) bool {
	since := c.finality.behindSince
	return c.HasTwin() && !since.IsZero() && now.Sub(since) >= cutOffLimit
}

// progressForMembers returns WantSettlementStatus.Progress.
func (c *Chain) progressForMembers() *protocol.NodeProgress {
	if !c.HasTwin() {
		return nil
	}
	s, p := c.state, new(protocol.NodeProgress)
	if held := s.HeldAfter(s.final); len(held) > 0 && (c.checked() || c.phase == unchecked) {
		p.LastLeg = held[len(held)-1]
	}
	if c.checked() {
		p.Sealed, p.Hash = s.durable, s.Block(s.durable).Hash
	}
	return p
}

// twinHasMore reports whether the twin has told settlement of legs that this node lacks.
func (c *Chain) twinHasMore() bool { return c.twin.lastLeg.Compare(c.state.Cursor()) > 0 }
