package pipeline

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

const (
	// maxFresh is how many requests may wait in the order of their arrival, before their clients take turns.
	maxFresh = 512
	// sweepInterval is how often a long-standing queue is searched for overdue requests.
	sweepInterval = 100 * time.Millisecond
	// agedAfter is the wait from which a request may leave out of turn. agedPerTurn units may, for each that leaves in turn.
	agedAfter, agedPerTurn = 100 * time.Millisecond, 3
	// agedInOverload replaces agedAfter while requests are refused. Most of a flood's requests wait for agedAfter, and would
	// leave so few turns that only a client with under a quarter of a fair share got through at once.
	agedInOverload = 500 * time.Millisecond
	// reserveUnits may always wait, so that the leader never runs out of work while requests are refused.
	reserveUnits = 1024
	// smallUnits is the size up to which a message is never refused if its connection has nothing waiting.
	smallUnits = 32
	// Small requests may pass the queue at one unit in every expressInterval, which is too little to make a queue at the
	// leader. Those that a stall has held up arrive together, and may take expressBurst of that rate at once.
	expressInterval, expressBurst = 4 * time.Millisecond, MaxQueueWait
)

// waitingRequests is the only queue of a gateway that can grow long while a leader answers. Whatever the gateway's cores
// or the leader cannot take at once waits here, before any cryptography is spent on it. Clients take turns, and so do the
// connections of one client, so a flood delays only itself. Each connection's requests keep their order.
//
// The queue also decides what is overload: see standing.
type waitingRequests struct {
	// fresh holds the requests in the order of their arrival, while line is empty. They move there only if some must
	// stay behind, so fairness costs nothing until it is needed.
	fresh []*Request
	line  fairqueue.Line[*Request]
	// express holds requests of clients that have nothing in line. They leave even if the leader has no room, so they do
	// not wait for a flood's requests to be answered. expressPaidUntil limits their rate.
	express          []*Request
	expressPaidUntil time.Time
	// units is the sum over all three, and unitsAhead that of the requests which have left, and have no answer yet.
	units, unitsAhead int64
	// signatures is how many the requests of all three have.
	signatures int
	// arrivals has the requests of line in the order in which they joined it, and some that have left it.
	arrivals []arrival
	// agedCredit is how many units aged requests may take out of turn.
	agedCredit int64
	standing   standing
	sweptAt    time.Time
	// accepted and refused count units since the last takeOffered.
	accepted, refused int64
}

type arrival struct {
	flow fairqueue.Flow
	at   time.Time
}

func (w *waitingRequests) length() int { return len(w.fresh) + len(w.express) + w.line.Len() }

func (w *waitingRequests) signatureCount() int { return w.signatures }

// isLong is false if refuses would be, and needs no clock.
func (w *waitingRequests) isLong() bool { return w.units > reserveUnits }

// countAhead records that units have left for the Forwarder. It is negative for those that left the queue, and went elsewhere.
func (w *waitingRequests) countAhead(units int64) { w.unitsAhead += units }

// heed is given each grant of the leader.
func (w *waitingRequests) heed(grant protocol.Grant) {
	w.standing.limit = int64(min(grant.BacklogUnits, MaxBacklog))
}

// excuse records that the queue stands behind a leader which is about to make way.
func (w *waitingRequests) excuse(now time.Time) { w.standing.excuse(now) }

// refuses reports whether a client's message must be refused, because the queue is longer than it may be, and the client
// has more than its share of the allowed length.
func (w *waitingRequests) refuses(now time.Time, share ratelimit.Share, units int64) bool {
	allowed := max(w.standing.allowedBacklog(now)-w.unitsAhead, reserveUnits)
	if !w.isLong() || w.units+units <= allowed || units <= smallUnits && !w.line.Has(share.Flow) {
		return false
	}
	// However far the queue is over its length, a client with half of the average is not the cause.
	fraction := max(float64(allowed)/float64(w.units+units), 0.5)
	isRefused := units > allowed || w.line.ExceedsShare(fraction, share.Flow, share.CostOf(units))
	if isRefused {
		w.standing.refuse(now, units)
		w.refused += units
	}
	return isRefused
}

