package sequencer

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/history"
	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
	"github.com/keelhaul/keelhaul/promise"
)

type testReaders struct {
	exist bool
	next  promise.Sequence
}

func (r *replica) HasReaders() bool                 { return r.readers.exist }
func (r *replica) Publish(released history.Release) { r.readers.next = released.Next }

func TestForReadersLegsLeaveSoonAndAreAwaited(t *testing.T) {
	c := newCluster(t)
	c.follower().readers.exist = true
	c.run(2 * timing.HeartbeatInterval)
	c.runUntilPing()
	const requests = 15
	for range requests {
		c.submitOn(0, c.frames)
		c.step()
	}
	c.run(9 * clusterStep)
	for _, o := range c.outputs {
		if o.legs != nil && o.legs.IsUnawaited {
			t.Error("the chain may put off its fsync")
		}
	}
	if sent := c.legsSent(); sent < 3 || sent > 5 || c.heldLegs[0].Next != requests {
		t.Errorf("before the next Ping, %d messages have brought the chain to %+v", sent, c.heldLegs)
	}
}

// Guarantees: G53.
func TestAPromiseIsShownOnlyOnceItsChainsHaveTheLegs(t *testing.T) {
	c := newCluster(t)
	g, messages := newTestGateway(c), 0
	c.loses = func(sent envelope) bool {
		switch sent.message.(type) {
		case *protocol.WantReleases, *protocol.Released:
			messages++
		}
		return sent.to == "ferrow" || sent.to == "brindle"
	}
	var readers []*testReaders
	for _, replica := range c.replicas {
		readers = append(readers, &replica.readers)
	}
	if c.run(2 * timing.HeartbeatInterval); messages > 0 {
		t.Fatalf("%d messages were sent for no reader", messages)
	}
	expectShown := func(next promise.Sequence) {
		t.Helper()
		c.run(3 * clusterStep)
		for i, r := range readers {
			if r.next != next {
				t.Fatalf("replica %d shows the promises before %d, not before %d", i, r.next, next)
			}
		}
	}
	for _, r := range readers {
		r.exist = true
	}
	expectShown(1)

	g.submit("bundle", 0, 0, 2)
	g.expectReceipts(50 * time.Millisecond)
	c.acknowledge(0)
	expectShown(1)
	c.acknowledge(2)
	g.expectReceipts(clusterStep, "bundle")
	expectShown(2)

	for _, r := range readers {
		r.exist = false
	}
	c.run(2 * history.ReleaseLease)
	messages = 0
	g.submit("unread", 0, 1)
	g.expectReceipts(8 * clusterStep)
	c.acknowledge(1)
	if g.expectReceipts(time.Second, "unread"); messages > 0 {
		t.Errorf("%d messages were sent after the readers had gone", messages)
	}
}

func TestAReaderThatFollowsAnotherWaitsForNoHeartbeat(t *testing.T) {
	c := newCluster(t)
	readers := &c.follower().readers
	for i := range 5 {
		*readers = testReaders{exist: true}
		if c.run(4 * clusterStep); readers.next == 0 {
			t.Fatalf("reader %d has had no release", i)
		}
		readers.exist = false
		c.step()
	}
}
