package rpc

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/params"

	"github.com/keelhaul/keelhaul/internal/chain/geth"
	apitypes "github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/promise"
)

// This file has the methods that trace, simulate or try transactions. Each takes a turn among the costly reads, as eth_call does.

const (
	// maxTriedTxs is how many transactions eth_callBundle takes.
	maxTriedTxs = 100
	// briefGas is the most gas of a brief trial, which the slowest contracts use up in about 100 ms.
	briefGas = 2_000_000
	// maxNamedBlock bounds the blocks that a caller may name, so that their times do not overflow.
	maxNamedBlock = 1 << 40
)

// callEngine calls one of the engine's own methods.
func (r *gethReads) callEngine(ctx context.Context, method string, args ...any) (jsonrpc.Encoded, error) {
	return r.pass(ctx, func() (result json.RawMessage, err error) {
		err = r.client.Call(ctx, &result, method, args...)
		return result, err
	})
}

// onState makes a call of the engine in its turn, on the state that a tag selects. call gets that state's shown block,
// or nil for "pending", and returns the method and its parameters.
func (r *gethReads) onState(ctx context.Context, turns *fairqueue.Queue, which *blockTag, call func(shown *geth.BlockID) (string, []any)) (any, error) {
	if which.isPending() {
		if err := r.awaitPending(ctx); err != nil {
			return nil, err
		}
		method, args := call(nil)
		return r.executeIn(ctx, turns, func(ctx context.Context) (jsonrpc.Encoded, error) { return r.callEngine(ctx, method, args...) })
	}
	number, err := r.resolveShown(ctx, which)
	if err != nil {
		return nil, err
	}
	b, err := r.sealedBlock(ctx, number)
	if err != nil {
		return nil, err
	}
	method, args := call(&geth.BlockID{Number: hexutil.Uint64(number), Hash: b.Hash})
	return r.executeIn(ctx, turns, func(ctx context.Context) (jsonrpc.Encoded, error) { return r.read(ctx, number, method, args...) })
}

// tool returns eth_simulateV1 or debug_traceCall, whose second parameter selects the state.
func (r *gethReads) tool(name string) jsonrpc.Method {
	return func(ctx context.Context, p jsonrpc.Params) (any, error) {
		var which *blockTag
		if err := p.Bind(new(json.RawMessage), &which, new(*json.RawMessage)); err != nil {
			return nil, err
		}
		return r.onState(ctx, r.costly, which, func(shown *geth.BlockID) (string, []any) {
			number := promise.BlockNumber(cmp.Or(shown, new(geth.BlockID)).Number)
			return engineapi.MethodUseTool, []any{name, withBlock(p, 1, number), shown == nil, r.openBlock(ctx)}
		})
	}
}

// traceTransaction answers debug_traceTransaction. Like its data, a transaction's trace is private until its block is shown.
func (r *gethReads) traceTransaction(ctx context.Context, p jsonrpc.Params) (any, error) {
	found, err := r.ofTransaction("eth_getTransactionByHash")(ctx, p[:min(len(p), 1)])
	if err != nil {
		return nil, err
	}
	var tx struct{ BlockNumber hexutil.Uint64 }
	if found == nil || json.Unmarshal(found.(jsonrpc.Encoded), &tx) != nil {
		return nil, &jsonrpc.Error{Code: -32000, Message: "transaction not found"} // These are geth's.
	}
	return r.inTurn(r.read)(ctx, promise.BlockNumber(tx.BlockNumber)-1, engineapi.MethodUseTool, "debug_traceTransaction", p.Any(), false)
}

// A bundleToTry is the parameter of eth_callBundle.
type bundleToTry struct {
	Txs              []hexutil.Bytes
	BlockNumber      hexutil.Uint64
	StateBlockNumber *blockTag
	Timestamp        uint64
}

// UnmarshalJSON refuses the fields that would not be honored.
func (b *bundleToTry) UnmarshalJSON(text []byte) error {
	type fields bundleToTry
	return apitypes.UnmarshalStrictly(text, (*fields)(b))
}

