package sequenced

import (
	"bufio"
	"context"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protobuf"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

// Rebuild returns the receipt of a promise that has left the sequencers' archives, or nil. It asks each sequencer for the
// batch's signature, and statementsOf for the batch's promises.
func (f *Feed) Rebuild(
	ctx context.Context, sequence promise.Sequence, statementsOf func(first promise.Sequence, count uint32) []byte,
) *promise.Receipt {
	want := &protocol.WantSequenced{From: sequence}
	for _, from := range f.ranked(time.Now()) {
		var kept protocol.KeptSignature
		read := func(in *bufio.Reader) error { return protobuf.Read(in, &kept) }
		fetch := func() error { return f.ask(ctx, from.name, protocol.SignatureTransfer, want, read) }
		if f.history.searches.Do(ctx, fetch) != nil {
			continue
		}
		receipts, err := receiptsUnderOwnRoot(&protocol.SequencedBatch{
			Batch:     promise.Batch{Epoch: kept.Epoch, FirstSequence: kept.First, Count: kept.Count},
			Signature: kept.Signature, Statements: statementsOf(kept.First, kept.Count),
		})
		nth := uint64(sequence - kept.First)
		if err == nil && nth < uint64(len(receipts)) && [8]byte(receipts[0].Batch.Root[:]) == kept.RootStart {
			return &receipts[nth]
		}
	}
	return nil
}
