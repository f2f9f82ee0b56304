package forwarder

import (
	"maps"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
)

// waitGrace is how long after the end of its wait in the book a request ends with outcome_unknown.
const waitGrace = time.Second

// noteWaiting keeps a request that waits in the book until an answer names its ticket.
func (f *Forwarder[T]) noteWaiting(now time.Time, r request[T], outcome *protocol.Outcome) {
	if !r.hasWaited { // The book's clock may stand still, so only its first word extends the time limit.
		end := now.Add(time.Duration(outcome.WaitMs)*time.Millisecond + waitGrace)
		r.arrived = slices.MaxFunc([]time.Time{r.arrived, end.Add(-UnknownAfter)}, time.Time.Compare)
		r.hasWaited = true
	}
	f.waiting[outcome.Ticket()] = r
}

// takeWaited returns the requests whose waits an answer ends, as if they were a frame.
func (f *Forwarder[T]) takeWaited(m *protocol.Answer) sentFrame[T] {
	frame := sentFrame[T]{number: m.Frame, size: len(m.Tickets)}
	for _, ticket := range m.Tickets {
		r, waits := f.waiting[ticket]
		delete(f.waiting, ticket)
		r.hasResult = !waits
		frame.requests = append(frame.requests, r)
	}
	return frame
}

// sweepWaiting is sweep for the requests that wait in the book.
func (f *Forwarder[T]) sweepWaiting(arrivedBy time.Time) {
	var expired []uint64
	for ticket, r := range f.waiting {
		if !r.arrived.After(arrivedBy) {
			expired = append(expired, ticket)
		}
	}
	slices.Sort(expired)
	for _, ticket := range expired {
		f.finish(f.waiting[ticket], protocol.Outcome{Refusal: refusal.OutcomeUnknown}, nil)
		delete(f.waiting, ticket)
	}
}

// takeAllWaiting returns the requests that wait in the book, in any order, for a new session to send again.
func (f *Forwarder[T]) takeAllWaiting() []request[T] {
	defer clear(f.waiting)
	return slices.Collect(maps.Values(f.waiting))
}
