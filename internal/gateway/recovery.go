package gateway

import (
	"cmp"
	"context"
	"encoding/binary"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/gateway/forwarder"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

// maxRecoveryBatch is the most requests whose senders are recovered together, so that a long queue reaches the leader
// in pieces.
const maxRecoveryBatch = 2 * protocol.MaxFrameRequests

const (
	// pollRoundSpacing is the least time between two poll rounds. It is therefore the longest that a request waits in
	// its socket for other requests to accumulate.
	pollRoundSpacing = 250 * time.Microsecond
	// maxInlineBatch is the largest recovery batch that the poller's own goroutine processes. A larger one would delay
	// the next poll round.
	maxInlineBatch = 12
)

// maxQueueWait is the longest that a request waits in the recovery queue. The wait counts towards
// forwarder.UnavailableAfter and must end well before that limit, or the gateway would spend its cores on requests that
// then expire unsent.
const maxQueueWait = forwarder.UnavailableAfter - time.Second

var errWaitedTooLong = refusal.Overloaded.Because("this gateway had no time to check the request, and has not forwarded it")

// A recoveryQueue holds requests until their senders are recovered from the signatures (ecrecover). Recovery
// is cheapest for many signatures at once, so the requests leave in groups, called recovery batches. At most one
// goroutine, the worker, processes the queue at any time, which keeps each connection's requests in order.
type recoveryQueue struct {
	// onBatch receives each recovery batch on the worker's goroutine. Every request in it has either data or err set.
	onBatch func([]*pendingRequest)
	// origin is the origin of the last request that left the queue. It belongs to the worker.
	origin protocol.Origin

	mu      sync.Mutex
	waiting waitingRequests
	// passed counts the units that have ever left for the Forwarder. Requests leave the queue while it is below allowed.
	passed, allowed int64
	hold            restartHold
	// hasWorker is true while a goroutine is the worker. That goroutine will see every request that is enqueued.
	hasWorker bool
}

// A pendingRequest is a request that the gateway has accepted and not yet handed to the Forwarder.
type pendingRequest struct {
	replyTarget
	share   ratelimit.Share
	arrived time.Time // arrived is when the request's time limits began.
	size    int       // size is an upper bound on len(data).
	data    []byte    // data is the encoded request. It is set once the senders are recovered.
	err     error     // err is the reason for refusing the request, if there is one.
	// awaitsLeader is set while the terms cannot be fixed, because the gateway has heard no leader.
	awaitsLeader bool
}

func newPendingRequest(ctx context.Context, r *protocol.Request) *pendingRequest {
	// These are more bytes than the encoding adds to a request, to each of its transactions, and to each range of blocks.
	const requestOverhead, txOverhead, rangeOverhead = 128, 56, 24
	p := &pendingRequest{replyTarget: replyTarget{ctx: ctx, kind: r.Kind, request: r}, size: requestOverhead}
	p.share = ratelimit.Of(ctx).Share()
	r.MayWait = true
	r.Client, r.Connection = ratelimit.Of(ctx).Identity()
	p.size += rangeOverhead * len(r.Blocks)
	if hasTermsToFix(r) {
		p.size += 2 * binary.MaxVarintLen64
	}
	if r.Kind == protocol.KindQuote || r.NamesCover() {
		p.size += txOverhead // That also holds a penalty and a beneficiary.
	}
	for i := range r.Drafts {
		p.size += txOverhead + len(r.Drafts[i].Raw)
	}
	for i := range r.Txs {
		p.size += txOverhead + len(r.Txs[i].Raw)
	}
	p.units = forwarder.Units(p.size)
	return p
}

// Cost implements fairqueue.Job.
func (p *pendingRequest) Cost() time.Duration { return p.share.CostOf(p.units) }

// isOverdue reports whether the request has waited too long to be forwarded.
func (p *pendingRequest) isOverdue(now time.Time) bool { return now.Sub(p.arrived) >= maxQueueWait }

// enqueue appends a request to the queue, and starts a worker if there is none.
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

// allow lets requests leave the queue until that many units have left it in all. The caller must call allow every few
// milliseconds, so that requests which become overdue meanwhile are refused.
func (q *recoveryQueue) allow(now time.Time, units int64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.allowed = units
	q.wakeWorker(now)
}

// wakeWorker starts a worker if there is work and no worker. The caller holds q.mu.
func (q *recoveryQueue) wakeWorker(now time.Time) {
	if !q.hasWorker && q.hasWork(now) {
		q.hasWorker = true
		go q.processUntilEmpty()
	}
}

// hasWork reports whether some request can leave the queue. The caller holds q.mu.
func (q *recoveryQueue) hasWork(now time.Time) bool {
	return q.waiting.hasWork(now, q.allowed-q.passed) || q.hold.isDue(now)
}

func (q *recoveryQueue) length() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.waiting.length()
}

