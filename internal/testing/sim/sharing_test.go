package sim

import (
	"io"
	"slices"
	"testing"
)

// TestSharedWork plays the scenarios of TestSeeds and TestStalls with followers that deliver and check.
// Guarantees: G18.
func TestSharedWork(t *testing.T) {
	playSeeds(t, func(seed uint64, logOutput io.Writer) Result {
		w := newWorldOf(append([]scenario{failovers, failovers, storm, storm, storm, disaster}, stallScenarios...), seed, logOutput)
		w.Tuning.ShareMiBPerSecond = alwaysShare
		return w.play()
	})
}

func TestAPauseExcusesNoPromiseThatWasStillUndecided(t *testing.T) {
	for seed := range uint64(50) {
		w := newWorldOf([]scenario{allPaused}, seed, nil)
		w.Tuning.ShareMiBPerSecond = alwaysShare
		report(t, seed, w.play())
		for _, pause := range w.judge.pauses {
			undecided := w.judge.bySequence[pause.next]
			wasInFlight := func(r *request) bool { return r.ID == undecided.RequestID && r.began <= pause.at }
			if undecided == nil || !slices.ContainsFunc(w.clients.requests, wasInFlight) {
				continue
			}
			undecided.missed = 1
			if w.judge.checkBreakAllowed(undecided); len(w.violations) == 0 {
				t.Errorf("in seed %d, promise %d may break", seed, pause.next)
			}
			return
		}
	}
	t.Fatal("no pause found a request in flight")
}
