package sequencer

import (
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

func TestOnlyTheSessionsOfGoneAndRestartedGatewaysAreForgotten(t *testing.T) {
	r := newRig(t) // The gateways a and b are connected.
	idle := gatewayIncarnation{"a", 1}
	old := gatewayIncarnation{"b", 1}
	restarted := gatewayIncarnation{"b", 2}
	gone := gatewayIncarnation{"c", 1}
	for _, c := range []gatewayIncarnation{idle, old, restarted, gone} {
		r.now = r.now.Add(time.Millisecond)
		r.sessions.advance(r.now, c.gateway, &protocol.Submit{
			Incarnation: c.incarnation,
			Session:     1,
			Epoch:       promise.Epoch(r.Replica.Term()),
		})
	}
	r.run(sessionMemory / 2)
	if len(r.sessions.latest) != 4 {
		t.Fatalf("a late copy of a frame could start a session again: only %v are known", r.sessions.latest)
	}
	r.run(sessionMemory)
	want := map[gatewayIncarnation]session{idle: r.sessions.latest[idle], restarted: r.sessions.latest[restarted]}
	if !maps.Equal(r.sessions.latest, want) {
		t.Fatalf("the sessions are %v", r.sessions.latest)
	}
}

func TestAGatewaysRepliesAreBoundedInOrderAndHoldUpNoOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		release := make(chan struct{})
		var slow, quick []uint64
		queues := replyQueues{answer: func(reply *Reply) {
			if reply.Gateway == "quick" {
				quick = append(quick, reply.Submit.Frame)
				return
			}
			<-release
			slow = append(slow, reply.Submit.Frame)
		}}
		add := func(gateway string, frame uint64) {
			queues.add(&Reply{Gateway: gateway, Submit: &protocol.Submit{Frame: frame}})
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
