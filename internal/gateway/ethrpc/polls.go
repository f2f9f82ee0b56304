package ethrpc

import (
	"context"
	"errors"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

// A wallet polls while it sends a transaction and waits for it. ethers reports the error of such a read as that of the
// transaction, or does not catch it at all, which ends a Node process. The only harmless answer that is always true is
// none yet, so these reads wait through an outage, and for their client's rate limit.

const (
	// pollTimeout is how long after its arrival a poll is given up.
	pollTimeout = jsonrpc.MaxPollWait
	// pollPause and maxPollPause bound the time between two attempts of a poll, which is an eighth of its age. So the
	// polls that gather in a long outage do not take the processor from all other calls.
	pollPause, maxPollPause = 500 * time.Millisecond, 4 * time.Second
	// sharedReadGap is how long sharedBlockNumber gathers calls, so that any flood costs a chain 100 reads a second.
	sharedReadGap = 10 * time.Millisecond
)

// pacedPolls are the polls that wait for their client's rate limit. Beyond it, eth_blockNumber is sharedBlockNumber.
var pacedPolls = map[string]time.Duration{
	"eth_getTransactionByHash": pollTimeout, "eth_getTransactionReceipt": pollTimeout,
	"eth_subscribe": pollTimeout, "eth_unsubscribe": pollTimeout, "eth_getTransactionCount": pollTimeout,
}

// isPoll reports whether a call is one that wallets make while they wait.
func isPoll(method string, p jsonrpc.Params) bool {
	hasTag := func(i int, tag string) bool { return i < len(p) && string(p[i]) == `"`+tag+`"` }
	switch method {
	case "eth_blockNumber", "eth_getRawTransactionByHash", "eth_getTransactionByHash", "eth_getTransactionReceipt",
		"eth_subscribe":
		return true
	case "eth_getTransactionCount":
		return hasTag(1, "latest")
	case "eth_getBlockByNumber":
		return (hasTag(0, "finalized") || hasTag(0, "safe")) && !readsWholeBlock(method, p)
	}
	return false
}

// outlasting returns a method that makes its polls patiently.
func (e *endpoint) outlasting(name string, method jsonrpc.Method) jsonrpc.Method {
	return func(ctx context.Context, p jsonrpc.Params) (any, error) {
		if isPoll(name, p) {
			return e.patiently(method)(ctx, p)
		}
		return method(ctx, p)
	}
}

// patiently returns a method that repeats a poll until the nodes that it needs answer. A poll never ends in
// "unavailable", which from a send means that nothing was admitted, and so could make a wallet pay again.
func (e *endpoint) patiently(method jsonrpc.Method) jsonrpc.Method {
	return func(ctx context.Context, p jsonrpc.Params) (any, error) {
		left := e.pollTimeout - jsonrpc.Age(ctx)
		ctx, cancel := whileConnected(ctx, time.Now().Add(left))
		defer cancel()
		// A poll that has used up its time before it could run still gets one attempt.
		first, cancelFirst := whileConnected(ctx, time.Now().Add(max(left, callTimeout)))
		defer cancelFirst()
		result, err := method(first, p)
		if isOutage(err) {
			defer ratelimit.Of(ctx).BeginLongWait(0)()
		}
		for isOutage(err) {
			pause := min(max(jsonrpc.Age(ctx)/8, pollPause), maxPollPause)
			fairqueue.Wait(ctx, func() { rpcclient.Sleep(ctx, pause) })
			if ctx.Err() != nil {
				return nil, refusal.OutcomeUnknown.Because("%s cannot be read now; a transaction that was sent may "+
					"have a promise, or have landed, so do not sign it anew", e.name)
			}
			result, err = method(ctx, p)
		}
		return result, err
	}
}

// isOutage reports whether a poll has failed because a node that it needs cannot answer now.
func isOutage(err error) bool {
	return errors.Is(err, refusal.Unavailable) || errors.Is(err, refusal.Overloaded)
}

// sharedBlockNumber is eth_blockNumber for clients beyond their rate limit. Their calls share one read, which begins after
// the last of them has come, so no answer is stale.
func (e *endpoint) sharedBlockNumber(ctx context.Context, _ jsonrpc.Params) (number any, err error) {
	defer ratelimit.Of(ctx).BeginLongWait(stallDelay)()
	read := e.numberReads.DoChan("", func() (any, error) {
		time.Sleep(sharedReadGap)
		e.numberReads.Forget("")
		return e.relay(context.Background(), "eth_blockNumber", nil)
	})
	fairqueue.Wait(ctx, func() {
		select {
		case result := <-read:
			number, err = result.Val, result.Err
		case <-ctx.Done():
			err = e.errSilent()
		}
	})
	return number, err
}
