package forwarder

import (
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/gateway/forwarder/forwardertest"
	"github.com/keelhaul/keelhaul/promise"
)

// Guarantees: G22.
func TestAHeldReceiptLeavesOnlyOnTheWordOfItsLeader(t *testing.T) {
	bundle := &promise.Promise{Deadline: 30, Legs: []promise.Leg{{ChainID: 1, BlockNumber: 5, Position: 2}, {ChainID: 2, BlockNumber: 7}}}
	receipt := protocol.Outcome{Statement: wire.AppendStatement(nil, bundle)}
	delivered := func(epoch promise.Epoch, height uint64, next promise.Position) *protocol.Delivered {
		return &protocol.Delivered{Epoch: epoch, SettlementHeight: height, Chains: []protocol.DeliveredLegs{
			{ChainID: 1, End: protocol.Cursor{Block: 5, Next: next}}, {ChainID: 2, End: protocol.Cursor{Block: 8}},
		}}
	}
	answer := func(h *harness) {
		last := h.sent[len(h.sent)-1]
		m := forwardertest.Answer(last.message.(*protocol.Submit))
		m.Outcomes[0] = receipt
		h.receive(last.peer, m)
	}
	for name, c := range map[string]struct {
		events func(*harness)
		want   string
	}{
		"both chains have their legs": {func(h *harness) { answer(h); h.receive("a", delivered(1, 9, 3)) }, "a receipt"},
		"the word came first":         {func(h *harness) { h.receive("a", delivered(1, 9, 3)); answer(h) }, "a receipt"},
		"one lacks its leg":           {func(h *harness) { answer(h); h.receive("a", delivered(1, 30, 2)) }, "nothing"},
		"the deadline has passed":     {func(h *harness) { answer(h); h.receive("a", delivered(1, 31, 2)) }, "a receipt"},
		"another epoch's word":        {func(h *harness) { answer(h); h.receive("a", delivered(2, 9, 3)) }, "nothing"},
		"an override": {func(h *harness) {
			answer(h)
			h.receive("b", &protocol.Heartbeat{Epoch: 2, Leading: true, Log: 2})
			h.receive("b", delivered(2, 9, 3))
		}, refusal.OutcomeUnknown.String()},
	} {
		h := newHarness()
		h.AwaitedChains = func(uint64) protocol.ChainFilter { return protocol.ChainFilterOf(1) | protocol.ChainFilterOf(2) }
		h.receive("a", forwardertest.LeaderHeartbeat(1))
		h.submit(1, 0)
		c.events(h)
		got := "nothing"
		if outcome, hasEnded := h.results[0]; len(outcome.Statement) > 0 {
			got = "a receipt"
		} else if hasEnded {
			got = outcome.Refusal.String()
		}
		if got != c.want {
			t.Errorf("%s: the client gets %s, and not %s", name, got, c.want)
		}
	}
}

func TestHeldReceiptsLeaveAsEachOfTheirChainsGetsItsLegs(t *testing.T) {
	h := newHarness()
	h.AwaitedChains = func(uint64) protocol.ChainFilter { return protocol.ChainFilterOf(1) | protocol.ChainFilterOf(2) }
	h.receive("a", forwardertest.LeaderHeartbeat(1))
	promised := [][]promise.Leg{ // A repeat's promise is older than those before it.
		{{ChainID: 1, Position: 5}},
		{{ChainID: 1, Position: 2}, {ChainID: 2, Position: 7}},
		{{ChainID: 2, Position: 1}, {ChainID: 1, Position: 3}, {ChainID: 1, Position: 4}},
		{{ChainID: 1, Position: 0}},
	}
	for tag, legs := range promised {
		h.submit(1, 0)
		m := forwardertest.Answer(h.sent[len(h.sent)-1].message.(*protocol.Submit))
		m.Outcomes[0] = protocol.Outcome{Statement: wire.AppendStatement(nil, &promise.Promise{Deadline: 30, Legs: legs})}
		if h.receive("a", m); len(h.results) > 0 {
			t.Fatalf("receipt %d has left at once", tag)
		}
	}
	var ends [3]promise.Position
	for step := range 16 {
		chain := uint64(1 + step%2)
		ends[chain]++
		h.receive("a", &protocol.Delivered{Epoch: 1, Chains: []protocol.DeliveredLegs{{ChainID: chain, End: protocol.Cursor{Next: ends[chain]}}}})
		for tag, legs := range promised {
			isLacking := slices.ContainsFunc(legs, func(leg promise.Leg) bool { return leg.Position >= ends[leg.ChainID] })
			if _, hasLeft := h.results[uint64(tag)]; hasLeft == isLacking {
				t.Fatalf("the chains have come to %v, and receipt %d has left: %t", ends[1:], tag, hasLeft)
			}
		}
	}
}
