package machine

import (
	"testing"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

func TestForwardedLegsCountAsTheLeadersOwn(t *testing.T) {
	forwarded := func(position promise.Position) *protocol.Legs {
		at := protocol.Cursor{Block: 1, Next: position}
		return &protocol.Legs{
			After: at, Block: 1, First: at.Next, Leading: true, Leader: "a", Txs: [][]byte{Alice.Pay(uint64(position))},
		}
	}
	t.Run("so the leader becomes the source, and is told of a gap", func(t *testing.T) {
		r := newReadyRig(t)
		r.deliver("c", forwarded(0))
		Want(t, "pulls", r.pulls(), "stop b")
		Want(t, "source", r.sources.source.name, "a")
		r.Run(baseSourceTimeout)
		r.deliver("c", forwarded(2))
		Want(t, "pulls after a gap", r.pulls(), "pull a")
	})
	t.Run("but a leader that has gone replaces no source", func(t *testing.T) {
		r := newReadyRig(t)
		r.deliver("a", &protocol.Disconnected{})
		r.deliver("c", forwarded(0))
		Want(t, "source", r.sources.source.name, "b")
		WantHashes(t, r.seal().Hashes, Alice.Pay(0))
	})
}

func TestLegsThatAreLeftOutOfAVerificationAreVerifiedIfTheyAreNeeded(t *testing.T) {
	for held := range 3 {
		r := newReadyRig(t)
		legs := &protocol.Legs{Block: 1, Txs: [][]byte{Alice.Pay(0), Alice.Pay(1), Alice.Pay(2)}}
		r.deliver("b", &protocol.Legs{Block: 1, Txs: legs.Txs[:held]})
		r.deliver("b", VerifyLegsFrom(legs, 1, r.state.Rules()))
		WantHashes(t, r.seal().Hashes, legs.Txs...)
	}
}
