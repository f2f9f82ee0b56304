package forwarder

import (
	"cmp"
	"math"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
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
	extraUnits = 128
	// reviewInterval is the least time between two changes of a budget, and rateMemory is how long its rates remember.
	reviewInterval, rateMemory = 100 * time.Millisecond, 200 * time.Millisecond
	// A load is overload if more than one unit is refused for every answeredPerRefused that are answered.
	answeredPerRefused = 32
	// A cut is eased while it costs more than quickLoss of the capacity, or slowLoss once the round trip is over
	// quickRoundTrip. It is also eased while it costs more than half of what is refused.
	quickLoss, slowLoss, quickRoundTrip = 0.1, 0.2, 50 * time.Millisecond
	// settlingTime is how long a change of state takes to show, at all gateways.
	settlingTime = 700 * time.Millisecond
	// A budget that is cut is given out in lumps, of a third of it or maxLumpUnits. If each answer made room for as much as it
	// had, frames and entries would only ever split, and their fixed costs would take much of a busy leader's capacity.
	lumpsPerBudget, maxLumpUnits = 3, 256
	// A cut is eased too while its gateway gets less than leastShare of an equal share of the leader.
	// Beside a gateway that is not cut, easing only makes the leader's queue longer. So once that is long, less must do.
	leastShare, leastShareInAQueue = 0.85, 0.5
	// At each multiple of widenInterval on the clock, all gateways widen their cuts a little, in case the leader can do more.
	widenInterval = 4 * time.Second
	// At each multiple of retryInterval they try much wider cuts, while the leader does less than it did before the cut.
	retryInterval = time.Second
)

// A budget is how many units a gateway may have under way at the leader. The rest waits in the gateway, where a light
// client can overtake it.
//
// A long round trip is no reason to cut the budget. A busy leader needs more under way, and not less, because it then works
// in larger batches. Only refusals cut it, and a cut may cost only half of what is refused. So it cannot cause the refusals
// that keep it in force. See journal/one-rate-for-all-gateways.md.
type budget struct {
	units            int64
	isCut            bool
	cutAt, widenedAt time.Time
	// easedSince is when the cut began to be eased, or was last judged, and easedFrom is from then. It is zero if the
	// last review did not ease it.
	easedSince time.Time
	easedFrom  reading
	// rateToBeat is the totalRate that the retry of widenedAt must reach. It is 0 while none is under way.
	rateToBeat float64
	// hasBeenTight says that since the last retry the cut has been at its least, or has cost some of the capacity.
	hasBeenTight bool
	// isOpen is set while a lump is being given out.
	isOpen bool
	// These rates are in units a second. totalRate is what the leader answers to all gateways. A cut is judged by that, since
	// gateways that each defended their own rate would outbid each other until nothing was cut.
	answerRate, refusalRate, totalRate float64
	// ownRate is this gateway's part of totalRate. The leader counts bytes, and so rounds no request down to whole units.
	ownRate float64
	// capacity begins as totalRate at the cut. It follows that rate up, and down only while easing does not help.
	capacity float64
	// calmRate is the totalRate of the load which was served before refusals began. It outlasts a few seconds of trouble.
	calmRate float64
	// decidedBytes and gateways are from the leader's last heartbeat.
	decidedBytes, gateways uint64
	// usualRoundTrip is that of the load which was served before refusals began.
	usualRoundTrip time.Duration
	// unsettled has the answerRate with which the cut began, and the least round trip since. It is zero once the cut has settled.
	unsettled reading
	// distance is the least round trip since the start of the last cut that has settled. No budget could shorten it.
	distance time.Duration

	// The other fields count from reviewedAt on. waited sums the round trips of the units that were answered.
	reviewedAt                 time.Time
	answered, refused, decided int64
	answeredBytes              int64
	waited                     time.Duration
}

// A reading is one of a budget's rates, and a round trip.
type reading struct {
	rate      float64
	roundTrip time.Duration
}

