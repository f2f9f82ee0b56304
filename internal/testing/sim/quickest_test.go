package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// newLoadedStory returns a story whose clients send requests.
func newLoadedStory(t *testing.T, seed uint64) story {
	s := story{newTranscriptWithLongGrace(seed), t}
	s.expect("start", "ok")
	s.clients.active = true
	s.runFor(1000)
	return s
}

// setDistance adds a round trip to the links between a node and all others, in place of what they had.
func (s story) setDistance(n *node, roundTrip millis) {
	for _, peer := range s.nodes {
		n.links[peer.index].lag, peer.links[n.index].lag = roundTrip/2, roundTrip/2
	}
}

// placeInZones puts the nodes of each role into the zones 1 to 3 in turn, and the gateways into the given ones.
func (s story) placeInZones(roundTrip millis, ofGateways ...int) {
	s.Zones = map[string]string{"1": "1", "2": "2", "3": "3"}
	for i, n := range s.nodes {
		zone := slices.Index(s.nodesOf(n.Role), n)%3 + 1
		if n.Role == config.Gateway {
			zone = ofGateways[zone-1]
		}
		s.Nodes[i].HTTP = fmt.Sprint(zone, ":1")
	}
	for i, n := range s.nodes {
		for k := range s.nodes {
			if s.Nodes[i].HTTP != s.Nodes[k].HTTP {
				n.links[k].lag = roundTrip / 2
			}
		}
	}
}

// countMoves runs for a time, calls each before every 100 ms of it, and returns by how many terms the lead has moved.
func (s story) countMoves(lasts millis, each func()) uint64 {
	term := s.sequencers[0].log.Term()
	for range lasts / 100 {
		each()
		s.runFor(100)
	}
	return s.sequencers[0].log.Term() - term
}

// expectMoves runs for a time, in which the lead must move exactly that often.
func (s story) expectMoves(want uint64, lasts millis) {
	s.t.Helper()
	if got := s.countMoves(lasts, func() {}); got != want {
		s.t.Fatalf("the lead has moved %d times in %v, want %d", got, lasts.duration(), want)
	}
}

func (s story) expectLeader(want *sequencerNode) {
	s.t.Helper()
	if !want.core.Serving() {
		s.t.Fatalf("%s does not lead", want.Name)
	}
}

// Each seed slows the leader of the moment four times, in a random way.
//
// Guarantees: G58.
func TestASlowLeaderMakesWayOnceWithinThreeSecondsAndRefusesNothing(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		s := newLoadedStory(t, seed)
		for range 4 {
			slow, how := s.leader(config.Sequencer), "a round trip"
			if chance(s.planRand, 50) {
				slow.diskLatency, how = oneOf(s.planRand, []millis{8, 20, 50, 200}), "its disk"
			} else {
				s.setDistance(slow.node, oneOf(s.planRand, []millis{16, 30, 80}))
			}
			s.expectMoves(1, 3000)
			s.expectMoves(0, 1500)
			for _, r := range s.replicas(config.Sequencer) {
				if got := r.log.Slowness(); (r == slow) != strings.HasPrefix(got, how) || (r != slow && got != "") {
					t.Errorf("seed %d: %s is slow by %s, and %s says %q", seed, slow.Name, how, r.Name, got)
				}
			}
			slow.diskLatency = 0
			s.setDistance(slow.node, 0)
			s.expectMoves(0, 2500)
		}
		if refused := s.counts["refused: unavailable"] + s.counts["refused: chain_lagging"]; refused > 0 {
			t.Errorf("seed %d: %d requests were refused", seed, refused)
		}
		s.clients.active = false
		s.expect("check", "every rule held")
	}
}

func TestTheLeadStaysIfNoMoveWouldHelp(t *testing.T) {
	t.Parallel()
	for name, each := range map[string]func(s story){
		"a follower's disk is slow": func(s story) { s.sequencers[1].diskLatency = 50 },
		"a follower is distant":     func(s story) { s.setDistance(s.sequencers[1].node, 80) },
		"a gateway is distant":      func(s story) { s.setDistance(s.gateways[0].node, 80) },
		"all disks are slow": func(s story) {
			for _, r := range s.sequencers {
				r.diskLatency = 30
			}
		},
		"the leader is slow for one second in three": func(s story) {
			s.setDistance(s.sequencers[0].node, []millis{40, 0, 0}[s.now/1000%3])
		},
		"the host is noisy": func(s story) {
			for _, n := range slices.Concat(s.nodesOf(config.Sequencer), s.nodesOf(config.Gateway)) {
				if chance(s.planRand, 40) {
					pick(s.planRand, 50, s.pause, s.stallDisk)(n, between(s.planRand, 1, 60))
				}
			}
		},
	} {
		s := newLoadedStory(t, 0)
		if moves := s.countMoves(15_000, func() { each(s) }); moves > 0 {
			t.Errorf("%s, and the lead has moved %d times", name, moves)
		}
	}
}

