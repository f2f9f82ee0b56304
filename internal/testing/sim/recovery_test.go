package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

// A story is a started transcript that a test drives itself, for faults that no command has.
type story struct {
	*transcript
	t *testing.T
}

func newStory(t *testing.T) story {
	s := story{newTranscript(0), t}
	s.expect("start", "ok")
	return s
}

// newStoryWithAnchors is newStory for replicas that keep anchors. Those of any other story are never intact.
func newStoryWithAnchors(t *testing.T) story {
	s := story{newTranscript(0), t}
	s.hasAnchors = true
	s.expect("start", "ok")
	return s
}

// do carries out one command of a transcript, and returns its output.
func (s story) do(command string) string {
	name, args, err := datadriven.ParseLine(command)
	if err != nil {
		s.t.Fatal(err)
	}
	return s.run(s.t, &datadriven.TestData{Cmd: name, CmdArgs: args})
}

// expect carries out a command, whose output must begin with want.
func (s story) expect(command, want string) {
	s.t.Helper()
	if got := s.do(command); !strings.HasPrefix(got, want) {
		s.t.Fatalf("%q gave %q, want %q", command, got, want)
	}
}

// backUp returns a function for each sequencer that puts its disk back as it is now.
func (s story) backUp() (restore []func()) {
	for _, sequencer := range s.sequencers {
		restore = append(restore, sequencer.copyDisk())
	}
	return restore
}

// restartFrom restarts the first sequencers, each on the disk that its function restores.
func (s story) restartFrom(restore ...func()) {
	for i := range restore {
		s.sequencers[i].kill(true)
		restore[i]()
	}
	for i := range restore {
		s.sequencers[i].revive()
	}
}

// backUpDuringStall returns a backup that ends with a request of alice, which is then placed anew.
func (s story) backUpDuringStall() []func() {
	sequencers := s.nodesOf(config.Sequencer)
	for _, follower := range sequencers[1:] {
		s.stallDisk(follower, 1600)
	}
	s.do("send alice chains=(ferrow)")
	s.runFor(100)
	s.stallDisk(sequencers[0], 1500)
	return s.backUp()
}

func (s story) restartGateways() {
	for _, gateway := range s.nodesOf(config.Gateway) {
		gateway.kill(true)
		gateway.revive()
	}
}

// expectLeaderWithin runs until the replicas of a role have a leader, which must not take longer than limit.
func (s story) expectLeaderWithin(limit millis, role config.Role) {
	s.t.Helper()
	for start := s.now; s.leader(role) == nil; s.step() {
		if s.now-start > limit {
			s.t.Fatalf("no %s leads after %v", role, limit.duration())
		}
	}
}

func TestRestoredSequencersWaitForTheOnlyChainThatKnowsALostPromise(t *testing.T) {
	t.Parallel()
	s := newStory(t)
	backup := s.backUp()
	s.disconnect(s.nodesOf(config.Sequencer), s.nodesOf(config.Settlement), 2000)
	s.expect("request alice chains=(quay)", "promise 1,")
	s.runFor(1500)
	s.do("kill quay")
	s.restartFrom(backup...)
	s.judge.forgetLog()
	s.runFor(3000)
	s.expect("request bob chains=(ferrow)", "refused: unavailable")
	s.do("restart quay")
	s.runFor(3000)
	s.expect("request bob", "refused: unavailable")
}

// The backup has Alice's request, and lacks the entry that placed it anew. So its log reaches the same sequence number
// as the lost one, with another block.
func TestABackupThatWouldGiveTheLastNumbersToOtherBlocksDoesNotServe(t *testing.T) {
	t.Parallel()
	for _, onlyWitness := range []string{"settlement", "ferrow"} {
		t.Run(onlyWitness, func(t *testing.T) {
			s := newStory(t)
			sequencers, members, ferrow := s.nodesOf(config.Sequencer), s.nodesOf(config.Settlement), s.byName["ferrow"]
			for _, follower := range sequencers[1:] {
				s.stallDisk(follower, 1600)
			}
			s.do("send alice chains=(ferrow)")
			s.runFor(100)
			s.expect("disks alice", "on the disks of: [sequencer-1]")
			s.stallDisk(sequencers[0], 1500)
			backup := s.backUp()
			s.runFor(1400)
			if onlyWitness == "ferrow" {
				s.disconnect(sequencers, members, 4000)
			}
			s.expect("answer alice", "promise 1,")
			s.runFor(2000)

			for _, n := range append(members, ferrow) {
				n.kill(true)
			}
			if onlyWitness == "settlement" {
				s.do("wipe ferrow")
			}
			for _, n := range append(members, ferrow) {
				n.revive()
			}
			s.restartFrom(backup...)
			s.runFor(6000)
			if leader := s.leader(config.Sequencer); leader != nil {
				t.Fatalf("%s leads", leader.Name)
			}
		})
	}
}

// The request is placed anew while its chain is down, and so is refused.
func TestABackupThatWouldPromiseARefusedRequestDoesNotServe(t *testing.T) {
	t.Parallel()
	s := newStory(t)
	backup := s.backUpDuringStall()
	s.do("kill ferrow")
	s.expect("answer alice", "refused")
	s.do("restart ferrow")
	s.runFor(2000)
	s.restartFrom(backup...)
	s.runFor(6000)
	if leader := s.leader(config.Sequencer); leader != nil {
		t.Fatalf("%s leads", leader.Name)
	}
}

// pauseFerrow has the first sequencer, which must lead, confirm a pause of that chain.
func (s story) pauseFerrow() {
	confirmed := false
	if err := s.sequencers[0].core.Pause(admission.Pause{Paused: true}, func() { confirmed = true }); err != nil {
		s.t.Fatal(err)
	}
	s.runFor(200)
	if !confirmed {
		s.t.Fatal("the pause is not confirmed")
	}
}

func TestABackupFromBeforeAPauseDoesNotServe(t *testing.T) {
	t.Parallel()
	s := newStory(t)
	s.expect("request alice chains=(ferrow)", "promise 1,")
	s.runFor(100)
	backup := s.backUp()
	s.pauseFerrow()
	s.restartFrom(backup...)
	s.runFor(6000)
	s.expect("request bob chains=(ferrow)", "refused")
}

