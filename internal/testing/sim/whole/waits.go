package whole

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

const (
	// lossGap is the longest wait for a promise if the only fault is that some nodes are plainly gone (G18).
	lossGap = 500 * time.Millisecond
	// failoverGap is the longest wait while a majority works, and after a majority is back (G17, G22).
	failoverGap = 3 * time.Second
	// nonceWait is how long a wallet's transaction waits for the nonces before its own.
	nonceWait = 3 * time.Second
	// reopenLimit is how long chains may stay closed after an override.
	reopenLimit = 45 * time.Second
)

type period struct{ from, until moment }

// judgeWaits finds the waits, refusals and failed look-ups that no fault explains.
func (w *world) judgeWaits(final *outcome) {
	w.judgeGaps()
	suspects := []knownBug{slowAfterSettling, senderInDoubt, slowNonceCheck, walletIsNotTold}
	for _, waited := range w.users.waits {
		w.judge.explain(service, suspects, func(allowed []knownBug) error { return w.checkWait(waited, final, allowed) })
		for _, a := range waited.attempts {
			if a.isObstacle && w.wasCalm(a.period) {
				w.judge.violate(service, "at %v, long after any fault, a user got: %v", a.from, a.err)
			}
		}
	}
	for _, a := range w.readers.failures {
		// A node that is away may have a block that its twin has pruned.
		needsStandby := w.prunes && a.server.ChainName() == w.Genesis.Chains[0].Name && refusalIn(a.err).Reason == "unavailable"
		lacksStandby := func(p period) bool { return p.from <= a.until && a.from <= p.until+failoverGap }
		if w.wasCalm(a.period) && !(needsStandby && slices.ContainsFunc(w.replacements, lacksStandby)) {
			w.judge.violate(service, "at %v, long after any fault, a look-up at %s got: %v", a.from, a.server, a.err)
		}
	}
}

// wasCalm reports whether every block that a fault could have touched was final before a period.
func (w *world) wasCalm(p period) bool {
	return !slices.ContainsFunc(w.incidents, func(i *incident) bool {
		return i.began <= p.until && p.from <= w.finalBy(i.settled+failoverGap)
	})
}

// isOutage reports whether an incident, with those that lasted when it began, leaves a user with no claim to be served.
func (w *world) isOutage(i *incident, waited wait) bool {
	together := w.during(i.began, i.began)
	return w.hitMajority(together, config.Sequencer) || w.hitMajority(together, config.Settlement) ||
		len(waited.needed.without(w.victimsOf(together))) < len(waited.needed) || i.harm == misled
}

// checkWait takes out of a wait the times in which no service was owed, and checks the longest part that is left.
func (w *world) checkWait(waited wait, final *outcome, allowed []knownBug) error {
	limit, outages := w.termsOf(waited, final)
	for _, bug := range allowed {
		longer, more := w.allowanceFor(bug, waited, final)
		limit, outages = max(limit, longer), append(outages, more...)
	}
	outages = append(outages, period{waited.until, waited.until})
	slices.SortFunc(outages, func(a, b period) int { return cmp.Compare(a.from, b.from) })
	owedFrom := waited.from
	for _, outage := range outages {
		if gap := min(outage.from, waited.until) - owedFrom; gap > limit {
			return fmt.Errorf("a user of %v waited for %v from %v on, during %v; the last attempts: %v; the last error: %v",
				waited.needed, gap, owedFrom, w.during(waited.from, waited.until),
				waited.attempts[max(0, len(waited.attempts)-5):], waited.obstacle)
		}
		owedFrom = max(owedFrom, outage.until)
	}
	return nil
}

// termsOf returns what the guarantees say of a wait: how long it may be, and when no service is owed.
func (w *world) termsOf(waited wait, final *outcome) (limit time.Duration, outages []period) {
	limit = lossGap
	for _, i := range w.during(waited.from, waited.until) {
		together := w.during(i.began, i.began)
		if len(together) > 1 || len(i.nodes) > 1 || i.harm != lost {
			limit = failoverGap
		}
		if !w.isOutage(i, waited) {
			continue
		}
		limit = failoverGap
		until := i.healed
		isTimed := len(together) == 1 && (i.harm == stalled || i.name == kill.name || i.name == powerCut.name)
		if !isTimed || len(i.nodes.of(config.Sequencer)) < len(i.nodes) {
			until = i.settled // No guarantee says how soon, so only settleLimit does.
		}
		for _, a := range waited.attempts {
			if a.from <= i.healed && slices.Contains(i.nodes, a.server) && refusalIn(a.err).Reason == "" {
				until = max(until, a.until) // A user cannot tell that the gateway has vanished under a call.
			}
		}
		outages = append(outages, period{i.began, until})
	}
	// After a missed leg, its sender is refused until that block is final (G13).
	for _, p := range final.promises {
		for _, index := range p.verdict.MissedLegs {
			if p.request.sender == waited.request.sender && p.request.sent < waited.until {
				outages = append(outages, period{p.request.sent, w.finalBy(w.sealOf(p.Legs[index]))})
			}
		}
	}
	return limit, outages
}
