package sequencer

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/sequencer/chains"
	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
	"github.com/keelhaul/keelhaul/promise"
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
		Chains:  make([]protocol.ChainFinality, r.chains.Count()),
	})
	r.run(time.Second)
	r.submit("a", 1, 1, 0, 1)
	for range 2 * chains.MaxExtraMargin / timing.HeartbeatInterval {
		r.now = r.now.Add(timing.HeartbeatInterval)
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
	r.Receive(r.now, "ferrow", &protocol.Pong{ID: r.host.lastPing["ferrow"], ChainMs: uint64(r.now.UnixMilli()), Forgotten: 7})
	if after := r.window(0).HeldAfter; after != 7 {
		t.Fatalf("the blocks after %d count as unacknowledged, though the chain reports only on those after 7", after)
	}
}

func TestNoBlockIsOpenWhileAChainHasSealedAheadOfItsClock(t *testing.T) {
	const step = 70 * time.Second
	r := newRig(t)
	sealed := r.network.Genesis.BlockAt(0, r.now.Add(step).UnixMilli())
	answer := func() {
		r.Receive(r.now, "ferrow", &protocol.Pong{
			ID: r.host.lastPing["ferrow"], ChainMs: uint64(r.now.UnixMilli()), Sealed: sealed,
		})
	}
	answer()
	r.expectWindow(t, "after the chain's clock was set back", false, false)
	r.run(step)
	r.settlement.Status().Chains[0].Final = sealed
	answer()
	r.expectWindow(t, "once the clock has reached the sealed blocks", true, true)
}

// The chain's clock is ahead for one ping. The chain seals nothing, but the book closes its blocks for good.
func TestNoBlockIsOpenWhileTheBookHasClosedBlocksAheadOfTheChainsClock(t *testing.T) {
	r := newRig(t)
	r.Receive(r.now, "ferrow", &protocol.Pong{
		ID: r.host.lastPing["ferrow"], ChainMs: uint64(r.now.Add(10 * time.Second).UnixMilli()),
	})
	r.submit("a", 1, 1, 0, 1)
	r.run(4 * timing.HeartbeatInterval)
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
		reply := c.replies[len(c.replies)-1]
		if got := reply.Decisions.List[0].Refusal; reply.Submit.Frame != 1 || got != want {
			t.Errorf("with %d legs in the block, frame %d got %v, want %v", included, reply.Submit.Frame, got, want)
		}
	}
}

// Guarantees: G13.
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
	reply := c.replies[len(c.replies)-1]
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
	if got := c.replies[0].Decisions.List[0].Refusal; got != refusal.Unavailable {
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
	before := asker.window(0).SealHeight
	late := *asker.settlement.Status()
	late.Height++
	late.AskedMs = uint64(asker.settlement.StatusAt().Add(time.Second).UnixMilli())
	asker.Receive(c.now, "settlement", &late)
	c.step()
	for _, r := range c.replicas {
		if got := r.window(0).SealHeight; got+1 < before || got > before+1 {
			t.Errorf("%s expects the seal at height %d, want about %d", r.name, got, before)
		}
	}
}

// Guarantees: G22.
func TestADeadlineOnAnEVMChainAllowsForTheSealOfAFullBlock(t *testing.T) {
	sealHeight := func(edit func(*genesis.Genesis)) uint64 {
		c := newClusterWith(t, edit, "a", "b", "c")
		return c.leader().window(0).SealHeight
	}
	usual := sealHeight(func(*genesis.Genesis) {})
	for grace, added := range map[uint64]uint64{30: 5, 10: 2} {
		got := sealHeight(func(g *genesis.Genesis) {
			g.Chains[0].UseEVM()
			g.GraceBlocks = grace
		})
		if got != usual+added {
			t.Errorf("with a grace period of %d, the seal is expected at height %d, want %d", grace, got, usual+added)
		}
	}
}

