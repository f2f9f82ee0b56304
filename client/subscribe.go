package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// spareBlocks is how many more blocks than whole intervals a span of time can hold: one for the rest of the span,
	// and one because a late block is followed by an early one.
	spareBlocks = 2
)

// A Filter restricts a subscription. The zero value asks for all events from the call of Promises or Verdicts on.
// Some events from before that call may come too.
type Filter struct {
	// From is where to start: a sequence number for promises, and a settlement block for verdicts. Both are counted
	// from 1.
	From uint64
	// Beneficiary, if it is not nil, selects the promises of one beneficiary.
	Beneficiary *common.Address
}

// A Recorded is a promise, with the settlement block in which it entered the record.
type Recorded struct {
	Promise         promise.Promise
	SettlementBlock uint64
}

// UnmarshalJSON reads a notification of the topic "promises".
func (r *Recorded) UnmarshalJSON(text []byte) error {
	v, err := fastjson.ParseBytes(text)
	if err != nil {
		return err
	}
	return r.fromJSON(v)
}

func (r *Recorded) fromJSON(v *fastjson.Value) (err error) {
	r.SettlementBlock, err = hexutil.DecodeUint64(string(v.GetStringBytes("settlementBlock")))
	if err != nil {
		return err
	}
	return r.Promise.FromJSON(v)
}

// A Judged is a verdict, with the promise that it is about.
type Judged struct {
	Sequence    promise.Sequence
	PromiseHash common.Hash
	Beneficiary common.Address
	Verdict
}

// UnmarshalJSON reads a notification of the topic "verdicts".
func (j *Judged) UnmarshalJSON(text []byte) error {
	var in struct {
		Sequence    hexutil.Uint64
		PromiseHash common.Hash
		Beneficiary common.Address
		wireVerdict
	}
	if err := json.Unmarshal(text, &in); err != nil {
		return err
	}
	j.Sequence = promise.Sequence(in.Sequence)
	j.PromiseHash = in.PromiseHash
	j.Beneficiary = in.Beneficiary
	return in.convert(&j.Verdict)
}

func (j *Judged) fromJSON(v *fastjson.Value) error { return j.UnmarshalJSON(v.MarshalTo(nil)) }

// Promises yields the promises in the order in which they enter the record. It reads, fails over and ends as Verdicts
// does.
func (r *Record) Promises(ctx context.Context, filter Filter) iter.Seq2[Recorded, error] {
	return subscribe[Recorded](ctx, r, "promises", filter, nil, recordPollInterval)
}

// Verdicts yields verdicts as the oracles reach them. It reads only as fast as the caller's loop runs, and neither
// skips nor repeats a verdict when it fails over to another node. It waits through outages, and ends only with an
// error, such as ErrPruned if the loop has fallen too far behind, ErrNetworkReplaced, or the error of ctx.
func (r *Record) Verdicts(ctx context.Context, filter Filter) iter.Seq2[Judged, error] {
	return subscribe[Judged](ctx, r, "verdicts", filter, nil, recordPollInterval)
}

// subscribe polls keelhaul_getEvents, and pauses for interval whenever it has caught up. Each page carries the cursor
// of the next page, which every node understands. If beneficiaries is not nil, it says whose events each page has.
func subscribe[T any](
	ctx context.Context, r *Record, topic string, filter Filter,
	beneficiaries func() []common.Address, interval time.Duration,
) iter.Seq2[T, error] {
	opened := time.Now()
	limits := []limit{{"streams", streamTurns}, readLimit}
	getEvents := method{name: "keelhaul_getEvents", ifUnanswered: ErrUnavailable, limits: limits}
	if beneficiaries != nil {
		getEvents.retryPause = feedRetryPause
	}
	return func(yield func(T, error) bool) {
		cursor := filter.cursor(filter.From)
		hasPosition := filter.From > 0
		var nothing T
		var genesis common.Hash // that of the first page
		for ctx.Err() == nil {
			r.nodes.keepListed()
			var page eventPage[T]
			params := []any{topic, cursor}
			if beneficiaries != nil {
				params = append(params, beneficiaries())
			}
			err := r.nodes.callOne(ctx, getEvents, page.accept, params...)
			if genesis = cmp.Or(genesis, page.Genesis); err == nil && page.Genesis != genesis {
				err = ErrNetworkReplaced
			}
			if err == nil && !hasPosition && time.Since(opened) > time.Duration(page.AgeMs)*time.Millisecond {
				// The node has started the stream after its newest block, which may have come since the opening.
				var from uint64
				from, err = r.positionAt(ctx, topic, opened)
				page = eventPage[T]{Next: filter.cursor(from), More: true}
			}
			switch {
			case isTransient(err):
				page = eventPage[T]{}
			case err != nil:
				yield(nothing, err)
				return
			default:
				cursor, hasPosition = page.Next, true
			}
			for _, item := range page.Items {
				if !yield(item, nil) {
					return
				}
			}
			if !page.More {
				rpcclient.Sleep(ctx, interval)
			}
		}
		yield(nothing, ctx.Err())
	}
}

