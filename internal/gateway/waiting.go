package gateway

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

const (
	// sweepInterval is how often a long-standing queue is searched for overdue requests.
	sweepInterval = 100 * time.Millisecond
	// smallUnits is the size up to which a message is never refused if its connection has nothing waiting.
	smallUnits = 32
	// Small requests may pass the queue at one unit in every expressInterval, which is too little to make a queue at the
	// leader. Those that a stall has held up arrive together, and may take expressBurst of that rate at once.
	expressInterval, expressBurst = 4 * time.Millisecond, maxQueueWait
)

// waitingRequests is the only queue of a gateway that can grow long while a leader answers. Whatever the gateway's cores
// or the leader cannot take at once waits here, before any cryptography is spent on it. Clients take turns, and so do the
// connections of one client, so a flood delays only itself. Each connection's requests keep their order.
//
// The queue also decides what is overload: see standing.
type waitingRequests struct {
	// fresh holds the requests in the order of their arrival, while line is empty. They move there only if some must
	// stay behind, so fairness costs nothing until it is needed.
	fresh []*pendingRequest
	line  fairqueue.Line[*pendingRequest]
	// express holds requests of clients that have nothing in line. They leave even if the leader has no room, so they do
	// not wait for a flood's requests to be answered. expressPaidUntil limits their rate.
	express          []*pendingRequest
	expressPaidUntil time.Time
	// units is the sum over all three.
	units              int64
	standing           standing
	sweptAt, refusedAt time.Time
}

func (w *waitingRequests) length() int { return len(w.fresh) + len(w.express) + w.line.Len() }

// refuses reports whether a client's message must be refused, because the queue is longer than it may be, and the client
// has more than its share of the allowed length.
func (w *waitingRequests) refuses(now time.Time, share ratelimit.Share, units int64) bool {
	allowed := w.standing.allowedUnits(now)
	if w.units <= allowed || units <= smallUnits && !w.line.Has(share.Flow) {
		return false
	}
	isRefused := w.line.ExceedsShare(float64(allowed)/float64(w.units), share.Flow, share.CostOf(units))
	if isRefused {
		w.standing.refused += units
		w.refusedAt = now
	}
	return isRefused
}

// add puts a request behind all others of its connection. unitsAhead have left the queue, and have no answer yet.
func (w *waitingRequests) add(now time.Time, p *pendingRequest, unitsAhead int64) {
	// A queue that refusals have emptied does not show that the load can be served.
	if w.length() == 0 && now.Sub(w.refusedAt) > burstTime {
		w.standing = standing{since: now, answeredAt: now, ahead: unitsAhead}
	}
	w.standing.accept(now, p.units)
	w.units += p.units
	if w.line.Len() == 0 && len(w.fresh) < maxRecoveryBatch {
		w.fresh = append(w.fresh, p)
		return
	}
	w.lineUp()
	if !w.line.HasClient(p.share.Flow.Client) && w.payForExpress(now, p.units) {
		w.express = append(w.express, p)
		return
	}
	w.line.Push(p.share.Flow, p)
}

func (w *waitingRequests) payForExpress(now time.Time, units int64) bool {
	debt := max(w.expressPaidUntil.Sub(now), 0) + time.Duration(units)*expressInterval
	if units > smallUnits || debt > expressBurst {
		return false
	}
	w.expressPaidUntil = now.Add(debt)
	return true
}

func (w *waitingRequests) lineUp() {
	for _, p := range w.fresh {
		w.line.Push(p.share.Flow, p)
	}
	w.fresh = nil
}

// hasWork reports whether take should be called.
func (w *waitingRequests) hasWork(now time.Time, room int64) bool {
	return w.length() > 0 && (room > 0 || len(w.fresh)+len(w.express) > 0 || w.isSweepDue(now))
}

func (w *waitingRequests) isSweepDue(now time.Time) bool {
	return now.Sub(w.standing.since) >= sweepInterval && now.Sub(w.sweptAt) >= sweepInterval
}

// take removes the next recovery batch, whose last request may exceed room, and the requests that are found overdue.
func (w *waitingRequests) take(now time.Time, room int64) (overdue, batch []*pendingRequest) {
	leave := func(p *pendingRequest) {
		w.units -= p.units
		if p.isOverdue(now) {
			overdue = append(overdue, p)
			return
		}
		batch = append(batch, p)
		room -= p.units
	}
	batch = make([]*pendingRequest, 0, min(w.length(), maxRecoveryBatch))
	for _, p := range w.express {
		leave(p)
	}
	w.express = nil
	if w.units <= room {
		for _, p := range w.fresh {
			leave(p)
		}
		w.fresh = nil
	}
	w.lineUp()
	if w.isSweepDue(now) {
		w.sweptAt = now
		for _, p := range w.line.DropWhile(func(p *pendingRequest) bool { return p.isOverdue(now) }) {
			leave(p)
		}
	}
	for w.line.Len() > 0 && room > 0 && len(batch) < maxRecoveryBatch {
		leave(w.line.Pop())
	}
	return overdue, batch
}

const (
	// burstTime is how long a queue may stand, apart from its longest pause, before it must begin to shrink.
	burstTime = 300 * time.Millisecond
	// It must then shrink at 1/slowestShrink of the rate at which requests came until then, and by one more unit for every
	// refusedPerShrink that are refused. So the harder a flood is, the sooner its queue is short.
	slowestShrink, refusedPerShrink = 10, 3
	// The work of reserveTime may always wait, and at least minReserveUnits, so that the leader never runs out of work
	// while requests are refused.
	reserveTime     = 100 * time.Millisecond
	minReserveUnits = 1024
)

// A standing follows a queue from the moment when it was last empty, and holds the gateway's one rule for overload: a
// queue may grow for a short time, and must then shrink. What it has beyond that is overload.
//
// So a load that the network can serve is not refused, because its queue empties. The leader's longest pause does not
// count, and so neither does a failover, whatever its length. See journal/standing-queue.md.
type standing struct {
	since time.Time
	// answeredAt is when requests were last answered, and longestPause is the longest that none were, until then.
	answeredAt   time.Time
	longestPause time.Duration
	// ahead counts the units that were under way when the queue began, and burst those that came while it might grow.
	ahead, burst    int64
	refused, served int64
}

func (s *standing) mayGrow(now time.Time) bool {
	isInLongestPause := now.Sub(s.answeredAt) > s.longestPause
	return isInLongestPause || now.Sub(s.since)-s.longestPause < burstTime
}

// accept records that units have joined the queue.
func (s *standing) accept(now time.Time, units int64) {
	if s.mayGrow(now) {
		s.burst += units
	}
}

// answer records that the leader has answered some units.
func (s *standing) answer(now time.Time, units int64) {
	s.longestPause = max(s.longestPause, now.Sub(s.answeredAt))
	s.answeredAt = now
	s.served += units
}

// allowedUnits returns how long the queue may be.
func (s *standing) allowedUnits(now time.Time) int64 {
	if s.mayGrow(now) {
		return maxBacklog
	}
	reserve := s.served / int64(now.Sub(s.since)/reserveTime)
	growing := burstTime + s.longestPause
	shrinking := now.Sub(s.since) - growing
	shrunk := s.burst*shrinking.Milliseconds()/(slowestShrink*growing.Milliseconds()) + s.refused/refusedPerShrink
	return max(minReserveUnits, reserve, s.ahead+s.burst-shrunk)
}
