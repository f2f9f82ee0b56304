package sequencer

import (
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/ethtx/txtest"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/gateway/forwarder"
	"github.com/keelhaul/keelhaul/internal/sequencer/answer"
	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
	"github.com/keelhaul/keelhaul/promise"
)

// A testGateway takes requests to a cluster's leader through a real forwarder, and signs the leader's replies.
type testGateway struct {
	*cluster
	forwarder  *forwarder.Forwarder[string]
	signer     answer.Signer
	heartbeats uint64
	awaited    map[string]protocol.ChainFilter // by the name of a request
}

func newTestGateway(c *cluster) *testGateway {
	key, err := crypto.GenerateKey()
	if err != nil {
		c.t.Fatal(err)
	}
	g := &testGateway{cluster: c, signer: answer.Signer{Domain: c.network.Genesis.Domain(), Key: key}}
	g.forwarder = forwarder.New[string](g, 1)
	g.awaited = map[string]protocol.ChainFilter{}
	g.forwarder.AwaitedChains = func(name string) protocol.ChainFilter { return g.awaited[name] }
	c.onDelivered = func(from string, m *protocol.Delivered) { g.forwarder.Receive(g.now, from, m) }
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

// submit queues a request with one leg on each of the chains, whose client waits for their delivery.
func (g *testGateway) submit(name string, nonce uint64, chains ...int) {
	for _, chain := range chains {
		g.awaited[name] |= protocol.ChainFilterOf(g.network.Genesis.Chains[chain].ChainID)
	}
	g.submitPlain(name, nonce, chains...)
}

// submitPlain is submit for a client that takes its receipt at the commit.
func (g *testGateway) submitPlain(name string, nonce uint64, chains ...int) {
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
	for _, draft := range g.replies {
		answer, repeats, err := g.signer.Answer(draft)
		if err != nil {
			g.t.Fatal(err)
		}
		g.forwarder.Receive(g.now, g.leader().name, answer)
		if repeats != nil {
			if answer, err = g.signer.AnswerLate(repeats); err != nil {
				g.t.Fatal(err)
			}
			g.forwarder.Receive(g.now, g.leader().name, answer)
		}
	}
	g.replies = nil
	g.forwarder.Tick(g.now)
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
	leader.Flush(c.now)
}

// legsSent returns how many messages of legs have left since the last call.
func (c *cluster) legsSent() (messages int) {
	for _, o := range c.outputs {
		if o.legs != nil {
			messages++
		}
	}
	c.outputs = nil
	return messages
}

// runUntilPing runs until the leader has just pinged the chains.
func (c *cluster) runUntilPing() {
	for c.step(); !c.leader().heartbeats.last.Equal(c.now); {
		c.step()
	}
}

// Guarantees: G26.
func TestAReceiptWaitsForNoChainAndForNoOtherRequestOfItsFrame(t *testing.T) {
	c := newCluster(t)
	g := newTestGateway(c)
	c.loses = func(sent envelope) bool { return sent.to == "ferrow" }
	g.submit("waiting", 0, 0)
	g.submitPlain("plain", 1, 0)
	g.submitPlain("bundle", 2, 0)
	g.expectReceipts(8*clusterStep, "plain", "bundle")
	g.expectReceipts(100 * time.Millisecond)
	c.acknowledge(0)
	g.expectReceipts(clusterStep, "waiting")
}

func TestLegsGatherUntilThePingUnlessSomebodyAwaitsThem(t *testing.T) {
	c := newCluster(t)
	g := newTestGateway(c)
	c.runUntilPing()
	for nonce := range uint64(2) {
		g.submitPlain("plain", nonce, 0)
		g.expectReceipts(8*clusterStep, "plain")
	}
	if sent := c.legsSent(); sent > 0 {
		t.Errorf("%d messages of legs have left before the Ping", sent)
	}
	if c.runUntilPing(); c.legsSent() != 1 {
		t.Error("the legs have not left together, with the Ping")
	}
	g.submitPlain("plain", 0, 1)
	g.submit("awaited", 2, 0)
	if g.expectReceipts(8*clusterStep, "plain"); c.legsSent() != 1 {
		t.Error("the awaited chain alone should have been sent its legs")
	}
}

func TestTheLegsOfAnEVMChainDoNotGather(t *testing.T) {
	c := newClusterWith(t, func(g *genesis.Genesis) {
		g.Chains[0].Engine, g.Alloc = genesis.EVM, map[common.Address]*uint256.Int{txtest.Sender: genesis.Ether(1)}
	}, "a", "b", "c")
	c.runUntilPing()
	c.propose()
	if c.run(8 * clusterStep); c.legsSent() != 1 {
		t.Error("the leg has not left with its receipt")
	}
}

// Guarantees: G22.
func TestALeaderThatStopsWaitsUntilItsLastLegsHaveArrived(t *testing.T) {
	c := newCluster(t)
	leader := c.leader()
	c.loses = func(sent envelope) bool { return sent.to == "ferrow" }
	c.propose()
	c.run(8 * clusterStep)
	for range 100 {
		if leader.PrepareToStop() {
			t.Fatal("the leader may stop, although a chain that is not failing lacks the leg of a receipt")
		}
		c.step()
	}
	leader.Receive(c.now, "ferrow", &protocol.LegsAck{Cursor: leader.book.CommitCursor(0)})
	if !leader.PrepareToStop() {
		t.Error("the leader may not stop once the chain has the leg")
	}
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
	g.expectReceipts(forwarder.UnknownAfter-time.Second, "lacking: unknown")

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
	g.expectReceipts(clusterStep, "lacking", "new", "lacking")
}

func TestARequestThatHasWaitedInTheBookAwaitsItsLegs(t *testing.T) {
	c := newCluster(t)
	g := newTestGateway(c)
	c.loses = func(sent envelope) bool { return sent.to == "ferrow" }
	tx := c.transfer(0, 1)
	request := &protocol.Request{Txs: []ethtx.Tx{tx}, MaxBlocksAhead: 1, MayWait: true, MayWaitForGap: true, AwaitsDelivery: true}
	g.awaited["waited"] = request.AwaitedChains()
	g.forwarder.Submit(c.now, protocol.AppendRequest(nil, request), "waited")
	g.expectReceipts(8 * clusterStep)
	c.runUntilPing()
	g.submitPlain("gap", 0, 0)
	if g.expectReceipts(12*clusterStep, "gap"); c.legsSent() == 0 {
		t.Error("the legs gather, although a client waits for one")
	}
	c.acknowledge(0)
	g.expectReceipts(clusterStep, "waited")
}

func TestARelayGetsOnlyTheLegsOfBlocksThatAreDue(t *testing.T) {
	c := newCluster(t)
	open := c.propose()
	want := &protocol.WantOverdueLegs{ChainID: c.network.Genesis.Chains[0].ChainID}
	c.runUntil(c.seal(open).Add(-clusterStep))
	early, err := c.follower().streams.Overdue(c.now, want)
	if err != nil || len(early.Legs) > 0 || early.Closed >= open {
		t.Errorf("before block %d is due, a relay gets %+v, and %v", open, early, err)
	}
	c.step()
	due, err := c.follower().streams.Overdue(c.now, want)
	if err != nil || len(due.Legs) != 1 || due.End != due.Legs[0].End() || due.Closed != open {
		t.Errorf("once it is due, a relay gets %+v, and %v", due, err)
	}
}

// Guarantees: G22.
func TestALoneFollowerDeliversWhatItKnowsToBeDecided(t *testing.T) {
	c := newCluster(t)
	c.runUntilPing()
	open, survivor := c.propose(), c.follower()
	c.run(8 * clusterStep)
	if c.receipts() != 1 || c.legsSent() > 0 {
		t.Fatal("the receipt should have left, and its leg not")
	}
	for _, r := range c.replicas {
		r.dead = r != survivor
	}
	c.run(5 * time.Second)
	var announced protocol.Cursor
	c.loses = func(sent envelope) bool {
		if ping, isPing := sent.message.(*protocol.Ping); isPing && sent.to == "ferrow" {
			announced = ping.CommitCursor
		}
		return false
	}
	survivor.Receive(c.now, "ferrow", &protocol.PullLegs{})
	c.run(2 * timing.HeartbeatInterval)
	if end := (protocol.Cursor{Block: open, Next: 1}); announced != end || !slices.Equal(c.heldLegs, []protocol.Cursor{end}) {
		t.Errorf("the survivor has announced %+v, and sent %+v", announced, c.heldLegs)
	}
}
