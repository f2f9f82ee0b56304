package sequenced

import (
	"context"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/promise"
)

var errUnsure = refusal.Unavailable.Because("no sequencer knows all open promises now, as after a restart of all, or an override")

// An OpenPage has some of a sender's open promises. Its other fields are those of protocol.FoundReceipt.
type OpenPage struct {
	Receipts    []promise.Receipt
	Next        promise.Sequence
	LostUntilMs uint64
}

// Open returns the first page of a search that has a Sender.
func (f *Feed) Open(ctx context.Context, want protocol.WantSequenced) (*OpenPage, error) {
	found := f.search(ctx, want, false)
	if found.IsPruned && !found.IsSearched {
		return nil, errUnsure
	} else if !found.IsSearched {
		return nil, errNoSource
	}
	page, open := &OpenPage{Receipts: []promise.Receipt{}, Next: found.Next, LostUntilMs: found.LostUntilMs}, found.Open
	for i := range found.Batches {
		batch := &found.Batches[i]
		receipts, err := f.built.get(batch.Signature, func() ([]promise.Receipt, error) { return receiptsOf(batch) })
		if err != nil {
			return nil, err
		}
		for ; len(open) > 0 && uint64(open[0]-batch.Batch.FirstSequence) < uint64(len(receipts)); open = open[1:] {
			page.Receipts = append(page.Receipts, receipts[open[0]-batch.Batch.FirstSequence])
		}
		fairqueue.Of(ctx).Yield()
	}
	if len(open) > 0 || page.Next <= want.From {
		return nil, errBadBatch
	}
	return page, nil
}
