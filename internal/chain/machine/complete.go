package machine

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

// A block is complete if the node holds every leg that was or ever will be promised in it. Only two things prove that:
// the sequencers' decided log, and a proven settlement status. Both stay true with age. What a sequencer says of itself,
// or reads from its clock, proves nothing, since it may have been paused and replaced.

// lastComplete returns the last block that the node knows to be complete.
func (c *Chain) lastComplete() promise.BlockNumber {
	closed := c.closedByLog
	for _, r := range c.sources.replicas {
		if !c.isAhead(r) {
			closed = max(closed, c.closedBy(r))
		}
	}
	left := c.state.Cursor().Block - 1 // The stream of legs never returns to a block.
	if c.twinHasMore() && c.twin.lastLeg.Block <= closed {
		return left // After an override, the twin may have legs that no sequencer knows.
	}
	return max(left, closed)
}

// noteClosed raises closedByLog, which thus outlasts the sequencers that have shown it.
func (c *Chain) noteClosed() {
	for _, r := range c.sources.replicas {
		if !c.isAhead(r) {
			c.closedByLog = max(c.closedByLog, r.lastPing.Closed)
		}
	}
}

// closedBy returns the last block in which no leg can follow a replica's last Ping. After a long stop, Ping.Closed stays
// near the final block, so that the chain can leave a gap. The chain then gets no promise until more of its blocks are
// final, and afterwards none for a block that was already due. Ping.SentMs only guards against a fast clock here.
func (c *Chain) closedBy(r *replica) promise.BlockNumber {
	s, ping := c.state, &r.lastPing
	if !c.awaitsFinality(r) {
		return ping.Closed
	}
	return max(ping.Closed, s.genesis.BlockAt(s.chain, min(int64(ping.SentMs), c.clock.ms(c.finality.provenAt))))
}

// awaitsFinality reports whether a replica's book has closed every block that can open before another one is final.
func (c *Chain) awaitsFinality(r *replica) bool {
	s := c.state
	return r.lastPing.Closed >= protocol.LastOpenable(s.genesis, s.chain, s.final)
}

// needsProofToSeal reports whether a proven settlement status would show more blocks to be complete.
func (c *Chain) needsProofToSeal() bool {
	return c.checked() && slices.ContainsFunc(c.sources.replicas, c.awaitsFinality)
}
