//go:build linux

package client

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
)

func TestAFailedRequestLeavesNoTraceInLaterEstimates(t *testing.T) {
	// Each call succeeds only if its data is the number of those that have succeeded before it.
	count := func(requests [][]Call) []error {
		errs, counted := make([]error, len(requests)), byte(0)
		for i, calls := range requests {
			for leg := range calls {
				if calls[leg].Data[0] != counted {
					errs[i] = &Error{Reason: ErrWouldRevert}
					continue
				}
				counted++
				calls[leg].Gas = uint64(counted)
			}
		}
		return errs
	}
	at := func(count byte) Call { return Call{Data: []byte{count}} }
	requests := [][]Call{{at(0)}, {at(1), at(9)}, {at(1)}, {at(9)}, {at(2), at(9)}, {at(3)}, {at(2), at(3)}}
	var gas []uint64
	for i, err := range estimateInOrder(requests, count) {
		if gas = append(gas, 0); err == nil {
			gas[i] = requests[i][0].Gas
		}
	}
	if want := []uint64{1, 0, 2, 0, 0, 0, 3}; !slices.Equal(gas, want) {
		t.Errorf("the requests get the gas %v, and should get %v", gas, want)
	}
}

// estimatesUpTo plays keelhaul_estimateCalls at a node that fails if more calls than that lack their gas.
func estimatesUpTo(most int, failure error, questions *atomic.Int32) jsonrpc.Method {
	return func(_ context.Context, p jsonrpc.Params) (any, error) {
		var calls []struct{ Gas hexutil.Uint64 }
		err := p.Bind(new(common.Address), &calls)
		estimates, lacking := []object{}, 0
		for _, call := range calls {
			if estimates = append(estimates, object{"gas": hexutil.Uint64(50_000)}); call.Gas == 0 {
				lacking++
			}
		}
		if questions.Add(1); lacking > most {
			return nil, failure
		}
		return estimates, err
	}
}

// evmClientOf is clientOf for a network in which Ferrow runs contracts.
func evmClientOf(url string) *Client {
	c, n := clientOf(url), network
	n.Chains = []Chain{{Name: "ferrow", ChainID: 1, BaseFee: 1e8, EVM: true}}
	c.network.Store(&n)
	return c
}

func TestAQuestionThatFailsAsAWholeSpoilsNoRequest(t *testing.T) {
	for name, c := range map[string]struct {
		most               int
		failure            error
		ofPayment, ofOther uint64
	}{
		"too heavy":      {10, refusal.Unavailable, 50_000, 50_000},
		"too costly":     {3, refusal.RateLimited, 50_000, 50_000},
		"an outage":      {0, refusal.Unavailable, 0, 0},
		"a closed chain": {0, refusal.ChainLagging, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				var questions atomic.Int32
				client := evmClientOf(serve(t, jsonrpc.Methods{"keelhaul_estimateCalls": estimatesUpTo(c.most, c.failure, &questions)}))
				var requests [][]Call
				for i := range 100 {
					requests = append(requests, []Call{{Chain: "ferrow", To: common.Address{1}, Data: make([]byte, i%2)}})
				}
				began := time.Now()
				for i, err := range client.estimate(t.Context(), common.Address{2}, requests) {
					if want := []uint64{c.ofPayment, c.ofOther}[i%2]; requests[i][0].Gas != want || (err == nil) != (want > 0) {
						t.Fatalf("request %d gets %d gas, and %v", i, requests[i][0].Gas, err)
					}
				}
				if took := time.Since(began); took > 2*callTimeout || c.failure == refusal.ChainLagging && questions.Load() > 1 {
					t.Errorf("%d questions took %v", questions.Load(), took)
				}
			})
		})
	}
}

func TestAPaymentThatReplacesAnotherIsEstimated(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		n := new(tinyNetwork)
		url := n.serve(t, jsonrpc.Methods{"keelhaul_estimateCalls": scripted([]object{{"gas": "0xc350"}})})
		if _, err := kindsOfCall["replacement"](t.Context(), evmClientOf(url)); err != nil || n.asked[0].Gas() != 50_000 {
			t.Errorf("it has %d gas, and ends in %v", n.asked[0].Gas(), err)
		}
	})
}

func TestNoReplacementIsSignedWithGuessedGas(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		n := new(tinyNetwork)
		url := n.serve(t, jsonrpc.Methods{"keelhaul_estimateCalls": scripted([]object{{"error": "execution reverted"}})})
		if _, err := kindsOfCall["replacement"](t.Context(), evmClientOf(url)); !errors.Is(err, ErrWouldRevert) || len(n.asked) > 0 {
			t.Errorf("%d transactions are sent, and it ends in %v", len(n.asked), err)
		}
	})
}
