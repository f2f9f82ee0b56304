package gateway

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

const (
	// maxPageFetches is how many pages are fetched at once. It bounds what all readers together cost this gateway and
	// the oracles. The readers take turns, one page at a time.
	maxPageFetches = 2
	// maxSharedFilters is the most beneficiaries that one fetch asks for.
	maxSharedFilters = 1024
	// keptPages is how many full pages are kept for readers that trail another. They hold about a second of events at
	// full load, in 20 MB.
	keptPages = 128
	// slowFetch is the time of a fetch beyond which one of twice its size might not end within relayTimeout.
	slowFetch = relayTimeout / 4
)

// A pageReader reads pages of events from the oracles. Readers at the same place in the record share one fetch, so
// those that keep up with the record cost about as much as one of them, however many they are.
//
// A page names where the next begins, and full load fills 140 pages a second, so fetching them one by one would need a
// round trip of under 7 ms. A fetch that continues a run of full pages therefore asks for as many as that run has had,
// up to api.MaxFullPages. So no more is read ahead than has been read. A slow or failed fetch starts the run anew, so
// that fetches do not outgrow a slow link.
type pageReader struct {
	oracles *jsonrpc.HedgedCaller
	permits *fairqueue.Queue

	mu sync.Mutex
	// fetches holds the fetch that a reader joins at each place. A filtered fetch can be joined until it starts. An
	// unfiltered one can be joined until it ends, and afterwards if it is in kept.
	fetches map[pagePlace]*pageFetch
	// kept lists the unfiltered fetches whose page was full, oldest first. Such a page cannot change.
	kept []*pageFetch
	// head is what the last fetch has said of the record's end. That is the one part of a full page which changes.
	head recordHead
}

// A recordHead is an oracle's newest settlement block.
type recordHead struct {
	block hexutil.Uint64
	// The oracle has had the block since judgedAt, and said so at heardAt.
	judgedAt, heardAt time.Time
}

// headLifetime is for how long a recordHead counts as current.
const headLifetime = 250 * time.Millisecond

