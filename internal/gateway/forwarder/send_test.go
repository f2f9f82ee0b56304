package forwarder

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/gateway/forwarder/forwardertest"
)

func TestAFrameEndsOnTheLeadersClockWhenItsRequestsBecomeUnknown(t *testing.T) {
	h, heartbeat := newHarness(), forwardertest.LeaderHeartbeat(1)
	heartbeat.Slots = []protocol.OpenSlot{{}, {TimeMs: 70_000}}
	h.receive("s1", heartbeat)
	h.now = h.now.Add(20 * time.Millisecond)
	h.submit(1, 0)
	if got, want := h.take()[0].GivenUpAtMs, uint64(70_020+UnknownAfter.Milliseconds()); got != want {
		t.Errorf("got %d, want %d", got, want)
	}
}
