package geth

import (
	"context"
	"net/rpc"
	"slices"
	"sync"

	"github.com/keelhaul/keelhaul/internal/chain/engine"
	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/promise"
)

// A feeder gives the engine each leg as the chain accepts it. One feed is under way at a time, and the next has all that has
// come meanwhile. The chain never waits for it, and no seal depends on it.
type feeder struct {
	link link
	wake chan struct{}

	mu      sync.Mutex
	changed chan struct{} // is closed, and replaced, when a feed has ended
	latest  *engine.Outlook
	// version counts the values of latest. fed is the one that the last feed had, which has ended with err.
	version, fedVersion uint64
	fed                 *engine.Outlook
	err                 error
}

// Follow tells the engine of the chain's open blocks. It does not wait.
func (e *Engine) Follow(outlook *engine.Outlook) {
	f := &e.feeder
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.latest != nil && isSameOutlook(f.latest, outlook) {
		return
	}
	f.latest, f.version = outlook, f.version+1
	f.nudge()
}

func (f *feeder) nudge() {
	select {
	case f.wake <- struct{}{}:
	default:
	}
}

func isSameOutlook(a, b *engine.Outlook) bool {
	return a.Parent == b.Parent && a.Cursor == b.Cursor && a.Certain == b.Certain &&
		slices.EqualFunc(a.Blocks, b.Blocks, func(a, b engine.Order) bool {
			return a.Header == b.Header && len(a.Legs) == len(b.Legs) && beginsWith(b.Legs, a.Legs)
		})
}

// beginsWith reports whether legs begins with those of an earlier look at a block. Both mostly share their memory.
func beginsWith(legs, earlier []blockstore.Leg) bool {
	if len(earlier) == 0 || len(earlier) > len(legs) {
		return len(earlier) == 0
	}
	return &legs[0] == &earlier[0] || slices.EqualFunc(legs[:len(earlier)], earlier, func(a, b blockstore.Leg) bool { return a.Hash == b.Hash })
}

// feed keeps the engine up to date until ctx ends.
func (e *Engine) feed(ctx context.Context) {
	f := &e.feeder
	var held *engine.Outlook // what the process at the other end of connection has
	var connection *rpc.Client
	for {
		select {
		case <-ctx.Done():
			return
		case <-f.wake:
		}
		f.mu.Lock()
		outlook, version := f.latest, f.version
		f.mu.Unlock()
		if outlook == nil {
			continue
		}
		now, err := f.link.connect(ctx, e.Client)
		if now != connection {
			connection, held = now, nil
		}
		if err == nil {
			err = f.link.callOn(ctx, connection, engineapi.MethodFeed, e.feedOf(outlook, held), new(engineapi.None))
		}
		f.mu.Lock()
		f.fed, f.fedVersion, f.err = outlook, version, err
		close(f.changed)
		f.changed = make(chan struct{})
		f.mu.Unlock()
		if held = outlook; err != nil {
			held = nil
			rpcclient.Sleep(ctx, pollInterval)
			f.nudge()
		}
	}
}

// feedOf returns the feed that takes the engine from one outlook, which may be nil, to another.
func (e *Engine) feedOf(outlook, held *engine.Outlook) *engineapi.Feed {
	feed := &engineapi.Feed{Parent: outlook.Parent, Certain: outlook.Certain}
	for _, order := range outlook.Blocks {
		kept := 0
		if held != nil {
			i := slices.IndexFunc(held.Blocks, func(o engine.Order) bool { return o.Header.Number == order.Header.Number })
			if i >= 0 && beginsWith(order.Legs, held.Blocks[i].Legs) {
				kept = len(held.Blocks[i].Legs)
			}
		}
		feed.Blocks = append(feed.Blocks, engineapi.OpenBlock{Block: e.blockOf(&order.Header, order.Legs[kept:]), Kept: kept})
	}
	return feed
}

func (e *Engine) blockOf(h *protocol.Header, legs []blockstore.Leg) engineapi.Block {
	b := engineapi.Block{Legs: make([]engineapi.Leg, len(legs)), Payments: h.Credits(e.genesis)}
	b.Context = engineapi.Context{Number: uint64(h.Number), Time: h.Time(e.genesis, e.chain), Coinbase: h.FeeRecipient}
	if h.Payments != "" {
		b.Coinbase = payments.FeeVault
	}
	for i := range legs {
		b.Legs[i] = engineapi.Leg{From: legs[i].From, Raw: legs[i].Raw}
	}
	return b
}

// awaitFed waits until the engine has been fed every leg that the chain has accepted by now, and those before a cursor.
func (f *feeder) awaitFed(ctx context.Context, cursor protocol.Cursor) error {
	f.mu.Lock()
	for wanted := f.version; f.fed == nil || f.fedVersion < wanted || f.err == nil && f.fed.Cursor.Compare(cursor) < 0; {
		changed := f.changed
		f.mu.Unlock()
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-changed:
		}
		f.mu.Lock()
	}
	defer f.mu.Unlock()
	return f.err
}

// AwaitPending waits until the engine's state at "pending" has every leg that the chain has accepted by now, and those before a
// cursor.
func (e *Engine) AwaitPending(ctx context.Context, cursor protocol.Cursor) error {
	if err := e.feeder.awaitFed(ctx, cursor); err != nil {
		return err
	}
	err := e.reads.call(ctx, e.Client, engineapi.MethodAwait, engineapi.None{}, new(engineapi.None))
	if err != nil {
		e.feeder.nudge() // The engine may have restarted, or caught up, since the last feed.
	}
	return err
}

// Results returns what the engine knows of some legs, once it knows the result of any, or after engineapi.ResultsWait.
func (e *Engine) Results(ctx context.Context, legs []promise.Leg) ([]api.EarlyResult, error) {
	results := new([]api.EarlyResult)
	if err := e.reads.call(ctx, e.Client, engineapi.MethodResults, legs, results); err != nil {
		return nil, err
	}
	return *results, nil
}
