package sim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

// playAtTheWorstInstant plays a seed in which no promise may break. Its one fault comes inside a leader's Flush, when
// the leader has checked the time and decided an entry, and is about to write legs to a socket. The seeds of TestStalls
// cannot reach that instant, because their faults come between two calls.
func playAtTheWorstInstant(t *testing.T, seed uint64, fault func(*world)) []Violation {
	w := newWorldOf([]scenario{allPaused}, seed, nil)
	w.skipInterruptions = true
	struck := false
	for _, s := range w.sequencers {
		s.filterMessage = func(message any) any {
			legs, areLegs := message.(*protocol.Legs)
			if !areLegs || !legs.Leading || struck || w.judge.newestServed == 0 {
				return message
			}
			struck = true
			fault(w)
			return nil // The chain pulls the legs once a sequencer runs again.
		}
	}
	violations := w.play().Violations
	if !struck {
		t.Fatalf("seed %d sent no legs", seed)
	}
	// The scenario does not know of the fault, and expects receipts even while it lasts.
	return slices.DeleteFunc(violations, func(v Violation) bool { return v.Rule == Resumes })
}

// breakByPausingSequencers stops all sequencers inside a decision until the block has sealed, and returns the promise
// that breaks. No design avoids that; see journal/permits.md.
func breakByPausingSequencers(t *testing.T, seed uint64) error {
	violations := playAtTheWorstInstant(t, seed, func(w *world) {
		for _, n := range w.nodesOf(config.Sequencer) {
			w.pause(n, 4000)
		}
	})
	if i := slices.IndexFunc(violations, func(v Violation) bool { return v.Rule == HarmlessStall }); i >= 0 {
		return fmt.Errorf("%s", violations[i].Detail)
	}
	return nil
}

func TestAPauseOfAllSequencersInsideADecision(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, 18, func() error { return breakByPausingSequencers(t, 0) })
}

// A sequencer measures time by the longer of its two clocks, so to it a suspension is a pause.
func TestASuspensionOfOnlyTheSequencersInsideADecision(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, 32, func() error { return breakByPausingSequencers(t, 1) })
}

// A chain that was paused too waits for the legs of its overdue blocks.
func TestAPauseOfEveryNodeInsideADecisionBreaksNoPromise(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		violations := playAtTheWorstInstant(t, seed, func(w *world) {
			for _, n := range w.nodes {
				w.pause(n, 5000)
			}
		})
		report(t, seed, Result{Violations: violations})
	}
}

// A chain whose clock jumps finds its seals overdue, and waits for their legs.
func TestAJumpOfTheChainsClocksInsideADecisionBreaksNoPromise(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		violations := playAtTheWorstInstant(t, seed, func(w *world) {
			for _, c := range w.chains {
				c.skew += 1500
			}
		})
		report(t, seed, Result{Violations: violations})
	}
}

// A restarted replica has forgotten its permits, so the entries in flight must keep their blocks.
func TestTheDeathOfAllSequencersBreaksPromisesInFlight(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, 19, func() error {
		for seed := range uint64(20) {
			result := newWorldOf([]scenario{allKilled}, seed, nil).play()
			if broken := result.Counts["broken, in flight and unsigned at a death"]; broken > 0 {
				return fmt.Errorf("seed %d made %d promises for blocks that had sealed", seed, broken)
			}
		}
		return nil
	})
}