// That is what a full link to the leader looks like.
func TestTheLeadDoesNotGoRoundIfLeadingMakesEachReplicaSlow(t *testing.T) {
	t.Parallel()
	s := newLoadedStory(t, 0)
	moves := s.countMoves(40_000, func() {
		for _, r := range s.sequencers {
			if r.diskLatency = 0; r.log.Leading() {
				r.diskLatency = 20
			}
		}
	})
	if moves != 2 {
		t.Errorf("the lead has moved %d times, want once to each of the others", moves)
	}
}

func TestTheLeadGoesToTheRegionOfTheGatewaysAndDoesNotFollowAFaultThatComesAndGoes(t *testing.T) {
	t.Parallel()
	s := newLoadedStory(t, 0)
	s.placeInZones(40, 3, 3)
	s.expectMoves(1, 3000)
	s.expectLeader(s.sequencers[2])
	began := s.now
	if moves := s.countMoves(24_000, func() { s.sequencers[2].diskLatency = []millis{100, 0}[(s.now-began)/4000%2] }); moves > 4 {
		t.Errorf("a fault that came three times has moved the lead %d times", moves)
	}
}

func TestTheNamedZoneLeadsWhileItsSequencerIsHealthy(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []millis{0, 40} {
		s := newLoadedStory(t, 0)
		s.placeInZones(roundTrip, 1, 2)
		s.expectMoves(0, 3000)
		s.Tuning.LeadZone = "2"
		favored := s.sequencers[1]
		s.expectMoves(1, 15_000)
		s.expectLeader(favored)
		favored.diskLatency = 100
		s.expectMoves(1, 3000)
		s.expectMoves(0, 12_000)
		favored.diskLatency = 0
		s.expectMoves(1, 15_000)
		s.expectLeader(favored)
	}
}

// Each fault ends just as its leader has made way, which is taken for a sign that leading was the cause.
func TestASlowLeaderMakesWayForOneThatHasLongRecovered(t *testing.T) {
	t.Parallel()
	s := newLoadedStory(t, 0)
	for range 2 {
		slow := s.leader(config.Sequencer)
		slow.diskLatency = 100
		moves := s.countMoves(5000, func() {
			if !slow.log.Leading() {
				slow.diskLatency = 0
			}
		})
		if moves != 1 {
			t.Fatalf("the lead has moved %d times, want once", moves)
		}
	}
	s.runFor(5000)
	s.leader(config.Sequencer).diskLatency = 30
	s.expectMoves(1, 3000)
}

func TestALeaderThatIsSlowMostOfTheTimeMakesWay(t *testing.T) {
	t.Parallel()
	for turn, distance := range []millis{20, 60, 20, 20, 20, 20, 20, 20} {
		s := newLoadedStory(t, 0)
		s.runFor(40 * millis(max(turn-1, 0)))
		slow, began := s.leader(config.Sequencer), s.now
		moves := s.countMoves(6000, func() {
			if s.setDistance(slow.node, 0); (s.now-began)%1400 < 1000 {
				s.setDistance(slow.node, distance)
			}
		})
		if moves != 1 {
			t.Errorf("at a distance of %v, the lead has moved %d times in 6 s, want once", distance.duration(), moves)
		}
	}
}

// Guarantees: G58.
func TestTheSlowerALeaderIsTheSoonerItMakesWay(t *testing.T) {
	t.Parallel()
	for _, distance := range []millis{80, 150} {
		s := newLoadedStory(t, 0)
		slow, hasWarned := s.leader(config.Sequencer), false
		if slow.log.IsOutbid() {
			t.Error("a healthy leader expects to make way")
		}
		s.setDistance(slow.node, distance)
		if moves := s.countMoves(1200, func() { hasWarned = hasWarned || slow.log.IsOutbid() }); moves != 1 || !hasWarned {
			t.Errorf("at a distance of %v, the lead has moved %d times; it was announced: %t", distance.duration(), moves, hasWarned)
		}
	}
}

// Only the first sequencer is beside the gateways, and it alone is too weak to lead.
func TestAMachineThatIsSlowOnlyWhileItLeadsIsTriedOnceMore(t *testing.T) {
	t.Parallel()
	s := newLoadedStory(t, 0)
	s.placeInZones(20, 1, 1)
	weak := s.sequencers[0]
	moves := s.countMoves(45_000, func() {
		if weak.diskLatency = 0; weak.log.Leading() {
			weak.diskLatency = 50
		}
	})
	if moves > 3 {
		t.Errorf("the lead has moved %d times, want away, back and away at most", moves)
	}
}
