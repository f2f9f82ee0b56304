package jsonrpc

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
)

// A HedgedCaller calls whichever node of an endpoint pool answers first. It is for calls that are safe to repeat.
type HedgedCaller struct {
	pool       *rpcclient.Pool
	hedgeDelay time.Duration
}

// NewHedgedCaller returns a caller that waits hedgeDelay for one node before it also calls the next. The function
// urls returns one or more nodes, and may return others later.
func NewHedgedCaller(hedgeDelay time.Duration, urls func() []string) *HedgedCaller {
	return &HedgedCaller{pool: rpcclient.NewPool(urls), hedgeDelay: hedgeDelay}
}

// Call is like the function Call, and returns the first conclusive answer. It calls each node at most once. If no
// answer is conclusive, it returns the errors of all the nodes, joined.
func (h *HedgedCaller) Call(ctx context.Context, result any, method string, params ...any) error {
	body, err := rpcclient.EncodeCall(method, params)
	if err != nil {
		return err
	}
	caller := fairqueue.Of(ctx)
	attempt := func(ctx context.Context, url string) rpcclient.Outcome {
		task := caller.Fork()
		defer task.End()
		text, err := nodeTransport.CallEncoded(fairqueue.With(ctx, task), url, body)
		return rpcclient.Outcome{Result: text, Err: err}
	}
	caller.Pause()
	outcome, failures := h.pool.Hedge(ctx, h.hedgeDelay, anotherNodeMayAnswer, attempt)
	caller.Resume()
	if outcome == nil {
		// A node that gave no conclusive answer may have acted. Another node's refusal would wrongly deny that.
		if slices.ContainsFunc(failures, Inconclusive) {
			failures = slices.DeleteFunc(failures, isBusy)
		}
		return errors.Join(failures...)
	}
	if outcome.Err != nil {
		return outcome.Err
	}
	return rpcclient.DecodeResult(outcome.Result, result)
}

// Inconclusive reports whether a call that ended in err is worth repeating, because the server was not reached or
// could not tell the outcome.
func Inconclusive(err error) bool {
	_, answered := errors.AsType[*Error](err)
	unanswered := err != nil && !answered
	return unanswered || errors.Is(err, refusal.Unavailable) || errors.Is(err, refusal.OutcomeUnknown)
}

// anotherNodeMayAnswer reports whether err is inconclusive, or is about one node's disk, pruned blocks or load.
func anotherNodeMayAnswer(err error) bool {
	e, answered := errors.AsType[*Error](err)
	isInternal := answered && e.Code == CodeInternal
	isLocalToNode := isInternal || errors.Is(err, refusal.Pruned) || isBusy(err)
	return isLocalToNode || Inconclusive(err)
}

func isBusy(err error) bool {
	return errors.Is(err, refusal.Overloaded) || errors.Is(err, refusal.RateLimited)
}
