package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/gateway/ethrpc"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

func TestARequestNamesTheBlocksThatWereOpenAtItsArrival(t *testing.T) {
	now := time.Now()
	rules := genesis.Default(now)
	for hasRelease5, want := range map[bool]uint64{true: 7300, false: 0} {
		heard := &heardHeartbeat{&protocol.Heartbeat{HasRelease5: hasRelease5, Slots: []protocol.OpenSlot{{ClosedUntilMs: 7000}}}, now, rules}
		r := &protocol.Request{Txs: []ethtx.Tx{{ChainID: rules.Chains[0].ChainID}}, NamesBlocksAhead: true, TakesAnyPenalty: true}
		if heard.fixTerms(r, now.Add(300*time.Millisecond)); r.ClosedUntilMs != want || r.NeedsRelease5() != hasRelease5 {
			t.Errorf("with release 5 %v: %+v", hasRelease5, r)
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
	h.heard = &heardHeartbeat{&protocol.Heartbeat{HasRelease5: true, Slots: []protocol.OpenSlot{{ClosedUntilMs: 7000}}}, now, rules}
	if due := h.takeDue(now, 1); len(due) != 1 || r.ClosedUntilMs != 5000 {
		t.Errorf("%d requests go on, and count from %d", len(due), r.ClosedUntilMs)
	}
}

func TestARequestThatIsNotHeldCountsFromItsArrival(t *testing.T) {
	now := time.Now()
	rules := genesis.Default(now)
	justBeforeCutoff := rules.SealMs(0, 5) - 500
	slots := []protocol.OpenSlot{{ClosedUntilMs: uint64(justBeforeCutoff)}}
	r := &protocol.Request{Txs: []ethtx.Tx{{ChainID: rules.Chains[0].ChainID}}, NamesBlocksAhead: true}
	(&heardHeartbeat{&protocol.Heartbeat{HasRelease5: true, Slots: slots}, now, rules}).fixTerms(r, now.Add(transitAllowance))
	knownbug.Expect(t, 1333, func() error {
		if open := rules.BlockAt(0, int64(r.ClosedUntilMs)) + 1; open != 5 {
			return fmt.Errorf("it arrived while block 5 was open, and may count from block %d", open)
		}
		return nil
	})
}

func TestAStopOutlastsTheLongestCallOfTheSlowestChain(t *testing.T) {
	rules := genesis.Default(time.Now())
	rules.Chains[1].SlotMs = 12_000
	if got := drainTimeout(rules); got <= ethrpc.InclusionTimeout(rules, 1) {
		t.Errorf("calls are cut off after %v", got)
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