// cursor returns the cursor of keelhaul_getEvents at a position. Position 0 stands for the next event to come.
func (f Filter) cursor(from uint64) json.RawMessage {
	text, _ := json.Marshal(struct { // Encoding these types cannot fail.
		From        hexutil.Uint64  `json:"from,omitzero"`
		Beneficiary *common.Address `json:"beneficiary,omitzero"`
	}{hexutil.Uint64(from), f.Beneficiary})
	return text
}

// An eventPage is the result of keelhaul_getEvents.
type eventPage[T any] struct {
	Items []T
	Next  json.RawMessage
	More  bool
	// AgeMs is for how long the node had had its newest block.
	AgeMs hexutil.Uint64
	// Genesis names the network whose record the page is of.
	Genesis common.Hash
}

// An event is a *Recorded or a *Judged.
type event interface{ fromJSON(*fastjson.Value) error }

var pageParsers fastjson.ParserPool

// accept decodes a page. It rejects one without a cursor, after which the stream would skip to the present.
func (p *eventPage[T]) accept(text json.RawMessage) error {
	// With encoding/json for the items too, one core could not follow a network at full load.
	if _, withinLimits := rpcclient.CountValues(text); !withinLimits {
		return errors.New("a page of events is too large")
	}
	parser := pageParsers.Get()
	defer pageParsers.Put(parser)
	page, err := parser.ParseBytes(text)
	if err != nil {
		return err
	}
	items := page.GetArray("items")
	if len(items) > 0 {
		page.Del("items")
	}
	if err := decodeInto(p)(page.MarshalTo(nil)); err != nil {
		return err
	}
	p.Items = make([]T, len(items))
	for i, item := range items {
		if err := any(&p.Items[i]).(event).fromJSON(item); err != nil {
			return err
		}
	}
	if fastjson.GetString(p.Next, "from") == "" {
		return errors.New("a page of events has no cursor")
	}
	return nil
}

// A blockSummary is the part of a settlement block that says where a stream starts.
type blockSummary struct{ Number, TimeMs, FirstSequence, StatementCount, SettlementBlockMs hexutil.Uint64 }

func (r *Record) readBlock(ctx context.Context, tag any) (block blockSummary, err error) {
	err = r.nodes.read(ctx, &block, "keelhaul_getSettlementBlock", tag)
	return block, err
}

// positionAt returns a position in a topic that misses no event since a moment in the past. It counts blocks, because
// settlement never makes them faster than its interval. So no clock needs to be right, or free of steps.
func (r *Record) positionAt(ctx context.Context, topic string, moment time.Time) (from uint64, err error) {
	latest, err := r.readBlock(ctx, "latest")
	if err != nil {
		return 0, err
	}
	if latest.SettlementBlockMs == 0 {
		return 0, errors.New("the node's settlement block has no settlementBlockMs")
	}
	intervals := hexutil.Uint64(time.Since(moment).Milliseconds()) / latest.SettlementBlockMs
	number := latest.Number - min(latest.Number, intervals+spareBlocks)
	block, err := r.readBlock(ctx, number)
	if errors.Is(err, ErrPruned) {
		block, err = r.keptBlockBefore(ctx, moment, number, latest)
	}
	if err != nil {
		return 0, err
	}
	if topic == "promises" {
		return uint64(block.FirstSequence + block.StatementCount), nil
	}
	return uint64(block.Number) + 1, nil
}

// sequenceByTimes returns a closer position among the promises than positionAt, but relies on the blocks' times.
func (r *Record) sequenceByTimes(ctx context.Context, moment time.Time) (promise.Sequence, error) {
	latest, err := r.readBlock(ctx, "latest")
	if err != nil {
		return 0, err
	}
	spare := time.Duration(spareBlocks*latest.SettlementBlockMs) * time.Millisecond
	block, err := r.keptBlockBefore(ctx, moment.Add(-spare), 0, latest)
	return promise.Sequence(block.FirstSequence + block.StatementCount), err
}

// keptBlockBefore bisects the blocks between a pruned one and the latest, for the last before a moment. Counting goes
// too far back if settlement was down and made no blocks. Only the blocks' times can show that, so they must show it
// twice: against this machine's clock, and against the latest block's time.
func (r *Record) keptBlockBefore(
	ctx context.Context, moment time.Time, pruned hexutil.Uint64, latest blockSummary,
) (blockSummary, error) {
	if int64(latest.TimeMs) <= moment.UnixMilli() {
		return blockSummary{}, fmt.Errorf("%w: settlement has made no block since the stream was opened", ErrUnavailable)
	}
	beforeMs := min(moment.UnixMilli(), int64(latest.TimeMs)-time.Since(moment).Milliseconds())
	var found blockSummary
	for tooNew := latest.Number; pruned+1 < tooNew; {
		middle := (pruned + tooNew) / 2
		block, err := r.readBlock(ctx, middle)
		switch {
		case errors.Is(err, ErrPruned):
			pruned = middle
		case err != nil:
			return block, err
		case int64(block.TimeMs) <= beforeMs:
			found, pruned = block, middle
		default:
			tooNew = middle
		}
	}
	if found.Number > 0 {
		return found, nil
	}
	return blockSummary{}, fmt.Errorf("%w: the record no longer reaches back to the stream's opening", ErrPruned)
}
