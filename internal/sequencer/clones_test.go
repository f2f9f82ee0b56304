package sequencer

import (
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

func TestAProcessCountsNoMoreOnceAnotherHasItsName(t *testing.T) {
	c := newCluster(t)
	followers := slices.DeleteFunc(slices.Clone(c.replicas), func(r *replica) bool { return r.Serving() })
	cloned, earlier := followers[0], *followers[0]
	cloned.log = slices.Clone(cloned.log)
	c.start(cloned)
	if c.run(time.Second); !cloned.Replica.CaughtUp() {
		t.Fatal("the second process is not trusted")
	}
	*cloned, followers[1].dead = earlier, true
	c.loses = func(e envelope) bool {
		m, isRaft := e.message.(*protocol.Raft)
		return isRaft && e.from == cloned.name && m.Incarnation != cloned.Replica.Trust().Incarnation
	}
	if c.run(2 * time.Second); cloned.failure == nil {
		t.Error("the earlier process has not stopped")
	}
	if !slices.ContainsFunc(c.replicas, func(r *replica) bool { return r.Serving() }) {
		return
	}
	c.propose()
	if c.run(time.Second); len(c.promisedBlocks()) > 0 {
		t.Error("the earlier process has made a majority for a promise")
	}
}

func TestAnOldMachineThatNamesNoHolderDoesNotStopItsSuccessor(t *testing.T) {
	c := newCluster(t)
	leader := c.leader()
	moved := c.replicas[(slices.Index(c.replicas, leader)+1)%len(c.replicas)]
	leader.Receive(c.now, moved.name, &protocol.Raft{LogID: leader.Replica.LogID, Incarnation: 11, Suspect: true})
	leader.Flush(c.now)
	if c.run(time.Second); moved.failure != nil {
		t.Error(moved.failure)
	}
}
