package gateway

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"golang.org/x/sync/singleflight"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
)

const (
	// maxPulls bounds what all readers together cost this gateway and the oracles. They take turns, a page at a time.
	maxPulls  = 2
	blockPoll = 50 * time.Millisecond
	blockWait = 5 * time.Second
)

// A feed reads promises and verdicts from the record for subscribers. It keeps nothing for one but a cursor.
type feed struct {
	oracles *jsonrpc.HedgedCaller
	pulls   *fairqueue.Queue
	waiters singleflight.Group
}

func newFeed(net *config.Network) *feed {
	return &feed{oracles: jsonrpc.NewHedgedCaller(relayPatience, net.URLs(config.Oracle)), pulls: fairqueue.NewQueue(maxPulls)}
}

func (f *feed) getEvents(ctx context.Context, p jsonrpc.Params) (any, error) {
	return f.pull(ctx, p.Any()...)
}

func (f *feed) pull(ctx context.Context, params ...any) (page jsonrpc.Encoded, err error) {
	ctx, cancel := context.WithTimeout(ctx, relayTimeout)
	defer cancel()
	asked := false
	err = f.pulls.Do(ctx, func() error {
		asked = true
		return f.oracles.Call(ctx, &page, "keelhaul_getEvents", params...)
	})
	if !asked {
		return nil, refusal.Overloaded.Because("too many clients are reading the record")
	}
	if jsonrpc.Inconclusive(err) {
		return nil, refusal.Unavailable.Because("no oracle answers")
	}
	return page, err
}

// subscribe reads the first page before it answers, so that a bad start is the call's own error.
func (f *feed) subscribe(ctx context.Context, p jsonrpc.Params) (any, error) {
	text, err := f.pull(ctx, p.Any()...)
	if err != nil {
		return nil, err
	}
	var page api.Events
	next := func(ctx context.Context) (_ []json.RawMessage, err error) {
		for text == nil && ctx.Err() == nil {
			if !page.More {
				fairqueue.Wait(ctx, func() { f.awaitBlockAfter(ctx, page.SettlementBlock) })
			}
			text, err = f.pull(ctx, p[0], page.Next)
			if errors.Is(err, refusal.Unavailable) || errors.Is(err, refusal.Overloaded) || errors.Is(err, refusal.RateLimited) {
				page.More = false // and so wait, and go on from the same place
			} else if err != nil {
				return nil, err
			}
		}
		err, text = cmp.Or(ctx.Err(), page.Decode(text)), nil
		return page.Items, err
	}
	return &jsonrpc.Stream{Notification: "keelhaul_subscription", Next: next}, nil
}

// awaitBlockAfter polls once for all the subscribers that have read to the same block. It may return too early.
func (f *feed) awaitBlockAfter(ctx context.Context, block hexutil.Uint64) {
	cut := f.waiters.DoChan(block.String(), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), blockWait)
		defer cancel()
		for latest := new(settlementHead); latest.Number <= block && ctx.Err() == nil; {
			time.Sleep(blockPoll)
			_ = f.oracles.Call(ctx, latest, "keelhaul_getSettlementBlock", "latest") // an outage is just a longer wait
		}
		return nil, nil
	})
	select {
	case <-cut:
	case <-ctx.Done():
	}
}
