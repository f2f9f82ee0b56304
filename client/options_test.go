//go:build linux

package client

import (
	"context"
	"encoding/json"
	"errors"
	"math/big"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/promise"
)

// A timedGateway answers keelhaul_promise from a script, and keeps the limits that each copy of a request had. Its
// sequencers' clock is an hour ahead of this machine's.
type timedGateway struct {
	url string
	// open is the block that is about to close.
	open   atomic.Uint64
	mu     sync.Mutex
	copies []sentLimits
}

type sentLimits struct {
	Blocks      json.RawMessage
	ExpiresAtMs hexutil.Uint64
}

func newTimedGateway(t *testing.T, script ...any) *timedGateway {
	g := new(timedGateway)
	g.open.Store(501)
	answer := scripted(script...)
	g.url = serve(t, jsonrpc.Methods{
		"keelhaul_network": scripted(networkJSON),
		"keelhaul_slots": func(context.Context, jsonrpc.Params) (slots any, err error) {
			closedUntil := network.Seal(promise.Leg{BlockNumber: promise.BlockNumber(g.open.Load())}).Add(-time.Millisecond)
			slot := func(chainID string) object {
				return object{"chainId": chainID, "closedUntilMs": hexutil.Uint64(closedUntil.UnixMilli()),
					"timeMs": hexutil.Uint64(time.Now().Add(time.Hour).UnixMilli())}
			}
			return []object{slot("0x1"), slot("0x2"), slot("0x3")}, nil
		},
		"keelhaul_promise": func(ctx context.Context, p jsonrpc.Params) (any, error) {
			var limits sentLimits
			if err := p.Bind(&limits); err != nil {
				return nil, err
			}
			g.mu.Lock()
			defer g.mu.Unlock()
			g.copies = append(g.copies, limits)
			g.open.Add(10)
			return answer(ctx, p)
		},
	})
	return g
}

func (g *timedGateway) wantEqualCopies(t *testing.T) sentLimits {
	t.Helper()
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.copies) < 2 || slices.ContainsFunc(g.copies, func(l sentLimits) bool { return !reflect.DeepEqual(l, g.copies[0]) }) {
		t.Fatalf("the copies had the limits %s", g.copies)
	}
	return g.copies[0]
}

func TestRelativeOptionsCountFromTheCallOnTheSequencersClock(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, arrived := clientOf(deadURL), time.Now().Add(time.Hour) // The reading stays fresh.
		closedUntil := network.Seal(promise.Leg{BlockNumber: 500}).Add(1500 * time.Millisecond)
		slot := func(id uint64) Slot { return Slot{ChainID: id, Time: time.UnixMilli(7000), ClosedUntil: closedUntil} }
		c.clock.Store(&clockReading{arrived, []Slot{slot(1), slot(2)}})
		for _, test := range []struct {
			calledMs    int
			asked, want Options
		}{
			{499, Options{MaxBlocksAhead: 1}, Options{Blocks: []BlockRange{{1, 0, 501}}}},
			{-2000, Options{MaxBlocksAhead: 1}, Options{Blocks: []BlockRange{{1, 0, 500}}}}, // The first gateway was silent.
			{0, Options{MaxBlocksAhead: 99}, Options{Blocks: []BlockRange{{1, 0, 508}}}},
			{0, Options{MaxBlocksAhead: 2, Blocks: []BlockRange{{1, 503, 0}}}, Options{Blocks: []BlockRange{{1, 503, 504}}}},
			{0, Options{MaxBlocksAhead: 3, Blocks: []BlockRange{{1, 0, 502}}}, Options{Blocks: []BlockRange{{1, 0, 502}}}},
			{-100, Options{ExpiresIn: time.Second}, Options{ExpiresAt: time.UnixMilli(7900)}},
			{0, Options{ExpiresIn: time.Second, ExpiresAt: time.UnixMilli(7001)}, Options{ExpiresAt: time.UnixMilli(7001)}},
		} {
			got, err := c.AbsoluteOptions(t.Context(), test.asked, arrived.Add(time.Duration(test.calledMs)*time.Millisecond), 1)
			test.want.MaxBlocksAhead = test.asked.MaxBlocksAhead
			if err != nil || !got.hasSameLimits(&test.want) {
				t.Errorf("%+v became %+v (%v), want %+v", test.asked, got, err, test.want)
			}
		}
	})
}

func TestACutOffThatMovesNeverGivesALaterBlock(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		seal := network.Seal(promise.Leg{BlockNumber: 501})
		before := func(ms time.Duration) time.Time { return seal.Add(-ms * time.Millisecond) }
		for name, test := range map[string]struct {
			reading Slot
			called  time.Duration // after the reading
		}{
			"it was due before the call, but has receded": {Slot{Time: before(2000), ClosedUntil: before(500)}, time.Second},
			"it has jumped since the call": {
				Slot{Time: before(1000), ClosedUntil: before(-1900), OpenSince: before(1100)}, -500 * time.Millisecond,
			},
		} {
			c, arrived := clientOf(newTimedGateway(t, nil).url), time.Now().Add(-max(0, test.called))
			test.reading.ChainID = 1
			c.clock.Store(&clockReading{arrived, []Slot{test.reading}})
			got, err := c.AbsoluteOptions(t.Context(), Options{MaxBlocksAhead: 1}, arrived.Add(test.called), 1)
			if err != nil || len(got.Blocks) != 1 || got.Blocks[0].Max > 501 {
				t.Errorf("%s: got %v, %v", name, got.Blocks, err)
			}
		}
	})
}

