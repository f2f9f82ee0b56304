package machine

import (
	"testing"
	"time"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/chain/engine"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/promise"
)

// everyEvidence yields each combination of a few blocks with each height around a deadline.
func everyEvidence(yield func(sealEvidence) bool) {
	const blocks, deadline = 4, 12
	for n := uint64(0); ; n++ {
		rest := n
		digit := func(base uint64) (d uint64) {
			d, rest = rest%base, rest/base
			return d
		}
		block := func() promise.BlockNumber { return promise.BlockNumber(digit(blocks)) }
		e := sealEvidence{
			due: block(), complete: block(), expired: block(), held: block(),
			deadline: deadline, lastDeadline: deadline + 2*digit(2), height: digit(deadline + 4), unheard: 3 * digit(2),
			grace: [...]uint64{1, 6, 10, 30}[digit(4)], hasListened: digit(2) == 1, twinHasMore: digit(2) == 1,
		}
		if rest > 0 || !yield(e) {
			return
		}
	}
}

// Guarantees: G19.
func TestTheRuleForSealingInEveryCase(t *testing.T) {
	for e := range everyEvidence {
		last := e.lastSealable()
		harmless := min(e.due, max(e.complete, e.expired))
		keepsAPromise, blocksLeft := e.height < e.lastDeadline, int(e.deadline)-int(e.height)
		fuller := e
		fuller.twinHasMore = false
		switch {
		case last > e.due:
			t.Fatalf("block %d is sealed before its time: %+v", last, e)
		case last < harmless:
			t.Fatalf("block %d waits for nothing: %+v", harmless, e)
		case last > harmless && (last > e.held || !keepsAPromise):
			t.Fatalf("block %d may be short, and its seal keeps no promise: %+v", last, e)
		case last > harmless && blocksLeft-int(e.unheard) > 4:
			t.Fatalf("block %d may be short, and could have waited: %+v", last, e)
		case last < min(e.due, e.held) && keepsAPromise && blocksLeft <= 2:
			t.Fatalf("block %d misses its deadline: %+v", e.held, e)
		case last > fuller.lastSealable():
			t.Fatalf("the node with fewer legs is the first to seal block %d: %+v", last, e)
		}
	}
}

// withAndWithoutATwin runs a test on a node that holds the first leg of block 1, with the deadline heldDeadline.
func withAndWithoutATwin(t *testing.T, test func(*testing.T, *rig)) {
	for name, nodes := range map[string][]config.Node{"alone": nil, "with a twin": {{Name: standby, Role: config.ChainRole}}} {
		t.Run(name, func(t *testing.T) {
			r := newReadyRig(t)
			r.FindTwin(&config.Topology{Nodes: nodes}, "ferrow")
			r.deliver("b", &protocol.Legs{Block: 1, Deadline: heldDeadline, Txs: [][]byte{Alice.Pay(0)}})
			test(t, r)
		})
	}
}

func TestABlockWaitsForSilentSequencers(t *testing.T) {
	withAndWithoutATwin(t, func(t *testing.T, r *rig) {
		r.runWithSettlement(Slot+25*time.Second, protocol.Cursor{})
		Want(t, "the last block while a missing leg could meet its deadline", r.sealed(), 0)
		r.Legs(1, 1, Alice.Pay(1))
		r.Ping("a", protocol.Cursor{Block: 1, Next: 2})
		r.Run(Tick)
		WantHashes(t, r.state.Block(1).Hashes, Alice.Pay(0), Alice.Pay(1))
	})
}

func TestABlockWaitsOnlyAsLongAsItsDeadlineAllows(t *testing.T) {
	withAndWithoutATwin(t, func(t *testing.T, r *rig) {
		r.runWithSettlement(Slot+27*time.Second, protocol.Cursor{})
		Want(t, "the last block, of which only the first has a promise to keep", r.sealed(), 1)
		r.runWithSettlement(23*time.Second, protocol.Cursor{})
		Want(t, "the last block that is too late for any promise", r.sealed(), 11)
	})
}

func TestAnOutageOfSettlementUsesUpNoneOfTheWait(t *testing.T) {
	withAndWithoutATwin(t, func(t *testing.T, r *rig) {
		r.runWithSettlement(2*Slot, protocol.Cursor{})
		r.Run(time.Minute)
		Want(t, "the last block", r.sealed(), 0)
	})
}

func TestABlockStaysCompleteWhenTheSequencersVanish(t *testing.T) {
	withAndWithoutATwin(t, func(t *testing.T, r *rig) {
		r.Run(Slot - 10*Tick)
		r.Ping("a", protocol.Cursor{Block: 1, Next: 1})
		r.Run(Tick)
		r.deliver("a", &protocol.Disconnected{})
		r.Run(9 * Tick)
		Want(t, "the last block", r.sealed(), 1)
	})
}

