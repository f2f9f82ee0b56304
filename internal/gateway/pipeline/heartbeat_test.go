package pipeline

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
	"github.com/keelhaul/keelhaul/promise"
)

func TestARequestNamesTheBlocksThatWereOpenAtItsArrival(t *testing.T) {
	now := time.Now()
	rules := genesis.Default(now)
	heard := &Heartbeat{Heartbeat: &protocol.Heartbeat{Slots: []protocol.OpenSlot{{ClosedUntilMs: 7000}}}, At: now, rules: rules}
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
		heard := &Heartbeat{Heartbeat: &protocol.Heartbeat{HasRelease6: c.hasRelease6, Slots: slots}, At: now, rules: rules}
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
	if h.keep([]*Request{{Terms: r, arrived: now, awaitsLeader: true}}); h.isDue(now) {
		t.Fatal("the request goes on without its terms")
	}
	now = now.Add(2 * time.Second)
	h.heard = &Heartbeat{Heartbeat: &protocol.Heartbeat{Slots: []protocol.OpenSlot{{ClosedUntilMs: 7000}}}, At: now, rules: rules}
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
		(&Heartbeat{Heartbeat: &protocol.Heartbeat{Slots: slots}, At: now, rules: rules}).fixTerms(r, now.Add(TransitAllowance))
		if open := rules.BlockAt(0, int64(r.ClosedUntilMs)) + 1; open != want {
			return fmt.Errorf("it arrived %d ms before the cut-off of block 5, and may count from block %d", beforeCutoffMs, open)
		}
		return nil
	}
	if err := errors.Join(countsFrom(1001, 5), countsFrom(1000, 6), countsFrom(1, 6)); err != nil {
		t.Error(err)
	}
	knownbug.Expect(t, 1333, func() error { return countsFrom(500, 5) })
}

func TestTheQueueHeedsTheBacklogThatAHeartbeatGrants(t *testing.T) {
	now := time.Now()
	q := New(&rig{rules: genesis.Default(now)}, 0)
	q.Hear(now, &protocol.Heartbeat{Grant: protocol.Grant{BacklogUnits: 5000}})
	q.waiting.standing.restartIfCalm(now, 0)
	if got := q.waiting.standing.allowedBacklog(now); got != 5000 {
		t.Errorf("a new queue may grow to %d", got)
	}
}
