package deliver

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/internal/sequencer/book"
	"github.com/keelhaul/keelhaul/internal/sequencer/chains"
	"github.com/keelhaul/keelhaul/internal/sequencer/intake"
	"github.com/keelhaul/keelhaul/internal/sequencer/order"
	"github.com/keelhaul/keelhaul/internal/sequencer/settle"
	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
	"github.com/keelhaul/keelhaul/promise"
)

// A receipt leaves only once its chains have acknowledged its legs, because it is then honored even if all sequencers
// vanish (G22). Usually all chains do so within milliseconds, and a frame gets one answer. But a slow chain must not
// hold up the others (G26), so a batch that awaits only slow chains leaves in parts. The first part defers the receipts
// that name those chains, and another part follows as each chain catches up. The batch is signed only once.
// A deferred receipt cannot be built from that part, which lacks the promise itself.
//
// A chain that is down, or over Tuning.LagLimit behind, gets no new promises. Its last receipts wait for as long as a
// gateway does, and their clients are then told to ask again. Once a promise's deadline has passed, nothing can change
// its verdict, and its receipt may leave in any case.

// MaxReceiptWait is how long a receipt waits for its chains. A gateway gives up after 5 s, and the request has already
// spent some of that time in the log.
const MaxReceiptWait = 4500 * time.Millisecond

// An Outbox holds the decided batches until their chains have the legs, and an anchor has the promises. With each batch
// it keeps a draft of type D.
type Outbox[D Draft] struct {
	book       *book.View
	tracker    *Tracker
	settlement *settle.View
	passOn     func(Batch[D])

	unsent     []heldBatch[D]    // the batches of which nothing has left, oldest first
	partlySent []heldBatch[D]    // the batches whose receipts have left, except for those that name a slow chain
	ends       []protocol.Cursor // the end of each chain's legs when the last batch was added
}

// A heldBatch is what an outbox keeps of an order.Batch.
type heldBatch[D Draft] struct {
	frame     intake.Frame
	next      promise.Sequence
	decidedAt time.Time
	draft     D

	awaited    []AwaitedLegs // the chains that may lack legs of the batch's promises, new or repeated
	wait       waitStage
	isFollowUp bool // a part has left
}

// A waitStage says how far a batch's wait for its chains has gone.
type waitStage uint8

const (
	waitIsShort waitStage = iota
	waitIsLong            // the awaited chains are failing
	waitIsOver            // the receipts that still wait give way to outcome_unknown
)

// NewOutbox returns an empty outbox, which gives passOn each batch, or each part of one, that may leave.
func NewOutbox[D Draft](book *book.View, tracker *Tracker, settlement *settle.View, passOn func(Batch[D])) *Outbox[D] {
	return &Outbox[D]{book: book, tracker: tracker, settlement: settlement, passOn: passOn}
}

// Add takes a batch that the book has just decided, and the draft of its answer.
func (o *Outbox[D]) Add(batch order.Batch, draft D) {
	awaited := o.legsToAwait(batch.EndsWaits() || slices.ContainsFunc(batch.Decisions.List, mayRepeat))
	o.unsent = append(o.unsent, heldBatch[D]{
		frame: batch.Frame, next: batch.Next, decidedAt: batch.DecidedAt, draft: draft, awaited: awaited,
	})
}

func mayRepeat(d admission.Decision) bool { return d.Earlier != nil }

// legsToAwait returns the end of the legs of each chain that has got some since the last batch. An earlier promise may
// name any chain, so a batch that may repeat one awaits them all. So does one that ends waits, because several such
// batches share one decision.
func (o *Outbox[D]) legsToAwait(awaitsAll bool) []AwaitedLegs {
	monitor, known := o.tracker.chains, o.book.Genesis().Chains
	o.ends = append(o.ends, make([]protocol.Cursor, max(0, monitor.Count()-len(o.ends)))...)
	awaited := make([]AwaitedLegs, 0, min(monitor.Count(), 8))
	for chain := range monitor.Count() {
		end := o.book.CommitCursor(chain)
		if (awaitsAll || end != o.ends[chain]) && !monitor.HasAcknowledged(chain, end) {
			awaited = append(awaited, AwaitedLegs{Chain: chain, End: end, chainID: known[chain].ChainID})
		}
		o.ends[chain] = end
	}
	return awaited
}

// HasNewBatch reports whether a batch was decided at the current time.
func (o *Outbox[D]) HasNewBatch(now time.Time) bool {
	return len(o.unsent) > 0 && o.unsent[len(o.unsent)-1].decidedAt.Equal(now)
}

