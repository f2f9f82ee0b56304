package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

// eventsInAPage is about how many promises fit in a page.
const eventsInAPage = jsonrpc.StreamBytes / 450

// serveEvents serves an oracle whose record never ends, and which answers after a delay. A page has one event for each
// beneficiary that is asked for. serveEvents returns a gateway's source of events, and the count of calls served.
func serveEvents(t *testing.T, delay time.Duration) (*eventSource, *atomic.Int64) {
	s, calls := newTestNetwork(t), new(atomic.Int64)
	var height atomic.Uint64
	getEvents := func(_ context.Context, p jsonrpc.Params) (any, error) {
		var topic string
		var beneficiaries *[]common.Address
		page := api.Events{More: true}
		if err := p.Bind(&topic, &page.Next, &beneficiaries); err != nil {
			return nil, err
		}
		if page.Next.From == nil { // The record's end moves on whenever it is asked for.
			return json.RawMessage((&api.Events{SettlementBlock: hexutil.Uint64(height.Add(1))}).Encode()), nil
		}
		if beneficiaries != nil {
			for _, beneficiary := range *beneficiaries {
				page.Items = append(page.Items, eventOf(beneficiary))
			}
		}
		*page.Next.From += eventsInAPage
		calls.Add(1)
		time.Sleep(delay)
		return json.RawMessage(page.Encode()), nil
	}
	getFullPages := func(_ context.Context, p jsonrpc.Params) (any, error) {
		var topic string
		var count hexutil.Uint64
		page := api.Events{More: true}
		if err := p.Bind(&topic, &page.Next, &count); err != nil {
			return nil, err
		}
		var pages []json.RawMessage
		for range count {
			*page.Next.From += eventsInAPage
			pages = append(pages, page.Encode())
		}
		calls.Add(1)
		return pages, nil
	}
	s.serve("oracle-1", jsonrpc.Methods{"keelhaul_getEvents": getEvents, "keelhaul_getFullPages": getFullPages})
	return newEventSource(s.Network), calls
}

func eventOf(beneficiary common.Address) []byte {
	return fmt.Appendf(nil, `{"beneficiary":"%#x"}`, beneficiary[:])
}

// readPage calls keelhaul_getEvents.
func readPage(t *testing.T, source *eventSource, cursor api.Cursor) (page api.Events) {
	text, err := source.getEvents(t.Context(), jsonrpc.Params{[]byte(`"promises"`), must(json.Marshal(cursor))})
	if err == nil {
		err = page.Decode(text.(jsonrpc.Encoded))
	}
	if err != nil {
		t.Error(err)
	}
	return page
}

func TestReadersWithFiltersShareAFetchAndEachGetsItsOwnEvents(t *testing.T) {
	const readers = 100
	source, pages := serveEvents(t, 100*time.Millisecond)
	var reading sync.WaitGroup
	for i := range byte(readers) {
		reading.Go(func() {
			own := common.Address{i}
			page := readPage(t, source, api.Cursor{From: new(hexutil.Uint64(1)), Beneficiary: &own})
			hasOwnEvent := len(page.Items) == 1 && string(page.Items[0]) == string(eventOf(own))
			keepsFilter := page.Next.Beneficiary != nil && *page.Next.Beneficiary == own
			if !hasOwnEvent || !keepsFilter {
				t.Errorf("reader %d got %s", i, page.Encode())
			}
		})
	}
	reading.Wait()
	if pages.Load() > readers/2 || len(source.fetches) > 0 {
		t.Errorf("%d readers took %d fetches, and %d are still held", readers, pages.Load(), len(source.fetches))
	}
}

func TestAReaderWithAListOfBeneficiariesGetsTheirEventsInOrder(t *testing.T) {
	s := newTestNetwork(t)
	events := []json.RawMessage{eventOf(common.Address{2}), eventOf(common.Address{3}), eventOf(common.Address{1})}
	s.serve("oracle-1", jsonrpc.Methods{"keelhaul_getEvents": func(context.Context, jsonrpc.Params) (any, error) {
		page := api.Events{Items: events, Next: api.Cursor{From: new(hexutil.Uint64(4))}}
		return json.RawMessage(page.Encode()), nil
	}})
	source := newEventSource(s.Network)
	read := func(beneficiaries []common.Address) (any, error) {
		list := must(json.Marshal(beneficiaries))
		return source.getEvents(t.Context(), jsonrpc.Params{[]byte(`"promises"`), []byte(`{}`), list})
	}
	var page api.Events
	err := page.Decode(must(read([]common.Address{{1}, {2}, {1}})).(jsonrpc.Encoded))
	if want := []json.RawMessage{events[0], events[2]}; err != nil || !reflect.DeepEqual(page.Items, want) {
		t.Errorf("got %s, %v", page.Encode(), err)
	}
	for _, count := range []int{0, maxSharedFilters + 1} {
		if _, err := read(make([]common.Address, count)); !errors.Is(err, refusal.Malformed) {
			t.Errorf("a list of %d got %v", count, err)
		}
	}
}

