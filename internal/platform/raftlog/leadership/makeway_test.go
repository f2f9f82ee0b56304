package leadership

import (
	"testing"
	"time"
)

// The simulation cannot play these boundaries, because its disks add to every round trip.
func TestALeaderIsOutbidExactlyBeyondTheTolerableDelayAndTwiceAnothers(t *testing.T) {
	r := NewJudge(&Links{Limits: Limits{TolerableDelay: time.Second}})
	for _, c := range []struct{ leader, challenger time.Duration }{{time.Second, 0}, {2 * time.Second, time.Second}} {
		challenger := offer{isFit: true, gateways: 1, delay: c.challenger}
		for beyond, want := range map[time.Duration]bool{0: false, time.Microsecond: true} {
			if got := r.outbids(challenger, offer{isFit: true, gateways: 1, delay: c.leader + beyond}); got != want {
				t.Errorf("a delay of %v outbids one of %v: %t", c.challenger, c.leader+beyond, got)
			}
		}
	}
}

func TestADamagedLeaderGivesUpNoGateway(t *testing.T) {
	r := NewJudge(&Links{Limits: Limits{TolerableDelay: 450 * time.Millisecond}})
	r.reach = Reach{Delay: time.Millisecond, IsDamaged: true}
	for _, gateways := range []uint64{2, 10} {
		damaged := offer{isFit: true, gateways: gateways, delay: r.damageDelay(true)}
		damagedFollower := offer{isFit: true, gateways: gateways, delay: r.damageDelay(false)}
		sound := offer{isFit: true, gateways: gateways, delay: time.Millisecond}
		if !r.outbids(sound, damaged) {
			t.Errorf("with %d gateways each, the damaged leader stays", gateways)
		}
		if sound.gateways--; r.outbids(sound, damaged) {
			t.Errorf("the damaged leader gives up one of %d gateways", gateways)
		}
		if !r.outbids(damagedFollower, sound) || r.outbids(damagedFollower, damaged) {
			t.Errorf("with %d gateways, a damaged follower leaves one stranded, or relieves its equal", gateways)
		}
	}
}
