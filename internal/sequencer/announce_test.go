package sequencer

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/load"
	"github.com/keelhaul/keelhaul/internal/sequencer/order"
	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
)

// The leader decides one large entry in each Flush, so heartbeats fall between the entries that it has placed anew.
func TestAFollowerThatLacksTheNewBlockWindowsDecidesNoLateEntry(t *testing.T) {
	c := newCluster(t)
	c.padding = order.DecidedBytesPerFlush
	leader := c.leader()
	follower := c.replicas[0]
	if follower == leader {
		follower = c.replicas[1]
	}
	c.stalled = true
	open := c.propose()
	for range load.MinWindowEntries / 2 {
		c.run(10 * time.Millisecond)
		c.propose()
	}
	c.runUntil(c.seal(open).Add(100 * time.Millisecond))

	c.stalled = false
	c.decisionTime = timing.HeartbeatInterval
	c.loses = func(sent envelope) bool {
		_, isDecided := sent.message.(*protocol.Decided)
		holdsLateEntries := follower.book.Undecided()-follower.Replica.Position().Pending > 1
		return sent.to == follower.name && holdsLateEntries && !isDecided
	}
	c.run(recoveryTime)
	if leader.counters.placedAnew == 0 || leader.book.NextSequence() == 1 {
		t.Fatal("the leader has not placed the entries anew and decided them")
	}
	if follower.failure != nil || follower.book.CommitCursor(0).Block == open {
		t.Errorf("the follower has legs up to %+v, and stopped with %v", follower.book.CommitCursor(0), follower.failure)
	}
}
