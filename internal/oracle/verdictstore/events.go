package verdictstore

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/oracle/record"
	"github.com/keelhaul/keelhaul/internal/oracle/recordstore"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// maxScanned ends a page whose filter lets little through, after a busy block and a half.
	maxScanned = 1 << 16
	// A block's ruling is one read from the disk, which costs as much as scanning this many statements.
	rulingCost        = 64
	statementsPerRead = 1024
	// About how much JSON each takes. A promise's legs are extra.
	verdictBytes, promiseBytes, legBytes = 250, 320, 130
)

// A pager fills one page.
type pager struct {
	api.Events
	store          *recordstore.Store
	task           *fairqueue.Task
	from           *quantity // Next's
	bytes, scanned int
}

func (f *Store) getEvents(ctx context.Context, p jsonrpc.Params) (any, error) {
	var topic string
	var cursor *api.Cursor
	if err := p.Bind(&topic, &cursor); err != nil {
		return nil, err
	}
	if !f.Ready() {
		return nil, errCatchingUp
	}
	head := f.Head()
	page := &pager{store: f.store, task: fairqueue.Of(ctx), Events: api.Events{SettlementBlock: quantity(head.Height)}}
	if cursor != nil {
		page.Next = *cursor
	}
	var err error
	switch topic {
	case "promises":
		err = page.fill(uint64(head.Recorded), page.addPromises)
	case "verdicts":
		err = page.fill(head.Height, page.addVerdicts)
	default:
		err = refusal.Malformed.Because(`the topic is "promises" or "verdicts"`)
	}
	saysNothingIsNew := err == nil && len(page.Items) == 0 && !page.More
	if saysNothingIsNew && f.Stale() {
		return nil, errStale
	}
	return jsonrpc.Encoded(page.Encode()), err
}

// fill calls add, which moves the cursor on, until the page is full or the cursor has passed last.
func (p *pager) fill(last uint64, add func() error) (err error) {
	if p.Next.From == nil {
		p.Next.From = new(quantity(last + 1))
	}
	p.from = p.Next.From
	for *p.from = max(*p.from, 1); err == nil && uint64(*p.from) <= last && !p.full(); {
		p.task.Yield()
		err = add()
	}
	p.More = uint64(*p.from) <= last
	return err
}

func (p *pager) full() bool { return p.bytes >= jsonrpc.StreamBytes || p.scanned >= maxScanned }

// takes reports whether an event passes the filter, and if so counts the room for it.
func (p *pager) takes(beneficiary common.Address, bytes int) bool {
	if p.scanned++; p.Next.Beneficiary != nil && *p.Next.Beneficiary != beneficiary {
		return false
	}
	p.bytes += bytes
	return true
}

func (p *pager) add(item []byte) { p.Items = append(p.Items, item) }

func (p *pager) addPromises() error {
	body, recordedAt, err := p.store.Statements(promise.Sequence(*p.from), statementsPerRead)
	if err != nil {
		return err
	}
	wanted, hashes, passed := p.scan(body, promiseBytes, legBytes)
	*p.from = quantity(body.First + promise.Sequence(passed))
	for i := range wanted {
		item := wanted[i].AppendJSON(make([]byte, 0, 640))
		p.add(fmt.Appendf(item[:len(item)-1], `,"promiseHash":"%#x","settlementBlock":"%#x"}`, hashes[i][:], recordedAt))
	}
	return nil
}

// scan takes as many of body's promises as the page has room for, and says how many it went past.
// They are hashed together because one by one that was half of a page's cost.
func (p *pager) scan(body *record.Body, bytesEach, bytesPerLeg int) (wanted []promise.Promise, hashes []common.Hash, passed uint64) {
	for statement := range body.Promises {
		if passed++; p.takes(statement.Beneficiary, bytesEach+bytesPerLeg*len(statement.Legs)) {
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

// addVerdicts goes through one block: the promise log's honored promises, then the other honored, then the broken.
func (p *pager) addVerdicts() error {
	ruling, _, err := p.store.BlockVerdicts(uint64(*p.from))
	if err != nil {
		return err
	}
	p.scanned += rulingCost
	var passed uint64
	for _, span := range ruling.HonoredInLog() {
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
	others := append(ruling.Tracked, ruling.Broken...)
	for ; uint64(p.Next.Skip)-passed < uint64(len(others)); p.Next.Skip++ {
		if p.full() {
			return nil
		}
		if v := &others[uint64(p.Next.Skip)-passed]; p.takes(v.Beneficiary, verdictBytes) {
			p.addVerdict(v)
		}
	}
	*p.from, p.Next.Skip = *p.from+1, 0
	return nil
}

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
	status, missed := "honored", []byte("[]")
	if v.Missed != 0 {
		status = "broken"
		missed, _ = json.Marshal(legsOf(v.Missed)) // cannot fail for numbers
	}
	p.add(fmt.Appendf(nil, `{"sequence":"%#x","promiseHash":"%#x","beneficiary":"%#x","status":%q,"paid":%q,"missedLegs":%s,"settlementBlock":"%s"}`,
		v.Sequence, v.PromiseHash[:], v.Beneficiary[:], status, wei(v.Paid), missed, *p.from))
}
