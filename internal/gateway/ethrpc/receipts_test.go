package ethrpc

import (
	"encoding/json"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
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
