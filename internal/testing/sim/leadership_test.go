package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/leadership"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

// delayReplicas gives the links between the replicas of a role one delay, and those to one of them another.
func (s story) delayReplicas(delay millis, listener *replica, toListener millis) {
	replicas := s.nodesOf(listener.Role)
	for _, sender := range replicas {
		for _, other := range replicas {
			sender.links[other.index].lag = delay
		}
		sender.links[listener.index].lag = toListener
	}
}

// keepsTheLead reports whether the leader of a role still has its term after a fault.
func keepsTheLead(t *testing.T, role config.Role, fault func(s story, leader *replica)) bool {
	s := newStory(t)
	s.runFor(3000)
	leader := s.leader(role)
	term := leader.log.Term()
	fault(s, leader)
	return leader.log.LeadsIn(term)
}

func TestALeaderStaysWhenAllLinksBecomeSlowAtOnce(t *testing.T) {
	t.Parallel()
	for role, delays := range map[config.Role][]millis{
		config.Sequencer:  {100, 150, 200, 250, 320, 400, 450},
		config.Settlement: {700, 900, 1100, 1500, 1800},
	} {
		for _, delay := range delays {
			if !keepsTheLead(t, role, func(s story, leader *replica) {
				s.delayReplicas(delay, leader, delay)
				s.runFor(4*delay + 2000)
				s.delayReplicas(0, leader, 0)
				s.runFor(delay + 2000)
			}) {
				t.Errorf("a delay of %v has deposed the leading %s", delay.duration(), role)
			}
		}
	}
}

func TestSettlementsLeaderWithTheShippedTimeoutStaysWhenAllLinksBecomeVerySlow(t *testing.T) {
	t.Parallel()
	for delay := millis(700); delay < 2500; delay += 200 {
		s := story{newTranscript(0), t}
		for _, member := range s.members {
			member.election = time.Second
		}
		s.expect("start", "ok")
		s.runFor(3000)
		leader := s.leader(config.Settlement)
		term := leader.log.Term()
		s.delayReplicas(delay, leader, delay)
		if s.runFor(2*delay + 6400); !leader.log.LeadsIn(term) {
			t.Errorf("a delay of %v has deposed the leader", delay.duration())
		}
	}
}

func TestSettlementsLeaderMakesWayOnlyForOneThatIsClearlyQuicker(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		own, ofFollowers millis // the round trips to a majority
		stays            bool
	}{{950, 0, true}, {1200, 500, false}, {1200, 1000, true}, {2200, 1000, false}, {3000, 1000, false}} {
		stays := keepsTheLead(t, config.Settlement, func(s story, leader *replica) {
			s.delayReplicas(c.ofFollowers/2, leader, c.own-c.ofFollowers/2)
			s.runFor(c.own + 4000)
		})
		if stays != c.stays {
			t.Errorf("with round trips of %d against %d ms, the leader stays: %t", c.own, c.ofFollowers, stays)
		}
	}
}

func TestALeaderWhoseLagComesAndGoesMakesWay(t *testing.T) {
	t.Parallel()
	s := newStoryWithALongTimeout(t) // No silence is then long enough for an election.
	leader := s.sequencers[0].replica
	term := leader.log.Term()
	for i := range 10 {
		s.delayReplicas(70, leader, []millis{550, 275}[i%2]-70)
		s.runFor(200)
	}
	if leader.log.LeadsIn(term) {
		t.Error("the leader has stayed although its lag has kept coming back")
	}
}

func TestALeaderStaysWhenTheDelayOnAllLinksComesAndGoes(t *testing.T) {
	t.Parallel()
	for _, period := range []millis{200, 600, 1500} {
		s := newStoryWithALongTimeout(t)
		leader := s.sequencers[0].replica
		term := leader.log.Term()
		for i := range 12 {
			delay := []millis{275, 135, 600, 0}[i%4]
			s.delayReplicas(delay, leader, delay)
			s.runFor(period)
		}
		if !leader.log.LeadsIn(term) {
			t.Errorf("a delay that changes every %v has deposed the leader", period.duration())
		}
	}
}

