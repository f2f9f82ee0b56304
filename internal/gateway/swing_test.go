package gateway

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

// answerAndReview lets the leader answer some units of a backlog, and one review pass.
func (s *loadShedder) answerAndReview(backlog, answered int64) {
	s.backlog.Store(backlog)
	s.recordAnswers(answered)
	s.remove(answered)
	s.review(s.lastReview.Add(reviewInterval), noneDeferred)
}

// The backlog of a flood that waits for its answers cannot grow, and swings below its peak.
func TestABacklogThatOnlySwingsIsShedWithinASecond(t *testing.T) {
	var s loadShedder
	for review := range int64(time.Second / reviewInterval) {
		s.answerAndReview(32_000-4000*(review%2), 4000)
	}
	if s.capacity() == maxBacklog {
		t.Error("nothing is shed after a second with a backlog of 0.4 s")
	}
}

func TestABacklogThatIsAnsweredInLumpsIsShedWithinASecond(t *testing.T) {
	var s loadShedder
	for range time.Second / reviewInterval {
		s.answerAndReview(32_000, 17_000)
	}
	if s.capacity() == maxBacklog {
		t.Error("nothing is shed after a second with a backlog of 0.1 s")
	}
}

func TestLightClientsKeepTheirCapacityWhileLargeRequestsWait(t *testing.T) {
	var s loadShedder
	s.add(1000)
	for !s.shrinking {
		s.answerAndReview(32_000, 1000)
	}
	for range 2 * time.Second / reviewInterval {
		s.answerAndReview(32_000, 10)
	}
	if !s.accept(ratelimit.Load{AllConnections: 300, Connection: 1}, 1) {
		t.Errorf("a light request is refused, at a capacity of %d", s.capacity())
	}
}
