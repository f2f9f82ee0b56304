package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
)

// plainEstimateTimeout is how long payments without data wait to learn whether their recipients have code. They then get the gas of a
// plain transfer, and the sequencers say what is wrong with the chain.
const plainEstimateTimeout = 500 * time.Millisecond

// EstimateGas returns the calls with the Gas that a Pipeline of that sender would give them now. On an EVM chain, each call without
// Gas is tried after all promised legs and the calls before it. If it fails there, the error is ErrWouldRevert.
func (c *Client) EstimateGas(ctx context.Context, from common.Address, calls ...Call) ([]Call, error) {
	calls, err := cloneCalls(calls)
	if err == nil {
		err = c.estimate(ctx, from, [][]Call{calls})[0]
	}
	for i := 0; err == nil && i < len(calls); i++ {
		var d draft
		d, err = c.draft(ctx, calls[i])
		calls[i].Gas = d.gas
	}
	if err != nil {
		return nil, err
	}
	return calls, nil
}

// A callPlace is the index of a request, and that of one of its calls.
type callPlace struct{ request, leg int }

// estimate sets Gas in the calls of consecutive requests, where that needs an EVM, and returns the error of each request.
func (c *Client) estimate(ctx context.Context, from common.Address, requests [][]Call) []error {
	return estimateInOrder(requests, func(some [][]Call) []error { return c.estimateTogether(ctx, from, some) })
}

// estimateInOrder keeps each estimate clear of the requests that fail. The other calls of such a request have run, and will not be sent,
// so those after it are estimated again. They are taken a few at a time then, or many failures would take quadratic time.
func estimateInOrder(requests [][]Call, estimateTogether func([][]Call) []error) (errs []error) {
	var passed [][]Call
	for size := len(requests); len(errs) < len(requests); {
		first, tried := len(errs), slices.Clone(passed)
		for _, calls := range requests[first:min(first+size, len(requests))] {
			tried = append(tried, slices.Clone(calls))
		}
		newErrs := estimateTogether(tried)[len(passed):]
		for i, calls := range tried[len(passed):] {
			copy(requests[first+i], calls)
			if errs = append(errs, newErrs[i]); newErrs[i] == nil {
				passed = append(passed, calls)
			} else if len(calls) > 1 && errors.Is(newErrs[i], ErrWouldRevert) {
				break
			}
		}
		size = 2 * (len(errs) - first)
	}
	return errs
}

// estimateTogether is estimate with one question for each chain, in which every call runs after all those before it.
func (c *Client) estimateTogether(ctx context.Context, from common.Address, requests [][]Call) []error {
	byChain := map[string][]callPlace{}
	for i, calls := range requests {
		for leg, call := range calls {
			byChain[call.Chain] = append(byChain[call.Chain], callPlace{i, leg})
		}
	}
	errs := make([]error, len(requests))
	var mu sync.Mutex
	var questions sync.WaitGroup
	for name, places := range byChain {
		calls := make([]*Call, len(places))
		for i, at := range places {
			calls[i] = &requests[at.request][at.leg]
		}
		questions.Go(func() {
			for i, err := range c.estimateOn(ctx, name, from, calls) {
				if refusal, isRevert := err.(*Error); isRevert && refusal.Reason == ErrWouldRevert {
					refusal.Leg = places[i].leg
				}
				mu.Lock()
				errs[places[i].request] = cmp.Or(errs[places[i].request], err)
				mu.Unlock()
			}
		})
	}
	questions.Wait()
	return errs
}

// estimateOn is estimate for the calls of one chain. It returns the errors of the first calls.
func (c *Client) estimateOn(ctx context.Context, name string, from common.Address, calls []*Call) []error {
	lacksGas := func(call *Call) bool { return call.Gas == 0 && (call.To != from || len(call.Data) > 0) } // A sender has no code.
	for len(calls) > 0 && !lacksGas(calls[len(calls)-1]) {
		calls = calls[:len(calls)-1]
	}
	if len(calls) == 0 {
		return nil
	}
	chain, isKnown := c.Network().Chain(name)
	if !isKnown {
		chain, _ = c.Chain(ctx, name) // The signing reports an error.
	}
	if !chain.EVM {
		return nil
	}
	needsEstimate := func(call *Call) bool { return lacksGas(call) && len(call.Data) > 0 }
	if !slices.ContainsFunc(calls, needsEstimate) {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, plainEstimateTimeout)
		defer cancel()
	}
	var planned []map[string]any
	for _, call := range calls {
		planned = append(planned, map[string]any{
			"to": call.To, "value": (*hexutil.Big)(cmp.Or(call.Value, new(big.Int))), "data": hexutil.Bytes(call.Data), "gas": hexutil.Uint64(call.Gas),
		})
	}
	var estimates []struct {
		Gas    hexutil.Uint64
		Error  string
		Revert hexutil.Bytes
	}
	err := c.gateways.call(ctx, chainRead(name, "keelhaul_estimateCalls"), &estimates, from, planned)
	if err == nil && len(estimates) != len(calls) {
		err = fmt.Errorf("%w: the gateway has estimated other calls", ErrUnavailable)
	}
	errs := make([]error, len(calls))
	for i, call := range calls {
		switch {
		case err != nil && needsEstimate(call):
			errs[i] = fmt.Errorf("estimate the gas of a call on %s: %w", name, err)
		case err != nil || !lacksGas(call):
		case estimates[i].Error != "":
			errs[i] = &Error{Reason: ErrWouldRevert, RevertData: estimates[i].Revert, Message: fmt.Sprintf(
				"would_revert: a call fails on %s with %q, so nothing was signed; to send it all the same, give its gas", name, estimates[i].Error)}
		default:
			call.Gas = uint64(estimates[i].Gas)
		}
	}
	return errs
}
