package sequencer

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
)

// The models of package pipeline test the grants themselves.
func TestTheHeartbeatsGrantsFollowTheGatewaysReports(t *testing.T) {
	r := newRig(t)
	load := protocol.Load{RoundTripUs: 3000}
	report := func(offered, answered uint64) protocol.Grant {
		for range time.Second / timing.HeartbeatInterval {
			load.Offered, load.Answered = load.Offered+offered, load.Answered+answered
			load.IsHeld, load.IsRefusing = offered > answered, offered > answered
			r.Receive(r.now, "a", &protocol.HeartbeatAck{Leading: true, Load: load})
			r.run(timing.HeartbeatInterval)
		}
		return r.host.grant
	}
	whole := report(1000, 1000)
	if whole.IsFlooded || whole.BacklogUnits != 0 || whole.Units < 12_000 || whole.Units > 13_000 {
		t.Errorf("40,000 units a second get %+v, and not 300 ms of that", whole)
	}
	if short := report(3000, 1000); !short.IsFlooded || short.Units > whole.Units/2 || short.BacklogUnits < 2*whole.Units {
		t.Errorf("a flood gets %+v", short)
	}
	load = protocol.Load{RoundTripUs: 3000}
	if got := report(500, 500); got.IsFlooded || got.Units < 6000 || got.Units > 7000 {
		t.Errorf("a gateway that has restarted gets %+v", got)
	}
}
