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
	codeTimeout = 4 // EIP-7966's
	// awaitingBytes is the memory that a call is taken to hold while it waits for its block: a goroutine and a receipt.
	awaitingBytes       = 32 << 10
	firstPoll, lastPoll = 20 * time.Millisecond, 500 * time.Millisecond
)

// sendRawTransactionSync is EIP-7966's method. It always waits for the promise, so a timeout means that there is one.
func (e *endpoint) sendRawTransactionSync(ctx context.Context, params []*fastjson.Value) (jsonrpc.Start, error) {
	timeout := time.Duration((genesis.DefaultBlocksAhead+1)*e.genesis.SlotMs) * time.Millisecond
	if len(params) == 2 {
		timeout, params = readTimeout(params[1], timeout), params[:1]
	}
	tx, err := e.decode(params)
	if err != nil {
		return nil, inWalletWords(err)
	}
	return func(reply jsonrpc.Reply) {
		client := ratelimit.Of(ctx)
		if !client.Hold(nil, awaitingBytes) {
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
			reply(e.awaitLanding(ctx, receipt, deadline))
		})
	}, nil
}

// readTimeout takes milliseconds as a number or a quantity. As the EIP says, any that is not valid means the longest.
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

// awaitLanding returns the chain's receipt for the transaction, with the promise's added.
func (e *endpoint) awaitLanding(ctx context.Context, receipt *promise.Receipt, deadline time.Time) (any, error) {
	task := ratelimit.Of(ctx).NewTask() // so that the polls count as this client's reads
	defer task.End()
	ctx, cancel := context.WithDeadline(fairqueue.With(ctx, task), deadline)
	defer cancel()
	leg := receipt.Promise.Legs[0]
	untilSeal := time.Until(time.UnixMilli(e.genesis.SealMs(e.chain, leg.BlockNumber)))
	for rest, poll := untilSeal, firstPoll; ; rest, poll = poll, min(2*poll, lastPoll) {
		task.Pause()
		select {
		case <-time.After(rest):
		case <-ctx.Done():
			return nil, &jsonrpc.Error{Code: codeTimeout, Data: jsonrpc.ErrorData{TxHash: leg.TxHash}, Message: fmt.Sprintf(
				"the transaction is promised for block %d, but has not landed within the timeout; poll eth_getTransactionReceipt, or get the promise with keelhaul_getReceipt(%s)",
				leg.BlockNumber, receipt.Promise.RequestID)}
		}
		var landed map[string]json.RawMessage
		err := e.relays.Do(ctx, func() error {
			return jsonrpc.Call(ctx, e.node().URL(), &landed, "eth_getTransactionReceipt", leg.TxHash)
		})
		if err == nil && landed != nil {
			landed["keelhaulReceipt"] = receipt.AppendJSON(nil)
			return landed, nil
		}
	}
}
