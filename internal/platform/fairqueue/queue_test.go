package fairqueue

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAQueueThatIsLongerThanItsCallersWaitStillFinishesWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const calls, workTime = 2000, 100 * time.Millisecond
		queue := NewQueue(1)
		var finished atomic.Int64
		var callers sync.WaitGroup
		for range calls {
			time.Sleep(workTime / 2)
			callers.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
				defer cancel()
				_ = queue.DoInTime(ctx, func() error {
					select {
					case <-time.After(workTime):
						finished.Add(1)
					case <-ctx.Done():
					}
					return nil
				})
			})
		}
		callers.Wait()
		if finished.Load() < calls/2 {
			t.Errorf("%d calls were finished in the time for %d", finished.Load(), calls/2)
		}
	})
}
