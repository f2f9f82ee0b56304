package chain

import (
	"reflect"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/chain/machine"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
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

func TestLegsThatAnotherPeerHasJustBroughtAreNotVerifiedAgain(t *testing.T) {
	v, rules := verifier{turn: make(chan struct{}, 1)}, &genesis.Default(time.Unix(1e9, 0)).Chains[0]
	var held, queued protocol.Cursor // The event loop takes what is queued only when it is made to.
	settled := 0
	isVerified := func(first promise.Position) bool {
		legs := &protocol.Legs{Block: 1, First: first, Txs: [][]byte{{1}, {2}}}
		messages := []any{legs}
		v.verifyInTurn(messages, rules, func() protocol.Cursor { return held }, func() { held, settled = queued, settled+1 })
		queued = legs.End()
		_, isVerified := messages[0].(*machine.VerifiedLegs)
		return isVerified
	}
	if !isVerified(0) || !isVerified(2) || settled > 0 {
		t.Errorf("new legs were not verified, or have waited for the event loop %d times", settled)
	}
	if isVerified(2) {
		t.Error("the same legs were verified again")
	}
}