// Every chain is down from the pause until the sequencers have lost it, so only settlement knows of it.
func TestABackupDoesNotUndoAPauseThatNoWitnessHasHeardOf(t *testing.T) {
	t.Parallel()
	s := newStory(t)
	backup := s.backUp()
	for _, chain := range s.chains {
		s.do("kill " + chain.Name)
	}
	s.pauseFerrow()
	s.restartFrom(backup...)
	for _, chain := range s.chains {
		s.do("restart " + chain.Name)
	}
	s.runFor(6000)
	s.expect("request bob chains=(quay)", "refused: unavailable")
	s.overrideFirst(3)
	s.runFor(reopening)
	s.expect("request carol chains=(quay)", "promise")
	s.expect("request dave chains=(ferrow)", "refused")
}

// Every chain is down from the refusal until the sequencers have lost it, so only settlement knows of it.
func TestABackupDoesNotPromiseARequestWhoseRefusalNoWitnessHasHeardOf(t *testing.T) {
	t.Parallel()
	s := newStory(t)
	backup := s.backUpDuringStall()
	for _, chain := range s.chains {
		s.do("kill " + chain.Name)
	}
	s.expect("answer alice", "refused")
	s.restartFrom(backup...)
	for _, chain := range s.chains {
		s.do("restart " + chain.Name)
	}
	s.runFor(6000)
	if leader := s.leader(config.Sequencer); leader != nil || s.sequencers[0].core.Book().NextSequence > 1 {
		t.Error("a log that would promise the refused request was elected")
	}
}

func TestANewerDiskThatIsPutBackAfterARestoreWins(t *testing.T) {
	t.Parallel()
	for name, othersRestart := range map[string]bool{"while the others run": false, "with all restarted": true} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t)
			backup := s.backUp()
			s.restartFrom(backup...) // The lost history has the term that the restored disks would elect a leader in.
			s.runFor(3000)
			s.expect("request alice chains=(ferrow)", "promise 1,")
			s.runFor(2000)
			newest := s.backUp()[0]

			s.restartFrom(backup...)
			s.runFor(3000)
			s.expect("request bob chains=(quay)", "refused: unavailable")
			if othersRestart {
				s.restartFrom(newest, func() {}, func() {})
			} else {
				s.restartFrom(newest)
			}
			s.runFor(3000)
			s.expect("request alice", "promise 1,")
			s.expect("request bob", "promise 2,")
			s.expect("check", "every rule held")
		})
	}
}

func TestAnElectionWaitsForTheVoteOfASlowDisk(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		role           config.Role
		latency, limit millis
	}{{config.Sequencer, 500, 3000}, {config.Settlement, 4500, 20_000}} {
		for slow := 1; slow <= 2; slow++ {
			s := newStory(t)
			replicas, leader := s.replicas(c.role), s.leader(c.role)
			replicas[(leader.index-replicas[0].index+slow)%len(replicas)].diskLatency = c.latency
			leader.kill(true)
			s.expectLeaderWithin(c.limit, c.role)
		}
	}
}

// failOverWithALateFollower kills the leader while one of its two followers hears the others 450 ms late. It returns
// the time until the next promise.
func failOverWithALateFollower(t *testing.T, follower int) (gap millis) {
	s := newStory(t)
	late := s.sequencers[follower]
	for _, sender := range s.sequencers {
		sender.links[late.index].lag = 450
	}
	s.runFor(3000)
	return s.failOver()
}

// failOver kills the first sequencer, which must lead, and returns the time until the next promise.
func (s story) failOver() (gap millis) {
	s.do("kill sequencer-1")
	start := s.now
	s.expectLeaderWithin(3000, config.Sequencer)
	return s.timeUntilPromise(start)
}

// timeUntilPromise repeats a request until it gets a promise, and returns the time since start.
func (s story) timeUntilPromise(start millis) millis {
	for !strings.HasPrefix(s.do("request alice chains=(ferrow)"), "promise") {
		if s.runFor(20); s.now-start > 10_000 {
			s.t.Fatal("service does not resume")
		}
	}
	return s.now - start
}

func TestAnElectionWaitsForAVoteOverASlowLink(t *testing.T) {
	t.Parallel()
	failOverWithALateFollower(t, 1)
	failOverWithALateFollower(t, 2)
}

// The two followers campaign within the delay of their link.
func TestAFailoverOverASlowLinkTakesAtMostThreeSeconds(t *testing.T) {
	t.Parallel()
	gap := failOverWithALateFollower(t, 1)
	if gap > 3000 {
		t.Errorf("the failover left no receipt for %v", gap.duration())
	}
}

// delaySequencers gives all links between the sequencers that delay.
func (s story) delaySequencers(delay millis) {
	for _, sender := range s.sequencers {
		for _, listener := range s.sequencers {
			sender.links[listener.index].lag = delay
		}
	}
}

// newStoryWithDistantSequencers returns a story in which all links between the sequencers have long had that delay.
func newStoryWithDistantSequencers(t *testing.T, delay millis) story {
	s := newStory(t)
	s.delaySequencers(delay)
	s.runFor(3000)
	return s
}

func TestAFailoverBetweenRegionsTakesAtMostThreeSeconds(t *testing.T) {
	t.Parallel()
	for _, delay := range []millis{55, 70, 100, 125} {
		s := newStoryWithDistantSequencers(t, delay)
		term := s.sequencers[1].log.Term()
		gap := s.failOver()
		if terms := s.sequencers[1].log.Term() - term; gap > 3000 || terms > 1 {
			t.Errorf("with a delay of %v, the failover took %v and %d terms", delay.duration(), gap.duration(), terms)
		}
	}
}

func TestAFailoverBetweenContinentsTakesAtMostThreeSeconds(t *testing.T) {
	t.Parallel()
	gap := newStoryWithDistantSequencers(t, 200).failOver()
	if gap > 3000 {
		t.Errorf("the failover left no receipt for %v", gap.duration())
	}
}

