package forwarder

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/gateway/forwarder/forwardertest"
	"github.com/keelhaul/keelhaul/promise"
)

const tick = 5 * time.Millisecond

// A harness drives a Forwarder whose requests are numbered from 0, and records the Forwarder's messages and Results.
type harness struct {
	*Forwarder[uint64]
	now     time.Time
	next    uint64
	sent    []packet
	results map[uint64]protocol.Outcome
}

// packet is a message and the peer at its other end.
type packet struct {
	peer    string
	message any
}

// newHarness returns a forwarder with a fake clock and no network. The forwarder has EagerFrames set to 2, and an
// arbitrary incarnation.
func newHarness() *harness {
	h := &harness{now: time.Unix(1e9, 0), results: map[uint64]protocol.Outcome{}}
	h.Forwarder = New[uint64](h, 77)
	h.EagerFrames = 2
	return h
}

func (h *harness) Send(to string, message any) {
	if _, isAck := message.(*protocol.HeartbeatAck); !isAck {
		h.sent = append(h.sent, packet{to, message})
	}
}

// flush collects the forwarder's results by tag, and panics if a request gets a second result.
func (h *harness) flush() {
	for _, result := range h.Flush(h.now) {
		if _, again := h.results[result.Tag]; again {
			panic(fmt.Sprint("a second result for ", result.Tag))
		}
		h.results[result.Tag] = result.Outcome
	}
}

// submit submits count requests, each with size bytes of padding, and flushes.
func (h *harness) submit(count, size int) {
	for range count {
		h.Submit(h.now, wire.AppendBytes(nil, binary.BigEndian.AppendUint64(make([]byte, size), h.next)), h.next)
		h.next++
	}
	h.flush()
}

// receive delivers a message to the forwarder, and then flushes.
func (h *harness) receive(from string, message any) {
	h.Receive(h.now, from, message)
	h.flush()
}

// wait advances the clock. If there is a leader, it sends a heartbeat in every tick.
func (h *harness) wait(d time.Duration) {
	for end := h.now.Add(d); h.now.Before(end); {
		h.now = h.now.Add(tick)
		if leader, epoch := h.Leader(); leader != "" {
			h.Receive(h.now, leader, forwardertest.LeaderHeartbeat(epoch))
		}
		h.Tick(h.now)
		h.flush()
	}
}

// take returns the frames that were sent since the last call.
func (h *harness) take() (frames []*protocol.Submit) {
	for _, p := range h.sent {
		frames = append(frames, p.message.(*protocol.Submit))
	}
	h.sent = nil
	return frames
}

// expectSizes checks how many requests each frame holds, and returns the frames.
func expectSizes(t *testing.T, frames []*protocol.Submit, want ...int) []*protocol.Submit {
	t.Helper()
	var sizes []int
	for _, frame := range frames {
		sizes = append(sizes, len(forwardertest.RequestNumbers(frame)))
	}
	if !slices.Equal(sizes, want) {
		t.Fatalf("frames of %v requests, want %v", sizes, want)
	}
	return frames
}

func TestFramesGrowWithLoad(t *testing.T) {
	h := newHarness()
	h.receive("a", forwardertest.LeaderHeartbeat(1))
	for range 7 {
		h.submit(1, 0)
	}
	first := expectSizes(t, h.take(), 1, 1)
	h.receive("a", forwardertest.Answer(first[1]))
	expectSizes(t, h.take(), 5)
	h.submit(3, 400<<10)
	h.submit(1, 2<<20)
	expectSizes(t, h.take(), 2, 1, 1)
	h.submit(100*protocol.MaxFrameRequests, 0)
	expectSizes(t, h.take(), slices.Repeat([]int{protocol.MaxFrameRequests}, maxFrames-5)...)
}

