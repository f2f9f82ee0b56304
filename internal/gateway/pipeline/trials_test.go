package pipeline

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

func TestOnlyALikelyRequestOnABusyChainSkipsTheExactTrials(t *testing.T) {
	for name, c := range map[string]struct {
		demand    protocol.Demand
		block     promise.BlockNumber
		legs      promise.Position
		openForMs uint64
		want      protocol.Watch
	}{
		"a quiet chain":          {protocol.MustSucceed, 9, 100, 1000, protocol.WatchAll},
		"a busy chain":           {protocol.MustSucceed, 9, 900, 1000, protocol.WatchContracts},
		"a bundle in a new slot": {protocol.MustSucceed, 9, 16, 1, protocol.WatchAll},
		"a full block before":    {protocol.MustSucceed, 8, 900, 1000, protocol.WatchAll},
		"an exact request":       {protocol.MustSucceedExactly, 9, 900, 1000, protocol.WatchAll},
	} {
		slot := protocol.OpenSlot{OpenBlock: 9, CommitCursor: protocol.Cursor{Block: c.block, Next: c.legs}, OpenSinceMs: 5000, TimeMs: 5000 + c.openForMs}
		heard := &Heartbeat{Heartbeat: &protocol.Heartbeat{Slots: []protocol.OpenSlot{{}, slot}}}
		if got := heard.watchesFor(c.demand, []int{0, 1})[0]; got != c.want {
			t.Errorf("%s: the first trial has the watch %d", name, got)
		}
	}
}