// Guarantees: G22.
func TestABusyEVMBlockWaitsForItsLegsAsLongAsAnyOther(t *testing.T) {
	for name, e := range map[string]engine.Engine{"that has run its legs": quickEngine{}, "that has run none": engine.Simulated{}} {
		t.Run("with an engine "+name, func(t *testing.T) {
			withAndWithoutATwin(t, func(t *testing.T, r *rig) {
				// The leader adds the time for a full block's seal to the deadline.
				b := r.state.unsealed[0]
				b.deadline += r.Genesis.BlocksToSeal(genesis.MaxEVMGasLimit)
				b.lastDeadline = b.deadline
				r.runWithSettlement(Slot+25*time.Second, protocol.Cursor{})
				r.UseEngine(e)
				Want(t, "the last block after 25 s", r.sealableWith(true, genesis.MaxEVMGasLimit), 0)
				r.runWithSettlement(2*time.Second, protocol.Cursor{})
				Want(t, "the last block after 27 s", r.sealableWith(true, genesis.MaxEVMGasLimit), 1)
			})
		})
	}
}

// Guarantees: G22.
func TestAChainWithASlowDiskStopsWaitingInTimeForItsFsyncs(t *testing.T) {
	for fsync := 100 * time.Millisecond; fsync <= 5*time.Second; fsync += 300 * time.Millisecond { // Each status waits for one, and the seal for two.
		withAndWithoutATwin(t, func(t *testing.T, r *rig) {
			for r.sealed() == 0 {
				askedAt := r.Now
				r.Run(fsync)
				r.NoteFsync(fsync)
				r.deliverStatusOf(askedAt, uint64(askedAt.Sub(GenesisTime).Seconds()))
			}
			if postedAt := r.Now.Add(2 * fsync).Sub(GenesisTime); postedAt >= heldDeadline*time.Second {
				t.Errorf("with fsyncs of %v, the block is durable only after %v, which is past its deadline", fsync, postedAt)
			}
			if waited := r.Now.Sub(GenesisTime) - Slot; waited < min(25*time.Second, 27*time.Second-3*fsync) {
				t.Errorf("with fsyncs of %v, the block has waited for only %v", fsync, waited)
			}
		})
	}
}

// deliverStatusOf answers an earlier question, and lets the chain act on that.
func (r *rig) deliverStatusOf(askedAt time.Time, height uint64) {
	r.deliver("l1", &protocol.SettlementStatus{
		Height: height, AskedMs: uint64(askedAt.UnixMilli()), Chains: []protocol.ChainFinality{{FinalHash: r.state.Block(0).Hash}},
	})
	r.Run(Tick)
}

// Guarantees: G22.
func TestASlowLinkToSettlementIsNoSlowDisk(t *testing.T) {
	const lag = 2500 * time.Millisecond
	withAndWithoutATwin(t, func(t *testing.T, r *rig) {
		for r.Run(lag); r.sealed() == 0; r.Run(StatusInterval) {
			askedAt := r.Now.Add(-lag)
			r.NoteFsync(time.Millisecond)
			r.deliverStatusOf(askedAt, uint64(askedAt.Sub(GenesisTime).Seconds()))
		}
		if waited := r.Now.Sub(GenesisTime) - Slot; waited < 25*time.Second || waited > 27*time.Second {
			t.Errorf("the block has waited for %v", waited)
		}
	})
}

func TestALateAnswerOfAPausedSettlementIsNoSlowDisk(t *testing.T) {
	withAndWithoutATwin(t, func(t *testing.T, r *rig) {
		r.runWithSettlement(2*Slot, protocol.Cursor{})
		pausedAt := r.Now
		r.Run(20 * time.Second)
		r.deliverStatusOf(pausedAt, r.finality.height)
		Want(t, "the last block", r.sealed(), 0)
	})
}

// sealableWith returns the last block that could be sealed if the first had legs with that much gas.
func (r *rig) sealableWith(isEVM bool, gas uint64) promise.BlockNumber {
	rules, header := r.state.Rules(), &r.state.unsealed[0].Header
	defer func(before genesis.Chain, gas uint64) { *rules, header.GasUsed = before, gas }(*rules, header.GasUsed)
	if isEVM {
		rules.UseEVM()
	}
	header.GasUsed = gas
	return r.sealEvidence(r.Now).lastSealable()
}

func TestAnEVMBlockStopsWaitingInTimeForItsSeal(t *testing.T) {
	withAndWithoutATwin(t, func(t *testing.T, r *rig) {
		const fiveSeconds = 5 * genesis.SealSpeedup * genesis.SlowestGasPerSecond
		r.runWithSettlement(Slot+20*time.Second, protocol.Cursor{})
		Want(t, "the last block while its seal has time to spare", r.sealableWith(true, fiveSeconds), 0)
		r.runWithSettlement(2*time.Second, protocol.Cursor{})
		Want(t, "the last block with a slow seal", r.sealableWith(true, fiveSeconds), 1)
		Want(t, "the last block with one transfer", r.sealableWith(true, 21_000), 0)
		Want(t, "the last block of a chain without contracts", r.sealableWith(false, fiveSeconds), 0)
	})
}
