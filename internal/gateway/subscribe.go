package gateway

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"golang.org/x/sync/singleflight"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
)

const (
	// blockPollInterval is how often the oracles are asked whether there is a new settlement block.
	blockPollInterval = 50 * time.Millisecond
	// blockPollTimeout is the longest wait for a new settlement block before a page is fetched anyway.
	blockPollTimeout = 5 * time.Second
)

// An eventSource reads promises and verdicts from the record, through the oracles, for subscribers. Between pages it
// keeps only a cursor for each subscriber.
type eventSource struct {
	pageReader
	genesis common.Hash
	// blockPolls lets the subscribers that wait for the same settlement block share one polling loop.
	blockPolls singleflight.Group
	groups     watchGroups
}

func newEventSource(net *config.Network) *eventSource {
	return &eventSource{genesis: net.Genesis.Hash(), pageReader: pageReader{
		oracles: jsonrpc.NewHedgedCaller(relayHedgeDelay, net.CallURLs(config.Oracle)),
		permits: fairqueue.NewQueue(maxPageFetches),
		fetches: map[pagePlace]*pageFetch{},
	}, groups: watchGroups{open: map[pagePlace]*watchGroup{}}}
}

// getEvents implements keelhaul_getEvents.
func (s *eventSource) getEvents(ctx context.Context, p jsonrpc.Params) (any, error) {
	var topic string
	var given *api.StrictCursor
	var selected *[]common.Address
	if err := p.Bind(&topic, &given, &selected); err != nil {
		return nil, err
	}
	cursor := cursorOf(given)
	var beneficiaries []common.Address
	if selected != nil {
		beneficiaries = *selected
		if len(beneficiaries) == 0 || len(beneficiaries) > maxSharedFilters || cursor.Beneficiary != nil {
			return nil, refusal.Malformed.Because("list 1 to %d beneficiaries, and none in the cursor", maxSharedFilters)
		}
	}
	page, err := s.read(ctx, topic, cursor, beneficiaries...)
	if err != nil {
		return nil, err
	}
	if page.More {
		s.stampWithHead(ctx, topic, &page)
	}
	page.Genesis = s.genesis
	return jsonrpc.Encoded(page.Encode()), nil
}

// cursorOf returns the cursor in a call's parameter, which may be absent.
func cursorOf(given *api.StrictCursor) api.Cursor {
	return api.Cursor(*cmp.Or(given, new(api.StrictCursor)))
}

// subscribe implements keelhaul_subscribe. It fetches the first page before it answers, so that a bad topic or cursor
// is reported as the error of the call itself.
func (s *eventSource) subscribe(ctx context.Context, p jsonrpc.Params) (any, error) {
	var topic string
	var given *api.StrictCursor
	if err := p.Bind(&topic, &given); err != nil {
		return nil, err
	}
	page, err := s.read(ctx, topic, cursorOf(given))
	if err != nil {
		return nil, err
	}
	stream := &jsonrpc.Stream{Notification: "keelhaul_subscription", First: page.Items}
	follow := s.followAll
	if page.Next.Beneficiary != nil {
		follow, stream.First = s.watch, cloneItems(page.Items)
	}
	page.Items = nil
	stream.Next = func(ctx context.Context) (items []json.RawMessage, err error) {
		page, err = follow(ctx, topic, page)
		items, page.Items = page.Items, nil
		return items, err
	}
	return stream, nil
}

// followAll returns the first page after the given one that has events.
func (s *eventSource) followAll(ctx context.Context, topic string, page api.Events) (api.Events, error) {
	for len(page.Items) == 0 && ctx.Err() == nil {
		if !page.More {
			fairqueue.Wait(ctx, func() { s.awaitBlockAfter(ctx, page.SettlementBlock) })
		}
		switch following, err := s.read(ctx, topic, page.Next); {
		case isTemporary(err):
			page.More = false // The next iteration waits, and then continues from the same cursor.
		case err != nil:
			return api.Events{}, err
		default:
			page = following
		}
	}
	return page, ctx.Err()
}

// isTemporary reports whether a subscription outlasts the error of a read.
func isTemporary(err error) bool {
	return errors.Is(err, refusal.Unavailable) || errors.Is(err, refusal.Overloaded) || errors.Is(err, refusal.RateLimited)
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
