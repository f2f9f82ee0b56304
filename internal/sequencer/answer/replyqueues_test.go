package answer

import (
	"testing"
	"testing/synctest"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/intake"
	"github.com/keelhaul/keelhaul/internal/sequencer/order"
)

func TestAGatewaysRepliesAreBoundedInOrderAndHoldUpNoOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		release := make(chan struct{})
		var slow, quick []uint64
		queues := replyQueues{answer: func(reply queuedReply) {
			if reply.Draft.Gateway == "quick" {
				quick = append(quick, reply.Draft.Submit.Frame)
				return
			}
			<-release
			slow = append(slow, reply.Draft.Submit.Frame)
		}}
		add := func(gateway string, frame uint64) {
			batch := order.Batch{Frame: intake.Frame{Gateway: gateway, Submit: &protocol.Submit{Frame: frame}}}
			queues.add(queuedReply{Draft: NewDraft(batch)})
		}
		for frame := range uint64(2 * maxQueuedReplies) {
			add("slow", frame)
		}
		add("quick", 0)
		synctest.Wait()
		if len(quick) != 1 {
			t.Error("one gateway waits for another")
		}

		close(release)
		synctest.Wait()
		if len(slow) != 1+maxQueuedReplies || len(queues.waiting) > 0 {
			t.Fatalf("%d replies were answered, and %d queues are left", len(slow), len(queues.waiting))
		}
		for i, frame := range slow {
			if frame != uint64(i) {
				t.Fatalf("frame %d was answered in the place of %d", frame, i)
			}
		}
	})
}