func TestANewLeaderOverSlowLinksDoesNotPlaceItsFirstRequestsAnew(t *testing.T) {
	t.Parallel()
	if gap := newStoryWithDistantSequencers(t, 150).failOver(); gap > 3000 {
		t.Errorf("the failover left no receipt for %v", gap.duration())
	}
}

// The leader cannot tell the sudden silence from a cut, so it releases its followers for a moment.
func TestASuddenDelayOnAllLinksHoldsRequestsUpForAtMostThreeSeconds(t *testing.T) {
	t.Parallel()
	s := newStory(t)
	s.delaySequencers(320)
	gap := s.timeUntilPromise(s.now)
	if gap > 3000 {
		t.Errorf("there was no receipt for %v", gap.duration())
	}
}

func TestASuddenDelayHoldsRequestsUpForAtMostThreeSecondsWheneverItBegins(t *testing.T) {
	t.Parallel()
	for later := millis(0); later < 2000; later += 35 {
		expectAReceiptSoonAfterADelay(t, later, 320)
	}
}

func TestASuddenRiseOfAllRoundTripsTo900MsHoldsRequestsUpForAtMostThreeSeconds(t *testing.T) {
	t.Parallel()
	for later := millis(0); later < 500; later += 125 {
		expectAReceiptSoonAfterADelay(t, later, 450)
	}
}

// This shows bug 4507.
func TestASuddenDelayWithAFalseFrameHoldsRequestsUpForAtMostThreeSeconds(t *testing.T) {
	t.Parallel()
	for _, delay := range []millis{320, 450} {
		for later := millis(0); later < 500; later += 125 {
			s := newStory(t)
			s.runFor(later)
			s.delaySequencers(delay)
			earlier := s.counts["false frame"]
			for _, sequencer := range s.sequencers {
				sequencer.isFalseFrame = func() bool { return s.counts["false frame"] == earlier }
			}
			if gap := s.timeUntilPromise(s.now); gap > 3000 || s.counts["false frame"] == earlier {
				t.Errorf("with a delay of %d ms and %d false frames, there was no receipt for %v", delay, s.counts["false frame"]-earlier, gap.duration())
			}
		}
	}
}

func expectAReceiptSoonAfterADelay(t *testing.T, later, delay millis) {
	s := newStory(t)
	s.runFor(later)
	s.delaySequencers(delay)
	if gap := s.timeUntilPromise(s.now); gap > 3000 {
		t.Errorf("%v into the story, it left no receipt for %v", later.duration(), gap.duration())
	}
}

func TestSequencersStartAlthoughOneDiskIsSlow(t *testing.T) {
	t.Parallel()
	s := newStory(t)
	s.sequencers[1].diskLatency = 500
	s.restartFrom(s.backUp()...)
	s.expectLeaderWithin(3000, config.Sequencer)
}

func TestALeaderThatIsCutOffFromTheGatewaysHandsOver(t *testing.T) {
	t.Parallel()
	for _, direction := range []string{"to", "from", "to one"} {
		s := newStory(t)
		leader, gateways := s.nodesOf(config.Sequencer)[:1], s.nodesOf(config.Gateway)
		switch direction {
		case "to":
			s.dropMessages(leader, gateways, 10_000)
		case "from":
			s.dropMessages(gateways, leader, 10_000)
		case "to one":
			s.dropMessages(leader, gateways[:1], 10_000)
		}
		s.runFor(450)
		start := s.now
		s.expect("request alice chains=(ferrow)", "promise 1,")
		if took := s.now - start; took > 50 {
			t.Errorf("with the messages %s the gateways lost, a receipt took another %v", direction, took.duration())
		}
	}
}

func TestAHandOverThatFailsIsNextOfferedToAnotherFollower(t *testing.T) {
	t.Parallel()
	for slow := 1; slow <= 2; slow++ {
		s := newStory(t)
		leader, gateways := s.nodesOf(config.Sequencer)[:1], s.nodesOf(config.Gateway)
		s.sequencers[slow].diskLatency = 450
		s.runFor(1000)
		s.disconnect(leader, gateways, 10_000)
		s.runFor(2000)
		if now := s.leader(config.Sequencer); now != s.sequencers[3-slow].replica {
			t.Errorf("%s is slow, and the healthy follower does not lead", s.sequencers[slow].Name)
		}
	}
}

func TestASuccessorWhoseLinksFromTheGatewaysLagHandsOver(t *testing.T) {
	t.Parallel()
	s := newStory(t)
	leader, successor := s.sequencers[0], s.sequencers[1]
	for _, gateway := range s.gateways {
		gateway.links[successor.index].lag = 6000
	}
	s.runFor(7000)
	term := leader.log.Term()
	leader.after(1, func() { _ = leader.log.HandOver(successor.Name, 0) })
	s.runFor(450)
	if leader.log.Term() == term {
		t.Fatal("the successor never led")
	}
	start := s.now
	s.expect("request alice chains=(ferrow)", "promise 1,")
	if took := s.now - start; took > 50 {
		t.Errorf("a receipt took another %v", took.duration())
	}
}

// An overloaded leader reads its gateways' messages later and later.
func TestTheLeadStaysWhenTheLeadersOwnLoadDelaysTheGateways(t *testing.T) {
	t.Parallel()
	s := newStory(t)
	leader := s.sequencers[0]
	term := leader.log.Term()
	for range 100 {
		for _, gateway := range s.gateways {
			gateway.links[leader.index].lag += 20
		}
		s.runFor(100)
	}
	if now := leader.log.Term(); now != term {
		t.Fatalf("the term went from %d to %d", term, now)
	}
}

func TestALeaderWhoseLinksFromTheGatewaysGrowSlowHandsOver(t *testing.T) {
	t.Parallel()
	s := newStory(t)
	leader := s.sequencers[0]
	for range 300 {
		for _, gateway := range s.gateways {
			gateway.links[leader.index].lag += 20
		}
		s.runFor(100)
	}
	s.runFor(1000)
	if s.leader(config.Sequencer) == leader.replica {
		t.Error("requests take 6 s to reach the leader, while two healthy sequencers stand by")
	}
}

