package gateway

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/gateway/ethrpc"
)

func TestARequestNamesTheBlocksThatWereOpenAtItsArrival(t *testing.T) {
	now := time.Now()
	rules := genesis.Default(now)
	for hasRelease5, want := range map[bool]uint64{true: 7350, false: 0} {
		heard := &heardHeartbeat{&protocol.Heartbeat{HasRelease5: hasRelease5, Slots: []protocol.OpenSlot{{ClosedUntilMs: 7000}}}, now}
		r := &protocol.Request{Txs: []ethtx.Tx{{ChainID: rules.Chains[0].ChainID}}, NamesBlocksAhead: true, TakesAnyPenalty: true}
		if heard.fixTerms(rules, r, now.Add(300*time.Millisecond)); r.ClosedUntilMs != want || r.NeedsRelease5() != hasRelease5 {
			t.Errorf("with release 5 %v: %+v", hasRelease5, r)
		}
	}
}

func TestAStopOutlastsTheLongestCallOfTheSlowestChain(t *testing.T) {
	rules := genesis.Default(time.Now())
	rules.Chains[1].SlotMs = 12_000
	if got := drainTimeout(rules); got <= ethrpc.InclusionTimeout(rules, 1) {
		t.Errorf("calls are cut off after %v", got)
	}
}
