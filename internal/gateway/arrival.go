package gateway

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// transitAllowance is how long a request may take from the gateway into the log, with its arrival still counting as
// that moment. A request that arrives so shortly before a cut-off counts its blocks from the next.
const transitAllowance = 50 * time.Millisecond

// A heardHeartbeat is a leader's heartbeat, with the time of its arrival.
type heardHeartbeat struct {
	*protocol.Heartbeat
	at time.Time
}

// fixTerms makes a request's terms independent of how long it is held or sent again. h may be nil.
func (h *heardHeartbeat) fixTerms(rules *genesis.Genesis, r *protocol.Request, arrived time.Time) {
	if h == nil || !h.HasRelease5 {
		r.TakesAnyPenalty = false
		return
	}
	var closedUntilMs uint64
	for i := range r.Txs {
		chain := rules.ChainByID(r.Txs[i].ChainID)
		if chain < 0 || chain >= len(h.Slots) {
			return
		}
		closedUntilMs = max(closedUntilMs, h.Slots[chain].ClosedUntilMs)
	}
	if r.NamesBlocksAhead {
		r.ClosedUntilMs = closedUntilMs + uint64((max(0, arrived.Sub(h.at)) + transitAllowance).Milliseconds())
	}
}
