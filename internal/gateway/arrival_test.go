package gateway

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/gateway/ethrpc"
	"github.com/keelhaul/keelhaul/internal/gateway/forwarder"
	"github.com/keelhaul/keelhaul/internal/gateway/pipeline"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/promise"
)

func TestAStopOutlastsTheLongestCallOfTheSlowestChain(t *testing.T) {
	rules := genesis.Default(time.Now())
	rules.Chains[1].SlotMs = 12_000
	if got := drainTimeout(rules); got <= ethrpc.InclusionTimeout(rules, 1) {
		t.Errorf("calls are cut off after %v", got)
	}
}

// Guarantees: G30.
func TestAStopOutlastsARequestThatAwaitsARestartAndThenWaitsInTheBook(t *testing.T) {
	for slotMs, longestCall := range map[int64]time.Duration{2000: 13 * time.Second, 4000: 21 * time.Second} {
		rules := genesis.Default(time.Now())
		if rules.SlotMs = slotMs; drainTimeout(rules) <= longestCall {
			t.Errorf("with a slot of %d ms, a call may take %v, and is cut off after %v", slotMs, longestCall, drainTimeout(rules))
		}
	}
}

// A step is what a gateway hears from a sequencer, some time after the step before. A step with no message only lets time pass.
type step struct {
	after   time.Duration
	from    string
	message any
}

// leads returns the heartbeat of an epoch's leader, for which the blocks close as the clock goes.
func leads(epoch promise.Epoch) *protocol.Heartbeat {
	return &protocol.Heartbeat{Epoch: epoch, Leading: true, Slots: make([]protocol.OpenSlot, 1)}
}

// allowanceAfter returns the allowance of a request that is read right after some steps, before the last one's Flush.
func allowanceAfter(t *testing.T, steps ...step) (allowance time.Duration) {
	synctest.Test(t, func(*testing.T) {
		g := newIdleGateway()
		for _, s := range steps {
			g.Tick(time.Now())
			g.Flush(time.Now())
			time.Sleep(s.after)
			if h, isHeartbeat := s.message.(*protocol.Heartbeat); isHeartbeat && h.Leading {
				h.Slots[0].ClosedUntilMs = uint64(time.Now().UnixMilli())
			}
			g.Receive(time.Now(), s.from, s.message)
		}
		r := &protocol.Request{Txs: []ethtx.Tx{{ChainID: ferrow}}, NamesBlocksAhead: true}
		p := pipeline.NewRequest(context.Background(), r)
		g.enqueue(p, func(any, error) {})
		allowance = time.UnixMilli(int64(r.ClosedUntilMs)).Sub(p.Arrived()).Round(10 * time.Millisecond)
	})
	return allowance
}

// newIdleGateway returns a gateway whose event loop the test plays, and whose messages go nowhere. It starts no worker, so requests
// stay in its queue.
func newIdleGateway() *gateway {
	g := newGateway(&node.Node{Net: &config.Network{Genesis: defaults}})
	g.Forwarder = forwarder.New[*pipeline.Request](nowhere{}, 1)
	g.pipeline = pipeline.New(g, 0)
	return g
}

// setBacklog makes the backlog as large as it would be with that many units under way.
func (g *gateway) setBacklog(units int64) { g.Started(g.pipeline.Backlog() - units) }

type nowhere struct{}

func (nowhere) Send(string, any) {}

// Guarantees: G31.
func TestARequestKeepsItsAllowanceThroughAHandOverAndAnyShortGap(t *testing.T) {
	const ms = time.Millisecond
	handsOver := &protocol.Heartbeat{Epoch: 1, HandsOver: true}
	for name, steps := range map[string][]step{
		"a leader":              {{}},
		"a hand-over":           {{10 * ms, "old", handsOver}},
		"the successor's start": {{10 * ms, "old", handsOver}, {10 * ms, "new", leads(2)}},
		"a long hand-over":      {{400 * ms, "old", handsOver}, {400 * ms, "old", handsOver}, {after: 400 * ms}},
		"late heartbeats":       {{after: 450 * ms}, {after: 450 * ms}},
		"a leader that is gone": {{10 * ms, "old", &protocol.Disconnected{}}, {after: 100 * ms}},
		"a short stall":         {{after: 900 * ms}},
	} {
		if got := allowanceAfter(t, append([]step{{0, "old", leads(1)}}, steps...)...); got != pipeline.TransitAllowance {
			t.Errorf("after %s, the allowance is %v", name, got)
		}
	}
}

func TestARequestThatAFaultDelaysGetsNoAllowance(t *testing.T) {
	const third = pipeline.TransitAllowance/3 + time.Millisecond
	silence := []step{{after: third}, {after: third}, {after: third}}
	for name, steps := range map[string][]step{
		"a silence":                        silence,
		"the loss of the leader":           append([]step{{0, "old", &protocol.Disconnected{}}}, silence...),
		"a hand-over that came to nothing": append([]step{{0, "old", &protocol.Heartbeat{Epoch: 1, HandsOver: true}}}, silence...),
		"a stall":                          {{pipeline.TransitAllowance, "old", leads(1)}},
	} {
		if got := allowanceAfter(t, append([]step{{0, "old", leads(1)}}, steps...)...); got != 0 {
			t.Errorf("after %s, the allowance is %v", name, got)
		}
	}
}
