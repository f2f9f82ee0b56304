package sim

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// The leader dies just as it has decided a promise, and before the leg has left. The stall then holds up the election
// until after the block was due. The starts cover a whole slot, and so the last moment before a cut-off.
func TestTheLastPromiseOnAQuickChainOutlastsAnElectionOnSlowDisks(t *testing.T) {
	t.Parallel()
	for start := millis(0); start < 250; start += 20 {
		s := story{newTranscript(0), t}
		s.Genesis.Chains[0].SlotMs = 250
		s.expect("start", "ok")
		s.runFor(start)
		isDecided := false
		s.sequencers[0].filterMessage = func(message any) any {
			if _, isLegs := message.(*protocol.Legs); isLegs || isDecided {
				isDecided = true
				return nil
			}
			return message
		}
		s.do("send alice chains=(ferrow)")
		for waited := 0; !isDecided; waited++ {
			if s.runFor(1); waited > 1000 {
				t.Fatal("the leader has sent no legs")
			}
		}
		s.do("kill sequencer-1")
		s.do("stall-disks")
		s.runFor(400)
		s.do("heal")
		s.expect("answer alice", "promise 1,")
		s.expect("verdict alice", "oracle-1: honored")
	}
}

// A request may be a second on its way, so a cut-off that jumps by most of that refuses those for the next block.
//
// Guarantees: G58.
func TestASuddenDistanceMovesTheCutOffOnlyByWhatACommitNeeds(t *testing.T) {
	t.Parallel()
	s := newLoadedStory(t, 0)
	leader, longest := s.sequencers[0], uint64(0)
	leader.filterMessage = func(message any) any {
		if m, isHeartbeat := message.(*protocol.Heartbeat); isHeartbeat && len(m.Slots) > 0 {
			longest = max(longest, m.Slots[0].ClosedUntilMs-m.Slots[0].TimeMs)
		}
		return message
	}
	s.setDistance(leader.node, 80)
	if s.runFor(1000); longest == 0 || longest > 750 {
		t.Errorf("blocks closed up to %d ms before their seals", longest)
	}
}
