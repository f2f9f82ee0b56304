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

// maxFailoverDelay is the time in milliseconds within which G18 requires an answer.
const maxFailoverDelay = 500

// A trackedPromise is a promise that the judge has seen in a client's receipt, in the record, or in both.
type trackedPromise struct {
	promise.Promise
	hash    common.Hash
	receipt *promise.Receipt // receipt is nil if no client has received the promise.
	logged  bool             // logged means that the promise's statement is in the record.

	recordedAt   uint64      // recordedAt is the first settlement block with the statement or a claim, or zero.
	judgedAt     uint64      // judgedAt is the settlement block of the latest verdict.
	verdictCount int         // verdictCount must end up as one.
	missed       uint16      // missed has bit i set if leg i missed its block.
	paid         uint256.Int // paid is the penalty that was paid, in wei.
}

// A position identifies one place in one block of one chain.
type position struct {
	chainID uint64
	block   promise.BlockNumber
	index   promise.Position
}

func positionOf(leg promise.Leg) position {
	return position{leg.ChainID, leg.BlockNumber, leg.Position}
}

// track returns the judge's copy of a promise. If the promise is new, track checks Unique (G4, G33).
func (j *judge) track(p *promise.Promise) *trackedPromise {
	hash := p.Hash()
	if known := j.promises[hash]; known != nil {
		return known
	}
	fresh := &trackedPromise{Promise: *p, hash: hash}
	fresh.Legs = slices.Clone(p.Legs)
	j.promises[hash] = fresh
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

// answered checks a gateway's answer to a client against SeamlessFailover (G18), ValidReceipt (G7) and SamePromise
// (G6).
func (j *judge) answered(a attempt, reason refusal.Reason, receipt *promise.Receipt) {
	if j.scenario == failovers && j.now-a.sent > maxFailoverDelay {
		j.violate(SeamlessFailover, "an answer took %d ms", j.now-a.sent)
	}
	if receipt != nil {
		j.counts["receipt"]++
		j.newestServed = max(j.newestServed, a.began)
		j.checkReceipt(a.request, receipt)
		j.track(&receipt.Promise).receipt = receipt
	}
	// These reasons do not come from the book, so they say nothing about an earlier promise.
	undecided := reason == refusal.Unavailable || reason == refusal.OutcomeUnknown || reason == refusal.Overloaded
	switch {
	case a.began < j.overriddenAt:
	case receipt == nil && a.held != nil && !undecided:
		j.violate(SamePromise, "the request of promise %d is now answered with %q",
			a.held.Promise.Sequence, reason.String())
	case receipt != nil && a.receipt != nil && receipt.Batch != a.receipt.Batch:
		j.violate(SamePromise, "one request got batches %v and %v", a.receipt.Batch, receipt.Batch)
	}
}

// checkReceipt checks ValidReceipt (G7). It verifies only one signature in sixteen, because recovering a signer costs
// as much as all else that a request needs.
func (j *judge) checkReceipt(r *request, receipt *promise.Receipt) {
	g := j.Genesis
	p := &receipt.Promise
	err := receipt.VerifyProof()
	if p.Sequence%16 == 0 {
		err = receipt.Verify(g.Domain(), g.Signers)
	}
	var penalty uint64
	for i := range r.Txs {
		penalty += r.Txs[i].Gas * r.Txs[i].FeeCap.Uint64() * g.PenaltyMultiple
	}
	sameRequest := p.RequestID == r.ID && p.Beneficiary == r.Txs[0].From && len(p.Legs) == len(r.Txs)
	rightPenalty := p.Penalty.Eq(uint256.NewInt(min(penalty, g.MaxPenalty.Uint64())))
	fits := sameRequest && rightPenalty
	for i := 0; fits && i < len(p.Legs); i++ {
		fits = p.Legs[i].TxHash == r.Txs[i].Hash && p.Legs[i].ChainID == r.Txs[i].ChainID
	}
	if err != nil || !fits {
		j.violate(ValidReceipt, "promise %d: fits its request: %t; error: %v", p.Sequence, fits, err)
	}
}

// hasIncludedLostLeg reports whether a chain's final blocks, up to a number, include a leg of a promise that was lost
// in the override.
func (j *judge) hasIncludedLostLeg(chain int, upTo promise.BlockNumber) bool {
	for at, p := range j.byPosition {
		isLost := j.lostFrom <= p.Sequence && p.Sequence < j.lostUntil
		isFinal := at.block <= upTo && int(at.block) < len(j.final[chain])
		if !isLost || !isFinal || at.chainID != j.Genesis.Chains[chain].ChainID {
			continue
		}
		if hashes := j.final[chain][at.block].Hashes; int(at.index) < len(hashes) && hashes[at.index] != (common.Hash{}) {
			return true
		}
	}
	return false
}

// sorted returns every promise, by sequence number.
func (j *judge) sorted() []*trackedPromise {
	return slices.SortedFunc(maps.Values(j.promises), func(a, b *trackedPromise) int {
		return cmp.Or(cmp.Compare(a.Sequence, b.Sequence), a.hash.Cmp(b.hash))
	})
}

// checkOrder checks InOrder (G3, G4, G8) for all promises, which must be sorted by sequence number.
func (j *judge) checkOrder(all []*trackedPromise) {
	var epoch promise.Epoch
	// ends has, for each chain ID, the position after the last promised leg.
	ends := map[uint64]protocol.Cursor{}
	for i, p := range all {
		hasGap := p.Sequence != promise.Sequence(i+1) || !p.logged
		if hasGap && j.scenario != disaster {
			j.violate(InOrder, "promise %d is number %d of those known; in the record: %t", p.Sequence, i+1, p.logged)
		}
		if p.receipt != nil {
			if p.receipt.Batch.Epoch < epoch {
				j.violate(InOrder, "promise %d has epoch %d, after epoch %d", p.Sequence, p.receipt.Batch.Epoch, epoch)
			}
			epoch = p.receipt.Batch.Epoch
		}
		for k, leg := range p.Legs {
			at := protocol.Cursor{Block: leg.BlockNumber, Next: leg.Position}
			end := ends[leg.ChainID]
			// The legs of one bundle on one chain must be adjacent.
			follows := slices.ContainsFunc(p.Legs[:k], func(l promise.Leg) bool { return l.ChainID == leg.ChainID })
			splitsBundle := follows && at != end
			if at.Compare(end) < 0 || splitsBundle {
				j.violate(InOrder, "promise %d has position %v, after %v", p.Sequence, at, end)
			}
			ends[leg.ChainID] = protocol.Cursor{Block: at.Block, Next: at.Next + 1}
		}
	}
}

// checkRequests checks that no request was admitted twice (SamePromise, G6), and that no refused request was admitted
// (NoTrace, G10).
func (j *judge) checkRequests(all []*trackedPromise) {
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
			j.violate(NoTrace, "the request of %d ms was admitted, though all its %d attempts were refused",
				r.began, r.attempts)
		}
	}
}
