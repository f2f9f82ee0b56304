// Package forwarder takes a gateway's requests to the leading sequencer, in order and through failovers. It reads no
// clock and does no I/O, so the simulation drives the same code as a gateway does.
//
// Requests travel in frames, which are numbered from 0 within a session. The leader takes the frames of a session only
// in order, and a higher session ends the lower ones (see protocol.Submit). Whenever a frame or an answer may have been
// lost, the Forwarder starts a new session and sends every unanswered request again. Sending a request again is safe,
// because a request that was already admitted gets the same promise.
//
// The leader may defer the outcome of a request that repeats an old promise, because that promise's batch must be
// signed again, or a receipt that names a slow chain. Such an outcome follows in a late answer (see protocol.Answer).
package forwarder

import (
	"cmp"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/promise"
)

// These constants limit the size of a frame, and the number of frames in flight.
const (
	// maxFrameBytes is the most bytes that one frame carries, except that a larger request is sent alone.
	maxFrameBytes = 1 << 20
	// eagerFrames limits the frames that are sent before they are full. With this many frames or more in flight, only a
	// full frame is sent.
	eagerFrames = 16
	// partialFramesPerRoundTrip sets the pace of frames that are not full; see maySendPartialFrame.
	partialFramesPerRoundTrip = 14
	// firstFrameSpacing is the time between the first frames for a new leader; see isAheadOfNewLeader.
	firstFrameSpacing = 10 * time.Millisecond
	// maxFrames and minFrames bound the send window, which is how many frames may be in flight. The part of the send
	// window above eagerFrames is used only by full frames.
	maxFrames = 32
	minFrames = 2
	// slowRoundTrip (1.5 s) is the round trip above which the send window shrinks. A request may wait unsent until
	// UnavailableAfter, and then has only 2 s left until UnknownAfter. slowRoundTrip is three quarters of those 2 s.
	// With a longer round trip, requests risk expiring in the leader's queue, and a slow disk would still have to write
	// them. The send window does not shrink sooner, because a disk that is slow for each fsync, rather than for each
	// byte, needs many frames in flight.
	slowRoundTrip = (UnknownAfter - UnavailableAfter) * 3 / 4
)

// These constants are the Forwarder's timeouts.
const (
	// leaderTimeout is how long the leader is followed without a heartbeat. It equals 40 missed heartbeats.
	leaderTimeout = time.Second

	// minResendTimeout and maxResendTimeout bound the wait for the oldest frame's answer, after which a new session
	// starts. A new session discards the answers that are on their way, so the timeout adapts to the last round trip.
	minResendTimeout = 200 * time.Millisecond
	maxResendTimeout = 2 * time.Second
	// resendTimeoutFactor is the ratio of the resend timeout to the last round trip, or to the last timeout if that
	// timeout expired.
	resendTimeoutFactor = 4

	// UnavailableAfter is the age at which a request that was never sent is refused as unavailable. It is the longest
	// that a failover may delay a request.
	UnavailableAfter = 3 * time.Second
	// UnknownAfter is the age at which a request that was sent, and has no answer, ends with outcome_unknown.
	UnknownAfter = 5 * time.Second
	// sweepInterval is how often the queues are searched for expired requests that wait behind younger ones.
	sweepInterval = 100 * time.Millisecond
)