// An overloaded machine lets the leader run less and less often.
func TestTheTimeoutFollowsPausesThatGrowAndComesBack(t *testing.T) {
	t.Parallel()
	s := newStory(t)
	s.runFor(3000)
	leader, follower := s.sequencers[0], s.sequencers[1]
	term, usual := leader.log.Term(), follower.log.Timing()
	for _, pause := range []millis{60, 70, 100, 150, 250, 300, 300} {
		s.pause(leader.node, pause)
		s.runFor(pause + 50)
	}
	if !leader.log.LeadsIn(term) {
		t.Fatal("the pauses have caused an election")
	}
	failover := func(t leadership.Timing) time.Duration {
		return s.Tuning.Election*3/2 + t.Jitter + 6*t.RoundTrip + 4*t.WriteTime
	}
	if longest := failover(follower.log.Timing()); longest < 2*failover(usual) || longest > 500*time.Millisecond {
		t.Errorf("a failover would take %v, against %v before", longest, failover(usual))
	}
	s.runFor(3000)
	s.pause(leader.node, 5000)
	if gap := s.timeUntilPromise(s.now); gap > 200 {
		t.Errorf("3 s later, a failover left no receipt for %v", gap.duration())
	}
}

func TestALeaderGivesWayOnlyToAFollowerThatCouldDeliverMore(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		fault func(s story, leader *replica)
		stays bool
	}{
		"no fault":    {func(story, *replica) {}, true},
		"a slow disk": {func(s story, leader *replica) { s.stallDisk(leader.node, 5000) }, false},
		"no gateways": {func(s story, leader *replica) {
			s.disconnect([]*node{leader.node}, s.nodesOf(config.Gateway), 5000)
		}, false},
		"a stall of all disks": {func(s story, _ *replica) {
			for _, sequencer := range s.nodesOf(config.Sequencer) {
				s.stallDisk(sequencer, 2500)
			}
		}, true},
	} {
		stays := keepsTheLead(t, config.Sequencer, func(s story, leader *replica) {
			c.fault(s, leader)
			s.runFor(4000)
		})
		if stays != c.stays {
			t.Errorf("with %s, the leader stays: %t", name, stays)
		}
	}
}

// mostWritesOfAFailover returns the longest gap of many failovers that need a slow disk, counted in its writes. The healthy
// survivor would need that disk too, so it must not take the lead from it.
func mostWritesOfAFailover(t *testing.T, firstFrameIsFalse bool) (most float64) {
	const forMessages = 100
	for _, write := range []millis{100, 200, 350, 500} {
		for later := millis(0); later < 2000; later += 330 {
			s := newStory(t)
			slow := s.sequencers[1+later%660/330]
			slow.diskLatency = write
			s.runFor(later)
			term, earlier := slow.log.Term(), s.counts["false frame"]
			for _, survivor := range s.sequencers[1:] {
				survivor.isFalseFrame = func() bool { return firstFrameIsFalse && s.counts["false frame"] == earlier }
			}
			s.do("kill sequencer-1")
			most = max(most, float64(s.timeUntilPromise(s.now)-forMessages)/float64(write))
			if terms := slow.log.Term() - term; terms > 1 {
				t.Errorf("with writes of %v at %s, it took %d terms", write.duration(), slow.Name, terms)
			}
		}
	}
	return most
}

func TestAFailoverThatNeedsASlowDiskTakesOneTermAndEightWrites(t *testing.T) {
	t.Parallel()
	if writes := mostWritesOfAFailover(t, false); writes > 8 {
		t.Errorf("it took %.1f writes", writes)
	}
}

// One commit drops the frame, and another takes its requests again. Each waits for the write in progress, and its own.
func TestSuchAFailoverTakesEightWritesAlsoWithAFalseFrame(t *testing.T) {
	t.Parallel()
	if writes := mostWritesOfAFailover(t, true); writes > 8 {
		t.Errorf("it took %.1f writes", writes)
	}
}

func TestAFailoverOverRoundTripsOfHalfASecondTakesAtMostThreeSeconds(t *testing.T) {
	t.Parallel()
	gap := newStoryWithDistantSequencers(t, 250).failOver()
	knownbug.Expect(t, 389, func() error {
		if gap > 3000 {
			return fmt.Errorf("the failover left no receipt for %v", gap.duration())
		}
		return nil
	})
}

func TestMembersThatHaveAllRestartedWaitForNoElectionTimeout(t *testing.T) {
	t.Parallel()
	s := newStory(t)
	for _, member := range s.nodesOf(config.Settlement) {
		member.kill(true)
		member.revive()
	}
	s.expectLeaderWithin(millisOf(memberElection)*3/4, config.Settlement)
}