func TestAPossibleLossStartsASessionWithAllUnansweredRequests(t *testing.T) {
	for name, disrupt := range map[string]func(*harness){
		"new leader": func(h *harness) { h.receive("b", forwardertest.LeaderHeartbeat(3)) },
		"new epoch":  func(h *harness) { h.receive("a", forwardertest.LeaderHeartbeat(3)) },
		"no answer":  func(h *harness) { h.wait(minResendTimeout) },
		"disconnected": func(h *harness) {
			h.receive("a", &protocol.Disconnected{})
			h.receive("a", forwardertest.LeaderHeartbeat(2))
		},
		"stepped down": func(h *harness) {
			h.receive("a", &protocol.Heartbeat{Epoch: 2})
			h.receive("a", forwardertest.LeaderHeartbeat(2))
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness()
			h.receive("a", forwardertest.LeaderHeartbeat(2))
			h.submit(2, 0)
			h.submit(1, 0)
			old := h.take()
			h.receive("a", forwardertest.Answer(old[1]))
			h.submit(1, 0)
			h.submit(1, 0)
			h.receive("c", forwardertest.LeaderHeartbeat(1))
			h.receive("c", &protocol.Disconnected{})
			expectSizes(t, h.take(), 1)

			disrupt(h)
			again := expectSizes(t, h.take(), 4)[0]
			_, epoch := h.Leader()
			startsNewSession := again.Session > old[0].Session && again.Frame == 0 && again.Epoch == epoch
			if !startsNewSession || !slices.Equal(forwardertest.RequestNumbers(again), []uint64{0, 1, 3, 4}) {
				t.Fatalf("sent %+v", again)
			}
			stale := forwardertest.Answer(again)
			foreign := forwardertest.Answer(again)
			stale.Session = old[0].Session
			foreign.Incarnation = 1
			h.receive("a", stale)
			h.receive("a", foreign)
			if len(h.results) != 1 {
				t.Fatalf("took an answer that is not for this session: %v", h.results)
			}
		})
	}
}

// Guarantees: G10.
func TestOnlyWhatWasNeverSentIsUnavailable(t *testing.T) {
	for _, disconnected := range []bool{false, true} {
		h := newHarness()
		h.receive("a", forwardertest.LeaderHeartbeat(1))
		h.submit(1, 0)
		if disconnected {
			h.receive("a", &protocol.Disconnected{})
			h.submit(1, 0)
		}
		h.wait(UnavailableAfter - tick)
		if len(h.results) > 0 {
			t.Fatalf("gave up early: %v", h.results)
		}
		h.wait(tick)
		if disconnected && h.results[1].Refusal != refusal.Unavailable {
			t.Fatalf("the unsent request: %v", h.results)
		}
		h.wait(UnknownAfter - UnavailableAfter)
		if h.results[0].Refusal != refusal.OutcomeUnknown || h.Backlog() != 0 {
			t.Fatalf("the sent request: %v", h.results)
		}
		if sent := len(h.take()); sent > 4 {
			t.Fatalf("sent %d times, with no backoff", sent)
		}
	}
}

func TestASilentLeaderIsForgotten(t *testing.T) {
	h := newHarness()
	h.receive("a", &protocol.Heartbeat{Epoch: 1, Leading: true, Slots: []protocol.OpenSlot{{Accepting: true}}})
	h.Tick(h.now.Add(leaderTimeout))
	if leader, _ := h.Leader(); leader != "" || h.Slots() != nil {
		t.Fatalf("still follows %q, with slots %v", leader, h.Slots())
	}
}

func TestALeaderThatStallsAtEveryFrameStillGetsItsAnswerThrough(t *testing.T) {
	h := newHarness()
	h.receive("a", forwardertest.LeaderHeartbeat(1))
	h.submit(1, 0)
	for h.Backlog() > 0 {
		frames := h.take()
		for range (leaderTimeout + 100*time.Millisecond) / tick {
			h.now = h.now.Add(tick)
			h.Tick(h.now)
			h.flush()
		}
		if len(frames) > 0 {
			h.receive("a", forwardertest.Answer(frames[len(frames)-1]))
		}
		h.receive("a", forwardertest.LeaderHeartbeat(1))
	}
	if h.results[0].Refusal != refusal.None {
		t.Fatalf("got %v", h.results[0].Refusal)
	}
}

