package sequencer

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// Small requests reach the limit on a frame's requests long before the limit on its bytes.
func TestJoinedFramesHoldNoMoreRequestsThanOneBatchMay(t *testing.T) {
	r := newRig(t)
	r.submit("a", 1, 1, 0, 1)
	r.Flush(r.now) // That frame is now in the log, so the next ones wait in the queue.
	request := protocol.AppendRequest(nil, &protocol.Request{Kind: protocol.KindNonce})
	for i, count := range []int{200, 56, 1, 255, 256} {
		r.Receive(r.now, "a", &protocol.Submit{
			Incarnation: 1,
			Session:     1,
			Frame:       uint64(i + 1),
			Epoch:       r.intake.epoch,
			Requests:    bytes.Repeat(request, count),
		})
	}
	r.run(time.Second)

	var counts []int
	for _, frame := range r.host.answered[1:] {
		counts = append(counts, len(frame.Requests)/len(request))
	}
	if want := []int{256, 256, 256}; !slices.Equal(counts, want) {
		t.Errorf("the answered frames hold %v requests; want %v", counts, want)
	}
}
