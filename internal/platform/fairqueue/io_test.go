package fairqueue

import (
	"bytes"
	"io"
	"testing"
	"testing/synctest"
	"time"
)

func TestMovingBytesCountsTowardsTheShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		task, began, chunk := NewScheduler(0.1).NewTask(Flow{}), time.Now(), make([]byte, 100_000)
		task.Resume()
		for range 2500 { // Half a gigabyte, in and out, is half a second of a core.
			task.Read(bytes.NewReader(chunk), chunk)
			task.Write(io.Discard, chunk)
		}
		task.End()
		if took := time.Since(began); (took + burst - 5*time.Second).Abs() > maxThrottle {
			t.Errorf("a tenth of a core moved it in %v", took)
		}
		time.Sleep(maxThrottle)
	})
}