// A Forwarder takes requests to the leader, in order and through failovers. It is a pure state machine, and is not safe
// for concurrent use. T is the type of the tag by which the caller identifies a request.
//
// Every request ends in exactly one Result. Until the leader has decided a request, the request is in inFlight,
// toResend or unsent. Those three lists, read one after another, are in the order of the calls to Submit, so requests
// mostly expire from their fronts; see sweep. A fourth list, deferred, holds requests that are decided and wait for a
// late answer. A request that waits in the book is in waiting.
type Forwarder[T any] struct {
	// EagerFrames is how many frames may be in flight before the next one must be full. Only tests change it.
	EagerFrames int
	// IsAbandoned, if set, reports whether a request's client has gone. Such a request ends instead of being sent,
	// because its client may have been refused at another gateway since.
	IsAbandoned func(tag *T) bool
	// HintsOf, if set, returns a request's part of protocol.Submit.Hints.
	HintsOf func(tag *T) []byte

	sender protocol.Sender
	// incarnation distinguishes this start of the gateway from earlier ones, whose answers must be ignored.
	incarnation uint64

	// leader is the name of the sequencer that is followed. It is empty while no leader is known.
	leader string
	// epoch is the highest epoch in which a sequencer was seen to lead; but see receiveHeartbeat for one exception.
	epoch promise.Epoch
	// lastHeartbeatAt, heartbeatCounter and slots are the time and the contents of the leader's last heartbeat. slots
	// describes each chain's open block: its number, its free space and its prices.
	lastHeartbeatAt  time.Time
	heartbeatCounter uint64
	slots            []protocol.OpenSlot
	// log is the era in which the last leader's log began.
	log protocol.Era

	// session is the number of the current session, and nextFrame is the number of that session's next frame.
	session, nextFrame uint64
	// resendTimerStart is when inFlight[0] became the oldest frame, or when a heartbeat last said that the leader is
	// working on that frame. A new session starts once resendTimeout has passed since then.
	resendTimerStart time.Time
	resendTimeout    time.Duration
	// sendWindow is how many frames may be in flight, and windowResizedAt is when that number was last decided.
	sendWindow      int
	windowResizedAt time.Time
	// answeredAt is when the leader last answered a frame, and answeredIn is the epoch of that answer.
	answeredAt time.Time
	answeredIn promise.Epoch
	budget     budget

	// inFlight holds the frames that were sent in this session and have no answer, oldest first.
	inFlight []sentFrame[T]
	// deferred holds the requests that were decided in this session and wait for a late answer, grouped by frame.
	// They do not count against the send window.
	deferred []sentFrame[T]
	// waiting holds, by ticket, the requests that were sent in this session and wait in the book.
	waiting map[uint64]request[T]
	// toResend holds the requests that were sent in an earlier session, and so may have been admitted.
	toResend []request[T]
	// unsent holds the requests that were never sent.
	unsent []request[T]
	// shortUnsent is the memory of unsent while that is short, as it nearly always is.
	shortUnsent [32]request[T]
	// undoable holds the requests whose refusals wait for settlement; see undoable.go.
	undoable []undoableRefusal[T]
	// sweptAt is when all these were last searched for expired requests.
	sweptAt time.Time
	// backlog is the number of requests in all the places above.
	backlog int
	// submitted counts the calls to Submit.
	submitted uint64
	// results holds the Results that the next Flush returns.
	results []Result[T]
}

// A request holds the arguments of one call to Submit.
type request[T any] struct {
	tag     T
	data    []byte
	arrived time.Time
	// order is the number of the call to Submit.
	order uint64
	// hasResult is set if the request has ended, and only keeps its place in a frame.
	hasResult bool
	// hasWaited is set once arrived has been put off, to allow for a wait in the book.
	hasWaited bool
	// isResent is set once the request has been sent in an earlier session.
	isResent bool
}

// A sentFrame is a frame that waits for an answer.
type sentFrame[T any] struct {
	number uint64
	sent   time.Time
	// size is how many outcomes the answer must have, which includes those of expired requests.
	size int
	// units is the frame's work, and unitsAhead that of the frames which were in flight when it was sent.
	units, unitsAhead int64
	// requests holds the frame's requests, less the expired ones at its front. So they match the last len(requests)
	// outcomes of the answer.
	requests []request[T]
}

// A Result ends a request, with the leader's outcome or with one of two refusals of the gateway's own: Unavailable for
// a request that was never sent, and OutcomeUnknown for a request that was sent.
type Result[T any] struct {
	Tag     T // Tag is the value that was passed to Submit.
	Outcome protocol.Outcome
	Batches []protocol.SignedBatch // Batches is the list that Outcome.Batch indexes.
}

// New returns a Forwarder that knows no leader yet. incarnation must be chosen at random for each start of the gateway.
func New[T any](sender protocol.Sender, incarnation uint64) *Forwarder[T] {
	return &Forwarder[T]{
		EagerFrames:   eagerFrames,
		sender:        sender,
		incarnation:   incarnation,
		resendTimeout: minResendTimeout,
		sendWindow:    maxFrames,
		budget:        budget{units: ampleBudget},
		waiting:       map[uint64]request[T]{},
	}
}

// Leader returns the sequencer that is followed, or "" if there is none, and the highest epoch that had a leader.
func (f *Forwarder[T]) Leader() (name string, epoch promise.Epoch) { return f.leader, f.epoch }

// Slots returns each chain's open block, as the leader's last heartbeat described it, or nil if there is no leader.
func (f *Forwarder[T]) Slots() []protocol.OpenSlot { return f.slots }

