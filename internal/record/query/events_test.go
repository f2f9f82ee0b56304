package query

import (
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore/storetest"
	"github.com/keelhaul/keelhaul/promise"
)

// readEvents follows a cursor to the end of the record, and sums each event up in a line.
func readEvents(t *testing.T, f *Service, topic string, cursor api.Cursor) (lines []string, pages int, err error) {
	for more := true; more; pages++ {
		result, err := f.getEvents(t.Context(), jsonrpc.Params{mustJSON(t, topic), mustJSON(t, cursor)})
		if err != nil {
			return lines, pages, err
		}
		var page api.Events
		must(t, page.Decode(result.(jsonrpc.Encoded)))
		for _, item := range page.Items {
			var e struct {
				Sequence, SettlementBlock quantity
				PromiseHash               common.Hash
				Status                    string
			}
			must(t, json.Unmarshal(item, &e))
			lines = append(lines, fmt.Sprint(uint64(e.Sequence), e.PromiseHash, uint64(e.SettlementBlock), e.Status))
		}
		cursor, more = page.Next, page.More
	}
	return lines, pages, nil
}

func mustJSON(t *testing.T, value any) json.RawMessage {
	text, err := json.Marshal(value)
	must(t, err)
	return text
}

var must = rulestest.Must

func readyServiceOf(t *testing.T, g *rulestest.Game, retainMiB int64) *Service {
	q := ForMember(g.Config, storetest.FilledStore(t, g, retainMiB, g.Height))
	q.SetReady(true)
	return q
}

// Guarantees: G40.
func TestEventsHoldEachPromiseAndVerdictOnce(t *testing.T) {
	g := rulestest.SmallGame(t)
	var logged []*promise.Promise
	log := func(count int) {
		for i := range count {
			p := g.Promise(0, g.Height+4, g.Leg(rulestest.Ferrow, 1, 0, byte(1+i%700/699))) // One in 700 breaks.
			if i%3 == 0 {
				p.Beneficiary = rulestest.Reporter
			}
			logged = append(logged, g.AddStatement(p))
		}
	}
	log(2500)
	// A hidden promise is honored under a sequence number that the log gives to another, and so extends a span.
	hidden := g.Promise(0, g.Height+4, g.Leg(rulestest.Ferrow, 1, 1, 9))
	g.EndBlock(g.ClaimOf(hidden))
	g.Seal(rulestest.Ferrow, 1, 9)
	g.EndBlock()
	log(70)
	g.EndBlock()
	g.Body.First += 1000 // an operator's override
	g.EndBlock()
	log(10)
	g.EndBlocksUntil(20)
	f := readyServiceOf(t, g, 100)

	for _, only := range []*common.Address{nil, &rulestest.Reporter} {
		var promises, verdicts []string
		for _, p := range append(logged, hidden) {
			if only != nil && p.Beneficiary != *only {
				continue
			}
			v, err := g.Verdict(p.Sequence, p.Hash(), g.Store)
			must(t, err)
			verdicts = append(
				verdicts,
				fmt.Sprint(
					p.Sequence,
					p.Hash(),
					v.JudgedAt,
					map[bool]string{true: "honored", false: "broken"}[v.Missed == 0],
				),
			)
			if p != hidden {
				holdsIt := func(b *record.Block) bool { return b.Statement(p.Sequence) != nil }
				block := slices.IndexFunc(g.Blocks, holdsIt)
				promises = append(promises, fmt.Sprint(p.Sequence, p.Hash(), block+1))
			}
		}
		cursor := api.Cursor{From: new(quantity(0)), Beneficiary: only}
		if got, pages, err := readEvents(t, f, "promises", cursor); err != nil || pages < 2 ||
			!slices.Equal(got, promises) {
			t.Errorf("%d promises on %d pages, want %d: %v", len(got), pages, len(promises), err)
		}
		got, pages, err := readEvents(t, f, "verdicts", cursor)
		slices.Sort(got)
		slices.Sort(verdicts)
		if err != nil || pages < 2 || !slices.Equal(got, verdicts) {
			t.Errorf("%d verdicts on %d pages, want %d: %v", len(got), pages, len(verdicts), err)
		}
	}
	for _, c := range []struct {
		topic string
		from  *quantity
		want  int
	}{
		{"promises", new(quantity(2500)), 81},
		{"promises", new(quantity(3000)), 10},
		{"verdicts", new(quantity(3)), 80},
		{"promises", nil, 0},
		{"verdicts", nil, 0},
	} {
		if got, _, err := readEvents(t, f, c.topic, api.Cursor{From: c.from}); err != nil || len(got) != c.want {
			t.Errorf("%d %s from %v, want %d: %v", len(got), c.topic, c.from, c.want, err)
		}
	}
}

func TestPrunedEventsAreAnError(t *testing.T) {
	f := readyServiceOf(t, storetest.BulkyGame(t), 1)
	for _, topic := range []string{"promises", "verdicts"} {
		if got, _, err := readEvents(t, f, topic, api.Cursor{From: new(quantity(1))}); !errors.Is(
			err,
			refusal.Pruned,
		) ||
			len(got) > 0 {
			t.Errorf("%d %s, and the error %v", len(got), topic, err)
		}
	}
}

