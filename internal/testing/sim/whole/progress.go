package whole

import (
	"cmp"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// lossGap is the longest wait for a promise if the only fault is that some nodes are plainly gone (G18).
	lossGap = 500 * time.Millisecond
	// failoverGap is the longest wait while a majority works, and after a majority is back (G17, G22).
	failoverGap = 3 * time.Second
	// reopenLimit is how long chains may stay closed after an override.
	reopenLimit = 45 * time.Second
)

// judgeProgress finds the waits and the broken promises that no fault excuses.
func (w *world) judgeProgress(final *outcome) {
	for _, waited := range w.users.waits {
		w.judgeWait(waited)
	}
	for _, p := range final.promises {
		for _, index := range p.verdict.MissedLegs {
			if leg := p.Legs[index]; !w.mayMiss(p, leg) {
				w.judge.violate(noNeedlessLoss, "promise %d, asked for at %v and held from %v, missed %+v, due at %v",
					p.Sequence, p.request.sent, p.held.got, leg, w.sealOf(leg))
			}
		}
	}
}

func (w *world) isMajority(some nodes, role config.Role) bool {
	return 2*len(some.of(role)) > len(w.of(role))
}

// during returns the incidents from which the network had not settled at some time in a period.
func (w *world) during(from, until moment) []*incident {
	return slices.DeleteFunc(slices.Clone(w.incidents), func(i *incident) bool { return i.began > until || i.settled < from })
}

// victimsOf returns the nodes that any of the incidents hit.
func (w *world) victimsOf(incidents []*incident) nodes {
	return w.nodes.where(func(n *node) bool {
		return slices.ContainsFunc(incidents, func(i *incident) bool { return slices.Contains(i.nodes, n) })
	})
}

// stopsService reports whether the loss of some nodes leaves a user with no claim to be served.
func (w *world) stopsService(victims, needed nodes) bool {
	return w.isMajority(victims, config.Sequencer) || w.isMajority(victims, config.Settlement) ||
		len(needed.without(victims)) < len(needed)
}

// judgeWait takes out of a wait the times in which no service was owed, and checks the longest part that is left.
func (w *world) judgeWait(waited wait) {
	type period struct{ from, until moment }
	outages := []period{{waited.until, waited.until}}
	limit := lossGap
	incidents := w.during(waited.from, waited.until)
	for _, i := range incidents {
		together := w.during(i.began, i.began)
		if len(together) > 1 || len(i.nodes) > 1 || i.harm != lost {
			limit = failoverGap
		}
		if w.stopsService(w.victimsOf(together), waited.needed) || i.harm == misled {
			limit = failoverGap
			until := i.healed
			isTimed := len(together) == 1 && (i.harm == stalled || i.name == kill.name || i.name == powerCut.name)
			if !isTimed || len(i.nodes.of(config.Sequencer)) < len(i.nodes) {
				until = i.settled // No guarantee says how soon, so only settleLimit does.
			}
			outages = append(outages, period{i.began, until})
		}
	}
	slices.SortFunc(outages, func(a, b period) int { return cmp.Compare(a.from, b.from) })
	owedFrom := waited.from
	for _, outage := range outages {
		if gap := outage.from - owedFrom; gap > limit {
			w.judge.violate(service, "a user of %v waited for %v from %v on, during %v; the last error: %v",
				waited.needed, gap, owedFrom, incidents, waited.obstacle)
		}
		owedFrom = max(owedFrom, outage.until)
	}
}

func (w *world) sealOf(leg promise.Leg) moment {
	return time.UnixMilli(w.Genesis.SealMs(w.Genesis.ChainByID(leg.ChainID), leg.BlockNumber)).Sub(w.began)
}

// mayMiss reports whether a guarantee allows a leg to miss its place.
func (w *world) mayMiss(p *judgedPromise, leg promise.Leg) bool {
	chain, seal := w.of(config.ChainRole)[w.Genesis.ChainByID(leg.ChainID)], w.sealOf(leg)
	// A leg that is missed voids its sender's later legs (G3), so a fault counts for as long as a block is open.
	openFor := w.Tuning.Cutoff + time.Duration(w.Genesis.SlotMs)*time.Millisecond
	incidents := slices.DeleteFunc(w.during(p.request.sent-openFor, seal), func(i *incident) bool { return i.harm == paused })
	victims := w.victimsOf(incidents)
	hasHarm := func(harms ...harm) bool {
		return slices.ContainsFunc(incidents, func(i *incident) bool {
			return slices.Contains(harms, i.harm) && len(i.nodes.of(config.Sequencer)) > 0
		})
	}
	switch {
	case slices.Contains(victims, chain): // G26
		return true
	case hasHarm(misled): // G29
		return true
	case !w.isMajority(victims, config.Sequencer): // G18, G21, G28
		return false
	case hasHarm(impaired) || slices.ContainsFunc(incidents, func(i *incident) bool { return i.name == "isolation" }):
		return true // The chain may have been out of every sequencer's reach (G22, G26).
	}
	// A stall breaks nothing (G19), and a death only what no user held (G22).
	wasHeldInTime := p.held.Receipt != nil && p.held.got < seal-w.Tuning.LagLimit
	return hasHarm(lost, ruined) && !wasHeldInTime
}
