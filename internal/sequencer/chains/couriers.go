package chains

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
)

// This file tells package deliver which followers can take legs to a node in the leader's place, and whether they do.

const (
	// freshReportAge is the age up to which a follower's report shows that the follower runs.
	freshReportAge = 3 * timing.HeartbeatInterval
	// leastRoundTripRise is by how much nodeLink.leastRoundTrip may rise with each Pong, so that it follows a slower route.
	leastRoundTripRise = 100 * time.Microsecond
)

// noteLeastRoundTrip must precede the replacement of lastPong.
func (c *nodeLink) noteLeastRoundTrip(roundTrip time.Duration) {
	if c.lastPong == nil {
		c.leastRoundTrip = roundTrip
	}
	c.leastRoundTrip = min(c.leastRoundTrip+leastRoundTripRise, roundTrip)
}

// Couriers returns the followers that offer to forward legs to the node, and whose reports show a delay within the limit.
// They are sorted by name.
func (c *Node) Couriers(now time.Time, limit time.Duration) (followers []string) {
	if c.lastPong == nil || !c.lastPong.TakesForwardedLegs || c.isGone() {
		return nil
	}
	for _, r := range c.reports {
		isNear := r.Known && !r.Disconnected && r.DelayMs <= timing.Millis(limit)
		if r.isCourier && isNear && timing.Elapsed(r.at, now) <= freshReportAge {
			followers = append(followers, r.from)
		}
	}
	slices.Sort(followers)
	return followers
}

// LeastRoundTrip returns about the least time in which the node has lately answered a Ping.
func (c *Node) LeastRoundTrip() time.Duration { return c.leastRoundTrip }

// LastRoundTrip returns how long the node took for the newest Ping that it has answered.
func (c *Node) LastRoundTrip() time.Duration { return c.roundTrip }

// Unanswered returns for how long the node has owed a Pong, or 0.
func (c *Node) Unanswered(now time.Time) time.Duration {
	if len(c.unanswered) == 0 {
		return 0
	}
	return timing.Elapsed(c.unanswered[0].sent, now)
}

// Confirmed returns how far the node has told this replica that it has the legs.
func (c *Node) Confirmed() protocol.Cursor { return later(c.answered.cursor, c.acked) }
