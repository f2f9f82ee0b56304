package sim

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

func (w *world) playFailovers() {
	for range 3 {
		w.runFor(between(w.plot, 200, 800))
		if len(w.sequencers) == 5 && chance(w.plot, 30) {
			w.inject(oneOf(w.plot, singleFaults[:2]), config.Sequencer)
			w.inject(oneOf(w.plot, singleFaults[:2]), config.Sequencer)
		} else {
			w.inject(oneOf(w.plot, singleFaults), config.Sequencer)
		}
		w.await(w.unhealthy)
	}
}

// playStorm draws from only some of the faults, so that each combination gets runs in which it is common. It adds
// the favorites to every such choice.
func (w *world) playStorm(lasts millis, harmDisks bool, favorites ...fault) {
	share, gap := 15+w.plot.IntN(70), oneOf(w.plot, []millis{300, 800, 1600})
	var faults []fault
	for len(faults) == 0 {
		faults = slices.DeleteFunc(slices.Clone(allFaults), func(f fault) bool { return !chance(w.plot, share) || f.harms && !harmDisks })
	}
	faults = append(faults, favorites...)
	for end := w.now + lasts; w.now < end; {
		w.runFor(between(w.plot, 0, gap))
		f := oneOf(w.plot, faults)
		w.inject(f, oneOf(w.plot, f.roles))
	}
}

// playDisaster loses a majority of the sequencers' disks, and ends once the operator's override is in the book.
func (w *world) playDisaster() {
	w.await(w.unhealthy)
	w.runFor(between(w.plot, 100, 1000))
	order := slices.Clone(w.sequencers)
	w.plot.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	survivors, lost := order[:len(order)/2], order[len(order)/2:]
	if w.judge.disasterAt = w.now; chance(w.plot, 30) {
		w.loseWitnessed(order)
	} else {
		w.loseAbruptly(survivors, lost)
	}
	w.await(func() string {
		if slices.ContainsFunc(w.sequencers, func(s *sequencerNode) bool { return s.running() && s.core.Book().NextSequence > 1<<32 }) {
			return ""
		}
		return "the override is in no book"
	})
	w.judge.overriddenAt = w.now
}

// loseWitnessed loses every disk once settlement knows every promise. The operator comes late.
func (w *world) loseWitnessed(all []*sequencerNode) {
	w.clients.active = false
	w.runFor(maxDetour)
	w.await(w.unrecorded)
	w.runFor(maxDetour)
	w.note("disaster: witnessed")
	for _, s := range all {
		w.outage(s.node, false, between(w.plot, 1, 300))
		w.harm(s.node)
	}
	w.judge.forgetLog()
	w.clients.active = true
	w.runFor(between(w.plot, 500, 2500))
	for _, s := range all {
		s.after(1, s.override)
	}
}

// loseAbruptly strikes under load. A survivor may be stale; it may go on, restart, or be away until the override is done.
func (w *world) loseAbruptly(survivors, lost []*sequencerNode) {
	const away = 3000
	behind := between(w.plot, 1, 800)
	for _, s := range survivors {
		if chance(w.plot, 50) {
			w.isolate(s.node, behind)
		}
	}
	w.runFor(behind)
	w.note("disaster: abrupt")
	for _, s := range lost {
		s.overriding = true
		w.outage(s.node, chance(w.plot, 50), between(w.plot, 1, 300))
		w.harm(s.node)
	}
	for _, s := range survivors {
		fate := oneOf(w.plot, []string{"goes on", "restarts", "is down", "is cut off"})
		switch w.note("a survivor "+fate, "node", s.Name); fate {
		case "goes on":
			s.override()
		case "restarts":
			s.overriding = true
			w.outage(s.node, true, between(w.plot, 1, 300))
		case "is down":
			w.outage(s.node, false, away)
		case "is cut off":
			w.isolate(s.node, away)
		}
	}
}