func TestOnlyAFrameThatTheLeaderHoldsIsAwaitedForLong(t *testing.T) {
	for name, change := range map[string]func(*protocol.FrameID){
		"held":             nil,
		"an earlier start": func(h *protocol.FrameID) { h.Incarnation++ },
		"an old session":   func(h *protocol.FrameID) { h.Session-- },
		"answer lost":      func(h *protocol.FrameID) { h.Frame++ },
	} {
		h := newHarness()
		h.receive("a", forwardertest.LeaderHeartbeat(1))
		h.submit(1, 0)
		h.submit(1, 0)
		first := h.take()[0]
		heartbeat := forwardertest.LeaderHeartbeat(1)
		heartbeat.OldestWaiting = protocol.FrameID{
			Incarnation: first.Incarnation, Session: first.Session, Frame: first.Frame,
		}
		if change != nil {
			change(&heartbeat.OldestWaiting)
		}
		for range 2 * maxResendTimeout / tick {
			h.receive("a", heartbeat)
			h.wait(tick)
		}
		if again := len(h.take()) > 0; again != (change != nil) {
			t.Errorf("%s: sent again: %t", name, again)
		}
		h.wait(minResendTimeout)
		if change == nil && len(h.take()) == 0 {
			t.Error("it still waits, though the leader no longer holds the frame")
		}
	}
}

// TestALeaderWithAVerySlowDiskStillServes uses a disk so slow that, with maxFrames in flight, the round trip would be
// longer than UnknownAfter.
func TestALeaderWithAVerySlowDiskStillServes(t *testing.T) {
	const perFrame = 2 * UnknownAfter / maxFrames
	h := newHarness()
	h.receive("a", forwardertest.LeaderHeartbeat(1))
	var queue []*protocol.Submit
	serve := func(frames int, each time.Duration) (served int) {
		for range frames {
			for range each / tick {
				h.submit(protocol.MaxFrameRequests/8, 0)
				queue = append(queue, h.take()...)
				oldest := protocol.FrameID{Incarnation: 77, Session: queue[0].Session, Frame: queue[0].Frame}
				h.receive("a", &protocol.Heartbeat{Epoch: 1, Leading: true, OldestWaiting: oldest})
				h.wait(tick)
			}
			clear(h.results)
			h.receive("a", forwardertest.Answer(queue[0]))
			queue = queue[1:]
			served += len(h.results)
		}
		return served
	}
	serve(2*maxFrames, perFrame)
	if served := serve(maxFrames, perFrame); served != maxFrames*protocol.MaxFrameRequests {
		t.Errorf("%d requests were answered in time, of %d", served, maxFrames*protocol.MaxFrameRequests)
	}
	serve(maxFrames+minFrames, tick)
	if len(h.inFlight) != maxFrames {
		t.Errorf("%d frames are in flight once the disk is quick again", len(h.inFlight))
	}
}

func TestAnOldRequestExpiresBehindANewOne(t *testing.T) {
	for reason, limit := range map[refusal.Reason]time.Duration{
		refusal.Unavailable: UnavailableAfter, refusal.OutcomeUnknown: UnknownAfter,
	} {
		const age, old = 1900 * time.Millisecond, 1
		h := newHarness()
		h.submit(1, 0)
		h.Submit(h.now.Add(-age), []byte{0}, old)
		if reason == refusal.OutcomeUnknown {
			h.receive("a", forwardertest.LeaderHeartbeat(1))
			h.receive("a", &protocol.Disconnected{})
		}
		h.wait(limit - age + tick)
		if len(h.results) != 1 || h.results[old].Refusal != reason {
			t.Errorf("after %v the results are %v, want %s for the old request", limit, h.results, reason.String())
		}
	}
}