func TestALeaderThatHearsItsFollowersLaterAndLaterIsReplacedIfOthersDoBetter(t *testing.T) {
	t.Parallel()
	for slowListeners, wantsElection := range map[int]bool{1: true, 3: false} {
		s := newStory(t)
		leader := s.sequencers[0]
		term := leader.log.Term()
		for range 50 {
			for _, listener := range s.sequencers[:slowListeners] {
				for _, sender := range s.sequencers {
					sender.links[listener.index].lag += 20
				}
			}
			s.runFor(100)
		}
		if isReplaced := s.sequencers[1].log.Term() > term; isReplaced != wantsElection {
			t.Errorf("with %d replicas that hear the others late, there is an election: %t", slowListeners, isReplaced)
		}
		if wantsElection {
			s.expect("request alice chains=(ferrow)", "promise 1,")
		}
	}
}

func TestALeaderThatHearsItsFollowersHalfASecondLateIsReplaced(t *testing.T) {
	t.Parallel()
	s := newStory(t)
	leader := s.sequencers[0]
	for range 25 {
		for _, follower := range s.sequencers[1:] {
			follower.links[leader.index].lag += 20
		}
		s.runFor(100)
	}
	s.runFor(1000)
	if now := s.leader(config.Sequencer); now == nil || now == leader.replica {
		t.Error("no other sequencer has taken the lead")
	}
}

func newStoryWithALongTimeout(t *testing.T) story {
	s := story{newTranscript(0), t}
	s.Tuning.Election = time.Second
	s.expect("start", "ok")
	return s
}

func TestALeaderWithALongTimeoutStaysWhenAllLinksBecomeSlowButCanServe(t *testing.T) {
	t.Parallel()
	for _, delay := range []millis{250, 350, 450} {
		s := newStoryWithALongTimeout(t)
		term := s.sequencers[0].log.Term()
		s.delaySequencers(delay)
		if s.runFor(5000); s.sequencers[0].log.Term() != term {
			t.Errorf("a delay of %v has caused an election", delay.duration())
		}
	}
}

func TestALeaderWithALongTimeoutStaysWhenAllLinksBecomeSlowerStill(t *testing.T) {
	t.Parallel()
	for _, delay := range []millis{700, 850} {
		s := newStoryWithALongTimeout(t)
		term := s.sequencers[0].log.Term()
		s.delaySequencers(delay)
		s.runFor(2500)
		s.delaySequencers(0)
		if s.runFor(3000); s.sequencers[0].log.Term() != term {
			t.Errorf("a delay of %v has caused an election", delay.duration())
		}
	}
}

// The followers restart first, so that their heartbeat intervals are out of step with the leader's.
func TestALeaderWithAVeryLongTimeoutStaysWhenAllLinksBecomeSlow(t *testing.T) {
	t.Parallel()
	for offset := millis(0); offset < 200; offset += 30 {
		for wait := millis(0); wait < 200; wait += 40 {
			s := story{newTranscript(0), t}
			s.Tuning.Election = 2 * time.Second
			s.expect("start", "ok")
			for _, follower := range s.sequencers[1:] {
				s.runFor(offset)
				follower.kill(true)
				follower.revive()
				s.runFor(1200)
			}
			s.runFor(wait)
			term := s.sequencers[0].log.Term()
			s.delaySequencers(520)
			if s.runFor(3000); s.sequencers[0].log.Term() != term || s.leader(config.Sequencer) == nil {
				t.Fatal("the delay has caused an election")
			}
		}
	}
}

func TestALeaderThatLagsMakesWayAlthoughTheLinkBetweenItsFollowersStalls(t *testing.T) {
	t.Parallel()
	s := newStory(t)
	leader, second, third := s.sequencers[0], s.sequencers[1], s.sequencers[2]
	term := leader.log.Term()
	for round := range millis(15) {
		for _, stall := range []millis{150, 0} { // Messages keep their order, so the later ones wait too.
			second.links[leader.index].lag, third.links[leader.index].lag = min(round*120, 1200), min(round*120, 1200)
			second.links[third.index].lag, third.links[second.index].lag = stall, stall
			s.runFor(100)
		}
	}
	if leader.log.LeadsIn(term) {
		t.Error("the leader has stayed")
	}
}

func TestALeaderThatLagsForHalfOfEverySecondMakesWay(t *testing.T) {
	t.Parallel()
	s := newStory(t)
	leader := s.sequencers[0]
	term := leader.log.Term()
	for _, lag := range []millis{200, 400, 650, 400, 650, 400} {
		for _, follower := range s.sequencers[1:] {
			follower.links[leader.index].lag = lag
		}
		s.runFor(500)
	}
	if leader.log.LeadsIn(term) {
		t.Error("the leader has stayed")
	}
}

func TestAFailoverBetweenRegionsWithALongTimeoutTakesOneTerm(t *testing.T) {
	t.Parallel()
	for later := millis(0); later < 600; later += 60 {
		s := newStoryWithALongTimeout(t)
		s.delaySequencers(110)
		s.runFor(3000 + later)
		term := s.sequencers[1].log.Term()
		s.do("kill sequencer-1")
		if s.runFor(10_000); s.sequencers[1].log.Term() > term+1 {
			t.Errorf("the first vote was split, when the leader died %v later", later.duration())
		}
	}
}

func TestALeaderWithALongTimeoutThatLagsMakesWayInTimeForAFailover(t *testing.T) {
	t.Parallel()
	for _, lag := range []millis{700, 1100, 1500, 2400} {
		s := newStoryWithALongTimeout(t)
		leader := s.sequencers[0]
		for _, follower := range s.sequencers[1:] {
			follower.links[leader.index].lag = lag
		}
		s.runFor(2900)
		if now := s.leader(config.Sequencer); now == nil || now == leader.replica {
			t.Errorf("with a lag of %v, no other sequencer has taken the lead", lag.duration())
		}
	}
}

func TestALeaderHandsOverIfItsAnswersComeAfterTheGatewaysHaveGivenThemUp(t *testing.T) {
	t.Parallel()
	s := newStory(t)
	leader := s.sequencers[0]
	for range 125 {
		for _, gateway := range s.gateways {
			gateway.links[leader.index].lag += 20
		}
		s.runFor(100)
	}
	s.runFor(8000)
	s.expect("request alice chains=(ferrow)", "promise 1,")
}

