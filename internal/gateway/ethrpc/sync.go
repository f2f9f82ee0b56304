package ethrpc

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// codeTimeout is the error code that EIP-7966 gives to a timeout.
	codeTimeout = 4
	// awaitingBytes is the memory that is charged for a call while it waits for its block: a goroutine and a receipt.
	awaitingBytes = 32 << 10
	// minPollInterval and maxPollInterval bound the backoff between requests for the chain's receipt.
	minPollInterval = 20 * time.Millisecond
	maxPollInterval = 500 * time.Millisecond
)

// sendRawTransactionSync implements eth_sendRawTransactionSync, of EIP-7966. It waits for the promise regardless of the
// timeout, so a timeout error means that the transaction has a promise.
func (e *endpoint) sendRawTransactionSync(ctx context.Context, params []*fastjson.Value) (jsonrpc.Start, error) {
	timeout := time.Duration((genesis.DefaultBlocksAhead+1)*e.genesis.SlotMs) * time.Millisecond
	if len(params) == 2 {
		timeout = readTimeout(params[1], timeout)
		params = params[:1]
	}
	tx, err := e.decode(params)
	if err != nil {
		return nil, withGethMessage(err)
	}
	return func(reply jsonrpc.Reply) {
		client := ratelimit.Of(ctx)
		held := client.Hold(nil, awaitingBytes)
		if !held {
			reply(nil, refusal.Overloaded)
			return
		}
		deadline := time.Now().Add(timeout)
		e.send(tx, func(receipt *promise.Receipt, err error) {
			defer client.Release(awaitingBytes)
			if err != nil {
				reply(nil, err)
				return
			}
			reply(e.awaitInclusion(ctx, receipt, deadline))
		})
	}, nil
}

// readTimeout reads milliseconds, as a number or a hex quantity. As the EIP says, an invalid value means the longest
// timeout.
func readTimeout(v *fastjson.Value, longest time.Duration) time.Duration {
	ms, err := hexutil.DecodeUint64(string(v.GetStringBytes()))
	if err != nil {
		ms = v.GetUint64()
	}
	if ms == 0 || ms > uint64(longest.Milliseconds()) {
		return longest
	}
	return time.Duration(ms) * time.Millisecond
}

// awaitInclusion waits until the chain has included the promised transaction. It returns the chain's transaction
// receipt, with Keelhaul's receipt added as keelhaulReceipt.
func (e *endpoint) awaitInclusion(ctx context.Context, receipt *promise.Receipt, deadline time.Time) (any, error) {
	// The task makes the polls count as reads of this client.
	task := ratelimit.Of(ctx).NewTask()
	defer task.End()
	ctx, cancel := context.WithDeadline(fairqueue.With(ctx, task), deadline)
	defer cancel()
	leg := receipt.Promise.Legs[0]
	// The first poll waits for the block to seal, and later polls back off.
	delay := time.Until(time.UnixMilli(e.genesis.SealMs(e.chain, leg.BlockNumber)))
	backoff := minPollInterval
	for {
		task.Pause()
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			message := fmt.Sprintf(
				"the transaction is promised for block %d, but has not landed within the timeout; "+
					"poll eth_getTransactionReceipt, or get the promise with keelhaul_getReceipt(%s)",
				leg.BlockNumber, receipt.Promise.RequestID)
			return nil, &jsonrpc.Error{Code: codeTimeout, Data: jsonrpc.ErrorData{TxHash: leg.TxHash}, Message: message}
		}
		var chainReceipt map[string]json.RawMessage
		err := e.reads.Do(ctx, func() error {
			return jsonrpc.Call(ctx, e.node().URL(), &chainReceipt, "eth_getTransactionReceipt", leg.TxHash)
		})
		if err == nil && chainReceipt != nil {
			chainReceipt["keelhaulReceipt"] = receipt.AppendJSON(nil)
			return chainReceipt, nil
		}
		delay = backoff
		backoff = min(2*backoff, maxPollInterval)
	}
}
