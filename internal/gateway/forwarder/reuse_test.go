package forwarder

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/gateway/forwarder/forwardertest"
)

// A frameQueue keeps frames as a link does that cannot write them yet.
type frameQueue []*protocol.Submit

func (q *frameQueue) Send(_ string, message any) {
	if frame, isFrame := message.(*protocol.Submit); isFrame {
		*q = append(*q, frame)
	}
}

func TestNoFrameTakesTheMemoryOfOneThatIsStillQueued(t *testing.T) {
	var queued frameQueue
	f, now := New[[]byte](&queued, 1), time.Unix(1e9, 0)
	f.HintsOf = func(hints []byte) []byte { return hints }
	f.SendNow = func(_ string, frame any) bool { return frame.(*protocol.Submit).Frame%3 == 0 }
	f.Receive(now, "a", forwardertest.LeaderHeartbeat(1))
	for i := range byte(9) {
		f.Submit(now, []byte{i}, []byte{i})
		f.Flush(now)
	}
	if len(queued) != 6 {
		t.Fatalf("%d frames are queued", len(queued))
	}
	for _, frame := range queued {
		if want := string(byte(frame.Frame)); string(frame.Requests) != want || string(frame.Hints) != want {
			t.Errorf("frame %d has the requests %v and the hints %v", frame.Frame, frame.Requests, frame.Hints)
		}
	}
}
