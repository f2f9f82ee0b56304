package leadership

import (
	"errors"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

const ms = time.Millisecond

// newRace returns the judge of a leader, and its link to a quick peer, which is as far away as the gateways are.
func newRace(reach Reach) (*Judge, *Link) {
	links := NewLinks(time.Time{}, Limits{ElectionTimeout: 120 * ms}, 1)
	links.Add()
	peer := links.Add()
	peer.isKnown, peer.claimsMore, peer.offer = true, true, offer{isFit: true, gateways: 1, delay: ms}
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
		j.UpdateOffer(true, 0, longestPatience)
		if ruling := j.Rule(2*longestPatience, isPeer); (ruling != nil) != c.makesWay {
			t.Errorf("with %+v, the ruling is %+v", c.reach, ruling)
		}
	}
}

func TestOneLongStallDoesNotMoveTheLead(t *testing.T) {
	j, _ := newRace(Reach{Stall: 100 * ms, IsOverloaded: true})
	j.UpdateOffer(true, 0, 0)
	if j.Rule(490*ms, isPeer) != nil || j.Rule(20*ms, isPeer) == nil {
		t.Error("the patience is not half a second")
	}
}

// Guarantees: G58.
func TestALeaderThatHardlyRunsCountsItsStallsTowardItsPatience(t *testing.T) {
	j, _ := newRace(Reach{Stall: 100 * ms})
	for tick := 1; tick <= 4; tick++ {
		passed := j.links.Advance(time.Time{}.Add(time.Duration(tick) * 200 * ms))
		j.UpdateOffer(true, 0, passed)
		if makesWay := j.Rule(passed, isPeer) != nil; makesWay != (tick == 4) {
			t.Errorf("after %d stalls of 200 ms, it makes way: %t", tick, makesWay)
		}
	}
}

