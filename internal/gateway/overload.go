package gateway

import (
	"math"
	"time"

	"github.com/keelhaul/keelhaul/internal/limit"
	"github.com/keelhaul/keelhaul/internal/refusal"
)

const (
	burstPatience    = time.Second // to work off a failover's backlog, or the clients of a dead gateway
	overloadPatience = 25 * time.Millisecond
	overloadMemory   = time.Second
)

// A strain tells overload from a burst: a burst's queue empties in time. Soon after overload, a queue gets little
// patience, so that lasting overload means quick refusals and not a second of delay between them.
type strain struct {
	since      time.Time // when the queue formed; zero while there is none
	overloaded time.Time // when it last had stood for too long
}

// observe notes whether there is a queue now, and reports whether that is overload.
func (s *strain) observe(now time.Time, queueing bool) bool {
	if !queueing {
		s.since = time.Time{}
		return false
	}
	if s.since.IsZero() {
		s.since = now
	}
	patience := burstPatience
	if now.Sub(s.overloaded) < overloadMemory {
		patience = overloadPatience
	}
	if now.Sub(s.since) < patience {
		return false
	}
	s.overloaded = now
	return true
}

// leastRoom is the room in lasting overload. A lone client then keeps between a fifth and a third of it waiting:
// from some 2,500 units on a few connections to 4,096, which fill the eager frames, on many.
const leastRoom = 3 * eagerFrames * maxFrameRequests

// A shedder decides who is refused in overload: whoever weighs more than the room that the backlog leaves. So the
// heaviest client stops the backlog's growth while there is still room for every lighter one, at whatever speed the
// sequencers go. See limit.Load.Weight.
type shedder struct {
	room  int64     // in units
	until time.Time // when overload is over, unless it shows again
}

// A pressure is what a shedder is told, each time the backlog has changed.
type pressure struct {
	backlog  int64 // in units
	answered int64 // likewise, since the last time
	strained bool  // the backlog is too long or too old
	refused  bool  // somebody was, since the last time
}

// ceiling returns the weight from which a client is refused.
func (s *shedder) ceiling(now time.Time, p pressure) int64 {
	shedding := now.Before(s.until)
	if !shedding {
		s.room = math.MaxInt64
	}
	// Shedding keeps the queue short, so it is refusals that show that the overload lasts.
	if p.strained || shedding && p.refused {
		s.until = now.Add(overloadMemory)
	} else if !shedding {
		return math.MaxInt64
	}
	// The room shrinks no faster than the backlog can, or the light clients would be refused until that had drained.
	s.room = max(leastRoom, min(s.room-2*p.answered, 4*p.backlog))
	return s.room - p.backlog
}

// setCeiling follows each Flush.
func (g *gateway) setCeiling(now time.Time) {
	count, bytes := g.line.length()
	count, bytes = count+g.count, bytes+g.bytes
	units := count + bytes/limit.UnitBytes
	ceiling := g.shedder.ceiling(now, pressure{
		backlog: int64(units), answered: int64(g.answered * units / max(count, 1)), refused: g.refused.Swap(false),
		strained: g.Overloaded() || g.line.overloaded.Load() || count >= maxBacklog || bytes >= maxBacklogBytes,
	})
	if g.answered = 0; g.full() {
		ceiling = 0
	}
	g.ceiling.Store(ceiling)
	g.share.Store(shareOfBacklog(count, bytes))
}

// shareOfBacklog returns the load, in units, up to which a client may add to a backlog of that size. The share shrinks
// with the free room, so heavy clients stop before the backlog is full, and leave the rest to light ones.
func shareOfBacklog(count, bytes int) int64 {
	const whenEmpty = 400_000 // One client can then fill about three quarters of the backlog.
	fullness := max(float64(count)/maxBacklog, float64(bytes)/maxBacklogBytes)
	return int64((1 - fullness) * whenEmpty)
}

// admit is the servers' Admit.
func (g *gateway) admit(load limit.Load, calls int) bool {
	// The connection's load includes this message. It counts four times, so that a large one cannot take the last of the room.
	withinShare := load.Account+4*load.Connection < g.share.Load()
	if withinShare && load.Weight() < g.ceiling.Load() {
		return true
	}
	g.refused.Store(true)
	g.metrics.outcomes[refusal.Overloaded].Add(float64(calls))
	return false
}
