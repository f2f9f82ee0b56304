package rpc

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/chain/machinetest"
	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
)

// The tests in this file hold the chain's methods to the rules of Ethereum's JSON-RPC specification.

func TestATrialGetsTheRefusalOfItsTransaction(t *testing.T) {
	s := serve(t, machinetest.NewReadyRig(t))
	price := hexutil.Uint64(s.api.rules.BaseFee)
	for reason, cases := range map[refusal.Reason][]jsonObject{
		refusal.Malformed: {
			{"authorizationList": []any{}},
			{"blobVersionedHashes": []any{}},
			{"maxFeePerBlobGas": "0x1"},
			{"gasPrice": price, "maxFeePerGas": price},
			{"gasPrice": price, "maxPriorityFeePerGas": "0x0"},
			{"maxFeePerGas": price, "maxPriorityFeePerGas": price + 1},
			{"nonce": "first"},
		},
		refusal.UnknownChain:      {{"chainId": "0x7"}},
		refusal.FeeTooLow:         {{"maxFeePerGas": price - 1}, {"gasPrice": price - 1}},
		refusal.TooLarge:          {{"input": make(hexutil.Bytes, ethtx.MaxBytes-64)}},
		refusal.Unsupported:       {{"to": nil}},
		refusal.InsufficientFunds: {{"value": genesis.Ether(1001).Hex()}, {"gasPrice": "0x" + strings.Repeat("f", 64)}},
	} {
		for _, fields := range cases {
			tx := jsonObject{"to": Carol}
			maps.Copy(tx, fields)
			for _, method := range []string{"eth_estimateGas", "eth_call", "eth_createAccessList"} {
				s.wantRefusal(reason, method, tx)
			}
		}
	}
}

func TestATrialTakesWhatEthereumsNodesTake(t *testing.T) {
	s := serve(t, machinetest.NewReadyRig(t))
	for _, tx := range []jsonObject{
		{"type": "0x7f"}, {"nonce": "0x9"}, {"gasPrice": "0x0"}, {"maxPriorityFeePerGas": "0x1"},
		{"gas": hexutil.Uint64(2 * ethtx.MaxGas)}, {"chainId": hexutil.Uint64(s.api.rules.ChainID)},
		{"authorizationList": nil, "blobVersionedHashes": nil},
	} {
		tx["to"] = Carol
		Want(t, "an estimate", call[hexutil.Uint64](s, "eth_estimateGas", tx), 21_000)
		Want(t, "a call", call[string](s, "eth_call", tx, "latest", nil, jsonObject{"time": "0x5"}), "0x")
	}
	cheap := jsonObject{"to": Carol, "gasPrice": "0x1"}
	Want(t, "a lower base fee", call[string](s, "eth_call", cheap, "latest", nil, jsonObject{"baseFeePerGas": "0x1"}), "0x")
}

func TestAnAccessListHasNeitherSenderNorRecipient(t *testing.T) {
	s := serve(t, machinetest.NewReadyRig(t))
	var given types.AccessList
	for _, address := range []common.Address{Alice.Address, Bob.Address, Carol} {
		given = append(given, types.AccessTuple{Address: address, StorageKeys: []common.Hash{}})
	}
	got := call[struct {
		AccessList types.AccessList
		GasUsed    hexutil.Uint64
	}](s, "eth_createAccessList", jsonObject{"from": Alice.Address, "to": Carol, "accessList": given})
	Want(t, "the list", fmt.Sprint(got.AccessList), fmt.Sprint(given[1:2]))
	Want(t, "the gas", got.GasUsed, 21_000+2400)
}

