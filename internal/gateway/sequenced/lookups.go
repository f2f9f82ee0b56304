package sequenced

import (
	"context"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/promise"
)

// Find returns the receipt of the last promise in a range that has a transaction as a leg, or nil. It waits until the
// range is released, and does not make the gateway follow the stream.
func (f *Feed) Find(ctx context.Context, txHash common.Hash, from, end promise.Sequence) (*promise.Receipt, error) {
	if from >= end || txHash == (common.Hash{}) {
		return nil, nil
	}
	want := protocol.WantSequenced{From: from, End: end, TxHash: txHash}
	switch found := f.search(ctx, want, false); {
	case found.IsSearched:
		return lastReceiptIn(found.Batches, want)
	case found.IsPruned:
		return nil, refusal.Pruned.Because("the sequencers no longer have promise %d", from)
	}
	return nil, errNoSource
}

func lastReceiptIn(batches []protocol.SequencedBatch, want protocol.WantSequenced) (found *promise.Receipt, err error) {
	for i := range batches {
		receipts, err := receiptsOf(&batches[i])
		if err != nil {
			return nil, err
		}
		for j, r := range receipts {
			hasLeg := slices.ContainsFunc(r.Promise.Legs, func(leg promise.Leg) bool { return leg.TxHash == want.TxHash })
			if hasLeg && want.From <= r.Promise.Sequence && r.Promise.Sequence < want.End {
				found = &receipts[j]
			}
		}
	}
	return found, nil
}

// Receipt returns the receipt of a recorded promise, or nil. If that has left the sequencers' archives, it is rebuilt from the
// batch's signature, and from statementsOf that batch. Only a promise that isJudged is certainly released.
func (f *Feed) Receipt(
	ctx context.Context, p *promise.Promise, isJudged bool, statementsOf func(first promise.Sequence, count uint32) []byte,
) *promise.Receipt {
	want := protocol.WantSequenced{From: p.Sequence, End: p.Sequence + 1, TxHash: p.Legs[0].TxHash}
	found := f.search(ctx, want, isJudged)
	receipt, _ := lastReceiptIn(found.Batches, want)
	if kept := found.Kept; receipt == nil && kept != nil && (isJudged || found.IsPruned) {
		receipts, err := receiptsUnderOwnRoot(&protocol.SequencedBatch{
			Batch:     promise.Batch{Epoch: kept.Epoch, FirstSequence: kept.First, Count: kept.Count},
			Signature: kept.Signature, Statements: statementsOf(kept.First, kept.Count),
		})
		if nth := uint64(p.Sequence - kept.First); err == nil && nth < uint64(len(receipts)) && [8]byte(receipts[0].Batch.Root[:]) == kept.RootStart {
			receipt = &receipts[nth]
		}
	}
	if receipt == nil || receipt.Promise.Hash() != p.Hash() {
		return nil
	}
	return receipt
}
