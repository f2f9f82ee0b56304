package forwarder

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/promise"
)

// The leader answers at the commit. A client may ask for its receipt only once the chains have its legs, because it is
// then honored even if all sequencers vanish (G22). Such a receipt is held here, so it delays no other. Like a deferred
// request, it is sent again in a new session, and ends with outcome_unknown after UnknownAfter.

// A heldReceipt is a request whose receipt waits for protocol.Delivered.
type heldReceipt[T any] struct {
	request[T]
	outcome protocol.Outcome
	batches []protocol.SignedBatch
	promise promise.Promise
}

// deliveries is what the leader of one epoch has said in protocol.Delivered.
type deliveries struct {
	epoch            promise.Epoch
	ends             map[uint64]protocol.Cursor // by chain ID
	settlementHeight uint64
}

// covers reports whether a promise's chains have its legs. After its deadline nothing can change its verdict, so it is
// covered in any case.
func (d *deliveries) covers(p *promise.Promise) bool {
	isLacking := func(leg promise.Leg) bool {
		return d.ends[leg.ChainID].Compare(protocol.Cursor{Block: leg.BlockNumber, Next: leg.Position}) <= 0
	}
	return d.settlementHeight > p.Deadline || !slices.ContainsFunc(p.Legs, isLacking)
}

// awaitedChains returns protocol.Submit.AwaitedChains.
func (f *Forwarder[T]) awaitedChains(requests []request[T]) (chains protocol.ChainFilter) {
	for i := 0; i < len(requests) && f.AwaitedChains != nil; i++ {
		chains |= f.AwaitedChains(requests[i].tag)
	}
	return chains
}

// finishOnceDelivered ends a request whose client waits for the delivery, or holds its receipt.
func (f *Forwarder[T]) finishOnceDelivered(r request[T], outcome protocol.Outcome, batches []protocol.SignedBatch) {
	held := heldReceipt[T]{request: r, outcome: outcome, batches: batches}
	(&wire.Reader{Rest: outcome.Statement}).Statement(&held.promise, outcome.Sequence())
	if f.deliveries.epoch == f.epoch && f.deliveries.covers(&held.promise) {
		f.finish(r, outcome, batches)
	} else {
		f.undelivered = append(f.undelivered, held)
	}
}

func (f *Forwarder[T]) receiveDelivered(from string, m *protocol.Delivered) {
	if from != f.leader || m.Epoch != f.epoch {
		return
	}
	d := &f.deliveries
	if d.ends == nil || d.epoch != m.Epoch {
		*d = deliveries{epoch: m.Epoch, ends: map[uint64]protocol.Cursor{}}
	}
	d.settlementHeight = m.SettlementHeight
	for _, legs := range m.Chains {
		d.ends[legs.ChainID] = legs.End
	}
	f.endHeld(func(held *heldReceipt[T]) bool { return d.covers(&held.promise) })
}

// expireUndelivered gives up the held receipts whose requests arrived no later than arrivedBy.
func (f *Forwarder[T]) expireUndelivered(arrivedBy time.Time) {
	f.endHeld(func(held *heldReceipt[T]) bool {
		if held.arrived.After(arrivedBy) {
			return false
		}
		held.outcome, held.batches = protocol.Outcome{Refusal: refusal.OutcomeUnknown}, nil
		return true
	})
}

// endHeld ends the held requests that hasEnded chooses, in order.
func (f *Forwarder[T]) endHeld(hasEnded func(*heldReceipt[T]) bool) {
	kept := 0
	for i := range f.undelivered {
		held := &f.undelivered[i]
		if hasEnded(held) {
			f.finish(held.request, held.outcome, held.batches)
			continue
		}
		if kept < i {
			f.undelivered[kept] = *held
		}
		kept++
	}
	f.undelivered = slices.Delete(f.undelivered, kept, len(f.undelivered))
}

// takeUndelivered returns the requests of the held receipts, for a new session to send again. The next leader may have
// another log, so what this one has said is forgotten.
func (f *Forwarder[T]) takeUndelivered() (requests []request[T]) {
	for i := range f.undelivered {
		requests = append(requests, f.undelivered[i].request)
	}
	f.undelivered, f.deliveries = nil, deliveries{}
	return requests
}
