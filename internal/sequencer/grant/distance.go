package grant

import (
	"cmp"
	"time"
)

// probeInterval is the least time between two probes, unless the distances seem to have changed.
const probeInterval = time.Second

// A probe measures the distances in a flood, where every round trip includes a queue. For one round trip, all gateways get so
// little that the queue empties. That costs the leader about half of a distance of work.
type probe struct {
	// The next probe begins at nextAt, and the last one makes the grants narrow until narrowUntil. Its frames are back by endAt, which is
	// zero from then on.
	nextAt, narrowUntil, endAt time.Time
	// before is the mean distance with which it began, and expected is the round trip that the grants then made room for.
	before, expected time.Duration
	// onTimeAt is when the round trips were last about what the grants make room for.
	onTimeAt time.Time
}

// measureDistances reports whether the grants are to be narrow now.
func (g *Granter) measureDistances(now time.Time, t totals) bool {
	p := &g.probe
	expected := g.spanFor(t.distance, t) + workOf(float64(extraUnits*len(g.gateways)), g.pace.rate)
	if isLate := t.roundTrip > expected*5/4; !isLate || !p.endAt.IsZero() {
		p.onTimeAt = now
	}
	staysLate := now.Sub(p.onTimeAt) > t.roundTrip // Even frames that left after the first late answer are, so it is no stall.
	hasLittleToGain := t.distance <= shortQueue && floodFactor*g.pace.rate > g.pace.bestRate
	isDue := now.After(p.nextAt) && (!hasLittleToGain || now.Sub(p.nextAt) > 8*probeInterval)
	switch {
	case !g.pace.isFlooded:
		*p = probe{nextAt: now.Add(probeInterval), onTimeAt: p.onTimeAt}
		for _, from := range g.gateways {
			if t.offered <= g.pace.rate { // No queue grows. One may stand, so this must not widen a whole grant.
				from.distance = max(from.distance, min(from.roundTrip, wholeSpan/2))
			}
		}
	case p.endAt.IsZero() && (isDue || staysLate):
		*p = probe{before: t.distance, expected: expected, narrowUntil: now.Add(t.roundTrip), endAt: now.Add(2*t.roundTrip + 4*shortQueue)}
		for _, from := range g.gateways {
			from.leastInProbe = 0
		}
	case !p.endAt.IsZero() && now.After(p.endAt):
		g.endProbe(now, t)
	}
	return now.Before(p.narrowUntil)
}

func (g *Granter) endProbe(now time.Time, t totals) {
	for _, from := range g.gateways {
		from.distance = cmp.Or(from.leastInProbe, from.distance)
	}
	p, found := &g.probe, g.sum().distance
	p.nextAt, p.endAt = now.Add(probeInterval+4*t.roundTrip), time.Time{}
	switch {
	case found > p.expected-g.pace.pause: // The grants were too small for that distance, and have held the rate down.
		g.pace.rate = g.pace.bestRate
	case max(found, shortQueue) < p.before*3/4: // The queue may not have emptied yet.
		p.nextAt = now
	}
}
