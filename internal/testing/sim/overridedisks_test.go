package sim

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/chain/machine"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// The first override reaches the intact disk and an empty one, which cannot reach each other. The second reaches the
// intact disk and the other empty one. Bob's entry proves that alice's was decided.
func TestTheEmptyDisksOfTwoOverridesDoNotOutvoteTheIntactOne(t *testing.T) {
	t.Parallel()
	s := newStory(t)
	sequencers := s.nodesOf(config.Sequencer)
	s.cutSequencersFromSettlement(1000)
	s.expect("request alice chains=(quay)", "promise 1,")
	s.expect("request bob chains=(quay)", "promise 2,")
	s.restartFrom(func() {}, s.sequencers[1].diskCopies[0], s.sequencers[2].diskCopies[0])
	s.disconnect(sequencers[:1], sequencers[1:], 5000)
	for _, empty := range s.sequencers[1:] {
		s.override(s.sequencers[0], empty)
		s.runFor(2000)
	}
	s.expectFirstPromiseToOutliveOverride()
}

// The override goes to the intact disk and an older copy. The third sequencer has the worst log, but has not restarted.
func TestATrustedReplicaThatAnOverrideLeftOutDoesNotOutvoteTheIntactDisk(t *testing.T) {
	t.Parallel()
	s := newStory(t)
	sequencers := s.nodesOf(config.Sequencer)
	s.disconnect(sequencers[:2], sequencers[2:], 1000)
	s.runFor(500)
	older := s.sequencers[1].copyDisk()
	s.cutSequencersFromSettlement(1000)
	s.expect("request alice chains=(quay)", "promise 1,")
	s.expect("request bob chains=(quay)", "promise 2,")
	s.restartFrom(func() {}, older)
	s.disconnect(sequencers[:1], sequencers[1:], 5000)
	s.overrideFirst(2)
	s.expectFirstPromiseToOutliveOverride()
}

// Only one sequencer still knows that the last entry was decided, and the third takes no part in the override.
func TestTheBooksAgreeAfterAnOverrideIfOnlyOneHadDecidedTheLastEntry(t *testing.T) {
	t.Parallel()
	for knowing := range 3 {
		s := newStory(t)
		s.cutSequencersFromSettlement(1000)
		s.expect("request alice chains=(quay)", "promise 1,")
		s.runFor(10)
		for i, sequencer := range s.sequencers {
			if i != knowing {
				sequencer.kill(true)
				sequencer.revive()
			}
		}
		s.isolate(s.sequencers[2].node, 2000)
		s.overrideFirst(2)
		s.expectFirstPromiseToOutliveOverride()
	}
}

func (s story) expectFirstPromiseToOutliveOverride() {
	s.t.Helper()
	s.runFor(4000 + reopening)
	s.expect("request carol chains=(ferrow)", "promise")
	s.expect("verdict alice", "oracle-1: honored\noracle-2: honored")
	s.expectNoViolation()
}

// The backup is from before an override, and only one disk of the log that followed is put back.
func TestDisksFromBeforeAndAfterAnOverrideGiveNoNumberTwice(t *testing.T) {
	t.Parallel()
	s := newStory(t)
	backup := s.backUp()
	s.restartFrom(backup...)
	s.overrideFirst(2)
	s.runFor(reopening)
	first := s.sequenceIn(s.do("request alice chains=(quay)"))
	restoreEnded := s.backUp()[0]
	s.restartFrom(backup...)
	s.runFor(3000)
	s.expect("request bob chains=(quay)", "refused")
	s.overrideFirst(3)
	s.runFor(reopening)
	second := s.sequenceIn(s.do("request carol chains=(quay)"))
	s.restartFrom(restoreEnded, func() {}, func() {})
	s.runFor(5000)
	if third := s.sequenceIn(s.do("request dave chains=(quay)")); second <= first || third != second+1 {
		t.Errorf("the promises have the numbers %d, %d and %d", first, second, third)
	}
	s.expectNoViolation()
}

// A chain keeps what it was told, so a report that an override left standing would stop every later restart.
func TestAnOverrideEndsAChainsFalseReport(t *testing.T) {
	t.Parallel()
	for _, lie := range []any{
		&protocol.Ping{Skipped: 1000},
		&protocol.Ping{Skipped: 1 << 40},
		&protocol.Ping{Skipped: 1 << 62},
		&machine.VerifiedLegs{Legs: &protocol.Legs{Block: 1, Basis: protocol.Basis{Term: 1 << 40}}},
	} {
		s := newStory(t)
		quay := s.chains[1]
		quay.core.Receive(quay.clock(), "sequencer-2", lie)
		s.restartFrom(s.backUp()...)
		s.runFor(3000)
		s.overrideFirst(3)
		s.runFor(reopening)
		if next := s.sequenceIn(s.do("request alice chains=(ferrow)")); next != 1+protocol.MaxUnrecorded {
			t.Errorf("the first promise after the override has number %d", next)
		}
		s.restartFrom(s.backUp()...)
		s.runFor(5000)
		s.expect("request bob chains=(ferrow)", "promise")
	}
}
