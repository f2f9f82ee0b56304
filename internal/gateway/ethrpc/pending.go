package ethrpc

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"strconv"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/gateway/forwarder"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/promise"
)

// This file answers the reads of accounts at "pending", which is the state after all open promises. Only the leader
// knows those. The chain answers for every other block. On an EVM chain, nobody knows what the promised contracts will
// do. So a trial that may depend on that waits for their block.

// maxWaitForOthers is how far off a seal may be for a trial to wait for it, when only other senders' calls might matter.
const maxWaitForOthers = 4 * time.Second

func (e *endpoint) isEVM() bool { return e.genesis.Chains[e.chain].IsEVM() }

// transactionCount implements eth_getTransactionCount.
func (e *endpoint) transactionCount(ctx context.Context, p jsonrpc.Params) (any, error) {
	address, isPending := pendingAccount(p)
	if !isPending {
		return e.relay(ctx, "eth_getTransactionCount", p)
	}
	nonce, err := e.pendingNonce(ctx, address)
	// The book counts only legs, which a contract never sends. It counts credits as those of the filler.
	if err == nil && e.isEVM() && (nonce == 0 || address == genesis.Filler) {
		return e.relay(ctx, "eth_getTransactionCount", p)
	}
	return nonce, err
}

// balance implements eth_getBalance.
func (e *endpoint) balance(ctx context.Context, p jsonrpc.Params) (any, error) {
	address, isPending := pendingAccount(p)
	if !isPending {
		return e.relay(ctx, "eth_getBalance", p)
	}
	pending, err := e.pending(ctx, address, nil)
	return &pending.Balance, err
}

