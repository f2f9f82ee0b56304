package sequencer

import (
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/ethtx/txtest"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// An orderlyChain plays a cluster's first chain. It takes legs only in order, answers a Ping only once it has the Ping's
// legs, and never pulls. So it gets only what the leader sees to.
type orderlyChain struct {
	*cluster
	isOfRelease6 bool
	slowness     time.Duration // how long it takes to send a Pong
	pongs        []delayedEnvelope
	repeats      int                 // the legs that have come again
	drops        func(envelope) bool // says which messages of the whole cluster are lost, if it is set

	cursor     protocol.Cursor
	legs       int
	from       map[string]int // how many new legs each replica has brought
	courier    *replica       // the last that has forwarded legs
	unanswered []envelope
}

type delayedEnvelope struct {
	envelope
	due time.Time
}

func newOrderlyChain(c *cluster) *orderlyChain {
	chain := &orderlyChain{cluster: c, cursor: protocol.Cursor{Block: 1}, from: map[string]int{}}
	c.loses = chain.intercept
	c.network.Tuning.FinalityLimit = time.Hour // A cluster makes no block final.
	return chain
}

func (c *orderlyChain) intercept(sent envelope) (isTaken bool) {
	if c.drops != nil && c.drops(sent) {
		return true
	}
	for len(c.pongs) > 0 && !c.now.Before(c.pongs[0].due) {
		c.inFlight, c.pongs = append(c.inFlight, c.pongs[0].envelope), c.pongs[1:]
	}
	if sent.to != "ferrow" {
		return false
	}
	switch m := sent.message.(type) {
	case *protocol.Legs:
		c.take(sent.from, m)
	case *protocol.Ping:
		c.unanswered = append(c.unanswered, sent)
	default:
		return false
	}
	var left []envelope
	for _, asked := range c.unanswered {
		ping, nowMs := asked.message.(*protocol.Ping), c.now.UnixMilli()
		if ping.CommitCursor.Compare(c.cursor) > 0 {
			left = append(left, asked)
			continue
		}
		pong := envelope{"ferrow", asked.from, &protocol.Pong{
			ID: ping.ID, ChainMs: uint64(nowMs), Sealed: min(c.network.Genesis.BlockAt(0, nowMs), ping.Closed),
			Held: slices.Clone(c.heldLegs), Intent: protocol.Staying, TakesForwardedLegs: !c.isOfRelease6,
		}}
		if c.slowness == 0 {
			c.inFlight = append(c.inFlight, pong)
		} else {
			c.pongs = append(c.pongs, delayedEnvelope{pong, c.now.Add(c.slowness)})
		}
	}
	c.unanswered = left
	return true
}

func (c *orderlyChain) take(from string, m *protocol.Legs) {
	if m.Block == c.cursor.Block {
		c.repeats += min(len(m.Txs), int(c.cursor.Next-min(m.First, c.cursor.Next)))
	}
	if m.After.Compare(c.cursor) > 0 || m.End().Compare(c.cursor) <= 0 {
		return
	}
	news := m.Txs
	if m.Block == c.cursor.Block {
		news = news[c.cursor.Next-m.First:]
	}
	for _, raw := range news {
		if string(raw) != string(c.transfer(0, uint64(c.legs)).Raw) {
			c.t.Errorf("leg %d from %s is another transaction", c.legs, from)
		}
		c.legs++
		c.from[from]++
	}
	c.cursor = m.End()
	c.heldLegs = append(slices.DeleteFunc(c.heldLegs, func(held protocol.Cursor) bool { return held.Block == m.Block }), c.cursor)
	for _, r := range c.replicas {
		if r.name == from && m.Leader != "" {
			c.courier = r
		}
	}
}

// load submits a request in every fifth step, and fails the test if the chain ever ceases to be healthy.
func (c *orderlyChain) load(d time.Duration) {
	c.t.Helper()
	for step := range d / clusterStep {
		if step%5 == 0 {
			c.submitOn(0, c.frames)
		}
		c.step()
		if window := c.leader().window(0); window.First == 0 || !window.Healthy {
			c.t.Fatalf("after %v the block window is %+v", step*clusterStep, window)
		}
	}
}

func (c *orderlyChain) expectAllLegs() {
	c.t.Helper()
	if c.run(80 * time.Millisecond); c.legs != int(c.frames) {
		c.t.Errorf("the chain has %d of %d legs", c.legs, c.frames)
	}
}

func TestAFollowerForwardsTheLeadersLegs(t *testing.T) {
	c := newOrderlyChain(newCluster(t))
	c.run(100 * time.Millisecond)
	c.load(2500 * time.Millisecond) // This spans a seal.
	if c.expectAllLegs(); c.from[c.leader().name] > 0 {
		t.Errorf("the legs came from %v, and %s leads", c.from, c.leader().name)
	}
}

func TestTheLeaderSendsLegsItselfWhereNoCourierWillDo(t *testing.T) {
	withEVM := func(g *genesis.Genesis) {
		g.Chains[0].Engine, g.Alloc = genesis.EVM, map[common.Address]*uint256.Int{txtest.Sender: genesis.Ether(1)}
	}
	for name, begin := range map[string]func(*testing.T) *orderlyChain{
		"an EVM chain": func(t *testing.T) *orderlyChain { return newOrderlyChain(newClusterWith(t, withEVM, "a", "b", "c")) },
		"a chain of release 6": func(t *testing.T) *orderlyChain {
			c := newOrderlyChain(newCluster(t))
			c.isOfRelease6 = true
			return c
		},
		"followers of release 6": func(t *testing.T) *orderlyChain {
			c := newOrderlyChain(newCluster(t))
			c.drops = func(sent envelope) bool {
				if report, isReport := sent.message.(*protocol.ChainStatusReport); isReport {
					report.IsCourier = false
				}
				return false
			}
			return c
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := begin(t)
			c.run(100 * time.Millisecond)
			c.load(200 * time.Millisecond)
			if c.expectAllLegs(); c.courier != nil {
				t.Errorf("%s has forwarded legs", c.courier.name)
			}
		})
	}
}

