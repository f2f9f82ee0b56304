package gateway

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/gateway/ethrpc"
	"github.com/keelhaul/keelhaul/internal/gateway/forwarder"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/promise"
)

func TestARequestNamesTheBlocksThatWereOpenAtItsArrival(t *testing.T) {
	now := time.Now()
	rules := genesis.Default(now)
	heard := &heardHeartbeat{Heartbeat: &protocol.Heartbeat{Slots: []protocol.OpenSlot{{ClosedUntilMs: 7000}}}, at: now, rules: rules}
	r := &protocol.Request{Txs: []ethtx.Tx{{ChainID: rules.Chains[0].ChainID}}, NamesBlocksAhead: true}
	if heard.fixTerms(r, now.Add(300*time.Millisecond)); r.ClosedUntilMs != 7300 {
		t.Errorf("the request is %+v", r)
	}
}

func TestARequestThatExpiresTellsTheBookHowFarItsGatewaysClockIsAhead(t *testing.T) {
	now := time.Now()
	rules := genesis.Default(now)
	for _, c := range []struct {
		leadMs            int64
		hasRelease6       bool
		expiresAtMs, want uint64
	}{{9000, true, 1, 9000}, {9000, true, 0, 0}, {9000, false, 1, 0}, {protocol.ClockToleranceMs, true, 1, 0}, {-9000, true, 1, 0}} {
		slots := []protocol.OpenSlot{{TimeMs: uint64(now.UnixMilli() - c.leadMs)}}
		heard := &heardHeartbeat{Heartbeat: &protocol.Heartbeat{HasRelease6: c.hasRelease6, Slots: slots}, at: now, rules: rules}
		r := &protocol.Request{Txs: []ethtx.Tx{{ChainID: rules.Chains[0].ChainID}}, ExpiresAtMs: c.expiresAtMs}
		if heard.fixTerms(r, now); r.GatewayLeadMs != c.want || hasTermsToFix(r) != (c.expiresAtMs != 0) {
			t.Errorf("%+v gives the lead %d", c, r.GatewayLeadMs)
		}
	}
}

func TestANewGatewayHoldsTermsUntilItHearsALeader(t *testing.T) {
	now := time.Now()
	rules := genesis.Default(now)
	r := &protocol.Request{Txs: []ethtx.Tx{{ChainID: rules.Chains[0].ChainID}}, NamesBlocksAhead: true}
	var h restartHold
	if h.keep([]*pendingRequest{{replyTarget: replyTarget{request: r}, arrived: now, awaitsLeader: true}}); h.isDue(now) {
		t.Fatal("the request goes on without its terms")
	}
	now = now.Add(2 * time.Second)
	h.heard = &heardHeartbeat{Heartbeat: &protocol.Heartbeat{Slots: []protocol.OpenSlot{{ClosedUntilMs: 7000}}}, at: now, rules: rules}
	if due := h.takeDue(now, 1); len(due) != 1 || r.ClosedUntilMs != 5000 {
		t.Errorf("%d requests go on, and count from %d", len(due), r.ClosedUntilMs)
	}
}

func TestARequestThatIsNotHeldCountsFromItsArrival(t *testing.T) {
	now := time.Now()
	rules := genesis.Default(now)
	countsFrom := func(beforeCutoffMs int64, want promise.BlockNumber) error {
		slots := []protocol.OpenSlot{{ClosedUntilMs: uint64(rules.SealMs(0, 5) - beforeCutoffMs)}}
		r := &protocol.Request{Txs: []ethtx.Tx{{ChainID: rules.Chains[0].ChainID}}, NamesBlocksAhead: true}
		(&heardHeartbeat{Heartbeat: &protocol.Heartbeat{Slots: slots}, at: now, rules: rules}).fixTerms(r, now.Add(transitAllowance))
		if open := rules.BlockAt(0, int64(r.ClosedUntilMs)) + 1; open != want {
			return fmt.Errorf("it arrived %d ms before the cut-off of block 5, and may count from block %d", beforeCutoffMs, open)
		}
		return nil
	}
	if err := errors.Join(countsFrom(1001, 5), countsFrom(1000, 6), countsFrom(1, 6)); err != nil {
		t.Error(err)
	}
}

func TestAStopOutlastsTheLongestCallOfTheSlowestChain(t *testing.T) {
	rules := genesis.Default(time.Now())
	rules.Chains[1].SlotMs = 12_000
	if got := drainTimeout(rules); got <= ethrpc.InclusionTimeout(rules, 1) {
		t.Errorf("calls are cut off after %v", got)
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
		p := newPendingRequest(context.Background(), r)
		g.recovery.allowed = 0
		g.enqueue(p, func(any, error) {})
		allowance = time.UnixMilli(int64(r.ClosedUntilMs)).Sub(p.arrived).Round(10 * time.Millisecond)
	})
	return allowance
}

// newIdleGateway returns a gateway whose event loop the test plays, and whose messages go nowhere.
func newIdleGateway() *gateway {
	g := newGateway(&node.Node{Net: &config.Network{Genesis: defaults}})
	g.Forwarder = forwarder.New[*replyTarget](nowhere{}, 1)
	return g
}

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
		if got := allowanceAfter(t, append([]step{{0, "old", leads(1)}}, steps...)...); got != transitAllowance {
			t.Errorf("after %s, the allowance is %v", name, got)
		}
	}
}

func TestARequestThatAFaultDelaysGetsNoAllowance(t *testing.T) {
	const third = transitAllowance/3 + time.Millisecond
	silence := []step{{after: third}, {after: third}, {after: third}}
	for name, steps := range map[string][]step{
		"a silence":                        silence,
		"the loss of the leader":           append([]step{{0, "old", &protocol.Disconnected{}}}, silence...),
		"a hand-over that came to nothing": append([]step{{0, "old", &protocol.Heartbeat{Epoch: 1, HandsOver: true}}}, silence...),
		"a stall":                          {{transitAllowance, "old", leads(1)}},
	} {
		if got := allowanceAfter(t, append([]step{{0, "old", leads(1)}}, steps...)...); got != 0 {
			t.Errorf("after %s, the allowance is %v", name, got)
		}
	}
}