// Backlog returns how many requests have no Result yet.
func (f *Forwarder[T]) Backlog() int { return f.backlog }

// Submit queues a request, encoded by protocol.AppendRequest, for the next Flush. The caller must bound the backlog.
// The request's time limits count from arrived, which is when the gateway accepted the request.
func (f *Forwarder[T]) Submit(arrived time.Time, data []byte, tag T) {
	if len(f.unsent) == 0 {
		f.unsent = f.shortUnsent[:0]
	}
	f.unsent = append(f.unsent, request[T]{tag: tag, data: data, arrived: arrived, order: f.submitted})
	f.submitted++
	f.backlog++
}

// Receive handles a message from a sequencer.
func (f *Forwarder[T]) Receive(now time.Time, from string, message any) {
	switch m := message.(type) {
	case *protocol.Heartbeat:
		f.sender.Send(from, &protocol.HeartbeatAck{Interval: m.Interval, Leading: m.Leading})
		f.releaseRefusals(m.Held)
		f.receiveHeartbeat(now, from, m)
	case *protocol.Answer:
		f.receiveAnswer(now, m)
	case *protocol.Disconnected:
		if from == f.leader {
			f.loseLeader()
		}
	}
}

// receiveHeartbeat follows the sequencer that leads, and forgets a leader that has stepped down.
func (f *Forwarder[T]) receiveHeartbeat(now time.Time, from string, m *protocol.Heartbeat) {
	switch {
	case m.Epoch < f.epoch && now.Sub(f.lastHeartbeatAt) < UnknownAfter:
		// A heartbeat of an older epoch is ignored, but not for ever. After a long time without a leader, every
		// sequencer's disk may have been rolled back, and the older epoch may be the current one.
	case m.Leading:
		if m.Epoch != f.epoch {
			f.sendWindow = maxFrames
		}
		// A gap in the counter means that messages were lost, and answers may have been among them.
		if m.Epoch != f.epoch || m.Counter > f.heartbeatCounter+1 {
			f.resendTimeout = minResendTimeout
			f.newSession()
		}
		f.followLog(m.Log)
		f.leader = from
		f.epoch = m.Epoch
		f.lastHeartbeatAt = now
		f.heartbeatCounter = m.Counter
		f.slots = m.Slots
		if len(f.inFlight) > 0 {
			oldest := protocol.FrameID{Incarnation: f.incarnation, Session: f.session, Frame: f.inFlight[0].number}
			if m.OldestWaiting == oldest {
				f.resendTimerStart = now // The leader is working on the frame, so the frame was not lost.
			}
		}
	case from == f.leader:
		f.loseLeader()
	}
}

// receiveAnswer ends the requests that an answer covers, and adapts the resend timeout and the send window to the round
// trip. It ignores an answer that matches no frame of the current session.
func (f *Forwarder[T]) receiveAnswer(now time.Time, m *protocol.Answer) {
	if m.Incarnation != f.incarnation || m.Session != f.session {
		return
	}
	if m.Late {
		i := slices.IndexFunc(f.deferred, func(frame sentFrame[T]) bool {
			return frame.number == m.Frame && frame.size == len(m.Outcomes)
		})
		if i >= 0 {
			f.finishFrame(now, f.deferred[i], m)
			f.deferred = slices.Delete(f.deferred, i, i+1)
		}
		return
	}
	if len(m.Tickets) > 0 && len(m.Tickets) == len(m.Outcomes) {
		f.finishFrame(now, f.takeWaited(m), m)
		return
	}
	i, found := f.joinFrames(m.Frame, len(m.Outcomes))
	if !found {
		return
	}
	f.finishFrame(now, f.inFlight[i], m)
	roundTrip := now.Sub(f.inFlight[i].sent)
	if i == 0 {
		f.resendTimerStart = now
		f.resendTimeout = min(max(minResendTimeout, resendTimeoutFactor*roundTrip), maxResendTimeout)
	}
	f.resizeWindow(now, roundTrip)
	f.budget.observe(f.inFlight[i].sent, now, f.inFlight[i].unitsAhead, f.inFlight[i].units)
	f.answeredAt, f.answeredIn = now, f.epoch
	f.inFlight = slices.Delete(f.inFlight, i, i+1)
}

