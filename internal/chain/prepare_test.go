package chain

import (
	"reflect"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

func TestJoiningLegsKeepsTheirOrderAndTheirGaps(t *testing.T) {
	legs := func(block promise.BlockNumber, first promise.Position, leading bool) *protocol.Legs {
		after := protocol.Cursor{Block: block, Next: first}
		return &protocol.Legs{
			After: after, Block: block, First: first,
			Sequence: promise.Sequence(first), Leading: leading, Txs: [][]byte{{byte(first)}},
		}
	}
	apart := func() []any {
		return []any{&protocol.Ping{}, legs(1, 2, true), legs(1, 4, true), legs(1, 5, false), legs(2, 6, false)}
	}
	joined := &protocol.Legs{
		After: protocol.Cursor{Block: 1}, Block: 1, Sequence: 1, Leading: true, Txs: [][]byte{{0}, {1}},
	}
	got := joinLegs(append([]any{legs(1, 0, true), legs(1, 1, true)}, apart()...))
	if !reflect.DeepEqual(got, append([]any{joined}, apart()...)) {
		t.Fatalf("got %d messages, the first of them %+v", len(got), got[0])
	}
}
