package ethrpc

import (
	"cmp"
	"context"
	"encoding/json"
	"strconv"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
)

// This file answers the reads of accounts at "pending", which is the state after all open promises. Only the leader
// knows those. The chain answers for every other block. On an EVM chain, nobody knows more of that state than the nonces.

func (e *endpoint) isEVM() bool { return e.genesis.Chains[e.chain].IsEVM() }

// transactionCount implements eth_getTransactionCount.
func (e *endpoint) transactionCount(ctx context.Context, p jsonrpc.Params) (any, error) {
	address, isPending := pendingAccount(p)
	if !isPending {
		return e.relay(ctx, "eth_getTransactionCount", p)
	}
	nonce, err := e.backend.Nonce(ctx, e.chain, address)
	return hexutil.Uint64(nonce), err
}

// balance implements eth_getBalance.
func (e *endpoint) balance(ctx context.Context, p jsonrpc.Params) (any, error) {
	address, isPending := pendingAccount(p)
	if !isPending || e.isEVM() {
		return e.relay(ctx, "eth_getBalance", p)
	}
	balance, err := e.backend.Balance(ctx, e.chain, address)
	return (*hexutil.U256)(balance), err
}

// pendingAccount returns the address in a read of an account, and whether the read is for "pending".
func pendingAccount(p jsonrpc.Params) (address common.Address, isPending bool) {
	var block json.RawMessage
	err := p.Bind(&address, &block)
	return address, err == nil && namesPending(block)
}

// namesPending reports whether a block parameter is the tag "pending", by itself or in the object of EIP-1898.
func namesPending(parameter json.RawMessage) bool {
	var block struct {
		BlockNumber string
		BlockHash   *common.Hash
	}
	isValid := json.Unmarshal(parameter, &block.BlockNumber) == nil || json.Unmarshal(parameter, &block) == nil
	return isValid && block.BlockNumber == "pending" && block.BlockHash == nil
}

// trialMethod returns the method with that name, which tries a transaction, after defaultBlock if the call names none.
// The chain makes the trial. For "pending", it gets the sender's pending balance as a state override.
func (e *endpoint) trialMethod(name, defaultBlock string) jsonrpc.Method {
	return func(ctx context.Context, p jsonrpc.Params) (any, error) {
		var tx struct {
			From                          *common.Address
			Value, GasPrice, MaxFeePerGas *json.RawMessage
		}
		block := json.RawMessage(strconv.Quote(defaultBlock))
		overrides := map[common.Address]map[string]json.RawMessage{}
		var blockOverride *json.RawMessage
		err := p.Bind(&tx, new(&block), new(&overrides), &blockOverride)
		sender := *cmp.Or(tx.From, new(common.Address))
		isFree := cmp.Or(tx.Value, tx.GasPrice, tx.MaxFeePerGas) == nil
		given := overrides[sender]["balance"]
		hasBalance := given != nil && string(given) != "null"
		if err != nil || !namesPending(block) || isFree || hasBalance || e.isEVM() {
			return e.relay(ctx, name, p)
		}
		balance, err := e.backend.Balance(ctx, e.chain, sender)
		if err != nil {
			return nil, err
		}
		if overrides[sender] == nil {
			overrides[sender] = map[string]json.RawMessage{}
		}
		overrides[sender]["balance"] = json.RawMessage(strconv.Quote(balance.Hex()))
		var result jsonrpc.Encoded
		err = e.read(ctx, callTimeout, &result, name, p[0], block, overrides, blockOverride)
		return result, err
	}
}

// createAccessList implements eth_createAccessList.
func (e *endpoint) createAccessList(ctx context.Context, p jsonrpc.Params) (any, error) {
	return e.trialMethod("eth_createAccessList", "latest")(ctx, api.WithoutOptimizeFlag(p))
}
