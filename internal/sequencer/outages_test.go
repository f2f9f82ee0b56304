package sequencer

import (
	"errors"
	"testing"
	"time"

	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

// Guarantees: G52.
func TestAChainWithASuretySellsNothingThatAnOutageWouldExcuse(t *testing.T) {
	r := newRig(t)
	// hear gives the leader the status of a later block, and lets some time pass.
	hear := func(blocks, unheard uint64, surety *uint256.Int, then time.Duration) {
		status := *r.settlement.Status()
		status.Height, status.Unheard, status.AskedMs = status.Height+blocks, unheard, uint64(r.now.UnixMilli())
		status.Chains = make([]protocol.ChainFinality, len(status.Chains))
		status.Chains[0].Surety = surety
		r.Receive(r.now, "settlement", &status)
		for range then / timing.HeartbeatInterval {
			r.run(timing.HeartbeatInterval)
			r.answerPings()
		}
	}
	wantOpen := func(when string, want bool) {
		t.Helper()
		if isOpen := r.window(0).First > 0; isOpen != want {
			t.Errorf("%s, the chain is open: %t", when, isOpen)
		}
	}
	const soon = 100 * time.Millisecond
	surety := uint256.NewInt(1e18)
	hear(1, 1, nil, 3*time.Second)
	wantOpen("in a cut, without a surety", true)
	hear(1, 1, surety, 700*time.Millisecond)
	knownbug.Expect(t, 4261, func() error {
		if r.window(0).First > 0 {
			return errors.New("700 ms into a cut, which no block shows yet, the chain sells what the outage will excuse")
		}
		return nil
	})
	hear(1, 1, surety, 850*time.Millisecond)
	wantOpen("in a cut that the record is about to show", false)
	hear(6, 7, surety, soon)
	wantOpen("before a block has ended the outage", false)
	hear(1, 1, surety, soon)
	wantOpen("after that block", true)

	hear(6, 0, surety, soon)
	hear(1, 0, surety, soon)
	wantOpen("just after a silence, beside members of release 6", false)
	hear(1, 0, surety, soon)
	wantOpen("two blocks after it", true)
}

// Guarantees: G28.
func TestAFailoverOfSettlementClosesNoChain(t *testing.T) {
	for answering, isOpen := range map[int]bool{1: false, 2: true} {
		r, members := newRig(t), []string{"lost", "second", "third"}
		status := *r.settlement.Status()
		status.Height, status.Unheard, status.AskedMs = status.Height+1, 1, uint64(r.now.UnixMilli())
		status.Chains, status.Members = make([]protocol.ChainFinality, len(status.Chains)), &protocol.ReplicaList{Voters: members}
		status.Chains[0].Surety = uint256.NewInt(1e18)
		r.Receive(r.now, members[0], &status)
		for range 5 * time.Second / timing.HeartbeatInterval {
			r.run(timing.HeartbeatInterval)
			r.answerPings()
			for _, member := range members[1:][:answering] {
				r.Receive(r.now, member, &protocol.NoStatus{AskedMs: uint64(r.now.UnixMilli())})
			}
		}
		if window := r.window(0); (window.First > 0) != isOpen {
			t.Errorf("while %d of 3 members answer, the window is %+v", answering, window)
		}
	}
}

// Guarantees: G20, G52.
func TestALeaderThatIsCutOffAloneClosesNoChain(t *testing.T) {
	for _, isAlone := range []bool{true, false} {
		c := newCluster(t)
		leader, start, isCut := c.leader(), c.now, false
		c.loses = func(sent envelope) bool {
			if status, isStatus := sent.message.(*protocol.SettlementStatus); isStatus {
				status.Height, status.Unheard = 2+uint64(c.now.Sub(start)/time.Second), 1
			}
			return isCut && sent.to == "settlement" && (!isAlone || sent.from == leader.name)
		}
		c.run(2300 * time.Millisecond)
		hasClosed := false
		for isCut = true; c.now.Sub(start) < 5*time.Second; c.step() {
			hasClosed = hasClosed || leader.settlement.MayBeInOutage(c.now)
		}
		if hasClosed == isAlone {
			t.Errorf("the leader is cut off alone: %t, and has closed the chains with a surety: %t", isAlone, hasClosed)
		}
	}
}

// Guarantees: G30.
func TestAReplicaThatCatchesUpTakesThatForNoOutage(t *testing.T) {
	c := newCluster(t)
	follower := c.follower()
	status := *follower.settlement.Status()
	status.Height, status.AskedMs = status.Height+9, uint64(c.now.UnixMilli())
	follower.Receive(c.now, "settlement", &status)
	if follower.window(0); follower.settlement.MayBeInOutage(c.now) {
		t.Error("a follower whose book is behind would close the chains with a surety once it leads")
	}
}

// Members of release 6 do not answer while they elect a leader.
func TestASuretyClosesNoChainInAFailoverOfMembersOfRelease6(t *testing.T) {
	isOpenWith := func(surety *uint256.Int) bool {
		r := newRig(t)
		status := *r.settlement.Status()
		status.Height, status.AskedMs = status.Height+1, uint64(r.now.UnixMilli())
		status.Chains, status.Members = make([]protocol.ChainFinality, len(status.Chains)), &protocol.ReplicaList{Voters: []string{"a", "b", "c"}}
		status.Chains[0].Surety = surety
		r.Receive(r.now, "a", &status)
		for range 2 * time.Second / timing.HeartbeatInterval {
			r.run(timing.HeartbeatInterval)
			r.answerPings()
		}
		return r.window(0).First > 0
	}
	if !isOpenWith(nil) {
		t.Fatal("a chain without a surety has closed")
	}
	knownbug.Expect(t, 4303, func() error {
		if !isOpenWith(uint256.NewInt(1e18)) {
			return errors.New("after 2 s without the members, a chain with a surety gets no promise")
		}
		return nil
	})
}
