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

// A Filter narrows a subscription. The zero value asks for all that is still to come.
type Filter struct {
	From        uint64          // a sequence number for promises, a settlement block for verdicts; both start at 1
	Beneficiary *common.Address // nil for all
}

// A Recorded is a promise as it entered the record.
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
	if r.SettlementBlock, err = hexutil.DecodeUint64(string(v.GetStringBytes("settlementBlock"))); err != nil {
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
	j.Sequence, j.PromiseHash, j.Beneficiary = promise.Sequence(in.Sequence), in.PromiseHash, in.Beneficiary
	return j.Verdict.UnmarshalJSON(text)
}

// Promises yields the promise log in order, as it enters the record. See Verdicts.
func (r *Record) Promises(ctx context.Context, filter Filter) iter.Seq2[Recorded, error] {
	return subscribe[Recorded](ctx, r, "promises", filter)
}

// Verdicts yields verdicts as they are reached. It reads at the pace of the loop over it, and neither skips nor
// repeats one when it moves to another node. It waits through outages, and ends only with an error: ErrPruned if the
// loop has fallen too far behind, or that of ctx.
func (r *Record) Verdicts(ctx context.Context, filter Filter) iter.Seq2[Judged, error] {
	return subscribe[Judged](ctx, r, "verdicts", filter)
}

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
			switch err := r.nodes.read(ctx, &page, "keelhaul_getEvents", topic, cursor); {
			case isTransient(err):
				page.Items, page.More = nil, false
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
				rpcclient.Sleep(ctx, recordPoll)
			}
		}
		yield(nothing, ctx.Err())
	}
}
