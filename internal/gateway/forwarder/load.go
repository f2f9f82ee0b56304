package forwarder

import (
	"cmp"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// offerMemory is about the time over which protocol.Load.Offered is averaged.
const offerMemory = 100 * time.Millisecond

// A loadMeter measures what the leader needs to know for its grants.
type loadMeter struct {
	// offered and submitted count units since reportedAt, and offeredRate is in units a second.
	reportedAt         time.Time
	offered, submitted int64
	offeredRate        float64
	// heldAt is when the grant was last used up, and refusedAt when the gateway last refused a request as overloaded.
	heldAt, refusedAt time.Time
	answered          uint64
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
	l.answered, l.roundTrip = l.answered+uint64(units), min(cmp.Or(l.roundTrip, roundTrip), roundTrip)
}

// report answers a sequencer's heartbeat.
func (l *loadMeter) report(now time.Time, isLeader bool) protocol.Load {
	isHeld := now.Sub(l.heldAt) < 3*offerMemory
	if !isHeld { // What this gateway has no cores for is no load on the leader.
		l.offered = l.submitted
	}
	passed := min(max(now.Sub(l.reportedAt), 0), time.Minute)
	l.offeredRate = (l.offeredRate*offerMemory.Seconds() + float64(l.offered)) / (offerMemory + passed).Seconds()
	l.reportedAt, l.offered, l.submitted = now, 0, 0
	load := protocol.Load{
		Offered: uint64(l.offeredRate), Answered: l.answered, RoundTripUs: uint64(l.roundTrip.Microseconds()),
		IsRefusing: isHeld && now.Sub(l.refusedAt) < offerMemory,
	}
	if isLeader {
		l.roundTrip = 0
	}
	return load
}
