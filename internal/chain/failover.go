package chain

import (
	"slices"
	"time"
)

// failoverWait is the longest that a seal waits for a failover of the sequencers, which is the time that G17 allows.
const failoverWait = 3 * time.Second

// awaitsFailover reports whether a seal waits for legs that a lost leader may have promised, and that its successor has
// yet to deliver. No sequencer can ask for that while a leader vouches for the legs so far. The wait takes at most
// half of the grace period, so that the legs which the block does have meet their deadlines.
func (c *Chain) awaitsFailover(now time.Time) bool {
	g := c.state.genesis
	grace := time.Duration(g.GraceBlocks) * time.Duration(g.SettlementBlockMs) * time.Millisecond
	asks := func(r *replica) bool { return r.lastPing.FailingOver && now.Sub(r.lastPingAt) < stalledStreamLimit }
	isAsked := slices.ContainsFunc(c.sources.replicas, asks) && !slices.ContainsFunc(c.sources.replicas, c.sources.vouches)
	return isAsked && c.isCursorOverdue(now) && c.overdue(now) < min(failoverWait, grace/2)
}

// vouches reports whether a replica leads, and a majority says that it keeps up in that term. The leader's own word is
// not enough: one that was paused or is cut off does not know that it is being replaced.
func (ls *legSources) vouches(leader *replica) bool {
	follows := func(r *replica) bool {
		return r.isCurrent() && ls.isLive(r) && !r.lastPing.FailingOver && r.lastPing.Term == leader.lastPing.Term
	}
	return leader.lastPing.Leading && follows(leader) && ls.isMajority(follows)
}
