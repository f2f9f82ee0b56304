package sim

import (
	"cmp"
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/promise"
)

const longestGap = 500

// promised is a promise that a client holds, or that the record does, or both.
type promised struct {
	promise.Promise
	hash    common.Hash
	receipt *promise.Receipt
	logged  bool // its statement is in the record

	recordedAt, judgedAt uint64
	verdicts             int
	missed               uint16
	paid                 uint256.Int
}

type position struct {
	chainID uint64
	block   promise.BlockNumber
	index   promise.Position
}

func positionOf(leg promise.Leg) position {
	return position{leg.ChainID, leg.BlockNumber, leg.Position}
}

// learn notes a promise, which it copies.
func (j *judge) learn(p *promise.Promise) *promised {
	hash := p.Hash()
	if known := j.promises[hash]; known != nil {
		return known
	}
	fresh := &promised{Promise: *p, hash: hash}
	fresh.Legs, j.promises[hash] = slices.Clone(p.Legs), fresh
	if !agree(j.bySequence, p.Sequence, fresh) {
		j.violate(Unique, "two promises have sequence number %d", p.Sequence)
	}
	for _, leg := range p.Legs {
		if at := positionOf(leg); !agree(j.byPosition, at, fresh) {
			j.violate(Unique, "promises %d and %d both have position %v", j.byPosition[at].Sequence, p.Sequence, at)
		}
	}
	return fresh
}

// answered judges what a gateway told a client.
func (j *judge) answered(a attempt, reason refusal.Reason, receipt *promise.Receipt) {
	if j.script == failovers && j.now-a.sent > longestGap {
		j.violate(Seamless, "an answer took %d ms", j.now-a.sent)
	}
	if receipt != nil {
		j.counts["receipt"]++
		j.newestServed = max(j.newestServed, a.began)
		j.checkReceipt(a.request, receipt)
		j.learn(&receipt.Promise).receipt = receipt
	}
	atTheDoor := reason == refusal.Unavailable || reason == refusal.OutcomeUnknown || reason == refusal.Overloaded
	switch {
	case a.began < j.overriddenAt:
	case receipt == nil && a.held != nil && !atTheDoor:
		j.violate(SamePromise, "the request of promise %d is now answered with %q", a.held.Promise.Sequence, reason.String())
	case receipt != nil && a.receipt != nil && receipt.Batch != a.receipt.Batch:
		j.violate(SamePromise, "one request got batches %v and %v", a.receipt.Batch, receipt.Batch)
	}
}

// checkReceipt recovers only some signers, since that costs as much as all else that a request needs.
func (j *judge) checkReceipt(r *request, receipt *promise.Receipt) {
	g, p := j.Genesis, &receipt.Promise
	err := receipt.VerifyProof()
	if p.Sequence%16 == 0 {
		err = receipt.Verify(g.Domain(), g.Signers)
	}
	var penalty uint64
	for i := range r.Txs {
		penalty += r.Txs[i].Gas * r.Txs[i].FeeCap.Uint64() * g.PenaltyMultiple
	}
	fits := p.RequestID == r.ID && p.Beneficiary == r.Txs[0].From && len(p.Legs) == len(r.Txs) && p.Penalty.Eq(uint256.NewInt(min(penalty, g.MaxPenalty.Uint64())))
	for i := 0; fits && i < len(p.Legs); i++ {
		fits = p.Legs[i].TxHash == r.Txs[i].Hash && p.Legs[i].ChainID == r.Txs[i].ChainID
	}
	if err != nil || !fits {
		j.violate(ValidReceipt, "promise %d: fits its request: %t; error: %v", p.Sequence, fits, err)
	}
}

// sorted returns every promise, by sequence number.
func (j *judge) sorted() []*promised {
	return slices.SortedFunc(maps.Values(j.promises), func(a, b *promised) int { return cmp.Or(cmp.Compare(a.Sequence, b.Sequence), a.hash.Cmp(b.hash)) })
}

func (j *judge) checkOrder(all []*promised) {
	var epoch promise.Epoch
	ends := map[uint64]protocol.Cursor{} // by chain id
	for i, p := range all {
		if j.script != disaster && (p.Sequence != promise.Sequence(i+1) || !p.logged) {
			j.violate(InOrder, "promise %d is number %d of those known; in the promise log: %t", p.Sequence, i+1, p.logged)
		}
		if p.receipt != nil {
			if p.receipt.Batch.Epoch < epoch {
				j.violate(InOrder, "promise %d has epoch %d, after epoch %d", p.Sequence, p.receipt.Batch.Epoch, epoch)
			}
			epoch = p.receipt.Batch.Epoch
		}
		for k, leg := range p.Legs {
			at, end := protocol.Cursor{Block: leg.BlockNumber, Next: leg.Position}, ends[leg.ChainID]
			follows := slices.ContainsFunc(p.Legs[:k], func(l promise.Leg) bool { return l.ChainID == leg.ChainID })
			if at.Compare(end) < 0 || follows && at != end {
				j.violate(InOrder, "promise %d has position %v, after %v", p.Sequence, at, end)
			}
			ends[leg.ChainID] = protocol.Cursor{Block: at.Block, Next: at.Next + 1}
		}
	}
}

func (j *judge) checkRequests(all []*promised) {
	admissions := map[common.Hash]int{}
	for _, p := range all {
		admissions[p.RequestID]++
	}
	for _, r := range j.clients.requests {
		switch count := admissions[r.ID]; {
		case r.began < j.overriddenAt:
		case count > 1:
			j.violate(SamePromise, "the request of %d ms was admitted %d times", r.began, count)
		case count > 0 && r.refusals == r.attempts:
			j.violate(NoTrace, "the request of %d ms was admitted, though all its %d attempts were refused", r.began, r.attempts)
		}
	}
}
