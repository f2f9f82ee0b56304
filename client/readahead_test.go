package client

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/promise"
)

// signedStream returns a subscription of that many batches of one promise, which then breaks off. sent counts those that it has begun to pass on.
func signedStream(t *testing.T, domain promise.Domain, batches int, sent *atomic.Int32) func(context.Context, func(*fastjson.Value) error) error {
	key, err := crypto.GenerateKey()
	if err != nil {
		t.Fatal(err)
	}
	return func(ctx context.Context, parse func(*fastjson.Value) error) (err error) {
		for sequence := promise.Sequence(1); int(sequence) <= batches && err == nil && ctx.Err() == nil; sequence++ {
			r := promise.Receipt{Promise: promise.Promise{Sequence: sequence, Legs: make([]promise.Leg, 1)}}
			r.Batch = promise.Batch{Epoch: 1, FirstSequence: sequence, Count: 1, Root: r.Promise.Hash()}
			if r.Signature, err = domain.Sign(r.Batch, key); err == nil {
				sent.Add(1)
				err = parse(fastjson.MustParseBytes(r.AppendJSON(nil)))
			}
		}
		return errors.Join(err, io.ErrUnexpectedEOF)
	}
}

func TestAStreamsLoopGetsAllReceiptsInOrderAndRecoversNoSigner(t *testing.T) {
	const batches = 3 * readAhead
	var domain promise.Domain
	var taken promise.Sequence
	err := takeAhead(t.Context(), domain, signedStream(t, domain, batches, new(atomic.Int32)), func(result sequencedResult) error {
		r := result.receipt
		if taken++; r.Promise.Sequence != taken || !recentSigners.Contains(signedBatch{domain, r.Batch, r.Signature}) {
			t.Fatalf("in the place of promise %d came %d, or its signer is not known", taken, r.Promise.Sequence)
		}
		return nil
	})
	if taken != batches || !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("the stream ended after %d receipts with %v", taken, err)
	}
}

func TestAStreamReadsLittleAheadOfASlowLoopAndEndsWithIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var domain promise.Domain
		var sent atomic.Int32
		err := takeAhead(t.Context(), domain, signedStream(t, domain, 10*readAhead, &sent), func(sequencedResult) error {
			if synctest.Wait(); sent.Load() > readAhead+2 {
				t.Errorf("%d receipts were read before the loop had ended its first turn", sent.Load())
			}
			return errLoopEnded
		})
		if err != errLoopEnded {
			t.Errorf("the stream ended with %v", err)
		}
	})
}
