package machine

import (
	"testing"
	"time"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// proveStatus delivers a status with the proof that no further block of the chain is final by now.
func (r *rig) proveStatus() {
	nowMs, final := uint64(r.Now.UnixMilli()), r.state.FinalID()
	r.deliver("l1", &protocol.SettlementStatus{
		AskedMs: nowMs, ProvenMs: nowMs, Chains: []protocol.ChainFinality{{Final: final.Number, FinalHash: final.Hash}},
	})
}

// The chain was stopped when the leader paused. The twin has since caught up, and a successor has promised its blocks.
func TestTheClockOfADeposedLeaderCompletesNoBlock(t *testing.T) {
	r := newTwinRig(t)
	closed := protocol.LastOpenable(r.Genesis, 0, 0)
	r.Now = r.Now.Add(100 * Slot)
	r.deliver("a", &protocol.Ping{SentMs: uint64(r.Now.UnixMilli()), Leading: true, Closed: closed})
	r.Run(Slot)
	Want(t, "the last closed block", r.state.closed, closed)
	_, asked := Drain[protocol.WantSettlementStatus](r)
	Want(t, "whether the node asks settlement for a proof", asked[len(asked)-1].WithProof, true)
}

func TestAfterAPauseADeposedLeaderAndALaggingFollowerEndNoWait(t *testing.T) {
	r := newReadyRig(t)
	r.Now = r.Now.Add(Slot)
	r.Run(2 * Tick)
	for range 10 {
		for _, name := range []string{"a", "c"} {
			r.deliver(name, &protocol.Ping{SentMs: uint64(r.Now.UnixMilli()), Leading: name == "a"})
		}
		r.Run(25 * time.Millisecond)
	}
	Want(t, "the last block before the successor is heard", r.sealed(), 0)
	r.Legs(1, 0, Alice.Pay(0))
	r.Ping("b", protocol.Cursor{Block: 1, Next: 1})
	r.Run(Tick)
	WantHashes(t, r.state.Head().Hashes, Alice.Pay(0))
}
