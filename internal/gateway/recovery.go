package gateway

import (
	"cmp"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/gateway/forwarder"
	"github.com/keelhaul/keelhaul/internal/platform/batchcrypto/secp256k1"
	"github.com/keelhaul/keelhaul/internal/platform/cores"
	"github.com/keelhaul/keelhaul/internal/platform/poll"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

// A pass recovers a few signatures at once, in 40 to 100 µs, however many of its lanes are in use. So recovery batches
// are measured in passes. journal/recovery-overlaps.md has the measurements behind these constants.
const (
	// pollRoundSpacing is the least time between two poll rounds. It is therefore the longest that a request waits in
	// its socket for others to fill a pass.
	pollRoundSpacing = 150 * time.Microsecond
	// shortPasses is the longest recovery batch for which the next poll round waits. It must also have at most
	// shortUnits, which take about a pass to hash.
	shortPasses, shortUnits = 2, 32
	// usualPasses is the longest recovery batch while the queue is short. Waking another worker takes about as long.
	usualPasses = 3
	// maxPasses is the longest of all. A long queue needs no haste, and longer batches make fewer frames.
	maxPasses = 16
)

// maxQueueWait is the longest that a request waits in the recovery queue. The wait counts towards
// forwarder.UnavailableAfter and must end well before that limit, or the gateway would spend its cores on requests that
// then expire unsent.
const maxQueueWait = forwarder.UnavailableAfter - time.Second

var errWaitedTooLong = refusal.Overloaded.Because("this gateway had no time to check the request, and has not forwarded it")

// A recoveryQueue holds requests until their senders are recovered from the signatures (ecrecover). Recovery is
// cheapest for several signatures at once, so the requests leave in groups, called recovery batches. A few goroutines,
// the workers, each recover one. Batches are passed on in the order in which they left, which keeps each connection's
// requests in order.
type recoveryQueue struct {
	// onBatch receives the batches, one at a time. Every request in them has either data or err set.
	onBatch func([]*pendingRequest)
	// origin is that of the last request that was passed on. It belongs to the worker that has set isPassingOn.
	origin protocol.Origin

	mu      sync.Mutex
	waiting waitingRequests
	// passed counts the units that have ever left for the Forwarder, with those in underWay. Requests leave the queue while
	// it is below allowed.
	passed, allowed int64
	hold            restartHold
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
	requests []*pendingRequest
	// overdue holds those that have waited too long, and are only refused.
	overdue     []*pendingRequest
	units       int64 // of requests
	isRecovered bool
}

// recoveryWorkers returns how many workers a queue may have. While all of Go's threads compute, none of them notices
// that a socket has data.
func recoveryWorkers() int {
	threads := runtime.GOMAXPROCS(0)
	return threads - min(2, threads/3)
}

func signaturesPerPass() int { return secp256k1.BackendBatchSizes().Pass }

// enqueue appends a request to the queue, and starts a worker if need be.
func (q *recoveryQueue) enqueue(p *pendingRequest) {
	q.mu.Lock()
	defer q.mu.Unlock()
	now := time.Now()
	q.waiting.add(now, p)
	q.wakeWorker(now)
}

// refuses reports whether a client's message must be refused as overloaded.
func (q *recoveryQueue) refuses(share ratelimit.Share, units int64) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.waiting.units > reserveUnits && q.waiting.refuses(time.Now(), share, units)
}

// end records that forwarded requests of that many units have ended. It returns the units refused since the last call.
func (q *recoveryQueue) end(now time.Time, units int64) (refused int64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting.end(now, units)
	return q.waiting.takeRefused()
}

// excuse records that the queue stands behind a leader which is about to make way.
func (q *recoveryQueue) excuse(now time.Time) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting.standing.excuse(now)
}

// allow lets requests leave the queue until that many units have left it in all. The caller must call allow every few
// milliseconds, so that requests which become overdue meanwhile are refused.
func (q *recoveryQueue) allow(now time.Time, units int64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.allowed = units
	q.wakeWorker(now)
}

// wakeWorker starts a worker for the next batch, unless someone is about to take that. The caller holds q.mu.
func (q *recoveryQueue) wakeWorker(now time.Time) {
	if q.freeWorkers > 0 && q.needsWorker(now) {
		q.freeWorkers--
		q.isWorkerDue = true
		go q.work()
		cores.ShareWoken()
	}
}

// needsWorker reports whether a worker should take a batch now. The caller holds q.mu.
func (q *recoveryQueue) needsWorker(now time.Time) bool {
	isLeftToRound := q.isRoundDue && q.waiting.signatures <= usualPasses*signaturesPerPass()
	return !q.isWorkerDue && !isLeftToRound && q.hasWork(now)
}

