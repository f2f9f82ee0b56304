package chain

import (
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
	"github.com/keelhaul/keelhaul/promise"
)

// resumeAfter lets the chain go on after a pause, with sequencers that have closed the blocks up to closed.
func (r *rig) resumeAfter(pause time.Duration, closed promise.BlockNumber) {
	r.now = r.now.Add(pause - listeningTime)
	for range listeningTime/tick + 50 {
		for _, name := range []string{"a", "b", "c"} {
			r.deliver(name, &protocol.Ping{SentMs: uint64(r.now.UnixMilli()), Closed: max(closed, r.lastClosed())})
		}
		r.deliver("l1", &protocol.SettlementStatus{
			AskedMs: uint64(r.now.UnixMilli()), ProvenMs: uint64(r.now.UnixMilli()), Release: r.finality.release,
			Chains: []protocol.ChainFinality{{FinalHash: r.state.block(0).hash}},
		})
		r.run(tick)
	}
}

func TestAfterALongStopAChainSealsFewBlocksAndDelaysNoneThatMayHaveBeenUsed(t *testing.T) {
	const day = 24 * time.Hour
	for _, closed := range []promise.BlockNumber{0, 1000} {
		r := newReadyRig(t)
		r.finality.release = genesis.Release2
		r.legs(3, 0, alice.pay(0))
		r.resumeAfter(day, closed)

		used := max(closed, protocol.LastPromisable(r.genesis, 0, 0))
		if b := r.state.block(used); b.Header.DelayMs != 0 || len(r.state.block(3).Hashes) != 1 {
			t.Errorf("block %d has a delay of %d ms, or the leg is lost", used, b.Header.DelayMs)
		}
		head := r.state.head()
		age := r.now.Sub(time.Unix(int64(head.Header.Time(r.genesis, 0)), 0))
		if r.sealed() > used+150 || age < 0 || age > slot {
			t.Errorf("the last block is %d, and %v old", r.sealed(), age)
		}
		restored, err := r.restore(nil)
		if err != nil || restored.head().hash != head.hash || restored.genesis.BlockAt(0, r.now.UnixMilli()) != r.sealed() {
			t.Errorf("a restart does not go on from the same block at the same time: %v", err)
		}
	}
}

func TestAStopOfFewSlotsMovesNoSeal(t *testing.T) {
	r := newReadyRig(t)
	r.finality.release = genesis.Release2
	r.resumeAfter(45*time.Minute, 0)
	if r.sealed() != r.genesis.BlockAt(0, r.now.UnixMilli()) || r.state.head().Header.DelayMs != 0 {
		t.Errorf("the last block is %+v", r.state.head().Header)
	}
}

func TestAChainSealsOnlySoFarWhileSettlementTakesNothing(t *testing.T) {
	for release, want := range map[genesis.Release]promise.BlockNumber{genesis.Release1: 1800, genesis.Release2: 1519} {
		r := newReadyRig(t)
		r.finality.release = release
		for range 20 {
			r.resumeAfter(3*time.Minute-50*tick, 0)
		}
		if r.sealed() != want || r.state.head().Header.DelayMs != 0 {
			t.Errorf("release %d: the last block is %+v, want %d", release, r.state.head().Header, want)
		}
	}
}

func TestASuccessorFromAnOldBackupSealsFewBlocksBeforeItsFirstPromise(t *testing.T) {
	g := genesis.Default(genesisTime)
	g.Succession = &genesis.Succession{
		Heads:        make([]genesis.Head, len(g.Chains)),
		Predecessors: []genesis.Predecessor{{EndMs: genesisTime.Add(24 * time.Hour).UnixMilli()}},
	}
	knownbug.Expect(t, 1883, func() error {
		if closed := protocol.LastOldBlock(g, 0); closed >= protocol.LastOpenable(g, 0, maxBacklogBlocks) {
			return fmt.Errorf("the chain opens only once it is near block %d", closed)
		}
		return nil
	})
}
