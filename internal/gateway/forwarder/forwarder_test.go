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
	"github.com/keelhaul/keelhaul/promise"
)

const tick = 5 * time.Millisecond

// A rig drives a Forwarder whose requests are numbered from 0.
type rig struct {
	*Forwarder[uint64]
	now     time.Time
	next    uint64
	sent    []packet
	results map[uint64]protocol.Outcome
}

type packet struct {
	peer    string
	message any
}

func newRig() *rig {
	r := &rig{now: time.Unix(1e9, 0), results: map[uint64]protocol.Outcome{}}
	r.Forwarder = New[uint64](r, 77)
	r.EagerFrames = 2
	return r
}

func (r *rig) Send(to string, message any) { r.sent = append(r.sent, packet{to, message}) }

func (r *rig) flush() {
	for _, result := range r.Flush(r.now) {
		if _, again := r.results[result.Tag]; again {
			panic(fmt.Sprint("a second result for ", result.Tag))
		}
		r.results[result.Tag] = result.Outcome
	}
}

func (r *rig) submit(count, size int) {
	for range count {
		r.Submit(r.now, wire.AppendBytes(nil, binary.BigEndian.AppendUint64(make([]byte, size), r.next)), r.next)
		r.next++
	}
	r.flush()
}

func (r *rig) receive(from string, message any) {
	r.Receive(r.now, from, message)
	r.flush()
}

// wait lets time pass, in which the leader, if there is one, stays in touch.
func (r *rig) wait(d time.Duration) {
	for end := r.now.Add(d); r.now.Before(end); {
		r.now = r.now.Add(tick)
		if leader, epoch := r.Leader(); leader != "" {
			r.Receive(r.now, leader, leading(epoch))
		}
		r.Tick(r.now)
		r.flush()
	}
}

func (r *rig) take() (frames []*protocol.Submit) {
	for _, p := range r.sent {
		frames = append(frames, p.message.(*protocol.Submit))
	}
	r.sent = nil
	return frames
}

func leading(epoch promise.Epoch) *protocol.Heartbeat {
	return &protocol.Heartbeat{Epoch: epoch, Leading: true}
}

func numbers(s *protocol.Submit) (all []uint64) {
	for in := (wire.Reader{Rest: s.Requests}); in.More(); {
		data := in.Bytes()
		all = append(all, binary.BigEndian.Uint64(data[len(data)-8:]))
	}
	return all
}

// answer gives each request its own number as the outcome.
func answer(s *protocol.Submit) *protocol.Answer {
	a := &protocol.Answer{Incarnation: s.Incarnation, Session: s.Session, Frame: s.Frame}
	for _, n := range numbers(s) {
		a.Outcomes = append(a.Outcomes, protocol.Outcome{Number: n})
	}
	return a
}

func expectSizes(t *testing.T, frames []*protocol.Submit, want ...int) []*protocol.Submit {
	t.Helper()
	var sizes []int
	for _, frame := range frames {
		sizes = append(sizes, len(numbers(frame)))
	}
	if !slices.Equal(sizes, want) {
		t.Fatalf("frames of %v requests, want %v", sizes, want)
	}
	return frames
}

func TestFramesGrowWithLoad(t *testing.T) {
	r := newRig()
	r.receive("a", leading(1))
	for range 7 {
		r.submit(1, 0)
	}
	first := expectSizes(t, r.take(), 1, 1)
	r.receive("a", answer(first[1]))
	expectSizes(t, r.take(), 5)
	r.submit(3, 400<<10)
	r.submit(1, 2<<20)
	expectSizes(t, r.take(), 2, 1, 1)
	r.submit(100*MaxFrameRequests, 0)
	expectSizes(t, r.take(), slices.Repeat([]int{MaxFrameRequests}, maxFrames-5)...)
}

