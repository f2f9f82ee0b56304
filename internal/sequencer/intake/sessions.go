package intake

import (
	"math"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

// SessionMemory is how long the session of a gateway that has gone or restarted is kept. That is far longer than a
// copy of one of the session's frames can be in transit.
const SessionMemory = time.Minute

// Sessions keeps each gateway's frames in order, as protocol.Submit describes. The state lasts for an epoch, in which
// the leader may stop and start serving more than once, as after a hand-over that failed.
type Sessions struct {
	epoch  promise.Epoch
	latest map[gatewayIncarnation]session
	// waiting has the sessions of the requests that wait in the book.
	waiting map[protocol.Origin]returnAddress
}

// A gatewayIncarnation identifies one run of a gateway process.
type gatewayIncarnation struct {
	gateway     string
	incarnation uint64
}

// A session is the newest session of one gateway incarnation.
type session struct {
	number      uint64
	nextFrame   uint64    // the only frame that is accepted next; math.MaxUint64 once the session has ended
	lastFrameAt time.Time // when the last frame was accepted
}

// restart ends every session, when the leader starts to serve. Within an epoch the sessions' numbers are kept, so that
// a delayed copy of an old frame cannot pass for the start of a new session.
func (s *Sessions) restart(epoch promise.Epoch) {
	if s.latest == nil || s.epoch != epoch {
		*s = Sessions{epoch, map[gatewayIncarnation]session{}, map[protocol.Origin]returnAddress{}}
	}
	for c := range s.latest {
		s.end(c)
	}
}

// end stops a session from accepting frames, because one of its frames is missing.
func (s *Sessions) end(c gatewayIncarnation) {
	ended := s.latest[c]
	ended.nextFrame = math.MaxUint64
	s.latest[c] = ended
}

// Forget drops the sessions that have been silent for SessionMemory, except the newest of each connected gateway.
func (s *Sessions) Forget(now time.Time, connected []string) {
	for c, known := range s.latest {
		silent := now.Sub(known.lastFrameAt) > SessionMemory
		if !silent {
			continue
		}
		if !slices.Contains(connected, c.gateway) || s.acceptedSince(c.gateway, known.lastFrameAt) {
			delete(s.latest, c)
		}
	}
}

// acceptedSince reports whether a frame of any incarnation of a gateway has been accepted after a time.
func (s *Sessions) acceptedSince(gateway string, since time.Time) bool {
	for c, known := range s.latest {
		if c.gateway == gateway && known.lastFrameAt.After(since) {
			return true
		}
	}
	return false
}

// advance reports whether a frame is the next of its gateway and still awaited, and if so counts it as accepted.
func (s *Sessions) advance(now time.Time, gateway string, m *protocol.Submit) bool {
	from := gatewayIncarnation{gateway, m.Incarnation}
	current := s.latest[from]
	if m.Frame == 0 && m.Session > current.number {
		current = session{number: m.Session}
	}
	isGivenUp := m.GivenUpAtMs != 0 && uint64(now.UnixMilli()) > m.GivenUpAtMs
	if isGivenUp || m.Epoch != s.epoch || current.number != m.Session || current.nextFrame != m.Frame {
		return false
	}
	current.nextFrame++
	current.lastFrameAt = now
	s.latest[from] = current
	return true
}
