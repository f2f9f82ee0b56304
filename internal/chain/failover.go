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
	vouches := func(r *replica) bool { return r.lastPing.Leading && r.isCurrent() && c.sources.isLive(r) }
	isAsked := slices.ContainsFunc(c.sources.replicas, asks) && !slices.ContainsFunc(c.sources.replicas, vouches)
	return isAsked && c.isCursorOverdue(now) && c.overdue(now) < min(failoverWait, grace/2)
}
