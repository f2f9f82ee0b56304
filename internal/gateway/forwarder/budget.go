package forwarder

import (
	"cmp"
	"math"
	"time"
)

// unitBytes is how many bytes of a request count as one unit of work. Its client sent twice as many, in hex, which is
// one unit of the rate limits.
const unitBytes = 512

// Units returns the work that a request of that size counts as.
func Units(bytes int) int64 { return int64(max(1, bytes/unitBytes)) }

const (
	// minTargetRoundTrip is the round trip up to which a budget is never reduced, however near the leader is.
	minTargetRoundTrip = 80 * time.Millisecond
	// maxQueueing is the most that a target adds to a short base round trip.
	maxQueueing = 150 * time.Millisecond
	// ampleBudget is the least budget, in units, except while probes are being made. minBudget is the least of all.
	ampleBudget, minBudget = 4096, 256
	// quietUnits is so little work in flight that it makes no queue at the leader.
	quietUnits = 64
	// A probe costs about one base round trip of the leader's time, so the interval between probes is roundTripsPerProbe
	// of those, within these bounds.
	minProbeInterval, maxProbeInterval = 500 * time.Millisecond, 4 * time.Second
	roundTripsPerProbe                 = 48
)

// A probeState says how far a probe has come. Only quietUnits may be in flight during a probe.
type probeState int

const (
	notProbing probeState = iota
	// draining lasts until a frame of the probe is answered. The leader's queue is then gone, for all gateways at once.
	draining
	// measuring lasts until one more frame is answered, which has met no queue.
	measuring
)

// A budget is how many units a gateway should have under way at the leader: as many as the leader answers in a few times
// the base round trip, which is the round trip without a queue. More would not be answered sooner. They would only wait at
// the leader, where no request can overtake a flood.
//
// While the budget is used up, there is always a queue, and the base round trip cannot be seen. A probe then lets the
// queue drain for a moment, as TCP's BBR does. Gateways probe at the same times of their clocks, so that none takes
// another's queue for distance. If the clocks differ, budgets grow, which costs only latency. See journal/standing-queue.md.
type budget struct {
	units int64
	base  time.Duration
	// steadyBase is the shorter base of the last two probes. One probe that meets a stall does not put off the next.
	steadyBase time.Duration
	// shortest is the shortest round trip so far. It is much the same at all gateways, whatever their probes have met.
	shortest time.Duration
	// These are when the budget was last looked at, seemed to meet a queue, and had nothing in flight.
	checkedAt, congestedAt, idleAt time.Time
	// probe has had its value since probeChangedAt.
	probe          probeState
	probeChangedAt time.Time
	// firstOfProbe is the round trip that ended the state draining.
	firstOfProbe time.Duration
}

// target returns the round trip that the budget aims at. A busy pipeline with uneven links needs several base round trips
// of work to stay full. If the base is long, most of it is distance or a slow fsync, and two are enough.
func (b *budget) target() time.Duration {
	return max(minTargetRoundTrip, min(5*b.base, b.base+maxQueueing), 2*b.base)
}

// observe adapts the budget to an answer. Its frame had that many units, and was sent behind others that were in flight.
func (b *budget) observe(sent, now time.Time, unitsAhead, units int64) {
	roundTrip := max(now.Sub(sent), time.Microsecond)
	b.base, b.shortest = min(b.base, roundTrip), min(cmp.Or(b.shortest, roundTrip), roundTrip)
	if b.probe != notProbing && !sent.Before(b.probeChangedAt) {
		b.advanceProbe(now, roundTrip)
		return
	}
	// A budget may have grown so large that a long queue at the leader does not use it up.
	if unitsAhead+units > ampleBudget && roundTrip > max(minTargetRoundTrip, b.shortest*2) {
		b.congestedAt, b.units = now, min(b.units, 2*(unitsAhead+units))
	}
	// The leader has answered all that was in flight within the round trip, so it can answer this much within the target.
	inTarget := (unitsAhead + units) * int64(b.target()) / int64(roundTrip)
	// Each frame makes only its own part of the change, so the budget follows the mean round trip and not the extremes.
	change := units*int64(b.target())/int64(roundTrip) - units
	// Every gateway also adds the same amount in each round trip, so that their shares of the leader become equal.
	change += minBudget * units / (unitsAhead + units)
	switch {
	case now.Sub(b.probeChangedAt) > 2*b.probeInterval()+8*b.base:
		// Without a recent probe, a long round trip may as well be a stall or a slow disk, where less would not help.
		b.units = max(b.units, inTarget, ampleBudget)
	case roundTrip <= b.target():
		b.units = max(b.units, min(b.units+change, inTarget+minBudget))
	case b.probe == notProbing || b.base > 0: // The first probe may yet show that the round trip is distance.
		b.units = max(b.units+change, minBudget)
	}
}

// advanceProbe takes the round trip of a frame that was sent in the probe's present state.
func (b *budget) advanceProbe(now time.Time, roundTrip time.Duration) {
	b.probeChangedAt = now
	if b.probe == draining && 4*roundTrip > minTargetRoundTrip {
		b.probe, b.firstOfProbe = measuring, roundTrip
		return
	}
	if b.probe == measuring {
		roundTrip = min(roundTrip, b.firstOfProbe)
	}
	targetBefore := b.target()
	b.probe, b.base, b.steadyBase = notProbing, roundTrip, min(b.base, roundTrip)
	b.units = max(b.units*int64(min(b.target(), 2*targetBefore))/int64(targetBefore), minBudget)
}

// probeInterval is minProbeInterval times a power of two, so that gateways with other intervals still probe together.
func (b *budget) probeInterval() time.Duration {
	interval := minProbeInterval
	for interval < min(roundTripsPerProbe*b.shortest, maxProbeInterval) {
		interval *= 2
	}
	return interval
}

// limit returns how many units may be under way now.
func (b *budget) limit(now time.Time) int64 {
	isProbeDue := b.checkedAt.Before(now.Truncate(b.probeInterval())) && now.Sub(b.probeChangedAt) > 8*b.steadyBase
	if b.probe == notProbing && isProbeDue && now.Sub(b.congestedAt) < b.target() {
		b.probe, b.probeChangedAt = draining, now
	}
	b.checkedAt = now
	if b.probe != notProbing {
		return quietUnits
	}
	return b.units
}

// Room returns how many more units the caller should submit now. It should keep the rest in a queue of its own, because
// nothing can overtake a request that has been submitted. There is no limit while no leader answers, so that requests
// are ready for the next one.
func (f *Forwarder[T]) Room(now time.Time) int64 {
	if len(f.inFlight)+len(f.toResend) == 0 {
		f.budget.idleAt = now
	}
	if f.leader == "" || min(now.Sub(f.answeredAt), now.Sub(f.budget.idleAt)) >= leaderTimeout {
		return math.MaxInt32
	}
	room := f.budget.limit(now) - f.unitsInFlight()
	for _, queue := range [][]request[T]{f.toResend, f.unsent} {
		for i := 0; i < len(queue) && room > 0; i++ {
			room -= Units(len(queue[i].data))
		}
	}
	if room <= 0 {
		f.budget.congestedAt = now
	}
	return max(room, 0)
}

func (f *Forwarder[T]) unitsInFlight() (units int64) {
	for i := range f.inFlight {
		units += f.inFlight[i].units
	}
	return units
}
