package ethrpc

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/promise"
)

// An EVM chain's early URL is for wallets that would rather have a transaction's result at once than its block. There a promised
// transaction has a receipt as soon as it has a result. A program that has such a receipt expects to read its effects, so there the
// latest state is the pending one.

// stateReads has the methods that read the latest state by default, and the index of their parameter for the block.
var stateReads = map[string]int{
	"eth_call": 1, "eth_createAccessList": 1, "eth_estimateGas": 1, "eth_getBalance": 1, "eth_getCode": 1, "eth_getStorageAt": 2,
	"eth_simulateV1": 1, "debug_traceCall": 1,
}

// ethersCacheTime is how long ethers keeps the answer to each read, its sender's nonce included. A program that gets a receipt sooner
// signs its next transaction with the same nonce, or reads the state from before.
const ethersCacheTime = 250 * time.Millisecond

// EarlyServer returns the handler for /chain/NAME/early of the EVM chain with that index.
func (all *Endpoints) EarlyServer(chain int) *jsonrpc.Server {
	e := all.of(chain)
	server := e.server()
	for name, blockAt := range stateReads {
		server.Methods[name] = pendingForLatest(server.Methods[name], blockAt)
	}
	server.Methods["eth_getTransactionReceipt"] = e.patiently(e.orEarlyReceipt(server.Methods["eth_getTransactionReceipt"]))
	server.Ordered["eth_sendRawTransactionSync"] = e.sendRawTransactionSync(true)
	return server
}

func pendingForLatest(method jsonrpc.Method, blockAt int) jsonrpc.Method {
	return func(ctx context.Context, p jsonrpc.Params) (any, error) {
		if len(p) == blockAt || len(p) > blockAt && (string(p[blockAt]) == "null" || namesTag(p[blockAt], "latest")) {
			p = slices.Concat(p[:blockAt], jsonrpc.Params{json.RawMessage(`"pending"`)}, p[min(blockAt+1, len(p)):])
		}
		return method(ctx, p)
	}
}

// orEarlyReceipt wraps eth_getTransactionReceipt. An early receipt takes ethersCacheTime from the call, since the reads before it
// may have gone to another gateway.
func (e *endpoint) orEarlyReceipt(method jsonrpc.Method) jsonrpc.Method {
	return func(ctx context.Context, p jsonrpc.Params) (any, error) {
		asked := time.Now()
		landed, err := method(ctx, p)
		var hash common.Hash
		if encoded, _ := landed.(jsonrpc.Encoded); err != nil || string(encoded) != "null" || p.Bind(&hash) != nil {
			return landed, err
		}
		asking, cancel := context.WithTimeout(ctx, stallDelay)
		defer cancel()
		receipt, err := e.backend.ReceiptAfter(asking, hash, 0)
		if err != nil {
			return nil, e.unlessChainLacks(ctx, hash)
		} else if receipt == nil {
			return nil, nil
		}
		var early *earlyReceipt
		fairqueue.Wait(ctx, func() {
			if early = e.earlyReceipt(ctx, receipt, hash); early != nil {
				rpcclient.Sleep(ctx, ethersCacheTime-time.Since(asked))
			}
		})
		if early == nil {
			return nil, e.unlessChainLacks(ctx, hash)
		}
		return early, nil
	}
}

// unlessChainLacks returns an outage for a transaction whose early receipt cannot be had now. It may have been given before, and a
// wallet takes a receipt that goes away for a reorganization. The error is nil if the chain lacks the leg, and so has given none.
func (e *endpoint) unlessChainLacks(ctx context.Context, hash common.Hash) error {
	var block *hexutil.Uint64
	if err := e.read(ctx, callTimeout, &block, "keelhaul_getLegBlock", hash); block == nil && !isOutage(err) {
		return nil
	}
	return refusal.Unavailable.Because("the transaction's early receipt cannot be had now")
}

// An earlyReceipt has the form of Ethereum's receipt. Its block's hash is zero, since ethers takes no null.
type earlyReceipt struct {
	api.LegResult
	ContractAddress  *common.Address  `json:"contractAddress"` // null, and not left out
	TransactionHash  common.Hash      `json:"transactionHash"`
	TransactionIndex hexutil.Uint64   `json:"transactionIndex"`
	BlockNumber      hexutil.Uint64   `json:"blockNumber"`
	BlockHash        common.Hash      `json:"blockHash"`
	LogsBloom        types.Bloom      `json:"logsBloom"`
	KeelhaulReceipt  *promise.Receipt `json:"keelhaulReceipt,omitzero"`
}

// earlyReceipt returns that of the leg of a promise which has a hash, or nil if the leg has no result on this chain now.
func (e *endpoint) earlyReceipt(ctx context.Context, receipt *promise.Receipt, hash common.Hash) *earlyReceipt {
	legs := receipt.Promise.Legs
	i := slices.IndexFunc(legs, func(leg promise.Leg) bool {
		return leg.TxHash == hash && leg.ChainID == e.genesis.Chains[e.chain].ChainID
	})
	if i < 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, resultTimeout)
	defer cancel()
	r := &earlyReceipt{TransactionHash: hash, TransactionIndex: hexutil.Uint64(legs[i].Position), BlockNumber: hexutil.Uint64(legs[i].BlockNumber)}
	if json.Unmarshal(e.results.add(ctx, legs[i]).wait(), &r.LegResult) != nil {
		return nil
	}
	r.ContractAddress = r.LegResult.ContractAddress
	for i := range r.Logs {
		log := &r.Logs[i]
		log.BlockHash = &r.BlockHash
		r.LogsBloom.Add(log.Address[:])
		for _, topic := range log.Topics {
			r.LogsBloom.Add(topic[:])
		}
	}
	return r
}
