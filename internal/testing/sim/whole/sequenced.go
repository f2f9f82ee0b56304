package whole

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/promise"
)

const feedIsWhole rule = "the sequenced stream gives every promise once, signed and in order (G53)"

// A feedReader follows the topic sequenced with no client, which would hide a gateway's mistakes by failing over.
type feedReader struct {
	*readers
	chainID uint64 // 0 for all chains
	// The reader has passed the promises from first up to next, and has got those in got.
	first, next promise.Sequence
	got         map[promise.Sequence]bool
	heardAt     moment
}

// followFeeds starts one reader of all promises, one of a single chain's, and one that looks promises up.
func (r *readers) followFeeds(ctx context.Context) {
	r.feeds = nil
	r.visits.Go(func() { r.lookUpHashes(ctx) })
	r.visits.Go(func() { r.listOpenPromises(ctx) })
	for _, chainID := range []uint64{0, r.Genesis.Chains[0].ChainID} {
		f := &feedReader{readers: r, chainID: chainID, got: map[promise.Sequence]bool{}}
		r.feeds = append(r.feeds, f)
		r.visits.Go(func() { f.follow(ctx) })
	}
}

// follow reads from one gateway after another. It also leaves one that works, and stays away for a while.
func (f *feedReader) follow(ctx context.Context) {
	for ; ctx.Err() == nil; rpcclient.Sleep(ctx, anyOf(20*time.Millisecond, 200*time.Millisecond, 3*time.Second)) {
		options := map[string]any{"progress": true}
		if f.chainID != 0 {
			options["chainId"] = hexutil.Uint64(f.chainID)
		}
		if f.next != 0 {
			options["from"] = hexutil.Uint64(f.next)
		}
		staying, leave := context.WithTimeout(ctx, rand.N(20*time.Second))
		gateway := anyOf(f.of(config.Gateway)...)
		err := rpcclient.Subscribe(staying, gateway.URL(), 2*time.Second, f.take, "keelhaul_subscribe", "sequenced", options)
		leave()
		if reason := refusalIn(err).Reason; reason == "pruned" {
			f.judge.counts["the sequenced stream: pruned"]++
			if f.now()-f.heardAt < repeatWindow && !f.promises.wasOverriddenSince(f.heardAt-time.Second) {
				f.judge.violate(feedIsWhole, "%s, %v after promise %d: %v", gateway, f.now()-f.heardAt, f.next-1, err)
			}
			f.checkPassed()
			f.first, f.next = 0, 0
		} else if !isUndecided(reason) {
			f.judge.violate(feedIsWhole, "%s ended the stream: %v", gateway, err)
		}
	}
	f.checkPassed()
}

var errFeedViolated = errors.New("the stream went wrong")

func (f *feedReader) take(result *fastjson.Value) error {
	if next := result.GetStringBytes("next"); next != nil {
		return f.skipTo(promise.Sequence(must(hexutil.DecodeUint64(string(next)))))
	}
	var receipt promise.Receipt
	check(receipt.FromJSON(result))
	p := &receipt.Promise
	err := receipt.Verify(f.Genesis.Domain(), slices.Concat(f.Genesis.Signers, f.promises.addedSigners))
	if err != nil || !f.wants(p) {
		f.judge.violate(feedIsWhole, "a reader of chain %d got %+v: %v", f.chainID, p, err)
	}
	f.judge.counts["the sequenced stream: a promise"]++
	f.judge.witness(promisedOnce, "the sequenced stream", fmt.Sprintf("promise %d", p.Sequence), p.Hash())
	f.promises.noteSigned(&receipt, "the sequenced stream")
	f.promises.noteDelivered(&receipt)
	err = f.skipTo(p.Sequence)
	f.got[p.Sequence] = true
	f.next++
	return err
}

func (f *feedReader) wants(p *promise.Promise) bool {
	return f.chainID == 0 || slices.ContainsFunc(p.Legs, func(leg promise.Leg) bool { return leg.ChainID == f.chainID })
}

func (f *feedReader) skipTo(next promise.Sequence) (err error) {
	if f.next == 0 {
		f.first = next
	} else if next < f.next || (next > f.next && f.chainID == 0) {
		f.judge.violate(feedIsWhole, "a reader of chain %d went on with promise %d in place of %d", f.chainID, next, f.next)
		err = errFeedViolated
	}
	f.next, f.heardAt = next, f.now()
	return err
}

// checkPassed requires that the reader has got each promise that it has passed, and for which a user has a receipt.
func (f *feedReader) checkPassed() {
	for _, p := range f.promises.byHash {
		if f.first <= p.Sequence && p.Sequence < f.next && f.wants(p) && !f.got[p.Sequence] {
			f.judge.violate(feedIsWhole, "a reader of chain %d never got promise %d", f.chainID, p.Sequence)
		}
	}
}

// awaitFeeds requires that the readers come to the last receipt, once the faults and the requests are over.
func (r *readers) awaitFeeds() {
	var last promise.Sequence
	for _, p := range r.promises.byHash {
		last = max(last, p.Sequence)
	}
	began := r.now()
	for _, f := range r.feeds {
		for f.next <= last && r.now()-began < settleLimit {
			time.Sleep(100 * time.Millisecond)
		}
		if f.next <= last {
			r.judge.violate(feedIsWhole, "a reader of chain %d stays at promise %d of %d", f.chainID, f.next, last)
		}
	}
}
