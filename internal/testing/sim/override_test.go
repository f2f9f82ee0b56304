package sim

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
)

// reopening is longer than an override keeps the simulation's chains closed.
const reopening millis = 20_000

func (s story) cutSequencersFromSettlement(d millis) {
	s.disconnect(s.nodesOf(config.Sequencer), s.nodesOf(config.Settlement), d)
}

func (s story) expectNoViolation() {
	s.t.Helper()
	if len(s.violations) > 0 {
		s.t.Fatal(s.violations)
	}
}

// Bob's entry proves that alice's was decided. The sequencers restart once more before settlement takes any statement.
func TestAnOverrideRecordsThePromisesThatTheSurvivingDisksProve(t *testing.T) {
	t.Parallel()
	s := newStory(t)
	s.dropFromSequencers(func(m any) bool { _, is := m.(*protocol.Statements); return is })
	s.expect("request alice chains=(quay)", "promise 1,")
	s.expect("request bob chains=(quay)", "promise 2,")
	s.do("kill sequencer-3")
	s.restartFrom(func() {}, func() {})
	for range 2 {
		s.overrideFirst(2)
		s.runFor(1000)
	}
	s.dropFromSequencers(func(any) bool { return false })
	s.runFor(10_000)
	s.expect("verdict alice", "oracle-1: honored\noracle-2: honored")
	s.expectNoViolation()
}

func (s story) dropFromSequencers(isDropped func(message any) bool) {
	for _, sequencer := range s.sequencers {
		sequencer.filterMessage = func(message any) any {
			if isDropped(message) {
				return nil
			}
			return message
		}
	}
}

// No disk proves that the last entry was decided, so only the receipt does.
// Guarantees: G1.
func TestAClaimOfTheLastReceiptBeforeAnOverrideIsJudgedAndPaidRightly(t *testing.T) {
	t.Parallel()
	for verdict, paid := range map[string]string{"honored": "0 ether", "broken": "0.02 ether"} {
		s := newStory(t)
		s.scenario = disaster
		s.dropFromSequencers(func(m any) bool {
			_, isStatements := m.(*protocol.Statements)
			return isStatements
		})
		s.expect("request alice chains=(ferrow)", "promise 1,")
		if verdict == "broken" { // The chain loses the leg too.
			s.do("kill ferrow")
			s.do("wipe ferrow")
			s.do("restart ferrow")
		}
		s.do("kill sequencer-3")
		s.restartFrom(s.sequencers[0].diskCopies[0], s.sequencers[1].diskCopies[0])
		s.dropFromSequencers(func(any) bool { return false })
		s.overrideFirst(2)
		s.runFor(5000)
		if s.judge.bySequence[1].logged {
			t.Fatal("the record has the promise without a claim")
		}
		for range 2 {
			s.do("claim alice")
			s.expect("verdict alice", "oracle-1: "+verdict)
		}
		s.expect("paid alice", "oracle-1: "+paid+"\noracle-2: "+paid)
		s.expectNoViolation()
	}
}

// The first override's only promise reaches neither settlement nor a chain that survives, and every sequencer's disk
// goes back to before it.
// Guarantees: G33.
func TestAnOverrideSkipsALostOneWhateverTheClocksSay(t *testing.T) {
	t.Parallel()
	for _, skew := range []millis{-3_600_000, 0, 3_600_000} {
		s := newStory(t)
		backup := s.backUp()
		s.overrideFirst(3)
		s.runFor(reopening)
		s.cutSequencersFromSettlement(500)
		lost := s.sequenceIn(s.do("request alice chains=(quay)"))
		s.do("kill quay")
		for _, sequencer := range s.sequencers {
			sequencer.skew = skew
		}
		s.restartFrom(backup...)
		s.runFor(3000)
		s.expect("request carol chains=(ferrow)", "refused")
		s.overrideFirst(3)
		s.runFor(reopening)
		if next := s.sequenceIn(s.do("request bob chains=(ferrow)")); next != lost+protocol.MaxUnrecorded {
			t.Errorf("the lost log began at %d, and the next begins at %d", lost, next)
		}
	}
}

// The only intact disk runs out of everybody's sight. It is not given up: it hands over its promise, and joins.
func TestASequencerThatMissedAnOverrideHandsOverItsPromisesAndJoins(t *testing.T) {
	t.Parallel()
	s := newStory(t)
	s.cutSequencersFromSettlement(500)
	s.expect("request alice chains=(quay)", "promise 1,")
	s.runFor(50)
	s.isolate(s.sequencers[2].node, 4000)
	s.restartFrom(s.sequencers[0].diskCopies[0], s.sequencers[1].diskCopies[0])
	s.overrideFirst(2)
	s.runFor(reopening)
	s.expect("verdict alice", "oracle-1: honored\noracle-2: honored")
	s.do("kill sequencer-1")
	s.expect("request bob chains=(quay)", "promise")
	s.expectNoViolation()
}

// A founder that restarts may have forgotten some of the new log, like any other replica.
func TestAFounderThatRestartsIsSuspect(t *testing.T) {
	t.Parallel()
	s := newStory(t)
	s.do("kill sequencer-3")
	backup := s.backUp()[:2]
	s.restartFrom(backup...)
	s.overrideFirst(2)
	s.expectLeaderWithin(1000, config.Sequencer)
	s.restartFrom(backup...)
	s.runFor(3000)
	if leader := s.leader(config.Sequencer); leader != nil {
		t.Errorf("%s has founded the same log again", leader.Name)
	}
}

func TestWithoutSettlementOnlyWhatABackupCouldUndoIsHeldBack(t *testing.T) {
	t.Parallel()
	s := newStory(t)
	s.cutSequencersFromSettlement(4000)
	confirmed := false
	if err := s.sequencers[0].core.Pause(admission.Pause{Paused: true}, func() { confirmed = true }); err != nil {
		t.Fatal(err)
	}
	s.runFor(200)
	s.backUpDuringStall()
	s.runFor(3000)
	s.expect("request bob chains=(ferrow)", "refused")
	if confirmed || s.users["alice"].answered() {
		t.Fatalf("without settlement, the pause is confirmed (%t), or alice is refused", confirmed)
	}
	s.runFor(1200)
	if !confirmed || !s.users["alice"].answered() {
		t.Errorf("with settlement back, the pause is not confirmed (%t), or alice has no answer", !confirmed)
	}
}
