package sequencer

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/promise"
)

// A receipt leaves only once its chains have acknowledged its legs, because it is then honored even if all sequencers
// vanish (G22). Usually all chains do so within milliseconds, and a frame gets one answer. But a slow chain must not
// hold up the others (G26), so a reply that awaits only slow chains leaves in parts. The first part defers the receipts
// that name those chains, and another part follows as each chain catches up. The batch is signed only once.
// A deferred receipt cannot be built from that part, which lacks the promise itself.
//
// A chain that is down, or over Tuning.LagLimit behind, gets no new promises. Its last receipts wait for as long as a
// gateway does, and their clients are then told to ask again. Once a promise's deadline has passed, nothing can change
// its verdict, and its receipt may leave in any case.

const (
	// slowChainDelay is the delay above which a chain is slow.
	slowChainDelay = 15 * time.Millisecond
	// maxReceiptWait is how long a receipt waits for its chains.
	maxReceiptWait = maxRepeatWait
)

// An outbox holds the decided replies until their chains have the legs, and an anchor has the promises.
type outbox struct {
	*environment
	keeper     *bookkeeper
	eras       *eraView
	chains     *chainMonitor
	settlement *settlementView

	replies    []*Reply // the replies of which nothing has left, oldest first
	partlySent []*Reply // the replies whose receipts have left, except for those that name a slow chain

	ends       []protocol.Cursor     // the end of each chain's legs when the last reply was added
	deliveries map[int]chainDelivery // by chain, during a release

	anchoredHere, anchoredAtPeer promise.Sequence // the last promise in this replica's anchor, and in any other's
}

// add takes the reply of a frame that the book has just decided.
func (o *outbox) add(reply *Reply, decisions *admission.Decisions) {
	reply.Decisions, reply.basis, reply.next = decisions, protocol.Basis(o.Replica.Position().Applied), o.keeper.book.NextSequence
	reply.isRevised = o.keeper.partlyDecided || reply.endsWaits()
	if basis := o.keeper.refusalBasis; !o.eras.holds(basis) {
		reply.unheld = basis
	}
	reply.times.decided = o.now
	reply.awaited = o.legsToAwait(reply.endsWaits() || slices.ContainsFunc(decisions.List, mayRepeat))
	reply.rest = new(restOfAnswer)
	o.replies = append(o.replies, reply)
	o.host.Sign(reply)
}

// hasNewReplies reports whether a reply was decided at the current time.
func (o *outbox) hasNewReplies() bool {
	return len(o.replies) > 0 && o.replies[len(o.replies)-1].times.decided.Equal(o.now)
}

// awaitedLegs are the legs of one chain up to a cursor.
type awaitedLegs struct {
	chain   int
	chainID uint64
	end     protocol.Cursor
	// received is chainDelivery.received, as of the reply's last part.
	received protocol.Cursor
}

func mayRepeat(d admission.Decision) bool { return d.Earlier != nil }

// legsToAwait returns the end of the legs of each chain that has got some since the last reply. An earlier promise may
// name any chain, so a reply that may repeat one awaits them all. So does one that ends waits, because several such
// replies share one decision.
func (o *outbox) legsToAwait(awaitsAll bool) []awaitedLegs {
	links, chains := o.chains.links, o.keeper.book.Genesis().Chains
	o.ends = append(o.ends, make([]protocol.Cursor, max(0, len(links)-len(o.ends)))...)
	awaited := make([]awaitedLegs, 0, min(len(links), 8))
	for chain := range links {
		end := o.keeper.book.CommitCursor(chain)
		if (awaitsAll || end != o.ends[chain]) && links[chain].ack.Compare(end) < 0 {
			awaited = append(awaited, awaitedLegs{chain: chain, chainID: chains[chain].ChainID, end: end})
		}
		o.ends[chain] = end
	}
	return awaited
}

// A chainDelivery says how the delivery of legs to one chain stands.
type chainDelivery struct {
	received  protocol.Cursor // how far the chain has acknowledged legs, to any replica
	isSlow    bool            // the chain answers this replica late, or only answers others
	isFailing bool            // the chain is down, or lags too much to get promises
}

func (cm *chainMonitor) delivery(chain int) chainDelivery {
	link := &cm.links[chain]
	own, best := link.ownStatus(cm.now), link.bestStatus(cm.now)
	afterFinal := protocol.Cursor{Block: cm.keeper.book.Final(chain) + 1}
	return chainDelivery{
		received:  later(link.received(cm.now, &best, cm.network.Tuning.LagLimit), afterFinal),
		isSlow:    !own.Known || own.DelayMs > millis(slowChainDelay),
		isFailing: !best.Known || best.DelayMs > millis(cm.network.Tuning.LagLimit) || link.disconnected(),
	}
}

// delivery returns chainMonitor.delivery, which is costly, and is therefore computed at most once in a release.
func (o *outbox) delivery(chain int) chainDelivery {
	delivery, isKnown := o.deliveries[chain]
	if !isKnown {
		delivery = o.chains.delivery(chain)
		o.deliveries[chain] = delivery
	}
	return delivery
}

