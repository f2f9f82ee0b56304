// Package forwarder takes a gateway's requests to the leading sequencer, in order and through failovers. It reads no
// clock and does no I/O, so the simulation drives the same code as a gateway does.
package forwarder

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	MaxFrameRequests = 256
	maxFrameBytes    = 1 << 20 // but a larger request goes alone
	eagerFrames      = 16      // with fewer in flight, a frame need not be full
	framesPerTrip    = 8       // that are not full
	maxFrames        = 32      // in flight, reached only with full frames
	// Fewer are once requests could expire in the leader's queue, and a slow disk be spent on them. Not sooner: a
	// disk that is slow for each fsync, and not for each byte, needs them all.
	minFrames = 2
	slowTrip  = (UnknownAfter - UnavailableAfter) * 3 / 4

	leaderSilence = time.Second // 40 missed Standings
	// To send a frame again gives up the answers on their way, so the wait for one follows the last round trip. It
	// does not run while the leader says that it holds the frame.
	firstPatience = 200 * time.Millisecond
	lastPatience  = 2 * time.Second
	patienceRatio = 4 // to that round trip, or to the last wait if it was in vain

	UnavailableAfter = 3 * time.Second // the longest that a failover may delay a request
	UnknownAfter     = 5 * time.Second
)

// A Forwarder takes requests to the leader, in order and through failovers. It is a pure state machine. T is
// whatever its caller knows a request by.
//
// Every request ends in exactly one Result. Until it has been decided, it is in flights, again or fresh, and those
// three, read in turn, are in the order of Submit.
type Forwarder[T any] struct {
	// EagerFrames is how many frames may be in flight before the next one must be full. Only tests change it.
	EagerFrames int

	sender protocol.Sender
	boot   uint64

	leader string        // empty while none is known
	epoch  promise.Epoch // the highest in which any was seen to lead
	heard  time.Time
	beat   uint64 // of the Standing heard then
	slots  []protocol.OpenSlot

	session, frame uint64
	awaited        time.Time     // since when flights[0] has been first, with no word of it
	patience       time.Duration // for it
	window         int           // how many frames may be in flight
	resized        time.Time     // when that was last decided

	flights  []flight[T]  // sent in this session
	deferred []flight[T]  // decided in this session, and waiting for a late answer; outside the window
	again    []request[T] // sent in an earlier session, so perhaps admitted
	fresh    []request[T] // never sent
	count    int          // of all four
	results  []Result[T]
}

type request[T any] struct {
	ticket  T
	data    []byte
	arrived time.Time
}

// A flight is a frame without an answer.
type flight[T any] struct {
	frame    uint64
	sent     time.Time
	size     int          // how many requests it carried
	requests []request[T] // the last of them: the others have expired
}

// A Result ends a request, with the leader's outcome or with one of two refusals of the gateway's own:
// Unavailable for a request that was never sent, and OutcomeUnknown for one that was.
type Result[T any] struct {
	Tag     T
	Outcome protocol.Outcome
	Batches []protocol.SignedBatch // that Outcome.Batch indexes
}

// New returns a Forwarder that knows no leader yet. boot is random for each start of the gateway.
func New[T any](sender protocol.Sender, boot uint64) *Forwarder[T] {
	return &Forwarder[T]{sender: sender, boot: boot, EagerFrames: eagerFrames, patience: firstPatience, window: maxFrames}
}

// Leader returns the sequencer that is followed, or "" if there is none, and the highest epoch that had a leader.
func (f *Forwarder[T]) Leader() (name string, epoch promise.Epoch) { return f.leader, f.epoch }

// Slots returns the leader's last word on the open blocks, or nil if there is no leader.
func (f *Forwarder[T]) Slots() []protocol.OpenSlot { return f.slots }

// Backlog returns how many requests have no Result yet.
func (f *Forwarder[T]) Backlog() int { return f.count }

// SumDeferred adds up the weights of the requests that wait for a late answer.
func (f *Forwarder[T]) SumDeferred(weight func(*T) int64) (sum int64) {
	for _, l := range f.deferred {
		for i := range l.requests {
			sum += weight(&l.requests[i].ticket)
		}
	}
	return sum
}

// Submit queues a request, encoded by protocol.AppendRequest, for the next Flush. The caller bounds the backlog.
// The request's time limits count from arrived, which is when the gateway took it on.
func (f *Forwarder[T]) Submit(arrived time.Time, data []byte, ticket T) {
	f.fresh = append(f.fresh, request[T]{ticket, data, arrived})
	f.count++
}

