// These tests run the JSON-RPC server, which compiles only for Linux.
//go:build linux

package client

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
)

// answeringNull is a method whose result is null.
func answeringNull(context.Context, jsonrpc.Params) (any, error) { return jsonrpc.Encoded("null"), nil }

func TestANonceThatIsTooLowIsLookedUpOnItsChain(t *testing.T) {
	resent := []any{refusal.NonceTooLow}
	mayBeHeld := []any{refusal.OutcomeUnknown, refusal.NonceTooLow}
	included := scripted(object{"blockNumber": "0x7"})
	for name, c := range map[string]struct {
		answers    []any
		finalNonce string
		receipt    jsonrpc.Method
		want       error
	}{
		"its own transaction is in a block":      {resent, "0x1", included, ErrAlreadyIncluded},
		"another transaction is final":           {mayBeHeld, "0x1", answeringNull, ErrNonceTooLow},
		"another transaction may yet be missed":  {mayBeHeld, "0x0", answeringNull, ErrOutcomeUnknown},
		"the chain no longer knows whose it was": {resent, "0x1", scripted(refusal.Pruned), ErrOutcomeUnknown},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				client := clientOf(serve(t, jsonrpc.Methods{
					"keelhaul_promise":          scripted(c.answers...),
					"eth_getTransactionCount":   scripted(c.finalNonce),
					"eth_getTransactionReceipt": c.receipt,
					"eth_getBlockByNumber":      scripted(object{"number": "0x0"}),
				}))
				_, err := client.Promise(t.Context(), txs, Options{})
				if !errors.Is(err, c.want) || c.want != ErrNonceTooLow && strings.Contains(err.Error(), "sign again") {
					t.Errorf("got %v, want %v", err, c.want)
				}
			})
		})
	}
}

func TestANonceThatIsOnlyPromisedIsNotSaidToBeTheRequestsOwn(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		client := clientOf(serve(t, jsonrpc.Methods{
			"keelhaul_promise":          scripted(refusal.NonceTooLow),
			"eth_getTransactionCount":   scripted("0x0", "0x0", "0x1"), // Another transaction becomes final.
			"eth_getTransactionReceipt": answeringNull,
			"eth_getBlockByNumber":      scripted(object{"number": "0x0"}),
		}))
		for _, isOpen := range []bool{true, false} {
			_, err := client.Promise(t.Context(), txs, Options{})
			refused, ok := errors.AsType[*Error](err)
			if !ok || refused.MayBePromised != isOpen || strings.Contains(err.Error(), "send this request again") != isOpen ||
				strings.Contains(err.Error(), "do not repeat") {
				t.Errorf("got %v", err)
			}
		}
	})
}

func TestARefusalOfALaterCallDoesNotResolveAnUnknownOutcome(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := clientOf(gateway(t, "keelhaul_promise", refusal.OutcomeUnknown, refusal.NonceTooHigh))
		for range 2 {
			ctx, cancel := context.WithTimeout(t.Context(), attemptTimeout)
			_, err := c.Promise(ctx, txs, Options{})
			cancel()
			if !errors.Is(err, ErrOutcomeUnknown) {
				t.Errorf("got %v", err)
			}
		}
	})
}

func TestANullReceiptProvesNothingIfTheChainMayHavePrunedTheTransaction(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		for name, c := range map[string]struct {
			isSignedHere bool
			held         time.Duration
			want         error
		}{
			"signed at an unknown time":    {false, time.Hour, ErrOutcomeUnknown},
			"sent near the earliest block": {true, 0, ErrOutcomeUnknown},
			"sent long after it":           {true, time.Hour, ErrNonceTooLow},
		} {
			earliest := object{"number": "0x9", "timestamp": hexutil.Uint64(time.Now().Add(-c.held).Unix())}
			client := clientOf(serve(t, jsonrpc.Methods{
				"keelhaul_promise":          scripted(refusal.OutcomeUnknown, refusal.NonceTooLow),
				"eth_getTransactionCount":   scripted("0x1"),
				"eth_getTransactionReceipt": answeringNull,
				"eth_getBlockByNumber":      scripted(earliest),
			}))
			f := &Future{request: Request{Txs: txs}}
			if c.isSignedHere {
				f.calls = []Call{{}}
			}
			if client.promiseAll(t.Context(), []*Future{f}); !errors.Is(f.err, c.want) {
				t.Errorf("%s: got %v, want %v", name, f.err, c.want)
			}
		}
	})
}

func TestANonceThatARequestUsesTwiceIsNotCalledPromised(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		for _, answers := range [][]any{{refusal.NonceTooLow}, {refusal.OutcomeUnknown, refusal.NonceTooLow}} {
			client := clientOf(serve(t, jsonrpc.Methods{
				"keelhaul_promise":          scripted(answers...),
				"eth_getTransactionCount":   scripted("0x0"),
				"eth_getTransactionReceipt": answeringNull,
			}))
			_, err := client.Promise(t.Context(), append(txs[:1:1], txs[0]), Options{})
			if !errors.Is(err, ErrNonceTooLow) || strings.Contains(err.Error(), "is promised already") {
				t.Errorf("after %v: %v", answers, err)
			}
		}
	})
}

func TestResendsForAHaltedChainLeaveTheRateToOtherCalls(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		answers := []any{refusal.OutcomeUnknown, refusal.ChainLagging, refusal.ChainLagging, receipt()}
		began := time.Now()
		_, err := clientOf(gateway(t, "keelhaul_promise", answers...)).Promise(t.Context(), txs, Options{})
		if took := time.Since(began); err != nil || took < 2*time.Second {
			t.Errorf("two resends took %v: %v", took, err)
		}
	})
}

func TestAForgottenChainLeavesAnUnknownOutcomeUnknown(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		for want, answers := range map[error][]any{
			ErrPruned:         {refusal.Pruned},
			ErrOutcomeUnknown: {refusal.OutcomeUnknown, refusal.Pruned},
		} {
			_, err := clientOf(gateway(t, "keelhaul_promise", answers...)).Promise(t.Context(), txs, Options{})
			if !errors.Is(err, want) {
				t.Errorf("got %v, want %v", err, want)
			}
		}
	})
}

func TestADeadGatewayDoesNotHideThatAnotherHasSaidPruned(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := clientOf(gateway(t, "keelhaul_getTransactionStatus", refusal.Pruned), deadURL)
		if _, err := c.TransactionStatus(t.Context(), txs[0].Hash()); !errors.Is(err, ErrPruned) {
			t.Error(err)
		}
	})
}
