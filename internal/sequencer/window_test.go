package sequencer

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
)

func TestNoBlockIsOpenBeforeTheGenesisTime(t *testing.T) {
	r := newRig(t)
	r.network.Genesis.TimeMs = r.now.Add(time.Second).UnixMilli()
	r.answerPings()
	r.expectWindow(t, "before the genesis time", false, false)
	r.run(time.Second)
	r.answerPings()
	r.expectWindow(t, "at the genesis time", true, true)
}

func TestASmallSilenceLimitDoesNotStopProposals(t *testing.T) {
	r := newRig(t)
	r.network.Tuning.SilenceLimit = 2 * time.Millisecond
	r.submit("a", 1, 1, 0, 1)
	r.run(time.Second)
	if len(r.host.answered) != 1 {
		t.Fatal("the frame was not answered")
	}
}

func TestNoChainIsAcceptingWhileTheLogStalls(t *testing.T) {
	r := newRig(t)
	r.Receive(r.now, "settlement", &protocol.SettlementStatus{
		AskedMs: uint64(r.now.UnixMilli()),
		Height:  1,
		Escrow:  genesis.Ether(1),
		Chains:  make([]protocol.ChainFinality, len(r.chains.links)),
	})
	r.run(time.Second)
	r.submit("a", 1, 1, 0, 1)
	for range 2 * maxExtraMargin / heartbeatInterval {
		r.now = r.now.Add(heartbeatInterval)
		r.Tick(r.now)
		r.answerPings()
		r.Flush(r.now) // The disk finishes no write.
	}
	if !r.Serving() || r.chainHealth(0).Accepting {
		t.Fatal("the chain is accepting during the stall, or the leader has stepped down")
	}
	r.run(time.Second)
	r.answerPings()
	if !r.chainHealth(0).Accepting {
		t.Fatal("the chain is not accepting after the stall")
	}
}

func TestAWindowSaysNothingOfTheBlocksThatTheChainHasForgotten(t *testing.T) {
	r := newRig(t)
	r.answerPings()
	r.chains.links[0].nodes[0].lastPong.Forgotten = 7
	if after := r.windows.blockWindow(0, 0).HeldAfter; after != 7 {
		t.Fatalf("the blocks after %d count as unacknowledged, though the chain reports only on those after 7", after)
	}
}

func TestNoBlockIsOpenWhileAChainHasSealedAheadOfItsClock(t *testing.T) {
	const step = 70 * time.Second
	r := newRig(t)
	sealed := r.network.Genesis.BlockAt(0, r.now.Add(step).UnixMilli())
	answer := func() {
		r.Receive(r.now, "ferrow", &protocol.Pong{
			ID: r.chains.links[0].nodes[0].nextPing - 1, ChainMs: uint64(r.now.UnixMilli()), Sealed: sealed,
		})
	}
	answer()
	r.expectWindow(t, "after the chain's clock was set back", false, false)
	r.run(step)
	r.settlement.status.Chains[0].Final = sealed
	answer()
	r.expectWindow(t, "once the clock has reached the sealed blocks", true, true)
}

// The chain's clock is ahead for one ping. The chain seals nothing, but the book closes its blocks for good.
func TestNoBlockIsOpenWhileTheBookHasClosedBlocksAheadOfTheChainsClock(t *testing.T) {
	r := newRig(t)
	r.Receive(r.now, "ferrow", &protocol.Pong{
		ID: r.chains.links[0].nodes[0].nextPing - 1, ChainMs: uint64(r.now.Add(10 * time.Second).UnixMilli()),
	})
	r.submit("a", 1, 1, 0, 1)
	r.run(4 * heartbeatInterval)
	r.answerPings()
	r.expectWindow(t, "after the chain's clock was set back", false, false)
	r.run(8 * time.Second)
	r.answerPings()
	r.expectWindow(t, "once the clock has reached the closed blocks", true, false) // No block is final in this rig.
}

