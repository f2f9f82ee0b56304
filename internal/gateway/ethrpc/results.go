package ethrpc

import (
	"context"
	"encoding/json"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// resultTimeout is how long a receipt waits for the results that its client has asked for.
	resultTimeout = 250 * time.Millisecond
	// maxAwaitedResults bounds the legs of one chain that wait. Any further one gets no result.
	maxAwaitedResults = 1 << 14
	// resultsRetryPause follows a call that has failed.
	resultsRetryPause = 20 * time.Millisecond
)

// A resultReader gets the results of legs from an EVM chain. It makes one call at a time, for all legs that wait. So however slow
// the contracts are, they hold up no read of that chain.
type resultReader struct {
	// ask calls keelhaul_getResults, which answers once it knows any of the results, or after a moment.
	ask func(context.Context, []promise.Leg) ([]api.EarlyResult, error)

	mu        sync.Mutex
	waiting   []*awaitedResult // oldest first
	isReading bool
}

type awaitedResult struct {
	leg  promise.Leg
	done chan json.RawMessage // gets one value, and has room for it
	ctx  context.Context
}

// Results returns the api.LegResult of each leg. It is nil for a leg of a simulated chain, and for one that has none in time.
func (all *Endpoints) Results(ctx context.Context, legs []promise.Leg) []json.RawMessage {
	ctx, cancel := context.WithTimeout(ctx, resultTimeout)
	defer cancel()
	rules, awaited := all.net.Current(), make([]*awaitedResult, len(legs))
	for i, leg := range legs {
		if chain := rules.ChainByID(leg.ChainID); chain >= 0 && rules.Chains[chain].IsEVM() {
			awaited[i] = all.of(chain).results.add(ctx, leg)
		}
	}
	results := make([]json.RawMessage, len(legs))
	for i, a := range awaited {
		results[i] = a.wait()
	}
	return results
}

// wait returns the result, or nil if there is none in time. a may be nil.
func (a *awaitedResult) wait() json.RawMessage {
	if a == nil {
		return nil
	}
	select {
	case result := <-a.done:
		return result
	case <-a.ctx.Done():
	}
	if len(a.done) > 0 { // It came while another leg's was awaited.
		return <-a.done
	}
	return nil
}

// add has a leg's result read until ctx ends. It returns nil if too many legs wait.
func (r *resultReader) add(ctx context.Context, leg promise.Leg) *awaitedResult {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.waiting) >= maxAwaitedResults {
		return nil
	}
	a := &awaitedResult{leg, make(chan json.RawMessage, 1), ctx}
	if r.waiting = append(r.waiting, a); !r.isReading {
		r.isReading = true
		go r.read()
	}
	return a
}

// read asks for results until no leg waits.
func (r *resultReader) read() {
	for asked := r.next(nil); len(asked) > 0; {
		legs := make([]promise.Leg, len(asked))
		for i, a := range asked {
			legs[i] = a.leg
		}
		// The call outlasts its legs, since only that lets it turn from a silent node to the standby.
		ctx, cancel := context.WithTimeout(context.Background(), stallDelay)
		results, err := r.ask(ctx, legs)
		if err != nil || len(results) != len(asked) {
			results = make([]api.EarlyResult, len(asked))
			rpcclient.Sleep(ctx, resultsRetryPause)
		}
		cancel()
		var unknown []*awaitedResult
		for i, a := range asked {
			if results[i].IsKnown {
				a.done <- results[i].Result
			} else {
				unknown = append(unknown, a)
			}
		}
		asked = r.next(unknown)
	}
}

// next puts some legs back in front, and takes those for the next call. If there is none, the reading ends.
func (r *resultReader) next(unknown []*awaitedResult) (asked []*awaitedResult) {
	r.mu.Lock()
	defer r.mu.Unlock()
	all := slices.DeleteFunc(append(unknown, r.waiting...), func(a *awaitedResult) bool { return a.ctx.Err() != nil })
	count := min(len(all), api.MaxResultsPerCall)
	asked, r.waiting, r.isReading = all[:count:count], all[count:], count > 0
	return asked
}

func (e *endpoint) askForResults(ctx context.Context, legs []promise.Leg) (results []api.EarlyResult, err error) {
	err = e.nodes.call(ctx, false, &results, "keelhaul_getResults", legs)
	return results, err
}
