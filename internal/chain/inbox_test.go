package chain

import (
	"testing"
	"testing/synctest"
	"time"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/chain/machinetest"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/promise"
)

// An inboxRig is a chain whose event loop runs only when the test says so.
type inboxRig struct {
	*machinetest.Rig
	process *process
	events  chan func(time.Time)
}

func testInbox(t *testing.T, test func(*testing.T, *inboxRig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &inboxRig{Rig: machinetest.NewReadyRig(t), events: make(chan func(time.Time), 8)}
		time.Sleep(time.Until(r.Now))
		r.process = &process{Chain: r.Chain, net: r, rules: r.State.Rules(), onLoop: func(f func(time.Time)) { r.events <- f }}
		r.process.network = &config.Network{Genesis: r.Genesis}
		r.process.saveLegs = func([]*protocol.Legs) bool { return true }
		r.process.publish()
		test(t, r)
		r.runLoop()
	})
}

// read gives the reader one leg of the leader, and reports whether it is acknowledged at once.
func (r *inboxRig) read(block promise.BlockNumber, position promise.Position) bool {
	r.Outbox = nil
	legs := &protocol.Legs{
		After: protocol.Cursor{Block: block, Next: position}, Block: block, First: position, Leading: true,
		Sequence: promise.Sequence(position + 1), Txs: [][]byte{Alice.Pay(uint64(position))},
		VoucherTag: []byte{byte(position)},
	}
	for _, message := range r.process.receive("a", []any{legs}) {
		r.events <- func(now time.Time) { r.Receive(now, "a", message) }
	}
	return len(r.Outbox) == 1 && r.Outbox[0].Message.(*protocol.LegsAck).Cursor == legs.End()
}

func (r *inboxRig) runLoop() {
	time.Sleep(gatherTime)
	for synctest.Wait(); len(r.events) > 0; {
		(<-r.events)(r.Now)
	}
}

func TestAcknowledgedLegsHoldBackTheSealAndAreWitnessed(t *testing.T) {
	testInbox(t, func(t *testing.T, r *inboxRig) {
		Want(t, "acknowledged", r.read(1, 0) && r.read(1, 1), true)
		Want(t, "the highest sequence number", r.Testify().Sequence, 2)
		r.Deliver("b", &protocol.Ping{CommitCursor: protocol.Cursor{Block: 1, Next: 2}, Closed: 1})
		r.Run(Slot + 10*Tick)
		Want(t, "the last sealed block", r.State.Head().Header.Number, 0)
		r.runLoop()
		r.Run(Tick)
		Want(t, "the legs in the block", len(r.State.Block(1).Hashes), 2)
	})
}

func TestLegsThatTheChainMayDropAreNotAcknowledgedAtOnce(t *testing.T) {
	for name, isAcknowledged := range map[string]func(*inboxRig) bool{
		"after a gap":         func(r *inboxRig) bool { return r.read(1, 1) || r.read(1, 2) },
		"after a later gap":   func(r *inboxRig) bool { return !r.read(1, 0) || r.read(1, 2) || r.read(1, 3) },
		"for a distant block": func(r *inboxRig) bool { return r.read(1+protocol.MaxInclusions, 0) },
		"once the seal is due": func(r *inboxRig) bool {
			time.Sleep(Slot)
			return r.read(1, 0)
		},
		"if the disk fails": func(r *inboxRig) bool {
			r.process.saveLegs = func([]*protocol.Legs) bool { return false }
			return r.read(1, 0) || len(r.events) > 0
		},
		"during a rebuild": func(r *inboxRig) bool {
			r.BeginRebuild()
			r.process.publish()
			return r.read(1, 0)
		},
		"after legs that a rebuild dropped": func(r *inboxRig) bool {
			r.read(1, 0)
			r.BeginRebuild()
			r.runLoop()
			r.EndRebuild()
			r.process.publish()
			return r.read(1, 1)
		},
	} {
		testInbox(t, func(t *testing.T, r *inboxRig) { Want(t, name, isAcknowledged(r), false) })
	}
}

func TestAChainShowsTheVoucherOfItsLastLegs(t *testing.T) {
	testInbox(t, func(t *testing.T, r *inboxRig) {
		Want(t, "acknowledged", r.read(1, 0) && r.read(1, 1), true)
		r.runLoop()
		voucher := r.Testify().Voucher
		Want(t, "the sequence number", voucher.Sequence, 2)
		Want(t, "the tag", string(voucher.Tag), "\x01")
	})
}
