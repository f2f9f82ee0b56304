package ethrpc

import (
	"cmp"
	"context"
	"encoding/json"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
	"github.com/keelhaul/keelhaul/promise"
)

// subscribe implements eth_subscribe. Only an EVM chain has logs, and the pending transactions of every chain are
// private.
func (e *endpoint) subscribe(ctx context.Context, p jsonrpc.Params) (any, error) {
	var topic string
	if err := p[:min(len(p), 1)].Bind(&topic); err != nil {
		return nil, err
	}
	stream := &jsonrpc.Stream{Notification: "eth_subscription", Next: noResults}
	switch topic {
	case "logs":
		var logs logSubscription
		if err := p.Bind(&topic, new(&logs)); err != nil {
			return nil, err
		}
		if err := logs.Check(); err != nil || !e.isEVM() {
			return stream, err
		}
		return stream, e.followLogs(ctx, stream, &logs)
	case "newPendingTransactions":
		return stream, p.Bind(&topic, new(*bool))
	case "newHeads":
		return stream, e.followHeads(ctx, stream)
	case "transactionReceipts":
		var filter receiptFilter
		if err := p.Bind(&topic, new(&filter)); err != nil {
			return nil, err
		}
		return stream, e.followReceipts(ctx, stream, filter.TransactionHashes)
	}
	return nil, refusal.Malformed.Because(`subscribe to "newHeads", "logs", "transactionReceipts" or "newPendingTransactions"`)
}

// followHeads makes a stream give the header of each block after the latest.
func (e *endpoint) followHeads(ctx context.Context, stream *jsonrpc.Stream) error {
	var latest hexutil.Uint64
	stream.Next = func(ctx context.Context) ([]json.RawMessage, error) {
		latest++
		header, err := e.awaitHeader(ctx, promise.BlockNumber(latest))
		return []json.RawMessage{header}, err
	}
	return e.read(ctx, callTimeout, &latest, "eth_blockNumber")
}

// A logSubscription is the parameter of a subscription to logs, which is that of a filter. The chain checks its blocks.
type logSubscription struct {
	api.LogCriteria
	FromBlock, ToBlock, BlockHash *string
}

// followLogs makes a stream give what the polls of a new filter would. It outlasts an outage of the chain.
func (e *endpoint) followLogs(ctx context.Context, stream *jsonrpc.Stream, logs *logSubscription) (err error) {
	var filter api.Filter
	filter.Logs, err = json.Marshal(logs)
	if err := cmp.Or(logs.CheckKept(), err); err != nil {
		return err
	}
	stream.Next = func(ctx context.Context) ([]json.RawMessage, error) {
		if _, err := e.awaitHeader(ctx, filter.Next.Block); err != nil {
			return nil, err
		}
		for backoff := minPollInterval; ctx.Err() == nil; backoff = min(2*backoff, maxPollInterval) {
			var changes api.FilterChanges
			err := e.read(ctx, callTimeout, &changes, "keelhaul_readFilter", &filter)
			if err != nil && !isOutage(err) {
				return nil, err
			}
			if err == nil && changes.Next != filter.Next { // A filter of final logs stays until the block is final.
				filter.Next = changes.Next
				return changes.Results, nil
			}
			fairqueue.Wait(ctx, func() { rpcclient.Sleep(ctx, backoff) })
		}
		return nil, ctx.Err()
	}
	var start api.FilterChanges
	err = e.read(ctx, callTimeout, &start, "keelhaul_readFilter", &filter)
	filter.Next = start.Next
	return err
}

// noResults is the Next of a stream that stays silent.
func noResults(ctx context.Context) ([]json.RawMessage, error) {
	fairqueue.Wait(ctx, func() { <-ctx.Done() })
	return nil, ctx.Err()
}

// awaitHeader waits until the chain shows a block, and returns the block's header. It outlasts an outage of the chain.
// All callers that wait for the same block share one polling loop.
func (e *endpoint) awaitHeader(ctx context.Context, number promise.BlockNumber) (header json.RawMessage, err error) {
	defer e.beginWaitForBlock(ctx, number)()
	for header == nil && err == nil {
		polled := e.headerPolls.DoChan(hexutil.Uint64(number).String(), func() (any, error) {
			return e.pollHeader(number)
		})
		fairqueue.Wait(ctx, func() {
			select {
			case result := <-polled:
				header, err = result.Val.(json.RawMessage), result.Err
			case <-ctx.Done():
				err = ctx.Err()
			}
		})
	}
	return header, err
}

// beginWaitForBlock counts a call as waiting for a stalled chain, from when the block is overdue until end is called.
func (e *endpoint) beginWaitForBlock(ctx context.Context, number promise.BlockNumber) (end func()) {
	untilSeal := time.Until(time.UnixMilli(e.sealMs(number)))
	return ratelimit.Of(ctx).BeginLongWait(max(untilSeal, 0) + stallDelay)
}

// pollHeader asks the chain for a block's header, from the block's seal on. It returns nil if the chain has not shown
// the block within callTimeout, so that the polling ends once nobody waits.
func (e *endpoint) pollHeader(number promise.BlockNumber) (json.RawMessage, error) {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	// The first wait is bounded by a slot, in case the chain's clock is ahead of this one.
	untilSealMs := e.sealMs(number) - time.Now().UnixMilli()
	rpcclient.Sleep(ctx, time.Duration(min(untilSealMs, e.genesis.Slot(e.chain)))*time.Millisecond)
	for backoff := minPollInterval; ctx.Err() == nil; backoff = min(2*backoff, maxPollInterval) {
		var header *json.RawMessage
		err := e.read(ctx, callTimeout, &header, "eth_getHeaderByNumber", hexutil.Uint64(number))
		if refusal.IsForgotten(err) {
			return nil, err
		}
		if err == nil && header != nil {
			return *header, nil
		}
		rpcclient.Sleep(ctx, backoff)
	}
	return nil, nil
}
