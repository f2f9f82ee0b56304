package ethrpc

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// TestSubscribersShareTheirReadsAndNoPageThatWasTakenBack has a node that gives a result, fails, takes that result back, and gives another.
// Guarantees: G60.
func TestSubscribersShareTheirReadsAndNoPageThatWasTakenBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := genesis.Default(time.Now())
		g.Chains[0].UseEVM()
		all, start := NewEndpoints(&config.Network{Genesis: g}, nil), api.ResultCursorAt(1)
		after := func(text string) *api.ResultsPage {
			result := api.PagedResult{Addresses: []common.Address{{1}}, Encoded: json.RawMessage(text)}
			next := &api.ResultCursor{First: 1, Marks: []api.ResultMark{{Count: 1, Digest: [16]byte{text[0]}}}}
			return &api.ResultsPage{Results: []api.PagedResult{result}, Next: next, IsAtHead: true}
		}
		script := []*api.ResultsPage{after("7"), nil, {RemovedFrom: 1, Next: start, IsAtHead: true}, after("8")}
		var reads atomic.Int64
		all.of(0).head.read = func(_ context.Context, cursor *api.ResultCursor) (*api.ResultsPage, error) {
			if cursor == nil {
				return &api.ResultsPage{Next: start, IsAtHead: true}, nil
			}
			time.Sleep(time.Millisecond)
			if page := script[min(int(reads.Add(1)), len(script))-1]; page != nil {
				return page, nil
			}
			return nil, refusal.Unavailable
		}
		var subscribers sync.WaitGroup
		for range 100 {
			subscribers.Go(func() {
				stream, err := all.SubscribeToResults(t.Context(), 0, &ResultsOptions{Addresses: []common.Address{{1}}})
				var got []string
				for err == nil && len(got) < 3 {
					var notifications []json.RawMessage
					var update struct {
						RemovedFrom string
						Results     []int
					}
					if notifications, err = stream.Next(t.Context()); err == nil {
						err = json.Unmarshal(notifications[0], &update)
					}
					got = append(got, fmt.Sprint(update))
				}
				if want := "{ [7]}, {0x1 []}, { [8]}"; err != nil || strings.Join(got, ", ") != want {
					t.Errorf("got %q and %v, and not %s", got, err, want)
				}
			})
		}
		if subscribers.Wait(); reads.Load() != int64(len(script)) {
			t.Errorf("the node was read %d times", reads.Load())
		}
	})
}
