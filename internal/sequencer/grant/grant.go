// Package grant decides how much each gateway may have under way at the leader. The rest waits in the gateway, where a light client
// can overtake it, and where a flood is refused. The package reads no clock and does no I/O.
//
// A grant is a rate times a span of time. The rate is the gateway's share of all that the leader answers, so grants follow the
// leader's capacity up and down. The span is then how long a request takes once all grants are used up.
//
//   - While the leader serves what is offered, the span is at least wholeSpan, so that a stall or a burst holds nothing back.
//   - In a flood, it is a little over the gateway's distance, which is the round trip that it would have with no queue.
//
// The queue may stand in any socket, disk or scheduler, so only the gateways can measure it. They report in protocol.Load. Every
// replica hears that, so a successor knows of a flood before it leads. See journal/grants.md.
package grant

import (
	"cmp"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

const (
	// wholeSpan is the least span outside floods. The grant is then at least leastWholeUnits.
	wholeSpan, leastWholeUnits = 300 * time.Millisecond, 4096
	// A span has shortQueue, and half of the mean distance, to spare. A distance counts as at least shortQueue.
	shortQueue = 12 * time.Millisecond
	// backlogSpan is the longest queue that a flood may make. A burst of three times the capacity for 300 ms still fits.
	backlogSpan = 700 * time.Millisecond
	// extraUnits are added to every grant, so that none can dwindle to nothing.
	extraUnits = 128
	// A gateway that is offered less than the busiest may have up to maxWeight times the share of that one.
	maxWeight = 3
)

// A Granter has what one replica knows of the gateways' load. Its zero value knows of none.
type Granter struct {
	gateways []*gateway
	pace     pace
	probe    probe
}

// A gateway has the last report of one gateway, and what follows from its reports.
type gateway struct {
	name    string
	heardAt time.Time
	load    protocol.Load
	// roundTrip is the last that was reported, and leastInProbe the least since the last probe began, or 0.
	roundTrip, leastInProbe time.Duration
	// distance is the round trip that is left without a queue. Any shorter one lowers it at once.
	distance time.Duration
	// offered is its load, and share its part of the leader, both in units a second.
	offered, share float64
	grant          protocol.Grant
}

func (g *Granter) find(name string) *gateway {
	for _, known := range g.gateways {
		if known.name == name {
			return known
		}
	}
	return nil
}

// Hear takes a gateway's report.
func (g *Granter) Hear(now time.Time, name string, load protocol.Load) {
	from := g.find(name)
	if from == nil {
		from = &gateway{name: name, load: load, grant: protocol.Grant{Units: leastWholeUnits}}
		g.gateways = append(g.gateways, from)
	}
	offered := added(from.load.Offered, load.Offered)
	from.offered = average(from.offered, offered, now.Sub(from.heardAt), rateMemory)
	g.pace.offered += offered
	g.pace.answered += added(from.load.Answered, load.Answered)
	from.heardAt, from.load = now, load
	if trip := time.Duration(load.RoundTripUs) * time.Microsecond; trip > 0 {
		from.roundTrip = trip
		from.leastInProbe, from.distance = min(cmp.Or(from.leastInProbe, trip), trip), min(cmp.Or(from.distance, trip), trip)
	}
}

// added returns by how much a count has grown. That of a gateway which has restarted is lower.
func added(before, now uint64) float64 { return float64(now - min(before, now)) }

// For returns a gateway's grant, as the last Review has set it.
func (g *Granter) For(name string) protocol.Grant {
	if known := g.find(name); known != nil {
		return known.grant
	}
	return protocol.Grant{Units: leastWholeUnits}
}

// totals sums up the reports. Its times are means over the gateways' traffic.
type totals struct {
	offered             float64
	roundTrip, distance time.Duration
	isHeld, isRefusing  bool
}

func (t totals) hasQueue() bool { return t.roundTrip > t.distance*9/8+shortQueue }

func (g *Granter) sum() (t totals) {
	for _, from := range g.gateways {
		t.offered += from.offered
		t.isHeld, t.isRefusing = t.isHeld || from.load.IsHeld, t.isRefusing || from.load.IsRefusing
	}
	t.roundTrip = g.mean(func(from *gateway) time.Duration { return from.roundTrip })
	t.distance = g.mean(func(from *gateway) time.Duration { return from.distance })
	return t
}

// mean weighs a time by the traffic of the gateways that have had an answer.
func (g *Granter) mean(timeOf func(*gateway) time.Duration) time.Duration {
	var sum, weights float64
	for _, from := range g.gateways {
		if weight := min(from.offered, from.share) + 1; from.roundTrip > 0 {
			sum, weights = sum+weight*float64(timeOf(from)), weights+weight
		}
	}
	return time.Duration(sum / max(weights, 1))
}

// spanFor returns the span of a flood's grant to a gateway at that distance.
func (g *Granter) spanFor(distance time.Duration, t totals) time.Duration {
	return max(distance, shortQueue) + shortQueue + t.distance/2 + g.pace.slack()
}

// Review sets all grants. The caller runs it before each round of heartbeats.
func (g *Granter) Review(now time.Time, leads bool) {
	t := g.sum()
	if g.pace.measure(now, t, &g.probe) { // In a pause of the leader, silence says nothing about a gateway.
		g.gateways = slices.DeleteFunc(g.gateways, func(from *gateway) bool { return now.Sub(from.heardAt) > memory+t.roundTrip })
	}
	g.measureDistances(now, t, leads)
	g.divide()
	for _, to := range g.gateways {
		units := unitsIn(g.spanFor(to.distance, t), to.share)
		switch {
		case !g.pace.isFlooded:
			units = max(units, unitsIn(wholeSpan+g.pace.pause, to.share), leastWholeUnits)
			if !t.hasQueue() { // The rate of a load that has just begun is known only a round trip later.
				units = max(units, unitsIn(to.distance, to.offered))
			}
		case g.probe.isNarrow:
			units = max(unitsIn(g.probe.spanFor(to.distance)+g.pace.wait(), to.share)-extraUnits, extraUnits/4)
		case to.offered < to.share: // It is not the cause, and makes no queue.
			units *= 2
		case !g.probe.isUnderWay() && g.pace.isStarved(now): // The rate must grow, which takes round trips.
			units = unitsIn(g.spanFor(to.distance, t)+to.distance/2, to.share)
		}
		before := to.grant
		to.grant = protocol.Grant{Units: min(units, protocol.MaxGrantUnits), IsFlooded: g.pace.isFlooded}
		if isRateKnown := now.Sub(g.pace.calmAt) > 2*rateMemory; g.pace.isFlooded && isRateKnown {
			to.grant.BacklogUnits = max(before.BacklogUnits, unitsIn(backlogSpan+to.distance, to.share))
		}
	}
}

// divide shares out the rate. What a gateway leaves of its share goes to the others too.
func (g *Granter) divide() {
	slices.SortStableFunc(g.gateways, func(a, b *gateway) int { return cmp.Compare(a.offered, b.offered) })
	weightOf := func(to *gateway) float64 {
		return min((g.gateways[len(g.gateways)-1].offered+1)/(to.offered+1), maxWeight)
	}
	left, weights := g.pace.rate, 0.0
	for _, to := range g.gateways {
		weights += weightOf(to)
	}
	for _, to := range g.gateways {
		to.share = left * weightOf(to) / weights
		left, weights = left-min(to.share, to.offered), weights-weightOf(to)
	}
}

func unitsIn(span time.Duration, rate float64) uint64 {
	return uint64(max(rate*span.Seconds(), 0)) + extraUnits
}
