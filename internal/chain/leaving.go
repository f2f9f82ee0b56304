package chain

import (
	"math"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// farewellTime is how long a node goes on after a Pong has told the leader that it leaves. The leader's heartbeats make
// the gateways hold this chain's requests, and the legs that were on their way arrive.
const farewellTime = 150 * time.Millisecond

// longestFarewell is how long a node goes on if the leader sends no Ping that it could answer.
const longestFarewell = time.Second

// lastCheckpointWait leaves time for the farewell within the 3 s that a node may take to stop.
const lastCheckpointWait = 2 * time.Second

// A departure says how far an orderly stop has come. Its times are zero until then.
type departure struct {
	askedAt, announcedAt, toldLeaderAt time.Time
	engine                             engineOutage
}

// notePong is given each Ping that the node answers.
func (d *departure) notePong(now time.Time, answered *protocol.Ping) {
	if answered.Leading && !d.announcedAt.IsZero() && d.toldLeaderAt.IsZero() {
		d.toldLeaderAt = now
	}
}

// hasSaidFarewell reports whether a node may stop. A leader that has not been told would take it for dead, and refuse.
func (c *Chain) hasSaidFarewell(now time.Time) bool {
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

// prepareToStop is node.Node.Leaving. The node serves on while it writes a checkpoint, which spares its restart most of
// the replay, and only then says that it leaves.
func (p *process) prepareToStop(now time.Time) (isDone bool) {
	d, l := p.disk, &p.departure
	if !p.Ready() {
		return true
	}
	if l.askedAt.IsZero() {
		l.askedAt = now
		if !d.checkpointing && !d.failed && !p.hasTwin() && d.grownBytes > max(minCheckpointBytes, d.saved.Load().bytes) {
			d.startCheckpoint(p.state, math.Inf(1))
		}
	}
	if l.announcedAt.IsZero() && (!d.checkpointing || now.Sub(l.askedAt) >= lastCheckpointWait) {
		l.announcedAt = now
	}
	return p.hasSaidFarewell(now)
}
