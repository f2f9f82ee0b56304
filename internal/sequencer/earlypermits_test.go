package sequencer

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

func TestAQuickCommitNeedsNoRoundTripForItsPermit(t *testing.T) {
	c := newCluster(t)
	c.loses = func(sent envelope) bool {
		switch sent.message.(type) {
		case *protocol.WantPermit, *protocol.Decided:
			return true
		}
		return false
	}
	leader, open := c.leader(), c.propose()
	c.run(4 * clusterStep)
	if leader.keeper.book.NextSequence != 2 {
		t.Fatal("the entry is not decided")
	}

	// The successor must keep that block, although a later round has cancelled all other early permits.
	leader.leadership.permits.early.wanted++
	leader.leadership.permits.giveBackEarly()
	leader.dead, c.stalled, c.loses = true, true, nil
	c.runUntil(c.seal(open + 1))
	c.stalled = false
	c.run(time.Second)
	c.expectLegsIn(open)
}

func TestAnEarlyPermitDoesNotOutlastAStall(t *testing.T) {
	for name, stall := range map[string]func(*cluster){
		"the followers fsync, and the leader hears nothing": func(c *cluster) {
			leader := c.leader()
			c.loses = func(sent envelope) bool { return sent.to == leader.name }
			c.run(earlyPermitLife + 2*clusterStep)
		},
		"the leader dies before any fsync": func(*cluster) {},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			leader, open := c.leader(), c.propose()
			stall(c)
			leader.dead, c.stalled = true, true
			c.runUntil(c.seal(open + 1))
			c.stalled = false
			c.run(time.Second)
			if end := c.leader().keeper.book.CommitCursor(0); end.Block <= open+1 {
				t.Errorf("the legs end at %+v, though block %d has sealed", end, open+1)
			}
		})
	}
}

func TestAnEntryThatWaitedInAPausedFollowersSocketIsPlacedAnew(t *testing.T) {
	for _, timeToReadAnEnvelope := range []time.Duration{0, 12 * time.Millisecond} {
		t.Run(timeToReadAnEnvelope.String(), func(t *testing.T) {
			c := newCluster(t)
			leader, paused := c.leader(), c.follower()
			var socket []envelope
			isCutOff := false
			c.loses = func(sent envelope) bool {
				if sent.from == leader.name && sent.to == paused.name {
					socket = append(socket, sent)
				}
				return isCutOff && sent.from == leader.name && isA[*protocol.Raft](sent)
			}
			paused.dead = true
			c.run(400 * time.Millisecond)
			isCutOff = true
			open := c.propose()
			c.step()
			c.kill(leader)
			c.runUntil(c.seal(open).Add(100 * time.Millisecond))
			paused.dead, c.loses = false, nil
			for _, sent := range socket {
				c.deliver(sent)
				c.run(timeToReadAnEnvelope)
			}
			c.run(recoveryTime)
			c.expectLegsIn(open + 1)
		})
	}
}
