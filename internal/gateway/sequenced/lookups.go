package sequenced

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/promise"
)

// Find returns the receipt of the last promise in a range that has a transaction as a leg, or nil. It waits for no
// chain, and does not make the gateway follow the stream.
func (f *Feed) Find(ctx context.Context, txHash common.Hash, from, end promise.Sequence) (*promise.Receipt, error) {
	if from >= end || txHash == (common.Hash{}) {
		return nil, nil
	}
	want := protocol.WantSequenced{From: from, End: end, TxHash: txHash}
	switch found := f.search(ctx, want, false); {
	case found.IsSearched:
		return f.lastReceiptIn(found.Batches, want)
	case found.IsPruned:
		return nil, refusal.Pruned.Because("the sequencers no longer have promise %d", from)
	}
	return nil, errNoSource
}

func (f *Feed) lastReceiptIn(batches []protocol.SequencedBatch, want protocol.WantSequenced) (found *promise.Receipt, err error) {
	for i := range batches {
		receipts, err := f.built.get(batches[i].Signature, func() ([]promise.Receipt, error) { return receiptsOf(&batches[i]) })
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
// batch's signature, and from statementsOf that batch. A promise that isJudged needs no search of an archive.
func (f *Feed) Receipt(
	ctx context.Context, domain promise.Domain, p *promise.Promise, isJudged bool,
	statementsOf func(first promise.Sequence, count uint32) []byte,
) *promise.Receipt {
	want := protocol.WantSequenced{From: p.Sequence, End: p.Sequence + 1, TxHash: p.Legs[0].TxHash}
	found := f.search(ctx, want, isJudged)
	receipt, _ := f.lastReceiptIn(found.Batches, want)
	if kept := found.Kept; receipt == nil && kept != nil && (isJudged || found.IsPruned) {
		receipts, _ := f.built.get(kept.Signature, func() ([]promise.Receipt, error) {
			return rebuild(kept, statementsOf(kept.First, kept.Count))
		})
		if nth := uint64(p.Sequence - kept.First); nth < uint64(len(receipts)) {
			receipt = f.withActiveKey(ctx, domain, &receipts[nth], found.Signers)
		}
	}
	if receipt == nil || receipt.Promise.Hash() != p.Hash() {
		return nil
	}
	return receipt
}

// withActiveKey returns a receipt that one of the active signers has signed, if a sequencer can give that, and otherwise r.
func (f *Feed) withActiveKey(ctx context.Context, domain promise.Domain, r *promise.Receipt, active []common.Address) *promise.Receipt {
	if len(active) == 0 || r.Verify(domain, active) == nil {
		return r
	}
	want := protocol.WantSequenced{From: r.Promise.Sequence, End: r.Promise.Sequence + 1, Renews: true}
	if found := f.search(ctx, want, true); found.Kept != nil {
		renewed := *r
		if renewed.Signature = found.Kept.Signature; renewed.Verify(domain, found.Signers) == nil {
			return &renewed
		}
	}
	return r
}

func rebuild(kept *protocol.KeptSignature, statements []byte) ([]promise.Receipt, error) {
	receipts, err := receiptsUnderOwnRoot(&protocol.SequencedBatch{
		Batch:     promise.Batch{Epoch: kept.Epoch, FirstSequence: kept.First, Count: kept.Count},
		Signature: kept.Signature, Statements: statements,
	})
	if err != nil || [8]byte(receipts[0].Batch.Root[:]) != kept.RootStart {
		return nil, errBadBatch
	}
	return receipts, nil
}

// builtBatches holds the receipts of some batches, because look-ups of one batch come together, and each needs its whole tree.
type builtBatches [32]atomic.Pointer[[]promise.Receipt]

func (b *builtBatches) get(signature promise.Signature, build func() ([]promise.Receipt, error)) ([]promise.Receipt, error) {
	place := &b[int(signature[0])%len(b)]
	if known := place.Load(); known != nil && (*known)[0].Signature == signature {
		return *known, nil
	}
	receipts, err := build()
	if err == nil {
		place.Store(&receipts)
	}
	return receipts, err
}
