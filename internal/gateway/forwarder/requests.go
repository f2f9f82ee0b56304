package forwarder

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
)

// A state says which of the Forwarder's lists has a request.
type state uint8

const (
	ended       state = iota // it has its Result
	unsent                   // no sequencer has seen it
	toResend                 // it was sent in an earlier session, and so may have been admitted
	inFlight                 // its frame has no answer
	deferred                 // it is decided, and waits for a late answer
	waiting                  // it waits in the book; see waits.go
	undoable                 // its refusal waits for settlement; see undoable.go
	undelivered              // its receipt waits for its chains; see delivery.go
)

// Limits are the times by which a request ends.
type Limits struct {
	// SendBy is when it is refused as unavailable, unless it has been sent.
	SendBy time.Time
	// AnswerBy is when it ends with outcome_unknown. A wait in the book puts that off, but not beyond Latest.
	AnswerBy, Latest time.Time
}

// A request is the one record of a call to Submit. Later requests use its memory again, so lists hold only a ref.
type request[T any] struct {
	tag    T
	data   []byte
	units  int64
	limits Limits
	// number counts the calls to Submit.
	number uint64
	// ticket is valid in the state waiting.
	ticket uint64
	// place is the request's index in deadlines.recent, or in deadlines.sorted if isSorted is set.
	place    int
	isSorted bool
	state    state
	// hasWaited is set once the book has let the request wait, and isResent once it has been sent in an earlier session.
	hasWaited, isResent bool
}

// deadline returns when the request ends if nothing else happens. It never moves back.
func (r *request[T]) deadline() time.Time {
	if r.state == unsent {
		return r.limits.SendBy
	}
	return r.limits.AnswerBy
}

// A ref names a request, also after its end. So a request that expires needs no search of the lists, and keeps its place among the
// outcomes of its frame.
type ref[T any] struct {
	record *request[T]
	number uint64
}

func (r *request[T]) ref() ref[T] { return ref[T]{r, r.number} }

// open returns the request, or nil if it has ended.
func (r ref[T]) open() *request[T] {
	if r.record == nil || r.record.number != r.number || r.record.state == ended {
		return nil
	}
	return r.record
}

func (r ref[T]) hasEnded() bool { return r.open() == nil }

// maxSpareRecords bounds the records that are kept for later requests.
const maxSpareRecords = 4096

// Submit queues a request, encoded by protocol.AppendRequest, for the next Flush. The caller must bound the backlog.
// The request has the usual time limits, which count from arrived.
func (f *Forwarder[T]) Submit(arrived time.Time, data []byte, tag T) {
	const never = time.Hour
	f.SubmitWithin(Limits{arrived.Add(UnavailableAfter), arrived.Add(UnknownAfter), arrived.Add(never)}, data, Units(len(data)), tag)
}

// SubmitWithin is Submit with other time limits, for a request that the caller counts as that many units.
func (f *Forwarder[T]) SubmitWithin(limits Limits, data []byte, units int64, tag T) {
	var r *request[T]
	if last := len(f.spareRecords) - 1; last >= 0 {
		r, f.spareRecords = f.spareRecords[last], f.spareRecords[:last]
	} else {
		r = new(request[T])
	}
	*r = request[T]{tag: tag, data: data, units: units, limits: limits, number: f.submitted, state: unsent}
	f.submitted++
	f.load.submitted += units
	if len(f.unsent) == 0 {
		f.unsent = f.shortUnsent[:0]
	}
	f.unsent = append(f.unsent, r.ref())
	f.deadlines.add(r)
}

// end gives a request its one Result. The record must not be used afterwards.
func (f *Forwarder[T]) end(r *request[T], outcome *protocol.Outcome, batches []protocol.SignedBatch) {
	if r.state == ended {
		panic("forwarder: a request has ended twice")
	}
	f.results = append(f.results, Result[T]{Tag: r.tag, Outcome: *outcome, Batches: batches})
	f.deadlines.remove(r)
	if *r = (request[T]{}); len(f.spareRecords) < maxSpareRecords {
		f.spareRecords = append(f.spareRecords, r)
	}
}

// giveUp ends a request without the leader's word.
func (f *Forwarder[T]) giveUp(r *request[T]) {
	outcome := protocol.Outcome{Refusal: refusal.OutcomeUnknown}
	switch r.state {
	case unsent:
		outcome.Refusal = refusal.Unavailable
	case waiting:
		delete(f.waiting, r.ticket)
	}
	f.end(r, &outcome, nil)
}
