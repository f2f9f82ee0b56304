package machine

import (
	"errors"
	"fmt"
	"testing"
	"time"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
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
	withAndWithoutATwin(t, func(t *testing.T, r *rig) {
		r.runWithSettlement(Slot+24*time.Second, protocol.Cursor{})
		r.state.Rules().UseEVM()
		r.state.unsealed[0].Header.GasUsed = 635e6
		r.UseEngine(quickEngine{})
		knownbug.Expect(t, 4070, func() error {
			if r.sealEvidence(r.Now).lastSealable() > 0 {
				return errors.New("a block whose legs have all run gives up on the others within 24 s")
			}
			return nil
		})
	})
}

// Guarantees: G22.
func TestAChainWithASlowDiskStopsWaitingInTimeForItsFsyncs(t *testing.T) {
	const fsync = 2500 * time.Millisecond // Each status waits for one, and so does the seal.
	withAndWithoutATwin(t, func(t *testing.T, r *rig) {
		for r.sealed() == 0 {
			askedAt := r.Now
			r.Run(fsync)
			r.deliver("l1", &protocol.SettlementStatus{
				Height: uint64(askedAt.Sub(GenesisTime).Seconds()), AskedMs: uint64(askedAt.UnixMilli()),
				Chains: []protocol.ChainFinality{{FinalHash: r.state.Block(0).Hash}},
			})
			r.Run(Tick)
		}
		knownbug.Expect(t, 4071, func() error {
			if postedAt := r.Now.Add(fsync).Sub(GenesisTime); postedAt >= heldDeadline*time.Second {
				return fmt.Errorf("the block is durable only after %v, which is past its deadline", postedAt)
			}
			return nil
		})
	})
}

func TestAnEVMBlockStopsWaitingInTimeForItsExecution(t *testing.T) {
	withAndWithoutATwin(t, func(t *testing.T, r *rig) {
		sealable := func(isEVM bool, gas uint64) promise.BlockNumber {
			rules, before := r.state.Rules(), *r.state.Rules()
			defer func() { *rules = before }()
			if isEVM {
				rules.UseEVM()
			}
			r.state.unsealed[0].Header.GasUsed = gas
			return r.sealEvidence(r.Now).lastSealable()
		}
		const nineSeconds = 9 * genesis.SlowestGasPerSecond
		r.runWithSettlement(Slot+16*time.Second, protocol.Cursor{})
		Want(t, "the last block while slow calls have time to spare", sealable(true, nineSeconds), 0)
		r.runWithSettlement(2*time.Second, protocol.Cursor{})
		Want(t, "the last block with slow calls", sealable(true, nineSeconds), 1)
		r.UseEngine(quickEngine{})
		Want(t, "the last block with calls that have run", sealable(true, nineSeconds), 0)
		Want(t, "the last block with one transfer", sealable(true, 21_000), 0)
		Want(t, "the last block of a chain without contracts", sealable(false, nineSeconds), 0)
	})
}
