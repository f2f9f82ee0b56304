package ethrpc

import (
	"context"
	"errors"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/promise"
)

// promisedBlock is the block of every promise of a readRig.
const promisedBlock = 2

// bundleLeg is the hash of a promised transaction that only the chain can find.
var bundleLeg = common.Hash{2}

// A readRig is Ferrow's endpoint in front of a fake chain and a fake leader. The chain fails the first call for each
// header, and shows the block at the second.
type readRig struct {
	Backend
	network  *config.Network
	url      string
	chainID  uint64
	latest   atomic.Uint64
	polls    atomic.Uint64
	balance  atomic.Uint64
	requests atomic.Int64
	// whileLeaderIsSilent is optional. If it is set, LatestReceipt calls it and fails.
	whileLeaderIsSilent atomic.Pointer[func()]
}

func newReadRig(t *testing.T) *readRig {
	g := genesis.Default(time.Now().Add(-time.Hour))
	r := &readRig{chainID: g.Chains[0].ChainID}
	answer := func(result func() any) jsonrpc.Method {
		return func(context.Context, jsonrpc.Params) (any, error) { return result(), nil }
	}
	chain := httptest.NewServer(jsonrpc.Handler(jsonrpc.Methods{
		"eth_blockNumber":       answer(func() any { return hexutil.Uint64(r.latest.Load()) }),
		"eth_getBalance":        answer(func() any { return hexutil.Uint64(r.balance.Load()) }),
		"eth_getHeaderByNumber": r.header,
		"keelhaul_getLegBlock": func(_ context.Context, p jsonrpc.Params) (any, error) {
			var hash common.Hash
			if err := p.Bind(&hash); err != nil || hash != bundleLeg {
				return nil, err
			}
			return hexutil.Uint64(promisedBlock), nil
		},
		"eth_getTransactionByHash": answer(func() any {
			if r.latest.Load() < promisedBlock {
				return nil
			}
			return "included"
		}),
	}))
	t.Cleanup(chain.Close)
	r.network = &config.Network{Genesis: g, Topology: config.Topology{Nodes: []config.Node{
		{Name: "ferrow", Role: config.ChainRole, HTTP: chain.Listener.Addr().String()},
	}}}
	gateway := httptest.NewServer(Server(r.network, 0, r))
	t.Cleanup(gateway.Close)
	r.url = gateway.URL
	return r
}

func (r *readRig) header(_ context.Context, p jsonrpc.Params) (any, error) {
	var number hexutil.Uint64
	if err := p.Bind(&number); err != nil || r.polls.Add(1)%2 == 1 {
		return nil, refusal.Unavailable
	}
	r.latest.Store(uint64(number))
	return map[string]any{"number": number}, nil
}

// LatestReceipt knows a promise for every hash but the zero hash and bundleLeg.
func (r *readRig) LatestReceipt(_ context.Context, hash common.Hash) (*promise.Receipt, error) {
	if meanwhile := r.whileLeaderIsSilent.Load(); meanwhile != nil {
		(*meanwhile)()
		return nil, refusal.Unavailable
	}
	if hash == (common.Hash{}) || hash == bundleLeg {
		return nil, nil
	}
	legs := []promise.Leg{{ChainID: r.chainID, BlockNumber: promisedBlock}}
	return &promise.Receipt{Promise: promise.Promise{Legs: legs}}, nil
}

// Promise refuses the first request for lack of funds, and gives a later one a block far ahead.
func (r *readRig) Promise(_ context.Context, _ *protocol.Request, reply func(*promise.Receipt, error)) {
	if r.requests.Add(1) == 1 {
		reply(nil, refusal.InsufficientFunds)
		return
	}
	reply(&promise.Receipt{Promise: promise.Promise{Legs: []promise.Leg{{BlockNumber: 1 << 30}}}}, nil)
}

func TestASubscriberGetsEveryNewHeadInOrder(t *testing.T) {
	r := newReadRig(t)
	r.latest.Store(7)
	client, err := rpc.Dial(strings.Replace(r.url, "http", "ws", 1))
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	heads := make(chan struct{ Number hexutil.Uint64 })
	for _, topic := range [][]any{{"logs", map[string]any{}}, {"newPendingTransactions"}, {"newHeads"}} {
		subscription, err := client.EthSubscribe(t.Context(), heads, topic...)
		if err != nil {
			t.Fatal(topic, err)
		}
		defer subscription.Unsubscribe()
	}
	for want := hexutil.Uint64(8); want <= 10; want++ {
		if head := <-heads; head.Number != want {
			t.Fatalf("got block %d, want %d", head.Number, want)
		}
	}
}

func TestAPromisedTransactionIsNotDenied(t *testing.T) {
	r := newReadRig(t)
	for _, c := range []struct {
		hash common.Hash
		want any
	}{{common.Hash{}, nil}, {common.Hash{1}, "included"}} {
		var got any
		err := jsonrpc.Call(t.Context(), r.url, &got, "eth_getTransactionByHash", c.hash)
		if err != nil || got != c.want {
			t.Errorf("%s: got %v, %v; want %v", c.hash, got, err, c.want)
		}
	}
}

func TestAPromisedLegOfABundleIsNotDenied(t *testing.T) {
	var got any
	err := jsonrpc.Call(t.Context(), newReadRig(t).url, &got, "eth_getTransactionByHash", bundleLeg)
	if err != nil || got != "included" {
		t.Errorf("got %v, %v", got, err)
	}
}

func TestAWalletCanSpendTheBalanceThatItSees(t *testing.T) {
	const cost = 21_000 * 1e9
	for balance, want := range map[uint64]error{cost - 1: refusal.InsufficientFunds, cost: nil} {
		r := newReadRig(t)
		r.balance.Store(balance)
		err := jsonrpc.Call(t.Context(), r.url, nil, "eth_sendRawTransaction", sign(r.chainID, 0, 21_000))
		if !errors.Is(err, want) {
			t.Errorf("with a latest balance of %d wei: got %v, want %v", balance, err, want)
		}
	}
}

func TestATransactionIsNotDeniedWhileTheLeaderIsSilent(t *testing.T) {
	r := newReadRig(t)
	var got any
	r.whileLeaderIsSilent.Store(new(func() {}))
	err := jsonrpc.Call(t.Context(), r.url, &got, "eth_getTransactionByHash", common.Hash{1})
	if !errors.Is(err, refusal.Unavailable) {
		t.Errorf("before its block: got %v, %v; want unavailable", got, err)
	}
	r.whileLeaderIsSilent.Store(new(func() { r.latest.Store(promisedBlock) }))
	err = jsonrpc.Call(t.Context(), r.url, &got, "eth_getTransactionByHash", common.Hash{1})
	if err != nil || got != "included" {
		t.Errorf("after it has landed during the call: got %v, %v", got, err)
	}
}