// stampWithHead gives a page that may have been kept the record's present end. If no oracle tells that, it takes the last one.
func (r *pageReader) stampWithHead(ctx context.Context, topic string, page *api.Events) {
	r.mu.Lock()
	isStale := time.Since(r.head.heardAt) > headLifetime
	r.mu.Unlock()
	if isStale {
		_, _ = r.read(ctx, topic, api.Cursor{})
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.head.block >= page.SettlementBlock {
		page.SettlementBlock, page.AgeMs = r.head.block, hexutil.Uint64(time.Since(r.head.judgedAt).Milliseconds())
	}
}

// A pagePlace says where a page begins. Only readers with a filter share a fetch with each other, because an oracle
// skips events far faster than it sends them.
type pagePlace struct {
	topic             string
	from, skip        hexutil.Uint64
	hasFrom, filtered bool
}

// A pageFetch is one call to the oracles, which is made by the first of its readers to get a permit.
type pageFetch struct {
	place pagePlace
	// fullBefore is how many consecutive full pages were fetched up to the place, since the run began anew.
	fullBefore int
	// readers counts the readers that have joined and not left. beneficiaries holds their filters.
	readers       int
	beneficiaries map[common.Address]struct{}
	// unstarted ends when a reader starts the call, and done is closed once the fields below are set.
	unstarted context.Context
	start     context.CancelFunc
	done      chan struct{}

	page api.Events
	// following holds the full pages after page that came with it, until finish keeps them.
	following []api.Events
	// itemsOf has the indexes of a filtered page's items, by beneficiary.
	itemsOf map[common.Address][]int
	err     error
}

// read returns the page that begins at a cursor. Unless the cursor has a filter of its own, the page has the events of
// the given beneficiaries, or all if none is given. The caller must not change the page's items.
func (r *pageReader) read(
	ctx context.Context, topic string, cursor api.Cursor, beneficiaries ...common.Address,
) (api.Events, error) {
	if cursor.Beneficiary != nil {
		beneficiaries = []common.Address{*cursor.Beneficiary}
	}
	ctx, cancel := context.WithTimeout(ctx, relayTimeout)
	defer cancel()
	f := r.join(topic, cursor, beneficiaries)
	defer r.leave(f)
	if f.unstarted.Err() == nil {
		r.competeToFetch(ctx, f, cursor)
	}
	fairqueue.Wait(ctx, func() {
		select {
		case <-f.done:
		case <-ctx.Done():
		}
	})
	select {
	case <-f.done:
	default:
		return api.Events{}, refusal.Overloaded.Because("too many clients are reading the record")
	}
	page := f.page
	if f.place.filtered {
		page.Items = f.itemsFor(beneficiaries)
		page.Next.Beneficiary = cursor.Beneficiary
	}
	return page, f.err
}

// itemsFor returns the items of a filtered page that belong to some beneficiaries, in the page's order.
func (f *pageFetch) itemsFor(beneficiaries []common.Address) (items []json.RawMessage) {
	indexes := map[int]bool{}
	for _, beneficiary := range beneficiaries {
		for _, i := range f.itemsOf[beneficiary] {
			indexes[i] = true
		}
	}
	for _, i := range slices.Sorted(maps.Keys(indexes)) {
		items = append(items, f.page.Items[i])
	}
	return items
}

// placeOf returns where a cursor's page begins, for a reader without a filter.
func placeOf(topic string, cursor api.Cursor) pagePlace {
	place := pagePlace{topic: topic, skip: cursor.Skip}
	if cursor.From != nil {
		place.from, place.hasFrom = *cursor.From, true
	}
	return place
}

func newPageFetch(place pagePlace) *pageFetch {
	f := &pageFetch{place: place, beneficiaries: map[common.Address]struct{}{}, done: make(chan struct{})}
	f.unstarted, f.start = context.WithCancel(context.Background())
	return f
}

// nextPlace returns where the page after the fetched one begins.
func (f *pageFetch) nextPlace() pagePlace { return placeOf(f.place.topic, f.page.Next) }

// join adds a reader to the fetch of its place, which is created if need be.
func (r *pageReader) join(topic string, cursor api.Cursor, beneficiaries []common.Address) *pageFetch {
	place := placeOf(topic, cursor)
	place.filtered = len(beneficiaries) > 0
	r.mu.Lock()
	defer r.mu.Unlock()
	f := r.fetches[place]
	if f == nil || len(f.beneficiaries)+len(beneficiaries) > maxSharedFilters {
		f = newPageFetch(place)
		if before := r.keptBefore(place); before != nil {
			f.fullBefore = before.fullBefore + 1
		}
		r.fetches[place] = f
	}
	f.readers++
	for _, beneficiary := range beneficiaries {
		f.beneficiaries[beneficiary] = struct{}{}
	}
	return f
}

// keptBefore returns the kept fetch whose page ends at a place, or nil. The caller holds r.mu.
func (r *pageReader) keptBefore(place pagePlace) *pageFetch {
	if i := slices.IndexFunc(r.kept, func(kept *pageFetch) bool { return kept.nextPlace() == place }); i >= 0 {
		return r.kept[i]
	}
	return nil
}

// leave undoes join, and forgets a fetch that all its readers have left before it started.
func (r *pageReader) leave(f *pageFetch) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f.readers--
	if f.readers == 0 && f.unstarted.Err() == nil {
		r.forget(f)
	}
}

// forget keeps further readers from joining a fetch. The caller holds r.mu.
func (r *pageReader) forget(f *pageFetch) {
	if r.fetches[f.place] == f {
		delete(r.fetches, f.place)
	}
}