func TestALeaderWithoutGatewaysHandsOverToAFollowerWithSlowOnes(t *testing.T) {
	t.Parallel()
	s := newStory(t)
	for _, gateway := range s.gateways {
		for _, sequencer := range s.sequencers {
			gateway.links[sequencer.index].lag = 1200
		}
	}
	s.runFor(5000)
	s.disconnect([]*node{s.leader(config.Sequencer).node}, s.nodesOf(config.Gateway), 20_000)
	s.runFor(1000)
	s.expect("request alice chains=(ferrow)", "promise 1,")
}

func TestALeaderThatHearsItsFollowersTooLateIsReplacedOverDistantLinks(t *testing.T) {
	t.Parallel()
	for _, distance := range []millis{130, 250} {
		if err := replaceDeafLeader(t, distance); err != nil {
			t.Errorf("with a delay of %v: %v", distance.duration(), err)
		}
	}
}

// replaceDeafLeader lets the links between the sequencers grow to that delay, and those to the leader to 3 s. It
// returns an error unless another sequencer leads by then.
func replaceDeafLeader(t *testing.T, distance millis) error {
	s := newStory(t)
	leader := s.sequencers[0]
	for lag := millis(10); lag <= 3000; lag += 10 {
		for _, sender := range s.sequencers {
			for _, listener := range s.sequencers {
				if lag <= distance || listener == leader {
					sender.links[listener.index].lag = lag
				}
			}
		}
		s.runFor(50)
	}
	if now := s.leader(config.Sequencer); now == nil || now == leader.replica {
		return errors.New("no other sequencer has taken the lead")
	}
	return nil
}

func TestSettlementsLeaderMakesWayIfItHearsTheOthersOverASecondLate(t *testing.T) {
	t.Parallel()
	s := newStory(t)
	s.runFor(3000)
	leader := s.leader(config.Settlement)
	for lag := millis(100); lag <= 1500; lag += 100 {
		for _, sender := range s.nodesOf(config.Settlement) {
			sender.links[leader.index].lag = lag
		}
		s.runFor(200)
	}
	s.runFor(6000)
	if now := s.leader(config.Settlement); now == nil || now == leader {
		t.Error("no other member has taken the lead")
	}
}

// newStoryWithALaggingGateway returns a story in which the last gateway has long lagged to every sequencer.
func newStoryWithALaggingGateway(t *testing.T) story {
	s := newStory(t)
	for _, sequencer := range s.sequencers {
		s.gateways[len(s.gateways)-1].links[sequencer.index].lag = 3000
	}
	s.runFor(5000)
	return s
}

func TestALaggingGatewayDoesNotMakeUpForOneThatTheLeaderHasLost(t *testing.T) {
	t.Parallel()
	s := newStoryWithALaggingGateway(t)
	leader := s.leader(config.Sequencer)
	s.disconnect([]*node{leader.node}, []*node{s.gateways[0].node}, 5000)
	s.runFor(500)
	if s.leader(config.Sequencer) == leader {
		t.Error("the leader keeps the lead without the healthy gateway")
	}
}

func TestALaggingGatewayUndoesNoHandOver(t *testing.T) {
	t.Parallel()
	s := newStoryWithALaggingGateway(t)
	leader, successor := s.sequencers[0], s.sequencers[1]
	leader.after(1, func() { _ = leader.log.HandOver(successor.Name, 0) })
	s.runFor(1000)
	if s.leader(config.Sequencer) != successor.replica {
		t.Error("the hand-over did not last")
	}
}

func TestTheLeadStaysWhenAGatewayDiesAndReturns(t *testing.T) {
	t.Parallel()
	s := newStory(t)
	term := s.sequencers[0].log.Term()
	for i := range millis(20) {
		s.outage(s.gateways[0].node, i%2 == 0, 100+37*i)
		s.runFor(1000)
	}
	if now := s.sequencers[0].log.Term(); now != term {
		t.Fatalf("the term went from %d to %d", term, now)
	}
}

func TestAFollowerThatTheLeaderCannotHearIsNotReady(t *testing.T) {
	t.Parallel()
	s := newStory(t)
	nodes := s.nodesOf(config.Sequencer)
	s.dropMessages(nodes[1:2], nodes[:1], 2000)
	s.runFor(1000)
	s.expect("status", "sequencer-1 is ready\nsequencer-2 is not ready\nsequencer-3 is ready")
	s.runFor(2000)
	s.expect("status", "sequencer-1 is ready\nsequencer-2 is ready\nsequencer-3 is ready")
}

func TestALeaderDoesNotHandOverToAFollowerWithAStaleSettlementStatus(t *testing.T) {
	t.Parallel()
	s := newStory(t)
	follower := s.sequencers[1]
	s.disconnect([]*node{follower.node}, s.nodesOf(config.Settlement), 10_000)
	for _, peer := range s.sequencers {
		peer.filterMessage = withoutRelayedStatus
	}
	s.runFor(4000)
	if err := s.sequencers[0].log.HandOver(follower.Name, 0); err == nil {
		t.Fatal("the leader hands over to a follower that would refuse every request")
	}
}

// Guarantees: G22.
func TestAMajorityServesAfterItRestartsWithoutTheThird(t *testing.T) {
	t.Parallel()
	s := newStoryWithAnchors(t)
	s.do("kill sequencer-3")
	s.restartFrom(func() {}, func() {})
	s.runFor(5000)
	s.expect("request alice chains=(ferrow)", "promise")
}

func TestFollowersThatAreCutOffFromEachOtherSaySo(t *testing.T) {
	t.Parallel()
	s := newStory(t)
	sequencers := s.nodesOf(config.Sequencer)
	s.disconnect(sequencers[1:2], sequencers[2:], 5000)
	for _, want := range []string{"[] [sequencer-3] [sequencer-2]", "[] [] []"} {
		s.runFor(4000)
		got := fmt.Sprint(s.sequencers[0].log.Contact().Unheard, s.sequencers[1].log.Contact().Unheard, s.sequencers[2].log.Contact().Unheard)
		if got != want {
			t.Errorf("the sequencers do not hear %s, want %s", got, want)
		}
	}
}

