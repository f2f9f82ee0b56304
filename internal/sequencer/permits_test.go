package sequencer

import (
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// followers returns the living replicas that do not lead.
func (c *cluster) followers() []*replica {
	return slices.DeleteFunc(slices.Clone(c.replicas), func(r *replica) bool { return r.dead || r.leadership != nil })
}

func TestAnEntryIsDecidedInTheStepThatCommitsIt(t *testing.T) {
	for _, names := range [][]string{{"a", "b", "c"}, {"a", "b", "c", "d", "e"}} {
		for _, leaderIsSlow := range []bool{false, true} {
			c := newClusterOf(t, names...)
			leader := c.leader()
			leader.slow = leaderIsSlow
			for range 20 {
				c.propose()
				c.step()
				if applied := leader.Replica.Position().Applied; leader.book.Decided() != applied {
					t.Fatalf("%d replicas: %v is committed, and %v is decided", len(names), applied, leader.book.Decided())
				}
			}
			if leader.book.NextSequence() < 10 {
				t.Errorf("the next promise is %d", leader.book.NextSequence())
			}
		}
	}
}

// In each case a follower has, or could have, given an early permit for an entry that nobody decides in time.
//
// Guarantees: G19.
func TestAnEarlyPermitDoesNotOutlastAStall(t *testing.T) {
	for name, play := range map[string]func(c *cluster, leader, quick, other *replica){
		"one follower's disk goes on": func(c *cluster, leader, _, other *replica) {
			leader.slow, other.slow = true, true
			c.propose()
			c.run(10 * clusterStep)
		},
		"the entry waits in a paused follower's socket": func(c *cluster, leader, quick, other *replica) {
			var waiting []envelope
			quick.dead = true
			c.loses = func(sent envelope) bool {
				if sent.from == leader.name && sent.to == quick.name {
					waiting = append(waiting, sent)
				}
				return sent.from == leader.name
			}
			c.propose()
			c.run(2 * clusterStep)
			c.kill(leader)
			c.run(time.Second)
			quick.dead, c.loses = false, nil
			c.inFlight = append(c.inFlight, waiting...)
			c.run(3 * clusterStep)
		},
		"a quick write follows a slow one": func(c *cluster, _, _, _ *replica) {
			c.loses = func(sent envelope) bool { return isA[*protocol.Raft](sent) && sent.to == c.leader().name }
			c.stalled = true
			c.propose()
			c.run(30 * time.Millisecond)
			c.stalled = false
			c.propose()
			c.run(4 * clusterStep)
			c.loses = nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			leader, followers := c.leader(), c.followers()
			open := leader.window(0).First
			play(c, leader, followers[0], followers[1])
			c.kill(leader)
			c.stalled = true
			c.runUntil(c.seal(open).Add(100 * time.Millisecond))
			c.stalled, followers[1].slow = false, false
			c.run(time.Second)
			if placed := c.leader().book.CommitCursor(0); placed.Block != open+1 || uint64(placed.Next) != c.frames {
				t.Errorf("the book ends at %+v, and block %d was due in the stall", placed, open)
			}
		})
	}
}

func TestAnEarlyPermitBindsUntilItsOwnLeaderGivesItBack(t *testing.T) {
	c := newCluster(t)
	leader := c.leader()
	c.loses = isA[*protocol.WantPermit]
	open := c.propose()
	c.killAfterDecision()
	c.loses, c.stalled = nil, true
	c.runUntil(c.seal(open).Add(100 * time.Millisecond))
	c.stalled = false
	c.run(time.Second)
	if got, want := c.leader().book.CommitCursor(0), leader.book.CommitCursor(0); got != want {
		t.Errorf("the successor's book ends at %+v, and the dead leader's at %+v", got, want)
	}
}
