package leadership

import (
	"slices"
	"testing"
	"time"
)

// The simulation has no processors, and too few requests for an overload.
func TestAnOverloadedLeaderMakesWayOnlyIfItStalls(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		reach    Reach
		makesWay bool
	}{
		{Reach{RoundTrip: 50 * ms}, true},
		{Reach{RoundTrip: 50 * ms, IsOverloaded: true}, false},
		{Reach{Stall: 10 * ms, IsOverloaded: true}, true},
		{Reach{Stall: 2 * ms}, false},
	} {
		links := NewLinks(time.Time{}, Limits{ElectionTimeout: 120 * ms, TolerableDelay: 450 * ms}, 1)
		links.Add()
		peer := links.Add()
		peer.isKnown, peer.offer = true, offer{isFit: true, gateways: 1, receipt: ms}
		peer.usualTrip = Floor{slots: [4]time.Duration(slices.Repeat([]time.Duration{c.reach.RoundTrip}, 4))}
		links.SetVoters([]uint64{1, 2})
		j := NewJudge(links)
		c.reach.Gateways = 1
		j.Advise(&c.reach, false)
		j.UpdateOffer(true, 0, speedPatience)
		if ruling := j.Rule(2*speedPatience, func(id uint64) bool { return id == 2 }); (ruling != nil) != c.makesWay {
			t.Errorf("with %+v, the ruling is %+v", c.reach, ruling)
		}
	}
}
