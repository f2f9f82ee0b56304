package client

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/promise"
)

// This file lets many waits for verdicts share a feed, which is a stream of their beneficiaries' promises and one of
// their verdicts. A poll for each promise takes as much of a rate limit as the payment did, and a wait that gets no poll
// through claims its promise, which takes as much again. A feed takes the same few calls for any number of promises.
//
// A feed only brings news sooner. Each wait still polls and claims by itself, so nothing is lost if a feed misses an
// event, or fails.

const (
	// feedFrom is how many recent waits start the feed, which ends when only feedUntil are left. The feed makes feedFrom
	// calls in recentFor, so it takes no more of the rate than the poll and the claim that it saves each wait.
	feedFrom, feedUntil = 32, 16
	// recentFor is for how long a wait is recent, unless it ends sooner, as it does on a healthy network. Older waits,
	// which pile up while a chain is halted, must not keep the feed going, because its calls take from the rate that
	// payments need.
	recentFor = 8 * time.Second
	// feedInterval is the pause between two reads of a feed's stream. It lets a wait hear of its promise within
	// claimDelay.
	feedInterval = 500 * time.Millisecond
	// feedRetryPause is the pause after a read that has failed. A long list of beneficiaries takes much of the rate at
	// each attempt, and in an outage it saves no claim.
	feedRetryPause = 2 * time.Second
	// maxFeedBeneficiaries is the most beneficiaries that a gateway takes in one call.
	maxFeedBeneficiaries = 1024
)

// A wait is one call of WaitVerdict, with what a feed has told it.
type wait struct {
	// untilRecorded and untilJudged end with the caller's context, or when a feed has shown the promise or its verdict.
	untilRecorded, untilJudged context.Context
	noteRecorded, noteJudged   context.CancelFunc
	// verdict is set before a feed ends untilJudged.
	verdict atomic.Pointer[Verdict]
}

// A feed holds all the waits of a Record, and runs its streams while enough of the waits are recent.
type feed struct {
	record *Record

	mu    sync.Mutex
	waits map[common.Hash][]*wait
	// recent has the beneficiary of each recent wait.
	recent map[*wait]common.Address
	// end is nil while the streams do not run.
	end context.CancelFunc
}

// join adds a wait for a promise. The caller must call leave when the wait is over.
func (f *feed) join(ctx context.Context, p *promise.Promise) (w *wait, leave func()) {
	w = new(wait)
	w.untilJudged, w.noteJudged = context.WithCancel(ctx)
	w.untilRecorded, w.noteRecorded = context.WithCancel(w.untilJudged)
	hash := p.Hash()

	f.mu.Lock()
	defer f.mu.Unlock()
	f.waits[hash] = append(f.waits[hash], w)
	f.recent[w] = p.Beneficiary
	if f.end == nil && len(f.recent) >= feedFrom {
		f.end = f.start()
	}
	timer := time.AfterFunc(recentFor, func() { f.dropRecent(w) })
	return w, func() {
		timer.Stop()
		f.dropRecent(w)
		f.leave(hash, w)
	}
}

// dropRecent stops counting a wait as recent, and ends the streams if too few are left.
func (f *feed) dropRecent(w *wait) {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.recent, w)
	if f.end != nil && len(f.recent) <= feedUntil {
		f.end()
		f.end = nil
	}
}

func (f *feed) leave(hash common.Hash, w *wait) {
	w.noteJudged()
	f.mu.Lock()
	defer f.mu.Unlock()
	f.waits[hash] = slices.DeleteFunc(f.waits[hash], func(other *wait) bool { return other == w })
	if len(f.waits[hash]) == 0 {
		delete(f.waits, hash)
	}
}

// beneficiaries returns those of the recent waits, or as many as one call takes.
func (f *feed) beneficiaries() []common.Address {
	f.mu.Lock()
	defer f.mu.Unlock()
	selected := map[common.Address]bool{}
	for _, beneficiary := range f.recent {
		selected[beneficiary] = true
		if len(selected) == maxFeedBeneficiaries {
			break
		}
	}
	return slices.Collect(maps.Keys(selected))
}

// start begins the streams. It matches events by the promise's hash, because the operator may have published another
// promise under the sequence number of one that it hides.
func (f *feed) start() (end context.CancelFunc) {
	waitsFor := func(hash common.Hash) []*wait {
		f.mu.Lock()
		defer f.mu.Unlock()
		return slices.Clone(f.waits[hash])
	}
	ctx, end := context.WithCancel(context.Background())
	go follow(ctx, f, "promises", func(recorded Recorded) {
		for _, w := range waitsFor(recorded.Promise.Hash()) {
			w.noteRecorded()
		}
	})
	go follow(ctx, f, "verdicts", func(judged Judged) {
		for _, w := range waitsFor(judged.PromiseHash) {
			w.verdict.Store(&judged.Verdict)
			w.noteJudged()
		}
	})
	return end
}

// follow passes the feed's new events to handle until ctx ends. If the stream fails, follow opens another after a while.
func follow[T any](ctx context.Context, f *feed, topic string, handle func(T)) {
	for ; ctx.Err() == nil; rpcclient.Sleep(ctx, recentFor) {
		for event, err := range subscribe[T](ctx, f.record, topic, Filter{}, f.beneficiaries, feedInterval) {
			if err == nil {
				handle(event)
			}
		}
	}
}
