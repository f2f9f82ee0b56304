package chains

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
)

// A chain whose node stops in good order is probably being restarted. It gets no promises while it is down, but the
// leader's heartbeats ask the gateways to hold its requests for a moment, so that none is refused.

const (
	// restartLimit is how long after its stop a node is expected back.
	restartLimit = 6 * time.Second
	// reopenLimit is how long requests are held after its return, until the chain sells what it did before.
	reopenLimit = time.Second
)

// An absence is a node's last orderly stop.
type absence struct {
	leftAt time.Time
	backAt time.Time // zero until the node has answered again
}

func (a *absence) notePong(now time.Time, intent protocol.Intent) {
	if intent == protocol.Leaving {
		*a = absence{leftAt: now}
	} else if a.backAt.IsZero() {
		a.backAt = now
	}
}

func (a *absence) lasts(now time.Time) bool {
	return a.backAt.IsZero() && timing.Elapsed(a.leftAt, now) < restartLimit
}

// isAway reports whether a node of the chain is expected back, and no other serves meanwhile. Only the node's own
// answer ends that. A peer's report may be older than it looks, and one wrong heartbeat has all held requests refused.
func (c *chainLink) isAway(now time.Time, lagLimit time.Duration) (isAway bool) {
	for _, n := range c.nodes {
		if n.absence.lasts(now) {
			isAway = true
		} else if len(c.nodes) == 1 || (!n.isGone() && n.lastPong != nil && timing.Elapsed(n.pongAt, now) <= lagLimit) {
			return false
		}
	}
	return isAway
}

// Restarting returns Entry.Restarting, given the windows of all chains.
func (w *WindowChooser) Restarting(now time.Time, windows admission.BlockWindows) (chains []uint8) {
	for chain, window := range windows.All {
		if !window.Healthy && w.chains.links[chain].isRestarting(now, w.network.Tuning.LagLimit, window) {
			chains = append(chains, uint8(chain))
		}
	}
	return chains
}

// isRestarting returns OpenSlot.Restarting for a chain with that window.
func (c *chainLink) isRestarting(now time.Time, lagLimit time.Duration, window *admission.BlockWindow) bool {
	a := &c.nodes[0].absence
	isJustBack := len(c.nodes) == 1 && timing.Elapsed(a.leftAt, now) < restartLimit && timing.Elapsed(a.backAt, now) < reopenLimit
	return c.isAway(now, lagLimit) || (isJustBack && !window.Healthy)
}
