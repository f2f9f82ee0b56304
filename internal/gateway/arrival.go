package gateway

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// transitAllowance is how long a request that is not held may take into the book, with its blocks still counting from its
// arrival there. So neither a busy host nor a quick failover gets it refused.
const transitAllowance = time.Second

// A heardHeartbeat is a leader's heartbeat, with the time of its arrival and the rules of that time.
type heardHeartbeat struct {
	*protocol.Heartbeat
	at    time.Time
	rules *genesis.Genesis
}

// hasTermsToFix reports whether a request needs fixTerms.
func hasTermsToFix(r *protocol.Request) bool { return r.NamesBlocksAhead || r.TakesAnyPenalty }

// fixTerms makes a request's terms independent of how long it is held or sent again. Its blocks count from a moment.
func (h *heardHeartbeat) fixTerms(r *protocol.Request, moment time.Time) {
	if !h.HasRelease5 {
		r.TakesAnyPenalty = false
		return
	}
	var closedUntilMs uint64
	for i := range r.Txs {
		chain := h.rules.ChainByID(r.Txs[i].ChainID)
		if chain < 0 || chain >= len(h.Slots) {
			return
		}
		closedUntilMs = max(closedUntilMs, h.Slots[chain].ClosedUntilMs)
	}
	if r.NamesBlocksAhead {
		r.ClosedUntilMs = uint64(max(1, int64(closedUntilMs)+moment.Sub(h.at).Milliseconds()))
	}
}