// observe is given the answer to a frame of that many units and bytes, which was sent behind others that were in flight.
func (b *budget) observe(sent, now time.Time, unitsAhead, units, bytes int64) {
	roundTrip := max(now.Sub(sent), time.Microsecond)
	if b.answered == 0 && sent.After(b.reviewedAt) { // An idle time says nothing about the leader.
		b.reviewedAt, b.decided = sent, 0
	}
	b.usualRoundTrip = cmp.Or(b.usualRoundTrip, min(roundTrip, quickRoundTrip)) // The first frame may have met a flood.
	b.distance, b.unsettled.roundTrip = min(b.distance, roundTrip), min(b.unsettled.roundTrip, roundTrip)
	b.answered += units
	b.answeredBytes += bytes
	b.waited += time.Duration(units) * roundTrip
	if now.Sub(b.reviewedAt) >= reviewInterval {
		b.measure(now, unitsAhead+units)
		b.review(now, unitsAhead+units, roundTrip)
	}
}

// hear is given each heartbeat of the leader.
func (b *budget) hear(m *protocol.Heartbeat, isSameLeader bool) {
	if isSameLeader && m.DecidedBytes >= b.decidedBytes {
		b.decided += int64(m.DecidedBytes/unitBytes - b.decidedBytes/unitBytes)
	}
	b.decidedBytes, b.gateways = m.DecidedBytes, m.Gateways
}

func (b *budget) measure(now time.Time, inFlight int64) {
	fade := func(rate float64, units int64) float64 {
		return (rate*rateMemory.Seconds() + float64(units)) / (rateMemory + now.Sub(b.reviewedAt)).Seconds()
	}
	b.answerRate, b.refusalRate = fade(b.answerRate, b.answered), fade(b.refusalRate, b.refused)
	if b.decidedBytes == 0 {
		b.decided = b.answered
	}
	b.totalRate, b.ownRate = fade(b.totalRate, b.decided), fade(b.ownRate, b.answeredBytes/unitBytes)
	if hasRoom := inFlight < b.units*3/4; hasRoom && b.refused == 0 && !b.isCut {
		// It rises only slowly, because a flood makes a queue even before it has used up the budget.
		mean := b.waited / time.Duration(b.answered)
		b.usualRoundTrip = min(mean, max(b.usualRoundTrip*33/32, cutSpan/5))
		b.calmRate += max((b.totalRate-b.calmRate)/4, -b.calmRate/128)
	}
	b.reviewedAt, b.answered, b.answeredBytes, b.refused, b.decided, b.waited = now, 0, 0, 0, 0, 0
}

// review sets the budget. The leader has just answered all of inFlight units within one round trip.
func (b *budget) review(now time.Time, inFlight int64, roundTrip time.Duration) {
	isOverload := answeredPerRefused*b.refusalRate > b.answerRate
	if !isOverload {
		b.isCut, b.units = false, wholeBudget(b.answerRate, b.distance)
		return
	}
	if !b.isCut {
		if slowdown := float64(inFlight) / roundTrip.Seconds() / b.answerRate; slowdown < 0.75 { // The rates remember a burst.
			b.answerRate, b.ownRate, b.totalRate = slowdown*b.answerRate, slowdown*b.ownRate, slowdown*b.totalRate
		}
		b.isCut, b.cutAt, b.widenedAt, b.units, b.capacity, b.rateToBeat = true, now, now, 0, b.totalRate, 0
		b.unsettled = reading{b.answerRate, roundTrip}
	}
	b.adjustCut(now, roundTrip)
}

func (b *budget) adjustCut(now time.Time, roundTrip time.Duration) {
	b.capacity += max(b.totalRate-b.capacity, 0) / 8
	isSettled := now.Sub(b.cutAt) >= settlingTime // Until then, the leader still has the work of the whole budgets.
	switch {
	case isSettled && b.unsettled.rate > 0:
		b.settle(roundTrip)
	case isSettled && b.isTooDeep(roundTrip):
		b.ease(now, roundTrip)
	case isSettled && (b.rateToBeat > 0 || b.isRetryDue(now)):
		b.retry(now, roundTrip)
	case isSettled && b.widenedAt.Before(now.Truncate(widenInterval)):
		b.units, b.widenedAt = b.units+unitsIn(cutSpan/2, b.answerRate), now
	default:
		b.units, b.easedSince = b.units-b.units/12, time.Time{}
	}
	least := unitsIn(min(max(cutSpan, 2*b.usualRoundTrip), wholeSpan), b.answerRate)
	b.hasBeenTight = b.rateToBeat == 0 && (b.hasBeenTight || b.units <= least || b.totalRate < (1-quickLoss)*b.capacity)
	b.units = min(max(b.units, least), maxWholeBudget)
}