// competeToFetch waits for a permit and makes the call, unless another reader starts it first. Each reader waits in its
// own client's name, so that a heavy client cannot delay those who share a fetch with it.
func (r *pageReader) competeToFetch(ctx context.Context, f *pageFetch, cursor api.Cursor) {
	waiting, stopWaiting := context.WithCancel(ctx)
	defer stopWaiting()
	defer context.AfterFunc(f.unstarted, stopWaiting)()
	// Do fails only if the wait has ended, and the caller sees why.
	_ = r.permits.Do(waiting, func() error {
		if r.claim(f) {
			// The other readers still need the page if this one hangs up, or is at its limits.
			deadline, _ := ctx.Deadline()
			calling, cancel := context.WithDeadline(ratelimit.With(context.WithoutCancel(ctx), nil), deadline)
			defer cancel()
			began := time.Now()
			f.err = f.call(calling, r.oracles, cursor)
			if time.Since(began) > slowFetch {
				f.fullBefore = 0
			}
			r.finish(f)
		}
		return nil
	})
}

// claim reports whether the caller is the first to start the fetch.
func (r *pageReader) claim(f *pageFetch) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	isFirst := f.unstarted.Err() == nil
	f.start()
	if f.place.filtered {
		r.forget(f)
	}
	return isFirst
}

// finish wakes the readers of a fetch, and keeps its page if that cannot change.
func (r *pageReader) finish(f *pageFetch) {
	r.mu.Lock()
	defer r.mu.Unlock()
	close(f.done)
	if r.head.heardAt = time.Now(); f.err == nil {
		r.head.block, r.head.judgedAt = f.page.SettlementBlock, time.Now().Add(-time.Duration(f.page.AgeMs)*time.Millisecond)
	} else if before := r.keptBefore(f.place); before != nil {
		before.fullBefore = 0
	}
	isReusable := f.err == nil && f.page.More && f.place.hasFrom && !f.place.filtered
	if !isReusable {
		r.forget(f)
		return
	}
	r.keep(f)
	last := f
	for _, page := range f.following {
		next := newPageFetch(last.nextPlace())
		next.page, next.fullBefore = page, last.fullBefore+1
		next.start()
		close(next.done)
		if r.fetches[next.place] == nil {
			r.fetches[next.place] = next
			r.keep(next)
		}
		last = next
	}
	f.following = nil
}

// keep adds a fetch to r.kept, and forgets the oldest if there are too many. The caller holds r.mu.
func (r *pageReader) keep(f *pageFetch) {
	r.kept = append(r.kept, f)
	if len(r.kept) > keptPages {
		r.forget(r.kept[0])
		r.kept = slices.Delete(r.kept, 0, 1)
	}
}

// call fetches the page at the cursor's place, with the events of all the fetch's beneficiaries.
func (f *pageFetch) call(ctx context.Context, oracles *jsonrpc.HedgedCaller, cursor api.Cursor) error {
	if f.fullBefore > 1 && f.callForFullPages(ctx, oracles, cursor) {
		return nil
	}
	cursor.Beneficiary = nil
	params := []any{f.place.topic, cursor}
	if f.place.filtered {
		params = append(params, slices.Collect(maps.Keys(f.beneficiaries)))
	}
	var text jsonrpc.Encoded
	switch err := oracles.Call(ctx, &text, "keelhaul_getEvents", params...); {
	case jsonrpc.Inconclusive(err):
		return refusal.Unavailable.Because("no oracle answers")
	case err != nil:
		return err
	}
	err := f.page.Decode(text)
	if f.place.filtered {
		f.itemsOf = map[common.Address][]int{}
		for i, item := range f.page.Items {
			beneficiary := common.HexToAddress(fastjson.GetString(item, "beneficiary"))
			f.itemsOf[beneficiary] = append(f.itemsOf[beneficiary], i)
		}
	}
	return err
}

// callForFullPages fetches the page at the cursor together with following ones, and reports whether it got any. If it
// got none, the page is not full, or the call for that page alone will tell the readers what is wrong.
func (f *pageFetch) callForFullPages(ctx context.Context, oracles *jsonrpc.HedgedCaller, cursor api.Cursor) bool {
	var text jsonrpc.Encoded
	count := hexutil.Uint64(min(f.fullBefore, api.MaxFullPages))
	if oracles.Call(ctx, &text, "keelhaul_getFullPages", f.place.topic, cursor, count) != nil {
		return false
	}
	pages, err := api.DecodePages(text)
	if err != nil || len(pages) == 0 {
		return false
	}
	f.page, f.following = pages[0], pages[1:]
	return true
}
