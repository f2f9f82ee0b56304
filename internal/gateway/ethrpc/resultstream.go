package ethrpc

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/common/lru"
	"golang.org/x/sync/singleflight"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

// The topic "results" is read from the chain in pages, each of which leads to the cursor of the next. Subscribers at the head have the
// same cursor, and share one read. One that is elsewhere reads for itself, within its client's limits, until it gets there.

const (
	// progressInterval is how often a subscriber hears of its cursor, if nothing else happens.
	progressInterval = 250 * time.Millisecond
	// sharedPages is how many pages a subscriber may trail the head, and still read nothing itself.
	sharedPages = 64
	// maxResultAddresses is how many addresses a subscription may name.
	maxResultAddresses = 100
	// aheadPause follows a read that has failed, or has found the node behind the cursor.
	aheadPause = 50 * time.Millisecond
)

// ResultsOptions is the parameter of the topic "results".
type ResultsOptions struct {
	ChainID   hexutil.Uint64
	From      *api.ResultCursor
	FromBlock *hexutil.Uint64
	Addresses []common.Address
}

// UnmarshalJSON refuses an unknown field, since a misspelt "from" would skip results.
func (o *ResultsOptions) UnmarshalJSON(text []byte) error {
	type fields ResultsOptions
	err := api.UnmarshalStrictly(text, (*fields)(o))
	if err == nil && (o.From != nil && o.FromBlock != nil || len(o.Addresses) > maxResultAddresses) {
		return errors.New("give at most one of from and fromBlock, and at most 100 addresses")
	}
	return err
}

// headPages shares the pages at the head of a chain's results, by their cursors.
type headPages struct {
	// read calls keelhaul_readResults.
	read  func(context.Context, *api.ResultCursor) (*api.ResultsPage, error)
	reads singleflight.Group
	kept  *lru.Cache[string, *api.ResultsPage]
}

// A resultsSubscription is one subscriber's place in a chain's results.
type resultsSubscription struct {
	*endpoint
	addresses map[common.Address]bool // empty for all
	cursor    *api.ResultCursor
	isAtHead  bool
	final     hexutil.Uint64
	sentAt    time.Time
	hasLeft   func() bool // The chain has.
}

// SubscribeToResults returns the stream of an EVM chain's results. It reads the first page, so that a bad start is the call's error.
func (all *Endpoints) SubscribeToResults(ctx context.Context, chain int, o *ResultsOptions) (*jsonrpc.Stream, error) {
	s := &resultsSubscription{endpoint: all.of(chain), addresses: map[common.Address]bool{}, cursor: o.From}
	s.hasLeft = func() bool { return all.net.Current().Chains[chain].HasLeft() }
	if s.hasLeft() {
		return nil, s.errLeft()
	}
	if !s.isEVM() {
		return nil, refusal.Unsupported.Saying("%s runs no contracts, so it has no results; read the topic sequenced", s.name)
	}
	if o.FromBlock != nil {
		s.cursor = api.ResultCursorAt(max(1, uint64(*o.FromBlock)))
	}
	for _, address := range o.Addresses {
		s.addresses[address] = true
	}
	page, err := s.head.read(ctx, s.cursor)
	if answer, isAnswer := errors.AsType[*jsonrpc.Error](err); isAnswer && answer.Code == jsonrpc.CodeNoMethod {
		err = refusal.Unavailable.Because("the node of %s has yet to be upgraded", s.name)
	}
	if err != nil {
		return nil, err
	}
	return &jsonrpc.Stream{Notification: "keelhaul_subscription", First: s.take(page), Next: s.next}, nil
}

func (e *endpoint) errLeft() error {
	return refusal.UnknownChain.Because("%s has been removed from the network", e.name)
}

func (e *endpoint) readPage(ctx context.Context, cursor *api.ResultCursor) (*api.ResultsPage, error) {
	page := new(api.ResultsPage)
	if err := e.read(ctx, callTimeout, page, "keelhaul_readResults", cursor); err != nil {
		return nil, err
	}
	if page.Next == nil {
		return nil, e.errSilent()
	}
	return page, nil
}

// next waits for the next notification. It outlasts an outage of the chain, and is silent meanwhile.
func (s *resultsSubscription) next(ctx context.Context) ([]json.RawMessage, error) {
	for ctx.Err() == nil {
		var page *api.ResultsPage
		var err error = refusal.RateLimited
		if s.isAtHead {
			page, err = s.sharedPage(ctx, s.cursor)
		} else if ratelimit.Of(ctx).Spend(ratelimit.ForReceipts) {
			page, err = s.head.read(ctx, s.cursor)
		}
		if refusal.IsForgotten(err) {
			return nil, err
		}
		if err != nil && s.hasLeft() {
			return nil, s.errLeft()
		}
		if err != nil || !page.IsAtHead && page.Next.Equal(s.cursor) {
			fairqueue.Wait(ctx, func() { rpcclient.Sleep(ctx, aheadPause) })
		}
		if err == nil {
			if notifications := s.take(page); notifications != nil {
				return notifications, nil
			}
		}
	}
	return nil, ctx.Err()
}

// sharedPage returns the page after a cursor that was at the head.
func (e *endpoint) sharedPage(ctx context.Context, cursor *api.ResultCursor) (page *api.ResultsPage, err error) {
	text, _ := cursor.MarshalText() // No cursor can fail to encode.
	key := string(text)
	if page, isKept := e.head.kept.Get(key); isKept {
		return page, nil
	}
	read := e.head.reads.DoChan(key, func() (any, error) {
		page, err := e.head.read(context.Background(), cursor)
		if err == nil && page.RemovedFrom != 0 {
			e.head.kept.Purge() // They could lead back to the results that are gone.
		} else if err == nil && !page.Next.Equal(cursor) {
			e.head.kept.Add(key, page)
		}
		return page, err
	})
	fairqueue.Wait(ctx, func() {
		select {
		case result := <-read:
			page, err = result.Val.(*api.ResultsPage), result.Err
		case <-ctx.Done():
			err = ctx.Err()
		}
	})
	return page, err
}

// take moves the subscriber past a page, and returns its notification, or nil if it need not hear of that page.
func (s *resultsSubscription) take(page *api.ResultsPage) []json.RawMessage {
	notification := struct {
		RemovedFrom hexutil.Uint64    `json:"removedFrom,omitzero"`
		Results     []json.RawMessage `json:"results"`
		FinalBlock  hexutil.Uint64    `json:"finalBlock"`
		Next        *api.ResultCursor `json:"next"`
	}{page.RemovedFrom, []json.RawMessage{}, max(s.final, page.FinalBlock), page.Next}
	for _, result := range page.Results {
		if len(s.addresses) == 0 || slices.ContainsFunc(result.Addresses, func(a common.Address) bool { return s.addresses[a] }) {
			notification.Results = append(notification.Results, result.Encoded)
		}
	}
	isNews := len(notification.Results) > 0 || page.RemovedFrom != 0 || page.IsAtHead && notification.FinalBlock > s.final
	s.cursor, s.isAtHead, s.final = page.Next, page.IsAtHead, notification.FinalBlock
	if !isNews && time.Since(s.sentAt) < progressInterval {
		return nil
	}
	s.sentAt = time.Now()
	encoded, _ := json.Marshal(notification) // Its parts were read as JSON.
	return []json.RawMessage{encoded}
}
