package forwarder

import (
	"cmp"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// loadMemory is for how long a gateway counts as held back by its grant, and as refusing requests.
const loadMemory = 200 * time.Millisecond

// A loadMeter measures what the leader needs to know for its grants.
type loadMeter struct {
	// offered and submitted count units since the last report.
	offered, submitted int64
	total              protocol.Load
	// heldAt is when the grant was last used up, and refusedAt when the gateway last refused a request as overloaded.
	heldAt, refusedAt time.Time
	// roundTrip is the least since the leader's last heartbeat, or 0.
	roundTrip time.Duration
}

// NoteOffered tells the Forwarder that clients have offered that many more units, of which some were refused as overloaded.
func (f *Forwarder[T]) NoteOffered(now time.Time, units, refused int64) {
	if f.load.offered += units; refused > 0 {
		f.load.refusedAt = now
	}
}

func (l *loadMeter) noteAnswer(units int64, roundTrip time.Duration) {
	roundTrip = max(roundTrip, time.Microsecond)
	l.total.Answered += uint64(units)
	l.roundTrip = min(cmp.Or(l.roundTrip, roundTrip), roundTrip)
}

// report answers a sequencer's heartbeat.
func (l *loadMeter) report(now time.Time, isLeader bool) protocol.Load {
	isHeld := now.Sub(l.heldAt) < loadMemory
	if !isHeld { // What this gateway has no cores for is no load on the leader.
		l.offered = min(l.offered, l.submitted)
	}
	l.total.Offered += uint64(l.offered)
	l.total.RoundTripUs = uint64(l.roundTrip.Microseconds())
	l.total.IsHeld, l.total.IsRefusing = isHeld, isHeld && now.Sub(l.refusedAt) < loadMemory
	l.offered, l.submitted = 0, 0
	if isLeader {
		l.roundTrip = 0
	}
	return l.total
}
