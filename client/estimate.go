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

const (
	// briefEstimateTimeout limits a question for several requests, or to a chain that has just failed to answer one.
	briefEstimateTimeout = attemptTimeout + time.Second
	// outageAfter is for how many single requests in a row a chain must give no estimate before it is asked no more.
	outageAfter = 2
)

// errAskFewer is the error of the requests in a question that has failed as a whole. Any one of them may be to blame, or their number.
var errAskFewer = errors.New("the requests cannot be estimated together")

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
	e := &estimator{client: c, from: from}
	return estimateInOrder(requests, func(some [][]Call) []error { return e.together(ctx, some) })
}

// An estimator does one call of estimate.
type estimator struct {
	client *Client
	from   common.Address
	// failures maps a chain's name to the []error of the latest questions, if those were for single requests and have failed.
	failures sync.Map
}

// estimateInOrder keeps each estimate clear of the requests that fail. The other calls of such a request have run, and will not be sent,
// so those after it are estimated again. They are taken a few at a time then, or many failures would take quadratic time.
// The same holds after errAskFewer, and no later question has more than half as many.
func estimateInOrder(requests [][]Call, estimateTogether func([][]Call) []error) (errs []error) {
	var passed [][]Call
	for size, maxSize := len(requests), len(requests); len(errs) < len(requests); {
		first, tried := len(errs), slices.Clone(passed)
		for _, calls := range requests[first:min(first+size, len(requests))] {
			tried = append(tried, slices.Clone(calls))
		}
		newErrs := estimateTogether(tried)[len(passed):]
		for i, calls := range tried[len(passed):] {
			if newErrs[i] == errAskFewer {
				maxSize = max(1, len(newErrs)/2)
				break
			}
			copy(requests[first+i], calls)
			if errs = append(errs, newErrs[i]); newErrs[i] == nil {
				passed = append(passed, calls)
			} else if len(calls) > 1 && errors.Is(newErrs[i], ErrWouldRevert) {
				break
			}
		}
		size = min(max(1, 2*(len(errs)-first)), maxSize)
	}
	return errs
}

// together is estimate with one question for each chain, in which every call runs after all those before it.
func (e *estimator) together(ctx context.Context, requests [][]Call) []error {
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
		asking := map[int]bool{} // by request
		for i, at := range places {
			if calls[i] = &requests[at.request][at.leg]; e.lacksGas(calls[i]) {
				asking[at.request] = true
			}
		}
		questions.Go(func() {
			for i, err := range e.onChain(ctx, name, calls, len(asking) > 1) {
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

// lacksGas reports whether a call needs an estimate on an EVM chain. A sender has no code.
func (e *estimator) lacksGas(call *Call) bool {
	return call.Gas == 0 && (call.To != e.from || len(call.Data) > 0)
}

// onChain is estimate for the calls of one chain, which may be those of several requests. It returns the errors of the first calls.
func (e *estimator) onChain(ctx context.Context, name string, calls []*Call, areSeveral bool) []error {
	c, lacksGas := e.client, e.lacksGas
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
	known, _ := e.failures.Load(name)
	failures, _ := known.([]error)
	timeout := 2 * callTimeout
	if areSeveral || len(failures) > 0 {
		timeout = briefEstimateTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var estimates []estimate
	var err error
	if len(failures) >= outageAfter {
		areSeveral, err = false, failures[len(failures)-1]
	} else if estimates, err = e.ask(ctx, name, calls); err == nil {
		e.failures.Delete(name)
	} else if !areSeveral && isTransient(err) {
		e.failures.Store(name, append(failures, err))
	}
	errs := make([]error, len(calls))
	for i, call := range calls {
		switch {
		case !lacksGas(call):
		case err != nil && areSeveral && !errors.Is(err, ErrChainLagging):
			errs[i] = errAskFewer
		case err != nil:
			errs[i] = fmt.Errorf("estimate the gas of a call on %s: %w", name, err)
		case estimates[i].Error != "":
			errs[i] = &Error{Reason: ErrWouldRevert, RevertData: estimates[i].Revert, Message: fmt.Sprintf(
				"would_revert: a call fails on %s with %q, so nothing was signed; to send it all the same, give its gas", name, estimates[i].Error)}
		default:
			call.Gas = uint64(estimates[i].Gas)
		}
	}
	return errs
}

// An estimate is an item of keelhaul_estimateCalls.
type estimate struct {
	Gas    hexutil.Uint64
	Error  string
	Revert hexutil.Bytes
}

func (e *estimator) ask(ctx context.Context, chain string, calls []*Call) (estimates []estimate, err error) {
	var planned []map[string]any
	for _, call := range calls {
		planned = append(planned, map[string]any{
			"to": call.To, "value": (*hexutil.Big)(cmp.Or(call.Value, new(big.Int))), "data": hexutil.Bytes(call.Data), "gas": hexutil.Uint64(call.Gas),
		})
	}
	err = e.client.gateways.call(ctx, chainRead(chain, "keelhaul_estimateCalls"), &estimates, e.from, planned)
	if err == nil && len(estimates) != len(calls) {
		err = fmt.Errorf("%w: the gateway has estimated other calls", ErrUnavailable)
	}
	return estimates, err
}

// gasOfReplacement returns the gas limit of a payment that replaces a transaction, or the call's own if it is no such payment. The
// promised state may have what it replaces, so a call with data cannot be estimated there.
func (c *Client) gasOfReplacement(ctx context.Context, from common.Address, call Call) (gas uint64, err error) {
	estimated := []Call{call}
	if len(call.Data) == 0 {
		err = c.estimate(ctx, from, [][]Call{estimated})[0]
	}
	return estimated[0].Gas, err
}
