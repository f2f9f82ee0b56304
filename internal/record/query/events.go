package query

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/recordstore"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// maxScanned is the most events that one page examines, about a busy block and a half. It ends a page whose filter
	// lets little through.
	maxScanned = 1 << 16
	// verdictsReadCost is how many scanned statements cost as much as reading one block's verdicts from the disk.
	verdictsReadCost = 64
	// statementsPerRead is the most statements that are read from the store at once.
	statementsPerRead = 1024
	// verdictBytes, promiseBytes and legBytes estimate the JSON of a verdict, of a promise without its legs, and of a
	// leg.
	verdictBytes, promiseBytes, legBytes = 250, 320, 130
)

// A pager fills one page of keelhaul_getEvents.
type pager struct {
	api.Events
	store   *recordstore.Store
	from    *quantity // points to the cursor's position, Next.From
	bytes   int       // the estimated size of the page so far
	scanned int       // how many events have been examined, whether or not they passed the filter
	// selected, unless it is nil, holds the only beneficiaries whose events pass the filter.
	selected map[common.Address]bool
	// withState gives the state, which knows all that a promise has been paid. A block's outcomes have only that block's part.
	withState func(func(*rules.State) error) error
}

// getEvents implements keelhaul_getEvents. Its third parameter selects the events of several beneficiaries, so that a
// gateway can serve many subscribers with one page.
func (q *Service) getEvents(ctx context.Context, p jsonrpc.Params) (any, error) {
	var topic string
	var given *api.StrictCursor
	var beneficiaries *[]common.Address
	if err := p.Bind(&topic, &given, &beneficiaries); err != nil {
		return nil, err
	}
	cursor := (*api.Cursor)(given)
	if !q.Ready() {
		return nil, errCatchingUp
	}
	var selected map[common.Address]bool
	if beneficiaries != nil {
		selected = map[common.Address]bool{}
		for _, beneficiary := range *beneficiaries {
			selected[beneficiary] = true
		}
	}
	page, err := q.eventsPage(ctx, topic, cursor, selected)
	saysNothingIsNew := err == nil && len(page.Items) == 0 && !page.More
	if saysNothingIsNew {
		// A page names the block that it reaches, and its cursor skips nothing. So a proof that is one block old will
		// do, which spares the subscribers a wait for each page.
		if err = q.awaitProof(ctx, time.Now().Add(-q.blockTime())); err != nil {
			return nil, err
		}
		if uint64(page.SettlementBlock) < q.store.Head().Height {
			page, err = q.eventsPage(ctx, topic, &page.Next, selected)
		}
	}
	page.Genesis = q.genesis.Hash()
	return jsonrpc.Encoded(page.Encode()), err
}

// getFullPages implements keelhaul_getFullPages, which spares a gateway the round trips between consecutive pages. It
// leaves out a page that reaches the end of the record, so its answer cannot change and needs no proof.
func (q *Service) getFullPages(ctx context.Context, p jsonrpc.Params) (any, error) {
	var topic string
	var given api.StrictCursor
	var count quantity
	if err := p.Bind(&topic, &given, &count); err != nil {
		return nil, err
	}
	if !q.Ready() {
		return nil, errCatchingUp
	}
	count = min(count, api.MaxFullPages)
	client, memory := ratelimit.Of(ctx), 2*int64(count)*jsonrpc.StreamBytes // The pages, and their join.
	if !client.Hold(fairqueue.Of(ctx), memory) {
		return nil, refusal.Overloaded
	}
	defer client.Release(memory)
	var pages [][]byte
	for cursor := api.Cursor(given); len(pages) < int(count); {
		page, err := q.eventsPage(ctx, topic, &cursor, nil)
		if err != nil {
			return nil, err
		}
		if !page.More {
			break
		}
		pages, cursor = append(pages, page.Encode()), page.Next
	}
	return jsonrpc.Encoded(fmt.Appendf(nil, "[%s]", bytes.Join(pages, []byte(",")))), nil
}

// eventsPage returns the page that starts at a cursor, or at the node's head if the cursor is nil.
func (q *Service) eventsPage(
	ctx context.Context, topic string, cursor *api.Cursor, selected map[common.Address]bool,
) (*pager, error) {
	head := q.store.Head()
	age := time.Since(head.Published)
	page := &pager{
		store:     q.blocks,
		selected:  selected,
		withState: q.store.WithState,
		Events:    api.Events{SettlementBlock: quantity(head.Height), AgeMs: quantity(age.Milliseconds())},
	}
	if cursor != nil {
		page.Next = *cursor
	}
	var err error
	switch topic {
	case "promises":
		err = page.fill(ctx, uint64(head.Recorded), page.addPromises)
	case "verdicts":
		err = page.fill(ctx, head.Height, page.addVerdicts)
	default:
		err = refusal.Malformed.Because(`the topic is "promises" or "verdicts"`)
	}
	return page, err
}

// fill calls add, which moves the cursor on, until the page is full or the cursor has passed last.
func (p *pager) fill(ctx context.Context, last uint64, add func() error) (err error) {
	if p.Next.From == nil {
		p.Next.From = new(quantity(last + 1))
	}
	p.from = p.Next.From
	*p.from = max(*p.from, 1)
	for err == nil && uint64(*p.from) <= last && !p.full() {
		if err = yield(ctx); err == nil {
			err = add()
		}
	}
	p.More = uint64(*p.from) <= last
	return err
}