func TestDoubtStartsASessionWithAllThatIsUnanswered(t *testing.T) {
	for name, doubt := range map[string]func(*rig){
		"new leader":   func(r *rig) { r.receive("b", leading(3)) },
		"new epoch":    func(r *rig) { r.receive("a", leading(3)) },
		"no answer":    func(r *rig) { r.wait(firstPatience) },
		"hangup":       func(r *rig) { r.receive("a", &protocol.Disconnected{}); r.receive("a", leading(2)) },
		"stepped down": func(r *rig) { r.receive("a", &protocol.Heartbeat{Epoch: 2}); r.receive("a", leading(2)) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig()
			r.receive("a", leading(2))
			r.submit(2, 0)
			r.submit(1, 0)
			old := r.take()
			r.receive("a", answer(old[1]))
			r.submit(1, 0)
			r.submit(1, 0)
			r.receive("c", leading(1))
			r.receive("c", &protocol.Disconnected{})
			expectSizes(t, r.take(), 1)

			doubt(r)
			again := expectSizes(t, r.take(), 4)[0]
			if _, epoch := r.Leader(); again.Session <= old[0].Session || again.Frame != 0 || again.Epoch != epoch || !slices.Equal(numbers(again), []uint64{0, 1, 3, 4}) {
				t.Fatalf("sent %+v", again)
			}
			stale, foreign := answer(again), answer(again)
			stale.Session, foreign.Incarnation = old[0].Session, 1
			r.receive("a", stale)
			if r.receive("a", foreign); len(r.results) != 1 {
				t.Fatalf("took an answer that is not for this session: %v", r.results)
			}
		})
	}
}

func TestOnlyWhatWasNeverSentIsUnavailable(t *testing.T) {
	for _, hangup := range []bool{false, true} {
		r := newRig()
		r.receive("a", leading(1))
		if r.submit(1, 0); hangup {
			r.receive("a", &protocol.Disconnected{})
			r.submit(1, 0)
		}
		if r.wait(UnavailableAfter - tick); len(r.results) > 0 {
			t.Fatalf("gave up early: %v", r.results)
		}
		if r.wait(tick); hangup && r.results[1].Refusal != refusal.Unavailable {
			t.Fatalf("the unsent request: %v", r.results)
		}
		if r.wait(UnknownAfter - UnavailableAfter); r.results[0].Refusal != refusal.OutcomeUnknown || r.Backlog() != 0 {
			t.Fatalf("the sent request: %v", r.results)
		}
		if sent := len(r.take()); sent > 4 {
			t.Fatalf("sent %d times, with no backoff", sent)
		}
	}
}

func TestASilentLeaderIsForgotten(t *testing.T) {
	r := newRig()
	r.receive("a", &protocol.Heartbeat{Epoch: 1, Leading: true, Slots: []protocol.OpenSlot{{Accepting: true}}})
	r.Tick(r.now.Add(leaderSilence))
	if leader, _ := r.Leader(); leader != "" || r.Slots() != nil {
		t.Fatalf("still follows %q, with slots %v", leader, r.Slots())
	}
}

func TestALeaderThatStallsAtEveryFrameIsHeardInTheEnd(t *testing.T) {
	r := newRig()
	r.receive("a", leading(1))
	for r.submit(1, 0); r.Backlog() > 0; {
		frames := r.take()
		for range (leaderSilence + 100*time.Millisecond) / tick {
			r.now = r.now.Add(tick)
			r.Tick(r.now)
			r.flush()
		}
		if len(frames) > 0 {
			r.receive("a", answer(frames[len(frames)-1]))
		}
		r.receive("a", leading(1))
	}
	if r.results[0].Refusal != refusal.None {
		t.Fatalf("got %v", r.results[0].Refusal)
	}
}

func TestOnlyAFrameThatTheLeaderHoldsIsAwaitedForLong(t *testing.T) {
	for name, change := range map[string]func(*protocol.FrameID){
		"held":             nil,
		"an earlier start": func(h *protocol.FrameID) { h.Incarnation++ },
		"an old session":   func(h *protocol.FrameID) { h.Session-- },
		"answer lost":      func(h *protocol.FrameID) { h.Frame++ },
	} {
		r := newRig()
		r.receive("a", leading(1))
		r.submit(1, 0)
		r.submit(1, 0)
		first, standing := r.take()[0], leading(1)
		if standing.OldestWaiting = (protocol.FrameID{Incarnation: first.Incarnation, Session: first.Session, Frame: first.Frame}); change != nil {
			change(&standing.OldestWaiting)
		}
		for range 2 * lastPatience / tick {
			r.receive("a", standing)
			r.wait(tick)
		}
		if again := len(r.take()) > 0; again != (change != nil) {
			t.Errorf("%s: sent again: %t", name, again)
		}
		if r.wait(firstPatience); change == nil && len(r.take()) == 0 {
			t.Error("it still waits, though the leader no longer holds the frame")
		}
	}
}

