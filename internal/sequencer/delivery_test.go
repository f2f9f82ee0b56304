package sequencer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/gateway/forwarder"
	"github.com/keelhaul/keelhaul/internal/sequencer/answer"
	"github.com/keelhaul/keelhaul/internal/sequencer/deliver"
	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
	"github.com/keelhaul/keelhaul/promise"
)

// A testGateway takes requests to a cluster's leader through a real forwarder, and signs the leader's replies.
type testGateway struct {
	*cluster
	forwarder  *forwarder.Forwarder[string]
	signer     answer.Signer
	heartbeats uint64
}

func newTestGateway(c *cluster) *testGateway {
	key, err := crypto.GenerateKey()
	if err != nil {
		c.t.Fatal(err)
	}
	g := &testGateway{cluster: c, signer: answer.Signer{Domain: c.network.Genesis.Domain(), Key: key}}
	g.forwarder = forwarder.New[string](g, 1)
	g.hearLeader()
	return g
}

func (g *testGateway) hearLeader() {
	g.heartbeats++
	heartbeat := &protocol.Heartbeat{Epoch: promise.Epoch(g.leader().Replica.Term()), Leading: true, Counter: g.heartbeats}
	g.forwarder.Receive(g.now, g.leader().name, heartbeat)
}

func (g *testGateway) Send(to string, message any) {
	g.inFlight = append(g.inFlight, envelope{"gateway", to, message})
}

// submit queues a request with one leg on each of the chains.
func (g *testGateway) submit(name string, nonce uint64, chains ...int) {
	request := &protocol.Request{MaxBlocksAhead: 1}
	copy(request.ID[:], name)
	for _, chain := range chains {
		tx := g.transfer(chain, nonce)
		request.Txs = append(request.Txs, tx)
	}
	g.forwarder.Submit(g.now, protocol.AppendRequest(nil, request), name)
}

// expectReceipts sends the queued requests as one frame, runs the cluster, and checks which requests get receipts.
func (g *testGateway) expectReceipts(within time.Duration, want ...string) {
	g.t.Helper()
	g.forwarder.Flush(g.now)
	if g.run(within); within >= time.Second/2 { // The forwarder would give up a leader that is silent for long.
		g.hearLeader()
	}
	for _, part := range g.parts {
		answer, repeats, err := g.signer.Answer(part)
		if err != nil {
			g.t.Fatal(err)
		}
		if answer != nil {
			g.forwarder.Receive(g.now, g.leader().name, answer)
		}
		if repeats != nil {
			if answer, err = g.signer.AnswerLate(repeats); err != nil {
				g.t.Fatal(err)
			}
			repeats.Deliver(answer, func(_ string, part any) { g.forwarder.Receive(g.now, g.leader().name, part) })
		}
	}
	g.parts = nil
	var got []string
	for _, result := range g.forwarder.Flush(g.now) {
		if result.Outcome.Refusal == refusal.OutcomeUnknown {
			result.Tag += ": unknown"
		} else if len(result.Outcome.Statement) == 0 || len(result.Batches) == 0 {
			g.t.Fatalf("%s got %+v", result.Tag, result.Outcome)
		} else if b := result.Batches[result.Outcome.Batch].Batch; uint64(result.Outcome.Sequence()-b.FirstSequence) >= uint64(b.Count) {
			g.t.Fatalf("%s got promise %d with the batch %+v", result.Tag, result.Outcome.Sequence(), b)
		}
		got = append(got, result.Tag)
	}
	if !slices.Equal(got, want) {
		g.t.Fatalf("these got receipts: %q, want %q", got, want)
	}
}

// acknowledge tells the leader that a chain has all its legs.
func (c *cluster) acknowledge(chain int) {
	leader := c.leader()
	leader.Receive(c.now, c.network.Genesis.Chains[chain].Name, &protocol.LegsAck{Cursor: leader.book.CommitCursor(chain)})
}

func TestASlowChainDelaysOnlyTheReceiptsThatNameIt(t *testing.T) {
	c := newCluster(t)
	g := newTestGateway(c)
	c.loses = func(sent envelope) bool { return sent.to == "ferrow" || sent.to == "brindle" }
	c.run(2 * timing.HeartbeatInterval)
	g.submit("slowest", 0, 0)
	g.submit("quick", 0, 1)
	g.submit("slow", 0, 2)
	g.submit("bundle", 1, 1, 0)
	g.submit("slowest", 0, 0) // a repeat
	g.expectReceipts(8 * clusterStep)

	c.acknowledge(1)
	g.expectReceipts(clusterStep, "quick")
	g.expectReceipts(50 * time.Millisecond)
	c.acknowledge(2)
	g.expectReceipts(clusterStep, "slow")
	g.expectReceipts(100 * time.Millisecond) // far beyond Tuning.SilenceLimit
	c.acknowledge(0)
	g.expectReceipts(clusterStep, "slowest", "bundle", "slowest")
}

