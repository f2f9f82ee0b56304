// Package forwarder takes a gateway's requests to the leading sequencer, in order and through failovers. It reads no
// clock and does no I/O, so the simulation drives the same code as a gateway does.
//
// Requests travel in frames, which are numbered from 0 within a session. The leader takes the frames of a session only
// in order, and a higher session ends the lower ones (see protocol.Submit). Whenever a frame or an answer may have been
// lost, the Forwarder starts a new session and sends every unanswered request again. Sending a request again is safe,
// because a request that was already admitted gets the same promise.
//
// The leader may defer the outcome of a request that repeats an old promise, because that promise's batch must be
// signed again. Such an outcome follows in a late answer (see protocol.Answer).
package forwarder

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

// These constants are the Forwarder's timeouts.
const (
	// leaderTimeout is how long the leader is followed without a heartbeat. It equals 40 missed heartbeats.
	leaderTimeout = time.Second

	// UnavailableAfter is the age at which a request that was never sent is refused as unavailable. It is the longest
	// that a failover may delay a request.
	UnavailableAfter = 3 * time.Second
	// UnknownAfter is the age at which a request that was sent, and has no answer, ends with outcome_unknown.
	UnknownAfter = 5 * time.Second
)

// A Forwarder takes requests to the leader, in order and through failovers. It is a pure state machine, and is not safe
// for concurrent use. T is the type of the tag by which the caller identifies a request.
//
// Every request has one record, with a state and a deadline, and ends in exactly one Result; see requests.go. Until the
// leader has decided a request, the request is in inFlight, toResend or unsent. Those three lists, read one after another,
// are in the order of the calls to Submit.
type Forwarder[T any] struct {
	// EagerFrames is how many frames may be in flight before the next one must be full. Only tests change it.
	EagerFrames int
	// IsAbandoned, if set, reports whether a request's client has gone. Such a request ends instead of being sent,
	// because its client may have been refused at another gateway since.
	IsAbandoned func(tag T) bool
	// HintsOf, if set, returns a request's part of protocol.Submit.Hints.
	HintsOf func(tag T) []byte
	// AwaitedChains, if set, returns protocol.Request.AwaitedChains.
	AwaitedChains func(tag T) protocol.ChainFilter
	// OnWait, if set, is told when a request begins to wait in the book, and OnHeld when its receipt begins to wait for a delivery.
	OnWait, OnHeld func(tag T)
	// SendNow, if set, is offered each frame before the sender is. If it reports true, it has sent the frame and kept nothing
	// of it, so the next frame takes its memory.
	SendNow func(to string, frame any) bool

	sender protocol.Sender
	// spareRequests and spareHints are the memory of the last frame, if SendNow has taken that.
	spareRequests, spareHints []byte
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
	// bookEnd is that of the last answer to a query.
	bookEnd *protocol.BookEnd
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
	// idleAt is when Room last found that the leader owed no answer.
	idleAt time.Time
	grant  grant
	load   loadMeter

	// inFlight holds the frames that were sent in this session and have no answer, oldest first.
	inFlight []sentFrame[T]
	// deferred holds the requests that were decided in this session and wait for a late answer, grouped by frame.
	// They do not count against the send window.
	deferred []sentFrame[T]
	// waiting holds, by ticket, the requests that were sent in this session and wait in the book.
	waiting map[uint64]ref[T]
	// toResend holds the requests that were sent in an earlier session, and so may have been admitted.
	toResend []ref[T]
	// unsent holds the requests that were never sent.
	unsent []ref[T]
	// shortUnsent is the memory of unsent while that is short, as it nearly always is.
	shortUnsent [32]ref[T]
	// undoable holds the requests whose refusals wait for settlement; see undoable.go.
	undoable []undoableRefusal[T]
	// undelivered holds the receipts that wait for deliveries to cover them; see delivery.go.
	undelivered []*heldQueue[T]
	heldCount   uint64
	deliveries  deliveries
	// deadlines has the requests of all the places above, and spareRecords the memory of some that have ended.
	deadlines    deadlines[T]
	spareRecords []*request[T]
	// submitted counts the calls to Submit.
	submitted uint64
	// results holds the Results that the next Flush returns.
	results []Result[T]
}

// A sentFrame is a frame that waits for an answer.
type sentFrame[T any] struct {
	number uint64
	sent   time.Time
	units  int64
	// requests has an element for each outcome of the answer.
	requests []ref[T]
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
		grant:         grant{units: ungrantedUnits},
		waiting:       map[uint64]ref[T]{},
	}
}

// Backlog returns how many requests have no Result yet.
func (f *Forwarder[T]) Backlog() int { return len(f.deadlines.recent) + len(f.deadlines.sorted) }

// Receive handles a message from a sequencer.
func (f *Forwarder[T]) Receive(now time.Time, from string, message any) {
	switch m := message.(type) {
	case *protocol.Heartbeat:
		f.sender.Send(from, &protocol.HeartbeatAck{
			Interval: m.Interval, Leading: m.Leading, Submitted: f.submitted, IsBackedUp: f.Room(now) < f.grant.units/8,
			Load: f.load.report(now, m.Leading),
		})
		f.releaseRefusals(m.Held)
		f.receiveHeartbeat(now, from, m)
	case *protocol.Answer:
		f.receiveAnswer(now, m)
	case *protocol.Delivered:
		f.receiveDelivered(from, m)
	case *protocol.Disconnected:
		if from == f.leader {
			f.loseLeader()
		}
	}
}

// Reuse gives back what Flush has returned, for later Results.
func (f *Forwarder[T]) Reuse(results []Result[T]) {
	if f.results == nil && cap(results) <= 2*protocol.MaxFrameRequests {
		clear(results)
		f.results = results[:0]
	}
}
