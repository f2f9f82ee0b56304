package jsonrpc

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
)

// A HedgedCaller calls whichever node of an endpoint pool answers first. It is for calls that are safe to repeat.
type HedgedCaller struct {
	pool       *rpcclient.Pool
	hedgeDelay time.Duration
	// probes lets the calls that wait for one node share a probe of that node.
	probes singleflight.Group
}

// probeTimeout is how long a node may take to answer a probe before it counts as silent.
const probeTimeout = 1500 * time.Millisecond

var errSilent = errors.New("the node is silent")

// NewHedgedCaller returns a caller that waits hedgeDelay for one node before it also calls the next. The function
// urls returns one or more nodes, and may return others later.
func NewHedgedCaller(hedgeDelay time.Duration, urls func() []string) *HedgedCaller {
	return &HedgedCaller{pool: rpcclient.NewPool(urls), hedgeDelay: hedgeDelay}
}

// Call is like the function Call, and returns the first conclusive answer. It calls each node at most once. If no
// answer is conclusive, it returns the errors of all the nodes, joined.
func (h *HedgedCaller) Call(ctx context.Context, result any, method string, params ...any) error {
	return h.Act(ctx, nil, result, method, params...)
}

// Act is Call for a call that changes something. While one node may still act on its copy, another node's refusal is
// conclusive only if isForGood says so. A nil isForGood stands for a call that changes nothing.
func (h *HedgedCaller) Act(ctx context.Context, isForGood func(error) bool, result any, method string, params ...any) error {
	body, err := rpcclient.EncodeCall(method, params)
	if err != nil {
		return err
	}
	caller := fairqueue.Of(ctx)
	oneHasEnded, noteEnd := context.WithCancel(context.Background())
	defer noteEnd()
	var liveCopies atomic.Int64
	attempt := func(ctx context.Context, url string) rpcclient.Outcome {
		if liveCopies.Add(1) < 0 {
			return rpcclient.Outcome{Err: context.Canceled}
		}
		defer noteEnd()
		ctx, giveUp := context.WithCancelCause(ctx)
		defer giveUp(nil)
		// Once a node has failed, a silent one must not keep the caller from hearing that until the call's deadline.
		defer context.AfterFunc(oneHasEnded, func() { h.watchForSilence(ctx, url, giveUp) })()
		task := caller.Fork()
		defer task.End()
		text, err := nodeTransport.CallEncoded(fairqueue.With(ctx, task), url, body)
		if hadNoEffect(err) {
			liveCopies.Add(-1)
		}
		return rpcclient.Outcome{Result: text, Err: err}
	}
	failsOver := func(err error) bool {
		const noMoreCopies = -1 << 32 // An attempt that is only just starting must not follow a refusal.
		mayPass := err != nil && isForGood != nil && !isForGood(err)
		return anotherNodeMayAnswer(err) || (mayPass && !liveCopies.CompareAndSwap(0, noMoreCopies))
	}
	caller.Pause()
	outcome, failures := h.pool.Hedge(ctx, h.hedgeDelay, failsOver, attempt)
	caller.Resume()
	if outcome == nil {
		// A node that gave no conclusive answer may have acted, or may hold what another has lost. That other node's
		// error would wrongly deny it.
		if slices.ContainsFunc(failures, Inconclusive) {
			failures = slices.DeleteFunc(failures, func(err error) bool { return !Inconclusive(err) })
		} else if isForGood != nil && liveCopies.Load() > 0 {
			return refusal.OutcomeUnknown.Because("%v", errors.Join(failures...))
		}
		return errors.Join(failures...)
	}
	if outcome.Err != nil {
		return outcome.Err
	}
	return rpcclient.DecodeResult(outcome.Result, result)
}

// watchForSilence probes a node until ctx ends, and calls giveUp if the node does not answer. A node that answers
// probes is working on the call, and may take as long as the call's deadline allows.
func (h *HedgedCaller) watchForSilence(ctx context.Context, url string, giveUp context.CancelCauseFunc) {
	for {
		rpcclient.Sleep(ctx, h.hedgeDelay)
		if ctx.Err() != nil {
			return
		}
		_, err, _ := h.probes.Do(url, func() (any, error) {
			probing, cancel := context.WithTimeout(context.Background(), probeTimeout)
			defer cancel()
			_ = Call(probing, url, nil, "rpc.probe") // No node has this method, but any answer will do.
			return nil, probing.Err()
		})
		if err != nil {
			giveUp(errSilent)
		}
	}
}

// Inconclusive reports whether a call that ended in err is worth repeating, because the server was not reached or
// could not tell the outcome.
func Inconclusive(err error) bool {
	_, answered := errors.AsType[*Error](err)
	unanswered := err != nil && !answered
	return unanswered || errors.Is(err, refusal.Unavailable) || errors.Is(err, refusal.OutcomeUnknown)
}

// anotherNodeMayAnswer reports whether err is inconclusive, or is about one node's disk, pruned blocks, load or release.
func anotherNodeMayAnswer(err error) bool {
	e, answered := errors.AsType[*Error](err)
	isInternal := answered && (e.Code == CodeInternal || e.Code == CodeNoMethod)
	isBusy := errors.Is(err, refusal.Overloaded) || errors.Is(err, refusal.RateLimited)
	isLocalToNode := isInternal || errors.Is(err, refusal.Pruned) || errors.Is(err, refusal.Lost) || isBusy
	return isLocalToNode || Inconclusive(err)
}

// hadNoEffect reports whether a call that ended in err has certainly left nothing behind at its node.
func hadNoEffect(err error) bool {
	if e, answered := errors.AsType[*Error](err); answered {
		return e.Code != CodeInternal && !errors.Is(err, refusal.OutcomeUnknown)
	}
	e, failed := errors.AsType[*net.OpError](err)
	return failed && e.Op == "dial"
}
