package pipeline

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/gateway/forwarder"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

// A Host is the gateway around a Pipeline. Only Rules is called with the pipeline's lock held.
type Host interface {
	// Rules returns the network's present rules.
	Rules() *genesis.Genesis
	// Forward gets the requests that are to go to the Forwarder, in order, one batch at a time. Their senders are recovered. Each
	// must come back through Pipeline.Settle.
	Forward(now time.Time, batch []*Request)
	// Refuse must End a request that the pipeline has given up.
	Refuse(r *Request, err error)
	// Try runs a request's legs. If the trial has failed, the error is the request's answer, unless the book has another.
	Try(ctx context.Context, r *Request, plan TrialPlan) (*protocol.Trial, error)
}

// A Result is the Forwarder's answer to a request.
type Result = forwarder.Result[*Request]

// A Pipeline holds a gateway's requests while the Forwarder does not. Any goroutine may use it.
type Pipeline struct {
	host    Host
	backlog backlog
	// heard is nil until a leader has been heard.
	heard atomic.Pointer[Heartbeat]
	// origin is that of the last request that was passed on. It belongs to the worker that has set isPassingOn.
	origin protocol.Origin

	mu      sync.Mutex
	waiting waitingRequests
	// passed counts the units that have ever left for the Forwarder, with those in underWay. Requests leave the queue while
	// it is below allowed.
	passed, allowed int64
	workers
	hold restartHold
	// restartingAt has, by chain ID, when the leader last called a chain restarting.
	restartingAt map[uint64]time.Time
	lines        lines
	lanes        map[laneKey]*lane
	// lanesSweptAt is when the lanes were last searched for overdue requests.
	lanesSweptAt time.Time
	// due has the requests in that state, in the order in which they are to leave.
	due []*Request
}

// New returns an empty pipeline, which recovers senders on at most that many goroutines; see Workers.
func New(host Host, workers int) *Pipeline {
	q := &Pipeline{host: host, allowed: MaxBacklog, lines: lines{}, lanes: map[laneKey]*lane{}, restartingAt: map[uint64]time.Time{}}
	q.freeWorkers, q.origin.Run = workers, rand.Uint64()
	return q
}

// Admits adds a message to the backlog until Started, unless it must be refused as overloaded.
func (q *Pipeline) Admits(load ratelimit.Load, units int64) bool {
	q.mu.Lock()
	isRefused := q.waiting.isLong() && q.waiting.refuses(time.Now(), load.Share, units)
	q.mu.Unlock()
	return !isRefused && q.backlog.reserve(load, units)
}

// Started takes a message out of the backlog, because each of its requests now counts there by itself.
func (q *Pipeline) Started(units int64) { q.backlog.remove(units) }

// Backlog returns the units of all messages and requests that count in the backlog.
func (q *Pipeline) Backlog() int64 { return q.backlog.units.Load() }

// Queued returns how many requests are in that state.
func (q *Pipeline) Queued() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.waiting.length()
}

// Enqueue takes a request that is read now. It fixes the order of a client's requests, and starts their time limits from arrived.
func (q *Pipeline) Enqueue(r *Request, arrived, now time.Time) {
	if !q.backlog.add(r.Units) {
		q.host.Refuse(r, refusal.Overloaded)
		return
	}
	r.state, r.arrived, r.deadline = queued, arrived, arrived.Add(forwarder.UnknownAfter)
	if r.Terms.Demand != protocol.MayRevert {
		r.trials = trialsOf(q.host.Rules(), r.Terms)
	}
	if hasTermsToFix(r.Terms) || r.trials != nil {
		heard := q.Heard()
		if r.awaitsLeader = heard == nil; heard != nil {
			heard.fixTerms(r.Terms, arrived.Add(heard.allowance(arrived, now)))
		}
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting.add(now, r)
	q.wakeWorker(now)
}

// Allow lets requests leave the queue until that many units have gone to Host.Forward in all. The caller must call Allow every few
// milliseconds, so that requests which become overdue meanwhile are refused. It returns the arguments for the Forwarder's NoteOffered.
func (q *Pipeline) Allow(now time.Time, units int64) (offered, refused int64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.allowed = units
	q.sweepLanes(now)
	q.wakeWorker(now)
	return q.waiting.takeOffered()
}

// Settle takes the Forwarder's results. It keeps the requests that are to be tried again, and returns the others, in the memory of
// results. The caller must End those.
func (q *Pipeline) Settle(now time.Time, results []Result) (final []Result) {
	q.mu.Lock()
	defer q.mu.Unlock()
	var answered, settled int64
	kept := 0
	for i := range results {
		r := results[i].Tag
		answered += r.Units
		if r.trials != nil && q.settleTrial(now, r, &results[i].Outcome) {
			kept++
			continue
		}
		settled += r.Units
		if kept > 0 {
			results[i-kept] = results[i]
		}
	}
	q.backlog.remove(settled)
	q.waiting.end(now, answered)
	return results[:len(results)-kept]
}

// NoteWait is the Forwarder's OnWait. From now on the book keeps the order behind the request.
// As after Settle and NoteHeld, the next Allow sends on what that has released.
func (q *Pipeline) NoteWait(r *Request) {
	if r.trials == nil {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	r.state = inBook
	r.putOff(r.latest())
	q.leaveLane(r)
	q.leaveLines(time.Now(), r)
}

// NoteHeld is the Forwarder's OnHeld. The request has its promise, and so holds up no other.
func (q *Pipeline) NoteHeld(r *Request) {
	if r.trials == nil {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.leaveLane(r)
	q.leaveLines(time.Now(), r)
}
