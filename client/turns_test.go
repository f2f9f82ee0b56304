// These tests run the JSON-RPC server, which compiles only for Linux.
//go:build linux

package client

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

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
			t.Parallel()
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
	}
}
