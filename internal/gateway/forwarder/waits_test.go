package forwarder

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/gateway/forwarder/forwardertest"
	"github.com/keelhaul/keelhaul/promise"
)

// answerLast answers the frame that was sent last, and returns that frame.
func (h *harness) answerLast(outcomes ...protocol.Outcome) *protocol.Submit {
	last := h.sent[len(h.sent)-1]
	m := last.message.(*protocol.Submit)
	h.receive(last.peer, &protocol.Answer{Incarnation: m.Incarnation, Session: m.Session, Frame: m.Frame, Outcomes: outcomes})
	return m
}

func endOfWait(frame *protocol.Submit, ticket uint64, outcome protocol.Outcome) *protocol.Answer {
	return &protocol.Answer{
		Incarnation: frame.Incarnation, Session: frame.Session, Frame: protocol.FirstWaitedFrame + ticket,
		Tickets: []uint64{99, ticket}, Outcomes: []protocol.Outcome{{}, outcome}, // Nobody waits for ticket 99.
	}
}

func TestAWaitEndsOnlyInTheSessionThatSentItsRequestLast(t *testing.T) {
	h := newHarness()
	ticket := protocol.Outcome{WaitMs: 8000, Number: 7}
	h.receive("a", &protocol.Heartbeat{Epoch: 1, Leading: true})
	h.submit(1, 0)
	first := h.answerLast(ticket)
	h.receive("b", &protocol.Heartbeat{Epoch: 2, Leading: true})
	second := h.answerLast(ticket)
	h.receive("a", endOfWait(first, 7, protocol.Outcome{Refusal: refusal.NonceTooHigh}))
	h.receive("b", endOfWait(second, 7, protocol.Outcome{Deferred: true}))
	if len(h.results) > 0 || first == second {
		t.Fatalf("the request was not sent again, or has ended in %+v", h.results)
	}
	late := endOfWait(second, 7, protocol.Outcome{Number: 42})
	late.Late, late.Outcomes = true, late.Outcomes[1:]
	h.receive("b", late)
	if h.results[0].Number != 42 || h.Backlog() > 0 {
		t.Fatalf("got %+v", h.results)
	}
}

func TestAWaitWithoutAnEndHasAnUnknownOutcome(t *testing.T) {
	h := newHarness()
	h.receive("a", &protocol.Heartbeat{Epoch: 1, Leading: true})
	h.submit(1, 0)
	h.answerLast(protocol.Outcome{WaitMs: 8000, Number: 7})
	for _, step := range []struct {
		passes time.Duration
		want   refusal.Reason
	}{{8 * time.Second, refusal.None}, {WaitGrace, refusal.OutcomeUnknown}} {
		h.now = h.now.Add(step.passes)
		h.Tick(h.now)
		h.flush()
		if got := h.results[0].Refusal; got != step.want {
			t.Fatalf("got %v, want %v", got, step.want)
		}
	}
}

// A gateway's tags are pointers, so it must not be asked about a request that the Forwarder no longer has (bug 2740).
//
// Guarantees: G19.
func TestThePromiseOfAWaitThatWasGivenUpIsIgnored(t *testing.T) {
	receipt := protocol.Outcome{Statement: wire.AppendStatement(nil, &promise.Promise{Legs: []promise.Leg{{ChainID: 1}}})}
	for _, isDeferred := range []bool{false, true} {
		h := newHarness()
		h.receive("a", &protocol.Heartbeat{Epoch: 1, Leading: true})
		h.submit(1, 0)
		frame := h.answerLast(protocol.Outcome{WaitMs: 1000, Number: 7})
		h.wait(UnknownAfter + tick)
		h.AwaitedChains = func(uint64) protocol.ChainFilter {
			t.Errorf("deferred %v: the Forwarder asked about a tag that it does not have", isDeferred)
			return 0
		}
		answer := endOfWait(frame, 7, receipt)
		if isDeferred {
			h.receive("a", endOfWait(frame, 7, protocol.Outcome{Deferred: true}))
			answer.Late, answer.Outcomes = true, answer.Outcomes[1:]
		}
		h.receive("a", answer)
		if got := h.results[0].Refusal; got != refusal.OutcomeUnknown || h.Backlog() != 0 {
			t.Errorf("deferred %v: got %v, with a backlog of %d", isDeferred, got, h.Backlog())
		}
	}
}

// Guarantees: G16.
func TestAWaitThatBeginsLateEndsByTheRequestsLatestTime(t *testing.T) {
	const latest, stall = 9500 * time.Millisecond, 3 * time.Second
	h := newHarness()
	h.SubmitWithin(Limits{h.now.Add(UnknownAfter), h.now.Add(UnknownAfter), h.now.Add(latest)}, wire.AppendBytes(nil, make([]byte, 8)), 1, 0)
	h.wait(stall)
	h.receive("a", forwardertest.LeaderHeartbeat(1))
	answer := forwardertest.Answer(h.take()[0])
	answer.Outcomes[0].WaitMs = 8500
	h.receive("a", answer)
	if h.wait(latest - stall - tick); len(h.results) > 0 {
		t.Fatal("the request has ended early")
	}
	if h.wait(tick); h.results[0].Refusal != refusal.OutcomeUnknown {
		t.Errorf("%v after its arrival, the results are %v", latest, h.results)
	}
}
