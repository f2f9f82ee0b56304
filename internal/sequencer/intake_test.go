package sequencer

import (
	"bytes"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/intake"
)

func TestANewSessionDropsOnlyThatGatewaysQueuedFrames(t *testing.T) {
	r := newRig(t)
	want := []*protocol.Submit{r.submit("a", 1, 1, 0, 1)}
	r.Flush(r.now) // The last frame is now in the log, and waits for the disk.
	r.submit("a", 1, 1, 1, 1)
	want = append(want, r.submit("b", 1, 1, 0, 1), r.submit("a", 2, 1, 0, 1))
	r.submit("a", 1, 1, 2, 1)
	want = append(want, r.submit("a", 1, 2, 0, 1), r.submit("a", 1, 2, 1, intake.JoinedFrameBytes))
	r.submit("a", 1, 1, 0, 1) // A late copy starts no session.
	r.run(time.Second)
	if !reflect.DeepEqual(r.host.answered, want) || r.service.queue.Bytes() != 0 {
		t.Errorf("%d frames were answered and %d bytes are queued; want the %d that are not abandoned, in order",
			len(r.host.answered), r.service.queue.Bytes(), len(want))
	}
}

func TestOnlyConsecutiveSmallFramesOfOneSessionAreJoined(t *testing.T) {
	r := newRig(t)
	r.submit("a", 1, 1, 0, 1)
	r.Flush(r.now) // The last frame is now in the log, and waits for the disk.
	first := r.submit("a", 1, 1, 1, 2)
	r.submit("b", 1, 1, 0, 4)
	r.submit("a", 2, 1, 0, 8)
	r.submit("a", 1, 1, 2, 16)
	r.submit("a", 1, 1, 3, intake.JoinedFrameBytes-17)
	r.submit("a", 1, 1, 4, 1)
	r.run(time.Second)

	type frame struct{ number, bytes int }
	var got []frame
	for _, m := range r.host.answered {
		got = append(got, frame{int(m.Frame), len(m.Requests)})
	}
	want := []frame{{0, 1}, {1, 18}, {0, 4}, {0, 8}, {3, intake.JoinedFrameBytes - 16}}
	if !slices.Equal(got, want) || len(first.Requests) != 2 {
		t.Errorf("the answered frames are %v, and not %v; a received frame has %d bytes",
			got, want, len(first.Requests))
	}
}

func TestAFullQueueStillMakesRoomForANewSessionAndLeavesNoHole(t *testing.T) {
	r := newRig(t)
	r.submit("a", 1, 1, 0, intake.MaxQueueBytes+1)
	r.submit("b", 1, 1, 0, 1) // The queue is full, so this frame is dropped.
	want := []*protocol.Submit{r.submit("a", 1, 2, 0, 1)}
	r.submit("b", 1, 1, 1, 1) // There is room now, but this frame would overtake frame 0.
	r.run(time.Second)
	want = append(want, r.submit("b", 1, 2, 0, 1))
	r.run(time.Second)
	if !reflect.DeepEqual(r.host.answered, want) {
		t.Errorf("%d frames were answered; want the first of each second session", len(r.host.answered))
	}
}

func TestEachGatewayIsSentItsOldestWaitingFrameUntilThatIsDecided(t *testing.T) {
	r := newRig(t)
	expect := func(a, b protocol.FrameID) {
		t.Helper()
		r.sendGatewayHeartbeats()
		if r.host.oldestWaiting["a"] != a || r.host.oldestWaiting["b"] != b {
			t.Fatalf("the oldest waiting frames are %v, want %v and %v", r.host.oldestWaiting, a, b)
		}
	}
	r.submit("a", 1, 1, 0, 1)
	r.run(time.Second)
	r.submit("a", 1, 1, 1, 1)
	r.Flush(r.now) // The last frame is now in the log, and waits for the disk.
	r.submit("a", 1, 1, 2, 1)
	expect(protocol.FrameID{Incarnation: 1, Session: 1, Frame: 1}, protocol.FrameID{})
	r.submit("b", 1, 3, 0, 1)
	r.submit("a", 1, 2, 0, 1)
	expect(protocol.FrameID{Incarnation: 1, Session: 2}, protocol.FrameID{Incarnation: 1, Session: 3})
	r.run(time.Second)
	expect(protocol.FrameID{}, protocol.FrameID{})
}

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
			Epoch:       r.service.epoch,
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

func TestOnlyTheSessionsOfGoneAndRestartedGatewaysAreForgotten(t *testing.T) {
	r := newRig(t) // The gateways a and b are connected.
	runs := []struct {
		gateway     string
		incarnation uint64
	}{{"a", 1}, {"b", 1}, {"b", 2}, {"c", 1}}
	// expectTaken sends the first frame of each run, which starts a session only if that run is unknown.
	expectTaken := func(when string, want ...bool) {
		t.Helper()
		for i, run := range runs {
			r.now = r.now.Add(time.Millisecond)
			before := r.service.queue.Bytes()
			r.submit(run.gateway, run.incarnation, 1, 0, 1)
			if isTaken := r.service.queue.Bytes() > before; isTaken != want[i] {
				t.Errorf("%s, the first frame of %v is taken: %t", when, run, isTaken)
			}
		}
	}
	expectTaken("at first", true, true, true, true)
	r.run(intake.SessionMemory / 2)
	expectTaken("while a late copy could still come", false, false, false, false)
	r.run(intake.SessionMemory)
	expectTaken("long after that", false, true, false, true)
}
