// These tests run the JSON-RPC server, which compiles only for Linux.
//go:build linux

package client

import (
	"encoding/json"
	"errors"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/promise"
)

func TestANewRequestExpiresAlthoughTheGatewayIsInDoubt(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		for want, calls := range map[Reason][]Call{ErrExpired: {{}}, ErrPromiseBroken: nil} {
			c := clientOf(gateway(t, "keelhaul_promise", &refusal.Error{Reason: refusal.Unavailable, LimitsPassed: true}, refusal.PromiseBroken))
			f := &Future{request: Request{Txs: txs}, calls: calls}
			if c.promiseAll(t.Context(), []*Future{f}); !errors.Is(f.err, want) {
				t.Errorf("got %v, want %v", f.err, want)
			}
		}
	})
}

func TestWhatTakesThePlaceOfExpiredSettlesAnUnknownOutcome(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		for want, answer := range map[Reason]error{
			ErrPromiseBroken:  refusal.PromiseBroken,
			ErrPruned:         &refusal.Error{Reason: refusal.Pruned, LimitsPassed: true},
			ErrOutcomeUnknown: refusal.Pruned,
		} {
			c := clientOf(gateway(t, "keelhaul_promise", refusal.OutcomeUnknown, answer))
			c.unresolved.add(new(Request{Txs: txs}).id(), sentCopies{sent: new(Options)})
			_, err := c.Promise(t.Context(), txs, Options{})
			if got, _ := errors.AsType[Reason](err); got != want {
				t.Errorf("got %v, want %v", err, want)
			}
			if _, isKept := c.unresolved.find(new(Request{Txs: txs}).id()); isKept != (want == ErrOutcomeUnknown) {
				t.Errorf("after %v, the next call has the old limits: %t", want, isKept)
			}
		}
	})
}

func TestAForgottenRequestIsLookedUpInTheRecord(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		p := promise.Promise{Sequence: 1, Legs: []promise.Leg{{ChainID: 1, BlockNumber: 5, TxHash: txs[0].Hash()}}}
		for stage, want := range map[Stage]Reason{StageFinal: ErrAlreadyIncluded, StageBroken: ErrOutcomeUnknown} {
			c := clientOf(serve(t, jsonrpc.Methods{
				"keelhaul_promise": scripted(refusal.OutcomeUnknown, refusal.Pruned),
				"keelhaul_getTransactionStatus": scripted(object{
					"stage": stage, "paid": "0x0", "receipt": object{"promise": json.RawMessage(p.AppendJSON(nil))},
				}),
			}))
			if _, err := c.Promise(t.Context(), txs, Options{}); !errors.Is(err, want) {
				t.Errorf("got %v, want %v", err, want)
			}
		}
	})
}
