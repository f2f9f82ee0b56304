package chain

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

func TestANodeLeavesOnlyOnceItHasToldTheLeader(t *testing.T) {
	told, unheard, leaderless := newReadyRig(t), newReadyRig(t), newReadyRig(t)
	for _, r := range []*rig{told, unheard, leaderless} {
		r.departure.announcedAt = r.now
		r.run(2 * farewellTime)
		want(t, "done while the leader stands still", r.hasSaidFarewell(r.now), false)
	}
	told.ping("a", protocol.Cursor{})
	want(t, "done as soon as the leader is told", told.hasSaidFarewell(told.now), false)
	want(t, "done once the gateways know", told.hasSaidFarewell(told.now.Add(farewellTime)), true)
	want(t, "done if the leader stays silent", unheard.hasSaidFarewell(unheard.now.Add(longestFarewell)), true)
	leaderless.deliver("a", new(protocol.Disconnected))
	want(t, "done without a leader", leaderless.hasSaidFarewell(leaderless.now), true)
}
