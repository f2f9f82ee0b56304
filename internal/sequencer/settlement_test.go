package sequencer

import (
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/internal/sequencer/chains"
	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
	"github.com/keelhaul/keelhaul/promise"
)

func TestAFollowerWhoseBookDiffersFromTheLeadersStops(t *testing.T) {
	c := newCluster(t)
	follower := c.replicas[0]
	if follower == c.leader() {
		follower = c.replicas[1]
	}
	follower.Book().ClockMs++
	c.propose()
	c.run(100 * time.Millisecond)
	for _, r := range c.replicas {
		if stopped := r.failure != nil; stopped != (r == follower) {
			t.Errorf("%s has stopped: %t", r.name, stopped)
		}
	}
	if _, save := follower.Checkpoint(); save != nil {
		t.Error("the follower would write its wrong book to a checkpoint while it stops")
	}
	for _, r := range c.replicas {
		c.outputs = nil
		r.Receive(c.now, "ferrow", &protocol.PullLegs{})
		r.streams.StreamBacklogs()
		if streams := len(c.outputs) > 0; streams == (r == follower) {
			t.Errorf("%s streams its legs: %t", r.name, streams)
		}
	}
}

func TestImpossibleVoidPositionsDoNotReachTheBook(t *testing.T) {
	for _, voids := range [][]promise.Position{{2}, {1 << 20}, {1, 0}, {0, 0}} {
		c := newCluster(t)
		c.propose()
		c.run(10 * time.Millisecond)
		block := c.propose()
		c.run(100 * time.Millisecond)
		status := &protocol.SettlementStatus{
			AskedMs: uint64(c.now.UnixMilli()),
			Height:  2,
			Escrow:  genesis.Ether(100),
			Chains:  make([]protocol.ChainFinality, len(c.network.Genesis.Chains)),
		}
		status.Chains[0].Final = block
		status.Chains[0].Inclusions = []protocol.Inclusion{{Block: block, End: 2, Voids: voids}}
		c.leader().Receive(c.now, "settlement", status)
		c.run(100 * time.Millisecond)
		if height := c.leader().book.Height(); height != 1 {
			t.Errorf("the book took a status with the void positions %v of 2", voids)
		}
	}
}

// An override skips the blocks that LastOpenable allows, so no window may open later, however long the status stays.
func TestNoTuningOpensABlockBeyondLastOpenable(t *testing.T) {
	for _, cutoff := range []time.Duration{320 * time.Millisecond, 3 * time.Second} {
		r := newRig(t)
		r.network.Tuning.Cutoff = cutoff
		var first promise.BlockNumber
		for range 2 * r.settlement.HalfGrace() / timing.HeartbeatInterval {
			r.run(timing.HeartbeatInterval)
			r.answerPings()
			for margin := time.Duration(0); margin <= chains.MaxExtraMargin; margin += 100 * time.Millisecond {
				first = max(first, r.windows.BlockWindow(r.now, 0, margin).First)
			}
		}
		if last := r.settlement.LastOpenable(0); first > last || first < last-2 {
			t.Errorf("a cut-off of %v opens block %d, and the limit is %d", cutoff, first, last)
		}
	}
}

// The chain's clock was far ahead for one entry, which the book has yet to decide.
func TestNoWindowOpensBehindAnUndecidedEntryThatClosedFarBlocks(t *testing.T) {
	r := newRig(t)
	r.run(timing.HeartbeatInterval)
	r.answerPings()
	entry := r.leadership.proposer.NewEntry(r.now)
	if entry.Windows[0].First == 0 {
		t.Fatal("the chain is closed")
	}
	entry.Windows[0] = admission.BlockWindow{Due: 1000}
	r.leadership.proposer.ProposeEntry(r.now, entry)
	if window := r.window(0); window.First != 0 {
		t.Errorf("the window %+v would give promises for block 1001", window)
	}
}

func TestTheBooksSeeAWithdrawalThatIsAnnouncedAfterEveryKeyIsRetired(t *testing.T) {
	c := newCluster(t)
	for _, r := range c.replicas {
		r.SignAs(common.Address{1})
	}
	c.run(100 * time.Millisecond)
	announced := *c.replicas[0].settlement.Status()
	announced.Height, announced.Withdrawing = 2, true
	for _, r := range c.replicas {
		r.Receive(c.now, "settlement", &announced)
	}
	c.run(time.Second)
	for _, r := range c.replicas {
		c.inFlight = nil
		r.Receive(c.now, "settlement", &protocol.WantStatements{From: 1, WithEnd: true})
		if end := c.inFlight[0].message.(*protocol.Statements).End; end.Height != 2 || r.Serving() {
			t.Errorf("%s has seen settlement block %d, and serves: %t", r.name, end.Height, r.Serving())
		}
	}
}

// A chain that has lost its disk rebuilds from those accounts.
func TestTheFinalAccountsFollowSettlementAfterEveryKeyIsRetired(t *testing.T) {
	c := newCluster(t)
	block := c.propose()
	c.run(100 * time.Millisecond)
	for _, r := range c.replicas {
		r.SignAs(common.Address{1})
	}
	c.run(100 * time.Millisecond)
	status := *c.replicas[0].settlement.Status()
	status.Height, status.Chains = 2, slices.Clone(status.Chains)
	status.Chains[0].Final, status.Chains[0].Inclusions = block, []protocol.Inclusion{{Block: block, End: 1}}
	for _, r := range c.replicas {
		r.Receive(c.now, "settlement", &status)
	}
	c.run(time.Second)
	for _, r := range c.replicas {
		if final, accounts := r.Book().FinalAccounts(0); final != block || accounts == nil {
			t.Errorf("%s has the accounts of block %d, and block %d is final", r.name, final, block)
		}
	}
}

func TestALeaderDoesNotHandOverToAReplicaWhoseKeyIsNotActive(t *testing.T) {
	c := newCluster(t)
	leader := c.leader()
	follower := c.replicas[(slices.Index(c.replicas, leader)+1)%len(c.replicas)]
	follower.SignAs(common.Address{1})
	c.run(100 * time.Millisecond)
	if err := leader.Replica.HandOver(follower.name, 0); err == nil {
		t.Fatal("the leader hands over to a replica that cannot sign")
	}
}

func TestASequencerWhoseLinkToSettlementsLeaderLagsAsksThroughTheFollowers(t *testing.T) {
	for lag, wantsRelay := range map[time.Duration]bool{time.Millisecond: false, 20 * time.Second: true} {
		c := newCluster(t)
		leader := c.leader()
		status := *leader.settlement.Status()
		status.AskedMs = uint64(c.now.Add(-lag).UnixMilli())
		leader.Receive(c.now, "settlement", &status)
		c.inFlight = nil
		leader.settlement.Ask(leader.now, nil)
		if got := c.inFlight[0].message.(*protocol.WantSettlementStatus).ViaFollowers; got != wantsRelay {
			t.Errorf("after an answer that took %v, it asks through the followers: %t", lag, got)
		}
	}
}
