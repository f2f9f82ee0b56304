package sim

import (
	"slices"
	"testing"
)

func TestAPauseExcusesNoPromiseThatWasStillUndecided(t *testing.T) {
	for seed := range uint64(1000) { // About one seed in thirty has such a pause.
		w := newWorldOf([]scenario{allPaused}, seed, nil)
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
