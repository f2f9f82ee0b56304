package ethrpc

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"math/big"
	"slices"
	"strconv"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/gateway/forwarder"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
)

// This file answers the reads at "pending", which is the state after all open promises. On a simulated chain only the leader
// knows that. On an EVM chain the leader says where the promised legs end, and the chain's node answers once it has executed
// them. The chain answers for every other block.

func (e *endpoint) isEVM() bool { return e.genesis.Chains[e.chain].IsEVM() }

// transactionCount implements eth_getTransactionCount.
func (e *endpoint) transactionCount(ctx context.Context, p jsonrpc.Params) (any, error) {
	address, isPending := pendingAccount(p)
	if !isPending {
		return e.relay(ctx, "eth_getTransactionCount", p)
	}
	nonce, err := e.pendingNonce(ctx, address)
	// The book counts only legs, which a contract never sends. It counts credits as those of the filler.
	if err == nil && e.isEVM() && (nonce == 0 && !namesASender(p[1]) || address == genesis.Filler) {
		return e.relayAtPending(ctx, "eth_getTransactionCount", p)
	}
	return nonce, err
}

// namesASender reports whether a block parameter vouches that the account has a key. It is then no contract, so its nonce need not
// wait for anybody's legs to be executed.
func namesASender(parameter json.RawMessage) bool {
	var block struct{ IsSender bool }
	return json.Unmarshal(parameter, &block) == nil && block.IsSender
}

// balance implements eth_getBalance.
func (e *endpoint) balance(ctx context.Context, p jsonrpc.Params) (any, error) {
	address, isPending := pendingAccount(p)
	if !isPending || e.isEVM() {
		return e.stateMethod("eth_getBalance", 1)(ctx, p)
	}
	balance, err := e.pendingBalance(ctx, address)
	return &balance, err
}

// stateMethod returns a method that has the chain read the state which the parameter at that index names.
func (e *endpoint) stateMethod(name string, blockAt int) jsonrpc.Method {
	return func(ctx context.Context, p jsonrpc.Params) (any, error) {
		if e.isEVM() && blockAt < len(p) && namesPending(p[blockAt]) {
			return e.relayAtPending(ctx, name, p)
		}
		return e.relay(ctx, name, p)
	}
}

// logs implements eth_getLogs.
func (e *endpoint) logs(ctx context.Context, p jsonrpc.Params) (any, error) {
	var filter struct{ ToBlock string }
	if e.isEVM() && p.Bind(&filter) == nil && filter.ToBlock == "pending" {
		return e.relayAtPending(ctx, "eth_getLogs", p)
	}
	return e.relay(ctx, "eth_getLogs", p)
}

// relayAtPending relays a read of an EVM chain, whose "pending" must have every leg that is promised by now. Without a leader
// nobody can tell which those are, since a receipt leaves before the chain has its legs.
func (e *endpoint) relayAtPending(ctx context.Context, method string, p jsonrpc.Params) (any, error) {
	promised, err := e.endOfPromised(ctx)
	if err != nil {
		return nil, err
	}
	var result jsonrpc.Encoded
	err = e.read(ctx, callTimeout, &result, "keelhaul_atPending", e.withOpenBlock(promised), method, p.Any())
	return result, err
}

// withOpenBlock returns the first parameter of keelhaul_atPending, so that the read runs in the block that a send would get.
func (e *endpoint) withOpenBlock(end protocol.Cursor) api.Promised {
	return api.Promised{Block: end.Block, Next: end.Next, Open: e.backend.OpenBlock(e.chain)}
}

func (e *endpoint) endOfPromised(ctx context.Context) (protocol.Cursor, error) {
	ctx, cancel := context.WithTimeout(ctx, forwarder.UnavailableAfter)
	defer cancel()
	return e.backend.CommitCursor(ctx, e.chain)
}

// awaitPromisedBlock waits until the chain shows the legs before a cursor.
func (e *endpoint) awaitPromisedBlock(ctx context.Context, end protocol.Cursor) error {
	if end.Next == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, max(time.Until(time.UnixMilli(e.sealMs(end.Block))), 0)+callTimeout)
	defer cancel()
	if _, err := e.awaitHeader(ctx, end.Block); err != nil {
		return refusal.Unavailable.Because("the result may depend on block %d, which is not shown yet", end.Block)
	}
	return nil
}

// pendingAccount returns the address in a read of an account, and whether the read is for "pending".
func pendingAccount(p jsonrpc.Params) (address common.Address, isPending bool) {
	var block json.RawMessage
	err := p.Bind(&address, &block)
	return address, err == nil && namesPending(block)
}

func namesPending(parameter json.RawMessage) bool { return namesTag(parameter, "pending") }

// namesTag reports whether a block parameter is a tag, by itself or in the object of EIP-1898.
func namesTag(parameter json.RawMessage, tag string) bool {
	var block struct {
		BlockNumber string
		BlockHash   *common.Hash
	}
	isValid := json.Unmarshal(parameter, &block.BlockNumber) == nil || json.Unmarshal(parameter, &block) == nil
	return isValid && block.BlockNumber == tag && block.BlockHash == nil
}

