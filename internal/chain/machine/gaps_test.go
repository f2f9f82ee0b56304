package machine

import (
	"fmt"
	"testing"
	"time"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
	"github.com/keelhaul/keelhaul/promise"
)

// resumeAfter lets the chain go on after a pause, with sequencers that have closed the blocks up to closed.
func (r *rig) resumeAfter(pause time.Duration, closed promise.BlockNumber) {
	r.Now = r.Now.Add(pause - listeningTime)
	for range listeningTime/Tick + 50 {
		for _, name := range []string{"a", "b", "c"} {
			r.deliver(name, &protocol.Ping{SentMs: uint64(r.Now.UnixMilli()), Closed: max(closed, r.LastClosed())})
		}
		r.deliver("l1", &protocol.SettlementStatus{
			AskedMs: uint64(r.Now.UnixMilli()), ProvenMs: uint64(r.Now.UnixMilli()), Release: r.finality.release,
			Chains: []protocol.ChainFinality{{FinalHash: r.state.Block(0).Hash}},
		})
		r.Run(Tick)
	}
}

func TestAfterALongStopAChainSealsFewBlocksAndDelaysNoneThatMayHaveBeenUsed(t *testing.T) {
	const day = 24 * time.Hour
	for _, closed := range []promise.BlockNumber{0, 1000} {
		r := newReadyRig(t)
		r.finality.release = genesis.Release2
		r.Legs(3, 0, Alice.Pay(0))
		r.resumeAfter(day, closed)

		used := max(closed, protocol.LastPromisable(r.Genesis, 0, 0))
		if b := r.state.Block(used); b.Header.DelayMs != 0 || len(r.state.Block(3).Hashes) != 1 {
			t.Errorf("block %d has a delay of %d ms, or the leg is lost", used, b.Header.DelayMs)
		}
		head := r.state.Head()
		age := r.Now.Sub(time.Unix(int64(head.Header.Time(r.Genesis, 0)), 0))
		if r.sealed() > used+150 || age < 0 || age > Slot {
			t.Errorf("the last block is %d, and %v old", r.sealed(), age)
		}
		restored, err := r.restore(nil)
		if err != nil || restored.Head().Hash != head.Hash || restored.genesis.BlockAt(0, r.Now.UnixMilli()) != r.sealed() {
			t.Errorf("a restart does not go on from the same block at the same time: %v", err)
		}
	}
}

func TestAStopOfFewSlotsMovesNoSeal(t *testing.T) {
	r := newReadyRig(t)
	r.finality.release = genesis.Release2
	r.resumeAfter(45*time.Minute, 0)
	if r.sealed() != r.Genesis.BlockAt(0, r.Now.UnixMilli()) || r.state.Head().Header.DelayMs != 0 {
		t.Errorf("the last block is %+v", r.state.Head().Header)
	}
}

func TestAChainSealsOnlySoFarWhileSettlementTakesNothing(t *testing.T) {
	for release, want := range map[genesis.Release]promise.BlockNumber{genesis.Release1: 1800, genesis.Release2: 1519} {
		r := newReadyRig(t)
		r.finality.release = release
		for range 20 {
			r.resumeAfter(3*time.Minute-50*Tick, 0)
		}
		if r.sealed() != want || r.state.Head().Header.DelayMs != 0 {
			t.Errorf("release %d: the last block is %+v, want %d", release, r.state.Head().Header, want)
		}
	}
}

func TestASuccessorFromAnOldBackupSealsFewBlocksBeforeItsFirstPromise(t *testing.T) {
	g := genesis.Default(GenesisTime)
	g.Succession = &genesis.Succession{
		Heads:        make([]genesis.Head, len(g.Chains)),
		Predecessors: []genesis.Predecessor{{EndMs: GenesisTime.Add(24 * time.Hour).UnixMilli()}},
	}
	knownbug.Expect(t, 1883, func() error {
		if closed := protocol.LastOldBlock(g, 0); closed >= protocol.LastOpenable(g, 0, maxBacklogBlocks) {
			return fmt.Errorf("the chain opens only once it is near block %d", closed)
		}
		return nil
	})
}