// hasWork reports whether some request can leave the queue. The caller holds q.mu.
func (q *recoveryQueue) hasWork(now time.Time) bool {
	return q.waiting.hasWork(now, q.allowed-q.passed) || len(q.underWay) == 0 && q.hold.isDue(now)
}

func (q *recoveryQueue) length() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.waiting.length()
}

// runPollRound is the poller's poll.RoundRunner. The round's own thread recovers what it has read. Signatures that would
// leave a last pass partly empty stay for the next round, which delays them by about as much as it speeds up the others.
func (q *recoveryQueue) runPollRound(readRequests func()) (sequel poll.Sequel) {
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
	q.isRoundDue = q.hasWork(now) && q.waiting.signatures < signaturesPerPass()
	q.wakeWorker(now)
	return poll.Sequel{
		Work:       func() { q.complete(batch); q.retire() },
		IsLong:     passes > shortPasses || batch.units > shortUnits || len(q.underWay) > 1,
		WantsRound: q.isRoundDue,
	}
}

// retire ends the poller's turn as a worker.
func (q *recoveryQueue) retire() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.freeWorkers++
	q.wakeWorker(time.Now())
}

// work is the goroutine of a worker that wakeWorker has started. It completes batches as long as it is needed.
func (q *recoveryQueue) work() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.isWorkerDue = false
	for now := time.Now(); q.hasWork(now); now = time.Now() {
		if q.isRoundDue && q.waiting.signatures < signaturesPerPass() {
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
func (q *recoveryQueue) nextPasses() int {
	filled := max(1, q.waiting.signatures/signaturesPerPass())
	return min(filled, max(usualPasses, filled/(2*usualPasses)), maxPasses)
}

// takeBatch removes the next recovery batch from the queue, which fixes its place in the order. The caller holds q.mu.
func (q *recoveryQueue) takeBatch(now time.Time, passes int) *recoveryBatch {
	batch := new(recoveryBatch)
	batch.overdue, batch.requests = q.waiting.take(now, q.allowed-q.passed, passes*signaturesPerPass())
	batch.units = forwardedUnits(batch.requests)
	q.passed += batch.units
	q.waiting.unitsAhead += batch.units
	q.underWay = append(q.underWay, batch)
	return batch
}

// complete recovers a batch's senders, and passes the batch on. If an earlier one is still under way, that one's worker
// passes on both.
func (q *recoveryQueue) complete(batch *recoveryBatch) {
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

// passOn gives onBatch the held requests that are due, and then those of the batch that need not be held. The caller
// holds q.mu, which is released meanwhile.
func (q *recoveryQueue) passOn(batch *recoveryBatch) {
	released := q.hold.takeDue(time.Now(), protocol.MaxFrameRequests)
	requests := q.hold.keep(batch.requests)
	if len(released) > 0 {
		requests = append(released, requests...)
	}
	more := forwardedUnits(requests) - batch.units
	q.passed += more
	q.waiting.unitsAhead += more
	q.mu.Unlock()
	defer q.mu.Lock()

	for _, p := range batch.overdue {
		p.err = errWaitedTooLong
	}
	if len(batch.overdue) > 0 {
		q.onBatch(batch.overdue)
	}
	for _, p := range requests {
		q.origin.Number++
		p.request.Origin = q.origin
	}
	if len(requests) > 0 {
		encodeRequests(requests)
		q.onBatch(requests)
	}
}

// forwardedUnits returns the units of those requests of a recovery batch that have not failed.
func forwardedUnits(batch []*pendingRequest) (units int64) {
	for _, p := range batch {
		if p.err == nil {
			units += p.units
		}
	}
	return units
}

// recoverSenders recovers the senders of the batch's transactions, and sets err in each request where that fails.
func recoverSenders(batch []*pendingRequest) {
	txs := make([]*ethtx.Tx, 0, 32) // A usual batch stays on the stack.
	for _, p := range batch {
		p.hints = ethtx.PadHints(p.hints[:0], len(p.request.Txs))
		for i := range p.request.Txs {
			tx := &p.request.Txs[i]
			tx.Hint = ethtx.HintAt(p.hints, i)
			txs = append(txs, tx)
		}
	}
	errs := slices.Grow(make([]error, 0, 32), len(txs))[:len(txs)]
	ethtx.RecoverAll(txs, errs)
	for _, p := range batch {
		legs := len(p.request.Txs)
		p.err, errs = cmp.Or(errs[:legs]...), errs[legs:]
	}
}

// encodeRequests sets data in each request that has not failed.
func encodeRequests(batch []*pendingRequest) {
	for _, p := range batch {
		if p.err == nil {
			p.data = protocol.AppendRequest(slices.Grow(p.data[:0], p.size), p.request)
		}
	}
}
