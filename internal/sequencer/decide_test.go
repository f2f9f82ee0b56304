package sequencer

import (
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/sequencer/load"
	"github.com/keelhaul/keelhaul/internal/testing/clocktest"
	"github.com/keelhaul/keelhaul/promise"
)

// recoveryTime is far more than a cluster needs to place an entry anew, and far less than a slot.
const recoveryTime = 500 * time.Millisecond

// expectPromises checks that the promises so far are for exactly these blocks, in this order.
func (c *cluster) expectPromises(blocks ...promise.BlockNumber) {
	c.t.Helper()
	if got := c.promisedBlocks(); !slices.Equal(got, blocks) {
		c.t.Errorf("the promises are for the blocks %v, want %v", got, blocks)
	}
}

func TestALateEntryIsPlacedAnewAndNeverSignedForItsOldBlock(t *testing.T) {
	for name, scenario := range map[string]struct {
		stallEnds   time.Duration // from the seal of the block that was open
		blocksLater uint64
	}{
		"the block is still open":  {-time.Second, 0},
		"its cut-off has passed":   {-10 * time.Millisecond, 1},
		"it has sealed":            {100 * time.Millisecond, 1},
		"the next has sealed, too": {2100 * time.Millisecond, 2},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.stalled = true
			open := c.propose()
			c.run(10 * time.Millisecond)
			c.propose()
			c.runUntil(c.seal(open).Add(scenario.stallEnds))
			c.expectPromises()

			c.stalled = false
			c.run(recoveryTime)
			block := open + promise.BlockNumber(scenario.blocksLater)
			c.expectPromises(block, block)
			c.expectLegsIn(block)
			if placedAnew := c.leader().counters.placedAnew > 0; placedAnew != (block != open) {
				t.Errorf("whether entries were placed anew is %t", placedAnew)
			}
		})
	}
}

func TestALeaderThatDecidesManyLateEntriesTogetherStaysTheLeader(t *testing.T) {
	c := newCluster(t)
	term := c.leader().Replica.Term()
	c.stalled = true
	var open promise.BlockNumber
	const entries = load.MinWindowEntries / 2
	for range entries {
		open = c.propose()
		c.run(10 * time.Millisecond)
	}
	c.runUntil(c.seal(open).Add(100 * time.Millisecond))

	c.stalled = false
	c.decisionTime = c.network.Tuning.Election / 4
	c.legsTime = c.network.Tuning.Election / 2
	c.replyTime = c.network.Tuning.Election / 2 / entries
	c.run(recoveryTime)
	for _, r := range c.replicas {
		if r.Replica.Term() != term {
			t.Errorf("%s has gone from term %d to %d", r.name, term, r.Replica.Term())
		}
	}
	c.expectPromises(slices.Repeat([]promise.BlockNumber{open + 1}, entries)...)
}

func TestAnEntryThatPlacesOthersAnewMayBeLateToo(t *testing.T) {
	c := newCluster(t)
	leader := c.leader()
	c.stalled = true
	open := c.propose()
	c.runUntil(c.seal(open))

	c.stalled = false
	for leader.counters.placedAnew == 0 && c.now.Before(c.seal(open+1)) {
		c.step()
	}
	c.stalled = true
	c.runUntil(c.seal(open + 1))
	c.expectPromises()

	c.stalled = false
	c.run(recoveryTime)
	// After two late commits, the cut-off margin and the commit margin together are a slot long, and close open+2.
	c.expectPromises(open + 3)
	c.expectLegsIn(open + 3)
}

func TestALeadersSlotCountsItsCommitMargin(t *testing.T) {
	c := newCluster(t)
	leader := c.leader()
	for range 2 { // One late commit says nothing about the next.
		c.stalled = true
		open := c.propose()
		c.runUntil(c.seal(open))
		c.stalled = false
		c.run(10 * clusterStep)
	}
	slot, withoutMargin := leader.openSlot(0), leader.windows.OpenSlot(leader.now, 0, 0, false)
	if slot.ClosedUntilMs <= withoutMargin.ClosedUntilMs {
		t.Errorf("after late commits, blocks are closed until %d, and without a margin until %d", slot.ClosedUntilMs, withoutMargin.ClosedUntilMs)
	}
}

// A full link is like these short stalls: the entry that places others anew finds it free, and is on time.
func TestCommitsThatAreOftenSlowAreNotPlacedAnewAtEveryCutOff(t *testing.T) {
	c := newCluster(t)
	leader := c.leader()
	for range 80 {
		c.stalled = true
		c.propose()
		c.run(100 * time.Millisecond)
		c.stalled = false
		c.run(15 * time.Millisecond)
		c.propose()
		c.run(15 * time.Millisecond)
	}
	if placedAnew := leader.counters.placedAnew; placedAnew != 2 {
		t.Errorf("entries were placed anew %d times, want twice, which shows that commits stay slow", placedAnew)
	}
	if promised := len(c.promisedBlocks()); promised != 160 {
		t.Errorf("%d requests got a promise, want all 160", promised)
	}

	for range 100 {
		c.propose()
		c.run(100 * time.Millisecond)
	}
	slot, withoutMargin := leader.openSlot(0), leader.windows.OpenSlot(leader.now, 0, 0, false)
	if slot.ClosedUntilMs != withoutMargin.ClosedUntilMs {
		t.Errorf("after quick commits, blocks are closed until %d, and without a margin until %d", slot.ClosedUntilMs, withoutMargin.ClosedUntilMs)
	}
}

func TestTheTimeForWhichAMachineWasSuspendedMakesAnEntryLate(t *testing.T) {
	c := newCluster(t)
	open := c.propose()
	c.now = clocktest.Suspend(t, c.now, c.seal(open).Sub(c.now))
	c.run(recoveryTime)
	c.expectPromises(open + 1)
	c.expectLegsIn(open + 1)
}

// In a short stall the leader hands over, and its successor places the entry anew. After a second no follower can
// lead, so the leader must place the entry anew itself.
func TestARetiringLeaderResolvesItsLateEntriesFirst(t *testing.T) {
	for name, scenario := range map[string]struct {
		beforeSeal time.Duration // when the stall begins
		askedAfter time.Duration // how long after that the leader is asked to stop
	}{
		"in a short stall":      {500 * time.Millisecond, 10 * time.Millisecond},
		"early in a long stall": {1800 * time.Millisecond, 10 * time.Millisecond},
		"late in a long stall":  {1800 * time.Millisecond, 1500 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			leader := c.leader()
			c.resignationsToLose = len(leader.peers) // The leader must stay to repeat its resignation.
			c.runUntil(c.seal(2).Add(-scenario.beforeSeal))
			c.stalled = true
			open := c.propose()
			c.run(scenario.askedAfter)

			stallEnds := c.seal(open).Add(100 * time.Millisecond)
			for !leader.PrepareToStop() {
				if c.now.Sub(stallEnds) > recoveryTime {
					t.Fatal("the leader does not stop")
				}
				c.stalled = c.now.Before(stallEnds)
				c.step()
			}
			if c.stalled {
				t.Fatal("the leader stopped during the stall")
			}

			leader.dead = true
			c.inFlight = slices.DeleteFunc(c.inFlight, func(sent envelope) bool {
				return sent.from == leader.name && sent.to != "ferrow"
			})
			c.run(recoveryTime)
			c.leader()
			c.expectLegsIn(open + 1)
			if slices.Contains(c.promisedBlocks(), open) {
				t.Error("a promise for the old block was signed")
			}
		})
	}
}