func TestRetriesKeepTheirLimitsAndExpiryIsFinal(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		g := newTimedGateway(t, refusal.OutcomeUnknown, refusal.Unavailable, refusal.Expired)
		_, err := clientOf(g.url).Promise(t.Context(), txs, Options{MaxBlocksAhead: 1, ExpiresIn: time.Second})
		if !errors.Is(err, ErrExpired) {
			t.Fatalf("got %v, want expired", err)
		}
		sent := g.wantEqualCopies(t)
		var blocks []struct{ Max hexutil.Uint64 }
		if err := json.Unmarshal(sent.Blocks, &blocks); err != nil || len(blocks) != 2 || max(blocks[0].Max, blocks[1].Max) > 501 {
			t.Errorf("the request accepted the blocks %s", sent.Blocks)
		}
		if left := time.Until(time.UnixMilli(int64(sent.ExpiresAtMs))); left < 59*time.Minute || left > time.Hour+time.Second {
			t.Errorf("the request expires in %v by this machine's clock, which is an hour behind", left)
		}
	})
}

func TestExpirySettlesAnEarlierCallOnlyIfThatHadTheSameOptions(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		nextBlock := Options{MaxBlocksAhead: 1}
		fixed := Options{MaxBlocksAhead: 1, Blocks: []BlockRange{{1, 0, 400}}}
		for want, earlier := range map[error]sentCopies{
			ErrExpired:        {asked: nextBlock, sent: &fixed},
			ErrOutcomeUnknown: {sent: new(Options)},
		} {
			g := newTimedGateway(t, refusal.Expired)
			c, id := clientOf(g.url), (&Request{Txs: txs}).id()
			c.unresolved.add(id, earlier)
			_, err := c.Promise(t.Context(), txs, nextBlock)
			if _, isUnresolved := c.unresolved.find(id); !errors.Is(err, want) || isUnresolved != (want == ErrOutcomeUnknown) {
				t.Errorf("got %v, want %v; still unresolved: %v", err, want, isUnresolved)
			}
			g.mu.Lock()
			if blocks := string(g.copies[0].Blocks); want == ErrExpired && blocks != `[{"chainId":"0x1","max":"0x190"}]` {
				t.Errorf("the second call accepted the blocks %s", blocks)
			}
			g.mu.Unlock()
		}
	})
}

func TestAReceiptOutsideTheOptionsIsNoSuccessAndIsNotLost(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		for _, options := range []Options{
			{Blocks: []BlockRange{{2, 0, 500}}},
			{Blocks: []BlockRange{{1, 502, 0}}},
			{ExpiresAt: network.Seal(promise.Leg{BlockNumber: 495})},
		} {
			_, err := clientOf(gateway(t, "keelhaul_promise", receipt())).Promise(t.Context(), txs, options)
			if e, _ := errors.AsType[*Error](err); !errors.Is(err, ErrAlreadyKnown) || e.Receipt == nil {
				t.Errorf("%+v: got %v, want already_known with the receipt", options, err)
			}
			if err := network.Check(receipt(), Request{Txs: txs, Options: options}); !errors.Is(err, promise.ErrInvalidReceipt) {
				t.Errorf("%+v: Check gives %v", options, err)
			}
		}
		met := Options{Blocks: []BlockRange{{1, 501, 501}}, ExpiresAt: network.Seal(promise.Leg{BlockNumber: 499})}
		if err := network.Check(receipt(), Request{Txs: txs, Options: met}); err != nil {
			t.Error(err)
		}
	})
}

func TestAPenaltyIsFairFromWhatTheBaseFeesBuyToWhatAllFeesBuy(t *testing.T) {
	const least, due = 10 * 21_000 * 2e8, 10 * 21_000 * 1.3e9
	for penalty, isFair := range map[uint64]bool{least - 1: false, least: true, due: true, due + 1: false} {
		err := network.Check(receipt(func(p *promise.Promise) { p.Penalty.SetUint64(penalty) }), Request{Txs: txs})
		if (err == nil) != isFair {
			t.Errorf("a penalty of %d: got %v", penalty, err)
		}
	}
}

func TestATipDoesNotOverrideTheHighestGasPrice(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		call := Call{Chain: "ferrow", Tip: big.NewInt(1e9), MaxGasPrice: 1e9}
		if _, err := clientOf(gateway(t, "keelhaul_promise", receipt())).Pipeline(t.Context(), key).Send(Options{}, call).Wait(); !errors.Is(err, ErrMalformed) {
			t.Errorf("got %v, want malformed", err)
		}
	})
}
