package sim

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// playFailovers injects three faults into the sequencers, and lets the network recover after each. With five
// sequencers, two may die at once.
func (w *world) playFailovers() {
	for range 3 {
		w.runFor(between(w.planRand, 200, 800))
		if len(w.sequencers) == 5 && chance(w.planRand, 30) {
			w.inject(oneOf(w.planRand, singleFaults[:2]), config.Sequencer)
			w.inject(oneOf(w.planRand, singleFaults[:2]), config.Sequencer)
		} else {
			w.inject(oneOf(w.planRand, singleFaults), config.Sequencer)
		}
		w.await(w.unhealthy)
	}
}

// playStorm injects overlapping faults for a time. It draws them from a random subset of allFaults, so that each
// combination of faults is common in some runs. It adds alwaysIncluded to that subset.
func (w *world) playStorm(lasts millis, harmDisks bool, alwaysIncluded ...fault) {
	share := 15 + w.planRand.IntN(70)
	gap := oneOf(w.planRand, []millis{300, 800, 1600})
	var faults []fault
	for len(faults) == 0 {
		faults = slices.DeleteFunc(slices.Clone(allFaults), func(f fault) bool {
			forbidden := f.harms && !harmDisks
			return !chance(w.planRand, share) || forbidden
		})
	}
	faults = append(faults, alwaysIncluded...)
	for end := w.now + lasts; w.now < end; {
		w.runFor(between(w.planRand, 0, gap))
		f := oneOf(w.planRand, faults)
		w.inject(f, oneOf(w.planRand, f.roles))
	}
}

// playDisaster loses a majority of the sequencers' disks, and ends once the operator's override is in the book.
func (w *world) playDisaster() {
	w.await(w.unhealthy)
	w.runFor(between(w.planRand, 100, 1000))
	order := slices.Clone(w.sequencers)
	w.planRand.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	survivors, lost := order[:len(order)/2], order[len(order)/2:]
	if chance(w.planRand, 30) {
		w.loseWitnessed(order)
	} else {
		w.loseAbruptly(survivors, lost)
	}
	hasOverride := func(s *sequencerNode) bool { return s.running() && s.core.Book().Fence > 0 }
	w.await(func() string {
		if slices.ContainsFunc(w.sequencers, hasOverride) {
			return ""
		}
		return "the override is in no book"
	})
	w.judge.overriddenAt = w.now
}

// loseWitnessed harms every sequencer's disk once settlement knows every promise. The operator overrides late, so the
// sequencers must notice the loss and wait by themselves.
func (w *world) loseWitnessed(all []*sequencerNode) {
	w.clients.active = false
	w.runFor(maxExtraDelay)
	w.await(w.unrecorded)
	w.runFor(maxExtraDelay)
	w.note("disaster: witnessed")
	for _, s := range all {
		w.outage(s.node, false, between(w.planRand, 1, 300))
		w.harm(s.node)
	}
	w.judge.forgetLog()
	w.clients.active = true
	w.runFor(between(w.planRand, 500, 2500))
	w.override(all...)
}

// loseAbruptly harms the disks of the lost sequencers under load. A survivor may be stale. It may keep running,
// restart, or be away until the override is done.
func (w *world) loseAbruptly(survivors, lost []*sequencerNode) {
	const away = 3000
	behind := between(w.planRand, 1, 800)
	for _, s := range survivors {
		if chance(w.planRand, 50) {
			w.isolate(s.node, behind)
		}
	}
	w.runFor(behind)
	w.note("disaster: abrupt")
	w.hasLostUnwitnessed = true
	for _, s := range lost {
		w.outage(s.node, chance(w.planRand, 50), between(w.planRand, 1, 300))
		w.harm(s.node)
	}
	w.judge.noteUnseenEnd(survivors)
	reached := slices.Clone(lost)
	for _, s := range survivors {
		fate := oneOf(w.planRand, []string{"goes on", "restarts", "is down", "is cut off"})
		w.note("a survivor "+fate, "node", s.Name)
		switch fate {
		case "goes on":
			reached = append(reached, s)
		case "restarts":
			reached = append(reached, s)
			w.outage(s.node, true, between(w.planRand, 1, 300))
		case "is down":
			w.outage(s.node, false, away)
		case "is cut off":
			w.isolate(s.node, away)
		}
	}
	w.runFor(301) // The outages end.
	w.override(reached...)
}
