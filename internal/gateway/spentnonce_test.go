package gateway

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
)

// The chain may lack the legs of the last receipts, so the nonce that it holds proves nothing.
// Guarantees: G11.
func TestNoNonceIsExpectedWhileNoLeaderSaysWhichArePromised(t *testing.T) {
	s, chain := newTestNetwork(t), past{isReplaced: true}.chain()
	chain["keelhaul_getHeldNonce"] = always("0x4", nil)
	s.serve("ferrow", chain)
	answer := s.post("/chain/ferrow", "eth_sendRawTransaction", "["+quoted(oldTx)+"]")
	if answer.gist() != "nonce_too_low" {
		t.Fatalf("the answer is %s", answer.gist())
	}
	if data := answer.Error.Data; !data.NonceUnknown || data.ExpectedNonce != 0 || uint64(data.ChainID) != ferrow {
		t.Errorf("the refusal has %+v", data)
	}
}

func TestASlowChainIsAskedOnlyOnceWhileNoOracleAnswers(t *testing.T) {
	p := past{isReplaced: true, refused: refusal.NonceTooLow, nonces: protocol.NoncesTaken}
	s, chain := newTestNetwork(t), p.chain()
	var questions atomic.Int32
	recordIsAsked := make(chan struct{})
	noteQuestion := sync.OnceFunc(func() { close(recordIsAsked) })
	chain["keelhaul_isLatestPayment"] = func(ctx context.Context, _ jsonrpc.Params) (any, error) {
		questions.Add(1)
		select {
		case <-recordIsAsked:
		case <-ctx.Done():
		}
		return false, nil
	}
	s.serve("ferrow", chain)
	s.serve("oracle-1", jsonrpc.Methods{"keelhaul_findPromise": func(_ context.Context, params jsonrpc.Params) (any, error) {
		if strings.Contains(string(params[0]), oldTx.Hash().Hex()) {
			noteQuestion()
		}
		return nil, refusal.Unavailable
	}})
	s.startLeader("sequencer-1", &fakeLeader{epoch: 1, next: 2, script: p.decide})
	s.wantGist(t, "/chain/ferrow", "eth_sendRawTransaction", "["+quoted(oldTx)+"]", "nonce_too_low")
	if questions.Load() != 1 {
		t.Errorf("the chain was asked %d times", questions.Load())
	}
}

// The leader's heartbeats say that the legs end at position 4, and are older than a receipt of another gateway.
// Guarantees: G11.
func TestALookUpWaitsForTheLegsOfEveryReceiptThatHasLeft(t *testing.T) {
	s, chain := newTestNetwork(t), past{}.chain()
	var awaited atomic.Value
	chain["keelhaul_hasReached"] = func(_ context.Context, params jsonrpc.Params) (any, error) {
		awaited.Store(string(params[1]))
		return true, nil
	}
	s.serve("ferrow", chain)
	s.serve("oracle-1", past{}.oracle("oracle-1"))
	s.startLeader("sequencer-1", &fakeLeader{epoch: 1, end: &protocol.BookEnd{CommitCursors: []protocol.Cursor{{Block: 9, Next: 5}}}})
	s.post("/chain/ferrow", "eth_getTransactionByHash", fmt.Sprintf("[%q]", oldTx.Hash()))
	if awaited.Load() != `"0x5"` {
		t.Errorf("the chain was asked whether it has reached position %v", awaited.Load())
	}
}

// Guarantees: G11.
func TestANonceThatAFinalBlockHasUsedIsTooLowAlthoughTheNextIsInDoubt(t *testing.T) {
	s := newTestNetwork(t)
	s.startLeader("sequencer-1", &fakeLeader{epoch: 1, script: func(r *protocol.Request) protocol.Outcome {
		if r.Kind == protocol.KindNonce {
			return protocol.Outcome{Refusal: refusal.SenderRecovering, Number: 9}
		}
		return protocol.Outcome{Refusal: refusal.NonceTooLow, Number: 9, Nonces: protocol.NoncesUnsettled, IsSpent: true}
	}})
	answer := s.post("/", "keelhaul_promise", bundle(quoted(oldTx)))
	if answer.gist() != "nonce_too_low" || !answer.Error.Data.NonceUnknown {
		t.Errorf("the answer is %s, with %+v", answer.gist(), answer.Error)
	}
}

// Guarantees: G11.
func TestAWalletsRepeatOfABrokenPromiseIsToldOfItsSpentNonceWhileItsChainIsAway(t *testing.T) {
	p := past{verdict: "broken", isReplaced: true, refused: refusal.SenderRecovering, nonces: protocol.NoncesTaken}
	for finalNonce, want := range []string{"sender_recovering", "nonce_too_low"} {
		for _, ofNext := range []refusal.Reason{refusal.None, refusal.SenderRecovering} {
			s := newTestNetwork(t)
			s.serve("oracle-1", p.oracle("oracle-1"))
			s.startLeader("sequencer-1", &fakeLeader{epoch: 1, next: 2, script: func(r *protocol.Request) protocol.Outcome {
				if r.Kind == protocol.KindNonce {
					return protocol.Outcome{Refusal: ofNext, Number: 2, FinalNonce: uint64(finalNonce)}
				}
				return p.decide(r)
			}})
			s.wantGist(t, "/chain/ferrow", "eth_sendRawTransaction", "["+quoted(oldTx)+"]", want)
		}
	}
}