// A trial holds the parameters of a method that tries a transaction.
type trial struct {
	tx struct {
		From, To                      *common.Address
		Data, Input                   *hexutil.Bytes
		Value, GasPrice, MaxFeePerGas *hexutil.Big
	}
	block         json.RawMessage
	overrides     map[common.Address]map[string]json.RawMessage
	blockOverride *json.RawMessage
}

func (t *trial) sender() common.Address { return *cmp.Or(t.tx.From, new(common.Address)) }

func (t *trial) hasData() bool {
	return len(*cmp.Or(t.tx.Data, new(hexutil.Bytes)))+len(*cmp.Or(t.tx.Input, new(hexutil.Bytes))) > 0
}

// needsBalance reports whether the sender's true balance matters to the trial.
func (t *trial) needsBalance() bool {
	given := t.overrides[t.sender()]["balance"]
	return cmp.Or(t.tx.Value, t.tx.GasPrice, t.tx.MaxFeePerGas) != nil && (given == nil || string(given) == "null")
}

// overridesWith returns the trial's state overrides, with that balance for the sender.
func (t *trial) overridesWith(balance *hexutil.U256) map[common.Address]map[string]json.RawMessage {
	overrides, account := map[common.Address]map[string]json.RawMessage{}, map[string]json.RawMessage{}
	maps.Copy(overrides, t.overrides)
	maps.Copy(account, overrides[t.sender()])
	account["balance"], overrides[t.sender()] = json.RawMessage(strconv.Quote(balance.String())), account
	return overrides
}

// trialMethod returns the method with that name, which tries a transaction, after defaultBlock if the call names none.
// The chain makes the trial. For "pending", a simulated one gets the sender's pending balance as a state override.
func (e *endpoint) trialMethod(name, defaultBlock string) jsonrpc.Method {
	return func(ctx context.Context, p jsonrpc.Params) (any, error) {
		t := trial{block: json.RawMessage(strconv.Quote(defaultBlock))}
		err := p.Bind(&t.tx, new(&t.block), new(&t.overrides), &t.blockOverride)
		if err != nil && len(p) > 1 && string(p[1]) != "null" { // The chain may be able to read what this gateway cannot.
			t.block = p[1]
		}
		isEstimate := name == "eth_estimateGas" && err == nil
		switch isPending := len(p) > 0 && namesPending(t.block); {
		case isPending && e.isEVM():
			if isEstimate {
				if gas, isKnown := e.estimateBetweenKeys(ctx, &t, p[0]); isKnown {
					return gas, nil
				}
			}
			result, err := e.relayAtPending(ctx, name, slices.Concat(p[:1], jsonrpc.Params{t.block}, p[min(2, len(p)):]))
			if err == nil && isEstimate && (t.needsBalance() || t.tx.From != nil && len(t.overrides) == 0) {
				err = e.awaitFunds(ctx, &t, result.(jsonrpc.Encoded))
			}
			return result, err
		case !isPending || err != nil || !t.needsBalance():
			return e.relay(ctx, name, p)
		}
		balance, err := e.pendingBalance(ctx, t.sender())
		if err != nil {
			return nil, err
		}
		params := []any{p[0], t.block, t.overridesWith(&balance)}
		if t.blockOverride != nil {
			params = append(params, t.blockOverride)
		}
		var result jsonrpc.Encoded
		err = e.read(ctx, callTimeout, &result, name, params...)
		return result, err
	}
}

// awaitFunds holds back an estimate whose transaction needs ether that only promised contracts pay. The book learns of that
// with their block, and would refuse the wallet's send until then.
func (e *endpoint) awaitFunds(ctx context.Context, t *trial, estimate jsonrpc.Encoded) error {
	var gas hexutil.Big
	if err := json.Unmarshal(estimate, &gas); err != nil {
		return err
	}
	leastPrice := (*hexutil.Big)(new(big.Int).SetUint64(e.genesis.Chains[e.chain].BaseFee))
	if t.needsBalance() {
		leastPrice = new(hexutil.Big)
	}
	cost := new(big.Int).Mul(gas.ToInt(), cmp.Or(t.tx.MaxFeePerGas, t.tx.GasPrice, leastPrice).ToInt())
	if cost.Add(cost, cmp.Or(t.tx.Value, new(hexutil.Big)).ToInt()).Sign() == 0 {
		return nil
	}
	if spendable, err := e.backend.Balance(ctx, e.chain, t.sender()); err != nil || spendable.CmpBig(cost) >= 0 {
		return nil // The estimate is right, whatever the book says.
	}
	promised, err := e.endOfPromised(ctx)
	if err != nil {
		return err
	}
	if !t.needsBalance() { // Such an estimate, as ethers makes it, succeeds without any ether, so there may be none to wait for.
		var balance hexutil.Big
		err := e.read(ctx, callTimeout, &balance, "keelhaul_atPending", promised, "eth_getBalance", []any{t.sender(), "pending"})
		if err != nil || balance.ToInt().Cmp(cost) < 0 {
			return nil
		}
	}
	return e.awaitPromisedBlock(ctx, promised)
}

// createAccessList implements eth_createAccessList.
func (e *endpoint) createAccessList(ctx context.Context, p jsonrpc.Params) (any, error) {
	return e.trialMethod("eth_createAccessList", "latest")(ctx, api.WithoutOptimizeFlag(p))
}