// Receive takes a message from a sequencer.
func (f *Forwarder[T]) Receive(now time.Time, from string, message any) {
	switch m := message.(type) {
	case *protocol.Heartbeat:
		f.receiveStanding(now, from, m)
	case *protocol.Answer:
		f.receiveAnswer(now, m)
	case *protocol.Disconnected:
		if from == f.leader {
			f.loseLeader()
		}
	}
}

func (f *Forwarder[T]) receiveStanding(now time.Time, from string, m *protocol.Heartbeat) {
	switch {
	case m.Epoch < f.epoch && now.Sub(f.heard) < UnknownAfter: // Any longer, and every disk may have gone back.
	case m.Leading:
		if m.Epoch != f.epoch {
			f.window = maxFrames
		}
		if m.Epoch != f.epoch || m.Counter > f.beat+1 {
			f.patience = firstPatience
			f.newSession()
		}
		f.leader, f.epoch, f.heard, f.beat, f.slots = from, m.Epoch, now, m.Counter, m.Slots
		if len(f.flights) > 0 && m.OldestWaiting == (protocol.FrameID{Incarnation: f.boot, Session: f.session, Frame: f.flights[0].frame}) {
			f.awaited = now
		}
	case from == f.leader:
		f.loseLeader()
	}
}

func (f *Forwarder[T]) receiveAnswer(now time.Time, m *protocol.Answer) {
	if m.Incarnation != f.boot || m.Session != f.session {
		return
	}
	if m.Late {
		i := slices.IndexFunc(f.deferred, func(l flight[T]) bool { return l.frame == m.Frame && l.size == len(m.Outcomes) })
		if i >= 0 {
			f.finishFlight(f.deferred[i], m)
			f.deferred = slices.Delete(f.deferred, i, i+1)
		}
		return
	}
	i, found := f.joinFlights(m.Frame, len(m.Outcomes))
	if !found {
		return
	}
	f.finishFlight(f.flights[i], m)
	trip := now.Sub(f.flights[i].sent)
	if i == 0 {
		f.awaited, f.patience = now, min(max(firstPatience, patienceRatio*trip), lastPatience)
	}
	if trip > slowTrip {
		f.window, f.resized = max(f.window-1, minFrames), now
	} else if trip < slowTrip/2 || now.Sub(f.resized) >= trip { // Growing at each answer doubles it before a longer trip shows.
		f.window, f.resized = min(f.window+1, maxFrames), now
	}
	f.flights = slices.Delete(f.flights, i, i+1)
}

// joinFlights finds the frames from first on that carried size requests together. It makes one flight of them, as the
// leader has, and returns its index.
func (f *Forwarder[T]) joinFlights(first uint64, size int) (index int, found bool) {
	index = slices.IndexFunc(f.flights, func(l flight[T]) bool { return l.frame == first })
	if index < 0 {
		return 0, false
	}
	end, carried := index, 0
	for end < len(f.flights) && carried < size && f.flights[end].frame == first+uint64(end-index) {
		carried += f.flights[end].size
		end++
	}
	if carried != size || size == 0 {
		return 0, false
	}
	// Requests expire in order, so those that are left are still the last that the joined flight carried.
	joined := &f.flights[index]
	joined.requests = slices.Grow(joined.requests, size-len(joined.requests))
	for _, later := range f.flights[index+1 : end] {
		joined.requests = append(joined.requests, later.requests...)
	}
	joined.size = size
	f.flights = slices.Delete(f.flights, index+1, end)
	return index, true
}

// finishFlight ends the requests that have not expired, except those whose outcomes are deferred.
func (f *Forwarder[T]) finishFlight(l flight[T], m *protocol.Answer) {
	expired := len(m.Outcomes) - len(l.requests)
	f.results = slices.Grow(f.results, len(l.requests))
	deferred := flight[T]{frame: l.frame}
	for i, outcome := range m.Outcomes {
		if outcome.Deferred {
			deferred.size++
		}
		switch {
		case i < expired:
		case outcome.Deferred:
			deferred.requests = append(deferred.requests, l.requests[i-expired])
		default:
			f.finish(l.requests[i-expired], outcome, m.Batches)
		}
	}
	if len(deferred.requests) > 0 {
		f.deferred = append(f.deferred, deferred)
	}
}

func (f *Forwarder[T]) finish(r request[T], outcome protocol.Outcome, batches []protocol.SignedBatch) {
	f.results = append(f.results, Result[T]{r.ticket, outcome, batches})
	f.count--
}

func (f *Forwarder[T]) loseLeader() {
	f.leader, f.slots = "", nil
	f.newSession()
}

