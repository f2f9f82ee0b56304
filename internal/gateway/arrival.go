package gateway

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// transitAllowance is how long a request may take into the book of a healthy network, with its blocks still counting from
// its arrival there. Without it, a calm network would refuse the requests that arrive just before a cut-off. It also
// covers a slow leader until it has made way, and a failover on a busy host. See journal/limits-by-any-clock.md.
const transitAllowance = time.Second

// A heardHeartbeat is a leader's heartbeat, with the time of its arrival and the rules of that time.
type heardHeartbeat struct {
	*protocol.Heartbeat
	at    time.Time
	rules *genesis.Genesis
	// handOverAt is when a sequencer last said that it hands over, if that was after the heartbeat.
	handOverAt time.Time
}

// noteHandOver is given the time of a heartbeat in which a sequencer says that it hands over. It runs on the event loop.
func (g *gateway) noteHandOver(now time.Time) {
	if last := g.lastHeartbeat.Load(); last != nil {
		noted := *last
		noted.handOverAt = now
		g.lastHeartbeat.Store(&noted)
	}
}

// hasTermsToFix reports whether a request needs fixTerms.
func hasTermsToFix(r *protocol.Request) bool { return r.NamesBlocksAhead || r.ExpiresAtMs != 0 }

// allowance returns the transitAllowance of a request that is read now, or 0 if a fault has already lasted that long: the
// gateway has stood still, or has heard neither a leader nor of a hand-over. A shorter gap may be a busy host's.
func (h *heardHeartbeat) allowance(arrived, now time.Time) time.Duration {
	silence := min(now.Sub(h.at), now.Sub(h.handOverAt))
	if max(silence, now.Sub(arrived)) >= transitAllowance {
		return 0
	}
	return transitAllowance
}

// fixTerms makes a request's terms independent of how long it is held or sent again. Its blocks count from a moment, and
// it expires by this gateway's clock too.
func (h *heardHeartbeat) fixTerms(r *protocol.Request, moment time.Time) {
	var closedUntilMs, leaderMs uint64
	for i := range r.Txs {
		chain := h.rules.ChainByID(r.Txs[i].ChainID)
		if chain < 0 || chain >= len(h.Slots) {
			return
		}
		closedUntilMs, leaderMs = max(closedUntilMs, h.Slots[chain].ClosedUntilMs), h.Slots[chain].TimeMs
	}
	if r.NamesBlocksAhead {
		r.ClosedUntilMs = uint64(max(1, int64(closedUntilMs)+moment.Sub(h.at).Milliseconds()))
	}
	r.GatewayLeadMs = 0
	if leadMs := h.at.UnixMilli() - int64(leaderMs); h.HasRelease6 && r.ExpiresAtMs != 0 && leadMs > protocol.ClockToleranceMs {
		r.GatewayLeadMs = uint64(leadMs)
	}
}