func TestOnlyAClearGainAddsUpIfItComesAndGoes(t *testing.T) {
	for stall, wantsMove := range map[time.Duration]bool{4 * ms: false, 12 * ms: true} {
		j, peer := newRace(Reach{})
		hasMoved := false
		for since := time.Duration(0); since < 10*time.Second && !hasMoved; since += 10 * ms {
			if j.reach.Stall = 0; since%time.Second < 500*ms {
				j.reach.Stall = stall
			}
			passed := j.links.Advance(time.Time{}.Add(since))
			peer.Silence, peer.answered = 0, j.links.ran
			j.UpdateOffer(true, 0, passed)
			hasMoved = j.Rule(passed, isPeer) != nil
		}
		if hasMoved != wantsMove {
			t.Errorf("with stalls of %v for half of the time, the lead has moved: %t", stall, hasMoved)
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
		j.UpdateOffer(true, 0, longestPatience)
		if ruling := j.Rule(2*longestPatience, isPeer); (ruling != nil) != c.makesWay {
			t.Errorf("%s, and the ruling is %+v", name, ruling)
		}
	}
}

func steadyFloor(d time.Duration) Floor { return Floor{slots: [4]time.Duration{d, d, d, d}} }

func TestAFollowerOnABusyHostCanWinButDoesNotComeBackIfItWasShortOfCores(t *testing.T) {
	j, peer := newRace(Reach{RoundTrip: 50 * ms, IsShortOfCores: true})
	peer.offer.isShortOfCores = true
	if j.UpdateOffer(true, 0, 0); j.Rule(2*longestPatience, isPeer) == nil {
		t.Error("a distant leader stays because its follower has seen no idle core")
	}
	j, peer = newRace(Reach{IsShortOfCores: true})
	if j.UpdateOffer(true, 0, 0); j.Rule(shortestPatience, isPeer) == nil {
		t.Fatal("a leader without cores stays")
	}
	j.UpdateOffer(false, 0, 0)
	j.links.ran += longHandicap - time.Second
	peer.answered = j.links.ran
	if j.UpdateOffer(false, 0, 0); j.offer.delay != largestHandicap {
		t.Errorf("it then offers a receipt in %v", j.offer.delay)
	}
}

// This shows bug 4850.
//
// Guarantees: G58.
func TestAnOverloadedLeaderThatIsShortOfCoresMakesWayForAPeerWithAHandicap(t *testing.T) {
	for _, isPeerShort := range []bool{false, true} {
		j, peer := newRace(Reach{Stall: 18 * ms, IsOverloaded: true, IsShortOfCores: true})
		peer.offer.delay, peer.offer.isShortOfCores = largestHandicap, isPeerShort
		j.UpdateOffer(true, 0, 0)
		if makesWay := j.Rule(500*ms, isPeer) != nil; makesWay == isPeerShort {
			t.Errorf("the peer is short of cores: %t, and the leader makes way: %t", isPeerShort, makesWay)
		}
	}
}

// The simulation cannot play these boundaries, because its disks add to every round trip.
func TestALeaderIsOutbidExactlyBeyondTheTolerableDelayAndTheMargin(t *testing.T) {
	j := NewJudge(&Links{Limits: Limits{TolerableDelay: time.Second}})
	for _, c := range []struct{ leader, challenger time.Duration }{{time.Second, 0}, {2005 * ms, 1600 * ms}} {
		challenger := offer{isFit: true, gateways: 1, delay: c.challenger}
		for beyond, want := range map[time.Duration]bool{0: false, time.Microsecond: true} {
			if got := j.gain(challenger, offer{isFit: true, gateways: 1, delay: c.leader + beyond}) > 0; got != want {
				t.Errorf("a delay of %v outbids one of %v: %t", c.challenger, c.leader+beyond, got)
			}
		}
	}
}

func TestADamagedLeaderGivesUpNoGateway(t *testing.T) {
	offerOf := func(reach Reach, leads bool) offer {
		j, _ := newRace(reach)
		j.Advise(&reach, false)
		j.UpdateOffer(leads, 0, 0)
		return j.offer
	}
	j, _ := newRace(Reach{})
	for _, gateways := range []int{2, 10} {
		damage := Reach{Gateways: gateways, IsDamaged: true}
		damaged, damagedFollower, sound := offerOf(damage, true), offerOf(damage, false), offerOf(Reach{Gateways: gateways}, false)
		handicapped := offer{isFit: true, gateways: sound.gateways, delay: largestHandicap}
		if j.gain(sound, damaged) == 0 || j.gain(handicapped, damaged) == 0 {
			t.Errorf("with %d gateways each, the damaged leader stays", gateways)
		}
		if sound.gateways--; j.gain(sound, damaged) > 0 {
			t.Errorf("the damaged leader gives up one of %d gateways", gateways)
		}
		if j.gain(damagedFollower, sound) == 0 || j.gain(damagedFollower, damaged) > 0 {
			t.Errorf("with %d gateways, a damaged follower leaves one stranded, or relieves its equal", gateways)
		}
	}
}

func TestAFormerLeaderThatHasRecoveredRelievesASlowSuccessorInTime(t *testing.T) {
	j, peer := newRace(Reach{RoundTrip: 150 * ms})
	if j.UpdateOffer(true, 0, 0); j.Rule(2*longestPatience, isPeer) == nil {
		t.Fatal("a distant leader stays")
	}
	successor := &protocol.Raft{Leading: true, CanLead: true, Gateways: 1, DelayUs: micros(200 * ms)}
	outbidsAfter := func(d time.Duration) bool {
		j.links.ran += d
		peer.answered, peer.heardAt, peer.usualTrip = j.links.ran, j.links.ran, steadyFloor(ms)
		j.Advise(&Reach{Gateways: 1, RoundTrip: ms}, false)
		j.UpdateOffer(false, 0, d)
		j.Hear(peer, successor)
		return peer.isOutbidUntil > j.links.ran
	}
	knownbug.Expect(t, 4902, func() error {
		if !outbidsAfter(3 * time.Second) {
			return errors.New("3 s later it leaves the lead to a successor whose receipts take 200 ms (G58)")
		}
		return nil
	})
	if !outbidsAfter(shortHandicap) {
		t.Error("it does so even after its handicap")
	}
}