func TestAChainWhoseBlocksWaitForTheLogStaysHealthy(t *testing.T) {
	c := newCluster(t)
	leader := c.leader()
	c.loses = func(sent envelope) bool {
		if status, isStatus := sent.message.(*protocol.SettlementStatus); isStatus {
			status.Chains[0].Final = min(c.network.Genesis.BlockAt(0, c.now.UnixMilli()), leader.book.FirstOpen(0)-1)
		}
		return false
	}
	c.stalled = true
	c.propose()
	c.run(6 * time.Second)
	if window := leader.window(0); !window.Healthy {
		t.Errorf("the block window is %+v", window)
	}
}

// The chain pulls from the follower, and so answers its pings at once, however late the follower's log arrives.
func TestAFollowerThatTrailsCannotMakeAChainLookQuick(t *testing.T) {
	const delayMs = 2
	for _, c := range []struct {
		trails time.Duration
		open   bool
	}{{0, true}, {100 * time.Millisecond, true}, {600 * time.Millisecond, false}} {
		r := newRig(t)
		reached := r.book.NextSequence()
		for range c.trails / timing.HeartbeatInterval {
			r.Book().NextSequence++
			r.run(timing.HeartbeatInterval)
		}
		r.now = r.now.Add(timing.HeartbeatInterval) // The lag counts from the first heartbeat that saw the book move on.
		chainMs := uint64(r.now.UnixMilli())
		r.Receive(r.now, "follower", &protocol.ChainStatusReport{
			Next:   reached,
			Chains: []protocol.ChainStatus{{Known: true, DelayMs: delayMs, ArrivalMs: chainMs + delayMs}},
		})

		want := delayMs + timing.Millis(c.trails)
		if got := r.chains.Status(r.now, 0); got.DelayMs != want || got.ArrivalMs != chainMs+want {
			t.Errorf("%v behind: the delay is %d ms and legs arrive in %d; want %d",
				c.trails, got.DelayMs, got.ArrivalMs-chainMs, want)
		}
		if open := r.window(0).First > 0; open != c.open {
			t.Errorf("%v behind: the chain gets promises: %t", c.trails, open)
		}
	}
}

// Guarantees: G14.
func TestAChainSellsLargePenaltiesOnlyWhileNobodyCanSeeTrouble(t *testing.T) {
	r := newRig(t)
	r.answerPings()
	r.expectWindow(t, "after an answer", true, true)
	r.run(100 * time.Millisecond)
	r.expectWindow(t, "after 100 ms of silence", true, false)

	r.answerPings()
	r.Receive(r.now, "ferrow", &protocol.Disconnected{})
	r.expectWindow(t, "once its connection has closed", false, false)
	r.run(timing.HeartbeatInterval)
	r.Receive(r.now, "follower", &protocol.ChainStatusReport{
		Next:   1,
		Chains: []protocol.ChainStatus{{Known: true, ArrivalMs: uint64(r.now.UnixMilli())}},
	})
	r.expectWindow(t, "once a follower has heard from it since", true, true)

	firstSeal := time.UnixMilli(r.network.Genesis.SealMs(0, 1))
	r.run(firstSeal.Add(2 * time.Second).Sub(r.now))
	r.answerPings()
	r.expectWindow(t, "when a block has waited 2 s for finality", true, true)
	r.run(timing.HeartbeatInterval)
	r.answerPings()
	r.expectWindow(t, "when it has waited longer", true, false)
}

func TestAResetOfTheLeadersLinkAloneClosesNoChain(t *testing.T) {
	r := newRig(t)
	r.answerPings()
	r.Receive(r.now, "follower", &protocol.ChainStatusReport{
		Next:   1,
		Chains: []protocol.ChainStatus{{Known: true, ArrivalMs: uint64(r.now.UnixMilli())}},
	})
	r.expectWindow(t, "before the reset", true, true)
	r.Receive(r.now, "ferrow", &protocol.Disconnected{})
	r.expectWindow(t, "after the reset", true, true)
	r.Receive(r.now, "follower", &protocol.ChainStatusReport{
		Next:   1,
		Chains: []protocol.ChainStatus{{Known: true, ArrivalMs: uint64(r.now.UnixMilli()), Disconnected: true}},
	})
	r.expectWindow(t, "once the follower's connection has closed too", false, false)
}