// runPollRound runs one round of the poller. Unless the queue has a worker already, the poller's goroutine becomes the
// worker before it reads the sockets, so that the round's requests form one recovery batch. The poller's goroutine
// processes a small batch itself, and leaves a large one to a new goroutine.
func (q *recoveryQueue) runPollRound(readRequests func()) {
	q.mu.Lock()
	hadWorker := q.hasWorker
	q.hasWorker = true
	q.mu.Unlock()

	readRequests()
	if hadWorker {
		return
	}
	if q.length() <= maxInlineBatch {
		q.processBatch()
	}
	isEmpty := q.stopWorkingIfEmpty()
	if !isEmpty {
		go q.processUntilEmpty()
	}
}

// processUntilEmpty processes recovery batches until the queue is empty. The caller must be the worker.
func (q *recoveryQueue) processUntilEmpty() {
	for {
		isEmpty := q.stopWorkingIfEmpty()
		if isEmpty {
			return
		}
		q.processBatch()
	}
}

// processBatch fails the requests that have waited too long, and recovers the senders of the next recovery batch. It
// passes both groups to onBatch. The caller must be the worker.
func (q *recoveryQueue) processBatch() {
	overdue, batch := q.takeBatch(time.Now())
	if len(overdue) > 0 {
		for _, p := range overdue {
			p.err = errWaitedTooLong
		}
		q.onBatch(overdue)
	}
	q.mu.Lock()
	released := q.hold.takeDue(time.Now(), maxRecoveryBatch)
	q.mu.Unlock()
	if len(released) > 0 {
		batch = append(released, batch...)
	}
	if len(batch) == 0 {
		return
	}
	for _, p := range batch {
		q.origin.Number++
		p.request.Origin = q.origin
	}
	recoverSenders(batch)
	q.mu.Lock()
	batch = batch[:len(released)+len(q.hold.keep(batch[len(released):]))]
	units := forwardedUnits(batch)
	q.passed += units
	q.waiting.unitsAhead += units
	q.mu.Unlock()
	q.onBatch(batch)
}

// stopWorkingIfEmpty reports whether the queue is empty, except for requests that it holds. If so, the caller is no
// longer the worker.
func (q *recoveryQueue) stopWorkingIfEmpty() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.hasWorker = q.hasWork(time.Now())
	return !q.hasWorker
}

// takeBatch removes the next recovery batch from the queue, and the requests that are found overdue.
func (q *recoveryQueue) takeBatch(now time.Time) (overdue, batch []*pendingRequest) {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.waiting.take(now, q.allowed-q.passed)
}

// forwardedUnits returns the units of those requests of a recovery batch that go on to the Forwarder.
func forwardedUnits(batch []*pendingRequest) (units int64) {
	for _, p := range batch {
		if p.data != nil {
			units += p.units
		}
	}
	return units
}

