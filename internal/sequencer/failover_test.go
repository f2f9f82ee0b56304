package sequencer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/internal/sequencer/chains"
	"github.com/keelhaul/keelhaul/internal/sequencer/load"
	"github.com/keelhaul/keelhaul/internal/sequencer/order"
	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
	"github.com/keelhaul/keelhaul/promise"
)

// kill ends a replica, and loses the messages that it has in transit.
func (c *cluster) kill(r *replica) {
	r.dead = true
	c.inFlight = slices.DeleteFunc(c.inFlight, func(sent envelope) bool { return sent.from == r.name })
}

// follower returns a living replica that does not lead.
func (c *cluster) follower() *replica {
	return c.replicas[slices.IndexFunc(c.replicas, func(r *replica) bool { return !r.dead && r.leadership == nil })]
}

// killAfterDecision kills the leader when it has just decided the last request, and nobody else knows of that.
func (c *cluster) killAfterDecision() {
	leader := c.leader()
	for leader.book.CommitCursor(0).Next != promise.Position(c.frames) {
		c.step()
	}
	c.kill(leader)
}

// leaveBehind keeps a follower's disk from finishing its writes, and commits hundreds of entries without it.
func (c *cluster) leaveBehind(r *replica) {
	r.slow = true
	leader := c.leader()
	for range 300 {
		leader.leadership.proposer.ProposeEntry(leader.now, leader.leadership.proposer.NewEntry(leader.now))
		c.step()
	}
	c.run(20 * clusterStep)
}

func TestWhatADeadLeaderHadNoPermitForIsPlacedAnew(t *testing.T) {
	for name, afterStall := range map[string]time.Duration{
		"it dies in a stall":         -time.Second,
		"it dies just after a stall": 2 * clusterStep,
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.stalled = true
			open := c.propose()
			stallEnds := c.seal(open).Add(100 * time.Millisecond)
			c.runUntil(stallEnds.Add(min(afterStall, 0)))
			c.stalled = afterStall < 0
			c.run(afterStall)
			c.kill(c.leader())
			c.runUntil(stallEnds)
			c.stalled = false
			c.run(time.Second)
			c.leader()
			c.expectLegsIn(open + 1)
		})
	}
}

// The two that restart have forgotten their permits. For all that the third knows, they decided the entry without it.
// So the request keeps its block, which no Ping may call closed before it has announced the leg.
func TestTheDeathOfTheLeaderAndAFollowerKeepsTheBlocksOfPromisesInFlight(t *testing.T) {
	c := newCluster(t)
	leader, follower := c.leader(), c.follower()
	c.kill(follower)
	leader.slow = true
	open := c.propose()
	c.expectNoClosingWithoutALeg(open)
	c.run(20 * clusterStep)
	c.kill(leader)
	c.runUntil(c.seal(open).Add(100 * time.Millisecond))
	c.start(leader)
	c.start(follower)
	c.run(recoveryTime)
	placed := c.leader().book.CommitCursor(0)
	if placed.Next != 1 {
		t.Fatalf("the book ends at %+v, without the request", placed)
	}
}

// expectNoClosingWithoutALeg fails the test if a Ping would let the first chain seal a block without its first leg.
func (c *cluster) expectNoClosingWithoutALeg(block promise.BlockNumber) {
	c.loses = func(sent envelope) bool {
		if ping, isPing := sent.message.(*protocol.Ping); isPing && sent.to == "ferrow" && ping.Closed >= block && ping.CommitCursor.Next == 0 {
			c.t.Fatalf("%s lets the chain seal block %d without the leg", sent.from, block)
		}
		return false
	}
}

func TestALeaderDecidesNothingWithoutAPermit(t *testing.T) {
	c := newCluster(t)
	c.loses = func(sent envelope) bool {
		if m, isRaft := sent.message.(*protocol.Raft); isRaft {
			m.PermitIndex = 0
		}
		return isA[*protocol.Permit](sent)
	}
	open := c.propose()
	c.runUntil(c.seal(open))
	if len(c.outputs) > 0 {
		t.Fatalf("the leader has sent %+v", c.outputs[0])
	}
	c.loses = nil
	c.run(recoveryTime)
	c.expectLegsIn(open + 1)
}

func isA[Message any](sent envelope) bool {
	_, is := sent.message.(Message)
	return is
}

func TestAReplicaGivesNoPermitForATermThatItHasLeft(t *testing.T) {
	c := newCluster(t)
	follower := c.follower()
	barrier := follower.Replica.Trust().Barrier
	term := follower.Replica.Term()
	if permit := follower.permitGiver.Give(c.now, &protocol.WantPermit{Term: term - 1}); permit != nil {
		t.Errorf("got %+v", permit)
	}
	follower.permitGiver = order.NewPermitGiver(follower.Replica, follower.book) // as after a restart
	if permit := follower.permitGiver.Give(c.now, &protocol.WantPermit{Term: term}); permit.Earlier != barrier || barrier == 0 {
		t.Errorf("got %+v from a replica whose barrier is entry %d", permit, barrier)
	}
}

