package gateway

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/promise"
)

func (s *testNetwork) firstSlot() (slot struct {
	FinalBlock, TimeMs, ClosedUntilMs hexutil.Uint64
	Accepting                         bool
}) {
	var slots []json.RawMessage
	if err := json.Unmarshal(s.post("/", "keelhaul_slots", "[]").Result, &slots); err != nil || json.Unmarshal(slots[0], &slot) != nil {
		s.t.Fatal(slots, err)
	}
	return slot
}

func TestTheFinalBlockIsKnownWithoutALeader(t *testing.T) {
	s := newTestNetwork(t)
	stopOracle := s.serve("oracle-1", jsonrpc.Methods{"keelhaul_getFinalBlock": always(map[string]string{"number": "0x3"}, nil)})
	if slot := s.firstSlot(); slot.FinalBlock != 3 {
		t.Errorf("before any leader, the slot is %+v", slot)
	}
	stopOracle()
	s.startLeader("sequencer-1", &fakeLeader{epoch: 1, final: 7})()
	for s.firstSlot().Accepting {
		time.Sleep(tick)
	}
	if slot := s.firstSlot(); slot.FinalBlock != 7 {
		t.Errorf("after the leader, the slot is %+v", slot)
	}
}

func TestBlocksThatTheLastLeaderHasClosedStayClosedWithoutALeader(t *testing.T) {
	s := newTestNetwork(t)
	closedUntilMs := uint64(time.Now().Add(time.Hour).UnixMilli())
	s.startLeader("sequencer-1", &fakeLeader{epoch: 1, editSlots: func(slots []protocol.OpenSlot) { slots[0].ClosedUntilMs = closedUntilMs }})()
	for s.firstSlot().Accepting {
		time.Sleep(tick)
	}
	if slot := s.firstSlot(); uint64(slot.ClosedUntilMs) < closedUntilMs {
		t.Errorf("clients are told that seals are closed until %d, but their requests count from %d", uint64(slot.ClosedUntilMs), closedUntilMs)
	}
}

func TestAMemberOrAChainTellsTheFinalBlockWhileNoOracleDoes(t *testing.T) {
	for name, method := range map[string]string{"settlement-1": "keelhaul_getFinalBlock", "ferrow": "eth_getHeaderByNumber"} {
		s := newTestNetwork(t)
		s.serve(name, jsonrpc.Methods{method: always(map[string]string{"number": "0x3"}, nil)})
		for deadline := time.Now().Add(10 * time.Second); s.firstSlot().FinalBlock != 3; time.Sleep(tick) {
			if time.Now().After(deadline) {
				t.Fatalf("the gateway does not ask %s", name)
			}
		}
	}
}

func TestNoSingleWrongClockMovesTheTimeThatClientsCountFrom(t *testing.T) {
	const hour = time.Hour
	for name, c := range map[string]struct {
		leaderLag   time.Duration // behind the gateway
		chainsAhead int           // how many are an hour ahead of the leader
		wantLag     time.Duration
	}{
		"the leader is slow":                   {hour, 6, 0},
		"the gateway is fast":                  {hour, 0, hour},
		"the gateway and a chain are fast":     {hour, 1, hour},
		"the chains are fast":                  {0, 6, 0},
		"the leader and one chain are as slow": {hour, 5, 0},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestNetwork(t)
			s.startLeader("sequencer-1", &fakeLeader{epoch: 1, editSlots: func(slots []protocol.OpenSlot) {
				for i := range slots {
					if slots[i].TimeMs = uint64(time.Now().Add(-c.leaderLag).UnixMilli()); i < c.chainsAhead {
						slots[i].ChainLeadMs = uint64(hour.Milliseconds())
					}
				}
			}})
			slot := s.firstSlot()
			for ; !slot.Accepting; slot = s.firstSlot() {
				time.Sleep(tick)
			}
			if lag := time.Since(time.UnixMilli(int64(slot.TimeMs))).Round(hour); lag != c.wantLag {
				t.Errorf("clients are told a time %v behind the gateway's, want %v", lag, c.wantLag)
			}
		})
	}
}

func TestAGatewayWithASlowClockDoesNotCallADuePromiseOpen(t *testing.T) {
	lookUpAtASilentChain(t, &fakeLeader{epoch: 1, clockAhead: 2 * time.Hour})
}

func TestAPromiseThatIsDueByItsChainsClockIsNotCalledOpen(t *testing.T) {
	lookUpAtASilentChain(t, &fakeLeader{epoch: 1, chainAhead: 2 * time.Hour})
	lookUpAtASilentChain(t, &fakeLeader{epoch: 1, closesChains: true}) // The gateway has never learned that clock.
}

// lookUpAtASilentChain looks up a promise whose block seals in an hour, by the gateway's clock.
func lookUpAtASilentChain(t *testing.T, leader *fakeLeader) {
	s := newTestNetwork(t)
	p := oldPromise
	p.Legs = []promise.Leg{{ChainID: ferrow, TxHash: oldTx.Hash(), BlockNumber: s.Genesis.BlockAt(0, time.Now().Add(time.Hour).UnixMilli())}}
	found := map[string]any{"promise": json.RawMessage(p.AppendJSON(nil)), "status": "pending"}
	s.serve("oracle-1", jsonrpc.Methods{"keelhaul_findPromise": always(found, nil)})
	s.startLeader("sequencer-1", leader)
	if answer := s.post("/", "keelhaul_getTransactionStatus", fmt.Sprintf("[%q]", oldTx.Hash())); answer.gist() != "unavailable" {
		t.Errorf("with a silent chain, the answer is %s", answer.gist())
	}
}
