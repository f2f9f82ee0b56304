package machine

import (
	"slices"
	"testing"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

// sendLeg has the leader send one leg of the first block, and reports whether the chain has asked for an fsync.
func (r *rig) sendLeg(position promise.Position, isAwaited bool) bool {
	r.Synced = nil
	r.Deliver("a", &protocol.Legs{
		After: protocol.Cursor{Block: 1, Next: position}, Block: 1, First: position, Leading: true, IsUnawaited: !isAwaited,
		Sequence: promise.Sequence(position + 1), Txs: [][]byte{Alice.Pay(uint64(position))}, VoucherTag: []byte{byte(position)},
	})
	return r.Synced != nil
}

// saidSaved returns what a Pong says of the saved legs, and the end of the last LegsAck before it.
func (r *rig) saidSaved() (saved protocol.Saved, acknowledged protocol.Cursor) {
	r.Ping("a", protocol.Cursor{})
	for _, sent := range r.TakeOutbox() {
		switch m := sent.Message.(type) {
		case *protocol.Pong:
			saved = *m.Saved
		case *protocol.LegsAck:
			acknowledged = m.Cursor
		}
	}
	return saved, acknowledged
}

// Guarantees: G22.
func TestALegIsAcknowledgedOnlyOnceItIsFsynced(t *testing.T) {
	r := newReadyRig(t)
	Want(t, "an awaited leg is saved at once", r.sendLeg(0, true), true)
	endFirstSync := r.Synced
	r.sendLeg(1, false)
	saved, acknowledged := r.saidSaved()
	Want(t, "the legs that are called saved during the fsync", saved.End.Next+acknowledged.Next, 0)

	endFirstSync()
	saved, acknowledged = r.saidSaved()
	Want(t, "the Pong", saved, protocol.Saved{End: protocol.Cursor{Block: 1, Next: 1}})
	Want(t, "the LegsAck", acknowledged, saved.End)
}

func TestLegsThatNobodyAwaitsShareAnFsync(t *testing.T) {
	r := newReadyRig(t)
	r.sendLeg(0, true)
	r.Synced()
	Want(t, "an fsync for each message", r.sendLeg(1, false) || r.sendLeg(2, false), false)
	r.Run(2 * saveInterval)
	saved, _ := r.saidSaved()
	Want(t, "the time that the fsync has taken", saved.WaitMs, uint64(saveInterval.Milliseconds()))
	r.Synced()
	_, acknowledged := r.saidSaved()
	Want(t, "the LegsAck", acknowledged, protocol.Cursor{Block: 1, Next: 3})
	Want(t, "the tag of the last voucher", string(r.Testify().Voucher.Tag), "\x02")
}

func TestEachOfManyChainsSavesUnawaitedLegsLessOften(t *testing.T) {
	r := newReadyRig(t)
	r.sendLeg(0, true)
	r.Synced()
	many := *r.state.genesis
	many.Chains = slices.Repeat(many.Chains[:1], 64)
	r.state.genesis = &many
	r.sendLeg(1, false)
	r.Run(2 * saveInterval)
	Want(t, "an fsync at the pace of few chains", r.Synced != nil, false)
	r.Run(saveInterval)
	Want(t, "an fsync at the slowest pace", r.Synced != nil, true)
	r.Synced()
	Want(t, "an awaited leg is saved at once", r.sendLeg(2, true), true)
}

// Bug 2741.
//
// Guarantees: G26.
func TestAChainWhoseFsyncHangsAsksForNoPromises(t *testing.T) {
	r := newReadyRig(t)
	saysStalled := func() (isStalled bool) {
		r.Ping("a", protocol.Cursor{})
		for _, sent := range r.TakeOutbox() {
			if pong, isPong := sent.Message.(*protocol.Pong); isPong {
				isStalled = pong.Stalled
			}
		}
		return isStalled
	}
	r.sendLeg(0, true)
	r.Run(maxSaveWait - saveInterval)
	Want(t, "stalled by a slow fsync", saysStalled(), false)
	r.Run(2 * saveInterval)
	Want(t, "stalled by one that hangs", saysStalled(), true)
	r.Synced()
	Want(t, "stalled after its end", saysStalled(), false)
}
