package sequencer

import (
	"math"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

// sessionMemory is how long the session of a gateway that has gone or restarted is kept. It is far longer than a copy of
// one of its frames can be on its way.
const sessionMemory = time.Minute

// sessions keeps each gateway's frames in order, as protocol.Submit says. It lasts for an epoch, which may see more
// than one reign, as after a hand-over that failed.
type sessions struct {
	epoch  promise.Epoch
	latest map[caller]session
}

// A caller is one start of a gateway.
type caller struct {
	gateway string
	boot    uint64
}

type session struct {
	number, nextFrame uint64
	heard             time.Time // when its last frame was taken
}

// restart ends every session, for a new reign. Within an epoch it keeps their numbers, so that a late copy of an old
// frame cannot pass for the start of a new session.
func (s *sessions) restart(epoch promise.Epoch) {
	if s.latest == nil || s.epoch != epoch {
		*s = sessions{epoch, map[caller]session{}}
	}
	for c := range s.latest {
		s.end(c)
	}
}

// end takes no more frames of a caller's session, since one is missing.
func (s *sessions) end(c caller) {
	ended := s.latest[c]
	ended.nextFrame = math.MaxUint64
	s.latest[c] = ended
}

// forget drops the sessions that have been silent for sessionMemory, except the newest of each connected gateway.
func (s *sessions) forget(now time.Time, connected []string) {
	for c, known := range s.latest {
		silent := now.Sub(known.heard) > sessionMemory
		if silent && (!slices.Contains(connected, c.gateway) || s.heardSince(c.gateway, known.heard)) {
			delete(s.latest, c)
		}
	}
}

// heardSince reports whether any start of a gateway has had a frame taken after a time.
func (s *sessions) heardSince(gateway string, since time.Time) bool {
	for c, known := range s.latest {
		if c.gateway == gateway && known.heard.After(since) {
			return true
		}
	}
	return false
}

// advance reports whether the frame is the next of its gateway, and if so counts it as taken.
func (s *sessions) advance(now time.Time, gateway string, m *protocol.Submit) bool {
	from := caller{gateway, m.Incarnation}
	current := s.latest[from]
	if m.Frame == 0 && m.Session > current.number {
		current = session{number: m.Session}
	}
	if m.Epoch != s.epoch || current.number != m.Session || current.nextFrame != m.Frame {
		return false
	}
	current.nextFrame++
	current.heard = now
	s.latest[from] = current
	return true
}