func (w *waitingRequests) takeOffered() (offered, refused int64) {
	offered, refused = w.accepted+w.refused, w.refused
	w.accepted, w.refused = 0, 0
	return offered, refused
}

// end records that requests of that many units, which had left the queue, have their answers.
func (w *waitingRequests) end(now time.Time, units int64) {
	w.unitsAhead -= units
	w.standing.answer(now, units)
}

// add puts a request behind all others of its connection.
func (w *waitingRequests) add(now time.Time, p *Request) {
	if w.length() == 0 {
		w.standing.restartIfCalm(now, w.unitsAhead)
	}
	w.standing.accept(now, p.Units, w.unitsAhead+w.units+p.Units)
	w.units += p.Units
	w.accepted += p.Units
	w.signatures += p.signatures()
	if w.line.Len() == 0 && len(w.fresh) < maxFresh {
		w.fresh = append(w.fresh, p)
		return
	}
	w.lineUp()
	if !w.line.HasClient(p.share.Flow.Client) && w.payForExpress(now, p.Units) {
		w.express = append(w.express, p)
		return
	}
	w.push(p)
}

func (w *waitingRequests) push(p *Request) {
	if w.line.Len() == 0 {
		w.arrivals = nil
	}
	w.arrivals = append(w.arrivals, arrival{p.share.Flow, p.arrived})
	w.line.Push(p.share.Flow, p)
}

// pop removes the next request from line. Turns alone would leave all of a backlog to the busiest connection, which would
// then wait for seconds behind a queue of a few hundred milliseconds. So aged requests get most of what leaves, oldest
// first. Their clients are charged for that, and so get fewer of the turns.
func (w *waitingRequests) pop(now time.Time) *Request {
	age := agedAfter
	if w.standing.isRefusing(now) {
		age = agedInOverload
	}
	for w.agedCredit > 0 && len(w.arrivals) > 0 && now.Sub(w.arrivals[0].at) >= age {
		oldest := w.arrivals[0]
		w.arrivals = w.arrivals[1:]
		if p, waits := w.line.First(oldest.flow); waits && !p.arrived.After(oldest.at) {
			w.agedCredit -= p.Units
			return w.line.PopFlow(oldest.flow)
		}
	}
	p := w.line.Pop()
	w.agedCredit = min(w.agedCredit, 0) + agedPerTurn*p.Units
	return p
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
		w.push(p)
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

// take removes the next recovery batch, whose last request may exceed room, and the requests that are found overdue. The
// batch ends at about that many signatures.
func (w *waitingRequests) take(now time.Time, room int64, signatures int) (overdue, batch []*Request) {
	leave := func(p *Request) {
		w.units -= p.Units
		w.signatures -= p.signatures()
		if p.isOverdue(now) {
			overdue = append(overdue, p)
			w.standing.expire(p.Units)
			return
		}
		batch = append(batch, p)
		room -= p.Units
		signatures -= p.signatures()
	}
	batch = make([]*Request, 0, min(w.length(), signatures))
	for _, p := range w.express {
		leave(p)
	}
	w.express = nil
	if w.units > room {
		w.lineUp()
	}
	taken := 0
	for ; taken < len(w.fresh) && (len(batch) == 0 || w.fresh[taken].signatures() <= signatures); taken++ {
		leave(w.fresh[taken])
	}
	w.fresh = slices.Delete(w.fresh, 0, taken)
	if w.isSweepDue(now) {
		w.sweptAt = now
		for _, p := range w.line.DropWhile(func(p *Request) bool { return p.isOverdue(now) }) {
			leave(p)
		}
	}
	for w.line.Len() > 0 && room > 0 && signatures > 0 {
		leave(w.pop(now))
	}
	if room <= 0 && w.units > reserveUnits {
		w.standing.heldAt = now
	}
	return overdue, batch
}