// resizeWindow shrinks the send window by one frame after a slow round trip, and otherwise may grow it by one frame.
// One round trip brings an answer for every frame in flight. Growing at every answer therefore doubles the send window
// before the effect on the round trip can be measured. So once the round trip is half of slowRoundTrip or more, the
// send window grows by only one frame in each round trip.
func (f *Forwarder[T]) resizeWindow(now time.Time, roundTrip time.Duration) {
	switch {
	case roundTrip > slowRoundTrip:
		f.sendWindow = max(f.sendWindow-1, minFrames)
		f.windowResizedAt = now
	case roundTrip < slowRoundTrip/2 || now.Sub(f.windowResizedAt) >= roundTrip:
		f.sendWindow = min(f.sendWindow+1, maxFrames)
		f.windowResizedAt = now
	}
}

// joinFrames finds the consecutive frames, beginning with the number first, that together carried size requests. It
// joins them into one element of inFlight, as the leader has joined them in its answer, and returns that element's
// index.
func (f *Forwarder[T]) joinFrames(first uint64, size int) (index int, found bool) {
	index = slices.IndexFunc(f.inFlight, func(frame sentFrame[T]) bool { return frame.number == first })
	if index < 0 {
		return 0, false
	}
	end := index
	carried := 0
	for end < len(f.inFlight) && carried < size && f.inFlight[end].number == first+uint64(end-index) {
		carried += f.inFlight[end].size
		end++
	}
	if carried != size || size == 0 {
		return 0, false
	}
	// Requests expire in order, so the remaining requests are still the last ones that the joined frame carried.
	joined := &f.inFlight[index]
	joined.requests = slices.Grow(joined.requests, size-len(joined.requests))
	for _, later := range f.inFlight[index+1 : end] {
		joined.requests = append(joined.requests, later.requests...)
		joined.units += later.units
	}
	joined.size = size
	f.inFlight = slices.Delete(f.inFlight, index+1, end)
	return index, true
}

// finishFrame ends the frame's requests that have not expired. A request whose outcome is deferred moves to the
// deferred list instead.
func (f *Forwarder[T]) finishFrame(now time.Time, frame sentFrame[T], m *protocol.Answer) {
	// The first outcomes belong to the requests that have expired.
	expiredCount := len(m.Outcomes) - len(frame.requests)
	f.results = slices.Grow(f.results, len(frame.requests))
	deferred := sentFrame[T]{number: frame.number}
	for i, outcome := range m.Outcomes {
		if outcome.Deferred {
			deferred.size++
		}
		switch {
		case i < expiredCount:
			// The request has its Result already.
		case outcome.Deferred:
			deferred.requests = append(deferred.requests, frame.requests[i-expiredCount])
		case outcome.WaitMs > 0:
			f.noteWaiting(now, frame.requests[i-expiredCount], &outcome)
		case isUndoable(&frame.requests[i-expiredCount], &outcome, m):
			f.undoable = append(f.undoable, undoableRefusal[T]{frame.requests[i-expiredCount], outcome, m.Unheld})
		default:
			f.finish(frame.requests[i-expiredCount], outcome, m.Batches)
		}
	}
	if len(deferred.requests) > 0 {
		f.deferred = append(f.deferred, deferred)
	}
}

// finish ends one request, unless it has ended. The caller removes it from its list, or sets its hasResult.
func (f *Forwarder[T]) finish(r request[T], outcome protocol.Outcome, batches []protocol.SignedBatch) {
	if r.hasResult {
		return
	}
	f.results = append(f.results, Result[T]{r.tag, outcome, batches})
	f.backlog--
}

// loseLeader forgets a leader that has stepped down or disconnected, and starts a new session.
func (f *Forwarder[T]) loseLeader() {
	f.leader = ""
	f.slots = nil
	f.newSession()
}

// newSession stops waiting for the current session's answers, and queues the unanswered requests to be sent first.
func (f *Forwarder[T]) newSession() {
	unanswered := f.takeAllWaiting()
	for _, frame := range slices.Concat(f.deferred, f.inFlight) {
		unanswered = append(unanswered, frame.requests...)
	}
	unanswered = slices.DeleteFunc(unanswered, func(r request[T]) bool { return r.hasResult })
	slices.SortFunc(unanswered, func(a, b request[T]) int { return cmp.Compare(a.order, b.order) })
	for i := range unanswered {
		unanswered[i].isResent = true
	}
	f.inFlight = nil
	f.deferred = nil
	f.toResend = append(unanswered, f.toResend...)
	f.session++
	f.nextFrame = 0
}