// callBundle answers Flashbots' eth_callBundle.
func (r *gethReads) callBundle(ctx context.Context, p jsonrpc.Params) (any, error) {
	var bundle bundleToTry
	if err := p.Bind(&bundle); err != nil {
		return nil, err
	}
	if len(bundle.Txs) == 0 || len(bundle.Txs) > maxTriedTxs || bundle.BlockNumber >= maxNamedBlock {
		return nil, refusal.Malformed.Because("the method takes {txs, blockNumber?, stateBlockNumber?, timestamp?}, with 1 to %d txs", maxTriedTxs)
	}
	turns, gas := r.brief, uint64(0)
	for _, raw := range bundle.Txs {
		tx, err := ethtx.Decode(raw)
		if gas += min(tx.Gas, briefGas+1); err != nil || gas > briefGas {
			turns = r.costly
		}
	}
	return r.onState(ctx, turns, bundle.StateBlockNumber, func(shown *geth.BlockID) (string, []any) {
		trial := engineapi.BundleTrial{Txs: bundle.Txs, Number: uint64(bundle.BlockNumber), SeenTime: bundle.Timestamp}
		if shown != nil {
			trial.Parent, trial.Number = &shown.Hash, max(trial.Number, uint64(shown.Number)+1)
		} else if open := r.openBlock(ctx); open != nil && trial.Number == 0 {
			trial.Number = open.Number
		}
		trial.Time = r.timeOf(promise.BlockNumber(trial.Number))
		return engineapi.MethodTryBundle, []any{trial}
	})
}

// estimateCalls answers keelhaul_estimateCalls(from, calls). Calls without data take no turn, unless a recipient has code.
func (r *gethReads) estimateCalls(ctx context.Context, p jsonrpc.Params) (any, error) {
	var from common.Address
	var calls []apitypes.PlannedCall
	if err := p.Bind(&from, &calls); err != nil {
		return nil, err
	}
	if len(calls) > apitypes.MaxEstimatedCalls {
		return nil, refusal.TooLarge.Because("name at most %d calls", apitypes.MaxEstimatedCalls)
	}
	if !slices.ContainsFunc(calls, apitypes.PlannedCall.NeedsPending) {
		if estimates, err := r.estimatePayments(ctx, calls); estimates != nil || err != nil {
			return estimates, err
		}
	}
	if err := r.awaitPending(ctx); err != nil {
		return nil, err
	}
	return r.execute(ctx, func(ctx context.Context) (jsonrpc.Encoded, error) {
		return r.callEngine(ctx, engineapi.MethodEstimateCalls, from, calls, r.openBlock(ctx))
	})
}

// estimatePayments returns the estimates of calls without data, or nil if any of them runs code. It waits for the promised legs
// only if a recipient has no nonce, since any of them may create a contract there.
func (r *gethReads) estimatePayments(ctx context.Context, calls []apitypes.PlannedCall) ([]apitypes.Estimate, error) {
	recipients, estimates := make([]common.Address, len(calls)), make([]apitypes.Estimate, len(calls))
	for i, call := range calls {
		if call.To == nil {
			return nil, nil
		}
		recipients[i] = *call.To
	}
	var haveNonces []bool
	if text, err := r.callEngine(ctx, engineapi.MethodHaveNonces, recipients); err != nil {
		return nil, err
	} else if json.Unmarshal(text, &haveNonces) != nil || len(haveNonces) != len(calls) {
		return nil, refusal.Unavailable.Because("the engine of %s has answered for other recipients", r.rules.Name)
	}
	for i, call := range calls {
		estimates[i].Gas = cmp.Or(call.Gas, hexutil.Uint64(params.TxGas))
	}
	if slices.Contains(haveNonces, false) {
		if err := r.awaitPending(ctx); err != nil {
			return nil, err
		}
	}
	if haveCode, err := r.callEngine(ctx, engineapi.MethodHaveCode, recipients); err != nil || string(haveCode) != "false" {
		return nil, err
	}
	return estimates, nil
}
