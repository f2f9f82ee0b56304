package forwarder

import (
	"math"
	"time"
)

// unitBytes is how many bytes of a request count as one unit of work. Its client sent twice as many, in hex, which is
// one unit of the rate limits.
const unitBytes = 512

// Units returns the work that a request of that size counts as.
func Units(bytes int) int64 { return int64(max(1, bytes/unitBytes)) }

const (
	// A whole budget is what the leader answers in wholeSpan, within the bounds minWholeBudget and maxWholeBudget. One that
	// is cut is what the leader answers in cutSpan, or in two usual round trips.
	wholeSpan, cutSpan             = 300 * time.Millisecond, 30 * time.Millisecond
	minWholeBudget, maxWholeBudget = 4096, 16384
	// extraUnits are added to every budget, so that the gateways' shares of the leader become equal.
	extraUnits = 192
	// reviewInterval is the least time between two changes of a budget, and rateMemory is how long its rates remember.
	reviewInterval, rateMemory = 100 * time.Millisecond, 200 * time.Millisecond
	// A load is a flood if more than one unit is refused for every answeredPerRefused that are answered.
	answeredPerRefused = 3
	// A cut is eased while the leader answers less than keptShare of what it did before.
	keptShare = 0.9
	// settlingTime is how long a change of state takes to show, at all gateways.
	settlingTime = 700 * time.Millisecond
	// After maxCutTime the budget is whole for a moment, in case the leader has become able to serve everything.
	maxCutTime = 30 * time.Second
	// A cut is futile if the round trip stays above shortRoundTrip, because of slow disks or another gateway's queue. The next
	// one then waits for a multiple of retryInterval on the clock, so that the gateways try together.
	shortRoundTrip, retryInterval = wholeSpan / 2, 16 * time.Second
)

// A budget is how many units a gateway may have under way at the leader. The rest waits in the gateway, where a light
// client can overtake it.
//
// A long round trip is no reason to cut the budget. A busy leader needs more under way, and not less, because it then works
// in larger batches. Only a flood cuts it, and a flood is more than the whole budget would serve, even if the cut costs all
// that it may. So a cut cannot cause the refusals that keep it in force. See journal/budget.md.
type budget struct {
	units int64
	isCut bool
	cutAt time.Time
	// shortAt is when the cut began, or last had a short round trip. nextCutAt is the earliest time for another.
	shortAt, nextCutAt time.Time
	// answerRate and refusalRate are in units a second. So is capacity, which is what was answered just before the cut.
	answerRate, refusalRate, capacity float64
	// usualRoundTrip is that of the load which was served before refusals began.
	usualRoundTrip time.Duration

	// The other fields count from reviewedAt on. waited sums the round trips of the units that were answered.
	reviewedAt        time.Time
	answered, refused int64
	waited            time.Duration
}

// observe is given the answer to a frame of that many units, which was sent behind others that were in flight.
func (b *budget) observe(sent, now time.Time, unitsAhead, units int64) {
	roundTrip := max(now.Sub(sent), time.Microsecond)
	if b.answered == 0 && sent.After(b.reviewedAt) { // An idle time says nothing about the leader.
		b.reviewedAt = sent
	}
	b.answered += units
	b.waited += time.Duration(units) * roundTrip
	if now.Sub(b.reviewedAt) >= reviewInterval {
		b.measure(now, unitsAhead+units)
		b.review(now, unitsAhead+units, roundTrip)
	}
}

func (b *budget) measure(now time.Time, inFlight int64) {
	fade := func(rate float64, units int64) float64 {
		return (rate*rateMemory.Seconds() + float64(units)) / (rateMemory + now.Sub(b.reviewedAt)).Seconds()
	}
	b.answerRate, b.refusalRate = fade(b.answerRate, b.answered), fade(b.refusalRate, b.refused)
	if hasRoom := inFlight < b.units*3/4; hasRoom && b.refused == 0 && !b.isCut {
		// It rises only slowly, because a flood makes a queue even before it has used up the budget.
		mean := b.waited / time.Duration(b.answered)
		b.usualRoundTrip = min(mean, max(b.usualRoundTrip*9/8, cutSpan/5))
	}
	b.reviewedAt, b.answered, b.refused, b.waited = now, 0, 0, 0
}

// review sets the budget. The leader has just answered all of inFlight units within one round trip.
func (b *budget) review(now time.Time, inFlight int64, roundTrip time.Duration) {
	isFlood := answeredPerRefused*b.refusalRate > b.answerRate
	if !b.isCut || roundTrip <= shortRoundTrip {
		b.shortAt = now
	}
	switch {
	case !b.isCut:
		if isFlood && !now.Before(b.nextCutAt) && inFlight >= b.units/2 { // With less, the gateway itself is short of cores.
			b.isCut, b.cutAt, b.units = true, now, 0
			b.capacity = float64(inFlight) / roundTrip.Seconds()
			b.answerRate = b.capacity
		}
	case !isFlood || now.Sub(b.cutAt) >= maxCutTime:
		b.isCut, b.nextCutAt = false, now.Add(settlingTime)
	case now.Sub(b.shortAt) >= 2*settlingTime:
		b.isCut, b.nextCutAt = false, now.Add(settlingTime+retryInterval).Truncate(retryInterval)
	}
	switch {
	case !b.isCut:
		b.units = wholeBudget(b.answerRate)
		return
	case now.Sub(b.cutAt) >= settlingTime && b.answerRate < keptShare*b.capacity:
		b.units += b.units / 8
	default:
		b.units -= b.units / 32
	}
	least := unitsIn(min(max(cutSpan, 2*b.usualRoundTrip), wholeSpan), max(b.capacity, b.answerRate))
	b.units = min(max(b.units, least), maxWholeBudget)
}

func wholeBudget(rate float64) int64 {
	return min(max(unitsIn(wholeSpan, rate), minWholeBudget), maxWholeBudget)
}

func unitsIn(span time.Duration, rate float64) int64 { return int64(rate*span.Seconds()) + extraUnits }

// NoteRefused tells the Forwarder that the gateway has refused that many units, because too many wait for Room.
func (f *Forwarder[T]) NoteRefused(units int64) { f.budget.refused += units }

// Room returns how many more units the caller should submit now. It should keep the rest in a queue of its own, because
// nothing can overtake a request that has been submitted. There is no limit while no leader answers, so that requests
// are ready for the next one, unless they are a flood.
func (f *Forwarder[T]) Room(now time.Time) int64 {
	if len(f.inFlight)+len(f.toResend) == 0 {
		f.idleAt = now
	}
	isSilent := min(now.Sub(f.answeredAt), now.Sub(f.idleAt)) >= leaderTimeout
	isFlooded := f.budget.isCut && now.Sub(f.answeredAt) < leaderTimeout
	if (f.leader == "" || isSilent) && !isFlooded {
		return math.MaxInt32
	}
	room := f.budget.units - f.unitsInFlight()
	for _, queue := range [][]request[T]{f.toResend, f.unsent} {
		for i := 0; i < len(queue) && room > 0; i++ {
			room -= Units(len(queue[i].data))
		}
	}
	return max(room, 0)
}

func (f *Forwarder[T]) unitsInFlight() (units int64) {
	for i := range f.inFlight {
		units += f.inFlight[i].units
	}
	return units
}
