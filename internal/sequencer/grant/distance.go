package grant

import (
	"cmp"
	"time"
)

// probeInterval is the least time between two probes, unless the distances seem to have changed.
const probeInterval = 1500 * time.Millisecond

// A probe measures the distances in a flood, where every round trip includes a queue. For one round trip, all gateways get so
// little that the queue empties. In a second one, the frames of that time come back. That costs the leader a third of a distance of work.
type probe struct {
	// beganAt is when the present probe began, or zero, and nextAt is when the next one is due.
	beganAt, nextAt time.Time
	isNarrow        bool
	// isRoutine says that the last probe has found about the distances that it began with.
	isRoutine bool
	// before is from when it began, and wasLate says that the round trips had stayed longer than the grants explain.
	before  totals
	wasLate bool
	// onTimeAt is when the round trips were last about what the grants make room for.
	onTimeAt time.Time
}

func (p *probe) isUnderWay() bool { return !p.beganAt.IsZero() }

// spanFor returns the span of a narrow grant.
func (p *probe) spanFor(distance time.Duration) time.Duration {
	if p.isRoutine {
		return max(distance, shortQueue) * 3 / 4
	}
	return max(distance, shortQueue) / 2
}

// measureDistances begins and ends the probes.
func (g *Granter) measureDistances(now time.Time, t totals, leads bool) {
	p := &g.probe
	expected := g.spanFor(t.distance, t) + workOf(float64(extraUnits*len(g.gateways)), g.pace.rate)
	isLate := t.roundTrip > expected*5/4
	if !isLate || p.isUnderWay() {
		p.onTimeAt = now
	}
	staysLate := now.Sub(p.onTimeAt) > t.roundTrip // Even frames that left after the first late answer are, so it is no stall.
	switch {
	case !g.pace.isFlooded:
		*p = probe{nextAt: now.Add(3 * rateMemory), onTimeAt: p.onTimeAt} // Until the rate is known, a narrow grant would be too narrow.
		for _, from := range g.gateways {
			switch {
			case g.pace.pause > wholeSpan/2: // The distance may have grown by that pause. If not, the next round trips show it.
				from.distance = from.roundTrip
			case t.offered <= g.pace.rate && !t.isHeld: // No queue grows. One may stand, so this must not widen a whole grant.
				from.distance = max(from.distance, min(from.roundTrip, wholeSpan/2))
			}
		}
	case !leads: // Nobody heeds its grants.
		*p = probe{nextAt: now.Add(probeInterval), isRoutine: true, onTimeAt: now}
	case p.isUnderWay():
		p.isNarrow = p.isNarrow && now.Sub(p.beganAt) < t.roundTrip+shortQueue/2 // The next heartbeat ends it.
		if now.Sub(p.beganAt) > 2*t.roundTrip+6*shortQueue {
			g.endProbe(now)
		}
	case t.roundTrip <= shortQueue: // The queue has emptied by itself.
		p.nextAt, p.isRoutine = now.Add(probeInterval), true
	case (now.After(p.nextAt) || staysLate) && t.offered > g.pace.meanRate: // Otherwise the flood is about to end.
		*p = probe{beganAt: now, isNarrow: true, isRoutine: p.isRoutine, before: t, wasLate: staysLate, onTimeAt: now}
		for _, from := range g.gateways {
			from.leastInProbe = 0
		}
	}
}

// endProbe takes what the probe has found. A longer distance may be only a stall, or a large request, so it is believed only in
// part, unless the round trips had been late, or the probe has hardly shortened them.
func (g *Granter) endProbe(now time.Time) {
	p := &g.probe
	wasTooNarrow := g.mean(func(from *gateway) time.Duration { return cmp.Or(from.leastInProbe, from.distance) }) > p.before.roundTrip*4/5
	for _, from := range g.gateways {
		if rise := max(from.leastInProbe-from.distance, 0); wasTooNarrow || p.wasLate {
			from.distance += rise
		} else {
			from.distance += rise / 3
		}
	}
	t := g.sum()
	hasFallen := max(t.distance, shortQueue) < p.before.distance*7/8 // The queue may not have emptied yet.
	p.beganAt, p.nextAt, p.isRoutine = time.Time{}, now, !hasFallen
	if p.isRoutine {
		p.nextAt = now.Add(probeInterval + 4*t.roundTrip)
	}
	if wasTooNarrow && t.distance > p.before.distance*5/4+shortQueue { // The grants have held the rate down.
		g.pace.rate = max(g.pace.rate, g.pace.bestRate)
	}
}
