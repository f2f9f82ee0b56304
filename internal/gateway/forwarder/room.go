package forwarder

import (
	"math"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// unitBytes is how many bytes of a request count as one unit of work. Its client sent twice as many, in hex, which is
// one unit of the rate limits.
const unitBytes = 512

// Units returns the work that a request of that size counts as.
func Units(bytes int) int64 { return int64(max(1, bytes/unitBytes)) }

// A grant that is used up is given out again in lumps, of a third of it or maxLumpUnits. If each answer made room for as much as it
// had, frames and entries would only ever split, and their fixed costs would take much of a busy leader's capacity.
const lumpsPerGrant, maxLumpUnits = 3, 256

// ungrantedUnits stand in for the grant of a leader of release 6. They carry the full load through one gateway over a round trip of 150 ms.
const ungrantedUnits = 8192

// A grant is how many units the leader lets this gateway have under way; see protocol.Grant.
type grant struct {
	units     int64
	isFlooded bool
	// isUsedUp is set from when no room was left, until there is room for a lump.
	isUsedUp bool
}

// release returns how much of the room in the grant is to be used now.
func (g *grant) release(room int64) int64 {
	g.isUsedUp = room <= 0 || g.isUsedUp && room < min(g.units/lumpsPerGrant, maxLumpUnits)
	if g.isUsedUp {
		return 0
	}
	return room
}

// Room returns how many more units the caller should submit now. It should keep the rest in a queue of its own, because
// nothing can overtake a request that has been submitted. There is no limit while no leader answers, so that requests
// are ready for the next one, unless they are a flood.
func (f *Forwarder[T]) Room(now time.Time) int64 {
	if len(f.inFlight)+len(f.toResend) == 0 {
		f.idleAt = now
	}
	isSilent := min(now.Sub(f.answeredAt), now.Sub(f.idleAt)) >= leaderTimeout
	isFlooded := f.grant.isFlooded && now.Sub(f.lastHeartbeatAt) < leaderTimeout
	if (f.leader == "" || isSilent) && !isFlooded {
		return math.MaxInt32
	}
	room := f.grant.units
	for i := range f.inFlight {
		room -= f.inFlight[i].units
	}
	places := int64(f.sendWindow-len(f.inFlight)) * protocol.MaxFrameRequests
	for _, queue := range [][]ref[T]{f.toResend, f.unsent} {
		for i := 0; i < len(queue) && room > 0; i++ {
			if r := queue[i].open(); r != nil {
				room, places = room-r.units, places-1
			}
		}
	}
	if room = f.grant.release(min(room, places)); room == 0 {
		f.load.heldAt = now
	}
	return room
}