// withoutRelayedStatus is a sequencerNode.filterMessage that drops each RelayedSettlementStatus.
func withoutRelayedStatus(message any) any {
	if _, relayed := message.(*protocol.RelayedSettlementStatus); relayed {
		return nil
	}
	return message
}

// One sequencer keeps the lead of a majority that the operator cannot see, while the chains hear of an override.
func TestALeaderThatHasMissedAnOverrideMakesNoMorePromises(t *testing.T) {
	t.Parallel()
	s := newStory(t)
	for _, chain := range s.chains {
		chain.core.Receive(chain.clock(), "sequencer-2", &protocol.Ping{Skipped: 1 << 40})
	}
	s.runFor(100)
	s.expect("request alice chains=(ferrow)", "refused: chain_lagging")
}

func TestAChainThatReportsAnUnknownPromiseStopsOnlyItself(t *testing.T) {
	t.Parallel()
	s := newStory(t)
	quay := s.chains[1]
	quay.core.Receive(quay.clock(), "sequencer-2", &protocol.Ping{Skipped: 1000})
	s.runFor(500)
	s.expect("request alice chains=(ferrow)", "promise 1,")
	s.expect("request bob chains=(quay)", "refused: chain_lagging")
	s.do("kill sequencer-1")
	s.expect("request carol chains=(ferrow)", "promise 2,")
}

// These sequencers have no anchors, so a chain's false report cannot be told from the report of a lost promise.
func TestOneChainsReportKeepsRestartedSequencersWithoutAnchorsDown(t *testing.T) {
	t.Parallel()
	s := newStory(t)
	quay := s.chains[1]
	quay.core.Receive(quay.clock(), "sequencer-2", &protocol.Ping{Skipped: 1000})
	s.restartFrom(s.backUp()...)
	s.runFor(5000)
	s.expect("request alice chains=(ferrow)", "refused: unavailable")
}

func TestAChainThatLostItsDiskTooReopensAfterAnOverride(t *testing.T) {
	t.Parallel()
	s := newStory(t)
	s.expect("request alice chains=(quay)", "promise 1,")
	s.runFor(2000)
	s.do("kill quay")
	s.do("wipe quay")
	s.restartFrom(s.sequencers[0].diskCopies[0], s.sequencers[1].diskCopies[0], s.sequencers[2].diskCopies[0])
	s.do("restart quay")
	s.overrideFirst(3)
	s.runFor(reopening)
	s.expect("request bob chains=(ferrow)", "promise")
	s.expect("request carol chains=(quay)", "promise")
}

// The chain's backup has the last final transaction, and lacks only empty blocks. The sequencers' backups are older.
func TestAChainThatIsRestoredFromABackupReopensAfterAnOverride(t *testing.T) {
	t.Parallel()
	s := newStory(t)
	backup := s.backUp()
	s.expect("request alice chains=(quay)", "promise 1,")
	s.runFor(3000)
	restoreQuay := s.chains[1].copyDisk()
	s.runFor(5000)
	s.do("kill quay")
	restoreQuay()
	s.restartFrom(backup...)
	s.do("restart quay")
	s.overrideFirst(3)
	s.runFor(30_000)
	s.expect("request carol chains=(quay)", "promise")
}

// The vote, the new term's first entries and the request each wait for the slow disk, one after the other.
func TestAFailoverThatNeedsAVerySlowDiskLeavesAShortGap(t *testing.T) {
	t.Parallel()
	s := newStory(t)
	s.sequencers[1].diskLatency = 200
	s.do("kill sequencer-1")
	start := s.now
	s.expect("request alice chains=(ferrow)", "promise 1,")
	knownbug.Expect(t, 108, func() error {
		if gap := s.now - start; gap > 500 {
			return errors.New("the failover left no receipt for " + gap.duration().String())
		}
		return nil
	})
}

// overrideFirst gives the operator's override to the first count sequencers.
func (s story) overrideFirst(count int) {
	s.override(s.sequencers[:count]...)
}

// The chain holds the lost promise's leg in a block that is still open, and is silent when the sequencers start.
func TestRestoredSequencersDoNotGiveAPositionOfASilentChainAgain(t *testing.T) {
	t.Parallel()
	s := newStory(t)
	backup := s.backUp()
	s.disconnect(s.nodesOf(config.Sequencer), s.nodesOf(config.Settlement), 200)
	s.expect("request alice chains=(quay)", "promise 1,")
	s.runFor(20)
	s.disconnect(s.nodesOf(config.Sequencer), []*node{s.chains[1].node}, 2000)
	s.restartFrom(backup...)
	s.judge.forgetLog()
	s.runFor(1500)
	s.expect("request bob chains=(ferrow)", "refused: unavailable")
	s.expect("request carol chains=(quay)", "refused: unavailable")
}

// The restored log ends with a refused request, and lacks a promise that only a chain has seen.
func TestARollingRestartDoesNotMakeTheSequencersForgetALostPromise(t *testing.T) {
	t.Parallel()
	s := newStory(t)
	s.do("kill quay")
	s.runFor(500)
	s.expect("request alice chains=(quay)", "refused: chain_lagging")
	backup := s.backUp()
	s.do("restart quay")
	s.runFor(2000)
	s.disconnect(s.nodesOf(config.Sequencer), s.nodesOf(config.Settlement), 2000)
	s.expect("request bob chains=(quay)", "promise 1,")
	s.runFor(1500)
	s.restartFrom(backup...)
	s.judge.forgetLog()
	s.runFor(3000)
	for _, sequencer := range s.sequencers {
		s.do("kill " + sequencer.Name)
		s.do("restart " + sequencer.Name)
		s.runFor(3000)
	}
	s.expect("request carol chains=(ferrow)", "refused: unavailable")
}

