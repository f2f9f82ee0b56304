package pipeline

import (
	"cmp"
	"runtime"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/gateway/forwarder"
	"github.com/keelhaul/keelhaul/internal/platform/batchcrypto/secp256k1"
	"github.com/keelhaul/keelhaul/internal/platform/cores"
	"github.com/keelhaul/keelhaul/internal/platform/poll"
)

// A pass recovers a few signatures at once, in 40 to 100 µs, however many of its lanes are in use. So recovery batches
// are measured in passes. journal/recovery-overlaps.md has the measurements behind these constants.
const (
	// PollRoundSpacing is the least time between two poll rounds. It is therefore the longest that a request waits in
	// its socket for others to fill a pass.
	PollRoundSpacing = 150 * time.Microsecond
	// shortPasses is the longest recovery batch for which the next poll round waits. It must also have at most
	// shortUnits, which take about a pass to hash.
	shortPasses, shortUnits = 2, 32
	// usualPasses is the longest recovery batch while the queue is short. Waking another worker takes about as long.
	usualPasses = 3
	// maxPasses is the longest of all. A long queue needs no haste, and longer batches make fewer frames.
	maxPasses = 16
)

// MaxQueueWait is the longest that a request waits in the recovery queue. The wait counts towards
// forwarder.UnavailableAfter and must end well before that limit, or the gateway would spend its cores on requests that
// then expire unsent.
const MaxQueueWait = forwarder.UnavailableAfter - time.Second

var errWaitedTooLong = refusal.Overloaded.Because("this gateway had no time to check the request, and has not forwarded it")

// workers recover the requests' senders from their signatures (ecrecover). That is cheapest for several signatures at once, so
// the requests leave the queue in groups, called recovery batches. A few goroutines each recover one. Batches are passed on in
// the order in which they left, which keeps each connection's requests in order. Pipeline.mu guards the fields.
type workers struct {
	// freeWorkers is how many more workers may start. The poller's thread is a worker while it recovers a batch.
	freeWorkers int
	// isRoundDue is set while a poll round is reading, or is about to. That round will see all that is enqueued.
	isRoundDue bool
	// isWorkerDue is set while a worker has been started, and has yet to take its first batch.
	isWorkerDue bool
	// underWay holds the batches that have left and have not been passed on, oldest first.
	underWay    []*recoveryBatch
	isPassingOn bool
}

// A recoveryBatch holds the requests that have left the queue together.
type recoveryBatch struct {
	requests []*Request
	// overdue holds those that have waited too long, and are only refused.
	overdue     []*Request
	units       int64 // of requests
	isRecovered bool
}

// Workers returns how many workers a pipeline should have. While all of Go's threads compute, none of them notices
// that a socket has data.
func Workers() int {
	threads := runtime.GOMAXPROCS(0)
	return threads - min(2, threads/3)
}

func signaturesPerPass() int { return secp256k1.BackendBatchSizes().Pass }

// wakeWorker starts a worker for the next batch, unless someone is about to take that. The caller holds q.mu.
func (q *Pipeline) wakeWorker(now time.Time) {
	if q.freeWorkers > 0 && q.needsWorker(now) {
		q.freeWorkers--
		q.isWorkerDue = true
		go q.work()
		cores.ShareWoken()
	}
}

// needsWorker reports whether a worker should take a batch now. The caller holds q.mu.
func (q *Pipeline) needsWorker(now time.Time) bool {
	isLeftToRound := q.isRoundDue && q.waiting.signatureCount() <= usualPasses*signaturesPerPass()
	return !q.isWorkerDue && !isLeftToRound && q.hasWork(now)
}

// hasWork reports whether some request can leave the queue. The caller holds q.mu.
func (q *Pipeline) hasWork(now time.Time) bool {
	return q.waiting.hasWork(now, q.allowed-q.passed) || len(q.underWay) == 0 && (len(q.due) > 0 || q.hold.isDue(now))
}

// RunPollRound is the poller's poll.RoundRunner. The round's own thread recovers what it has read. Signatures that would
// leave a last pass partly empty stay for the next round, which delays them by about as much as it speeds up the others.
func (q *Pipeline) RunPollRound(readRequests func()) (sequel poll.Sequel) {
	q.mu.Lock()
	q.isRoundDue = true
	q.mu.Unlock()

	readRequests()

	q.mu.Lock()
	defer q.mu.Unlock()
	q.isRoundDue = false
	now := time.Now()
	if q.freeWorkers == 0 || !q.hasWork(now) {
		return poll.Sequel{}
	}
	passes := q.nextPasses()
	batch := q.takeBatch(now, passes)
	q.freeWorkers--
	q.isRoundDue = q.hasWork(now) && q.waiting.signatureCount() < signaturesPerPass()
	q.wakeWorker(now)
	return poll.Sequel{
		Work:       func() { q.complete(batch); q.retire() },
		IsLong:     passes > shortPasses || batch.units > shortUnits || len(q.underWay) > 1,
		WantsRound: q.isRoundDue,
	}
}

