package machine

import (
	"testing"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

func TestANodeLeavesOnlyOnceItHasToldTheLeader(t *testing.T) {
	told, unheard, leaderless := newReadyRig(t), newReadyRig(t), newReadyRig(t)
	for _, r := range []*rig{told, unheard, leaderless} {
		r.departure.announcedAt = r.Now
		r.Run(2 * farewellTime)
		Want(t, "done while the leader stands still", r.HasSaidFarewell(r.Now), false)
	}
	told.Ping("a", protocol.Cursor{})
	Want(t, "done as soon as the leader is told", told.HasSaidFarewell(told.Now), false)
	Want(t, "done once the gateways know", told.HasSaidFarewell(told.Now.Add(farewellTime)), true)
	Want(t, "done if the leader stays silent", unheard.HasSaidFarewell(unheard.Now.Add(longestFarewell)), true)
	leaderless.deliver("a", new(protocol.Disconnected))
	Want(t, "done without a leader", leaderless.HasSaidFarewell(leaderless.Now), true)
}
