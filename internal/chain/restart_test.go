package chain

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

// newRestartedRig returns a chain that has lost all its legs, and has started again with its first block overdue.
func newRestartedRig(t *testing.T) *rig {
	r := newRig(t)
	r.now = r.now.Add(slot + tick)
	r.settlementStatus(0, 0)
	return r
}

func TestARestartedChainFetchesItsLostLegsBeforeItSeals(t *testing.T) {
	const lost = 6 // The lost legs take three times catchUpLimit to arrive.
	r := newRestartedRig(t)
	var txs [][]byte
	for position := range promise.Position(lost) {
		r.pingAll(protocol.Cursor{Block: 1, Next: lost})
		r.run(catchUpLimit / 2)
		txs = append(txs, alice.pay(uint64(position)))
		r.legs(1, position, txs[position])
	}
	r.run(tick)
	want(t, "ready", r.Ready(), true)
	wantHashes(t, r.state.block(1).Hashes, txs...)
}

func TestASourceThatTricklesCannotHaltARestartedChain(t *testing.T) {
	const gap = 250 * time.Millisecond
	r := newRestartedRig(t)
	for position := range promise.Position(refetchLimit / gap) {
		want(t, "sealed before the limit", r.sealed(), 0)
		r.pingAll(protocol.Cursor{Block: 1, Next: 1000})
		r.legs(1, position, alice.pay(uint64(position)))
		r.run(gap)
	}
	want(t, "sealed at the limit", r.sealed(), 3)
	r.run(slot)
	want(t, "sealed on time from then on", r.sealed(), 4)
}

func TestLegsForLaterBlocksDoNotProlongTheWaitOfARestartedChain(t *testing.T) {
	r := newRestartedRig(t)
	r.pingAll(protocol.Cursor{Block: 2, Next: 1000})
	r.legs(2, 0, alice.pay(0))
	r.run(catchUpLimit)
	want(t, "sealed", r.sealed(), 1)
}
