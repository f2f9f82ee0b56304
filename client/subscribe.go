package client

import (
	"context"
	"encoding/json"
	"iter"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/promise"
)

// A Filter restricts a subscription. The zero value asks for all future events.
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
	}
	if err := json.Unmarshal(text, &in); err != nil {
		return err
	}
	j.Sequence = promise.Sequence(in.Sequence)
	j.PromiseHash = in.PromiseHash
	j.Beneficiary = in.Beneficiary
	return j.Verdict.UnmarshalJSON(text)
}

// Promises yields the promises in the order in which they enter the record. It reads, fails over and ends as Verdicts
// does.
func (r *Record) Promises(ctx context.Context, filter Filter) iter.Seq2[Recorded, error] {
	return subscribe[Recorded](ctx, r, "promises", filter)
}

// Verdicts yields verdicts as the oracles reach them. It reads only as fast as the caller's loop runs, and neither
// skips nor repeats a verdict when it fails over to another node. It waits through outages, and ends only with an
// error, such as ErrPruned if the loop has fallen too far behind, or the error of ctx.
func (r *Record) Verdicts(ctx context.Context, filter Filter) iter.Seq2[Judged, error] {
	return subscribe[Judged](ctx, r, "verdicts", filter)
}

// subscribe polls keelhaul_getEvents. Each page carries the cursor of the next page, which every node understands.
func subscribe[T any](ctx context.Context, r *Record, topic string, filter Filter) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		var cursor any = struct {
			From        hexutil.Uint64  `json:"from,omitzero"`
			Beneficiary *common.Address `json:"beneficiary,omitzero"`
		}{hexutil.Uint64(filter.From), filter.Beneficiary}
		var nothing T
		for ctx.Err() == nil {
			var page struct {
				Items []T
				Next  json.RawMessage
				More  bool
			}
			err := r.nodes.read(ctx, &page, "keelhaul_getEvents", topic, cursor)
			switch {
			case isTransient(err):
				page.Items = nil
				page.More = false
			case err != nil:
				yield(nothing, err)
				return
			default:
				cursor = page.Next
			}
			for _, item := range page.Items {
				if !yield(item, nil) {
					return
				}
			}
			if !page.More {
				rpcclient.Sleep(ctx, recordPollInterval)
			}
		}
		yield(nothing, ctx.Err())
	}
}