func TestAMisspeltMemberOfACursorIsRefused(t *testing.T) {
	_, err := new(Service).getEvents(t.Context(), jsonrpc.Params{[]byte(`"promises"`), []byte(`{"form":"0x1"}`)})
	if !errors.Is(err, refusal.Malformed) {
		t.Errorf("got %v", err)
	}
}

func TestSignersAreNotGivenForABlockThatTheNodeLacks(t *testing.T) {
	g := rulestest.SmallGame(t)
	g.EndBlocksUntil(3)
	f := readyServiceOf(t, g, 1)
	for height, want := range map[quantity]error{3: nil, 4: refusal.Unavailable} {
		if _, err := f.getSigners(t.Context(), jsonrpc.Params{mustJSON(t, height)}); !errors.Is(err, want) {
			t.Errorf("block %d got %v, want %v", height, err, want)
		}
	}
}

func TestAPageCanBeLimitedToSeveralBeneficiaries(t *testing.T) {
	g := rulestest.SmallGame(t)
	for i := range byte(3) {
		p := g.Promise(0, g.Height+4, g.Leg(rulestest.Ferrow, 1, promise.Position(i), i))
		p.Beneficiary = common.Address{i}
		g.AddStatement(p)
	}
	g.EndBlocksUntil(10)
	f := readyServiceOf(t, g, 100)
	for _, topic := range []string{"promises", "verdicts"} {
		result, err := f.getEvents(t.Context(), jsonrpc.Params{
			mustJSON(t, topic), []byte(`{"from":"0x1"}`), mustJSON(t, []common.Address{{0}, {2}}),
		})
		must(t, err)
		var page struct {
			Items []struct{ Beneficiary common.Address }
		}
		must(t, json.Unmarshal(result.(jsonrpc.Encoded), &page))
		if len(page.Items) != 2 || page.Items[0].Beneficiary[0] != 0 || page.Items[1].Beneficiary[0] != 2 {
			t.Errorf("the %s are those of %v", topic, page.Items)
		}
	}
}

func TestAPageSaysForHowLongTheStoreHasHadItsBlock(t *testing.T) {
	g := rulestest.SmallGame(t)
	g.EndBlock()
	began := time.Now()
	f := readyServiceOf(t, g, 1)
	const least = 20 * time.Millisecond
	time.Sleep(least)
	result, err := f.getEvents(t.Context(), jsonrpc.Params{mustJSON(t, "verdicts")})
	must(t, err)
	var page api.Events
	must(t, page.Decode(result.(jsonrpc.Encoded)))
	if age := time.Duration(page.AgeMs) * time.Millisecond; age < least || age > time.Since(began) {
		t.Errorf("after %v, the block's age is %v", time.Since(began), age)
	}
}

func TestFullPagesAreThoseThatComeOneByOne(t *testing.T) {
	g := rulestest.SmallGame(t)
	for range 2000 {
		g.AddStatement(g.Promise(0, g.Height+4, g.Leg(rulestest.Ferrow, 1, 0, 1)))
	}
	g.EndBlocksUntil(10)
	f := readyServiceOf(t, g, 100)
	for _, topic := range []string{"promises", "verdicts"} {
		first := jsonrpc.Params{mustJSON(t, topic), []byte(`{"from":"0x1"}`)}
		result, err := f.getFullPages(t.Context(), append(first, mustJSON(t, quantity(api.MaxFullPages))))
		must(t, err)
		pages, err := api.DecodePages(result.(jsonrpc.Encoded))
		must(t, err)
		var single api.Events
		for i, params := 0, first; i <= len(pages); i++ {
			result, err := f.getEvents(t.Context(), params)
			must(t, err)
			must(t, single.Decode(result.(jsonrpc.Encoded)))
			if i < len(pages) {
				single.AgeMs = pages[i].AgeMs
				if !single.More || !reflect.DeepEqual(single, pages[i]) {
					t.Errorf("page %d of the %s differs, or is not full", i, topic)
				}
			}
			params = jsonrpc.Params{first[0], mustJSON(t, single.Next)}
		}
		if len(pages) < 2 || single.More {
			t.Errorf("the %s have %d full pages, and the one after them is full: %t", topic, len(pages), single.More)
		}
	}
}

// Guarantees: G1.
func TestAVerdictsEventSaysAllThatItsPromiseWasPaid(t *testing.T) {
	g := rulestest.SmallGame(t)
	g.AddStatement(g.Promise(3500, 1, g.Leg(rulestest.Ferrow, 1, 0, 1)))
	g.EndBlock()
	g.EndBlock(g.OperatorTxOf(record.DepositEscrow, 500, common.Address{}))
	result, err := readyServiceOf(t, g, 1024).getEvents(t.Context(), jsonrpc.Params{mustJSON(t, "verdicts"), mustJSON(t, api.Cursor{From: new(quantity(1))})})
	must(t, err)
	var page struct{ Items []struct{ Paid quantity } }
	if must(t, json.Unmarshal(result.(jsonrpc.Encoded), &page)); len(page.Items) != 1 || page.Items[0].Paid != 3500 {
		t.Errorf("the events are %s", result)
	}
}
