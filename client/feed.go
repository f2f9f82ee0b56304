package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/promise"
)

// This file lets the waits for one beneficiary's verdicts share a feed, which is a stream of its promises and one of
// its verdicts. A poll for each promise takes as much of a rate limit as the payment did, and a wait that gets no poll
// through claims its promise, which takes as much again. A feed takes the same few calls for any number of promises.
//
// A feed only brings news sooner. Each wait still polls and claims by itself, so nothing is lost if a feed misses an
// event, or fails.

const (
	// feedFrom is how many recent waits a beneficiary needs to get a feed, which ends when only feedUntil are left. A
	// feed makes feedUntil calls in recentFor, so it takes no more of the rate than the polls or claims that it saves.
	feedFrom, feedUntil = 32, 16
	// recentFor is for how long a wait is recent, unless it ends sooner. Older waits, which pile up while a chain is
	// halted, must not keep a feed going, because its calls take from the rate that payments need.
	recentFor = 4 * time.Second
	// feedInterval is the pause between two reads of a feed's stream. It lets a wait hear of its promise within
	// claimDelay.
	feedInterval = 500 * time.Millisecond
	// maxFeeds bounds the calls of all feeds, to about 64 a second.
	maxFeeds = 16
)

// A wait is one call of WaitVerdict, with what a feed has told it.
type wait struct {
	// untilRecorded and untilJudged end with the caller's context, or when a feed has shown the promise or its verdict.
	untilRecorded, untilJudged context.Context
	noteRecorded, noteJudged   context.CancelFunc
	// verdict is set before a feed ends untilJudged.
	verdict atomic.Pointer[Verdict]
}

// beneficiaryWaits holds the waits for the promises of one beneficiary.
type beneficiaryWaits struct {
	byPromise map[common.Hash][]*wait
	recent    int
	// endFeed is nil while the beneficiary has no feed.
	endFeed context.CancelFunc
}

// feeds holds all the waits of a Record, and runs the feeds that they need.
type feeds struct {
	record *Record

	mu      sync.Mutex
	waits   map[common.Address]*beneficiaryWaits
	running int
}

// join adds a wait for a promise. The caller must call leave when the wait is over.
func (f *feeds) join(ctx context.Context, p *promise.Promise) (w *wait, leave func()) {
	w = new(wait)
	w.untilJudged, w.noteJudged = context.WithCancel(ctx)
	w.untilRecorded, w.noteRecorded = context.WithCancel(w.untilJudged)
	beneficiary, hash := p.Beneficiary, p.Hash()

	f.mu.Lock()
	defer f.mu.Unlock()
	waits := f.waits[beneficiary]
	if waits == nil {
		waits = &beneficiaryWaits{byPromise: map[common.Hash][]*wait{}}
		f.waits[beneficiary] = waits
	}
	waits.byPromise[hash] = append(waits.byPromise[hash], w)
	waits.recent++
	if waits.endFeed == nil && waits.recent >= feedFrom && f.running < maxFeeds {
		waits.endFeed = f.start(beneficiary, waits)
		f.running++
	}
	dropRecent := sync.OnceFunc(func() { f.dropRecent(waits) })
	timer := time.AfterFunc(recentFor, dropRecent)
	return w, func() {
		timer.Stop()
		dropRecent()
		f.leave(beneficiary, hash, w)
	}
}

// dropRecent stops counting one wait as recent, and ends the feed if too few are left.
func (f *feeds) dropRecent(waits *beneficiaryWaits) {
	f.mu.Lock()
	defer f.mu.Unlock()
	waits.recent--
	if waits.endFeed != nil && waits.recent <= feedUntil {
		waits.endFeed()
		waits.endFeed = nil
		f.running--
	}
}

func (f *feeds) leave(beneficiary common.Address, hash common.Hash, w *wait) {
	w.noteJudged()
	f.mu.Lock()
	defer f.mu.Unlock()
	waits := f.waits[beneficiary]
	waits.byPromise[hash] = slices.DeleteFunc(waits.byPromise[hash], func(other *wait) bool { return other == w })
	if len(waits.byPromise[hash]) == 0 {
		delete(waits.byPromise, hash)
	}
	if len(waits.byPromise) == 0 {
		delete(f.waits, beneficiary)
	}
}

// start begins a beneficiary's feed. It matches events by the promise's hash, because the operator may have published
// another promise under the sequence number of one that it hides.
func (f *feeds) start(beneficiary common.Address, waits *beneficiaryWaits) (end context.CancelFunc) {
	waitsFor := func(hash common.Hash) []*wait {
		f.mu.Lock()
		defer f.mu.Unlock()
		return slices.Clone(waits.byPromise[hash])
	}
	ctx, end := context.WithCancel(context.Background())
	go follow(ctx, f.record, "promises", beneficiary, func(recorded Recorded) {
		for _, w := range waitsFor(recorded.Promise.Hash()) {
			w.noteRecorded()
		}
	})
	go follow(ctx, f.record, "verdicts", beneficiary, func(judged Judged) {
		for _, w := range waitsFor(judged.PromiseHash) {
			w.verdict.Store(&judged.Verdict)
			w.noteJudged()
		}
	})
	return end
}

// follow passes a beneficiary's new events to handle until ctx ends. If the stream fails, follow opens another.
func follow[T any](ctx context.Context, r *Record, topic string, beneficiary common.Address, handle func(T)) {
	for ; ctx.Err() == nil; rpcclient.Sleep(ctx, feedInterval) {
		for event, err := range subscribe[T](ctx, r, topic, Filter{Beneficiary: &beneficiary}, feedInterval) {
			if err == nil {
				handle(event)
			}
		}
	}
}
