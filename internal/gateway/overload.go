package gateway

import (
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/gateway/forwarder"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

// The backlog, the room and a client's load are all counted in the units of package ratelimit.
const (
	// maxBacklog is the full room, and the bound on a gateway's memory for requests. One client may take at least half
	// of it, which is some 60,000 ordinary requests: 3 s of a third of the design load, and some to spare.
	maxBacklog = 200_000

	// A backlog is too long if the gateway needs more than targetDelay to answer it.
	targetDelay = 50 * time.Millisecond
	// But a distant leader or a slow fsync needs many requests under way, and to refuse some would speed up no others.
	// So a backlog of up to pipelineUnits is never too long, if its requests have at most ordinaryUnits on average.
	pipelineUnits = 4096
	ordinaryUnits = 2

	reviewEvery = 50 * time.Millisecond
	// A backlog that is too long counts as a burst until burstReviews have found that it does not fall.
	burstReviews = 12
)

// A door decides which requests a gateway takes on. It has one rule: a message must leave as much room free as its
// client has waiting. So the heaviest client is refused first, and leaves room for every lighter one. A client's
// recent refusals count as waiting too; see ratelimit.Load.
//
// The room is maxBacklog, except in overload: when the leader answers, and yet the backlog stays too long and does not
// fall. A failover is no overload, because at first nothing is answered, and then the backlog falls.
// See journal/overload.md.
type door struct {
	backlog atomic.Int64 // of the requests that were taken on and have not ended
	// reserved is the part of the backlog that messages hold until all their calls have started.
	reserved atomic.Int64
	closed   atomic.Int64 // how much of maxBacklog is not room at present; only the loop writes it

	// The rest is for the loop only.
	answered     int64 // by the leader, since the last review
	reviewed     time.Time
	fallingLimit int64 // the longest backlog that would count as falling
	badReviews   int   // up to burstReviews; each good review takes one away
	shrinking    bool
}

// unitsOf returns what a request of that size adds to the backlog. Its client sent it in hex, at twice the size.
func unitsOf(bytes int) int64 { return int64(max(1, 2*bytes/ratelimit.UnitBytes)) }

// weightOf returns between half and all of an address's load: the more of it is the connection's own, the more.
// So of the clients that share an address, the heavy ones lose first too.
func weightOf(load ratelimit.Load) int64 {
	const largePart = 32 // A connection with one part in this many weighs as much as its whole address.
	return (load.Account + min(largePart*load.Connection, load.Account)) / 2
}

// reserve applies the rule to a message, which is counted in its client's load. An admitted message counts in the
// backlog at once, or several large ones could each be given the same room while they are decoded.
func (d *door) reserve(load ratelimit.Load, units int64) bool {
	needed := weightOf(load) + units
	for {
		backlog := d.backlog.Load()
		if needed > d.room()-backlog {
			return false
		}
		if d.backlog.CompareAndSwap(backlog, backlog+units) {
			d.reserved.Add(units)
			return true
		}
	}
}

func (d *door) room() int64 { return maxBacklog - d.closed.Load() }

// enter adds a request to the backlog, unless that is full. The rule keeps it from filling, but a wallet's call may
// make further requests after it was admitted.
func (d *door) enter(units int64) bool {
	if d.backlog.Add(units) > maxBacklog {
		d.leave(units)
		return false
	}
	return true
}

// leave takes requests out of the backlog.
func (d *door) leave(units int64) { d.backlog.Add(-units) }

// noteAnswers is told of the requests that the leader has answered, before they leave. While the room shrinks, they
// give back only a quarter of their place. The backlog then falls, and light clients still find room.
func (d *door) noteAnswers(units int64) {
	d.answered += units
	if d.shrinking {
		d.closed.Add(units * 3 / 4)
	}
}

// review adjusts the room, if that is due. forwarded is how many requests wait for the leader.
//
// It leaves out reservations, and requests that wait for a late answer. A client can make either last for seconds,
// and to refuse others would not shorten that.
func (d *door) review(now time.Time, forwarded int, deferredUnits func() int64) {
	elapsed := now.Sub(d.reviewed)
	if elapsed < reviewEvery {
		return
	}
	backlog := d.backlog.Load() - d.reserved.Load() - deferredUnits()
	answeredInTime := d.answered * int64(targetDelay) / int64(elapsed)
	pipeline := min(pipelineUnits, ordinaryUnits*int64(forwarded))
	// A backlog counts as falling if, since its peak, it has lost an eighth of what was answered.
	d.fallingLimit -= d.answered / 8
	switch {
	case backlog <= max(answeredInTime, pipeline):
		d.fallingLimit = backlog
		d.relax()
	case d.answered == 0:
		return // The leader is away or stands still, and the room is there to outlast that.
	case backlog > d.fallingLimit:
		d.fallingLimit = backlog
		d.tighten(d.backlog.Load())
	}
	d.answered = 0
	d.reviewed = now
}

// relax makes the room a quarter larger.
func (d *door) relax() {
	d.badReviews = max(d.badReviews-1, 0)
	d.shrinking = false
	growth := max(d.room(), pipelineUnits) / 4
	d.closed.Store(max(d.closed.Load()-growth, 0))
}

// tighten takes away a third of the free room, unless the backlog may still be a burst.
func (d *door) tighten(backlog int64) {
	if d.badReviews < burstReviews {
		d.badReviews++
		return
	}
	d.shrinking = true
	free := max(d.room()-backlog, 0)
	kept := min(free*2/3, backlog) // No client has more waiting than the whole backlog.
	d.closed.Add(free - kept)
}

// Admit is part of jsonrpc.LoadShedder.
func (g *gateway) Admit(load ratelimit.Load, units int64, calls int) bool {
	if g.door.reserve(load, units) {
		return true
	}
	g.metrics.outcomes[refusal.Overloaded].Add(float64(calls))
	return false
}

// Started is part of jsonrpc.LoadShedder.
func (g *gateway) Started(units int64) {
	g.door.reserved.Add(-units)
	g.door.leave(units)
}

// deferredUnits returns how much of the backlog waits for late answers.
func (g *gateway) deferredUnits() int64 {
	return g.SumDeferred(func(t *ticket) int64 { return t.units })
}

// release takes the requests that have ended out of the backlog.
func (g *gateway) release(results []forwarder.Result[ticket]) {
	var ended, answered int64
	for i := range results {
		r := &results[i]
		ended += r.Tag.units
		hasExpired := r.Outcome.Refusal == refusal.Unavailable || r.Outcome.Refusal == refusal.OutcomeUnknown
		if !hasExpired {
			answered += r.Tag.units
		}
	}
	g.door.noteAnswers(answered)
	g.door.leave(ended)
}
