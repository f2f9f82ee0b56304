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

func TestABacklogThatIsAnsweredSeldomIsShedWithinAboutASecond(t *testing.T) {
	const wait = 300 * time.Millisecond
	var s loadShedder
	for range 1200 * time.Millisecond / wait {
		s.backlog.Store(32_000)
		s.recordAnswers(3000)
		s.review(s.lastReview.Add(wait), noneDeferred)
	}
	if s.capacity() == maxBacklog {
		t.Error("nothing is shed after 1.2 s with a backlog of 3 s")
	}
}

func TestWavesAreShedAndBurstsAreNot(t *testing.T) {
	for period, isShed := range map[int]bool{6: true, 20: false} {
		var s loadShedder
		hasShed := false
		for review := range 200 {
			if review%period < 3 {
				s.answerAndReview(20_000, 2000)
			} else {
				s.answerAndReview(2000, 2000)
			}
			hasShed = hasShed || s.shrinking
		}
		if hasShed != isShed {
			t.Errorf("with a long backlog in 3 of %d reviews, the gateway sheds: %t", period, hasShed)
		}
	}
}
