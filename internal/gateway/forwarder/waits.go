package forwarder

import (
	"maps"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// WaitGrace is how long after the end of its wait in the book a request ends with outcome_unknown.
const WaitGrace = time.Second

// noteWaiting keeps a request that waits in the book until an answer names its ticket.
func (f *Forwarder[T]) noteWaiting(now time.Time, r *request[T], outcome *protocol.Outcome) {
	r.state, r.ticket = waiting, outcome.Ticket()
	f.waiting[r.ticket] = r.ref()
	if r.hasWaited { // The book's clock may stand still, so only its first word extends the time limit.
		return
	}
	r.hasWaited = true
	wait := min(time.Duration(outcome.WaitMs)*time.Millisecond+WaitGrace, r.limits.Latest.Sub(now))
	if end := now.Add(wait); end.After(r.limits.AnswerBy) {
		r.limits.AnswerBy = end
	}
	if f.OnWait != nil {
		f.OnWait(r.tag)
	}
}

// takeWaited returns the requests whose waits an answer ends, as if they were a frame.
func (f *Forwarder[T]) takeWaited(m *protocol.Answer) sentFrame[T] {
	frame := sentFrame[T]{number: m.Frame}
	for _, ticket := range m.Tickets {
		frame.requests = append(frame.requests, f.waiting[ticket])
		delete(f.waiting, ticket)
	}
	return frame
}

// takeAllWaiting returns the requests that wait in the book, in any order, for a new session to send again.
func (f *Forwarder[T]) takeAllWaiting() []ref[T] {
	defer clear(f.waiting)
	return slices.Collect(maps.Values(f.waiting))
}