// The disks have the override's term, but no checkpoint has the override, so it seems pending after the restart.
func TestSequencersRestoredFromJustAfterAnOverrideWaitForTheChains(t *testing.T) {
	t.Parallel()
	s := newStory(t)
	s.overrideFirst(3)
	s.runFor(100)
	backup := s.backUp()
	s.do("kill quay")
	s.restartFrom(backup...)
	s.runFor(3000)
	if leader := s.leader(config.Sequencer); leader != nil {
		t.Errorf("%s leads, though a chain that may know a lost promise has not answered", leader.Name)
	}
}

// The restored log ends with a request that was refused, which the candidate must not take for the lost promise.
func TestDisksThatLackOnlyAFewPromisesElectNoLeader(t *testing.T) {
	t.Parallel()
	s := newStory(t)
	s.do("kill quay")
	s.runFor(500)
	s.expect("request alice chains=(quay)", "refused: chain_lagging")
	backup := s.backUp()
	s.do("restart quay")
	s.expect("request bob chains=(ferrow)", "promise 1,")
	s.runFor(2000)
	newest := s.backUp()[0]
	s.restartFrom(backup...)
	s.judge.forgetLog()
	s.runFor(3000)
	s.expect("request carol chains=(ferrow)", "refused: unavailable")
	if leader := s.leader(config.Sequencer); leader != nil {
		t.Fatalf("%s leads on a disk that lacks a promise, and now outranks the newer disks", leader.Name)
	}
	s.restartFrom(newest)
	s.runFor(3000)
	s.expect("request bob", "promise 1,")
	s.expect("request carol", "promise 2,")
}

// The disks have the override in their logs, but in no checkpoint, so it seems pending after the restart.
func TestDisksFromJustAfterAnOverrideElectNoLeaderIfTheyLackAPromise(t *testing.T) {
	t.Parallel()
	s := newStory(t)
	s.overrideFirst(3)
	for s.sequencers[0].core.Book().Fence == 0 {
		s.step()
	}
	backup := s.backUp()
	s.runFor(30_000)
	s.expect("request alice chains=(ferrow)", "promise")
	s.restartFrom(backup...)
	s.judge.forgetLog()
	s.runFor(3000)
	if leader := s.leader(config.Sequencer); leader != nil {
		t.Errorf("%s leads on a disk that lacks a promise", leader.Name)
	}
}

// The log shows that the chain was closed for good before the log's end, so the chain can know no lost promise.
func TestRestartedSequencersDoNotWaitForAChainThatHaltedLongBefore(t *testing.T) {
	t.Parallel()
	s := newStoryWithAnchors(t)
	s.do("kill quay")
	s.runFor(25_000)
	s.restartFrom(s.backUp()...)
	s.runFor(3000)
	s.expect("request alice chains=(ferrow)", "promise 1,")
}

// After the first restart, no sequencer has ever heard from the chain.
func TestSequencersThatRestartTwiceDoNotWaitForAChainThatHaltedLongBefore(t *testing.T) {
	t.Parallel()
	s := newStoryWithAnchors(t)
	s.do("kill quay")
	for _, sequencer := range s.sequencers {
		s.do("kill " + sequencer.Name)
		s.do("restart " + sequencer.Name)
		s.runFor(3000)
	}
	s.runFor(16_000)
	s.restartFrom(s.backUp()...)
	s.runFor(3000)
	s.expect("request alice chains=(ferrow)", "promise 1,")
}

// The restored log shows a halted chain, but the chain has come back since, and is the only witness of a promise.
func TestRestoredSequencersWaitForAHaltedChainThatHasReopenedSince(t *testing.T) {
	t.Parallel()
	s := newStory(t)
	s.do("kill quay")
	s.runFor(25_000)
	backup := s.backUp()
	s.do("restart quay")
	s.runFor(5000)
	s.disconnect(s.nodesOf(config.Sequencer), s.nodesOf(config.Settlement), 500)
	s.expect("request alice chains=(quay)", "promise 1,")
	s.do("kill quay")
	s.restartFrom(backup...)
	s.judge.forgetLog()
	s.runFor(30_000)
	s.expect("request bob chains=(ferrow)", "refused: unavailable")
}

// sequenceIn returns the sequence number in the output of a request that got a promise.
func (s story) sequenceIn(answer string) (sequence uint64) {
	s.t.Helper()
	if _, err := fmt.Sscanf(answer, "promise %d,", &sequence); err != nil {
		s.t.Fatalf("a request gave %q", answer)
	}
	return sequence
}

// The disk is from a history that was given up, in which the terms had gone further. Its term deposes the leader, and
// the time at which it joins decides whether it then campaigns first.
func TestADiskOfALostHistoryIsNotElectedOverATrustedMajority(t *testing.T) {
	t.Parallel()
	for cutOff := millis(10); cutOff <= 130; cutOff += 40 {
		s := newStory(t)
		s.scenario = disaster // A replica may stop itself, and then gets an empty disk.
		backup := s.backUp()
		for range 4 {
			s.restartFrom(s.backUp()...)
			s.runFor(2000)
		}
		restoreLost := s.backUp()[0]
		s.restartFrom(backup...)
		s.runFor(3000)
		s.expect("request alice chains=(ferrow)", "promise 1,")
		s.runFor(10_000)
		s.sequencers[0].kill(true)
		restoreLost()
		s.runFor(1000)
		s.isolate(s.sequencers[0].node, cutOff)
		s.sequencers[0].revive()
		s.runFor(5000)
		if answer := s.do("request bob chains=(quay)"); !strings.HasPrefix(answer, "promise 2,") {
			t.Errorf("when the disk joins after %v, a request gets: %s", cutOff.duration(), answer)
		}
	}
}

