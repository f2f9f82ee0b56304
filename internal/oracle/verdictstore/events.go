package verdictstore

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/valyala/fastjson"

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

// A Cursor is a place among the record's promises or verdicts. It means the same at every node.
type Cursor struct {
	From        *quantity       `json:"from,omitempty"` // a sequence number, or a settlement block; nil for the next to come
	Skip        quantity        `json:"skip,omitempty"` // how many of that block's verdicts are behind it
	Beneficiary *common.Address `json:"beneficiary,omitempty"`
}

// Events is a page of promises or verdicts. Without More, it reaches the end of SettlementBlock.
type Events struct {
	Items           []json.RawMessage
	Next            Cursor
	More            bool
	SettlementBlock quantity
}

// encode and Decode are written by hand because encoding/json cannot keep up with 40,000 events a second.
func (e *Events) encode() jsonrpc.Encoded {
	next, _ := json.Marshal(e.Next) // has no field that can fail
	size := 256
	for _, item := range e.Items {
		size += len(item) + 1
	}
	text := fmt.Appendf(make([]byte, 0, size), `{"next":%s,"more":%t,"settlementBlock":"%s","items":[`, next, e.More, e.SettlementBlock)
	for i, item := range e.Items {
		if i > 0 {
			text = append(text, ',')
		}
		text = append(text, item...)
	}
	return append(text, "]}"...)
}

var parsers fastjson.ParserPool

// Decode replaces e with a result of keelhaul_getEvents.
func (e *Events) Decode(text jsonrpc.Encoded) error {
	parser := parsers.Get()
	defer parsers.Put(parser)
	v, err := parser.ParseBytes(text)
	if err != nil || !v.Exists("next") {
		return errors.New("an oracle sent a malformed page; tell the operator")
	}
	*e = Events{More: v.GetBool("more")}
	all := make([]byte, 0, len(text))
	for _, item := range v.GetArray("items") {
		start := len(all)
		all = item.MarshalTo(all)
		e.Items = append(e.Items, all[start:])
	}
	return errors.Join(json.Unmarshal(v.Get("next").MarshalTo(nil), &e.Next), e.SettlementBlock.UnmarshalText(v.GetStringBytes("settlementBlock")))
}

// A pager fills one page.
type pager struct {
	Events
	store          *recordstore.Store
	task           *fairqueue.Task
	from           *quantity // Next's
	bytes, scanned int
}

func (f *Store) getEvents(ctx context.Context, p jsonrpc.Params) (any, error) {
	var topic string
	var cursor *Cursor
	if err := p.Bind(&topic, &cursor); err != nil {
		return nil, err
	}
	if !f.Ready() {
		return nil, errCatchingUp
	}
	head := f.Head()
	page := &pager{store: f.store, task: fairqueue.Of(ctx), Events: Events{SettlementBlock: quantity(head.Height)}}
	if cursor != nil {
		page.Next = *cursor
	}
	var err error
	switch topic {
	case "promises":
		err = page.fill(head.Recorded, page.addPromises)
	case "verdicts":
		err = page.fill(head.Height, page.addVerdicts)
	default:
		err = refusal.Malformed.Because(`the topic is "promises" or "verdicts"`)
	}
	saysNothingIsNew := err == nil && len(page.Items) == 0 && !page.More
	if saysNothingIsNew && f.Stale() {
		return nil, errStale
	}
	return page.encode(), err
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
	body, recordedAt, err := p.store.Statements(uint64(*p.from), statementsPerRead)
	if err != nil {
		return err
	}
	wanted, hashes, passed := p.scan(body, promiseBytes, legBytes)
	*p.from = quantity(body.First + passed)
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
			if err := p.addHonored(span.First+done, span.Count-done); err != nil {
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

func (p *pager) addHonored(first, count uint64) error {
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
