package admission

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/accounts"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/promise"
)

// Guarantees: G10, G29.
func TestAnyClockRefusesAnExpiredRequestButNotForGood(t *testing.T) {
	const day = 86_400_000
	for name, c := range map[string]struct {
		rules               Rules
		leaderMs, gatewayMs uint64 // how far ahead each clock is
		leads               []ClockLead
		want                refusal.Reason
	}{
		"no clock has passed it":      {Rules11, 0, 500, []ClockLead{{ferrow, 500}}, refusal.None},
		"its chain's has":             {Rules11, 0, 0, []ClockLead{{quay, 30}, {ferrow, 501}}, refusal.Unavailable},
		"another chain's has":         {Rules11, 0, 0, []ClockLead{{quay, day}}, refusal.None},
		"its gateway's has":           {Rules11, 0, 501, nil, refusal.Unavailable},
		"its gateway's has, long ago": {Rules11, 0, 1 << 60, nil, refusal.Unavailable},
		"the leader's has, by a day":  {Rules11, day, 0, nil, refusal.Unavailable},
		"the same in an old entry":    {Rules10, day, 0, nil, refusal.None},
	} {
		r := newRig(t)
		r.Rules = c.rules
		now := uint64(r.genesis.SealMs(ferrow, 5))
		request := r.request(nonce(0))
		ask := func(e Entry) Decision {
			e.Rules, e.Frames = c.rules, [][]byte{protocol.AppendRequest(nil, request)}
			return r.apply(e)[0]
		}
		request.ExpiresAtMs, request.GatewayLeadMs = now+500, c.gatewayMs
		if d := ask(Entry{TimeMs: now + c.leaderMs, ClockLeads: c.leads}); d.Refusal != c.want {
			t.Errorf("%s: got %v", name, d.Refusal)
		}
		if request.GatewayLeadMs = 0; ask(Entry{TimeMs: now}).Batch == nil {
			t.Errorf("%s: a copy is refused although that clock was wrong", name)
		}
	}
}

func TestARequestExpiresByItsGatewaysClockWhileItWaits(t *testing.T) {
	w := newWalletRig(t)
	w.timeOfDayMs = uint64(w.genesis.SealMs(ferrow, 4))
	late := w.call(nonce(1))
	late.ExpiresAtMs, late.GatewayLeadMs = w.timeOfDayMs+9500, 9000
	w.send(late)
	w.expect("waits")
	w.timeOfDayMs += 501
	w.send(w.call(nonce(0)))
	w.expect("unavailable 5.0")
}

func TestASlowCommitIsLateOnceAnyClockHasPassedAnExpiry(t *testing.T) {
	r := newRig(t)
	request := r.request(nonce(0))
	entry := func() *Entry { return &Entry{Frames: [][]byte{protocol.AppendRequest(nil, request)}} }
	request.ExpiresAtMs = 10_500
	if r.HasExpiryIn(entry(), 1000, 2000) || !r.HasExpiryIn(entry(), 1000, 2000, ClockLead{ferrow, 9000}) {
		t.Error("a chain's clock does not count")
	}
	if request.GatewayLeadMs = 9000; !r.HasExpiryIn(entry(), 1000, 2000) {
		t.Error("the gateway's clock does not count")
	}
}

// overrideThrough starts the book anew after an override that skips the blocks up to last, and reopens Ferrow.
func (r *rig) overrideThrough(last promise.BlockNumber) {
	r.apply(Entry{Override: &Override{NextSequence: 1000, Closed: []promise.BlockNumber{last, last}}, TimeMs: 1})
	r.status.Chains[ferrow].Final = last
	r.sendStatus()
	r.apply(Entry{AccountsChunk: r.chunkOf(accounts.New(r.genesis.Funding()), 0)})
}

// Guarantees: G10.
func TestOnlyAFirstBlockBeyondALostLogRulesOutItsPromise(t *testing.T) {
	r := newRig(t)
	r.overrideThrough(20)
	r.save(0)
	r.restart()
	r.windows[ferrow].First = 1001
	for first, mayBeLost := range map[promise.BlockNumber]bool{0: true, 20: true, 21: false} {
		request := r.untilBlock(1, 1000)
		request.Blocks[0].Min = first
		if d := r.ask(request); d.Refusal != refusal.Expired || (d.OverriddenAtMs != 0) != mayBeLost || d.NeverPromised == mayBeLost {
			t.Errorf("from block %d on, the request got %+v", first, d)
		}
	}
	if slot := r.Slot(ferrow, &r.windows[ferrow]); slot.LastLostBlock != 20 {
		t.Errorf("the slot is %+v", slot)
	}
}

// Guarantees: G6.
func TestARequestThatNamesItsLastBlockGetsNoSecondPromiseAfterAnOverride(t *testing.T) {
	r := newRig(t)
	r.overrideThrough(20)
	if d := r.ask(r.untilBlock(1, 20)); d.Refusal != refusal.Expired {
		t.Errorf("a repeat got %+v", d)
	}
	r.promised(spend{from: 1})
}
