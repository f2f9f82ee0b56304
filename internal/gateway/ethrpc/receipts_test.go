package ethrpc

import (
	"context"
	"encoding/json"
	"io"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

func TestReceiptsCanBeSubscribedTo(t *testing.T) {
	// Each block has two transactions, whose hashes begin with the block's number and their index.
	pruned := common.MaxHash
	url := serveEVM(t, map[string]func(jsonrpc.Params) any{
		"eth_blockNumber":                      func(jsonrpc.Params) any { return "0x1" },
		"eth_getHeaderByNumber":                func(jsonrpc.Params) any { return json.RawMessage("{}") },
		"eth_getBlockTransactionCountByNumber": func(jsonrpc.Params) any { return "0x2" },
		"eth_getTransactionByBlockNumberAndIndex": func(p jsonrpc.Params) any {
			var block, index hexutil.Uint64
			if err := p.Bind(&block, &index); err != nil {
				return err
			}
			return map[string]any{"hash": common.Hash{byte(block), byte(index)}}
		},
		"eth_getTransactionReceipt": func(p jsonrpc.Params) any {
			var hash common.Hash
			if err := p.Bind(&hash); err != nil || hash[0] == 0 {
				return err
			}
			if hash == pruned {
				return refusal.Pruned
			}
			return map[string]any{"transactionHash": hash, "blockNumber": hexutil.Uint64(hash[0])}
		},
	})
	for _, c := range []struct{ named, want []common.Hash }{
		{nil, []common.Hash{{2, 0}, {2, 1}, {3, 0}}},
		{[]common.Hash{{4, 1}, pruned, {1, 0}, {0, 1}, {2, 1}, {2, 1}}, []common.Hash{{2, 1}, {4, 1}}},
	} {
		var got []common.Hash
		err := rpcclient.Subscribe(t.Context(), url, time.Minute, func(list *fastjson.Value) error {
			if got = append(got, common.HexToHash(string(list.GetStringBytes("0", "transactionHash")))); len(got) < len(c.want) {
				return nil
			}
			return io.EOF
		}, "eth_subscribe", "transactionReceipts", map[string]any{"transactionHashes": c.named})
		if !slices.Equal(got, c.want) {
			t.Errorf("got %x and %v, want %x", got, err, c.want)
		}
	}
}

func TestASubscriptionToReceiptsOutlastsAVoidPositionAndANodeThatIsBehind(t *testing.T) {
	hashes := []common.Hash{{1}, {}, {3}, {4}}
	var askedForTx, askedForReceipt atomic.Bool
	url := serveEVM(t, map[string]func(jsonrpc.Params) any{
		"eth_blockNumber":                      func(jsonrpc.Params) any { return "0x1" },
		"eth_getHeaderByNumber":                func(jsonrpc.Params) any { return json.RawMessage("{}") },
		"eth_getBlockTransactionCountByNumber": func(jsonrpc.Params) any { return "0x4" },
		"eth_getBlockByNumber":                 func(jsonrpc.Params) any { return map[string]any{"transactions": hashes} },
		"eth_getTransactionByBlockNumberAndIndex": func(p jsonrpc.Params) any {
			var index hexutil.Uint64
			if err := p.Bind(new(any), &index); err != nil || index == 1 || index == 2 && !askedForTx.Swap(true) {
				return err
			}
			return map[string]any{"hash": hashes[index]}
		},
		"eth_getTransactionReceipt": func(p jsonrpc.Params) any {
			var hash common.Hash
			if err := p.Bind(&hash); err != nil || hash[0] == 0 || hash[0] == 4 && !askedForReceipt.Swap(true) {
				return err
			}
			return map[string]any{"transactionHash": hash, "blockNumber": "0x2"}
		},
	})
	var got []common.Hash
	err := rpcclient.Subscribe(t.Context(), url, time.Minute, func(list *fastjson.Value) error {
		if got = append(got, common.HexToHash(string(list.GetStringBytes("0", "transactionHash")))); len(got) < 3 {
			return nil
		}
		return io.EOF
	}, "eth_subscribe", "transactionReceipts")
	if !slices.Equal(got, []common.Hash{{1}, {3}, {4}}) {
		t.Errorf("got %x and %v", got, err)
	}
}

func TestASubscriptionToReceiptsLeavesTheRateForEvents(t *testing.T) {
	ctx := newClientWithRate(t, 1)
	chain := httptest.NewServer(jsonrpc.Handler(jsonrpc.Methods{
		"eth_getTransactionReceipt": func(context.Context, jsonrpc.Params) (any, error) { return nil, nil },
	}))
	defer chain.Close()
	s := receiptStream{endpoint: newEndpoint(&config.Network{Genesis: genesis.Default(time.Now())}, 0, idleLeader{})}
	s.nodes = newChainNodes(func() []string { return []string{chain.URL} })
	for range 2 { // That is all that the rate allows at once.
		if _, _, err := s.receiptOf(ctx, common.Hash{1}); err != nil {
			t.Fatal(err)
		}
	}
	for _, allowance := range []ratelimit.Allowance{ratelimit.ForCalls, ratelimit.ForPolls, ratelimit.ForEvents, ratelimit.ForClaims} {
		if !ratelimit.Of(ctx).ChargeTo(allowance, 1) {
			t.Errorf("the subscription has spent the allowance %d", allowance)
		}
	}
}
