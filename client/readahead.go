package client

import (
	"context"
	"runtime"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/valyala/fastjson"
	"golang.org/x/sync/errgroup"

	"github.com/keelhaul/keelhaul/promise"
)

// Each batch of the stream of promises has a signature, whose recovery takes as long as all else for ten receipts. A busy network's
// batches are smaller than that. So a stream is parsed ahead of its caller's loop, and its signers are recovered side by side.

// readAhead is how many results a stream may have parsed that its caller has yet to get.
const readAhead = 256

// A sequencedResult is a receipt that is not verified yet, or else a report of the stream's position.
type sequencedResult struct {
	receipt *promise.Receipt
	next    promise.Sequence
	// recovered is nil unless the receipt is the first of its batch. It is closed once recentSigners has the batch.
	recovered chan struct{}
}

func parseSequenced(v *fastjson.Value) (sequencedResult, error) {
	if text := v.GetStringBytes("next"); text != nil {
		next, err := hexutil.DecodeUint64(string(text))
		return sequencedResult{next: promise.Sequence(next)}, err
	}
	r := new(promise.Receipt)
	return sequencedResult{receipt: r}, r.FromJSON(v)
}

// takeAhead runs a subscription on another goroutine, and passes its results to take on this one, in order. It returns the error
// of take, or that of the subscription once take has had all that came before it.
func takeAhead(
	ctx context.Context, domain promise.Domain,
	subscribe func(context.Context, func(*fastjson.Value) error) error, take func(sequencedResult) error,
) error {
	ctx, cancel := context.WithCancel(ctx)
	results := make(chan sequencedResult, readAhead)
	defer func() {
		cancel()
		for range results {
		}
	}()
	var ended error
	go func() {
		defer close(results)
		var recoveries errgroup.Group
		recoveries.SetLimit(runtime.GOMAXPROCS(0))
		defer recoveries.Wait()
		var last signedBatch
		ended = subscribe(ctx, func(v *fastjson.Value) error {
			result, err := parseSequenced(v)
			if err != nil {
				return err
			}
			if r := result.receipt; r != nil && (r.Batch != last.batch || r.Signature != last.signature) {
				signed, recovered := signedBatch{domain, r.Batch, r.Signature}, make(chan struct{})
				last, result.recovered = signed, recovered
				recoveries.Go(func() error {
					defer close(recovered)
					_, _ = signed.signer() // The receipt's check meets any error again.
					return nil
				})
			}
			results <- result
			return nil
		})
	}()
	for result := range results {
		if result.recovered != nil {
			<-result.recovered
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		if err := take(result); err != nil {
			return err
		}
	}
	return ended
}