// retire ends the poller's turn as a worker.
func (q *Pipeline) retire() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.freeWorkers++
	q.wakeWorker(time.Now())
}

// work is the goroutine of a worker that wakeWorker has started. It completes batches as long as it is needed.
func (q *Pipeline) work() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.isWorkerDue = false
	for now := time.Now(); q.hasWork(now); now = time.Now() {
		if q.isRoundDue && q.waiting.signatureCount() < signaturesPerPass() {
			break
		}
		batch := q.takeBatch(now, q.nextPasses())
		q.wakeWorker(now)
		q.mu.Unlock()
		q.complete(batch)
		q.mu.Lock()
	}
	q.freeWorkers++
}

// nextPasses returns the length of the next batch: the passes that the queue fills, but only a part of a long queue. The
// caller holds q.mu.
func (q *Pipeline) nextPasses() int {
	filled := max(1, q.waiting.signatureCount()/signaturesPerPass())
	return min(filled, max(usualPasses, filled/(2*usualPasses)), maxPasses)
}

// takeBatch removes the next recovery batch from the queue, which fixes its place in the order. The caller holds q.mu.
func (q *Pipeline) takeBatch(now time.Time, passes int) *recoveryBatch {
	batch := new(recoveryBatch)
	batch.overdue, batch.requests = q.waiting.take(now, q.allowed-q.passed, passes*signaturesPerPass())
	for _, p := range batch.requests {
		p.state = recovering
		batch.units += p.Units
	}
	q.passed += batch.units
	q.waiting.countAhead(batch.units)
	q.underWay = append(q.underWay, batch)
	return batch
}

// complete recovers a batch's senders, and passes the batch on. If an earlier one is still under way, that one's worker
// passes on both.
func (q *Pipeline) complete(batch *recoveryBatch) {
	recoverSenders(batch.requests)
	q.mu.Lock()
	defer q.mu.Unlock()
	batch.isRecovered = true
	if q.isPassingOn {
		return
	}
	q.isPassingOn = true
	for len(q.underWay) > 0 && q.underWay[0].isRecovered {
		q.passOn(q.underWay[0])
		q.underWay = slices.Delete(q.underWay, 0, 1)
	}
	q.isPassingOn = false
}

// passOn gives the host the held requests that may go on, those of the batch that need not wait, and then those that are due. The
// caller holds q.mu, which is released meanwhile.
func (q *Pipeline) passOn(batch *recoveryBatch) {
	now := time.Now()
	released := q.hold.takeDue(now, protocol.MaxFrameRequests)
	requests := q.hold.keep(batch.requests)
	if len(released) > 0 {
		requests = append(released, requests...)
	}
	requests = q.takeDue(now, q.keepInLines(now, requests))
	refused := batch.overdue
	for _, p := range refused {
		p.err = errWaitedTooLong
	}
	more, longestWait := -batch.units, time.Duration(protocol.MaxWaitMs(q.host.Rules()))*time.Millisecond
	requests = slices.DeleteFunc(requests, func(p *Request) bool {
		if p.err != nil {
			refused = append(refused, p)
			return true
		}
		p.state, p.forwardedAt, p.longestWait = forwarded, now, longestWait
		more += p.Units
		return false
	})
	q.passed += more
	q.waiting.countAhead(more)
	q.mu.Unlock()
	defer q.mu.Lock()

	for _, p := range refused {
		q.backlog.remove(p.Units)
		q.host.Refuse(p, p.err)
	}
	heard := q.Heard()
	for _, p := range requests {
		q.origin.Number++
		p.Terms.Origin, p.Terms.ArrivedMs = q.origin, heard.arrivalOf(p)
	}
	if len(requests) > 0 {
		q.host.Forward(now, requests)
	}
}

// recoverSenders recovers the senders of the batch's transactions, and sets err in each request where that fails.
func recoverSenders(batch []*Request) {
	txs := make([]*ethtx.Tx, 0, 32) // A usual batch stays on the stack.
	for _, p := range batch {
		p.hints = ethtx.PadHints(p.hints[:0], len(p.Terms.Txs))
		for i := range p.Terms.Txs {
			tx := &p.Terms.Txs[i]
			tx.Hint = ethtx.HintAt(p.hints, i)
			txs = append(txs, tx)
		}
	}
	errs := slices.Grow(make([]error, 0, 32), len(txs))[:len(txs)]
	ethtx.RecoverAll(txs, errs)
	for _, p := range batch {
		legs := len(p.Terms.Txs)
		p.err, errs = cmp.Or(errs[:legs]...), errs[legs:]
	}
}