func (p *pager) full() bool { return p.bytes >= jsonrpc.StreamBytes || p.scanned >= maxScanned }

// admit reports whether an event passes the filter, and if so adds its size to the page's.
func (p *pager) admit(beneficiary common.Address, bytes int) bool {
	p.scanned++
	if p.Next.Beneficiary != nil && *p.Next.Beneficiary != beneficiary {
		return false
	}
	if p.selected != nil && !p.selected[beneficiary] {
		return false
	}
	p.bytes += bytes
	return true
}

func (p *pager) add(item []byte) { p.Items = append(p.Items, item) }

// addPromises adds the next statements to the page, with their hashes and their settlement block.
func (p *pager) addPromises() error {
	body, recordedAt, err := p.store.Statements(promise.Sequence(*p.from), statementsPerRead)
	if err != nil {
		return err
	}
	wanted, hashes, passed := p.scan(body, promiseBytes, legBytes)
	*p.from = quantity(body.First + promise.Sequence(passed))
	for i := range wanted {
		item := wanted[i].AppendJSON(make([]byte, 0, 640))
		// The two further fields replace the object's closing brace.
		item = item[:len(item)-1]
		p.add(fmt.Appendf(item, `,"promiseHash":"%#x","settlementBlock":"%#x"}`, hashes[i][:], recordedAt))
	}
	return nil
}

// scan returns those promises of body that pass the filter and fit in the page, their hashes, and how many promises it
// went past. It hashes them together, because hashing them one by one was half of a page's cost.
func (p *pager) scan(
	body *record.Body,
	bytesEach, bytesPerLeg int,
) (wanted []promise.Promise, hashes []common.Hash, passed uint64) {
	for statement := range body.Promises {
		passed++
		if p.admit(statement.Beneficiary, bytesEach+bytesPerLeg*len(statement.Legs)) {
			kept := *statement
			kept.Legs = slices.Clone(kept.Legs) // the next statement overwrites them
			wanted = append(wanted, kept)
		}
		if p.full() {
			break
		}
	}
	return wanted, promise.HashAll(wanted), passed
}

// addVerdicts adds the verdicts of one block: first the honored promises of the promise log, then the other honored
// promises, and then the broken ones. The cursor's Skip counts the block's verdicts that have been passed already.
func (p *pager) addVerdicts() error {
	verdicts, _, err := p.store.BlockVerdicts(uint64(*p.from))
	if err != nil {
		return err
	}
	p.scanned += verdictsReadCost
	var passed uint64
	for _, span := range verdicts.HonoredInLog() {
		for uint64(p.Next.Skip) < passed+span.Count {
			if p.full() {
				return nil
			}
			done := uint64(p.Next.Skip) - passed
			if err := p.addHonored(span.First+promise.Sequence(done), span.Count-done); err != nil {
				return err
			}
		}
		passed += span.Count
	}
	for _, outcomes := range [][]record.PromiseOutcome{verdicts.Tracked, verdicts.Broken} {
		for ; uint64(p.Next.Skip)-passed < uint64(len(outcomes)); p.Next.Skip++ {
			if p.full() {
				return nil
			}
			v := outcomes[uint64(p.Next.Skip)-passed] // A copy, since other pages share the outcomes.
			if !p.admit(v.Beneficiary, verdictBytes) {
				continue
			}
			if err := p.withState(func(s *rules.State) error { v.Paid = s.PaidInAll(&v); return nil }); err != nil {
				return err
			}
			p.addVerdict(&v)
		}
		passed += uint64(len(outcomes))
	}
	*p.from, p.Next.Skip = *p.from+1, 0
	return nil
}

// addHonored adds the verdicts of up to count consecutive honored promises, whose details it reads from their
// statements.
func (p *pager) addHonored(first promise.Sequence, count uint64) error {
	body, _, err := p.store.Statements(first, min(count, statementsPerRead))
	if err != nil {
		return err
	}
	wanted, hashes, passed := p.scan(body, verdictBytes, 0)
	p.Next.Skip += quantity(passed)
	for i, s := range wanted {
		p.addVerdict(&record.PromiseOutcome{Sequence: s.Sequence, PromiseHash: hashes[i], Beneficiary: s.Beneficiary})
	}
	return nil
}

func (p *pager) addVerdict(v *record.PromiseOutcome) {
	status, missed, paid := "honored", []byte("[]"), v.Paid
	if v.Missed != 0 {
		status = "broken"
		missed, _ = json.Marshal(legIndexes(v.Missed)) // cannot fail for numbers
	}
	const format = `{"sequence":"%#x","promiseHash":"%#x","beneficiary":"%#x","status":%q,"paid":%q,` +
		`"missedLegs":%s,"settlementBlock":"%s"}`
	p.add(fmt.Appendf(nil, format, v.Sequence, v.PromiseHash[:], v.Beneficiary[:], status, wei(paid), missed,
		*p.from))
}
