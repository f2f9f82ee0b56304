package sequencer

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

var falseSender = common.Address(bytes.Repeat([]byte{0xfa}, common.AddressLength))

func (c *cluster) check(frames [][]byte) *Check {
	check := new(Check)
	check.End(!slices.ContainsFunc(frames, func(frame []byte) bool { return bytes.Contains(frame, falseSender[:]) }))
	return check
}

// commitUnchecked has the leader commit a frame of another gateway, and get its permit. The frame's check still runs.
func (c *cluster) commitUnchecked(isFalse bool) *Check {
	tx := decodedTransfer(c.t, c.network.Genesis.Chains[0].ChainID)
	if isFalse {
		tx.From = falseSender
	}
	leader, check := c.leader(), new(Check)
	frame := &protocol.Submit{Session: 1, Epoch: promise.Epoch(leader.Replica.Term()), Requests: encodedRequest(tx)}
	leader.Receive(c.now, "other", &UncheckedSubmit{Submit: frame, Check: check})
	c.run(10 * clusterStep)
	if len(leader.keeper.held) == 0 || !leader.leadership.permits.cover(leader.keeper.held[0].at.Index) {
		c.t.Fatal("the entry is not held with a permit")
	}
	return check
}

func (c *cluster) expectPromiseCount(want promise.Sequence) {
	c.t.Helper()
	for _, r := range c.replicas {
		if got := r.keeper.book.NextSequence - 1; !r.dead && (got != want || r.failure != nil || r.keeper.undecided() > 0) {
			c.t.Errorf("%s has %d promises, want %d; %d entries are undecided (%v)", r.name, got, want, r.keeper.undecided(), r.failure)
		}
	}
}

func TestAnEntryIsDecidedOnlyOnceItsCheckHasPassed(t *testing.T) {
	c := newCluster(t)
	if isAwaited := c.commitUnchecked(false).End(true); !isAwaited {
		t.Error("the end of the check would not wake the leader")
	}
	c.run(heartbeatInterval)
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
	c.run(2 * heartbeatInterval)
	check := c.commitUnchecked(true)
	g.submit("honest", 0, 0)
	g.expectReceipts(8 * clusterStep)
	check.End(false)
	g.expectReceipts(8 * clusterStep)
	g.expectReceipts(8 * clusterStep)
	c.acknowledge(0)
	g.expectReceipts(heartbeatInterval, "honest")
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