func TestAnOldRequestExpiresBehindANewOneInItsFrame(t *testing.T) {
	for _, ending := range []string{"answered", "sent again"} {
		const old = 7
		h := newHarness()
		h.submit(1, 0)
		h.Submit(h.now.Add(-UnknownAfter+tick), wire.AppendBytes(nil, binary.BigEndian.AppendUint64(nil, old)), old)
		h.submit(1, 0)
		h.receive("a", forwardertest.LeaderHeartbeat(1))
		frame := h.take()[0]
		h.wait(tick + 2*tick)
		if len(h.results) != 1 || h.results[old].Refusal != refusal.OutcomeUnknown {
			t.Fatalf("the results are %v, want outcome_unknown for the old request", h.results)
		}
		if ending == "sent again" {
			h.wait(minResendTimeout)
			frame = expectSizes(t, h.take(), 2)[0]
		}
		h.receive("a", forwardertest.Answer(frame))
		if len(h.results) != 3 || h.Backlog() != 0 {
			t.Errorf("once the frame is %s, the results are %v, and the backlog is %d", ending, h.results, h.Backlog())
		}
	}
}

func TestALongRoundTripAloneKeepsAllFramesInFlight(t *testing.T) {
	h := newHarness()
	h.receive("a", forwardertest.LeaderHeartbeat(1))
	for range 5 {
		h.submit(maxFrames*protocol.MaxFrameRequests, 0)
		frames := expectSizes(t, h.take(), slices.Repeat([]int{protocol.MaxFrameRequests}, maxFrames)...)
		h.now = h.now.Add(time.Second)
		for _, frame := range frames {
			h.receive("a", forwardertest.Answer(frame))
		}
	}
}

func TestTheSendWindowRecoversAfterAStallAndAtANewEpochButNotAtALostHeartbeat(t *testing.T) {
	h := newHarness()
	h.receive("a", forwardertest.LeaderHeartbeat(1))
	h.submit(75_000, 0)
	round := func(roundTrip time.Duration) (inFlight int) {
		h.now = h.now.Add(roundTrip)
		for _, frame := range h.take() {
			h.receive("a", forwardertest.Answer(frame))
			h.submit(protocol.MaxFrameRequests, 0)
		}
		return len(h.inFlight)
	}
	if inFlight := round(2 * slowRoundTrip); inFlight != minFrames {
		t.Fatalf("%d frames are in flight after a stall", inFlight)
	}
	for range maxFrames {
		round(slowRoundTrip)
	}
	if len(h.inFlight) != maxFrames {
		t.Fatalf("only %d frames are in flight, long after the stall", len(h.inFlight))
	}
	round(2 * slowRoundTrip)
	h.receive("a", &protocol.Heartbeat{Epoch: 1, Leading: true, Counter: 2})
	if len(h.inFlight) != minFrames {
		t.Errorf("%d frames are in flight after a lost heartbeat", len(h.inFlight))
	}
	h.receive("b", forwardertest.LeaderHeartbeat(2))
	if len(h.inFlight) != 1 {
		t.Errorf("a new leader has got %d frames at once", len(h.inFlight))
	}
	h.now = h.now.Add(maxFrames * firstFrameSpacing)
	if h.flush(); len(h.inFlight) != maxFrames {
		t.Errorf("%d frames are in flight to a new leader", len(h.inFlight))
	}
}

// A lossyNetwork fakes sequencers that follow protocol.Submit's rules, behind a network that loses, duplicates and
// reorders messages. The sequencers admit requests as if the requests' numbers were one sender's nonces.
type lossyNetwork struct {
	*harness
	random         *rand.Rand
	loss           float64
	transit        []packet
	epoch          promise.Epoch
	session, frame uint64
	admitted       uint64
}

// leader returns the name of the current epoch's leader. Three sequencers lead in turn.
func (w *lossyNetwork) leader() string { return fmt.Sprint("sequencer", w.epoch%3) }

