package admission

import (
	"bytes"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
)

// The book looks at this many legs and bytes for one chain of a trial. If more have come since, the trial is outdated.
const maxLegsAfterTrial, maxBytesAfterTrial = 256, 32 << 10

// checkTrial refuses a request that check has planned, if its protocol.Trial has failed or no longer holds. With Contended, the
// decision's Number is the block that the legs would have got on that chain. No request has a trial before Rules11.
func (b *Book) checkTrial(r *protocol.Request) Decision {
	if r.Trial.HasFailed {
		return Decision{Refusal: refusal.WouldRevert}
	}
	for _, tried := range r.Trial.Chains {
		leg := slices.IndexFunc(r.Txs, func(tx ethtx.Tx) bool { return tx.ChainID == tried.ChainID })
		if leg < 0 {
			return Decision{Refusal: refusal.Malformed}
		}
		planned := &b.plan.legs[leg]
		if planned.block != tried.Block || !b.chains[planned.chain].isUndisturbedSince(&tried, r) {
			return Decision{Refusal: refusal.Contended, Chain: uint8(planned.chain), Number: uint64(planned.block)}
		}
	}
	return Decision{}
}

// isUndisturbedSince reports whether the chain has all legs that a request was tried after, and no later one that its trial watches.
func (c *chain) isUndisturbedSince(tried *protocol.TriedChain, r *protocol.Request) bool {
	cursor, watches := tried.After, r.Trial.Watches
	if first := c.block(cursor.Block); cursor.Block <= c.Final || cursor.Next > 0 && (first == nil || first.legs.count < cursor.Next) {
		return false
	}
	var legs, searched int
	isWatched := func(l *leg) bool {
		isRecipient := func(tx ethtx.Tx) bool { return tx.ChainID == c.ChainID && tx.To == l.to }
		if legs++; watches == protocol.WatchAll || legs > maxLegsAfterTrial || slices.ContainsFunc(r.Txs, isRecipient) {
			return true
		}
		if watches != protocol.WatchContracts || len(tried.Contracts) == 0 {
			return false
		}
		isNamed := func(contract common.Address) bool { return bytes.Contains(l.raw, contract[:]) }
		searched += len(l.raw)
		return searched > maxBytesAfterTrial || slices.ContainsFunc(tried.Contracts, isNamed)
	}
	for _, b := range c.blocks {
		position := cursor.Next
		if b.Number > cursor.Block {
			position = 0
		}
		for ; watches != protocol.WatchNone && b.Number >= cursor.Block && position < b.legs.count; position++ {
			if isWatched(b.legs.at(position)) {
				return false
			}
		}
	}
	return true
}

// outdate refuses a request that check has planned, because it has waited since its trial.
func (b *Book) outdate(r *protocol.Request) Decision {
	leg := slices.IndexFunc(b.plan.legs[:len(r.Txs)], func(l plannedLeg) bool { return b.chains[l.chain].IsEVM() })
	planned := &b.plan.legs[max(leg, 0)]
	return Decision{Refusal: refusal.Contended, Chain: uint8(planned.chain), Number: uint64(planned.block)}
}

// keepPlace keeps the place of a request that has waited for as long as its gateway may send a further attempt. The requests behind
// it would otherwise be judged in between, and find a gap in their nonces.
func (b *Book) keepPlace(w *waiter) cause {
	w.GapEndMs = w.ClockMs + protocol.MaxWaitMs(b.genesis) + protocol.MaxTrialsAfterWaitMs
	return cause{State: forTrial}
}

// placeKeptFor returns the waiter in the state forTrial of which a request is an attempt, or nil.
func (b *Book) placeKeptFor(r *protocol.Request) *waiter {
	if r.Trial == nil {
		return nil
	}
	for _, w := range b.waiting.byID[r.ID] {
		kept := &w.request
		if w.Cause.State == forTrial && kept.ID == r.ID && kept.Origin.Run == r.Origin.Run && kept.Connection == r.Connection {
			return w
		}
	}
	return nil
}

// decideInPlaceOf decides an attempt ahead of the requests that wait behind its place. The place stays if the gateway will try again.
func (b *Book) decideInPlaceOf(e *Entry, w *waiter, r *protocol.Request, batch *Batch) Decision {
	id, decision := b.judge(e, r)
	isTheWaiter := r.Origin == w.request.Origin // Its gateway has missed the answer, so its trial is that from before the wait.
	switch reason := decision.Refusal; {
	case isTheWaiter && (reason == refusal.None || reason == refusal.WouldRevert):
		decision = b.outdate(r)
	case reason != refusal.None && reason != refusal.Contended && reason != refusal.WouldRevert:
		if cause := b.causeToWait(r, decision, unhindered, w.TimeMs); cause.State != ended {
			decision = cause.refusal(decision, refusal.Unavailable)
		}
	}
	isOfTrial := decision.Refusal == refusal.Contended || decision.Refusal == refusal.WouldRevert
	if isOfTrial && (isTheWaiter || !r.Trial.IsLast) {
		return decision
	}
	b.waiting.set(w, cause{})
	if decision.Refusal != refusal.None {
		return decision
	}
	return b.admit(r, id, b.nextTx, batch)
}

// dropKeptPlaces ends the places whose last attempt has not come. Their requests have had their answers.
func (b *Book) dropKeptPlaces() {
	var over []*waiter
	for _, w := range b.waiting.all {
		if w.Cause.State == forTrial && b.ClockMs >= w.GapEndMs {
			over = append(over, w)
		}
	}
	for _, w := range over {
		b.waiting.set(w, cause{})
	}
}
