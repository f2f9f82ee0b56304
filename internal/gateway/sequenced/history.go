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
	// aheadFrom is where the last page begins that was fetched ahead of its readers. aheadDone is nil once that fetch has ended,
	// and is closed then. There is one at a time, so that it leaves a permit to readers who wait.
	aheadFrom promise.Sequence
	aheadDone chan struct{}
}

type page struct {
	batches []protocol.SequencedBatch
	bytes   int
}

func (p *page) first() promise.Sequence { return p.batches[0].Batch.FirstSequence }
func (p *page) end() promise.Sequence   { return end(&p.batches[len(p.batches)-1]) }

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

// fetchAhead starts to fetch the next page for a reader that is well into one, since a sequencer takes about as long to sign a
// page as a reader to take it. The window begins at first.
func (f *Feed) fetchAhead(position, first promise.Sequence) {
	h := &f.history
	h.mu.Lock()
	defer h.mu.Unlock()
	i := slices.IndexFunc(h.pages, func(p page) bool { return p.first()+pagePromises/16 <= position && position < p.end() })
	if i < 0 || h.aheadDone != nil {
		return
	}
	from := h.pages[i].end()
	isKept := slices.ContainsFunc(h.pages, func(p page) bool { return p.first() <= from && from < p.end() })
	if isKept || from >= first || from == h.aheadFrom {
		return
	}
	done := make(chan struct{})
	h.aheadFrom, h.aheadDone = from, done
	go func() {
		_ = f.fetchIfLacking(context.Background(), from, first) // The reader tries again, and learns of any error.
		h.mu.Lock()
		defer h.mu.Unlock()
		h.aheadDone = nil
		close(done)
	}()
}

// awaitAhead waits for the page that begins with a promise, if that is being fetched ahead.
func (h *history) awaitAhead(ctx context.Context, from promise.Sequence) {
	h.mu.Lock()
	done, isComing := h.aheadDone, h.aheadDone != nil && h.aheadFrom == from
	h.mu.Unlock()
	if isComing {
		await(ctx, done)
	}
}

// past returns some consecutive events, from one on that is before the window, which begins at first.
func (f *Feed) past(ctx context.Context, from, first promise.Sequence) ([]event, error) {
	f.history.awaitAhead(ctx, from)
	batches := f.history.from(from)
	if batches == nil {
		err := f.fetchIfLacking(ctx, from, first)
		if batches = f.history.from(from); batches == nil {
			return nil, err
		}
	}
	f.fetchAhead(from, first)
	events, err := encode(batches)
	if err != nil {
		return nil, err
	}
	return events[from-batches[0].Batch.FirstSequence:], nil
}

// fetchIfLacking waits for a permit, and then fetches the page that begins with a promise, unless that has come meanwhile.
func (f *Feed) fetchIfLacking(ctx context.Context, from, first promise.Sequence) error {
	return f.history.fetches.Do(ctx, func() error {
		if f.history.from(from) != nil {
			return nil
		}
		return f.fetchPage(ctx, protocol.WantSequenced{From: from, End: min(from+pagePromises, first)})
	})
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
