package sequencer

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/intake"
	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
	"github.com/keelhaul/keelhaul/promise"
)

var falseSender = common.Address(bytes.Repeat([]byte{0xfa}, common.AddressLength))

func (c *cluster) check(frames [][]byte) *intake.Check {
	check := new(intake.Check)
	check.End(!slices.ContainsFunc(frames, func(frame []byte) bool { return bytes.Contains(frame, falseSender[:]) }))
	return check
}

// commitUnchecked has the leader commit a frame of another gateway, and get its permit. The frame's check still runs.
func (c *cluster) commitUnchecked(isFalse bool) *intake.Check {
	tx := c.transfer(0, 0)
	if isFalse {
		tx.From = falseSender
	}
	leader, check := c.leader(), new(intake.Check)
	frame := &protocol.Submit{Session: 1, Epoch: promise.Epoch(leader.Replica.Term()), Requests: encodedRequest(tx)}
	leader.Receive(c.now, "other", &intake.UncheckedSubmit{Submit: frame, Check: check})
	c.run(10 * clusterStep)
	if log := leader.Replica.Position(); leader.book.Undecided() == log.Pending || !leader.leadership.permits.Cover(log.Applied.Index) {
		c.t.Fatal("the entry is not held with a permit")
	}
	return check
}

func (c *cluster) expectPromiseCount(want promise.Sequence) {
	c.t.Helper()
	for _, r := range c.replicas {
		if got := r.book.NextSequence() - 1; !r.dead && (got != want || r.failure != nil || r.book.Undecided() > 0) {
			c.t.Errorf("%s has %d promises, want %d; %d entries are undecided (%v)", r.name, got, want, r.book.Undecided(), r.failure)
		}
	}
}

func TestAnEntryIsDecidedOnlyOnceItsCheckHasPassed(t *testing.T) {
	c := newCluster(t)
	if isAwaited := c.commitUnchecked(false).End(true); !isAwaited {
		t.Error("the end of the check would not wake the leader")
	}
	c.run(timing.HeartbeatInterval)
	c.expectPromiseCount(1)
}

func TestAFalseFrameInTheLogDelaysTheOthersOnlyUntilTheyAreSentAgain(t *testing.T) {
	c := newCluster(t)
	g := newTestGateway(c)
	c.loses = func(sent envelope) bool {
		if sent.to == "gateway" {
			g.forwarder.Receive(c.now, sent.from, sent.message)
		}
		return false
	}
	c.run(2 * timing.HeartbeatInterval)
	check := c.commitUnchecked(true)
	g.submit("honest", 0, 0)
	g.expectReceipts(8 * clusterStep)
	check.End(false)
	g.expectReceipts(8 * clusterStep)
	g.expectReceipts(8 * clusterStep)
	c.acknowledge(0)
	g.expectReceipts(timing.HeartbeatInterval, "honest")
	c.expectPromiseCount(1)
}

func TestNoSuccessorDecidesAFalseFrame(t *testing.T) {
	for _, restartsAll := range []bool{false, true} {
		for steps := range time.Duration(6) { // The leader dies at each step of dropping the frame.
			c := newCluster(t)
			c.commitUnchecked(true).End(false)
			c.run(steps * clusterStep)
			c.leader().dead = true
			for _, r := range c.replicas {
				if restartsAll {
					c.start(r)
				}
			}
			for frame := range uint64(500) { // A successor serves before it has dropped the frame.
				for _, r := range c.replicas {
					query := protocol.AppendRequest(nil, &protocol.Request{Kind: protocol.KindNonce})
					submit := &protocol.Submit{Session: frame + 1, Epoch: promise.Epoch(r.Replica.Term()), Requests: query}
					c.inFlight = append(c.inFlight, envelope{"gateway", r.name, submit})
				}
				c.step()
			}
			c.run(3 * time.Second)
			c.leader()
			c.expectPromiseCount(0)
		}
	}
}
