package leadership

import (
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
	peer.usualTrip = steadyFloor(reach.RoundTrip)
	links.SetVoters([]uint64{1, 2})
	j := NewJudge(links)
	reach.Gateways = 1
	j.Advise(&reach, false)
	return j, peer
}

func isPeer(id uint64) bool { return id == 2 }

// The simulation has no processors, and too few requests for an overload.
func TestAnOverloadedLeaderMakesWayIfItStalls(t *testing.T) {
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

// Such a leader backs its gateways up at a load that any other would serve.
//
// Guarantees: G58.
func TestAnOverloadedLeaderMakesWayIfQueuesDoNotExplainItsDelay(t *testing.T) {
	for name, c := range map[string]struct {
		toPeer, toGateways, write time.Duration
		makesWay                  bool
	}{
		"it is distant":                  {toPeer: 80 * ms, toGateways: 80 * ms, makesWay: true},
		"its disk is slow":               {write: 200 * ms, makesWay: true},
		"the gateways' frames queue":     {toPeer: ms, toGateways: 300 * ms},
		"all of its queues are standing": {toPeer: 30 * ms, toGateways: 300 * ms, write: 30 * ms},
	} {
		j, peer := newRace(Reach{RoundTrip: c.toGateways, IsOverloaded: true})
		peer.usualTrip, j.links.usualWrite = steadyFloor(c.toPeer), steadyFloor(c.write)
		j.UpdateOffer(true, 0, speedPatience)
		if ruling := j.Rule(2*speedPatience, isPeer); (ruling != nil) != c.makesWay {
			t.Errorf("%s, and the ruling is %+v", name, ruling)
		}
	}
}

func steadyFloor(d time.Duration) Floor { return Floor{slots: [4]time.Duration{d, d, d, d}} }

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
