package query

import (
	"reflect"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/promise"
)

func TestPagesHoldEachStatementAsAReceiptDoes(t *testing.T) {
	body := record.Body{First: 7, Count: statementsPerPage + 1}
	var want, got []promise.Promise
	for i := range body.Count {
		p := promise.Promise{
			Sequence:  body.First + promise.Sequence(i),
			RequestID: common.Hash{1}, Beneficiary: common.Address{2}, Deadline: 3,
			Legs: []promise.Leg{{ChainID: 4, BlockNumber: 5, Position: promise.Position(i), TxHash: common.Hash{6}}},
		}
		p.Penalty.SetUint64(i).Lsh(&p.Penalty, 60)
		want = append(want, p)
		body.Statements = wire.AppendStatement(body.Statements, &p)
	}
	b, err := record.BuildBlock(1, 1, common.Hash{}, &body)
	must(t, err)
	for offset := new(quantity); offset != nil; {
		var items []any
		items, offset, err = (&page{List: "statements", Offset: *offset}).itemsOf(b)
		must(t, err)
		for _, item := range items {
			var p promise.Promise
			must(t, p.FromJSON(fastjson.MustParseBytes(mustJSON(t, item))))
			got = append(got, p)
		}
	}
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("the pages have %d statements that are not the block's %d", len(got), len(want))
	}
}

func TestOtherCallsRunWhileTheRollupBlocksOfALongStopAreRead(t *testing.T) {
	const rollups = record.MaxRollups / 4
	g := rulestest.SmallGame(t)
	q := readyServiceOf(t, g, 1)
	for range rollups {
		g.Seal(rulestest.Ferrow)
	}
	g.EndBlock()
	must(t, q.store.Add(g.Blocks[0]))

	scheduler := fairqueue.NewScheduler(1)
	reader := scheduler.NewTask(fairqueue.Flow{})
	reader.Resume()
	var turns atomic.Int64
	go func() {
		other := scheduler.NewTask(fairqueue.Flow{})
		other.Resume()
		turns.Add(1)
		other.End()
	}()
	result, err := q.getSettlementBlock(fairqueue.With(t.Context(), reader), jsonrpc.Params{[]byte(`"0x1"`)})
	turnsMeanwhile := turns.Load()
	reader.End()
	must(t, err)
	if turnsMeanwhile == 0 {
		t.Fatal("the other call had no turn")
	}
	if got := len(fastjson.MustParseBytes(result.(jsonrpc.Encoded)).GetArray("rollupBlocks")); got != rollups {
		t.Fatalf("the answer has %d rollup blocks", got)
	}
}
