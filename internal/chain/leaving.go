package chain

import (
	"math"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// farewellTime is how long a node goes on after it has said that it leaves. Its Pongs tell the leader, whose
// heartbeats make the gateways hold this chain's requests, and the legs that were on their way arrive.
const farewellTime = 150 * time.Millisecond

// lastCheckpointWait leaves time for the farewell within the 3 s that a node may take to stop.
const lastCheckpointWait = 2 * time.Second

// A departure says how far an orderly stop has come. Its times are zero until then.
type departure struct{ askedAt, announcedAt time.Time }

// intent returns Pong.Intent.
func (c *Chain) intent() protocol.Intent {
	if c.departure.announcedAt.IsZero() {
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
	return !l.announcedAt.IsZero() && now.Sub(l.announcedAt) >= farewellTime
}