// IsEmpty reports whether every decided batch has been passed on, except for the receipts that wait for a failing chain.
// A successor can give those as well as this replica.
func (o *Outbox[D]) IsEmpty() bool {
	return len(o.unsent) == 0 && !slices.ContainsFunc(o.partlySent, func(held heldBatch[D]) bool { return held.wait == waitIsShort })
}

// Frames yields the frames of which nothing has left, oldest first.
func (o *Outbox[D]) Frames(yield func(*intake.Frame) bool) {
	for i := 0; i < len(o.unsent) && yield(&o.unsent[i].frame); i++ {
	}
}

// Release passes on the batches whose legs have arrived. Each gateway's batches leave in order.
func (o *Outbox[D]) Release(now time.Time) {
	if len(o.unsent)+len(o.partlySent) == 0 {
		return
	}
	o.tracker.Refresh()
	o.releaseLaterParts(now)
	waiting := make([]string, 0, 8) // the gateways of which a batch stays
	staying := 0
	for i := range o.unsent {
		held := &o.unsent[i]
		if !slices.Contains(waiting, held.frame.Gateway) {
			if o.tracker.IsAnchored(held.next) && !o.awaitsQuickChain(now, held) {
				o.releaseFirstPart(now, held)
				continue
			}
			waiting = append(waiting, held.frame.Gateway)
		}
		if staying < i {
			o.unsent[staying] = *held
		}
		staying++
	}
	o.unsent = slices.Delete(o.unsent, staying, len(o.unsent))
}

// releaseFirstPart passes on a whole batch, or as much of it as names no awaited chain.
func (o *Outbox[D]) releaseFirstPart(now time.Time, held *heldBatch[D]) {
	if o.updateAwaited(now, held); len(held.awaited) == 0 {
		o.passOn(Batch[D]{Draft: held.draft})
		return
	}
	o.sendPart(now, held)
	o.partlySent = append(o.partlySent, *held)
}

// releaseLaterParts passes on another part of each batch whose wait has changed.
func (o *Outbox[D]) releaseLaterParts(now time.Time) {
	for i := range o.partlySent {
		held := &o.partlySent[i]
		awaited, wait := len(held.awaited), held.wait
		o.updateAwaited(now, held)
		if len(held.awaited) < awaited || held.wait > wait {
			o.sendPart(now, held)
		}
	}
	o.partlySent = slices.DeleteFunc(o.partlySent, func(held heldBatch[D]) bool {
		return len(held.awaited) == 0 || held.wait == waitIsOver || held.draft.IsSent()
	})
}

// awaitsQuickChain reports whether a batch is likely to become whole so soon that it should not leave in parts.
func (o *Outbox[D]) awaitsQuickChain(now time.Time, held *heldBatch[D]) bool {
	isQuick := func(legs AwaitedLegs) bool {
		return o.tracker.ExpectsSoon(now, legs) && !o.tracker.delivery(now, legs.Chain).IsSlow
	}
	return slices.ContainsFunc(held.awaited, isQuick) && timing.Elapsed(held.decidedAt, now) <= chains.SlowChainDelay
}

// updateAwaited removes from held.awaited the chains that have the legs, and advances held.wait.
func (o *Outbox[D]) updateAwaited(now time.Time, held *heldBatch[D]) {
	held.awaited = slices.DeleteFunc(held.awaited, func(legs AwaitedLegs) bool { return !o.tracker.Awaits(now, legs) })
	switch waited := timing.Elapsed(held.decidedAt, now); {
	case waited > MaxReceiptWait:
		held.wait = waitIsOver
	case waited > o.tracker.tuning.LagLimit || !o.tracker.ExpectsSoon(now, held.awaited...):
		held.wait = waitIsLong
	}
}

// sendPart passes on a batch with a copy of its wait as that stands now, because another goroutine reads it.
func (o *Outbox[D]) sendPart(now time.Time, held *heldBatch[D]) {
	awaited := slices.Clone(held.awaited)
	for i, legs := range awaited {
		awaited[i].received = o.tracker.delivery(now, legs.Chain).Received
	}
	o.passOn(Batch[D]{
		Draft:       held.draft,
		Undelivered: Undelivered{awaited: awaited, settlementHeight: o.settlement.Height(), isGivenUp: held.wait == waitIsOver},
		IsFollowUp:  held.isFollowUp,
	})
	held.isFollowUp = true
}
