package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/ethtx/txtest"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/promise"
)

func TestATransactionIsNotCalledBrokenWhileItMayHaveANewerPromise(t *testing.T) {
	s := newTestNetwork(t)
	old := &promise.Promise{Sequence: 1, Legs: []promise.Leg{{ChainID: s.Genesis.Chains[0].ChainID, TxHash: common.Hash{1}}}}
	s.serve("oracle-1", jsonrpc.Methods{"keelhaul_findPromise": func(context.Context, jsonrpc.Params) (any, error) {
		return &api.FoundPromise{Promise: old.AppendJSON(nil), Status: "broken"}, nil
	}})
	var status json.RawMessage
	err := jsonrpc.Call(t.Context(), s.url, &status, "keelhaul_getTransactionStatus", common.Hash{1})
	if !errors.Is(err, refusal.Unavailable) {
		t.Errorf("with no sequencer, the status is %s, %v", status, err)
	}
}

// No sequencer of this test can search its promises.
func TestOnlyThePromisesAfterTheOneThatTheLeaderKnowsAreSearched(t *testing.T) {
	for next, want := range map[promise.Sequence]error{2: nil, 3: refusal.Unavailable} {
		s := newTestNetwork(t)
		s.startLeader("sequencer-1", &fakeLeader{epoch: 1, end: &protocol.BookEnd{NextSequence: next}})
		s.serve("oracle-1", jsonrpc.Methods{"keelhaul_findPromise": always(&api.FoundPromise{}, nil)})
		s.serve("ferrow", jsonrpc.Methods{"eth_getTransactionReceipt": always(nil, nil)})
		tx := txtest.Transfer(ferrow, 0)
		if answer := s.post("/", "keelhaul_promise", bundle(quoted(tx))); answer.Error != nil {
			t.Fatal(answer.Error)
		}
		var status struct{ Stage string }
		err := jsonrpc.Call(t.Context(), s.url, &status, "keelhaul_getTransactionStatus", tx.Hash())
		if !errors.Is(err, want) || err == nil && status.Stage != "promised" {
			t.Errorf("if the next promise is number %d, the stage is %q, %v", next, status.Stage, err)
		}
	}
}

// Guarantees: G54.
func TestAStageDoesNotGoBackWhenAChainIsSilent(t *testing.T) {
	s := newTestNetwork(t)
	s.startLeader("sequencer-1", &fakeLeader{epoch: 1, next: 1, script: past{}.decide}) // It rules out a renewal.
	due := promise.Leg{ChainID: ferrow, TxHash: common.Hash{1}}
	ahead := promise.Leg{ChainID: ferrow, TxHash: common.Hash{2}, BlockNumber: 1 << 20}
	var legs atomic.Pointer[[]promise.Leg]
	s.serve("oracle-1", jsonrpc.Methods{"keelhaul_findPromise": func(context.Context, jsonrpc.Params) (any, error) {
		return &api.FoundPromise{Promise: (&promise.Promise{Sequence: 1, Legs: *legs.Load()}).AppendJSON(nil), Status: "pending"}, nil
	}})
	stopChain := s.serve("ferrow", jsonrpc.Methods{"eth_getTransactionReceipt": func(_ context.Context, p jsonrpc.Params) (any, error) {
		var txHash common.Hash
		err := p.Bind(&txHash)
		if txHash == ahead.TxHash {
			return map[string]any{"blockNumber": hexutil.Uint64(ahead.BlockNumber)}, err
		}
		return map[string]any{"blockNumber": "0x0"}, err
	}})
	expect := func(stage string, reason error, promised ...promise.Leg) {
		t.Helper()
		legs.Store(&promised)
		var status struct{ Stage string }
		err := jsonrpc.Call(t.Context(), s.url, &status, "keelhaul_getTransactionStatus", promised[0].TxHash)
		if status.Stage != stage || !errors.Is(err, reason) {
			t.Errorf("the stage is %q, %v", status.Stage, err)
		}
	}
	expect("included", nil, due)
	expect("included", nil, ahead) // The gateway's clock is slow.
	stopChain()
	expect("", refusal.Unavailable, due)
	expect("promised", nil, due, ahead)
}