// The lost history had a promise and later terms, of which no witness knows. All sequencers restart.
func TestADiskOfALostHistoryIsNotElectedWhenAllSequencersRestart(t *testing.T) {
	t.Parallel()
	s := newStory(t)
	s.scenario = disaster // A replica may stop itself, and then gets an empty disk.
	backup := s.backUp()
	for range 4 {
		s.restartFrom(s.backUp()...)
		s.runFor(2000)
	}
	witnesses := slices.Concat(s.nodesOf(config.Settlement), s.nodesOf(config.ChainRole))
	s.disconnect(s.nodesOf(config.Sequencer), witnesses, 300)
	s.do("send alice chains=(ferrow)")
	s.runFor(200)
	if s.sequencers[0].core.Book().NextSequence < 2 {
		t.Fatal("the lost history has no promise")
	}
	s.restartGateways()
	restoreLost := s.backUp()[0]
	s.restartFrom(backup...)
	s.judge.forgetLog()
	s.runFor(3000)
	s.expect("request bob chains=(quay)", "promise 1,")
	s.restartFrom(restoreLost, func() {}, func() {})
	s.runFor(3000)
	s.runFor(3000)
	s.expect("request bob", "promise 1,")
	s.expect("request carol chains=(quay)", "promise 2,")
}

// expectOneHistory checks that the sequencers serve, with one book, and that no more than the lost one has stopped.
func (s story) expectOneHistory() {
	s.t.Helper()
	s.runFor(3000)
	s.expect("request alice chains=(ferrow)", "promise 1,")
	s.runFor(1000)
	s.expectNoViolation()
	if stopped := s.counts[emptiedNote]; stopped > 1 {
		s.t.Fatalf("%d sequencers have stopped", stopped)
	}
}

// No announcement of the leader's book arrives, so only the terms tell the two histories apart.
func TestASequencerOfALostHistoryIsNeverTrustedWithIt(t *testing.T) {
	t.Parallel()
	s := newStory(t)
	s.putBackUncomparedSequencer()
	s.expectOneHistory()
}

// restartBesideLostSequencer lets a sequencer of a lost history take the leader's entries, and restarts the first
// sequencers. The moment of the restart decides who campaigns first.
func restartBesideLostSequencer(t *testing.T, restarted int) {
	for wait := millis(0); wait < 200; wait += 20 {
		s := newStory(t)
		s.putBackUncomparedSequencer()
		s.runFor(wait)
		s.restartFrom(slices.Repeat([]func(){func() {}}, restarted)...)
		s.expectOneHistory()
	}
}

func TestASequencerOfALostHistoryIsNotElectedWithTheLeadersEntries(t *testing.T) {
	t.Parallel()
	restartBesideLostSequencer(t, 1)
}

// The other books go back to their checkpoints, which are older than that sequencer's book.
func TestASequencerOfALostHistoryIsNotElectedWithTheLeadersEntriesWhenBothOthersRestart(t *testing.T) {
	t.Parallel()
	restartBesideLostSequencer(t, 2)
}

// putBackUncomparedSequencer runs a sequencer on a disk of a lost history, and keeps the leader's book from it.
func (s story) putBackUncomparedSequencer() {
	s.scenario = disaster // A replica may stop itself, and then gets an empty disk.
	backup := s.backUp()
	s.restartFrom(backup...)
	s.runFor(1000)
	restoreLost := s.backUp()[2]
	s.restartFrom(backup...)
	s.judge.forgetLog()
	s.runFor(3000)
	returning := s.sequencers[2]
	returning.kill(true)
	restoreLost()
	s.runFor(1000)
	for _, other := range s.sequencers[:2] {
		other.filterMessage = func(message any) any {
			if _, isAnnouncement := message.(*protocol.Decided); isAnnouncement {
				return nil
			}
			return message
		}
	}
	returning.revive()
	s.runFor(500)
}

// overrideFromDeposedLeader loses a promise, and goes on from a deposed leader whose log ends with another attempt
// at the same number. It returns an error if the record then holds a promise that conflicts with the lost one.
func overrideFromDeposedLeader(t *testing.T, afterThePromise, override func(story)) error {
	s := newStory(t)
	backup := s.backUp()
	sequencers := s.nodesOf(config.Sequencer)
	s.disconnect(sequencers, s.nodesOf(config.Settlement), 600)
	s.disconnect(sequencers[:1], sequencers[1:], 600)
	s.expect("request alice chains=(ferrow)", "promise 1,")
	afterThePromise(s)
	for i, lost := range s.sequencers[1:] {
		lost.kill(true)
		backup[i+1]()
		lost.revive()
	}
	s.judge.forgetLog()
	override(s)
	s.runFor(5000)
	for _, violation := range s.violations {
		if violation.Rule == Unique {
			return errors.New(violation.Detail)
		}
	}
	return nil
}

func overrideOnce(s story) { s.overrideFirst(2) }

func TestAnOverrideMakesNoNewPromiseUnderALostNumber(t *testing.T) {
	t.Parallel()
	if err := overrideFromDeposedLeader(t, func(story) {}, overrideOnce); err != nil {
		t.Fatal(err)
	}
}

// After its restart, only the chain can tell the survivor that it has not signed the last entries of its log.
func TestAnOverrideRecordsNoPromiseThatWasNeverSigned(t *testing.T) {
	t.Parallel()
	if err := overrideFromDeposedLeader(t, func(s story) { s.restartFrom(func() {}) }, overrideOnce); err != nil {
		t.Fatal(err)
	}
}

func TestARepeatedOverrideRecordsNoPromiseThatWasNeverSigned(t *testing.T) {
	t.Parallel()
	overrideTwice := func(s story) {
		for range 2 {
			s.overrideFirst(2)
			s.runFor(2000)
		}
	}
	if err := overrideFromDeposedLeader(t, func(s story) { s.restartFrom(func() {}) }, overrideTwice); err != nil {
		t.Fatal(err)
	}
}

// The gateway that passed the lost promise on knows of it too.
func TestAnOverrideWithoutTheOnlyWitnessRecordsNoPromiseThatWasNeverSigned(t *testing.T) {
	t.Parallel()
	err := overrideFromDeposedLeader(t, func(s story) {
		s.do("kill ferrow")
		s.restartFrom(func() {})
	}, overrideOnce)
	if err != nil {
		t.Fatal(err)
	}
}

func TestAnOverrideWithNoTraceOfTheLostLogRecordsNoPromiseThatWasNeverSigned(t *testing.T) {
	t.Parallel()
	err := overrideFromDeposedLeader(t, func(s story) {
		s.do("kill ferrow")
		s.restartGateways()
		s.restartFrom(func() {})
	}, overrideOnce)
	if err != nil {
		t.Fatal(err)
	}
}
