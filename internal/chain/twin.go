package chain

import (
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/promise"
)

// A chain with a standby has two nodes, and each is the other's twin. Neither leads. Both take the legs, seal and post,
// and the same legs give the same block. If two blocks ever differ, settlement keeps the first, and no node has shown the
// second. So nothing happens when a node is lost, except that its twin's posts are the only ones.
//
// But a node that lacks legs must not win with its shorter block. So unlike a lone node, it does not seal just because
// the time has come. It seals a block that it knows to be complete, and any other only once nobody can do better.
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
	// isSilent is SettlementStatus.TwinIsSilent. Such a twin may be dead, or be taking legs beyond a partition.
	isSilent bool
	// outageEnd is when a status last came after a long time without one. The member may not have heard the twin yet.
	outageEnd time.Time
	// mayBeAhead is set while there is a twin, and after its removal until settlement has proven that the node has all
	// that the twin may have shown. Any goroutine may read it. listedAt is when the twin was last known to exist.
	mayBeAhead atomic.Bool
	listedAt   time.Time

	closed   promise.BlockNumber // the highest Ping.Closed so far
	closedAt time.Time           // when it last rose
	// waitsSince is the settlement height since which the node has held back a block that may be short, or nil.
	waitsSince *uint64
}

// findTwin notes the other node of the chain, if the topology lists one. self is this node's name.
func (c *Chain) findTwin(topology *config.Topology, self string) {
	c.twin.name = ""
	for _, name := range topology.NodesOfChain(c.state.rules().Name) {
		if name != self {
			c.twin.name = name
		}
	}
	c.twin.exists.Store(c.twin.name != "")
	if c.hasTwin() {
		c.twin.mayBeAhead.Store(true)
	}
}

func (c *Chain) hasTwin() bool { return c.twin.exists.Load() }

// noteTwinProgress takes what a status says of the twin. It must run before that status moves finality.heightAt.
func (c *Chain) noteTwinProgress(now time.Time, status *protocol.SettlementStatus) {
	c.twin.lastLeg, c.twin.isSilent = status.TwinLeg, status.TwinIsSilent
	if now.Sub(c.finality.heightAt) > stalledStreamLimit {
		c.twin.outageEnd = now
	}
}

// isCutOff returns Pong.CutOff. An outage of settlement cuts no node off, since the sequencers get no new block either.
func (c *Chain) isCutOff(now time.Time) bool {
	since := c.finality.behindSince
	return c.hasTwin() && !since.IsZero() && now.Sub(since) >= cutOffLimit
}

// progressForMembers returns WantSettlementStatus.Progress.
func (c *Chain) progressForMembers() *protocol.NodeProgress {
	if !c.hasTwin() {
		return nil
	}
	s, p := c.state, new(protocol.NodeProgress)
	if held := s.heldAfter(s.final); len(held) > 0 && (c.checked() || c.phase == unchecked) {
		p.LastLeg = held[len(held)-1]
	}
	if c.checked() {
		p.Sealed, p.Hash = s.durable, s.block(s.durable).hash
	}
	return p
}

// sealBesideTwin is sealDue for a node that has a twin.
func (c *Chain) sealBesideTwin(now time.Time) {
	t := &c.twin
	for _, r := range c.sources.replicas {
		if r.lastPing.Closed > t.closed {
			t.closed, t.closedAt = r.lastPing.Closed, now
		}
	}
	// The twin's clock may be ahead of this one.
	due := max(c.lastToSeal(now), c.finality.accepted)
	c.sealThrough(min(due, c.lastComplete()))
	if c.phase == trailing {
		t.waitsSince = nil
		return
	}
	if c.sources.isMajority((*replica).isCurrent) && !c.mayLackOverdueLegs(now) {
		c.phase, c.caughtUp = sealing, true
	}
	c.sealUnproven(now)
}

// sealUnproven seals the overdue blocks that no sequencer vouches for. While more legs may come, or the twin may have
// more, it first waits for as long as the deadlines allow.
func (c *Chain) sealUnproven(now time.Time) {
	s, t, f := c.state, &c.twin, &c.finality
	// A status from well after the seal has the twin's last word on the block.
	last := s.genesis.BlockAt(s.chain, min(f.heightAt.UnixMilli(), now.UnixMilli())-stalledStreamLimit.Milliseconds())
	last = min(last, c.lastToSeal(now))
	isAlone := !c.caughtUp && !c.sources.hearsCurrent(now)
	if isAlone && len(s.unsealed) == 0 { // As in sealAlone, it may have lost legs that it had acknowledged.
		c.catchUpStart, last = now, 0
	} else if isAlone {
		last = min(last, s.Cursor().Block)
	}
	if last <= s.closed || (!c.caughtUp && c.hasTimeToWait(now)) {
		t.waitsSince = nil
		return
	}
	if t.waitsSince == nil {
		t.waitsSince = new(f.height)
	}
	if c.expectsBetterBlock(now) && c.hasTimeToHoldBack() {
		return
	}
	if !isAlone {
		c.phase, c.caughtUp = sealing, true
	}
	c.sealThrough(last)
}

// blocksBeforeDeadline is how many settlement blocks must be left for a node to go on holding back a seal. Finality
// takes two, the node may hear of a block late, and the members must copy the backlog.
const blocksBeforeDeadline = 5

// hasTimeToHoldBack reports whether the legs that the node has would meet their deadlines after a further wait. By the
// end of that, sequencers on the other side of a partition have stopped promising, so no sender gets a promise after a
// miss (G13). They stop after half of the grace period, so a short one leaves a block less to spare.
func (c *Chain) hasTimeToHoldBack() bool {
	s, height, since := c.state, c.finality.height, *c.twin.waitsSince
	grace := s.genesis.GraceBlocks
	deadline := since + grace
	for _, b := range s.unsealed {
		if b.deadline > since {
			deadline = min(deadline, b.deadline)
		}
	}
	leastWait := min(grace/2, grace-min(grace, blocksBeforeDeadline-1))
	return height <= since+leastWait || height+blocksBeforeDeadline <= deadline
}

// expectsBetterBlock reports whether waiting may bring a fuller block than this node could seal now.
func (c *Chain) expectsBetterBlock(now time.Time) bool {
	s := c.state
	slot := time.Duration(s.genesis.Slot(s.chain)) * time.Millisecond
	sequencersGoOn := now.Sub(c.twin.closedAt) < slot+catchUpLimit
	hasJustWoken := now.Sub(c.resumedAt) < catchUpLimit || now.Sub(c.catchUpStart) < catchUpLimit
	legsComeIn := c.isBehind() || c.verifying.Load() > 0 || c.awaitsFailover(now)
	twinMayHaveMore := c.twin.isSilent || c.twin.lastLeg.Compare(s.Cursor()) > 0 || now.Sub(c.twin.outageEnd) < catchUpLimit
	return sequencersGoOn || hasJustWoken || legsComeIn || twinMayHaveMore
}
