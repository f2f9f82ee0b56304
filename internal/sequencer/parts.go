package sequencer

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/promise"
)

// A receipt leaves only once its chains have acknowledged its legs, because it is then honored even if all sequencers
// vanish (G22). Usually all chains do so within milliseconds, and a frame gets one answer. But a slow chain must not
// hold up the others (G26), so a reply that awaits only slow chains leaves in parts. The first part defers the receipts
// that name those chains, and another part follows as each chain catches up. The batch is signed once, for the first
// part. A deferred receipt cannot be built from that part, which lacks the promise itself.
//
// A chain that is down, or over Tuning.LagLimit behind, gets no new promises, and its last ones are not held back.

// slowChainDelay is the delay above which a chain is slow. It is three times as long as a chain lets legs gather.
const slowChainDelay = 15 * time.Millisecond

// An outbox holds the decided replies until their chains have the legs.
type outbox struct {
	*environment
	keeper *bookkeeper
	eras   *eraView
	chains *chainMonitor

	replies    []*Reply // the replies of which nothing has left, oldest first
	partlySent []*Reply // the replies whose receipts have left, except for those that name a slow chain
}

// add takes the reply of a frame that the book has just decided.
func (o *outbox) add(reply *Reply, decisions *admission.Decisions) {
	reply.Decisions = decisions
	reply.isRevised = o.keeper.partlyDecided || reply.endsWaits()
	if basis := o.keeper.refusalBasis; !o.eras.holds(basis) {
		reply.unheld = basis
	}
	reply.times.decided = o.now
	reply.awaited = o.legsToAwait()
	o.replies = append(o.replies, reply)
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
}

// legsToAwait returns the end of each chain's legs in the book.
func (o *outbox) legsToAwait() []awaitedLegs {
	awaited := make([]awaitedLegs, len(o.chains.links))
	for chain := range awaited {
		awaited[chain] = awaitedLegs{chain, o.network.Genesis.Chains[chain].ChainID, o.keeper.book.CommitCursor(chain)}
	}
	return awaited
}

// A chainDelivery says how the delivery of legs to one chain stands.
type chainDelivery struct {
	received  protocol.Cursor // how far the chain has acknowledged legs, to any replica
	isSlow    bool            // the chain answers this replica late, or only answers others
	isFailing bool            // the chain is down, or lags too much to get promises
}

func (cm *chainMonitor) deliveries() []chainDelivery {
	deliveries := make([]chainDelivery, len(cm.links))
	for chain := range deliveries {
		link := &cm.links[chain]
		own, best := link.ownStatus(cm.now), link.bestStatus(cm.now)
		deliveries[chain] = chainDelivery{
			received:  acknowledged(&best),
			isSlow:    !own.Known || own.DelayMs > millis(slowChainDelay),
			isFailing: !best.Known || best.DelayMs > millis(cm.network.Tuning.LagLimit) || link.disconnected(),
		}
		if link.ack.Compare(deliveries[chain].received) > 0 {
			deliveries[chain].received = link.ack
		}
	}
	return deliveries
}

// isEmpty reports whether every decided frame has been passed to the host in full.
func (o *outbox) isEmpty() bool { return len(o.replies) == 0 && len(o.partlySent) == 0 }

// release passes the replies whose legs have arrived to the host, which signs them and answers the gateways.
func (o *outbox) release() {
	if o.isEmpty() {
		return
	}
	deliveries := o.chains.deliveries()
	for _, reply := range o.partlySent {
		before := len(reply.awaited)
		o.updateAwaited(reply, deliveries)
		if len(reply.awaited) < before {
			o.sendPart(reply)
		}
	}
	o.partlySent = slices.DeleteFunc(o.partlySent, func(reply *Reply) bool { return len(reply.awaited) == 0 })

	isQuick := func(legs awaitedLegs) bool { return !deliveries[legs.chain].isSlow }
	count := 0
	for _, reply := range o.replies {
		o.updateAwaited(reply, deliveries)
		if slices.ContainsFunc(reply.awaited, isQuick) && elapsed(reply.times.decided, o.now) <= slowChainDelay {
			break
		}
		count++
		if len(reply.awaited) == 0 {
			o.host.Reply(reply)
			continue
		}
		reply.rest = new(restOfAnswer)
		o.sendPart(reply)
		o.partlySent = append(o.partlySent, reply)
	}
	o.replies = slices.Delete(o.replies, 0, count)
}

// updateAwaited removes from reply.awaited the chains that have the legs, or are no longer waited for.
func (o *outbox) updateAwaited(reply *Reply, deliveries []chainDelivery) {
	isOverdue := elapsed(reply.times.decided, o.now) > o.network.Tuning.LagLimit
	reply.awaited = slices.DeleteFunc(reply.awaited, func(legs awaitedLegs) bool {
		delivery := &deliveries[legs.chain]
		return isOverdue || delivery.isFailing || delivery.received.Compare(legs.end) >= 0
	})
}

// sendPart gives the host a copy of a reply as it stands now, because the host reads it on another goroutine.
func (o *outbox) sendPart(reply *Reply) {
	part := *reply
	part.awaited = slices.Clone(reply.awaited)
	o.host.Reply(&part)
	reply.isFollowUp = true
}

// A restOfAnswer is what has not been sent of the answer to a reply that leaves in parts.
type restOfAnswer struct {
	answer  *protocol.Answer // nil until the reply is signed
	repeats *Repeats
}

// takePart returns the next answer, which defers the receipts that name an awaited chain, and keeps only the deferred
// outcomes. It returns nil in place of a late answer that would defer everything again.
func (r *restOfAnswer) takePart(awaited []awaitedLegs) *protocol.Answer {
	part := *r.answer
	r.answer.Late = true
	r.answer.Outcomes = nil
	var scratch promise.Promise
	for i, outcome := range part.Outcomes {
		if outcome.Deferred || namesAwaitedChain(&outcome, awaited, &scratch) {
			r.answer.Outcomes = append(r.answer.Outcomes, outcome)
			part.Outcomes[i] = protocol.Outcome{Deferred: true}
		}
	}
	if part.Late && len(r.answer.Outcomes) == len(part.Outcomes) {
		return nil
	}
	return &part
}

// namesAwaitedChain reports whether an outcome is a promise with a leg on an awaited chain, and reads it into scratch.
func namesAwaitedChain(outcome *protocol.Outcome, awaited []awaitedLegs, scratch *promise.Promise) bool {
	if len(outcome.Statement) == 0 || len(awaited) == 0 {
		return false
	}
	in := wire.Reader{Rest: outcome.Statement}
	in.Statement(scratch, outcome.Sequence())
	return slices.ContainsFunc(scratch.Legs, func(leg promise.Leg) bool {
		return slices.ContainsFunc(awaited, func(legs awaitedLegs) bool { return legs.chainID == leg.ChainID })
	})
}