func TestTheLastPromiseOfALeaderOutlastsAnElectionOnSlowDisks(t *testing.T) {
	c := newCluster(t)
	c.runUntil(c.seal(2).Add(-330 * time.Millisecond))
	open := c.propose()
	c.expectNoClosingWithoutALeg(open)
	c.killAfterDecision()
	c.stalled = true
	c.run(400 * time.Millisecond)
	c.stalled = false
	c.run(time.Second)
	c.outputs = nil // The leg has left after its block was due, but before any Ping let the chain seal it.
	c.expectLegsIn(open)
}

func TestAFollowersAbsenceClosesNoBlockEarly(t *testing.T) {
	c := newCluster(t)
	leader, absent := c.leader(), c.follower()
	expectUsualCutoff := func(when string) {
		c.run(3 * time.Second)
		block := c.network.Genesis.BlockAt(0, c.now.UnixMilli()) + 2
		c.runUntil(c.seal(block).Add(-c.network.Tuning.Cutoff - timing.HeartbeatInterval))
		if open := leader.window(0).First; open != block {
			t.Errorf("while a follower is %s, block %d is open just before the cut-off of block %d", when, open, block)
		}
	}
	absent.dead = true // Its connections stay open.
	c.leaveBehind(absent)
	expectUsualCutoff("paused")
	absent.dead = false
	expectUsualCutoff("behind")
}

// No entry can be committed without the follower's disk (G5), and no block can wait for that for ever.
func TestAFollowerThatStaysBehindHoldsUpAFailover(t *testing.T) {
	c := newCluster(t)
	c.leaveBehind(c.follower())
	c.kill(c.leader())
	c.run(3 * time.Second)
	knownbug.Expect(t, 15, func() error {
		if !slices.ContainsFunc(c.replicas, func(r *replica) bool { return !r.dead && r.Serving() }) {
			return fmt.Errorf("no sequencer serves 3 s after the leader's death")
		}
		return nil
	})
}

func TestALeaderThatHearsNoFollowerIsReplacedInTime(t *testing.T) {
	for offset := time.Duration(0); offset < 240*time.Millisecond; offset += 60 * time.Millisecond {
		c := newCluster(t)
		c.run(offset)
		deaf := c.leader()
		c.loses = func(sent envelope) bool { return sent.to == deaf.name && isA[*protocol.Raft](sent) }
		c.run(380 * time.Millisecond)
		if c.leader() == deaf {
			t.Errorf("%v later: the deaf leader still serves", offset)
		}
	}
}

// stallFullEntries proposes full entries in a stall that ends when their block seals, and returns that block.
func (c *cluster) stallFullEntries(entries int) (open promise.BlockNumber) {
	c.padding = load.FullEntryBytes
	c.stalled = true
	for range entries {
		open = c.propose()
		c.step()
	}
	c.runUntil(c.seal(open))
	c.stalled = false
	return open
}

func TestALeaderThatIsDeposedFinishesTheEntriesThatItHasConfirmed(t *testing.T) {
	c := newCluster(t)
	leader := c.leader()
	open := c.stallFullEntries(8)
	for end := c.now.Add(recoveryTime); !leader.book.IsPartlyDecided() && c.now.Before(end); {
		c.step()
	}
	c.stalled = true
	leader.Replica.Advise(raftlog.Advice{Term: leader.Replica.Term() + 1, LogInDoubt: true}) // This ends its term at once.
	c.run(2 * clusterStep)
	if want := []protocol.Cursor{{Block: open + 1, Next: 8}}; !slices.Equal(c.heldLegs, want) {
		t.Errorf("the chain was sent %+v, want %+v", c.heldLegs, want)
	}
}

func TestManyLateEntriesAreDecidedOverSeveralFlushes(t *testing.T) {
	const entries = 8
	c := newCluster(t)
	leader := c.leader()
	open := c.stallFullEntries(entries)
	for end := c.now.Add(recoveryTime); c.now.Before(end); {
		before := leader.book.NextSequence()
		c.step()
		made := leader.book.NextSequence() - 1
		if leader.book.NextSequence() > before+1 {
			t.Fatalf("one Flush decided %d full entries", leader.book.NextSequence()-before)
		}
		if made > 0 && made < entries {
			if _, save := leader.Checkpoint(); save != nil {
				t.Fatal("a checkpoint splits entries that were placed anew together")
			}
		}
	}
	c.expectLegsIn(open + 1)
}