// With all frames in flight, the round trip would be longer than a request may live.
func TestALeaderWithAVerySlowDiskStillServes(t *testing.T) {
	const perFrame = 2 * UnknownAfter / maxFrames
	r := newRig()
	r.receive("a", leading(1))
	var queue []*protocol.Submit
	serve := func(frames int, each time.Duration) (served int) {
		for range frames {
			for range each / tick {
				r.submit(MaxFrameRequests/8, 0)
				queue = append(queue, r.take()...)
				r.receive("a", &protocol.Heartbeat{Epoch: 1, Leading: true, OldestWaiting: protocol.FrameID{Incarnation: 77, Session: queue[0].Session, Frame: queue[0].Frame}})
				r.wait(tick)
			}
			clear(r.results)
			r.receive("a", answer(queue[0]))
			queue, served = queue[1:], served+len(r.results)
		}
		return served
	}
	serve(2*maxFrames, perFrame)
	if served := serve(maxFrames, perFrame); served != maxFrames*MaxFrameRequests {
		t.Errorf("%d requests were answered in time, of %d", served, maxFrames*MaxFrameRequests)
	}
	if serve(maxFrames+minFrames, tick); len(r.flights) != maxFrames {
		t.Errorf("%d frames are in flight once the disk is quick again", len(r.flights))
	}
}

func TestALongRoundTripAloneKeepsAllFramesInFlight(t *testing.T) {
	r := newRig()
	r.receive("a", leading(1))
	for range 5 {
		r.submit(maxFrames*MaxFrameRequests, 0)
		frames := expectSizes(t, r.take(), slices.Repeat([]int{MaxFrameRequests}, maxFrames)...)
		r.now = r.now.Add(time.Second)
		for _, frame := range frames {
			r.receive("a", answer(frame))
		}
	}
}

func TestTheWindowComesBackAfterAHiccupAndAtANewEpochButNotAtALostHeartbeat(t *testing.T) {
	r := newRig()
	r.receive("a", leading(1))
	r.submit(75_000, 0)
	round := func(trip time.Duration) (inFlight int) {
		r.now = r.now.Add(trip)
		for _, frame := range r.take() {
			r.receive("a", answer(frame))
			r.submit(MaxFrameRequests, 0)
		}
		return len(r.flights)
	}
	if inFlight := round(2 * slowTrip); inFlight != minFrames {
		t.Fatalf("%d frames are in flight after a hiccup", inFlight)
	}
	for range maxFrames {
		round(slowTrip)
	}
	if len(r.flights) != maxFrames {
		t.Fatalf("only %d frames are in flight, long after the hiccup", len(r.flights))
	}
	round(2 * slowTrip)
	if r.receive("a", &protocol.Heartbeat{Epoch: 1, Leading: true, Counter: 2}); len(r.flights) != minFrames {
		t.Errorf("%d frames are in flight after a lost heartbeat", len(r.flights))
	}
	if r.receive("b", leading(2)); len(r.flights) != maxFrames {
		t.Errorf("%d frames are in flight to a new leader", len(r.flights))
	}
}

// A world is sequencers that keep protocol.Submit's rules, behind a network that loses, repeats and reorders. Its
// log admits requests as if their numbers were one sender's nonces.
type world struct {
	*rig
	random         *rand.Rand
	loss           float64
	transit        []packet
	epoch          promise.Epoch
	session, frame uint64
	admitted       uint64
}

func (w *world) leader() string { return fmt.Sprint("sequencer", w.epoch%3) }

