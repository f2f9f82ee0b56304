//go:build linux

package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/testing/memnet"
	"github.com/keelhaul/keelhaul/promise"
)

// The SDK's tests read the same cases.
func TestAQuoteDescribesTheRequestThatWouldBeSent(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		var cases []struct {
			Name, Says                                 string
			Tip, Wanted, MinPenalty, GasPrice, Penalty *big.Int
			Value, GasPriceWithValue                   *big.Int
			RefusesValue                               bool
			MaxGasPrice                                uint64
			Refusal                                    Reason
		}
		text, err := os.ReadFile("../promise/testdata/quotes.json")
		if err := errors.Join(err, json.Unmarshal(text, &cases)); err != nil {
			t.Fatal(err)
		}
		for _, want := range cases {
			leg := object{
				"blockNumber": "0x1f5", "gasPrice": hexutil.Uint64(2e8),
				"gasPriceWithValue": (*hexutil.Big)(want.GasPriceWithValue), "refusesValue": want.RefusesValue,
			}
			c := clientOf(gateway(t, "keelhaul_quote", object{
				"legs": []object{leg}, "penalty": hexutil.Uint64(42e12), "maxPenalty": hexutil.Uint64(1e15),
			}))
			call := Call{Chain: "ferrow", Value: want.Value, Tip: want.Tip, MaxGasPrice: want.MaxGasPrice}
			got, err := c.Quote(t.Context(), Options{Penalty: want.Wanted, MinPenalty: want.MinPenalty}, call)
			if reason, _ := errors.AsType[Reason](err); reason != want.Refusal || !strings.Contains(fmt.Sprint(err), want.Says) {
				t.Errorf("%s: %v", want.Name, err)
			} else if reason == "" && (got.Legs[0].GasPrice.Cmp(want.GasPrice) != 0 || got.Penalty.Cmp(want.Penalty) != 0) {
				t.Errorf("%s: %+v", want.Name, got)
			}
		}
	})
}

func TestTheRepeatOfARequestWithASmallPenaltyIsToldOfItsPromise(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		small := receipt(func(p *promise.Promise) { p.Penalty.SetUint64(1) })
		for _, options := range []Options{{}, {Penalty: big.NewInt(1e14)}} {
			_, err := clientOf(gateway(t, "keelhaul_promise", small)).Promise(t.Context(), txs, options)
			if told, _ := errors.AsType[*Error](err); !errors.Is(err, ErrAlreadyKnown) || told.Receipt == nil {
				t.Errorf("with the penalty %v: %v", options.Penalty, err)
			}
		}
	})
}

func TestTheRefusalOfARequestThatHasWaitedIsBelieved(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		var copies, questions atomic.Int32
		waited := make(chan struct{})
		server := memnet.NewServer(t, handlerOf(jsonrpc.Methods{
			"keelhaul_getReceipt": func(context.Context, jsonrpc.Params) (any, error) {
				if questions.Add(1) == 2 { // That is after attemptTimeout.
					close(waited)
				}
				return nil, refusal.Unavailable
			},
			"keelhaul_promise": func(ctx context.Context, _ jsonrpc.Params) (any, error) {
				copies.Add(1)
				select {
				case <-waited:
				case <-ctx.Done():
				}
				return nil, refusal.Underpriced
			},
		}))
		if _, err := clientOf(server.URL).Promise(t.Context(), txs, Options{}); !errors.Is(err, ErrUnderpriced) || copies.Load() != 1 {
			t.Errorf("after %d copies: %v", copies.Load(), err)
		}
	})
}

func TestAnIdleClientCountsBlocksAfterAGap(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		afterGap, now := maps.Clone(networkJSON), hexutil.Uint64(started.UnixMilli()+1_001_000)
		afterGap["chains"] = []object{{
			"name": "ferrow", "chainId": "0x1", "baseFee": hexutil.Uint64(1e8), "offsetMs": hexutil.Uint64(400_000),
			"gaps": []object{{"beforeBlock": "0x64", "lengthMs": hexutil.Uint64(400_000)}},
		}}
		c := clientOf(nodeWith(t, jsonrpc.Methods{
			"keelhaul_network": scripted(afterGap),
			"keelhaul_slots":   scripted([]object{{"chainId": "0x1", "timeMs": now, "closedUntilMs": now, "maxPenalty": "0x1"}}),
		}))
		c.networkFetchedMs.Store(0)
		o, err := c.AbsoluteOptions(t.Context(), Options{MaxBlocksAhead: 1}, time.Now(), 1)
		if err != nil || o.Blocks[0].Max > 301 {
			t.Errorf("while block 301 is open, the request accepts %+v: %v", o.Blocks, err)
		}
	})
}
