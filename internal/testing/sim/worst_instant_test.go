package sim

import (
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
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

// The pause lasts until long after the block is due. A sequencer measures time by the longer of its two clocks, so to it
// a suspension of its machine is such a pause too.
// Guarantees: G19.
func TestAPauseOfAllSequencersInsideADecisionBreaksNoPromise(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		violations := playAtTheWorstInstant(t, seed, func(w *world) {
			for _, n := range w.nodesOf(config.Sequencer) {
				w.pause(n, 3500)
			}
		})
		report(t, seed, Result{Violations: violations})
	}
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

// A restarted replica has forgotten its permits, so the entries in flight keep their blocks, which must wait for them.
func TestTheDeathOfAllSequencersInsideADecisionBreaksNoPromise(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		violations := playAtTheWorstInstant(t, seed, func(w *world) {
			for _, n := range w.nodesOf(config.Sequencer) {
				w.pause(n, 10)
				w.chains[0].after(1, func() { w.outage(n, true, 3000) })
			}
		})
		report(t, seed, Result{Violations: violations})
	}
}
