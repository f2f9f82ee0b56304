package forwarder

import (
	"cmp"
	"slices"
	"sort"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/promise"
)

// The leader answers at the commit. A client may ask for its receipt only once the chains have its legs, because it is
// then honored even if all sequencers vanish (G22). Such a receipt is held here, so it delays no other. Like a deferred
// request, it is sent again in a new session, and ends with outcome_unknown after UnknownAfter.

// A heldReceipt is a request whose receipt waits for protocol.Delivered.
type heldReceipt[T any] struct {
	ref[T]
	outcome protocol.Outcome
	batches []protocol.SignedBatch
	promise promise.Promise
	// awaited is the place of a leg that its chain lacks.
	awaited protocol.Cursor
	// order counts the receipts in the order of their answers, in which those that are released together leave.
	order uint64
}

// A heldQueue has the receipts that wait for one chain, in the order of their awaited legs. So a message about deliveries
// costs only as much as the receipts that it concerns, however many wait for a chain that lags.
type heldQueue[T any] struct {
	chainID  uint64
	receipts []*heldReceipt[T]
}

// deliveries is what the leader of one epoch has said in protocol.Delivered.
type deliveries struct {
	epoch            promise.Epoch
	ends             map[uint64]protocol.Cursor // by chain ID
	settlementHeight uint64
}

// has reports whether a chain has the leg at a place.
func (d *deliveries) has(chainID uint64, place protocol.Cursor) bool {
	return d.ends[chainID].Compare(place) > 0
}

// awaitedChains returns protocol.Submit.AwaitedChains.
func (f *Forwarder[T]) awaitedChains(requests []ref[T]) (chains protocol.ChainFilter) {
	for i := 0; i < len(requests) && f.AwaitedChains != nil; i++ {
		chains |= f.AwaitedChains(requests[i].record.tag)
	}
	return chains
}

// endOnceDelivered ends a request whose client waits for the delivery, or holds its receipt.
func (f *Forwarder[T]) endOnceDelivered(r *request[T], outcome *protocol.Outcome, batches []protocol.SignedBatch) {
	held := &heldReceipt[T]{ref: r.ref(), outcome: *outcome, batches: batches, order: f.heldCount}
	f.heldCount++
	(&wire.Reader{Rest: outcome.Statement}).Statement(&held.promise, outcome.Sequence())
	if !f.hold(held) {
		f.end(r, outcome, batches)
		return
	}
	if r.state = undelivered; f.OnHeld != nil {
		f.OnHeld(r.tag)
	}
}

// hold puts a receipt into the queue of the first chain that lacks one of its legs, and reports false if there is none. After
// its deadline nothing can change its verdict, so it is then held no longer. A chain may also have sealed a block without the
// leg. So the caller must ask the chain about a leg whose block is due.
func (f *Forwarder[T]) hold(held *heldReceipt[T]) bool {
	d := &f.deliveries
	if d.epoch != f.epoch {
		d = new(deliveries)
	}
	for _, leg := range held.promise.Legs {
		held.awaited = protocol.Cursor{Block: leg.BlockNumber, Next: leg.Position}
		if d.settlementHeight <= held.promise.Deadline && !d.has(leg.ChainID, held.awaited) {
			f.queueOf(leg.ChainID).insert(held)
			return true
		}
	}
	return false
}

func (f *Forwarder[T]) queueOf(chainID uint64) *heldQueue[T] {
	i := slices.IndexFunc(f.undelivered, func(q *heldQueue[T]) bool { return q.chainID == chainID })
	if i < 0 {
		i, f.undelivered = len(f.undelivered), append(f.undelivered, &heldQueue[T]{chainID: chainID})
	}
	return f.undelivered[i]
}

func (q *heldQueue[T]) insert(held *heldReceipt[T]) {
	behind := sort.Search(len(q.receipts), func(i int) bool { return q.receipts[i].awaited.Compare(held.awaited) > 0 })
	q.receipts = slices.Insert(q.receipts, behind, held)
}

func (f *Forwarder[T]) receiveDelivered(from string, m *protocol.Delivered) {
	if from != f.leader || m.Epoch != f.epoch {
		return
	}
	d := &f.deliveries
	if d.ends == nil || d.epoch != m.Epoch {
		*d = deliveries{epoch: m.Epoch, ends: map[uint64]protocol.Cursor{}}
	}
	hasNewHeight := d.settlementHeight != m.SettlementHeight
	d.settlementHeight = m.SettlementHeight
	for _, legs := range m.Chains {
		d.ends[legs.ChainID] = legs.End
	}
	var released []*heldReceipt[T]
	if hasNewHeight {
		released = f.takeHeld(func(held *heldReceipt[T]) bool { return d.settlementHeight > held.promise.Deadline })
	}
	for _, q := range f.undelivered {
		for len(q.receipts) > 0 && d.has(q.chainID, q.receipts[0].awaited) {
			held := q.receipts[0]
			if q.receipts[0], q.receipts = nil, q.receipts[1:]; !held.hasEnded() && !f.hold(held) {
				released = append(released, held)
			}
		}
	}
	slices.SortFunc(released, func(a, b *heldReceipt[T]) int { return cmp.Compare(a.order, b.order) })
	for _, held := range released {
		if r := held.open(); r != nil {
			f.end(r, &held.outcome, held.batches)
		}
	}
}

// takeHeld removes and returns the held receipts that isChosen chooses.
func (f *Forwarder[T]) takeHeld(isChosen func(*heldReceipt[T]) bool) (taken []*heldReceipt[T]) {
	for _, q := range f.undelivered {
		q.receipts = slices.DeleteFunc(q.receipts, func(held *heldReceipt[T]) bool {
			if !isChosen(held) {
				return false
			}
			taken = append(taken, held)
			return true
		})
	}
	return taken
}

// takeUndelivered returns the requests of the held receipts, for a new session to send again. The next leader may have
// another log, so what this one has said is forgotten.
func (f *Forwarder[T]) takeUndelivered() (requests []ref[T]) {
	for _, q := range f.undelivered {
		for _, held := range q.receipts {
			requests = append(requests, held.ref)
		}
	}
	f.undelivered, f.deliveries = nil, deliveries{}
	return requests
}