// newSession gives up on every answer that is still due, and puts those requests first in line.
func (f *Forwarder[T]) newSession() {
	var unanswered []request[T]
	for _, l := range slices.Concat(f.deferred, f.flights) {
		unanswered = append(unanswered, l.requests...)
	}
	f.flights, f.deferred, f.again = nil, nil, append(unanswered, f.again...)
	f.session, f.frame = f.session+1, 0
}

// Tick acts on timeouts. It is called every few milliseconds.
func (f *Forwarder[T]) Tick(now time.Time) {
	// Silence keeps the session and the backoff. Otherwise a leader that stalls at every frame would never be heard.
	if now.Sub(f.heard) >= leaderSilence {
		f.leader, f.slots = "", nil
	}
	if len(f.flights) > 0 && now.Sub(f.awaited) >= f.patience {
		f.patience = min(patienceRatio*f.patience, lastPatience)
		f.newSession()
	}
	for i := range f.flights {
		f.expire(&f.flights[i].requests, now.Add(-UnknownAfter), refusal.OutcomeUnknown)
		if len(f.flights[i].requests) > 0 {
			break // A later frame can hold older requests, but joinFlights needs them to expire in the order sent.
		}
	}
	for i := range f.deferred {
		f.expire(&f.deferred[i].requests, now.Add(-UnknownAfter), refusal.OutcomeUnknown)
	}
	f.deferred = slices.DeleteFunc(f.deferred, func(l flight[T]) bool { return len(l.requests) == 0 })
	f.expire(&f.again, now.Add(-UnknownAfter), refusal.OutcomeUnknown)
	f.expire(&f.fresh, now.Add(-UnavailableAfter), refusal.Unavailable)
}

func (f *Forwarder[T]) expire(queue *[]request[T], cutoff time.Time, reason refusal.Reason) {
	for len(*queue) > 0 && !(*queue)[0].arrived.After(cutoff) {
		f.finish(pop(queue), protocol.Outcome{Refusal: reason}, nil)
	}
}

func pop[T any](queue *[]request[T]) (r request[T]) {
	r, (*queue)[0] = (*queue)[0], r
	*queue = (*queue)[1:]
	return r
}

// Flush sends what the load calls for, and hands over the Results since the last Flush. There is no timer: while
// frames are in flight requests gather, so frames grow with the load.
func (f *Forwarder[T]) Flush(now time.Time) (results []Result[T]) {
	for f.leader != "" && len(f.flights) < f.window {
		count, bytes, full := f.measureFrame()
		if count == 0 || !full && !f.maySendPartFrame(now) {
			break
		}
		f.sendFrame(now, count, bytes)
	}
	results, f.results = f.results, nil
	return results
}

// maySendPartFrame spreads the frames that are not full over a round trip. Otherwise, with a distant leader, all that
// may be in flight would leave in its first part.
func (f *Forwarder[T]) maySendPartFrame(now time.Time) bool {
	if len(f.flights) == 0 {
		return true
	}
	oldest, newest := f.flights[0].sent, f.flights[len(f.flights)-1].sent
	return len(f.flights) < f.EagerFrames && now.Sub(newest) >= now.Sub(oldest)/framesPerTrip
}

// measureFrame returns what the next frame would hold, and whether waiting could not add to it.
func (f *Forwarder[T]) measureFrame() (count, bytes int, full bool) {
	for _, queue := range [][]request[T]{f.again, f.fresh} {
		for i := range queue {
			size := len(queue[i].data)
			if count > 0 && bytes+size > maxFrameBytes {
				return count, bytes, true
			}
			if count, bytes = count+1, bytes+size; count == MaxFrameRequests {
				return count, bytes, true
			}
		}
	}
	return count, bytes, bytes >= maxFrameBytes
}

func (f *Forwarder[T]) sendFrame(now time.Time, count, bytes int) {
	requests := make([]request[T], count)
	for i := range requests {
		queue := &f.again
		if len(f.again) == 0 {
			queue = &f.fresh
		}
		requests[i] = pop(queue)
	}
	data := joinData(requests, bytes)
	if len(f.flights) == 0 {
		f.awaited = now
	}
	f.flights = append(f.flights, flight[T]{f.frame, now, count, requests})
	f.sender.Send(f.leader, &protocol.Submit{Incarnation: f.boot, Session: f.session, Frame: f.frame, Epoch: f.epoch, Requests: data})
	f.frame++
}

// joinData returns the encodings of requests in one slice of that many bytes. Those of one turn lie side by side
// already, and are not copied.
func joinData[T any](requests []request[T], bytes int) []byte {
	if first := requests[0].data; cap(first) >= bytes {
		rest := first[:bytes]
		for i := 0; len(rest) > 0 && len(requests[i].data) > 0 && &requests[i].data[0] == &rest[0]; i++ {
			rest = rest[len(requests[i].data):]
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
