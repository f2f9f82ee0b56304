package sequencer

import (
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/intake"
	"github.com/keelhaul/keelhaul/internal/sequencer/load"
	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
	"github.com/keelhaul/keelhaul/promise"
)

// A busyCluster is a cluster whose leader shares all the work that it can, and gets a request in every step.
type busyCluster struct {
	*cluster
	tx        ethtx.Tx
	ownChecks int // counts the checks that a leader has run itself
}

func newBusyCluster(t *testing.T, names ...string) *busyCluster {
	c := &busyCluster{cluster: newClusterOf(t, names...)}
	c.tx = c.transfer(0, 0)
	c.network.Tuning.ShareMiBPerSecond = 1e-12
	c.serve(150 * time.Millisecond)
	return c
}

// submit gives the leader a transfer of a new sender, whose check is deferred.
func (c *busyCluster) submit(isFalse bool) {
	tx, leader := c.tx, c.leader()
	copy(tx.From[:], fmt.Sprintf("%8d", c.frames))
	if copy(tx.Hash[:], tx.From[:]); isFalse {
		tx.From = falseSender
	}
	frame := &protocol.Submit{Session: 1, Frame: c.frames, Epoch: promise.Epoch(leader.Replica.Term()), Requests: encodedRequest(tx)}
	check := intake.DeferredCheck(func(check *intake.Check) {
		c.ownChecks++
		check.End(!isFalse)
	})
	leader.Receive(c.now, "gateway", &intake.UncheckedSubmit{Submit: frame, Check: check})
	c.frames++
}

// serve runs the load, and returns the longest time without a reply. It first clears the counts.
func (c *busyCluster) serve(d time.Duration) (gap time.Duration) {
	c.ownChecks = 0
	for end, repliedAt := c.now.Add(d), c.now; c.now.Before(end); {
		replies := len(c.replies)
		c.submit(false)
		c.step()
		if gap = max(gap, c.now.Sub(repliedAt)); len(c.replies) > replies {
			repliedAt = c.now
		}
		c.outputs = nil
	}
	return gap
}

func (c *cluster) named(name string) *replica { return c.replicas[name[0]-'a'] }

var threeAndFive = [][]string{{"a", "b", "c"}, {"a", "b", "c", "d", "e"}}

func TestUnderHeavyLoadFollowersCheck(t *testing.T) {
	for _, names := range threeAndFive {
		c := newBusyCluster(t, names...)
		if gap := c.serve(100 * time.Millisecond); gap > 3*clusterStep || c.ownChecks > 0 {
			t.Errorf("the longest gap is %v, and the leader has checked %d frames", gap, c.ownChecks)
		}

		c.network.Tuning.ShareMiBPerSecond = 1
		*c.leader().load = *load.NewMeter(c.network) // It would otherwise keep its level for seconds.
		if gap := c.serve(50 * time.Millisecond); gap > 5*clusterStep {
			t.Errorf("the end of the sharing left a gap of %v", gap)
		}
	}
}

func TestAFollowerThatFailsAtItsShareDelaysReceiptsOnlyBriefly(t *testing.T) {
	const ms = time.Millisecond
	for _, fault := range []struct {
		name   string
		begin  func(c *busyCluster, victim *replica)
		maxGap time.Duration
	}{
		{"dead", func(c *busyCluster, victim *replica) {
			victim.dead = true
			c.inFlight = append(c.inFlight, envelope{victim.name, c.leader().name, &protocol.Disconnected{}})
		}, 8 * ms},
		{"silent", func(_ *busyCluster, victim *replica) { victim.dead = true }, 30 * ms},
		{"stalled", func(_ *busyCluster, victim *replica) { victim.slow = true }, 8 * ms},
		{"cut off from the chains", func(c *busyCluster, victim *replica) {
			c.loses = func(sent envelope) bool {
				return sent.from == victim.name && c.network.Genesis.ChainByName(sent.to) >= 0
			}
		}, 30 * ms},
	} {
		for _, names := range threeAndFive {
			for place := range len(names) - 1 {
				t.Run(fmt.Sprintf("follower %d of %d is %s", place+1, len(names)-1, fault.name), func(t *testing.T) {
					t.Parallel()
					c := newBusyCluster(t, names...)
					leader := c.leader()
					term := leader.Replica.Term()
					fault.begin(c, c.named(leader.leadership.sharer.Followers()[place]))
					gap := c.serve(350 * ms)
					if t.Log("the longest gap is", gap); gap > fault.maxGap {
						t.Errorf("that is over %v", fault.maxGap)
					}
					if gap := c.serve(50 * ms); gap > 3*clusterStep || !leader.Replica.LeadsIn(term) {
						t.Errorf("later the longest gap is %v, in term %d after %d", gap, c.leader().Replica.Term(), term)
					}
					for _, r := range c.replicas {
						if behind := leader.Replica.Position().Last.Index - r.Replica.Position().Last.Index; !r.dead && !r.slow && behind > 10 {
							t.Errorf("%s lacks %d entries", r.name, behind)
						}
					}
				})
			}
		}
	}
}

func TestNoFollowerVouchesForAFalseFrame(t *testing.T) {
	for turn := range time.Duration(2) {
		c := newBusyCluster(t, threeAndFive[0]...)
		c.serve(turn * clusterStep)
		c.run(timing.HeartbeatInterval)
		honest := promise.Sequence(c.frames)
		c.submit(true)
		if c.run(5 * clusterStep); c.ownChecks > 0 {
			t.Error("the leader has not left the check to a follower")
		}
		c.run(timing.SlowHeartbeatInterval)
		c.expectPromiseCount(honest)
	}
}
