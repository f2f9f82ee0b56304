package ethrpc

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/promise"
)

// TestASlowLegCostsOnlyItsOwnResult has a node that fails once, and never knows the leg at position 0.
func TestASlowLegCostsOnlyItsOwnResult(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := genesis.Default(time.Now())
		g.Chains[0].UseEVM()
		all, calls := NewEndpoints(&config.Network{Genesis: g}, nil), 0
		all.of(0).results.ask = func(_ context.Context, legs []promise.Leg) ([]api.EarlyResult, error) {
			time.Sleep(time.Millisecond)
			if calls++; calls == 1 || len(legs) > api.MaxResultsPerCall {
				return nil, errors.New("refused")
			}
			results := make([]api.EarlyResult, len(legs))
			for i, leg := range legs {
				results[i] = api.EarlyResult{IsKnown: leg.Position > 0, Result: fmt.Append(nil, leg.Position)}
			}
			return results, nil
		}
		onEVM := func(position promise.Position) promise.Leg {
			return promise.Leg{ChainID: g.Chains[0].ChainID, Position: position}
		}
		expect := func(want string, isLate bool, legs ...promise.Leg) {
			began := time.Now()
			got := fmt.Sprintf("%s", all.Results(t.Context(), legs))
			if took := time.Since(began); got != want || isLate != (took == resultTimeout) || took > resultTimeout {
				t.Errorf("got %s after %v, and not %s", got, took, want)
			}
		}
		var clients sync.WaitGroup
		clients.Go(func() { expect("[ 5]", true, onEVM(0), onEVM(5)) })
		for position := range promise.Position(1000) {
			clients.Go(func() {
				expect(fmt.Sprintf("[%d ]", position+1), false, onEVM(position+1), promise.Leg{ChainID: g.Chains[1].ChainID})
			})
		}
		clients.Wait()
		time.Sleep(time.Second) // The bubble fails if the reader is still running then.
	})
}