// settle takes the round trip that is left under a new cut for distance. If that has just grown, the cut is far too deep, and
// easing would take many round trips. So it gets at once what its earlier rate needs (bug 3182).
func (b *budget) settle(roundTrip time.Duration) {
	if b.isTooDeep(roundTrip) {
		b.units = max(b.units, int64(b.unsettled.rate*b.unsettled.roundTrip.Seconds()))
	}
	b.distance, b.unsettled = b.unsettled.roundTrip, reading{}
}

// isRetryDue reports whether the leader does less than it did before the cut. A cut that has not been tight is not the cause.
func (b *budget) isRetryDue(now time.Time) bool {
	return b.totalRate < b.calmRate && b.hasBeenTight && b.widenedAt.Before(now.Truncate(retryInterval))
}

// retry adds half to a cut, as often as that beats the capacity, and takes the last try back. The capacity may have been
// measured in trouble that is over, and nothing else shows how much more the leader could do now (bug 2921).
func (b *budget) retry(now time.Time, roundTrip time.Duration) {
	switch isTrying := b.rateToBeat > 0; {
	case isTrying && now.Sub(b.widenedAt) < rateMemory+reviewInterval+roundTrip:
		return
	case isTrying && b.totalRate < b.rateToBeat:
		b.units, b.rateToBeat = b.units*2/3, 0
	default:
		b.capacity = max(b.capacity, b.totalRate)
		b.units, b.rateToBeat = b.units*3/2, (1+quickLoss/2)*b.capacity
	}
	b.widenedAt, b.easedSince = now, time.Time{}
}

// ease widens a cut. If that has only made the round trip longer, the capacity has fallen.
func (b *budget) ease(now time.Time, roundTrip time.Duration) {
	b.units += b.units / 8
	isJudged := now.Sub(b.easedSince) >= settlingTime/2+2*roundTrip
	if !isJudged {
		return
	}
	onlyQueues := b.totalRate < (1+quickLoss)*b.easedFrom.rate && roundTrip > b.easedFrom.roundTrip*5/4
	if !b.easedSince.IsZero() && onlyQueues {
		if b.capacity = b.totalRate; !b.isStarved(roundTrip) {
			b.units /= 3
		}
		b.hasBeenTight = false
	}
	b.easedSince, b.easedFrom = now, reading{b.totalRate, roundTrip}
}

// isTooDeep reports whether a cut costs the network too much, or leaves this gateway too little.
func (b *budget) isTooDeep(roundTrip time.Duration) bool {
	loss := quickLoss
	if roundTrip > quickRoundTrip {
		loss = slowLoss
	}
	loss = min(loss, b.refusalRate/2/(b.answerRate+b.refusalRate))
	return b.isStarved(roundTrip) || b.totalRate < (1-loss)*b.capacity
}

// isStarved reports whether this gateway has too little of the leader, both by its requests' units and by their bytes.
// Behind a long queue those rates swing, so its budget must be too small for an equal share as well.
func (b *budget) isStarved(roundTrip time.Duration) bool {
	if b.gateways == 0 {
		return false
	}
	share, least := b.totalRate/float64(b.gateways), leastShare
	if roundTrip > 2*b.usualRoundTrip+quickRoundTrip {
		least = leastShareInAQueue
	}
	return max(b.answerRate, b.ownRate) < least*share && b.units < unitsIn(roundTrip, share)
}

// release returns how much of the room in the budget is to be used now.
func (b *budget) release(room int64) int64 {
	b.isOpen = room > 0 && (b.isOpen || !b.isCut || room >= min(b.units/lumpsPerBudget, maxLumpUnits))
	if !b.isOpen {
		return 0
	}
	return room
}

// wholeBudget lasts for longer than the distance. Otherwise it would hold the rate down, and then follow it down.
func wholeBudget(rate float64, distance time.Duration) int64 {
	return min(max(unitsIn(max(wholeSpan, distance*3/2), rate), minWholeBudget), maxWholeBudget)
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
	for _, queue := range [][]ref[T]{f.toResend, f.unsent} {
		for i := 0; i < len(queue) && room > 0; i++ {
			if r := queue[i].open(); r != nil {
				room -= Units(len(r.data))
			}
		}
	}
	return f.budget.release(room)
}

func (f *Forwarder[T]) unitsInFlight() (units int64) {
	for i := range f.inFlight {
		units += f.inFlight[i].units
	}
	return units
}