func TestABurstClosesTheBlockEarlier(t *testing.T) {
	r := newRig(t)
	r.network.Tuning.ChainLegsPerSecond = 1
	r.Receive(r.now, "settlement", &protocol.SettlementStatus{
		AskedMs: uint64(r.now.UnixMilli()),
		Height:  1,
		Escrow:  genesis.Ether(1),
		Chains:  make([]protocol.ChainFinality, r.chains.Count()),
	})
	r.answerPings()
	open := r.window(0).First

	var frame []byte
	for nonce := range uint64(2) {
		tx := transferOn(t, r.network, 0, nonce)
		frame = protocol.AppendRequest(frame, &protocol.Request{Txs: []ethtx.Tx{tx}, MaxBlocksAhead: 1})
	}
	r.Receive(r.now, "a", &protocol.Submit{
		Incarnation: 1,
		Session:     1,
		Epoch:       promise.Epoch(r.Replica.Term()),
		Requests:    frame,
	})
	r.run(2 * timing.HeartbeatInterval)
	if window := r.window(0); window.First != open+1 || window.Healthy {
		t.Fatalf("with a slot's work unacknowledged, the block window is %+v; block %d was open", window, open)
	}
	r.answerPings(protocol.Cursor{Block: open, Next: 2})
	if window := r.window(0); window.First != open || !window.Healthy {
		t.Fatalf("with every leg acknowledged, the block window is %+v; block %d was open", window, open)
	}
}

func TestNothingIsSoldWhileSettlementMakesBlocksWithoutTheStatements(t *testing.T) {
	r := newRig(t)
	var height uint64
	endBlocks := func(count uint64, accepted promise.Sequence) {
		for range count {
			height++
			r.Receive(r.now, "settlement", &protocol.SettlementStatus{
				AskedMs: uint64(r.now.UnixMilli()),
				Height:  height, Accepted: accepted,
				Escrow: genesis.Ether(1), Chains: make([]protocol.ChainFinality, r.chains.Count()),
			})
		}
		r.answerPings()
	}
	grace := r.network.Genesis.GraceBlocks
	endBlocks(grace, 0)
	tx := transferOn(t, r.network, 0, 0)
	frame := protocol.AppendRequest(nil, &protocol.Request{Txs: []ethtx.Tx{tx}, MaxBlocksAhead: 1})
	r.Receive(r.now, "a", &protocol.Submit{Incarnation: 1, Session: 1, Epoch: r.service.epoch, Requests: frame})
	r.run(4 * timing.HeartbeatInterval)

	for _, step := range []struct {
		blocks    uint64
		accepted  promise.Sequence
		accepting bool
	}{{grace / 2, 0, true}, {2, 0, false}, {1, 1, true}, {grace, 1, true}} {
		endBlocks(step.blocks, step.accepted)
		if got := r.openSlot(0).Accepting; got != step.accepting {
			t.Fatalf("at height %d, with %d statements accepted, requests are taken: %t", height, step.accepted, got)
		}
	}
}

func TestASlotSaysWhenACutOffThatJumpedClosedItsBlock(t *testing.T) {
	r := newRig(t)
	r.answerPings()
	if slot := r.openSlot(0); slot.OpenSinceMs > slot.TimeMs {
		t.Fatalf("the block opens in the future: %+v", slot)
	}
	r.run(10 * time.Millisecond)
	jumpedMs := uint64(r.now.UnixMilli())
	// With that commit margin, blocks close a slot earlier.
	if got := r.windows.OpenSlot(r.now, 0, chains.MaxExtraMargin, false).OpenSinceMs; got != jumpedMs {
		t.Errorf("the block is open since %d, want %d", got, jumpedMs)
	}
}

func TestASlotTellsHowFarItsChainsClockIsAhead(t *testing.T) {
	c := newCluster(t)
	c.loses = func(sent envelope) bool {
		if pong, isPong := sent.message.(*protocol.Pong); isPong && sent.from == "ferrow" {
			pong.ChainMs += 500
		}
		return false
	}
	c.run(200 * time.Millisecond)
	if fast, right := c.leader().openSlot(0).ChainLeadMs, c.leader().openSlot(1).ChainLeadMs; fast < 490 || fast > 510 || right != 0 {
		t.Errorf("a chain that is 500 ms ahead has a lead of %d, and one that is right %d", fast, right)
	}
}
