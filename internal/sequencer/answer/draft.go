package answer

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/sequencer/deliver"
	"github.com/keelhaul/keelhaul/internal/sequencer/order"
	"github.com/keelhaul/keelhaul/promise"
)

// A Reply is a batch whose answer may leave, wholly or in part. It is all that a Signer answers.
type Reply = deliver.Batch[*Draft]

// A Draft is the answer to a batch while it is signed and held back. All parts of the batch share it.
type Draft struct {
	order.Batch
	admittedAt time.Time     // when the Answerer got the draft
	rest       *restOfAnswer // apart, because Repeats keep it for seconds, and must not keep the requests
}

// NewDraft returns the draft for a batch that the book has just decided. Nothing of it is signed yet.
func NewDraft(batch order.Batch) *Draft { return &Draft{Batch: batch, rest: new(restOfAnswer)} }

// IsSent reports whether no later part has anything to add.
func (d *Draft) IsSent() bool { return d.rest.isSent.Load() }

// A restOfAnswer is what has not been sent of the answer to a reply.
type restOfAnswer struct {
	signing  sync.Once // sets the fields below
	isSigned atomic.Bool
	answer   *protocol.Answer
	repeats  *Repeats
	err      error

	// sending is held from the taking of a part until it is sent, because a gateway needs the parts in order.
	sending     sync.Mutex
	undelivered deliver.Undelivered // as of the last part

	isSent atomic.Bool // no later part has anything to add
}

// takePart returns the next answer, which defers the receipts that must still wait, and keeps only the deferred
// outcomes. It returns nil in place of a late answer that would defer everything again.
func (r *restOfAnswer) takePart() *protocol.Answer {
	part := *r.answer
	r.answer.Late = true
	r.answer.Outcomes = nil
	var scratch promise.Promise
	for i, outcome := range part.Outcomes {
		switch isHeld := r.undelivered.HoldsBack(&outcome, &scratch); {
		case isHeld && r.undelivered.IsGivenUp():
			part.Outcomes[i] = protocol.Outcome{Refusal: refusal.OutcomeUnknown}
		case isHeld || outcome.Deferred:
			r.answer.Outcomes = append(r.answer.Outcomes, outcome)
			part.Outcomes[i] = protocol.Outcome{Deferred: true}
		}
	}
	r.isSent.Store(len(r.answer.Outcomes) == 0)
	if part.Late && len(r.answer.Outcomes) == len(part.Outcomes) {
		return nil
	}
	return &part
}

// fill puts the outcomes of the late answer to the reply's Repeats in their places.
func (r *restOfAnswer) fill(late *protocol.Answer) {
	outcomes := late.Outcomes
	for i := range r.answer.Outcomes {
		if place := &r.answer.Outcomes[i]; place.Deferred {
			if *place, outcomes = outcomes[0], outcomes[1:]; len(place.Statement) > 0 {
				place.Batch += uint16(len(r.answer.Batches))
			}
		}
	}
	r.answer.Batches = slices.Concat(r.answer.Batches, late.Batches)
}
