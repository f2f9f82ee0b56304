package chain

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// farewellTime is how long a node goes on after it has been asked to stop. Its Pongs tell the leader, whose
// heartbeats make the gateways hold this chain's requests, and the legs that were on their way arrive.
const farewellTime = 150 * time.Millisecond

// intent returns Pong.Intent.
func (c *Chain) intent() protocol.Intent {
	if c.askedToStopAt.IsZero() {
		return protocol.Staying
	}
	return protocol.Leaving
}

// prepareToStop is node.Node.Leaving.
func (c *Chain) prepareToStop(now time.Time) (isDone bool) {
	if c.askedToStopAt.IsZero() {
		c.askedToStopAt = now
	}
	return !c.Ready() || now.Sub(c.askedToStopAt) >= farewellTime
}