func TestAReaderThatTrailsAnotherCostsNoFetch(t *testing.T) {
	source, pages := serveEvents(t, 0)
	readFrom := func(from hexutil.Uint64, count int) {
		cursor := api.Cursor{From: &from}
		for range count {
			cursor = readPage(t, source, cursor).Next
		}
		if want := from + hexutil.Uint64(count)*eventsInAPage; *cursor.From != want {
			t.Fatalf("the reader has reached %d, not %d", *cursor.From, want)
		}
	}
	readFrom(1, 10)
	first := pages.Load()
	readFrom(1, 10)
	if first > 10 || pages.Load() != first {
		t.Errorf("a reader of 10 pages took %d fetches, and two took %d", first, pages.Load())
	}
	readFrom(1<<30, 2*keptPages)
	if len(source.fetches) != keptPages {
		t.Errorf("%d pages are kept", len(source.fetches))
	}
}

func TestAReaderGoesOnWhenLargeFetchesAreTooSlow(t *testing.T) {
	s := newTestNetwork(t)
	s.serve("oracle-1", jsonrpc.Methods{
		"keelhaul_getEvents": func(_ context.Context, p jsonrpc.Params) (any, error) {
			page := api.Events{More: true}
			err := p.Bind(new(string), &page.Next)
			*page.Next.From++
			return json.RawMessage(page.Encode()), err
		},
		"keelhaul_getFullPages": func(ctx context.Context, _ jsonrpc.Params) (any, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		},
	})
	source, cursor := newEventSource(s.Network), api.Cursor{From: new(hexutil.Uint64(0))}
	for attempt := 0; *cursor.From < 4; attempt++ {
		if attempt == 100 {
			t.Fatalf("the reader is stuck at page %d", *cursor.From)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		if page, err := source.read(ctx, "promises", cursor); err == nil {
			cursor = page.Next
		}
		cancel()
	}
}

// readASecondOfFullLoad fails if the round trips for a second's events take more than a second.
func readASecondOfFullLoad(t *testing.T, roundTrip time.Duration) error {
	const fullLoad = 40_000
	source, calls := serveEvents(t, 0)
	for cursor := (api.Cursor{From: new(hexutil.Uint64(0))}); *cursor.From < fullLoad; {
		want := *cursor.From + eventsInAPage
		if cursor = readPage(t, source, cursor).Next; *cursor.From != want {
			t.Fatalf("the reader has reached %d, not %d", *cursor.From, want)
		}
	}
	if took := time.Duration(calls.Load()) * roundTrip; took > time.Second {
		return fmt.Errorf("a second's events take %d round trips, or %v (A13)", calls.Load(), took)
	}
	return nil
}

func TestAReaderKeepsUpWithFullLoadThroughADistantOracle(t *testing.T) {
	if err := readASecondOfFullLoad(t, 10*time.Millisecond); err != nil {
		t.Error(err)
	}
}

func TestAReaderKeepsUpWithFullLoadThroughAnOracleOnAnotherContinent(t *testing.T) {
	knownbug.Expect(t, 29, func() error { return readASecondOfFullLoad(t, 150*time.Millisecond) })
}

func TestAKeptPageNamesThePresentEndOfTheRecord(t *testing.T) {
	source, calls := serveEvents(t, 0)
	cursor := api.Cursor{From: new(hexutil.Uint64(1))}
	first := readPage(t, source, cursor)
	time.Sleep(2 * headLifetime)
	if again := readPage(t, source, cursor); again.SettlementBlock <= first.SettlementBlock || calls.Load() != 1 {
		t.Errorf("after %d fetches, the page names block %d", calls.Load(), again.SettlementBlock)
	}
}
