package sequenced

import (
	"encoding/json"
	"errors"
	"slices"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/promise"
)

var errBadBatch = errors.New("a batch does not match its statements")

// An event is one promise, as all readers share it.
type event struct {
	receipt  json.RawMessage
	chainIDs []uint64 // of its legs
}

// receiptsOf returns the receipt of each promise of a batch.
func receiptsOf(b *protocol.SequencedBatch) ([]promise.Receipt, error) {
	receipts, err := receiptsUnderOwnRoot(b)
	if err == nil && receipts[0].Batch != b.Batch {
		return nil, errBadBatch
	}
	return receipts, err
}

// receiptsUnderOwnRoot is receiptsOf with the root that the statements have, in place of the batch's.
func receiptsUnderOwnRoot(b *protocol.SequencedBatch) ([]promise.Receipt, error) {
	promises := make([]promise.Promise, 0, min(int(b.Batch.Count), protocol.MaxFrameRequests))
	in := wire.Reader{Rest: b.Statements}
	for i := 0; in.More(); i++ {
		promises = append(promises, promise.Promise{})
		in.Statement(&promises[i], b.Batch.FirstSequence+promise.Sequence(i))
	}
	if in.Err != nil || len(promises) == 0 || len(promises) != int(b.Batch.Count) {
		return nil, errBadBatch
	}
	tree, batch := promise.NewTree(promise.HashAll(promises)), b.Batch
	batch.Root = tree.Root()
	receipts := make([]promise.Receipt, len(promises))
	for i, p := range promises {
		receipts[i] = promise.Receipt{Promise: p, Batch: batch, Proof: tree.Proof(i, len(promises)), Signature: b.Signature}
	}
	return receipts, nil
}

// encode returns an event for each promise of the batches.
func encode(batches []protocol.SequencedBatch) (events []event, err error) {
	var scratch [2 << 10]byte
	for i := range batches {
		receipts, err := receiptsOf(&batches[i])
		if err != nil {
			return nil, err
		}
		events = slices.Grow(events, len(receipts))
		chainIDs := make([]uint64, 0, 2*len(receipts))
		for j := range receipts {
			start := len(chainIDs)
			for _, leg := range receipts[j].Promise.Legs {
				chainIDs = append(chainIDs, leg.ChainID)
			}
			events = append(events, event{slices.Clone(receipts[j].AppendJSON(scratch[:0])), chainIDs[start:]})
		}
	}
	return events, nil
}

// end returns the sequence number after a batch.
func end(b *protocol.SequencedBatch) promise.Sequence {
	return b.Batch.FirstSequence + promise.Sequence(b.Batch.Count)
}
