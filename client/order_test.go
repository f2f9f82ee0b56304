//go:build linux

package client

import (
	"context"
	"errors"
	"math/big"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/internal/core/ethtx/txtest"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
)

func step(number int64) Call {
	return Call{Chain: "ferrow", To: common.Address{1}, Value: big.NewInt(number)}
}

func TestNoRequestTakesANonceBelowOneOfUnknownOutcome(t *testing.T) {
	for isRepeated, want := range map[bool][]int64{true: {1, 2, 3}, false: {3}} {
		inBubble(t, func(t *testing.T) {
			n := new(tinyNetwork)
			n.refuseWrites(refusal.OutcomeUnknown)
			c := clientOf(n.serve(t, nil))
			p := c.Pipeline(t.Context(), key)
			p.isDispatchDue = true // The first two share a batch.
			unknown := []*Future{p.Send(Options{}, step(1)), p.Send(Options{}, step(2))}
			p.dispatch()
			third := p.Send(Options{}, step(3))
			last := unknown[1].Options().Blocks[0]
			n.refuseWrites(nil)
			time.Sleep(time.Second)
			for i := 0; isRepeated && i < len(unknown); i++ {
				if _, err := c.Promise(t.Context(), unknown[i].Txs(), Options{}); err != nil {
					t.Error(err)
				}
			}
			receipt, err := third.Wait()
			if err != nil || !isRepeated && receipt.Promise.Legs[0].BlockNumber <= last.Max {
				t.Fatalf("the third gets %+v, %v, and the second lasts until block %d", receipt, err, last.Max)
			}
			var got []int64
			for _, tx := range n.landed {
				got = append(got, tx.Value().Int64())
			}
			if !slices.Equal(got, want) {
				t.Errorf("the chain has the steps %v, and not %v", got, want)
			}
		})
	}
}

func TestARequestThatWaitsForItsDeliveryHoldsUpNoOther(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		n, delivered := new(tinyNetwork), make(chan struct{})
		p := clientOf(n.serve(t, jsonrpc.Methods{"keelhaul_promise": func(ctx context.Context, p jsonrpc.Params) (result any, err error) {
			for range 2 { // This server runs a batch's calls at once.
				if n.set(func() { result, err = n.promise(p) }); err == refusal.NonceTooHigh {
					time.Sleep(time.Millisecond)
				}
			}
			if strings.Contains(string(p[0]), "delivered") {
				select {
				case <-delivered:
				case <-ctx.Done():
					return nil, errors.New("the client has left")
				}
			}
			return result, err
		}})).Pipeline(t.Context(), key)
		p.isDispatchDue = true
		before, waiting := p.Send(Options{}, step(1)), p.Send(Options{WaitFor: Delivered}, step(2))
		p.dispatch()
		for _, f := range []*Future{before, p.Send(Options{}, step(3))} {
			if _, err := f.Wait(); err != nil {
				t.Error(err)
			}
		}
		select {
		case <-waiting.done:
			t.Errorf("the receipt came before the delivery, or the request ended in %v", waiting.err)
		case <-time.After(time.Second):
		}
		close(delivered)
		if _, err := waiting.Wait(); err != nil {
			t.Error(err)
		}
	})
}

func TestASlowOnSignedLetsNoRequestOfItsBatchExpire(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		var firstArrival atomic.Pointer[time.Time]
		p := clientOf(new(tinyNetwork).serve(t, jsonrpc.Methods{"keelhaul_promise": func(context.Context, jsonrpc.Params) (any, error) {
			firstArrival.CompareAndSwap(nil, new(time.Now()))
			return nil, refusal.BlockFull
		}})).Pipeline(t.Context(), key)
		p.isDispatchDue = true
		slow := Options{OnSigned: func(Request) error { time.Sleep(100 * time.Millisecond); return nil }}
		var last *Future
		for range maxBatch {
			last = p.Send(slow, step(1))
		}
		began := time.Now()
		p.dispatch()
		if <-last.done; firstArrival.Load().Sub(began) > 2*maxSigning {
			t.Errorf("the first request has waited for %v", firstArrival.Load().Sub(began))
		}
	})
}

func TestATransactionThatIsWatchedLateGetsItsFate(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := clientOf((&tinyNetwork{landed: txs[:1]}).serve(t, nil))
		var watch fateWatch
		for _, tx := range []*types.Transaction{txs[0], txtest.Transfer(1, 0, func(tx *types.DynamicFeeTx) { tx.Gas++ })} {
			if err := errors.Join(watch.add(&network, []*types.Transaction{tx}), watch.refresh(t.Context(), c)); err != nil {
				t.Fatal(err)
			}
		}
		if !slices.Equal(watch.fates, []LegFate{LegLanded, LegReplaced}) {
			t.Error(watch.fates)
		}
	})
}

// Guarantees: G2.
func TestARequestThatIsNotDeliveredKeepsItsReceipt(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		n := new(tinyNetwork)
		f := clientOf(n.serve(t, jsonrpc.Methods{"keelhaul_promise": func(_ context.Context, p jsonrpc.Params) (result any, err error) {
			if strings.Contains(string(p[0]), "delivered") {
				return nil, refusal.PromiseBroken
			}
			n.set(func() { result, err = n.promise(p) })
			return result, err
		}})).Pipeline(t.Context(), key).Send(Options{WaitFor: Delivered}, step(1))
		if receipt, err := f.Wait(); receipt != nil || !errors.Is(err, ErrPromiseBroken) {
			t.Errorf("the request ends in %v, and %v", receipt, err)
		}
		if kept := f.Undelivered(); kept == nil || kept.Promise.Legs[0].TxHash != f.Txs()[0].Hash() {
			t.Errorf("the receipt to claim is %v", kept)
		}
	})
}