// If all sequencers die, the entries of a stall are decided as they stand. The time in the later ones then passes on
// the book's clock before the first promise is signed, and is taken from the 60 s of G6.
func TestTheEntriesOfAStallSpanLittleOfTheBooksClock(t *testing.T) {
	c := newCluster(t)
	leader := c.leader()
	c.stalled = true
	c.propose()
	for height := range uint64(14) {
		c.run(time.Second)
		status := *leader.settlement.Status()
		status.Height = height + 2
		leader.Receive(c.now, "settlement", &status)
	}
	var spanMs uint64
	first := leader.Replica.Position().Applied.Index + 1
	for at, data := range leader.Replica.Unapplied() {
		if at.Index == first {
			continue
		}
		entry, err := admission.DecodeEntry(data)
		if err != nil {
			t.Fatal(err)
		}
		spanMs += entry.ElapsedMs
	}
	if spanMs > timing.Millis(chains.MaxExtraMargin) {
		t.Errorf("the entries after the first promise span %d ms", spanMs)
	}
}

// receipts returns how many requests have got a promise.
func (c *cluster) receipts() (count int) {
	for _, o := range c.outputs {
		if o.reply != nil && o.reply.Decisions.List[0].Batch != nil {
			count++
		}
	}
	return count
}

// An entry that is placed anew needs a second commit after the stall.
func TestReceiptsResumeLateIfTheDisksAreSlowAfterAStall(t *testing.T) {
	c := newCluster(t)
	c.stalled = true
	c.runUntil(c.seal(c.propose()))
	c.writeTime = 600 * time.Millisecond
	c.stalled = false
	c.run(time.Second)
	knownbug.Expect(t, 30, func() error {
		if c.receipts() == 0 {
			return fmt.Errorf("there is no receipt 1 s after the stall")
		}
		return nil
	})
}

func TestDisksThatStayVerySlowServeAfterTheFirstCommits(t *testing.T) {
	c := newCluster(t)
	c.writeTime = 1600 * time.Millisecond
	submitFor := func(d time.Duration) {
		for end := c.now.Add(d); c.now.Before(end); c.run(100 * time.Millisecond) {
			c.submitOn(0, c.frames)
		}
	}
	submitFor(8 * time.Second)
	sent := int(c.frames)
	submitFor(3500 * time.Millisecond)
	if promised := int(c.leader().book.NextSequence() - 1); promised < sent {
		t.Errorf("%d of %d requests have a promise 3.5 s after the last of them", promised, sent)
	}
}

func TestALeaderWhoseStallEndsAMomentLaterKeepsTheLead(t *testing.T) {
	c := newCluster(t)
	leader := c.leader()
	c.stalled, leader.slow = true, true
	c.propose()
	c.run(1600 * time.Millisecond)
	c.stalled = false
	c.run(100 * time.Millisecond)
	leader.slow = false
	c.run(recoveryTime)
	if c.leader() != leader {
		t.Errorf("%s has handed over", leader.name)
	}
}

func TestDisksThatTakeSecondsServeNothingInTime(t *testing.T) {
	c := newCluster(t)
	c.writeTime = 1600 * time.Millisecond
	c.runUntil(c.seal(2).Add(-time.Second))
	c.propose()
	c.run(4500 * time.Millisecond)
	knownbug.Expect(t, 22, func() error {
		if c.receipts() == 0 {
			return fmt.Errorf("a single request has no receipt after 4.5 s, on disks that take %v", c.writeTime)
		}
		return nil
	})
}

func TestNoPingVouchesForACursorThatLacksADeadLeadersLastLegs(t *testing.T) {
	c := newCluster(t)
	open := c.propose()
	c.killAfterDecision()
	oldTerm := c.follower().Replica.Term()
	var last protocol.Ping
	for range time.Second / clusterStep {
		c.step()
		for _, r := range c.replicas {
			if r.dead || r.Replica.Term() == oldTerm {
				continue
			}
			r.chains.Ping(r.now, chains.Turn{}, r.leadership != nil, r.settlement.Height(), r.sequencers(), r.openSlot)
			last = *c.inFlight[len(c.inFlight)-r.chains.Count()].message.(*protocol.Ping)
			if !last.Behind && last.CommitCursor != (protocol.Cursor{Block: open, Next: 1}) {
				t.Fatalf("%s vouches for %+v", r.name, last.CommitCursor)
			}
		}
	}
	if last.Behind {
		t.Fatal("a replica is still behind")
	}
}

func TestAChainThatDiesIsClosedAsSoonAsTheFollowersSeeIt(t *testing.T) {
	c := newCluster(t)
	for _, r := range c.replicas {
		r.Receive(c.now, "ferrow", &protocol.Disconnected{})
	}
	c.step()
	if window := c.leader().window(0); window.First != 0 {
		t.Errorf("the chain has the window %+v", window)
	}
}

func TestAReportThatWaitedThroughAPauseKeepsNoChainOpen(t *testing.T) {
	r := newRig(t)
	r.answerPings()
	old := protocol.ChainStatus{Known: true, ArrivalMs: uint64(r.now.UnixMilli())}
	r.now = r.now.Add(5 * time.Second)
	r.Receive(r.now, "ferrow", &protocol.Disconnected{})
	r.Receive(r.now, "follower", &protocol.ChainStatusReport{Next: 1, Chains: []protocol.ChainStatus{old}})
	r.expectWindow(t, "after the pause", false, false)
}