// isEmpty reports whether every decided frame has been passed to the host, except for the receipts that wait for a
// failing chain. A successor can give those as well as this replica.
func (o *outbox) isEmpty() bool {
	return len(o.replies) == 0 && !slices.ContainsFunc(o.partlySent, func(reply *Reply) bool { return reply.wait == waitIsShort })
}

// release passes the replies whose legs have arrived to the host, which answers the gateways. Each gateway's
// replies leave in order.
func (o *outbox) release() {
	if len(o.replies)+len(o.partlySent) == 0 {
		return
	}
	clear(o.deliveries)
	for _, reply := range o.partlySent {
		chains, wait := len(reply.awaited), reply.wait
		o.updateAwaited(reply)
		if len(reply.awaited) < chains || reply.wait > wait {
			o.sendPart(reply)
		}
	}
	o.partlySent = slices.DeleteFunc(o.partlySent, func(reply *Reply) bool {
		return len(reply.awaited) == 0 || reply.wait == waitIsOver || reply.rest.isSent.Load()
	})

	waiting := make([]string, 0, 8) // the gateways of which a reply stays
	o.replies = slices.DeleteFunc(o.replies, func(reply *Reply) bool {
		if slices.Contains(waiting, reply.Gateway) {
			return false
		}
		if !o.isAnchored(reply.next) || o.awaitsQuickChain(reply) {
			waiting = append(waiting, reply.Gateway)
			return false
		}
		if o.updateAwaited(reply); len(reply.awaited) == 0 {
			o.host.Reply(reply)
			return true
		}
		o.sendPart(reply)
		o.partlySent = append(o.partlySent, reply)
		return true
	})
}

// awaitsQuickChain reports whether a reply is likely to become whole so soon that it should not leave in parts.
func (o *outbox) awaitsQuickChain(reply *Reply) bool {
	isQuick := func(legs awaitedLegs) bool { return o.expectsSoon(legs) && !o.delivery(legs.chain).isSlow }
	return slices.ContainsFunc(reply.awaited, isQuick) && elapsed(reply.times.decided, o.now) <= slowChainDelay
}

func (o *outbox) awaits(legs awaitedLegs) bool {
	return o.chains.links[legs.chain].ack.Compare(legs.end) < 0 && o.delivery(legs.chain).received.Compare(legs.end) < 0
}

// expectsSoon reports whether legs are awaited from a chain that is not failing.
func (o *outbox) expectsSoon(legs awaitedLegs) bool {
	return o.awaits(legs) && !o.delivery(legs.chain).isFailing
}

// A waitStage says how far a reply's wait for its chains has gone.
type waitStage uint8

const (
	waitIsShort waitStage = iota
	waitIsLong            // the awaited chains are failing
	waitIsOver            // the receipts that still wait give way to outcome_unknown
)

// updateAwaited removes from reply.awaited the chains that have the legs, and advances reply.wait.
func (o *outbox) updateAwaited(reply *Reply) {
	reply.awaited = slices.DeleteFunc(reply.awaited, func(legs awaitedLegs) bool { return !o.awaits(legs) })
	switch waited := elapsed(reply.times.decided, o.now); {
	case waited > maxReceiptWait:
		reply.wait = waitIsOver
	case waited > o.network.Tuning.LagLimit || !slices.ContainsFunc(reply.awaited, o.expectsSoon):
		reply.wait = waitIsLong
	}
}

// sendPart gives the host a copy of a reply as it stands now, because the host reads it on another goroutine.
func (o *outbox) sendPart(reply *Reply) {
	part := *reply
	part.awaited, part.settlementHeight = slices.Clone(reply.awaited), o.settlement.height()
	for i, legs := range part.awaited {
		part.awaited[i].received = o.delivery(legs.chain).received
	}
	o.host.Reply(&part)
	reply.isFollowUp = true
}

// A restOfAnswer is what has not been sent of the answer to a reply.
type restOfAnswer struct {
	signing  sync.Once // sets the fields below
	isSigned atomic.Bool
	answer   *protocol.Answer
	repeats  *Repeats
	err      error

	// sending is held from the taking of a part until it is sent, because a gateway needs the parts in order.
	sending     sync.Mutex
	undelivered // as of the reply's last part, and so is wait
	wait        waitStage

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
		switch isHeld := r.holdsBack(&outcome, &scratch); {
		case isHeld && r.wait == waitIsOver:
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

// undelivered says which receipts may not leave yet.
type undelivered struct {
	awaited          []awaitedLegs // the chains that may lack legs of a frame's promises, new or repeated
	settlementHeight uint64
}

// holdsBack reports whether an outcome is an open promise with a leg that its chain lacks. It reads it into scratch.
func (u *undelivered) holdsBack(outcome *protocol.Outcome, scratch *promise.Promise) bool {
	if len(outcome.Statement) == 0 || len(u.awaited) == 0 {
		return false
	}
	in := wire.Reader{Rest: outcome.Statement}
	in.Statement(scratch, outcome.Sequence())
	return u.settlementHeight <= scratch.Deadline && slices.ContainsFunc(scratch.Legs, func(leg promise.Leg) bool {
		start := protocol.Cursor{Block: leg.BlockNumber, Next: leg.Position}
		lacks := func(legs awaitedLegs) bool { return legs.chainID == leg.ChainID && legs.received.Compare(start) <= 0 }
		return slices.ContainsFunc(u.awaited, lacks)
	})
}