func (w *world) step(t *testing.T) {
	arriving := slices.Concat(w.transit, w.sent, []packet{{w.leader(), leading(w.epoch)}})
	w.transit, w.sent = nil, nil
	for _, p := range arriving {
		dice := w.random.Float64()
		if dice < w.loss { // lost, late, or repeated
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

func (w *world) admit(t *testing.T, s *protocol.Submit) {
	if s.Session > w.session {
		w.session, w.frame = s.Session, 0
	}
	if s.Session != w.session || s.Frame != w.frame {
		return
	}
	w.frame++
	for _, n := range numbers(s) {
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
	w.transit = append(w.transit, packet{w.leader(), answer(s)})
}

func TestOrderUnderLossAndFailover(t *testing.T) {
	outcomes := map[refusal.Reason]int{}
	for run := range uint64(200) {
		seed, eager := run/2, []int{2, eagerFrames}[run%2]
		t.Run(fmt.Sprint("seed ", seed, " with a window of ", eager), func(t *testing.T) {
			w := &world{rig: newRig(), random: rand.New(rand.NewPCG(seed, 0)), epoch: 1}
			w.EagerFrames = eager
			for step := range 3000 {
				if step%1500 == 0 {
					w.loss = []float64{0.01, 0.1, 0.5, 1}[w.random.IntN(4)]
				}
				if w.random.IntN(400) == 0 {
					w.transit = append(w.transit, packet{w.leader(), &protocol.Disconnected{}})
					w.epoch, w.session, w.frame = w.epoch+promise.Epoch(w.random.Uint64N(3))+1, 0, 0
				}
				w.submit(w.random.IntN(3), 0)
				w.step(t)
			}
			for w.loss = 0; w.Backlog() > 0; {
				w.step(t)
			}
			// Then no leader is known for so long that a request is never sent, and the next must not wait for it.
			w.receive(w.leader(), &protocol.Disconnected{})
			w.submit(1, 0)
			w.wait(UnavailableAfter)
			for w.submit(1, 0); w.Backlog() > 0; {
				w.step(t)
			}
			for n := range w.next {
				outcome, ended := w.results[n]
				if outcomes[outcome.Refusal]++; !ended || outcome.Refusal == refusal.None && outcome.Number != n {
					t.Fatalf("request %d ended with %+v (%t)", n, outcome, ended)
				}
			}
		})
	}
	if outcomes[refusal.None] < outcomes[refusal.OutcomeUnknown] || outcomes[refusal.OutcomeUnknown] == 0 || outcomes[refusal.Unavailable] == 0 {
		t.Fatalf("the seeds no longer reach every outcome: %v", outcomes)
	}
}

func TestADeferredOutcomeHoldsUpNeitherItsFrameNorTheWindow(t *testing.T) {
	r := newRig()
	r.receive("a", leading(1))
	r.submit(3, 0)
	frame := expectSizes(t, r.take(), 3)[0]
	first := answer(frame)
	late := &protocol.Answer{Incarnation: frame.Incarnation, Session: frame.Session, Frame: frame.Frame, Late: true, Outcomes: []protocol.Outcome{first.Outcomes[1]}}
	first.Outcomes[1] = protocol.Outcome{Deferred: true}

	r.receive("a", first)
	if len(r.results) != 2 || len(r.flights) > 0 || r.Backlog() != 1 {
		t.Fatalf("after the first answer: results %v, backlog %d, %d in flight", r.results, r.Backlog(), len(r.flights))
	}
	r.receive("a", late)
	r.receive("a", late)
	if r.results[1].Number != 1 || r.Backlog() != 0 {
		t.Fatalf("after the late answer: results %v, backlog %d", r.results, r.Backlog())
	}
}

func TestADeferredRequestIsSentToTheNextLeaderAndExpires(t *testing.T) {
	r := newRig()
	deferAll := func(leader string) {
		first := answer(expectSizes(t, r.take(), 1)[0])
		first.Outcomes[0] = protocol.Outcome{Deferred: true}
		r.receive(leader, first)
	}
	r.receive("a", leading(1))
	r.submit(1, 0)
	deferAll("a")
	r.receive("b", leading(2))
	deferAll("b")
	r.wait(UnknownAfter)
	if r.results[0].Refusal != refusal.OutcomeUnknown || r.Backlog() != 0 {
		t.Fatalf("results %v, backlog %d", r.results, r.Backlog())
	}
}

func TestOneAnswerCoversJoinedFramesEvenIfSomeOfTheirRequestsHaveExpired(t *testing.T) {
	r := newRig()
	r.EagerFrames = eagerFrames
	r.receive("a", leading(1))
	r.submit(2, 0)
	r.now = r.now.Add(time.Second)
	r.submit(3, 0)
	r.now = r.now.Add(time.Second)
	r.submit(1, 0)
	frames := expectSizes(t, r.take(), 2, 3, 1)
	r.now = r.now.Add(UnknownAfter - 2*time.Second)
	r.awaited = r.now
	r.Tick(r.now)

	joined := answer(frames[0])
	joined.Outcomes = append(joined.Outcomes, answer(frames[1]).Outcomes...)
	tooShort := *joined
	tooShort.Outcomes = joined.Outcomes[:4]
	r.receive("a", &tooShort)
	if len(r.results) != 2 || r.results[1].Refusal != refusal.OutcomeUnknown {
		t.Fatalf("an answer that ends within a frame left the results %v", r.results)
	}
	r.receive("a", joined)
	for number := uint64(2); number < 5; number++ {
		if r.results[number].Number != number {
			t.Errorf("request %d got %v", number, r.results[number])
		}
	}
	if r.Backlog() != 1 {
		t.Errorf("%d requests still wait, and not only the last", r.Backlog())
	}
}

func TestFramesThatAreNotFullAreSpreadOverALongRoundTrip(t *testing.T) {
	const trip, step = 40 * time.Millisecond, 250 * time.Microsecond
	r := newRig()
	r.EagerFrames = eagerFrames
	r.receive("a", leading(1))
	var unanswered []*protocol.Submit
	var sentAt []time.Time
	lastSent, longestPause := r.now, time.Duration(0)
	for elapsed := time.Duration(0); elapsed < 20*trip; elapsed += step {
		r.now = r.now.Add(step)
		for len(unanswered) > 0 && r.now.Sub(sentAt[0]) >= trip {
			r.receive("a", answer(unanswered[0]))
			unanswered, sentAt = unanswered[1:], sentAt[1:]
		}
		r.submit(1, 0)
		for _, frame := range r.take() {
			unanswered, sentAt = append(unanswered, frame), append(sentAt, r.now)
			if elapsed > 5*trip {
				longestPause = max(longestPause, r.now.Sub(lastSent))
			}
			lastSent = r.now
		}
	}
	if longestPause > trip/4 {
		t.Errorf("requests waited up to %v for a frame, in a round trip of %v", longestPause, trip)
	}
}

// A deferred request is sent again before an older one whose answer was lost.
func TestAJoinedAnswerGivesEachRequestItsOwnOutcomeEvenIfALaterFrameIsOlder(t *testing.T) {
	r := newRig()
	r.receive("a", leading(1))
	r.submit(1, 0)
	expiry := r.now.Add(UnknownAfter)
	r.now = r.now.Add(time.Second)
	r.submit(MaxFrameRequests, 0)
	deferred := answer(expectSizes(t, r.take(), 1, MaxFrameRequests)[1])
	deferred.Outcomes = slices.Repeat([]protocol.Outcome{{Deferred: true}}, MaxFrameRequests)
	r.receive("a", deferred)
	r.receive("b", leading(2))
	frames := expectSizes(t, r.take(), MaxFrameRequests, 1)

	r.now, r.awaited = expiry, expiry
	r.Tick(r.now)
	joined := answer(frames[0])
	joined.Outcomes = append(joined.Outcomes, answer(frames[1]).Outcomes...)
	r.receive("b", joined)
	for number := range r.next {
		result, ended := r.results[number]
		if !ended || result.Refusal != refusal.OutcomeUnknown && result.Number != number {
			t.Fatalf("request %d got %+v", number, result)
		}
	}
}
