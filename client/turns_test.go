// These tests run the JSON-RPC server, which compiles only for Linux.
//go:build linux

package client

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
)

func TestLookUpsAndReadsOfAChainTakeTurns(t *testing.T) {
	for name, burst := range map[string]struct {
		turns int32
		call  func(context.Context, *Client, common.Hash)
	}{
		"keelhaul_getReceipt": {requestTurns, func(ctx context.Context, c *Client, id common.Hash) {
			_, _ = c.GetReceipt(ctx, id)
		}},
		"eth_getTransactionReceipt": {chainTurns, func(ctx context.Context, c *Client, id common.Hash) {
			_ = c.gateways.call(ctx, chainRead("ferrow", "eth_getTransactionReceipt"), new(any), id)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				var seen sync.Map
				var arrived atomic.Int32
				c := clientOf(serve(t, jsonrpc.Methods{name: func(_ context.Context, p jsonrpc.Params) (any, error) {
					if _, isRetry := seen.LoadOrStore(string(p[0]), true); !isRetry {
						arrived.Add(1)
					}
					<-t.Context().Done()
					return nil, nil
				}}))
				ctx, cancel := context.WithCancel(t.Context())
				var calls sync.WaitGroup
				defer calls.Wait()
				defer cancel()
				for i := range 4 * burst.turns {
					calls.Go(func() { burst.call(ctx, c, common.Hash{byte(i)}) })
				}
				for began := time.Now(); arrived.Load() < burst.turns && time.Since(began) < time.Minute; {
					time.Sleep(time.Millisecond)
				}
				time.Sleep(200 * time.Millisecond)
				if got := arrived.Load(); got != burst.turns {
					t.Errorf("%d calls were under way, want %d", got, burst.turns)
				}
			})
		})
	}
}

func TestRequestsThatWaitInTheBookHoldUpNoOthers(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		const requests = 3 * requestTurns
		var seen sync.Map
		var arrived atomic.Int32
		allHaveArrived := make(chan struct{})
		c := clientOf(serve(t, jsonrpc.Methods{
			"keelhaul_network": scripted(networkJSON),
			"keelhaul_promise": func(ctx context.Context, p jsonrpc.Params) (any, error) {
				if _, isRetry := seen.LoadOrStore(string(p[0]), true); !isRetry && arrived.Add(1) == requests {
					close(allHaveArrived)
				}
				select {
				case <-allHaveArrived:
				case <-ctx.Done():
				}
				return nil, refusal.GasTooLow.Because("%s", fastjson.GetString(p[0], "salt"))
			},
		}))
		var calls sync.WaitGroup
		for i := range requests {
			calls.Go(func() {
				options := Options{Salt: common.Hash{1, byte(i)}}
				if i%2 == 0 {
					options.Blocks = []BlockRange{{ChainID: 1, Min: 502}}
				}
				_, err := c.Promise(t.Context(), txs, options)
				if !errors.Is(err, ErrGasTooLow) || !strings.Contains(err.Error(), options.Salt.Hex()) {
					t.Errorf("request %d got %v", i, err)
				}
			})
		}
		calls.Wait()
	})
}
