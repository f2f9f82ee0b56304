package sequencer

import (
	"math"

	"github.com/keelhaul/keelhaul/internal/protocol"
)

// sessions keeps each gateway's frames in order, as protocol.Submit says. It lasts for an epoch, which may see more
// than one reign, as after a hand-over that failed.
type sessions struct {
	epoch  uint64
	latest map[caller]session
}

// A caller is one start of a gateway.
type caller struct {
	gateway string
	boot    uint64
}

type session struct{ number, nextFrame uint64 }

// restart ends every session, for a new reign. Within an epoch it keeps their numbers, so that a late copy of an old
// frame cannot pass for the start of a new session.
func (s *sessions) restart(epoch uint64) {
	if s.latest == nil || s.epoch != epoch {
		*s = sessions{epoch, map[caller]session{}}
	}
	for c := range s.latest {
		s.end(c)
	}
}

// end takes no more frames of a caller's session, since one is missing.
func (s *sessions) end(c caller) { s.latest[c] = session{s.latest[c].number, math.MaxUint64} }

// advance reports whether the frame is the next of its gateway, and if so counts it as taken.
func (s *sessions) advance(gateway string, m *protocol.Submit) bool {
	from := caller{gateway, m.Boot}
	current := s.latest[from]
	if m.Frame == 0 && m.Session > current.number {
		current = session{number: m.Session}
	}
	if m.Epoch != s.epoch || current != (session{m.Session, m.Frame}) {
		return false
	}
	current.nextFrame++
	s.latest[from] = current
	return true
}
