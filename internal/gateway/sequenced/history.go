package sequenced

import (
	"context"
	"slices"
	"sort"
	"sync"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// pagePromises is about how many promises one transfer fetches for the readers that are behind the window.
	pagePromises = 16 << 10
	// historyBytes bounds the pages that are kept, so that readers who resume together share their fetches.
	historyBytes = 32 << 20
	// batchOverhead is about how much memory a batch takes besides its statements.
	batchOverhead = 256
	// promisesPerRead is about how many promises of a page are encoded for a reader at once.
	promisesPerRead = 96
	// maxFetches bounds the transfers of pages that are under way.
	maxFetches = 2
)

// history holds the pages that were fetched last. A page is a list of consecutive batches.
type history struct {
	fetches *fairqueue.Queue

	mu    sync.Mutex
	pages []page // oldest first
	bytes int
}

type page struct {
	batches []protocol.SequencedBatch
	bytes   int
}

// from returns some consecutive batches, of which the first holds a promise, or nil.
func (h *history) from(sequence promise.Sequence) []protocol.SequencedBatch {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, p := range slices.Backward(h.pages) {
		upTo := func(last promise.Sequence) int {
			return sort.Search(len(p.batches), func(i int) bool { return p.batches[i].Batch.FirstSequence > last })
		}
		if i := upTo(sequence) - 1; i >= 0 && sequence < end(&p.batches[i]) {
			return p.batches[i:upTo(sequence+promisesPerRead)]
		}
	}
	return nil
}

func (h *history) add(p page) {
	const maxPages = 64
	h.mu.Lock()
	defer h.mu.Unlock()
	h.pages, h.bytes = append(h.pages, p), h.bytes+p.bytes
	for h.bytes > historyBytes || len(h.pages) > maxPages {
		h.bytes -= h.pages[0].bytes
		h.pages = slices.Delete(h.pages, 0, 1)
	}
}

// past returns some consecutive events, from one on that is before the window, which begins at first.
func (f *Feed) past(ctx context.Context, from, first promise.Sequence) ([]event, error) {
	batches := f.history.from(from)
	if batches == nil {
		err := f.history.fetches.Do(ctx, func() error {
			if f.history.from(from) != nil {
				return nil
			}
			return f.fetchPage(ctx, protocol.WantSequenced{From: from, End: min(from+pagePromises, first)})
		})
		if batches = f.history.from(from); batches == nil {
			return nil, err
		}
	}
	events, err := encode(batches)
	if err != nil {
		return nil, err
	}
	return events[from-batches[0].Batch.FirstSequence:], nil
}

func (f *Feed) fetchPage(ctx context.Context, want protocol.WantSequenced) error {
	var p page
	err := f.fetch(ctx, want, func(m *protocol.Sequenced) error {
		for _, b := range m.Batches {
			if n := len(p.batches); n > 0 && end(&p.batches[n-1]) != b.Batch.FirstSequence {
				return errBadBatch
			}
			p.batches, p.bytes = append(p.batches, b), p.bytes+len(b.Statements)+batchOverhead
		}
		return nil
	})
	if len(p.batches) > 0 {
		f.history.add(p)
	}
	return err
}