// Tick acts on timeouts. The caller must call it every few milliseconds.
func (f *Forwarder[T]) Tick(now time.Time) {
	// A silent leader is forgotten, but the session and the resend timeout are kept. Otherwise the answers of a leader
	// that stalls at every frame would always be discarded.
	if now.Sub(f.lastHeartbeatAt) >= leaderTimeout {
		f.leader = ""
		f.slots = nil
	}
	if len(f.inFlight) > 0 && now.Sub(f.resendTimerStart) >= f.resendTimeout {
		f.resendTimeout = min(resendTimeoutFactor*f.resendTimeout, maxResendTimeout)
		f.newSession()
	}
	for i := range f.inFlight {
		f.expire(&f.inFlight[i].requests, now.Add(-UnknownAfter), refusal.OutcomeUnknown)
		if len(f.inFlight[i].requests) > 0 {
			break // The later frames are younger, and joinFrames needs requests to expire in the order sent.
		}
	}
	for i := range f.deferred {
		f.expire(&f.deferred[i].requests, now.Add(-UnknownAfter), refusal.OutcomeUnknown)
	}
	f.deferred = slices.DeleteFunc(f.deferred, func(frame sentFrame[T]) bool { return len(frame.requests) == 0 })
	f.expire(&f.toResend, now.Add(-UnknownAfter), refusal.OutcomeUnknown)
	f.expire(&f.unsent, now.Add(-UnavailableAfter), refusal.Unavailable)
	if now.Sub(f.sweptAt) >= sweepInterval {
		f.sweptAt = now
		f.sweepFrames(now.Add(-UnknownAfter))
		f.sweepWaiting(now.Add(-UnknownAfter))
		f.expireRefusals(now.Add(-UnknownAfter))
		f.sweep(&f.toResend, now.Add(-UnknownAfter), refusal.OutcomeUnknown)
		f.sweep(&f.unsent, now.Add(-UnavailableAfter), refusal.Unavailable)
	}
}

// sweep is expire for all of a queue. A request that was slow to reach the Forwarder is older than those before it.
func (f *Forwarder[T]) sweep(queue *[]request[T], arrivedBy time.Time, reason refusal.Reason) {
	*queue = slices.DeleteFunc(*queue, func(r request[T]) bool {
		isExpired := !r.arrived.After(arrivedBy)
		if isExpired {
			f.finish(r, protocol.Outcome{Refusal: reason}, nil)
		}
		return isExpired
	})
}

// sweepFrames is sweep for the frames that wait for an answer. An expired request keeps its place among the outcomes.
func (f *Forwarder[T]) sweepFrames(arrivedBy time.Time) {
	for _, frame := range slices.Concat(f.inFlight, f.deferred) {
		for i := range frame.requests {
			if r := &frame.requests[i]; !r.arrived.After(arrivedBy) {
				f.finish(*r, protocol.Outcome{Refusal: refusal.OutcomeUnknown}, nil)
				r.hasResult = true
			}
		}
	}
}

// expire ends the requests at the front of queue that arrived no later than arrivedBy, with the given refusal.
func (f *Forwarder[T]) expire(queue *[]request[T], arrivedBy time.Time, reason refusal.Reason) {
	for len(*queue) > 0 && !(*queue)[0].arrived.After(arrivedBy) {
		f.finish(pop(queue), protocol.Outcome{Refusal: reason}, nil)
	}
}

// pop removes and returns the first request of queue. It clears the element, so that the request's memory can be freed.
func pop[T any](queue *[]request[T]) (r request[T]) {
	r = (*queue)[0]
	(*queue)[0] = request[T]{}
	*queue = (*queue)[1:]
	return r
}

// Flush sends the frames that are due, and returns the Results since the last Flush. No timer fills the frames.
// Instead, requests accumulate while earlier frames are in flight, so frames grow with the load.
func (f *Forwarder[T]) Flush(now time.Time) (results []Result[T]) {
	for f.leader != "" && len(f.inFlight) < f.sendWindow {
		count, full := f.measureFrame()
		if count == 0 {
			break
		}
		if (!full && !f.maySendPartialFrame(now)) || f.isAheadOfNewLeader(now) {
			break
		}
		f.sendFrame(now, count)
	}
	results = f.results
	f.results = nil
	return results
}

