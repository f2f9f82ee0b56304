package gateway

import (
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/gateway/forwarder"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

// The backlog, the capacity and a client's load are all counted in the units of package ratelimit.
const (
	// maxBacklog is the full capacity, and bounds a gateway's memory for requests. One client may use at least half of
	// it, which is about 60,000 ordinary requests. When three gateways share the full load of 40,000 requests a second,
	// each receives 40,000 requests in the 3 s that a failover may take. Those fit even if one client sends them all.
	maxBacklog = 200_000

	// targetDelay is how long the gateway may need to answer its backlog before the backlog counts as too long.
	targetDelay = 50 * time.Millisecond
	// pipelineUnits is the largest backlog that is allowed regardless of targetDelay. A distant leader or a slow fsync
	// needs many requests in flight, and refusing some of them would not speed up the others.
	pipelineUnits = 4096

	// reviewInterval is the least time between two adjustments of the capacity.
	reviewInterval = 50 * time.Millisecond
	// burstReviews is how many reviews must find a backlog too long and not falling before the backlog counts as
	// overload rather than as a burst. Those reviews take at least 0.6 s. The backlog must first grow too long, and the
	// capacity must then shrink, which is why docs/guarantees.md allows about a second in all.
	burstReviews = 12
	// maxSkippedReviews is how many reviews a wait for the leader's next answer can count for. It is low enough that a
	// second stall, while the backlog of the first one drains, is no overload by itself.
	maxSkippedReviews = burstReviews / 2
	// shortReviewsPerBad is how many reviews must find the backlog short to cancel a bad one. A flood that comes in waves
	// is overload too, if the backlog is too long and rising for over a fifth of the time.
	shortReviewsPerBad = 4
)

// A loadShedder decides which requests a gateway accepts. It has one rule: a message must leave as much capacity free
// as its client has waiting. The heaviest client is therefore refused first, and leaves capacity for every lighter
// client. A client's recent refusals count as waiting too; see ratelimit.Load.
//
// The capacity is maxBacklog, except in overload. Overload means that the leader answers, and yet the backlog stays too
// long and does not fall. A failover is not overload, because at first nothing is answered, and afterwards the backlog
// falls. See journal/overload.md.
type loadShedder struct {
	// backlog is the units of all requests that were accepted and have not ended, plus starting.
	backlog atomic.Int64
	// starting is the part of the backlog that stands for accepted messages whose calls have not all started.
	starting atomic.Int64
	// withheld is how far the capacity is below maxBacklog. Only the event loop writes it.
	withheld atomic.Int64

	// largest is the units of the largest request that was added since the backlog was last short.
	largest atomic.Int64

	// The remaining fields may be used only on the event loop.

	// answered is the units that the leader has answered since lastReview.
	answered   int64
	lastReview time.Time
	// peak is the longest backlog that an answer has found since lastReview. A slow leader answers much of the backlog at
	// once, and a review follows an answer, so the backlog at a review is often the shortest. peak stays 0 while the
	// capacity shrinks, which must end as soon as the backlog is short.
	peak int64
	// fallingLimit is the longest backlog that would count as falling.
	fallingLimit int64
	// badReviews counts, up to burstReviews, the reviews that found the backlog too long and not falling.
	// shortReviews counts all that found it short.
	badReviews, shortReviews int
	// fallingReviews counts the reviews in a row that found the backlog too long, but falling. They were bad too if the
	// backlog comes back without a stall of the leader, as that of a flood does which waits for its answers.
	fallingReviews int
	// wasLong is true if the last review found the backlog too long.
	wasLong bool
	// shrinking is true from a review that reduced the capacity until a review finds the backlog short enough.
	shrinking bool
}

// unitsOf returns how much a request of that size adds to the backlog. The size is doubled because the client sent the
// request in hex.
func unitsOf(bytes int) int64 { return int64(max(1, 2*bytes/ratelimit.UnitBytes)) }

// weightOf returns how much a client counts as having waiting: between half and all of its IP address's load. The
// weight grows with the connection's own part of that load. Among the clients that share an IP address, the heavy ones
// are therefore refused first too.
func weightOf(load ratelimit.Load) int64 {
	// A connection that has 1/largePart of its IP address's load weighs as much as the whole IP address.
	const largePart = 32
	return (load.AllConnections + min(largePart*load.Connection, load.AllConnections)) / 2
}

// accept applies the load shedder's rule to a message, which load already includes, and reports whether the message is
// accepted. An accepted message counts in the backlog at once. Otherwise several large messages could each be given the
// same capacity while they are decoded.
func (s *loadShedder) accept(load ratelimit.Load, units int64) bool {
	needed := weightOf(load) + units
	for {
		backlog := s.backlog.Load()
		if needed > s.capacity()-backlog {
			return false
		}
		if s.backlog.CompareAndSwap(backlog, backlog+units) {
			s.starting.Add(units)
			return true
		}
	}
}

// capacity returns the backlog up to which messages are accepted at present.
func (s *loadShedder) capacity() int64 { return maxBacklog - s.withheld.Load() }

// add adds a request to the backlog, and reports false instead if the backlog would exceed maxBacklog. The rule in
// accept normally prevents that, but a wallet's call may make further requests after the call was accepted.
func (s *loadShedder) add(units int64) bool {
	backlog := s.backlog.Add(units)
	if backlog > maxBacklog {
		s.remove(units)
		return false
	}
	if units > s.largest.Load() {
		s.largest.Store(units) // If two race, the smaller may win, which only brings a review forward.
	}
	return true
}

// remove takes requests out of the backlog.
func (s *loadShedder) remove(units int64) { s.backlog.Add(-units) }

// recordAnswers counts the requests that the leader has answered, before they are removed from the backlog. While the
// capacity shrinks, three quarters of the units that they free are withheld. The backlog then falls, and the remaining
// quarter still lets light clients in.
func (s *loadShedder) recordAnswers(units int64) {
	s.answered += units
	if s.shrinking {
		s.withheld.Store(min(s.withheld.Load()+units*3/4, maxBacklog))
	} else {
		s.peak = max(s.peak, s.started())
	}
}

// started returns the backlog without the messages that are starting.
func (s *loadShedder) started() int64 { return s.backlog.Load() - s.starting.Load() }

// review adjusts the capacity if reviewInterval has passed.
//
// The review ignores the messages that are starting, and the requests that wait for a late answer. A client can make
// either last for seconds, and refusing other clients would not shorten that time.
func (s *loadShedder) review(now time.Time, deferredUnits func() int64) {
	elapsed := now.Sub(s.lastReview)
	if elapsed < reviewInterval {
		return
	}
	backlog := max(s.peak, s.started()) - deferredUnits()
	answeredInTime := s.answered * int64(targetDelay) / int64(elapsed)
	// A backlog counts as falling if, since its peak, it has fallen by an eighth of the units that were answered.
	s.fallingLimit -= s.answered / 8
	switch {
	case backlog <= max(answeredInTime, pipelineUnits):
		s.fallingLimit = backlog
		s.growCapacity()
	case s.answered == 0:
		s.fallingReviews = 0
		return // The leader is missing or has stalled, and the capacity exists to outlast such a time.
	case s.shrinking && s.answered < s.largest.Load():
		return // A backlog of large requests falls in steps. To shrink further between those would refuse light clients.
	case backlog > s.fallingLimit:
		s.fallingLimit = backlog
		s.countSkippedReviews(elapsed)
		s.shrinkCapacity()
	default:
		s.countSkippedReviews(elapsed)
		s.fallingReviews++
	}
	s.answered, s.peak = 0, 0
	s.lastReview = now
}

// countSkippedReviews counts the reviews that were put off for want of answers, between two that found the backlog too
// long. Otherwise, the slower the leader, the later the gateway would shed.
func (s *loadShedder) countSkippedReviews(elapsed time.Duration) {
	if s.wasLong {
		s.fallingReviews += int(min(elapsed/reviewInterval-1, maxSkippedReviews))
	}
	s.wasLong = true
}

// growCapacity raises the capacity by a quarter, and by at least a quarter of pipelineUnits, up to maxBacklog.
func (s *loadShedder) growCapacity() {
	s.shortReviews++
	if s.shortReviews%shortReviewsPerBad == 0 {
		s.badReviews = max(s.badReviews-1, 0)
	}
	s.fallingReviews = 0
	s.wasLong, s.shrinking = false, false
	s.largest.Store(0)
	growth := max(s.capacity(), pipelineUnits) / 4
	s.withheld.Store(max(s.withheld.Load()-growth, 0))
}

// shrinkCapacity withholds at least a third of the free capacity, unless the backlog may still be a burst.
func (s *loadShedder) shrinkCapacity() {
	s.badReviews = min(s.badReviews+s.fallingReviews, burstReviews)
	s.fallingReviews = 0
	if s.badReviews < burstReviews {
		s.badReviews++
		return
	}
	s.shrinking = true
	backlog := s.backlog.Load()
	free := max(s.capacity()-backlog, 0)
	// No client has more waiting than the whole backlog, so free capacity beyond that amount would refuse nobody.
	kept := min(free*2/3, max(backlog, s.peak))
	s.withheld.Add(free - kept)
}

// Accept implements jsonrpc.LoadShedder. It adds a message to the backlog, or counts the message's calls as refused.
func (g *gateway) Accept(load ratelimit.Load, units int64, calls int) bool {
	accepted := g.shedder.accept(load, units)
	if accepted {
		return true
	}
	g.metrics.outcomes[refusal.Overloaded].Add(float64(calls))
	return false
}

// Started implements jsonrpc.LoadShedder. It takes a message out of the backlog, because each of the message's requests
// now counts in the backlog by itself.
func (g *gateway) Started(units int64) {
	g.shedder.starting.Add(-units)
	g.shedder.remove(units)
}

// deferredUnits returns how much of the backlog waits for late answers, or for a chain's restart.
func (g *gateway) deferredUnits() int64 {
	return g.recovery.hold.units.Load() + g.SumDeferred(func(t *replyTarget) int64 { return t.units })
}

// release takes the requests that have ended out of the backlog. A request that expired does not count as answered,
// because its end says nothing about the leader's speed.
func (g *gateway) release(results []forwarder.Result[replyTarget]) {
	var ended, answered int64
	for i := range results {
		r := &results[i]
		ended += r.Tag.units
		hasExpired := r.Outcome.Refusal == refusal.Unavailable || r.Outcome.Refusal == refusal.OutcomeUnknown
		if !hasExpired {
			answered += r.Tag.units
		}
	}
	g.shedder.recordAnswers(answered)
	g.shedder.remove(ended)
}
