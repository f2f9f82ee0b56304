package ethrpc

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/promise"
)

// A promisingLeader has a promise for every transaction, on one chain.
type promisingLeader struct {
	idleLeader
	chainID uint64
}

func (l promisingLeader) ReceiptAfter(_ context.Context, hash common.Hash, _ promise.Sequence) (*promise.Receipt, error) {
	return &promise.Receipt{Promise: promise.Promise{Legs: []promise.Leg{{ChainID: l.chainID, TxHash: hash}}}}, nil
}

// Guarantees: G43.
func TestAnEarlyReceiptOutlastsTheReadsThatEthersKeeps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := genesis.Default(time.Now())
		g.Chains[0].UseEVM()
		e := NewEndpoints(&config.Network{Genesis: g}, promisingLeader{chainID: g.Chains[0].ChainID}).of(0)
		e.results.ask = func(context.Context, []promise.Leg) ([]api.EarlyResult, error) {
			return []api.EarlyResult{{IsKnown: true, Result: []byte(`{"status":"0x1"}`)}}, nil
		}
		for inBlock, wait := range map[string]time.Duration{"null": 250 * time.Millisecond, "{}": 0} {
			method := e.orEarlyReceipt(func(context.Context, jsonrpc.Params) (any, error) { return jsonrpc.Encoded(inBlock), nil })
			began := time.Now()
			result, err := method(t.Context(), jsonrpc.Params{json.RawMessage(fmt.Sprintf("%q", common.Hash{1}))})
			if early, _ := result.(*earlyReceipt); err != nil || (early != nil) != (wait > 0) || time.Since(began) != wait {
				t.Errorf("if the chain says %s, the answer is %v and %v, after %v", inBlock, result, err, time.Since(began))
			}
		}
		time.Sleep(time.Second) // The reader of results ends meanwhile.
	})
}

// An absentLeader cannot search its promises.
type absentLeader struct{ idleLeader }

func (absentLeader) ReceiptAfter(context.Context, common.Hash, promise.Sequence) (*promise.Receipt, error) {
	return nil, refusal.Unavailable
}

func TestAnEarlyReceiptDoesNotTurnNullWhileTheSequencersAreAway(t *testing.T) {
	held := common.Hash{1}
	var polls atomic.Int32
	chain := httptest.NewServer(jsonrpc.Handler(jsonrpc.Methods{
		"keelhaul_getLegBlock": func(_ context.Context, p jsonrpc.Params) (block any, err error) {
			if strings.Contains(string(p[0]), held.Hex()) {
				block = "0x5"
			}
			return block, nil
		},
		"eth_getTransactionReceipt": func(_ context.Context, p jsonrpc.Params) (receipt any, err error) {
			if strings.Contains(string(p[0]), held.Hex()) && polls.Add(1) > 1 { // Its block is shown by then.
				receipt = "landed"
			}
			return receipt, nil
		},
	}))
	defer chain.Close()
	g := genesis.Default(time.Now())
	g.Chains[0].UseEVM()
	all := NewEndpoints(&config.Network{Genesis: g}, absentLeader{})
	all.of(0).nodes = newChainNodes(func() []string { return []string{chain.URL} })
	gateway := httptest.NewServer(all.EarlyServer(0))
	defer gateway.Close()
	for hash, want := range map[common.Hash]string{held: "landed", {2}: ""} {
		var got string
		if err := jsonrpc.Call(t.Context(), gateway.URL, &got, "eth_getTransactionReceipt", hash); got != want || err != nil {
			t.Errorf("got %q and %v, and not %q", got, err, want)
		}
	}
}
