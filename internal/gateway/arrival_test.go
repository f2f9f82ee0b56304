package gateway

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/gateway/ethrpc"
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

func TestARequestThatAHandOverDelaysKeepsItsAllowance(t *testing.T) {
	now, g := time.Now(), new(gateway)
	g.lastHeartbeat.Store(&heardHeartbeat{at: now.Add(-2 * maxHeartbeatGap)})
	g.noteHandOver(now.Add(-maxHeartbeatGap))
	heard, later := g.lastHeartbeat.Load(), now.Add(transitAllowance)
	if during, failed := heard.allowance(now, now, false), heard.allowance(later, later, false); during != transitAllowance || failed != 0 {
		t.Errorf("the allowance is %v during a hand-over, and %v once that has come to nothing", during, failed)
	}
}

func TestARequestThatAFaultDelaysGetsNoAllowance(t *testing.T) {
	now := time.Now()
	before := now.Add(-700 * time.Millisecond)
	heard, silent := &heardHeartbeat{at: now}, &heardHeartbeat{at: before}
	got := [...]time.Duration{
		heard.allowance(now, now, true), heard.allowance(before, now, true), heard.allowance(now, now, false), silent.allowance(now, now, true),
	}
	if got != [4]time.Duration{transitAllowance} {
		t.Errorf("with no fault, a stall, no leader and a silent one, the allowances are %v", got)
	}
}
