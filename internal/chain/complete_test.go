package chain

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// proveStatus delivers a status with the proof that no further block of the chain is final by now.
func (r *rig) proveStatus() {
	nowMs, final := uint64(r.now.UnixMilli()), r.state.finalID()
	r.deliver("l1", &protocol.SettlementStatus{
		AskedMs: nowMs, ProvenMs: nowMs, Chains: []protocol.ChainFinality{{Final: final.Number, FinalHash: final.Hash}},
	})
}

// The chain was stopped when the leader paused. The twin has since caught up, and a successor has promised its blocks.
func TestTheClockOfADeposedLeaderCompletesNoBlock(t *testing.T) {
	r := newTwinRig(t)
	closed := protocol.LastOpenable(r.genesis, 0, 0)
	r.now = r.now.Add(100 * slot)
	r.deliver("a", &protocol.Ping{SentMs: uint64(r.now.UnixMilli()), Leading: true, Closed: closed})
	r.run(slot)
	want(t, "the last closed block", r.state.closed, closed)
	_, asked := drain[protocol.WantSettlementStatus](r)
	want(t, "whether the node asks settlement for a proof", asked[len(asked)-1].WithProof, true)
}

func TestAfterAPauseADeposedLeaderAndALaggingFollowerEndNoWait(t *testing.T) {
	r := newReadyRig(t)
	r.now = r.now.Add(slot)
	r.run(2 * tick)
	for range 10 {
		for _, name := range []string{"a", "c"} {
			r.deliver(name, &protocol.Ping{SentMs: uint64(r.now.UnixMilli()), Leading: name == "a"})
		}
		r.run(25 * time.Millisecond)
	}
	want(t, "the last block before the successor is heard", r.sealed(), 0)
	r.legs(1, 0, alice.pay(0))
	r.ping("b", protocol.Cursor{Block: 1, Next: 1})
	r.run(tick)
	wantHashes(t, r.state.head().Hashes, alice.pay(0))
}
