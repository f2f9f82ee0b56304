package leadership

import (
	"slices"
	"testing"
	"time"
)

const ms = time.Millisecond

// newRace returns the judge of a leader, and its link to a quick peer, which is as far away as the gateways are.
func newRace(reach Reach) (*Judge, *Link) {
	links := NewLinks(time.Time{}, Limits{ElectionTimeout: 120 * ms, TolerableDelay: 450 * ms}, 1)
	links.Add()
	peer := links.Add()
	peer.isKnown, peer.offer = true, offer{isFit: true, gateways: 1, receipt: ms}
	peer.usualTrip = Floor{slots: [4]time.Duration(slices.Repeat([]time.Duration{reach.RoundTrip}, 4))}
	links.SetVoters([]uint64{1, 2})
	j := NewJudge(links)
	reach.Gateways = 1
	j.Advise(&reach, false)
	return j, peer
}

func isPeer(id uint64) bool { return id == 2 }

// The simulation has no processors, and too few requests for an overload.
func TestAnOverloadedLeaderMakesWayOnlyIfItStalls(t *testing.T) {
	for _, c := range []struct {
		reach    Reach
		makesWay bool
	}{
		{Reach{RoundTrip: 50 * ms}, true},
		{Reach{RoundTrip: 50 * ms, IsOverloaded: true}, false},
		{Reach{Stall: 10 * ms, IsOverloaded: true}, true},
		{Reach{Stall: 2 * ms}, false},
	} {
		j, _ := newRace(c.reach)
		j.UpdateOffer(true, 0, speedPatience)
		if ruling := j.Rule(2*speedPatience, isPeer); (ruling != nil) != c.makesWay {
			t.Errorf("with %+v, the ruling is %+v", c.reach, ruling)
		}
	}
}

func TestAFollowerOnABusyHostCanWinButDoesNotComeBackIfItWasShortOfCores(t *testing.T) {
	j, peer := newRace(Reach{RoundTrip: 50 * ms})
	peer.offer.delay = 675 * ms
	if j.UpdateOffer(true, 0, 0); j.Rule(2*speedPatience, isPeer) == nil {
		t.Error("a distant leader stays because its follower has seen no idle core")
	}
	j, peer = newRace(Reach{Delay: 675 * ms})
	peer.claimsMore = true
	if j.UpdateOffer(true, 0, 0); j.Rule(patience, isPeer) == nil {
		t.Fatal("a leader without cores stays")
	}
	j.UpdateOffer(false, 0, 0)
	j.links.ran += longHandicap - time.Second
	if j.UpdateOffer(false, 0, 0); j.offer.receipt != 675*ms {
		t.Errorf("it then offers a receipt in %v", j.offer.receipt)
	}
}
