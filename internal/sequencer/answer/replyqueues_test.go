package answer

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestAGatewaysRepliesAreBoundedInOrderAndHoldUpNoOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queues replyQueues
		var slow []int
		for frame := range 2 * maxQueuedReplies {
			queues.add("slow", func() func() {
				time.Sleep(time.Second - time.Duration(frame)) // The last is ready first.
				return func() { slow = append(slow, frame) }
			})
		}
		isQuickSent := false
		queues.add("quick", func() func() { return func() { isQuickSent = true } })
		if synctest.Wait(); !isQuickSent {
			t.Error("one gateway waits for another")
		}

		time.Sleep(time.Second)
		if synctest.Wait(); len(slow) != maxQueuedReplies || !slices.IsSorted(slow) || len(queues.queues) > 0 {
			t.Errorf("the replies %v were sent, and %d queues are left", slow, len(queues.queues))
		}
	})
}
