package sequencer

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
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
// A chain that is down, or over Tuning.LagLimit behind, gets no new promises, and its last ones are not held back.

// slowChainDelay is the delay above which a chain is slow.
const slowChainDelay = 15 * time.Millisecond

// An outbox holds the decided replies until their chains have the legs.
type outbox struct {
	*environment
	keeper *bookkeeper
	eras   *eraView
	chains *chainMonitor

	replies    []*Reply // the replies of which nothing has left, oldest first
	partlySent []*Reply // the replies whose receipts have left, except for those that name a slow chain

	ends       []protocol.Cursor     // the end of each chain's legs when the last reply was added
	deliveries map[int]chainDelivery // by chain, during a release
}

// add takes the reply of a frame that the book has just decided.
func (o *outbox) add(reply *Reply, decisions *admission.Decisions) {
	reply.Decisions = decisions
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
			awaited = append(awaited, awaitedLegs{chain, chains[chain].ChainID, end})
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
	return chainDelivery{
		received:  acknowledged(&best),
		isSlow:    !own.Known || own.DelayMs > millis(slowChainDelay),
		isFailing: !best.Known || best.DelayMs > millis(cm.network.Tuning.LagLimit) || link.disconnected(),
	}
}

// awaits reports whether receipts must still wait for the legs.
func (d chainDelivery) awaits(legs awaitedLegs) bool {
	return !d.isFailing && d.received.Compare(legs.end) < 0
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

// isEmpty reports whether every decided frame has been passed to the host in full.
func (o *outbox) isEmpty() bool { return len(o.replies) == 0 && len(o.partlySent) == 0 }

// release passes the replies whose legs have arrived to the host, which answers the gateways. Each gateway's
// replies leave in order.
func (o *outbox) release() {
	if o.isEmpty() {
		return
	}
	clear(o.deliveries)
	for _, reply := range o.partlySent {
		before := len(reply.awaited)
		o.updateAwaited(reply)
		if len(reply.awaited) < before {
			o.sendPart(reply)
		}
	}
	o.partlySent = slices.DeleteFunc(o.partlySent, func(reply *Reply) bool { return len(reply.awaited) == 0 })

	waiting := make([]string, 0, 8) // the gateways of which a reply stays
	o.replies = slices.DeleteFunc(o.replies, func(reply *Reply) bool {
		if slices.Contains(waiting, reply.Gateway) {
			return false
		}
		if o.awaitsQuickChain(reply) {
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
	isQuick := func(legs awaitedLegs) bool { return o.awaits(legs) && !o.delivery(legs.chain).isSlow }
	return slices.ContainsFunc(reply.awaited, isQuick) && elapsed(reply.times.decided, o.now) <= slowChainDelay
}

func (o *outbox) awaits(legs awaitedLegs) bool {
	return o.chains.links[legs.chain].ack.Compare(legs.end) < 0 && o.delivery(legs.chain).awaits(legs)
}

// updateAwaited removes from reply.awaited the chains that have the legs, or are no longer waited for.
func (o *outbox) updateAwaited(reply *Reply) {
	isOverdue := elapsed(reply.times.decided, o.now) > o.network.Tuning.LagLimit
	reply.awaited = slices.DeleteFunc(reply.awaited, func(legs awaitedLegs) bool { return isOverdue || !o.awaits(legs) })
}

// sendPart gives the host a copy of a reply as it stands now, because the host reads it on another goroutine.
func (o *outbox) sendPart(reply *Reply) {
	part := *reply
	part.awaited = slices.Clone(reply.awaited)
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
