package sequencer

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/ethereum/go-ethereum/common"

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
	// maxRepeatWait is how long a repeat may wait in the queue. A gateway gives up after 5 s, and the repeat has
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
	rest    *restOfAnswer
}

// A repeat is a request that the book refused, and the promise that it most likely got before.
type repeat struct {
	decision admission.Decision
	sequence promise.Sequence
	// isDeclined is set if the repeat gets outcome_unknown, though others of its frame are answered.
	isDeclined bool
}

func newRepeats(reply *Reply, list []repeat) *Repeats {
	repeats := &Repeats{Gateway: reply.Gateway, submit: *reply.Submit, archive: reply.Decisions.Archive, list: list, rest: reply.rest}
	repeats.submit.Requests = nil
	return repeats
}

// Deliver sends the late answer. A receipt whose chain still lacks its leg is left to a later part of the reply.
func (r *Repeats) Deliver(late *protocol.Answer, send func(to string, message any)) {
	if r.rest != nil {
		r.rest.sending.Lock()
		defer r.rest.sending.Unlock()
		r.rest.fill(late)
		late = r.rest.takePart()
	}
	if late != nil {
		send(r.Gateway, late)
	}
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

// repeatWorkers returns how many goroutines should call repeatQueue.run.
func repeatWorkers() int { return max(runtime.GOMAXPROCS(0)/2, 1) }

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
	next.Deliver(answer, q.sender.Send)
	return nil
}

// decline sends the late answer that tells the clients to ask again.
func (q *repeatQueue) decline(repeats *Repeats) {
	q.declined.Add(uint64(len(repeats.list)))
	answer := newAnswer(&repeats.submit, 0)
	answer.Late = true
	answer.Outcomes = slices.Repeat([]protocol.Outcome{{Refusal: refusal.OutcomeUnknown}}, len(repeats.list))
	repeats.Deliver(answer.Answer, q.sender.Send)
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
		earlier, err := s.signedBatchOf(repeats.archive, r.sequence)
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

// signedBatchOf returns the signed batch of a promise, or nil if the archive cannot supply the batch.
func (s *Signer) signedBatchOf(archive *admission.Archive, sequence promise.Sequence) (*signedTree, error) {
	oldBatches := s.oldBatchesOf(archive)
	if signed := oldBatches.find(sequence); signed != nil {
		return signed, nil
	}
	if recent := archive.Recent(sequence); recent != nil {
		if signed := s.cached(recent); signed != nil {
			return signed, nil
		}
		return s.signAndKeep(recent)
	}
	batch, err := archive.Batch(sequence)
	if err != nil {
		// A batch that cannot be read fails only this request, with outcome_unknown. The error result is for a failure
		// to sign, which fails the whole answer.
		s.reportUnreadable(sequence, err)
		return nil, nil
	}
	signed, err := s.sign(batch)
	if err != nil {
		return nil, err
	}
	oldBatches.add(signed, oldBatchBytes)
	return signed, nil
}

// reportUnreadable logs why a promise could not be read, unless it has merely expired.
func (s *Signer) reportUnreadable(sequence promise.Sequence, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if errors.Is(err, admission.ErrForgotten) || time.Since(s.reportedAt) < unreadableReportInterval {
		return
	}
	s.reportedAt = time.Now()
	slog.Error("cannot read an earlier promise, so repeats get outcome_unknown", "sequence", sequence, "error", err)
}

// oldBatchesOf returns the cache for an archive, and drops that of any other archive.
func (s *Signer) oldBatchesOf(archive *admission.Archive) *batchCache {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.oldBatches == nil || s.oldBatches.archive != archive {
		s.oldBatches = &batchCache{archive: archive}
	}
	return s.oldBatches
}

// A batchCache holds signed batches that were read from the disk, so that all repeats of one batch share one read and
// one signature.
type batchCache struct {
	archive *admission.Archive // Within one archive, a sequence number always means the same promise.

	mu      sync.Mutex
	batches []*signedTree // by sequence number
	bytes   int
}

// countUpTo returns how many of the batches start at or before a sequence number.
func (c *batchCache) countUpTo(sequence promise.Sequence) int {
	return sort.Search(len(c.batches), func(i int) bool { return c.batches[i].source.First > sequence })
}

// find returns the batch of a promise, or nil.
func (c *batchCache) find(sequence promise.Sequence) *signedTree {
	c.mu.Lock()
	defer c.mu.Unlock()
	if n := c.countUpTo(sequence); n > 0 && c.batches[n-1].source.Holds(sequence) {
		return c.batches[n-1]
	}
	return nil
}

// add keeps a batch. It evicts at random, because clients repeat their requests in cycles, and
// evicting the least recently used batch would miss every time in a cycle that is slightly too long.
func (c *batchCache) add(signed *signedTree, maxBytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.bytes += signed.bytesWithSource()
	for c.bytes > maxBytes && len(c.batches) > 0 {
		i := rand.IntN(len(c.batches))
		c.bytes -= c.batches[i].bytesWithSource()
		c.batches = slices.Delete(c.batches, i, i+1)
	}
	c.batches = slices.Insert(c.batches, c.countUpTo(signed.source.First), signed)
}

// bytesWithSource returns about how much memory a signed batch takes, together with its promises.
func (t *signedTree) bytesWithSource() int {
	return len(t.tree)*common.HashLength + t.source.Bytes() + int(unsafe.Sizeof(*t)+unsafe.Sizeof(*t.source))
}