// recoverSenders recovers the senders of the batch's transactions, and sets either data or err in each request. The
// encodings lie side by side in one buffer, so that the Forwarder can send them without a copy.
func recoverSenders(batch []*pendingRequest) {
	// The capacities allow for two legs in each request. owners[i] is the request that contains txs[i].
	txs := make([]*ethtx.Tx, 0, 2*len(batch))
	owners := make([]*pendingRequest, 0, 2*len(batch))
	size := 0
	for _, p := range batch {
		size += p.size
		p.hints = ethtx.PadHints(nil, len(p.request.Txs))
		for i := range p.request.Txs {
			tx := &p.request.Txs[i]
			tx.Hint = ethtx.HintAt(p.hints, i)
			txs, owners = append(txs, tx), append(owners, p)
		}
	}
	errs := make([]error, len(txs))
	ethtx.RecoverInParallel(txs, errs)
	for i, err := range errs {
		owners[i].err = cmp.Or(owners[i].err, err)
	}
	buffer := make([]byte, 0, size)
	for _, p := range batch {
		if p.err == nil {
			start := len(buffer)
			buffer = protocol.AppendRequest(buffer, p.request)
			p.data = buffer[start:]
		}
	}
}

var errSenderLimited = refusal.RateLimited.Because("this sender has had its share of promises")

// dispatchBatch refuses the requests of a recovery batch that have failed, and passes the batch to the event loop.
func (g *gateway) dispatchBatch(batch []*pendingRequest) {
	now := time.Now()
	for _, p := range batch {
		if p.kind == protocol.KindPromise {
			g.checkPromiseRequest(now, p)
		}
		if p.err != nil {
			p.reply(nil, p.err)
		}
	}
	g.node.Do(func(time.Time) { g.submitBatch(batch) })
}

// checkPromiseRequest applies the rate limit of the request's sender, and updates the metrics.
func (g *gateway) checkPromiseRequest(now time.Time, p *pendingRequest) {
	g.metrics.decode.Observe(now.Sub(p.arrived).Seconds())
	p.sender = p.request.Txs[0].From
	p.decoded = now
	if p.err == nil && p.unlessRepeat == nil && !g.senderLimits.Allow(now, p.sender) {
		p.unlessRepeat = errSenderLimited
	}
	if p.err == nil && p.unlessRepeat != nil {
		lookUp := &protocol.Request{Kind: protocol.KindReceipt, ID: p.request.DeriveID(), AnySalt: p.request.AnySalt}
		p.data, p.hints = protocol.AppendRequest(nil, lookUp), nil
	}
	if p.err != nil {
		g.metrics.count(p.err)
	}
}

// submitBatch hands a recovery batch to the Forwarder, and removes the batch's failed requests from the backlog. It
// runs on the event loop.
func (g *gateway) submitBatch(batch []*pendingRequest) {
	g.submittedUnits += forwardedUnits(batch)
	for _, p := range batch {
		if p.err != nil {
			g.backlog.remove(p.units)
		} else {
			g.Submit(p.arrived, p.data, p.replyTarget)
		}
	}
}

// forward returns the function that enqueues r. The JSON-RPC server calls such functions in the order in which the
// client sent its calls.
func (g *gateway) forward(ctx context.Context, r *protocol.Request) jsonrpc.Start {
	p := newPendingRequest(ctx, r)
	return func(reply jsonrpc.Reply) { g.enqueue(p, reply) }
}

// enqueue adds a request to the backlog and to the recovery queue.
func (g *gateway) enqueue(p *pendingRequest, reply jsonrpc.Reply) {
	added := g.backlog.add(p.units)
	if !added {
		g.metrics.count(refusal.Overloaded)
		reply(nil, refusal.Overloaded)
		return
	}
	client := ratelimit.Of(p.ctx)
	if p.kind != protocol.KindPromise {
		client = nil // An old query does no harm, and a long call makes queries while its client is silent.
	}
	now := time.Now()
	p.arrived = g.stalls.earliestArrival(now, client.InputAge)
	if hasTermsToFix(p.request) {
		heard := g.lastHeartbeat.Load()
		if p.awaitsLeader = heard == nil; heard != nil {
			heard.fixTerms(p.request, p.arrived.Add(heard.allowance(p.arrived, now, g.hasLeader.Load())))
		}
	}
	p.reply = reply
	g.recovery.enqueue(p)
}