func TestCallsThatTheSpecificationForbidsAreRefused(t *testing.T) {
	s := serve(t, machinetest.NewReadyRig(t))
	hash := s.seal().Hash
	for _, c := range [][]any{
		{"eth_blockNumber", 1}, {"eth_gasPrice", 1}, {"eth_syncing", 1}, {"net_version", 1}, {"eth_newBlockFilter", 1},
		{"eth_getBlockByNumber", "latest"}, {"eth_getBlockByNumber", hash, false}, {"eth_getBlockByHash", "0x1", false},
		{"eth_getBlockTransactionCountByHash", "latest"}, {"eth_getTransactionByBlockNumberAndIndex", hash, "0x0"},
		{"eth_getBlockByNumber", jsonObject{"blockNumber": "0x1"}, false}, {"eth_feeHistory", 1, "latest"},
		{"eth_getStorageAt", Carol, "0x" + strings.Repeat("0", 66)},
		{"eth_getLogs", jsonObject{"fromBlock": "0x1", "toBlock": "0x2"}},
		{"eth_getLogs", jsonObject{"fromBlock": "0x2"}},
		{"eth_getLogs", jsonObject{"fromBlock": "latest", "toBlock": "earliest"}},
		{"eth_getLogs", jsonObject{"toBlock": "pending"}},
		{"eth_getLogs", jsonObject{"fromBlock": hash}},
		{"eth_getLogs", jsonObject{"address": []any{nil}}},
		{"eth_newFilter", jsonObject{"topics": make([]any, 5)}},
		{"eth_newFilter", jsonObject{"fromBlock": "0x9", "toBlock": "0x8"}},
		{"eth_feeHistory", 1, "0x2", []int{}}, {"eth_feeHistory", 1, hash, []int{}},
		{"eth_feeHistory", 1, "latest", []int{101}}, {"eth_feeHistory", 1, "latest", []int{60, 40}},
	} {
		s.wantRefusal(refusal.Malformed, c[0].(string), c[1:]...)
	}
	future := jsonObject{"fromBlock": "0x8", "toBlock": "0x9", "address": nil}
	id := call[string](s, "eth_newFilter", future)
	Want(t, "a future filter's changes", string(call[json.RawMessage](s, "eth_getFilterChanges", id)), "[]")
}

func TestHeadersAndTransactionsHaveTheSpecifiedFields(t *testing.T) {
	s := serve(t, machinetest.NewReadyRig(t))
	s.Legs(1, 0, Alice.Pay(0))
	hash := s.seal().Hash
	block := call[jsonObject](s, "eth_getBlockByHash", hash, false)
	tx := call[jsonObject](s, "eth_getTransactionByHash", HashOf(Alice.Pay(0)))
	Want(t, "the transaction's time", tx["blockTimestamp"], block["timestamp"])
	for by, which := range map[string]any{"Hash": hash, "Number": "0x1"} {
		fields := slices.Sorted(maps.Keys(call[jsonObject](s, "eth_getHeaderBy"+by, which)))
		Want(t, "the header's fields", strings.Join(fields, " "), "baseFeePerGas difficulty extraData gasLimit gasUsed hash "+
			"logsBloom miner mixHash nonce number parentHash receiptsRoot sha3Uncles stateRoot timestamp transactionsRoot")
	}
	Want(t, "the pending header", call[any](s, "eth_getHeaderByNumber", "pending"), nil)
}

func TestAPrunedBlockGetsEthereumsCode(t *testing.T) {
	_, err := withPrunedCode(func(context.Context, jsonrpc.Params) (any, error) {
		return nil, refusal.Pruned.Because("block 1")
	})(t.Context(), nil)
	e, _ := errors.AsType[*jsonrpc.Error](err)
	Want(t, "the code", e.Code, 4444)
	Want(t, "the reason is pruned", errors.Is(err, refusal.Pruned), true)
}

func TestATrialRefusesWhatEverySendWould(t *testing.T) {
	s := serve(t, machinetest.NewReadyRig(t))
	s.Genesis.Chains[0].GasLimit, s.Genesis.AccountGasShareBps = 3e6, 1000
	for reason, tx := range map[refusal.Reason]jsonObject{
		refusal.Unsupported: {"to": payments.DepositVault},
		refusal.BlockFull:   {"to": Carol, "data": "0x" + strings.Repeat("00", 30_000)},
		refusal.AccountBusy: {"to": Carol, "data": "0x" + strings.Repeat("ff", 10_000)},
	} {
		s.wantRefusal(reason, "eth_estimateGas", tx)
	}
	s.wantRefusal(refusal.Unsupported, "eth_call", jsonObject{"from": Carol, "to": payments.FeeVault, "value": "0x1"})
}
