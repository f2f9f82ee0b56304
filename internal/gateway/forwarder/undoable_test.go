package forwarder

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
)

func TestARefusalThatAnOlderLogCouldUndoWaitsForSettlement(t *testing.T) {
	basis := protocol.Basis{Index: 9, Term: 2}
	for name, c := range map[string]struct {
		isResent, isRevised bool
		held                protocol.Basis
		want                refusal.Reason
	}{
		"ordinary":           {want: refusal.BlockFull},
		"resent, and held":   {isResent: true, held: basis, want: refusal.BlockFull},
		"revised, and held":  {isRevised: true, held: protocol.Basis{Index: 12, Term: 3}, want: refusal.BlockFull},
		"resent, not held":   {isResent: true, held: protocol.Basis{Index: 8, Term: 2}, want: refusal.OutcomeUnknown},
		"revised, not held":  {isRevised: true, want: refusal.OutcomeUnknown},
		"another era's held": {isRevised: true, held: protocol.Basis{Term: protocol.Era(1).FirstTerm()}, want: refusal.OutcomeUnknown},
	} {
		h := newHarness()
		h.receive("a", &protocol.Heartbeat{Epoch: 1, Leading: true})
		h.submit(2, 0)
		if c.isResent {
			h.receive("b", &protocol.Heartbeat{Epoch: 2, Leading: true})
		}
		m := h.sent[len(h.sent)-1].message.(*protocol.Submit)
		h.receive("b", &protocol.Answer{
			Incarnation: m.Incarnation, Session: m.Session, Unheld: basis, IsRevised: c.isRevised,
			Outcomes: []protocol.Outcome{{Refusal: refusal.BlockFull}, {Number: 42}},
		})
		if _, isGiven := h.results[0]; isGiven == (c.isResent || c.isRevised) || h.results[1].Number != 42 {
			t.Errorf("%s: the answer gave %+v at once", name, h.results)
		}
		h.receive("c", &protocol.Heartbeat{Epoch: 2, Held: c.held})
		h.wait(UnknownAfter + tick)
		if got := h.results[0].Refusal; got != c.want || h.Backlog() > 0 {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

func TestARequestThatAnEarlierLogMayHaveAdmittedIsNotSentToTheNext(t *testing.T) {
	h := newHarness()
	h.receive("a", &protocol.Heartbeat{Epoch: 1, Leading: true})
	h.submit(1, 0)
	h.take()
	h.receive("b", &protocol.Heartbeat{Epoch: 2_000_001, Leading: true, Log: 2})
	if frames := h.take(); len(frames) > 0 || h.results[0].Refusal != refusal.OutcomeUnknown {
		t.Errorf("it was sent again in %d frames, and has ended in %+v", len(frames), h.results)
	}
}
