package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
)

// A verdictOracle has a verdict for a beneficiary in each block whose number the address's first byte divides.
type verdictOracle struct {
	head, calls atomic.Int64
	// failure, if set, may fail a call.
	failure func(call int64) error
}

func (o *verdictOracle) serve(t *testing.T) *eventSource {
	s := newTestNetwork(t)
	methods := jsonrpc.Methods{
		"keelhaul_getEvents": o.getEvents,
		"keelhaul_getSettlementBlock": func(context.Context, jsonrpc.Params) (any, error) {
			return settlementHead{Number: hexutil.Uint64(o.head.Load())}, nil
		},
	}
	s.serve("oracle-1", methods)
	s.serve("oracle-2", methods)
	return newEventSource(s.Network)
}

func (o *verdictOracle) getEvents(_ context.Context, p jsonrpc.Params) (any, error) {
	var topic string
	var beneficiaries []common.Address
	page := api.Events{SettlementBlock: hexutil.Uint64(o.head.Load())}
	err := p.Bind(&topic, &page.Next, &beneficiaries)
	if call := o.calls.Add(1); err == nil && o.failure != nil {
		err = o.failure(call)
	}
	if err != nil {
		return nil, err
	}
	if block := *page.Next.From; block <= page.SettlementBlock {
		for _, b := range beneficiaries {
			if block%hexutil.Uint64(b[0]) == 0 {
				page.Items = append(page.Items, fmt.Appendf(nil, `{"beneficiary":"%#x","block":%d}`, b[:], block))
			}
		}
		page.Next.From, page.More = new(block+1), block < page.SettlementBlock
	}
	return json.RawMessage(page.Encode()), nil
}

// beforeBlock returns a page that ends before a block, for a subscriber with a filter.
func beforeBlock(block int, beneficiary common.Address) api.Events {
	return api.Events{Next: api.Cursor{From: new(hexutil.Uint64(block)), Beneficiary: &beneficiary}}
}

// awaitWatchers waits until the open groups have that many members.
func awaitWatchers(source *eventSource, want int) {
	for count := -1; count != want; time.Sleep(time.Millisecond) {
		count = 0
		source.groups.mu.Lock()
		for _, g := range source.groups.open {
			count += len(g.members)
		}
		source.groups.mu.Unlock()
	}
}

func TestWatchersGetEachOfTheirEventsOnceThroughOutages(t *testing.T) {
	const blocks = 24
	oracle := &verdictOracle{failure: func(call int64) error {
		if call%16 < 3 {
			return refusal.Unavailable
		}
		return nil
	}}
	source := oracle.serve(t)
	var watching sync.WaitGroup
	for i := range 300 {
		watching.Go(func() {
			every, first := 1+i%5, 1+i%7
			page := beforeBlock(first, common.Address{byte(every), byte(i / 10)}) // Two watch each beneficiary.
			for want := (first + every - 1) / every * every; want <= blocks; want += every {
				var err error
				page, err = source.watch(t.Context(), "verdicts", page)
				if err != nil || len(page.Items) != 1 || fastjson.GetInt(page.Items[0], "block") != want {
					t.Errorf("watcher %d got %s in place of block %d: %v", i, page.Items, want, err)
					return
				}
			}
		})
	}
	for oracle.head.Add(3) < blocks {
		time.Sleep(2 * blockPollInterval)
	}
	watching.Wait()
}

func TestIdleWatchersShareOneFetchAndItsFailure(t *testing.T) {
	const watchers, blocks = 3000, 10
	oracle := &verdictOracle{failure: func(call int64) error {
		if call > blocks {
			return refusal.Pruned
		}
		return nil
	}}
	source := oracle.serve(t)
	leaving, leave := context.WithCancel(t.Context())
	var watching sync.WaitGroup
	for i := range watchers {
		watching.Go(func() {
			ctx, want := t.Context(), error(refusal.Pruned)
			if i%3 == 0 {
				ctx, want = leaving, context.Canceled
			}
			if _, err := source.watch(ctx, "verdicts", beforeBlock(1, common.Address{255, byte(i), byte(i >> 8)})); !errors.Is(err, want) {
				t.Errorf("a watcher ends with %v, want %v", err, want)
			}
		})
	}
	awaitWatchers(source, watchers)
	leave()
	awaitWatchers(source, watchers*2/3)
	oracle.head.Store(2 * blocks)
	watching.Wait()
	if calls := oracle.calls.Load(); calls > 2*blocks { // A slow or failed call is made at the other oracle too.
		t.Errorf("%d blocks took %d calls", blocks, calls)
	}
}