// Guarantees: G18, G58.
func TestACourierThatFailsLeavesTheChainHealthy(t *testing.T) {
	cut := func(c *orderlyChain, from, to string) {
		c.drops = func(sent envelope) bool { return sent.from == from && sent.to == to }
	}
	for name, fault := range map[string]func(*orderlyChain, *replica){
		"it is paused":                func(_ *orderlyChain, r *replica) { r.busy = true },
		"it dies in silence":          func(_ *orderlyChain, r *replica) { r.dead = true },
		"its disk stalls":             func(_ *orderlyChain, r *replica) { r.slow = true },
		"it restarts":                 func(c *orderlyChain, r *replica) { c.start(r) },
		"it is cut from the chain":    func(c *orderlyChain, r *replica) { cut(c, r.name, "ferrow") },
		"it does not hear its leader": func(c *orderlyChain, r *replica) { cut(c, c.leader().name, r.name) },
		"it loses only legs": func(c *orderlyChain, r *replica) {
			c.drops = func(sent envelope) bool {
				_, areLegs := sent.message.(*protocol.Legs)
				return areLegs && sent.from == r.name
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			for offset := range time.Duration(3) {
				c := newOrderlyChain(newCluster(t))
				c.run(100 * time.Millisecond)
				c.load(100*time.Millisecond + 10*offset*clusterStep)
				fault(c, c.courier)
				c.load(700 * time.Millisecond)
				if c.expectAllLegs(); c.from[c.leader().name] > c.legs/5 {
					t.Errorf("the other follower has not taken over: the legs came from %v, and %s leads", c.from, c.leader().name)
				}
			}
		})
	}
}

// Guarantees: G26.
func TestAChainThatIsSlowByItselfIsNotSentItsLegsAgainAndAgain(t *testing.T) {
	c := newOrderlyChain(newCluster(t))
	c.run(100 * time.Millisecond)
	for step := range time.Duration(1500) {
		c.slowness = step % 200 * time.Millisecond / 2
		if step%5 == 0 {
			c.submitOn(0, c.frames)
		}
		c.step()
	}
	if c.expectAllLegs(); c.repeats > c.legs/20 {
		t.Errorf("of %d legs, %d have come again", c.legs, c.repeats)
	}
}

func TestCouriersTakeOverWhileTheLeadersLinkIsFull(t *testing.T) {
	c := newOrderlyChain(newCluster(t))
	c.run(100 * time.Millisecond)
	leader := c.leader()
	var queue []delayedEnvelope
	c.loses = func(sent envelope) bool {
		if sent.from == leader.name {
			queue = append(queue, delayedEnvelope{sent, c.now.Add(40 * time.Millisecond)})
			return true
		}
		return c.intercept(sent)
	}
	for step := range 1000 {
		if step%5 == 0 {
			c.submitOn(0, c.frames)
		}
		if step == 500 {
			clear(c.from)
		}
		c.step()
		delaying := c.loses
		for c.loses = c.intercept; len(queue) > 0 && !c.now.Before(queue[0].due); queue = queue[1:] {
			c.deliver(queue[0].envelope)
		}
		c.loses = delaying
	}
	if c.from[leader.name] > 0 || len(c.from) == 0 {
		t.Errorf("the legs came from %v, and %s leads", c.from, leader.name)
	}
}

func TestTheLeaderSendsACouriersLegsAtOnce(t *testing.T) {
	for name, event := range map[string]func(*orderlyChain, *replica){
		"if its connection closes": func(c *orderlyChain, leader *replica) {
			leader.Receive(c.now, c.courier.name, &protocol.Disconnected{})
		},
		"if a client awaits them": func(c *orderlyChain, leader *replica) {
			leader.streams.Hurry(protocol.ChainFilterOf(c.network.Genesis.Chains[0].ChainID))
		},
		"if it ceases to lead": func(_ *orderlyChain, leader *replica) { leader.streams.StopLeading() },
	} {
		t.Run(name, func(t *testing.T) {
			c := newOrderlyChain(newCluster(t))
			c.run(100 * time.Millisecond)
			c.load(100 * time.Millisecond)
			c.runUntilPing()
			c.courier.busy = true
			event(c, c.leader())
			end := c.leader().book.CommitCursor(0)
			if c.run(2 * clusterStep); c.cursor.Compare(end) < 0 {
				t.Errorf("the chain has come to %+v of %+v", c.cursor, end)
			}
		})
	}
}