// isAheadOfNewLeader paces the frames for a successor until its first answer. All gateways have a failover's backlog for
// it, and if that came at once, it would parse, write and check all of it before it answered the oldest request.
func (f *Forwarder[T]) isAheadOfNewLeader(now time.Time) bool {
	isSuccessor := f.answeredIn != 0 && f.answeredIn != f.epoch
	return isSuccessor && len(f.inFlight) > 0 && now.Sub(f.inFlight[0].sent) < time.Duration(len(f.inFlight))*firstFrameSpacing
}

// maySendPartialFrame reports whether a frame that is not full may be sent now. It spreads such frames over a round
// trip, which it estimates by the age of the oldest frame. Otherwise, with a distant leader, all EagerFrames frames
// would leave early in the round trip, and later requests would wait for the rest of it.
func (f *Forwarder[T]) maySendPartialFrame(now time.Time) bool {
	if len(f.inFlight) == 0 {
		return true
	}
	oldest := f.inFlight[0].sent
	newest := f.inFlight[len(f.inFlight)-1].sent
	return len(f.inFlight) < f.EagerFrames && now.Sub(newest) >= now.Sub(oldest)/partialFramesPerRoundTrip
}

// measureFrame returns how many requests the next frame would carry, and whether that frame would be full.
func (f *Forwarder[T]) measureFrame() (count int, full bool) {
	bytes := 0
	for _, queue := range [][]request[T]{f.toResend, f.unsent} {
		for i := range queue {
			size := len(queue[i].data)
			if count > 0 && bytes+size > maxFrameBytes {
				return count, true
			}
			count++
			bytes += size
			if count == protocol.MaxFrameRequests {
				return count, true
			}
		}
	}
	return count, bytes >= maxFrameBytes
}

// sendFrame sends the next count requests, which measureFrame has measured, to the leader as one frame. It leaves out
// the abandoned ones.
func (f *Forwarder[T]) sendFrame(now time.Time, count int) {
	requests := make([]request[T], 0, count)
	bytes, units := 0, int64(0)
	for range count {
		queue, ifAbandoned := &f.toResend, refusal.OutcomeUnknown
		if len(f.toResend) == 0 {
			queue, ifAbandoned = &f.unsent, refusal.Unavailable
		}
		if f.IsAbandoned != nil && f.IsAbandoned(&(*queue)[0].tag) {
			f.finish(pop(queue), protocol.Outcome{Refusal: ifAbandoned}, nil)
			continue
		}
		r := pop(queue)
		bytes += len(r.data)
		units += Units(len(r.data))
		requests = append(requests, r)
	}
	if len(requests) == 0 {
		return
	}
	data := joinData(requests, bytes)
	if len(f.inFlight) == 0 {
		f.resendTimerStart = now
	}
	frame := sentFrame[T]{number: f.nextFrame, sent: now, size: len(requests), requests: requests}
	frame.units, frame.unitsAhead = units, f.unitsInFlight()
	f.inFlight = append(f.inFlight, frame)
	f.sender.Send(f.leader, &protocol.Submit{
		Incarnation: f.incarnation, Session: f.session, Frame: f.nextFrame, Epoch: f.epoch, Requests: data,
		Hints: f.joinHints(requests),
	})
	f.nextFrame++
}

func (f *Forwarder[T]) joinHints(requests []request[T]) (hints []byte) {
	if f.HintsOf == nil {
		return nil
	}
	bytes := 0
	for i := range requests {
		bytes += len(f.HintsOf(&requests[i].tag))
	}
	hints = make([]byte, 0, bytes)
	for i := range requests {
		hints = append(hints, f.HintsOf(&requests[i].tag)...)
	}
	return hints
}

// joinData returns the encodings of requests in one slice, whose length is bytes. If the encodings already lie side by
// side in memory, as they do for requests whose senders the gateway recovered together, they are not copied.
func joinData[T any](requests []request[T], bytes int) []byte {
	if first := requests[0].data; cap(first) >= bytes {
		rest := first[:bytes]
		for i := 0; len(rest) > 0; i++ {
			next := requests[i].data
			isAdjacent := len(next) > 0 && &next[0] == &rest[0]
			if !isAdjacent {
				break
			}
			rest = rest[len(next):]
		}
		if len(rest) == 0 {
			return first[:bytes:bytes]
		}
	}
	data := make([]byte, 0, bytes)
	for i := range requests {
		data = append(data, requests[i].data...)
	}
	return data
}
