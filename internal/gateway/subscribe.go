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
	// maxPageFetches is how many pages are fetched at once. It bounds what all readers together cost this gateway and
	// the oracles. The readers take turns, one page at a time.
	maxPageFetches = 2
	// blockPollInterval is how often the oracles are asked whether there is a new settlement block.
	blockPollInterval = 50 * time.Millisecond
	// blockPollTimeout is the longest wait for a new settlement block before a page is fetched anyway.
	blockPollTimeout = 5 * time.Second
)

// An eventSource reads promises and verdicts from the record, through the oracles, for subscribers. Between pages it
// keeps only a cursor for each subscriber.
type eventSource struct {
	oracles *jsonrpc.HedgedCaller
	fetches *fairqueue.Queue
	// blockPolls lets the subscribers that wait for the same settlement block share one polling loop.
	blockPolls singleflight.Group
}

func newEventSource(net *config.Network) *eventSource {
	return &eventSource{
		oracles: jsonrpc.NewHedgedCaller(relayHedgeDelay, net.URLs(config.Oracle)),
		fetches: fairqueue.NewQueue(maxPageFetches),
	}
}

// getEvents implements keelhaul_getEvents.
func (s *eventSource) getEvents(ctx context.Context, p jsonrpc.Params) (any, error) {
	return s.fetchPage(ctx, p.Any()...)
}

// fetchPage fetches one page of events from an oracle, once it is the calling client's turn.
func (s *eventSource) fetchPage(ctx context.Context, params ...any) (page jsonrpc.Encoded, err error) {
	ctx, cancel := context.WithTimeout(ctx, relayTimeout)
	defer cancel()
	called := false
	err = s.fetches.Do(ctx, func() error {
		called = true
		return s.oracles.Call(ctx, &page, "keelhaul_getEvents", params...)
	})
	if !called {
		return nil, refusal.Overloaded.Because("too many clients are reading the record")
	}
	if jsonrpc.Inconclusive(err) {
		return nil, refusal.Unavailable.Because("no oracle answers")
	}
	return page, err
}

// subscribe implements keelhaul_subscribe. It fetches the first page before it answers, so that a bad topic or cursor
// is reported as the error of the call itself.
func (s *eventSource) subscribe(ctx context.Context, p jsonrpc.Params) (any, error) {
	text, err := s.fetchPage(ctx, p.Any()...)
	if err != nil {
		return nil, err
	}
	topic := p[0] // The stream must not keep the other parameters, for which its client is no longer charged.
	var page api.Events
	next := func(ctx context.Context) (_ []json.RawMessage, err error) {
		for text == nil && ctx.Err() == nil {
			if !page.More {
				fairqueue.Wait(ctx, func() { s.awaitBlockAfter(ctx, page.SettlementBlock) })
			}
			text, err = s.fetchPage(ctx, topic, page.Next)
			isTemporary := errors.Is(err, refusal.Unavailable) ||
				errors.Is(err, refusal.Overloaded) ||
				errors.Is(err, refusal.RateLimited)
			if isTemporary {
				page.More = false // The next iteration waits, and then continues from the same cursor.
			} else if err != nil {
				return nil, err
			}
		}
		err = cmp.Or(ctx.Err(), page.Decode(text))
		text = nil
		return page.Items, err
	}
	return &jsonrpc.Stream{Notification: "keelhaul_subscription", Next: next}, nil
}

// awaitBlockAfter waits until the record has a settlement block after the given one. All subscribers that wait for the
// same block share one polling loop. The function may return before there is such a block.
func (s *eventSource) awaitBlockAfter(ctx context.Context, block hexutil.Uint64) {
	polled := s.blockPolls.DoChan(block.String(), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), blockPollTimeout)
		defer cancel()
		latest := new(settlementHead)
		for latest.Number <= block && ctx.Err() == nil {
			time.Sleep(blockPollInterval)
			// An error is ignored, because an outage of the oracles only makes the wait longer.
			_ = s.oracles.Call(ctx, latest, "keelhaul_getSettlementBlock", "latest", withoutLists)
		}
		return nil, nil
	})
	select {
	case <-polled:
	case <-ctx.Done():
	}
}