// The chain has forgotten the block by the end of the stall, and the book has not learned that it is final.
func TestALegThatMissedItsBlockStopsItsSenderAfterAStallOfAnyLength(t *testing.T) {
	for included, want := range []refusal.Reason{refusal.SenderRecovering, refusal.None} {
		c := newCluster(t)
		block := c.propose()
		c.run(50 * time.Millisecond)
		c.stalled = true
		c.propose()
		c.heldLegs = nil
		c.loses = func(sent envelope) bool {
			switch m := sent.message.(type) {
			case *protocol.Pong:
				m.Sealed = c.network.Genesis.BlockAt(0, c.now.UnixMilli())
				m.Forgotten = max(m.Sealed, 8) - 8
			case *protocol.SettlementStatus:
				m.Accepted = 1
				m.Height = uint64(c.now.UnixMilli()-c.network.Genesis.TimeMs) / 1000
				m.Chains[0].Final = c.network.Genesis.BlockAt(0, c.now.UnixMilli())
				if m.Chains[0].Final >= block && included > 0 {
					m.Chains[0].Inclusions = []protocol.Inclusion{{Block: block, End: 1}}
				}
			}
			return false
		}
		c.run(24 * time.Second)
		c.stalled = false
		c.run(time.Second)
		reply := c.parts[len(c.parts)-1]
		if got := reply.Decisions.List[0].Refusal; reply.Submit.Frame != 1 || got != want {
			t.Errorf("with %d legs in the block, frame %d got %v, want %v", included, reply.Submit.Frame, got, want)
		}
	}
}

func TestALateLegWhoseBlockWaitsForItDoesNotStopItsSender(t *testing.T) {
	c := newCluster(t)
	c.loses = func(sent envelope) bool {
		switch sent.message.(type) {
		case *protocol.Pong, *protocol.LegsAck:
			return true
		}
		return false
	}
	c.propose()
	c.run(3 * time.Second)
	c.loses = func(envelope) bool { return false }
	c.run(200 * time.Millisecond)
	c.propose()
	c.run(200 * time.Millisecond)
	reply := c.parts[len(c.parts)-1]
	if got := reply.Decisions.List[0].Refusal; reply.Submit.Frame != 1 || got != refusal.None {
		t.Errorf("frame %d got %v", reply.Submit.Frame, got)
	}
}

func TestHeldRequestsAreNotPromisedAgainstEscrowThatLeftDuringAStall(t *testing.T) {
	c := newCluster(t)
	c.stalled = true
	c.propose()
	c.loses = func(sent envelope) bool {
		if m, isStatus := sent.message.(*protocol.SettlementStatus); isStatus {
			m.Height = uint64(c.now.UnixMilli()-c.network.Genesis.TimeMs) / 1000
			m.Chains[0].Final = c.network.Genesis.BlockAt(0, c.now.UnixMilli())
			m.Escrow.Clear()
		}
		return false
	}
	c.run(24 * time.Second)
	c.stalled = false
	c.run(time.Second)
	if got := c.parts[0].Decisions.List[0].Refusal; got != refusal.Unavailable {
		t.Errorf("with an empty escrow, the held request got the refusal %q", got)
	}
}

func TestADeadlineAllowsForTheTimeThatAStatusWasOnItsWay(t *testing.T) {
	c := newCluster(t)
	c.loses = func(sent envelope) bool {
		_, isStatus := sent.message.(*protocol.SettlementStatus)
		return isStatus
	}
	c.run(11 * time.Second)
	asker := c.leader()
	before := asker.windows.blockWindow(0, 0).SealHeight
	late := *asker.settlement.status
	late.Height++
	late.AskedMs = uint64(asker.settlement.statusAt.Add(time.Second).UnixMilli())
	asker.Receive(c.now, "settlement", &late)
	c.step()
	for _, r := range c.replicas {
		if got := r.windows.blockWindow(0, 0).SealHeight; got+1 < before || got > before+1 {
			t.Errorf("%s expects the seal at height %d, want about %d", r.name, got, before)
		}
	}
}

func TestAChainWhoseBlocksWaitForTheLogStaysHealthy(t *testing.T) {
	c := newCluster(t)
	leader := c.leader()
	c.loses = func(sent envelope) bool {
		if status, isStatus := sent.message.(*protocol.SettlementStatus); isStatus {
			status.Chains[0].Final = min(c.network.Genesis.BlockAt(0, c.now.UnixMilli()), leader.keeper.book.FirstOpen(0)-1)
		}
		return false
	}
	c.stalled = true
	c.propose()
	c.run(6 * time.Second)
	if window := leader.windows.blockWindow(0, 0); !window.Healthy {
		t.Errorf("the block window is %+v", window)
	}
}
