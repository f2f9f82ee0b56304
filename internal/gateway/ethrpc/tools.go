package ethrpc

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/promise"
)

// closedChainWait is how long an estimate waits for a chain that gets no promises.
const closedChainWait = time.Second

// toolMethods returns the methods with which an EVM chain traces, simulates and tries transactions.
func (e *endpoint) toolMethods() jsonrpc.Methods {
	return jsonrpc.Methods{
		"eth_simulateV1":         e.stateMethod("eth_simulateV1", 1),
		"debug_traceCall":        e.stateMethod("debug_traceCall", 1),
		"debug_traceTransaction": e.stateMethod("debug_traceTransaction", 2), // It names no block.
		"eth_callBundle": func(ctx context.Context, p jsonrpc.Params) (any, error) {
			var bundle struct{ StateBlockNumber json.RawMessage }
			if p.Bind(&bundle) == nil && namesPending(bundle.StateBlockNumber) {
				return e.relayAtPending(ctx, "eth_callBundle", p)
			}
			return e.relay(ctx, "eth_callBundle", p)
		},
		"keelhaul_estimateCalls": e.estimateCalls,
	}
}

// estimateCalls implements keelhaul_estimateCalls. If the chain gives no estimate, and gets no promises either, the answer is that of
// a send. So a client does not wait out the chain's outage, while its requests for other chains stand behind this one (G26).
func (e *endpoint) estimateCalls(ctx context.Context, p jsonrpc.Params) (any, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(closedChainWait, func() {
		if e.backend.ClosedBy(e.chain) != protocol.NotClosed {
			cancel()
		}
	}).Stop()
	result, err := e.relayAtPending(ctx, "keelhaul_estimateCalls", p)
	if !isOutage(err) {
		return result, err
	}
	if closure := e.backend.ClosedBy(e.chain); closure != protocol.NotClosed {
		return nil, refusal.ChainLagging.Because("%s gives no estimate, and gets no promises, because %s", e.name, closure)
	}
	return nil, err
}

// TryLegs runs signed transactions in a row on an EVM chain's pending state, once that has the legs before a cursor. They run in a
// block, or in that of the state's last leg if that is later.
func (all *Endpoints) TryLegs(
	ctx context.Context, chain int, after protocol.Cursor, block promise.BlockNumber, txs []hexutil.Bytes,
) (*api.TriedBundle, error) {
	bundle := map[string]any{"txs": txs, "blockNumber": hexutil.Uint64(block), "stateBlockNumber": "pending"}
	tried := new(api.TriedBundle)
	err := all.of(chain).read(ctx, callTimeout, tried, "keelhaul_atPending", after, "eth_callBundle", []any{bundle})
	if err == nil && (tried.StateLegs == nil || len(tried.Results) != len(txs)) {
		err = errors.New("its answer is not whole")
	}
	if err != nil && !errors.Is(err, refusal.TooLarge) && !isOutage(err) {
		err = api.UnfitLegs{Refusal: refusal.Unavailable.Because("%s could not try the legs: %.200s", all.of(chain).name, err)}
	}
	return tried, err
}
