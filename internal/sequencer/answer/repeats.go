package answer

import (
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/promise"
)

// After an outage, clients repeat seconds of requests at once, and in another order than that of their promises. A
// client that gets outcome_unknown repeats all its pending requests again, so declining a repeat causes more repeats.
// The limits below therefore let such a burst through, and only a flood reaches them.
// See journal/retries-and-lost-legs.md.
const (
	// maxRepeatWait is how long a repeat may wait in the queue. A gateway gives up after 5 s, and the request has
	// already spent some of that time in the log.
	maxRepeatWait = 4500 * time.Millisecond
	// maxHeavyWait is the same for a client that has many there. The queue then stays short enough for the others.
	maxHeavyWait = 4 * time.Second
	// The queue's memory is bounded by its number of requests, which is ten seconds of full load, and by its number of
	// frames.
	maxQueuedRepeats = 400_000
	maxQueuedFrames  = 1 << 15
	// oldBatchBytes holds the signed batches of about eight seconds of full load.
	oldBatchBytes = 64 << 20
	// unreadableReportInterval keeps the repeats of an unreadable batch from flooding the log.
	unreadableReportInterval = 10 * time.Second
)

// Repeats are the requests of one frame whose promises lie in batches that must be read or signed again.
type Repeats struct {
	Gateway string
	submit  protocol.Submit // without its requests
	archive *admission.Archive
	list    []repeat
}

// A repeat is a request that the book refused, and the promise that it most likely got before.
type repeat struct {
	decision admission.Decision
	sequence promise.Sequence
	// isDeclined is set if the repeat gets outcome_unknown, though others of its frame are answered.
	isDeclined bool
}

func newRepeats(draft *Draft, list []repeat) *Repeats {
	repeats := &Repeats{Gateway: draft.Gateway, submit: *draft.Submit, archive: draft.Decisions.Archive, list: list}
	repeats.submit.Requests = nil
	return repeats
}

// A repeatQueue gives Repeats their late answers. Its goroutines are fewer than the cores, so however many old
// batches are asked for, no new receipt waits for them.
type repeatQueue struct {
	signer   *Signer
	sender   protocol.Sender
	waiting  chan queuedRepeats
	shares   repeatShares
	declined atomic.Uint64 // requests, since the start
}

type queuedRepeats struct {
	*Repeats
	since time.Time
}

func newRepeatQueue(signer *Signer, sender protocol.Sender) *repeatQueue {
	return &repeatQueue{
		signer:  signer,
		sender:  sender,
		waiting: make(chan queuedRepeats, maxQueuedFrames+maxQueuedFrames/lightPart),
		shares:  repeatShares{byClient: map[uint32]int{}},
	}
}

// add queues repeats, or declines them if the queue is full. It never waits.
func (q *repeatQueue) add(now time.Time, repeats *Repeats) {
	if !q.shares.take(repeats.list) {
		q.decline(repeats)
		return
	}
	q.waiting <- queuedRepeats{repeats, now}
}

// Workers returns how many goroutines may sign at once for one purpose.
func Workers() int { return max(runtime.GOMAXPROCS(0)/2, 1) }

// run answers repeats until signing fails.
func (q *repeatQueue) run() error {
	for {
		next := <-q.waiting
		if err := q.answer(time.Now(), next); err != nil {
			return err
		}
	}
}

// answer sends the late answer to repeats that have just left the queue.
func (q *repeatQueue) answer(now time.Time, next queuedRepeats) error {
	defer q.shares.release(next.list)
	switch waited := now.Sub(next.since); {
	case waited > maxRepeatWait:
		q.decline(next.Repeats)
		return nil
	case waited > maxHeavyWait:
		q.declined.Add(q.shares.shedHeavy(next.list))
	}
	answer, err := q.signer.AnswerLate(next.Repeats)
	if err != nil {
		return err
	}
	q.sender.Send(next.Gateway, answer)
	return nil
}

// decline sends the late answer that tells the clients to ask again.
func (q *repeatQueue) decline(repeats *Repeats) {
	q.declined.Add(uint64(len(repeats.list)))
	answer := newAnswer(&repeats.submit, 0)
	answer.Late = true
	answer.Outcomes = slices.Repeat([]protocol.Outcome{{Refusal: refusal.OutcomeUnknown}}, len(repeats.list))
	q.sender.Send(repeats.Gateway, answer.Answer)
}

// AnswerLate builds the late answer, which is the second answer to a frame and holds the deferred outcomes. (A late
// answer has nothing to do with a late entry.) AnswerLate signs the batches of the repeated requests again, and may
// read the disk.
func (s *Signer) AnswerLate(repeats *Repeats) (*protocol.Answer, error) {
	answer := newAnswer(&repeats.submit, len(repeats.list))
	answer.Late = true
	for _, r := range repeats.list {
		if r.isDeclined {
			answer.Outcomes = append(answer.Outcomes, protocol.Outcome{Refusal: refusal.OutcomeUnknown})
			continue
		}
		earlier, err := s.SignedBatchOf(repeats.archive, r.sequence)
		switch {
		case err != nil:
			return nil, err
		case earlier == nil: // The promise has just expired, or the disk has failed. A refusal might not be true.
			answer.Outcomes = append(answer.Outcomes, protocol.Outcome{Refusal: refusal.OutcomeUnknown})
		default:
			answer.addRepeat(r, earlier)
		}
	}
	return answer.Answer, nil
}