// step delivers or disturbs every message in transit, and advances the clock by one tick.
func (w *lossyNetwork) step(t *testing.T) {
	arriving := slices.Concat(w.transit, w.sent, []packet{{w.leader(), forwardertest.LeaderHeartbeat(w.epoch)}})
	w.transit = nil
	w.sent = nil
	for _, p := range arriving {
		dice := w.random.Float64()
		if dice < w.loss { // The message is lost, delayed or duplicated, each with the same chance.
			if dice > w.loss/3 {
				w.transit = append(w.transit, p)
			}
			if dice < 2*w.loss/3 {
				continue
			}
		}
		if s, ok := p.message.(*protocol.Submit); !ok {
			w.receive(p.peer, p.message)
		} else if p.peer == w.leader() && s.Epoch == w.epoch {
			w.admit(t, s)
		}
	}
	w.now = w.now.Add(tick)
	w.Tick(w.now)
	w.flush()
}

// admit answers a frame that is next in its session, and fails the test if a request has overtaken another.
func (w *lossyNetwork) admit(t *testing.T, s *protocol.Submit) {
	if s.Session > w.session {
		w.session = s.Session
		w.frame = 0
	}
	if s.Session != w.session || s.Frame != w.frame {
		return
	}
	w.frame++
	for _, n := range forwardertest.RequestNumbers(s) {
		for ; w.admitted < n; w.admitted++ {
			if w.results[w.admitted].Refusal == refusal.None {
				t.Fatalf("request %d overtook %d", n, w.admitted)
			}
		}
		if w.results[n].Refusal == refusal.Unavailable {
			t.Fatalf("request %d was admitted and called unavailable", n)
		}
		w.admitted = max(w.admitted, n+1)
	}
	w.transit = append(w.transit, packet{w.leader(), forwardertest.Answer(s)})
}

// Guarantees: G12.
func TestOrderUnderLossAndFailover(t *testing.T) {
	outcomes := map[refusal.Reason]int{}
	for run := range uint64(200) {
		seed := run / 2
		eager := []int{2, eagerFrames}[run%2]
		t.Run(fmt.Sprint("seed ", seed, " with a window of ", eager), func(t *testing.T) {
			w := &lossyNetwork{harness: newHarness(), random: rand.New(rand.NewPCG(seed, 0)), epoch: 1}
			w.EagerFrames = eager
			for step := range 3000 {
				if step%1500 == 0 {
					w.loss = []float64{0.01, 0.1, 0.5, 1}[w.random.IntN(4)]
				}
				if w.random.IntN(400) == 0 {
					w.transit = append(w.transit, packet{w.leader(), &protocol.Disconnected{}})
					w.epoch += promise.Epoch(w.random.Uint64N(3)) + 1
					w.session = 0
					w.frame = 0
				}
				w.submit(w.random.IntN(3), 0)
				w.step(t)
			}
			w.loss = 0
			for w.Backlog() > 0 {
				w.step(t)
			}
			// No leader is now known until one request expires unsent. The next request must not wait for that one.
			w.receive(w.leader(), &protocol.Disconnected{})
			w.submit(1, 0)
			w.wait(UnavailableAfter)
			w.submit(1, 0)
			for w.Backlog() > 0 {
				w.step(t)
			}
			for n := range w.next {
				outcome, ended := w.results[n]
				outcomes[outcome.Refusal]++
				hasWrongOutcome := outcome.Refusal == refusal.None && outcome.Number != n
				if !ended || hasWrongOutcome {
					t.Fatalf("request %d ended with %+v (%t)", n, outcome, ended)
				}
			}
		})
	}
	if outcomes[refusal.None] < outcomes[refusal.OutcomeUnknown] || outcomes[refusal.OutcomeUnknown] == 0 ||
		outcomes[refusal.Unavailable] == 0 {
		t.Fatalf("the seeds no longer reach every outcome: %v", outcomes)
	}
}

func TestADeferredOutcomeHoldsUpNeitherItsFrameNorTheWindow(t *testing.T) {
	h := newHarness()
	h.receive("a", forwardertest.LeaderHeartbeat(1))
	h.submit(3, 0)
	frame := expectSizes(t, h.take(), 3)[0]
	first := forwardertest.Answer(frame)
	late := &protocol.Answer{Incarnation: frame.Incarnation, Session: frame.Session, Frame: frame.Frame, Late: true,
		Outcomes: []protocol.Outcome{first.Outcomes[1]}}
	first.Outcomes[1] = protocol.Outcome{Deferred: true}

	h.receive("a", first)
	if len(h.results) != 2 || len(h.inFlight) > 0 || h.Backlog() != 1 {
		t.Fatalf("after the first answer: results %v, backlog %d, %d in flight", h.results, h.Backlog(),
			len(h.inFlight))
	}
	h.receive("a", late)
	h.receive("a", late)
	if h.results[1].Number != 1 || h.Backlog() != 0 {
		t.Fatalf("after the late answer: results %v, backlog %d", h.results, h.Backlog())
	}
}

