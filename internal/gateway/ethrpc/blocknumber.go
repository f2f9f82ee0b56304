package ethrpc

import (
	"context"
	"errors"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
)

const (
	// promptRefusal is how long a send may go unanswered before it counts as one that may have a promise.
	promptRefusal = 250 * time.Millisecond
	// companionWindow is how long before or after a call of eth_blockNumber its companion send is noted at the most.
	// It covers promptRefusal, the 250 ms for which ethers reuses a call's outcome, and the delay of two connections.
	companionWindow = time.Second
	// blockNumberPause is the time between two attempts to read the chain's block number.
	blockNumberPause = 250 * time.Millisecond
)

// blockNumber implements eth_blockNumber. ethers makes this call along with every send, and reports its error as the
// send's. A chain can get promises while it answers no read, and "not admitted" would then make the wallet pay again.
// That send may have gone to another gateway, so the call never fails with that advice. If a send around its time at
// this gateway may have a promise, the call waits longer for the chain.
func (e *endpoint) blockNumber(ctx context.Context, p jsonrpc.Params) (any, error) {
	began := jsonrpc.Arrival(ctx) // The companion send waits for no turn.
	ctx, cancel := whileConnected(ctx, time.Now().Add(e.inclusionTimeout()))
	defer cancel()
	for {
		number, err := e.relay(ctx, "eth_blockNumber", p)
		if !errors.Is(err, refusal.Unavailable) && !errors.Is(err, refusal.Overloaded) {
			return number, err
		}
		isAlone := time.Since(began) >= companionWindow && !e.hasUnrefusedSendSince(began.Add(-companionWindow))
		if isAlone || ctx.Err() != nil {
			return nil, refusal.OutcomeUnknown.Because("the node of %s does not give its block number; if a "+
				"transaction was sent along with this call, it may have a promise, so do not sign it anew",
				e.node().Name)
		}
		fairqueue.Wait(ctx, func() { rpcclient.Sleep(ctx, blockNumberPause) })
	}
}

// watchSend notes a send that has just started, unless it is promptly refused. The caller passes the send's error, or
// nil, to the function that watchSend returns.
func (e *endpoint) watchSend() (answered func(error)) {
	note := func() { e.lastUnrefusedSend.Store(new(time.Now())) }
	slow := time.AfterFunc(promptRefusal, note)
	return func(err error) {
		slow.Stop()
		if err == nil || errors.Is(err, refusal.AlreadyKnown) || errors.Is(err, refusal.OutcomeUnknown) {
			note()
		}
	}
}

func (e *endpoint) hasUnrefusedSendSince(moment time.Time) bool {
	last := e.lastUnrefusedSend.Load()
	return last != nil && last.After(moment)
}
