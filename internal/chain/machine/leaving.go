package machine

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// farewellTime is how long a node goes on after a Pong has told the leader that it leaves. The leader's heartbeats make
// the gateways hold this chain's requests, and the legs that were on their way arrive.
const farewellTime = 150 * time.Millisecond

// longestFarewell is how long a node goes on if the leader sends no Ping that it could answer.
const longestFarewell = time.Second

// A departure says how far an orderly stop has come. Its times are zero until then.
type departure struct {
	announcedAt, toldLeaderAt time.Time
	engine                    engineOutage
}

// notePong is given each Ping that the node answers.
func (d *departure) notePong(now time.Time, answered *protocol.Ping) {
	if answered.Leading && !d.announcedAt.IsZero() && d.toldLeaderAt.IsZero() {
		d.toldLeaderAt = now
	}
}

// HasSaidFarewell reports whether a node may stop. A leader that has not been told would take it for dead, and refuse.
func (c *Chain) HasSaidFarewell(now time.Time) bool {
	d := &c.departure
	hasPassed := func(since time.Time, wait time.Duration) bool { return !since.IsZero() && now.Sub(since) >= wait }
	if !slices.ContainsFunc(c.sources.replicas, func(r *replica) bool { return r.lastPing.Leading }) {
		return hasPassed(d.announcedAt, farewellTime)
	}
	return hasPassed(d.toldLeaderAt, farewellTime) || hasPassed(d.announcedAt, longestFarewell)
}

// intent returns Pong.Intent. It notes whether geth has stopped, so it must precede isStalled.
func (c *Chain) intent(now time.Time) protocol.Intent {
	d := &c.departure
	d.engine.note(now, c.engine.Err())
	if d.announcedAt.IsZero() && !d.engine.beganWithin(now, engineRestartLimit) {
		return protocol.Staying
	}
	return protocol.Leaving
}

// Leave makes the chain tell the sequencers that it stops.
func (c *Chain) Leave(now time.Time) {
	if c.departure.announcedAt.IsZero() {
		c.departure.announcedAt = now
	}
}