func TestADeferredRequestIsSentToTheNextLeaderAndExpires(t *testing.T) {
	h := newHarness()
	deferAll := func(leader string) {
		first := forwardertest.Answer(expectSizes(t, h.take(), 1)[0])
		first.Outcomes[0] = protocol.Outcome{Deferred: true}
		h.receive(leader, first)
	}
	h.receive("a", forwardertest.LeaderHeartbeat(1))
	h.submit(1, 0)
	deferAll("a")
	h.receive("b", forwardertest.LeaderHeartbeat(2))
	deferAll("b")
	h.wait(UnknownAfter)
	if h.results[0].Refusal != refusal.OutcomeUnknown || h.Backlog() != 0 {
		t.Fatalf("results %v, backlog %d", h.results, h.Backlog())
	}
}

func TestOneAnswerCoversJoinedFramesEvenIfSomeOfTheirRequestsHaveExpired(t *testing.T) {
	h := newHarness()
	h.EagerFrames = eagerFrames
	h.receive("a", forwardertest.LeaderHeartbeat(1))
	h.submit(2, 0)
	h.now = h.now.Add(time.Second)
	h.submit(3, 0)
	h.now = h.now.Add(time.Second)
	h.submit(1, 0)
	frames := expectSizes(t, h.take(), 2, 3, 1)
	h.now = h.now.Add(UnknownAfter - 2*time.Second)
	h.resendTimerStart = h.now
	h.Tick(h.now)

	joined := forwardertest.Answer(frames[0])
	joined.Outcomes = append(joined.Outcomes, forwardertest.Answer(frames[1]).Outcomes...)
	tooShort := *joined
	tooShort.Outcomes = joined.Outcomes[:4]
	h.receive("a", &tooShort)
	if len(h.results) != 2 || h.results[1].Refusal != refusal.OutcomeUnknown {
		t.Fatalf("an answer that ends within a frame left the results %v", h.results)
	}
	h.receive("a", joined)
	for number := uint64(2); number < 5; number++ {
		if h.results[number].Number != number {
			t.Errorf("request %d got %v", number, h.results[number])
		}
	}
	if h.Backlog() != 1 {
		t.Errorf("%d requests still wait, and not only the last", h.Backlog())
	}
}

func TestFramesThatAreNotFullAreSpreadOverALongRoundTrip(t *testing.T) {
	const roundTrip, step = 40 * time.Millisecond, 250 * time.Microsecond
	h := newHarness()
	h.EagerFrames = eagerFrames
	h.receive("a", forwardertest.LeaderHeartbeat(1))
	var unanswered []*protocol.Submit
	var sentAt []time.Time
	lastSent := h.now
	longestPause := time.Duration(0)
	for elapsed := time.Duration(0); elapsed < 20*roundTrip; elapsed += step {
		h.now = h.now.Add(step)
		for len(unanswered) > 0 && h.now.Sub(sentAt[0]) >= roundTrip {
			h.receive("a", forwardertest.Answer(unanswered[0]))
			unanswered = unanswered[1:]
			sentAt = sentAt[1:]
		}
		h.submit(1, 0)
		for _, frame := range h.take() {
			unanswered = append(unanswered, frame)
			sentAt = append(sentAt, h.now)
			if elapsed > 5*roundTrip {
				longestPause = max(longestPause, h.now.Sub(lastSent))
			}
			lastSent = h.now
		}
	}
	if longestPause > roundTrip/4 {
		t.Errorf("requests waited up to %v for a frame, in a round trip of %v", longestPause, roundTrip)
	}
}