// pending returns what is known of a sender and a recipient after all open promises.
func (e *endpoint) pending(ctx context.Context, sender common.Address, recipient *common.Address) (pending api.Pending, err error) {
	if !e.isEVM() {
		pending.Balance, err = e.pendingBalance(ctx, sender)
		return pending, err
	}
	// A lone node has the legs of every receipt, so it can answer without a leader. One of two may lack what its twin has taken.
	isAlone, timeout := len(e.nodes.urls()) == 1, forwarder.UnavailableAfter
	if isAlone {
		timeout = stallDelay
	}
	waiting, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	promised, err := e.backend.CommitCursor(waiting, e.chain)
	if err != nil && !isAlone {
		return pending, err
	}
	err = e.read(ctx, callTimeout, &pending, "keelhaul_getPending", promised, sender, recipient)
	return pending, err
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

// A trial holds the parameters of a method that tries a transaction.
type trial struct {
	tx struct {
		From, To                      *common.Address
		Value, GasPrice, MaxFeePerGas *json.RawMessage
		Data, Input                   *hexutil.Bytes
	}
	block         json.RawMessage
	overrides     map[common.Address]map[string]json.RawMessage
	blockOverride *json.RawMessage
}

func (t *trial) sender() common.Address { return *cmp.Or(t.tx.From, new(common.Address)) }

// needsBalance reports whether the sender's true balance matters to the trial.
func (t *trial) needsBalance() bool {
	given := t.overrides[t.sender()]["balance"]
	return cmp.Or(t.tx.Value, t.tx.GasPrice, t.tx.MaxFeePerGas) != nil && (given == nil || string(given) == "null")
}

func (t *trial) hasData() bool {
	return len(*cmp.Or(t.tx.Data, new(hexutil.Bytes)))+len(*cmp.Or(t.tx.Input, new(hexutil.Bytes))) > 0
}

// overridesWith returns the trial's state overrides, with that balance for the sender if it needs one.
func (t *trial) overridesWith(balance *hexutil.U256) map[common.Address]map[string]json.RawMessage {
	overrides := map[common.Address]map[string]json.RawMessage{}
	maps.Copy(overrides, t.overrides)
	if t.needsBalance() {
		account := map[string]json.RawMessage{}
		maps.Copy(account, overrides[t.sender()])
		account["balance"], overrides[t.sender()] = json.RawMessage(strconv.Quote(balance.String())), account
	}
	return overrides
}

// trialMethod returns the method with that name, which tries a transaction, after defaultBlock if the call names none.
// The chain makes the trial. For "pending", it gets the sender's pending balance as a state override.
func (e *endpoint) trialMethod(name, defaultBlock string) jsonrpc.Method {
	return func(ctx context.Context, p jsonrpc.Params) (any, error) {
		t := trial{block: json.RawMessage(strconv.Quote(defaultBlock))}
		err := p.Bind(&t.tx, new(&t.block), new(&t.overrides), &t.blockOverride)
		if err != nil || !namesPending(t.block) || !(t.needsBalance() || e.isEVM()) {
			return e.relay(ctx, name, p)
		}
		try := func(pending *api.Pending) (result jsonrpc.Encoded, err error) {
			params := []any{p[0], t.block, t.overridesWith(&pending.Balance)}
			if t.blockOverride != nil { // geth's eth_createAccessList takes none, not even null.
				params = append(params, t.blockOverride)
			}
			err = e.read(ctx, callTimeout, &result, name, params...)
			return result, err
		}
		pending, err := e.pending(ctx, t.sender(), t.tx.To)
		if err != nil {
			return nil, err
		}
		awaited := e.blockThatMatters(&t, &pending)
		if awaited == 0 {
			result, err := try(&pending)
			// A promised call, such as an approval, may be all that the transaction lacks.
			mayPassLater := failedInEVM(err) || pending.RecipientIsWallet && errors.Is(err, refusal.InsufficientFunds)
			if awaited = e.lastNearCall(&pending); awaited == 0 || !mayPassLater {
				return result, err
			}
		}
		if err := e.awaitPromisedBlock(ctx, awaited); err != nil {
			return nil, err
		}
		if pending, err = e.pending(ctx, t.sender(), nil); err != nil {
			return nil, err
		}
		return try(&pending)
	}
}

// blockThatMatters returns a block without which a trial could succeed with a wrong result, or 0.
func (e *endpoint) blockThatMatters(t *trial, pending *api.Pending) promise.BlockNumber {
	mayBeCreated := t.tx.To != nil && !pending.RecipientHasCode && !pending.RecipientIsWallet
	switch {
	case mayBeCreated && (t.hasData() || pending.Creation > 0): // Any call may create the recipient.
		return e.lastNearCall(pending)
	case pending.RecipientIsWallet: // No code runs, whatever the promised calls do.
		return 0
	}
	return pending.OwnCall // That call may change what this one costs, or have a factory create the recipient.
}

// lastNearCall returns the last block of promised calls that is worth a trial's wait, or 0.
func (e *endpoint) lastNearCall(pending *api.Pending) promise.BlockNumber {
	if pending.AnyCall == 0 || time.Until(time.UnixMilli(e.sealMs(pending.AnyCall))) <= maxWaitForOthers {
		return pending.AnyCall
	}
	return max(pending.OwnCall, pending.Creation)
}

// failedInEVM reports whether err is geth's own answer to a trial. Those have no reason.
func failedInEVM(err error) bool {
	answer, isAnswer := errors.AsType[*jsonrpc.Error](err)
	return isAnswer && answer.Data.Reason == ""
}

func (e *endpoint) awaitPromisedBlock(ctx context.Context, number promise.BlockNumber) error {
	ctx, cancel := context.WithTimeout(ctx, max(time.Until(time.UnixMilli(e.sealMs(number))), 0)+callTimeout)
	defer cancel()
	if _, err := e.awaitHeader(ctx, number); err != nil {
		return refusal.Unavailable.Because("the result may depend on block %d, which is not shown yet", number)
	}
	return nil
}

// createAccessList implements eth_createAccessList.
func (e *endpoint) createAccessList(ctx context.Context, p jsonrpc.Params) (any, error) {
	return e.trialMethod("eth_createAccessList", "latest")(ctx, api.WithoutOptimizeFlag(p))
}