func TestALeaderThatIsCutFromAChainDelaysNoReceiptOfAnother(t *testing.T) {
	c := newCluster(t)
	g := newTestGateway(c)
	leader := c.leader()
	c.loses = func(sent envelope) bool { return sent.to == "ferrow" && sent.from == leader.name }
	c.run(4 * timing.HeartbeatInterval)
	g.submit("cut off", 0, 0)
	g.submit("other", 0, 1)
	g.expectReceipts(8 * clusterStep)
	c.acknowledge(1)
	g.expectReceipts(clusterStep, "other")
}

func TestNoReceiptLeavesWhileAFailingChainLacksItsLeg(t *testing.T) {
	c := newCluster(t)
	g := newTestGateway(c)
	g.submit("delivered", 0, 0)
	c.loses = func(sent envelope) bool { return sent.to == "ferrow" }
	g.expectReceipts(8 * clusterStep)
	c.acknowledge(0)
	g.expectReceipts(clusterStep, "delivered")

	g.submit("lacking", 1, 0)
	g.expectReceipts(time.Second)
	g.submit("delivered", 0, 0)
	g.expectReceipts(8*clusterStep, "delivered")
	g.expectReceipts(deliver.MaxReceiptWait-time.Second, "lacking: unknown")

	g.submit("lacking", 1, 0)
	g.expectReceipts(time.Second / 2)
	c.acknowledge(0)
	g.expectReceipts(clusterStep, "lacking")
}

func TestAnOldRepeatWaitsOnlyForItsOwnChains(t *testing.T) {
	c := newCluster(t)
	g := newTestGateway(c)
	c.loses = func(sent envelope) bool { return sent.to == "ferrow" }
	c.run(2 * timing.HeartbeatInterval)
	g.submit("lacking", 0, 0)
	g.submit("other", 0, 1)
	g.expectReceipts(8 * clusterStep)
	c.acknowledge(1)
	g.expectReceipts(clusterStep, "other")

	g.signer = answer.Signer{Domain: g.signer.Domain, Key: g.signer.Key} // A new leader has not signed those promises.
	g.submit("lacking", 0, 0)
	g.submit("other", 0, 1)
	g.submit("new", 1, 0)
	g.expectReceipts(50*time.Millisecond, "other")
	g.expectReceipts(time.Second)
	c.acknowledge(0)
	g.expectReceipts(clusterStep, "lacking", "lacking", "new")
}

// One entry ends the waits of two gateways' requests, so the book has both legs before the first reply is made.
func TestEveryReplyToRequestsThatHaveWaitedAwaitsTheirLegs(t *testing.T) {
	c := newCluster(t)
	c.loses = func(sent envelope) bool { return sent.to == "ferrow" }
	leader := c.leader()
	for i, nonce := range []uint64{1, 2, 0} {
		tx := c.transfer(0, nonce)
		request := &protocol.Request{ID: tx.Hash, Txs: []ethtx.Tx{tx}, MaxBlocksAhead: 1, MayWait: true, MayWaitForGap: true}
		request.Origin = protocol.Origin{Run: nonce + 1, Number: 1}
		frame := &protocol.Submit{
			Epoch: promise.Epoch(leader.Replica.Term()), Incarnation: nonce + 1, Session: 1,
			Requests: protocol.AppendRequest(nil, request),
		}
		c.inFlight = append(c.inFlight, envelope{fmt.Sprint("gateway-", i), leader.name, frame})
		c.run(8 * clusterStep)
	}
	if promises := leader.book.NextSequence() - 1; promises != 3 {
		t.Fatalf("the book has %d promises", promises)
	}
	if left := c.receipts(); left > 0 {
		t.Errorf("%d of 3 replies have not waited for a chain that has none of their legs", left)
	}
	c.acknowledge(0)
	if c.step(); c.receipts() != 3 {
		t.Errorf("%d of 3 replies have left once the chain has their legs", c.receipts())
	}
}
