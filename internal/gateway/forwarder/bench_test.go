package forwarder

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/gateway/forwarder/forwardertest"
)

// BenchmarkRequest takes requests through a Forwarder in frames of 16, of which 8 are in flight.
func BenchmarkRequest(b *testing.B) {
	const perFrame, inFlight = 16, 8
	f, now := New[*int](new(frameQueue), 1), time.Unix(1e9, 0)
	f.SendNow = func(string, any) bool { return true }
	f.Receive(now, "a", forwardertest.LeaderHeartbeat(1))
	data, answer := make([]byte, 200), &protocol.Answer{Incarnation: 1, Session: f.session, Outcomes: make([]protocol.Outcome, perFrame)}
	b.ReportAllocs()
	for i := 1; b.Loop(); i++ {
		if f.Submit(now, data, nil); i%perFrame != 0 {
			continue
		}
		now = now.Add(time.Millisecond)
		if len(f.inFlight) == inFlight {
			f.Receive(now, "a", answer)
			answer.Frame++
		}
		f.Reuse(f.Flush(now))
	}
	if f.Backlog() > (inFlight+1)*perFrame {
		b.Fatalf("%d requests have no answer", f.Backlog())
	}
}
