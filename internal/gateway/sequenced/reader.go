package sequenced

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// startTimeout is how long a new reader waits for a sequencer.
	startTimeout = 1500 * time.Millisecond
	// progressInterval is how often a reader that has asked for it is told its position.
	progressInterval = 250 * time.Millisecond
	// maxLag is for how long a reader that had caught up may be behind, before it is dropped for leaving the window.
	maxLag = 5 * time.Second
	// A write costs much the same for one receipt as for ten. So a reader that has caught up pauses for pausePerReader
	// times the number of readers, but at most for maxPause.
	pausePerReader, maxPause = 40 * time.Microsecond, 8 * time.Millisecond
)

// Options are those of a subscription.
type Options struct {
	// ChainID selects the promises that have a leg on that chain.
	ChainID *hexutil.Uint64 `json:"chainId"`
	// From is the first sequence number. Nil stands for the next to come.
	From *hexutil.Uint64 `json:"from"`
	// AgeMs, in place of From, starts the stream at least that long ago.
	AgeMs *hexutil.Uint64 `json:"ageMs"`
	// Progress asks for results of the form {next}, which name the From with which to resume.
	Progress bool `json:"progress"`
}

// UnmarshalJSON refuses unknown members.
func (o *Options) UnmarshalJSON(text []byte) error {
	type plain Options
	return api.UnmarshalStrictly(text, (*plain)(o))
}

// A Reader is one subscriber's position in a Feed.
type Reader struct {
	feed    *Feed
	options Options

	next        promise.Sequence
	caughtUpAt  time.Time // when the reader last had all that the window held, or zero
	reportedAt  time.Time // when it was last told its position
	waitedUntil time.Time // when its last wait for the sequencers ended
}

// NewReader returns a Reader once it is known to be able to start. Without Options.From, the reader gets every promise
// whose request is sent after that.
func (f *Feed) NewReader(ctx context.Context, options Options) (*Reader, error) {
	if options.From == nil && options.AgeMs != nil {
		from, err := f.positionAt(time.Now(), uint64(*options.AgeMs))
		if err != nil {
			return nil, err
		}
		options.From = new(hexutil.Uint64(from))
	}
	f.enter()
	defer f.leave()
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if await(ctx, f.view().advanced); ctx.Err() != nil {
		return nil, errNoSource
	}
	v := f.view()
	r := &Reader{feed: f, options: options, next: v.next}
	if options.From != nil {
		r.next = max(1, promise.Sequence(*options.From))
	}
	if r.next >= v.next {
		r.caughtUpAt = time.Now()
	}
	if r.next < v.first {
		if _, err := f.past(ctx, r.next, v.first); errors.Is(err, refusal.Pruned) {
			return nil, err
		}
	}
	return r, nil
}

// Next is that of a jsonrpc.Stream. It waits through outages of the sequencers.
func (r *Reader) Next(ctx context.Context) ([]json.RawMessage, error) {
	pause := min(time.Duration(r.feed.enter()-1)*pausePerReader, maxPause)
	defer r.feed.leave()
	for ctx.Err() == nil {
		if rest := pause - time.Since(r.caughtUpAt); rest > 0 {
			fairqueue.Wait(ctx, func() { time.Sleep(rest) })
		}
		v := r.feed.view()
		events, err := r.unread(ctx, v)
		if err != nil {
			return nil, err
		}
		results, now := r.take(events), time.Now()
		hasCaughtUp := r.next >= v.next
		if hasCaughtUp && len(events) > 0 {
			r.caughtUpAt = now
		}
		if r.options.Progress && now.Sub(r.reportedAt) >= progressInterval && (hasCaughtUp || len(events) > 0) {
			r.reportedAt = now
			results = append(results, fmt.Appendf(nil, `{"next":"%#x"}`, uint64(r.next)))
		}
		if len(results) > 0 {
			return results, nil
		}
		if hasCaughtUp {
			await(ctx, v.advanced)
			r.waitedUntil = time.Now()
		}
		fairqueue.Of(ctx).Yield()
	}
	return nil, ctx.Err()
}

// unread returns some events from the reader's position on, if any can be had now.
func (r *Reader) unread(ctx context.Context, v view) ([]event, error) {
	if r.next >= v.first {
		return v.events[min(r.next, v.next)-v.first:], nil
	}
	if !r.caughtUpAt.IsZero() && min(time.Since(r.caughtUpAt), time.Since(r.waitedUntil)) > maxLag {
		return nil, refusal.Overloaded.Because("this subscriber reads too slowly; its next promise is %d", r.next)
	}
	events, err := r.feed.past(ctx, r.next, v.first)
	if err != nil && !errors.Is(err, refusal.Pruned) {
		fairqueue.Wait(ctx, func() { rpcclient.Sleep(ctx, silenceTimeout) })
		r.waitedUntil, err = time.Now(), nil
	}
	return events, err
}

// take passes as many events as one write should hold, and returns those that the reader wants.
func (r *Reader) take(events []event) (results []json.RawMessage) {
	bytes := 0
	for i := 0; i < len(events) && bytes < jsonrpc.StreamBytes; i++ {
		if e := &events[i]; r.options.ChainID == nil || slices.Contains(e.chainIDs, uint64(*r.options.ChainID)) {
			results, bytes = append(results, e.receipt), bytes+len(e.receipt)
		}
		r.next++
	}
	return results
}
