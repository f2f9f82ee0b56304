package node

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAFloodSharesFewSnapshotsAndNoneIsStale(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var takes atomic.Int64
		s := &snapshot[time.Time]{pause: 10 * time.Millisecond, take: func() (time.Time, error) {
			takes.Add(1)
			return time.Now(), nil
		}}
		var askers sync.WaitGroup
		for range 1000 {
			askers.Go(func() {
				asked := time.Now()
				if taken, err := s.get(t.Context()); err != nil || taken.Before(asked) {
					t.Errorf("asked at %v, and got the value of %v: %v", asked, taken, err)
				}
			})
			time.Sleep(100 * time.Microsecond)
		}
		askers.Wait()
		if takes.Load() > 11 {
			t.Errorf("%d snapshots were taken in 100 ms", takes.Load())
		}
		time.Sleep(2 * s.pause)
	})
}
