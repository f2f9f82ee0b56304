package sim

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	shell "github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/promise"
)

// newStoryWithLongGrace returns a story whose grace period, like the default one, lets a seal wait for a whole failover.
func newStoryWithLongGrace(t *testing.T) story {
	s := story{newTranscript(0), t}
	s.Genesis.GraceBlocks *= 2
	s.expect("start", "ok")
	return s
}

// runToCutoff runs until just before the cut-off of a block of the first chain.
func (s story) runToCutoff() {
	nowMs := s.sequencers[0].clock().UnixMilli()
	sealMs := s.Genesis.SealMs(0, s.Genesis.BlockAt(0, nowMs)+2)
	s.runFor(millis(sealMs-nowMs) - millisOf(s.Tuning.Cutoff) - 40)
}

// loseLeaderAfterDecision kills the first sequencer when it has decided a request of alice, and is about to send its leg.
func (s story) loseLeaderAfterDecision() {
	hasDecided := false
	s.sequencers[0].filterMessage = func(message any) any {
		if _, areLegs := message.(*protocol.Legs); areLegs || hasDecided {
			hasDecided = true
			return nil
		}
		return message
	}
	s.do("send alice chains=(ferrow)")
	for start := s.now; !hasDecided; s.step() {
		if s.now-start > 3000 {
			s.t.Fatal("the request was not decided")
		}
	}
	s.sequencers[0].kill(true)
}

func TestLosingTheLeaderWhileAFollowerIsAbsentBreaksNoPromise(t *testing.T) {
	t.Parallel()
	for name, setAbsent := range map[string]func(s story, follower *node, lasts millis){
		"paused":       func(s story, follower *node, lasts millis) { s.pause(follower, lasts) },
		"cut off":      func(s story, follower *node, lasts millis) { s.isolate(follower, lasts) },
		"stalled disk": func(s story, follower *node, lasts millis) { s.stallDisk(follower, lasts) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStoryWithLongGrace(t)
			s.runToCutoff()
			before := millis(2 * s.Genesis.SlotMs)
			setAbsent(s, s.sequencers[1].node, before+2500)
			s.runFor(before)
			s.loseLeaderAfterDecision()
			s.expect("answer alice", "promise 1,")
			s.runFor(8000)
			s.expect("verdict alice", "oracle-1: honored")
		})
	}
}

func TestAFailoverBetweenDistantSequencersBreaksNoPromise(t *testing.T) {
	t.Parallel()
	for later := millis(0); later < 2000; later += 250 {
		s := newStoryWithDistantSequencers(t, 110)
		s.runFor(later)
		s.loseLeaderAfterDecision()
		s.expect("answer alice", "promise 1,")
		s.runFor(8000)
		s.expect("verdict alice", "oracle-1: honored")
	}
}

// watchSeals returns a function that tells the first chain's last sealed block, as the last sequencer has heard of it.
func (s story) watchSeals() func() promise.BlockNumber {
	watcher := &sealWatcher{Actor: s.sequencers[2].actor, chain: s.chains[0].Name}
	s.sequencers[2].actor = watcher
	for watcher.sealed == 0 {
		s.step()
	}
	return func() promise.BlockNumber { return watcher.sealed }
}

type sealWatcher struct {
	shell.Actor
	chain  string
	sealed promise.BlockNumber
}

func (w *sealWatcher) Receive(now time.Time, from string, message any) {
	if pong, isPong := message.(*protocol.Pong); isPong && from == w.chain {
		w.sealed = pong.Sealed
	}
	w.Actor.Receive(now, from, message)
}

func TestASealWaitsOnlyForAFailoverAndAtMostForTheGracePeriod(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		fault       func(s story)
		least, most millis
	}{
		"no majority is left": {func(s story) {
			s.do("kill sequencer-2")
			s.loseLeaderAfterDecision()
		}, 8000, 10_200},
		"a follower is cut off from a leader that serves": {func(s story) {
			sequencers := s.nodesOf(config.Sequencer)
			for s.do("send alice chains=(ferrow)"); s.sequencers[1].log.Position().Pending == 0; {
				s.step()
			}
			s.disconnect(sequencers[1:2], sequencers, 8000)
		}, 0, 300},
	} {
		s := newStoryWithLongGrace(t)
		sealed := s.watchSeals()
		s.runToCutoff()
		c.fault(s)
		var longest millis
		for range 1500 {
			s.runFor(10)
			chain := s.chains[0]
			longest = max(longest, millis(chain.clock().UnixMilli()-s.Genesis.SealMs(0, sealed()+1)))
		}
		if longest < c.least || longest > c.most {
			t.Errorf("if %s, a seal is %v late", name, longest.duration())
		}
	}
}
