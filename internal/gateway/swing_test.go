package gateway

import (
	"errors"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

// The backlog of a flood that waits for its answers cannot grow, and swings below its peak.
func TestABacklogThatOnlySwingsIsShedWithinASecond(t *testing.T) {
	knownbug.Expect(t, 671, func() error {
		now := time.Unix(0, 0)
		s := loadShedder{lastReview: now}
		for review := range int64(time.Second / reviewInterval) {
			now = now.Add(reviewInterval)
			s.backlog.Store(32_000 - 4000*(review%2))
			s.recordAnswers(4000)
			s.review(now, func() int64 { return 0 })
		}
		if s.capacity() == maxBacklog {
			return errors.New("nothing is shed after a second with a backlog of 0.4 s")
		}
		return nil
	})
}
