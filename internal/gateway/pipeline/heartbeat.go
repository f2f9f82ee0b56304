package pipeline

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// TransitAllowance is how long a request may take into the book of a healthy network, with its blocks still counting from
// its arrival there. Without it, a calm network would refuse the requests that arrive just before a cut-off. It also
// covers a slow leader until it has made way, and a failover on a busy host. See journal/limits-by-any-clock.md.
const TransitAllowance = time.Second

// A Heartbeat is a leader's heartbeat, with the time of its arrival and the rules of that time.
type Heartbeat struct {
	*protocol.Heartbeat
	At    time.Time
	rules *genesis.Genesis
	// handOverAt is when a sequencer last said that it hands over, if that was after the heartbeat.
	handOverAt time.Time
}

// Heard returns the last heartbeat of a leader, or nil.
func (q *Pipeline) Heard() *Heartbeat { return q.heard.Load() }

// Hear is given each heartbeat of the leader. Only one goroutine may call Hear and NoteHandOver.
func (q *Pipeline) Hear(now time.Time, m *protocol.Heartbeat) {
	heard := &Heartbeat{Heartbeat: m, At: now, rules: q.host.Rules()}
	var restarting []uint64
	for i := range min(len(heard.rules.Chains), len(m.Slots)) {
		if m.Slots[i].Restarting {
			restarting = append(restarting, heard.rules.Chains[i].ChainID)
		}
	}
	q.heard.Store(heard)
	q.mu.Lock()
	defer q.mu.Unlock()
	q.hold.chainIDs, q.hold.heard = restarting, heard
	for _, chainID := range restarting {
		q.restartingAt[chainID] = now
	}
	q.waiting.heed(m.Grant)
	if m.IsOutbid {
		q.waiting.excuse(now)
	}
}

// NoteHandOver is given the time of a heartbeat in which a sequencer says that it hands over.
func (q *Pipeline) NoteHandOver(now time.Time) {
	if last := q.Heard(); last != nil {
		noted := *last
		noted.handOverAt = now
		q.heard.Store(&noted)
	}
}

// hasTermsToFix reports whether a request needs fixTerms.
func hasTermsToFix(r *protocol.Request) bool { return r.NamesBlocksAhead || r.ExpiresAtMs != 0 }

// allowance returns the TransitAllowance of a request that is read now, or 0 if a fault has already lasted that long: the
// gateway has stood still, or has heard neither a leader nor of a hand-over. A shorter gap may be a busy host's.
func (h *Heartbeat) allowance(arrived, now time.Time) time.Duration {
	silence := min(now.Sub(h.At), now.Sub(h.handOverAt))
	if max(silence, now.Sub(arrived)) >= TransitAllowance {
		return 0
	}
	return TransitAllowance
}

// fixTerms makes a request's terms independent of how long it is held or sent again. Its blocks count from a moment, and
// it expires by this gateway's clock too.
func (h *Heartbeat) fixTerms(r *protocol.Request, moment time.Time) {
	var closedUntilMs, leaderMs uint64
	for i := range r.Txs {
		chain := h.rules.ChainByID(r.Txs[i].ChainID)
		if chain < 0 || chain >= len(h.Slots) {
			return
		}
		closedUntilMs, leaderMs = max(closedUntilMs, h.Slots[chain].ClosedUntilMs), h.Slots[chain].TimeMs
	}
	if r.NamesBlocksAhead {
		r.ClosedUntilMs = uint64(max(1, int64(closedUntilMs)+moment.Sub(h.At).Milliseconds()))
	}
	r.GatewayLeadMs = 0
	if leadMs := h.At.UnixMilli() - int64(leaderMs); h.HasRelease6 && r.ExpiresAtMs != 0 && leadMs > protocol.ClockToleranceMs {
		r.GatewayLeadMs = uint64(leadMs)
	}
}

// arrivalOf returns protocol.Request.ArrivedMs. The heartbeat may be nil.
func (h *Heartbeat) arrivalOf(r *Request) uint64 {
	for i := 0; h != nil && h.HasRelease7 && r.Terms.MayWait && i < len(h.Slots); i++ {
		if leaderMs := int64(h.Slots[i].TimeMs); leaderMs != 0 {
			return uint64(max(0, leaderMs+(r.arrived.Sub(h.At)+r.heldFor).Milliseconds()))
		}
	}
	return 0
}