func TestNoPollRoundWaitsForItsFrameWhileTheLeaderIsNear(t *testing.T) {
	const roundTrip, round = 5 * time.Millisecond, 200 * time.Microsecond
	h := newHarness()
	h.EagerFrames = eagerFrames
	h.receive("a", forwardertest.LeaderHeartbeat(1))
	var unanswered []*protocol.Submit
	for range 200 {
		h.now = h.now.Add(round)
		if len(unanswered) == int(roundTrip/round) {
			h.receive("a", forwardertest.Answer(unanswered[0]))
			unanswered = unanswered[1:]
		}
		h.submit(1, 0)
		unanswered = append(unanswered, expectSizes(t, h.take(), 1)...)
	}
}

// TestAJoinedAnswerGivesEachRequestItsOwnOutcomeAfterAnOlderOneExpired has deferred requests sent again with an
// older request whose answer was lost.
func TestAJoinedAnswerGivesEachRequestItsOwnOutcomeAfterAnOlderOneExpired(t *testing.T) {
	h := newHarness()
	h.receive("a", forwardertest.LeaderHeartbeat(1))
	h.submit(1, 0)
	expiry := h.now.Add(UnknownAfter)
	h.now = h.now.Add(time.Second)
	h.submit(protocol.MaxFrameRequests, 0)
	deferred := forwardertest.Answer(expectSizes(t, h.take(), 1, protocol.MaxFrameRequests)[1])
	deferred.Outcomes = slices.Repeat([]protocol.Outcome{{Deferred: true}}, protocol.MaxFrameRequests)
	h.receive("a", deferred)
	h.receive("b", forwardertest.LeaderHeartbeat(2))
	h.wait(firstFrameSpacing)
	frames := expectSizes(t, h.take(), protocol.MaxFrameRequests, 1)

	h.now = expiry
	h.resendTimerStart = expiry
	h.Tick(h.now)
	joined := forwardertest.Answer(frames[0])
	joined.Outcomes = append(joined.Outcomes, forwardertest.Answer(frames[1]).Outcomes...)
	h.receive("b", joined)
	for number := range h.next {
		result, ended := h.results[number]
		hasWrongOutcome := result.Refusal != refusal.OutcomeUnknown && result.Number != number
		if !ended || hasWrongOutcome {
			t.Fatalf("request %d got %+v", number, result)
		}
	}
}

func TestARequestThatIsSentAgainWithYoungerOnesExpiresOnTime(t *testing.T) {
	h := newHarness()
	h.receive("a", forwardertest.LeaderHeartbeat(1))
	h.submit(1, 0)
	expiry := h.now.Add(UnknownAfter)
	h.now = h.now.Add(2 * time.Second)
	h.submit(1, 0)
	deferred := forwardertest.Answer(expectSizes(t, h.take(), 1, 1)[1])
	deferred.Outcomes[0] = protocol.Outcome{Deferred: true}
	h.receive("a", deferred)
	h.receive("b", forwardertest.LeaderHeartbeat(2))
	h.wait(expiry.Sub(h.now))
	if h.results[0].Refusal != refusal.OutcomeUnknown || h.Backlog() != 1 {
		t.Errorf("when the older request is due, the results are %v", h.results)
	}
}

func TestNothingIsSentForAClientThatHasGone(t *testing.T) {
	h := newHarness()
	h.receive("a", forwardertest.LeaderHeartbeat(1))
	h.submit(1, 0)
	h.take()
	h.receive("a", &protocol.Disconnected{})
	h.submit(2, 0)
	h.IsAbandoned = func(tag uint64) bool { return tag < 2 }
	h.receive("b", forwardertest.LeaderHeartbeat(2))
	h.receive("b", forwardertest.Answer(expectSizes(t, h.take(), 1)[0]))
	if h.results[0].Refusal != refusal.OutcomeUnknown || h.results[1].Refusal != refusal.Unavailable ||
		h.results[2].Number != 2 {
		t.Errorf("the results are %v", h.results)
	}
}
