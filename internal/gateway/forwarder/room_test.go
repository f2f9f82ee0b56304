package forwarder

import (
	"math"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/gateway/forwarder/forwardertest"
)

func TestOnlyAGrantThatIsUsedUpIsGivenOutInLumps(t *testing.T) {
	g := grant{units: 600}
	for i, step := range []struct{ room, want int64 }{{10, 10}, {0, 0}, {10, 0}, {199, 0}, {200, 200}, {10, 10}, {-5, 0}, {10, 0}} {
		if got := g.release(step.room); got != step.want {
			t.Errorf("step %d gives out %d of %d, want %d", i, got, step.room, step.want)
		}
	}
}

func TestRoomIsTheLastGrantLessWhatIsUnderWay(t *testing.T) {
	for granted, want := range map[uint64]int64{500: 490, 0: ungrantedUnits - 10, math.MaxUint64: protocol.MaxGrantUnits - 10} {
		h, heartbeat := newHarness(), forwardertest.LeaderHeartbeat(1)
		heartbeat.Grant.Units = granted
		h.receive("s1", heartbeat)
		h.sendWindow = 1000
		h.submit(10, 0)
		if got := h.Room(h.now); got != want {
			t.Errorf("a grant of %d leaves room for %d", granted, got)
		}
	}
}
