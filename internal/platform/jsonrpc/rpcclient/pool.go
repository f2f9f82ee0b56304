package rpcclient

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

// A Pool is an endpoint pool: a list of servers of which any one can answer. It remembers which endpoint to try
// first, so that calls stay with a working server and do not wait for a dead one again. A Pool is safe for concurrent
// use.
//
// A Pool has two ways to fail over. Retry tries one endpoint at a time, in an order of the pool's own, until its context
// ends. Hedge tries each at most once, in the list's order, and does not wait for a slow one. A pool uses only one of them. Both leave it to their caller to say which failures
// another endpoint could fix, and both are only for calls that are safe to repeat.
type Pool struct {
	urls func() []string
	// given is how many endpoints Retry tries before all others, and seed chooses its order among equals.
	given int
	seed  uint64
	// preferred is the index in that order of the endpoint to try first, modulo the number of endpoints. A pool of gateways goes
	// back to home, and makes drawn its home once that proves as quick.
	preferred, home, drawn atomic.Int32
	toHome                 Return
	toOthers, fromOverload Occasions
	limps                  Limps

	mu sync.Mutex
	// abandoned is the time that attempts have waited before their contexts ended, since one last had an outcome.
	abandoned time.Duration
	// lastEnd is when the latest attempt ended. No earlier time is added to abandoned, so overlapping waits count once.
	lastEnd time.Time
	// failing is true for the endpoints whose last attempt failed by itself, and not because its caller gave up.
	failing map[string]bool
}

const (
	// maxAbandoned is how long impatient callers may wait in vain, all together, before the pool prefers the next
	// endpoint. A caller that gives up sooner has learned nothing about the endpoint.
	maxAbandoned = 250 * time.Millisecond
	// maxAbandonedBeforeFailing replaces maxAbandoned if the next endpoint is failing. It is the silence after which the
	// Go client leaves any endpoint.
	maxAbandonedBeforeFailing = 2 * time.Second
)

// NewPool returns a pool of the one or more endpoints that urls returns. The pool calls urls at the start of each
// Retry and Hedge, so the list may change.
func NewPool(urls func() []string) *Pool {
	return &Pool{urls: urls, given: 1, seed: rand.Uint64(), failing: map[string]bool{}}
}

// Fixed returns the argument of NewPool for endpoints that never change.
func Fixed(urls ...string) func() []string {
	return func() []string { return urls }
}

// A Backoff says how long Retry pauses between attempts.
type Backoff struct {
	// AfterAttempt is the pause after every attempt that failed.
	AfterAttempt time.Duration
	// AfterRound is a further pause each time that every endpoint has failed once more.
	AfterRound time.Duration
	// MaxAfterRound, if it is set, makes that pause grow by a quarter with each round up to this bound, and vary at random. A crowd
	// then neither multiplies the load during an outage, nor comes back in step.
	MaxAfterRound time.Duration
}

// afterRound returns the pause after a round, and moves on to the next.
func (b *Backoff) afterRound() time.Duration {
	pause := b.AfterRound
	if b.MaxAfterRound == 0 {
		return pause
	}
	b.AfterRound = min(pause*5/4, b.MaxAfterRound)
	return pause*3/4 + rand.N(pause/2)
}

// An Attempt says how one of Retry's attempts ended.
type Attempt int

const (
	// Failed means that the endpoint gave no usable answer.
	Failed Attempt = iota
	// Inconclusive means that the endpoint works, but that its answer does not settle the call.
	Inconclusive
	// Done means that the call is settled.
	Done
)

// Retry calls attempt with one endpoint after another, until an attempt is Done or ctx ends. Retry reports whether an
// attempt was Done. The pool prefers the next endpoint once the preferred one has Failed, and any endpoint that settles
// a call which another could not. An Inconclusive attempt changes nothing, or one call that no endpoint can settle
// would keep sending all others to a dead one. Nor does a short attempt that ended with ctx (see maxAbandoned).
func (p *Pool) Retry(ctx context.Context, backoff Backoff, attempt func(url string) Attempt) bool {
	urls := p.ordered()
	first := int(p.preferred.Load())
	for tried := 0; ctx.Err() == nil; tried++ {
		endpoint := (first + tried) % len(urls)
		began := time.Now()
		outcome := attempt(urls[endpoint])
		if outcome != Failed || ctx.Err() == nil {
			p.noteOutcome(urls[endpoint], outcome)
		} else if !p.noteAbandoned(began, urls[(endpoint+1)%len(urls)]) {
			return false
		}
		switch outcome {
		case Done:
			if tried > 0 {
				p.preferred.Store(int32(endpoint))
			}
			return true
		case Failed:
			if preferred := p.preferred.Load(); int(preferred)%len(urls) == endpoint {
				p.preferred.CompareAndSwap(preferred, int32((endpoint+1)%len(urls)))
			}
		}
		pause := backoff.AfterAttempt
		if (tried+1)%len(urls) == 0 {
			pause += backoff.afterRound()
		}
		Sleep(ctx, pause)
	}
	return false
}

// noteOutcome notes the end of an attempt whose caller has not given up.
func (p *Pool) noteOutcome(url string, outcome Attempt) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.abandoned, p.lastEnd = 0, time.Now()
	p.failing[url] = outcome == Failed
}

// noteAbandoned notes the end of an attempt whose caller has given up, and reports whether callers have now waited for
// long enough to prefer the next endpoint.
func (p *Pool) noteAbandoned(began time.Time, next string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.abandoned += min(time.Since(began), time.Since(p.lastEnd))
	p.lastEnd = time.Now()
	limit := maxAbandoned
	if p.failing[next] {
		limit = maxAbandonedBeforeFailing
	}
	if p.abandoned < limit {
		return false
	}
	p.abandoned = 0
	return true
}

// An Outcome is the result or the error of one attempt at one endpoint.
type Outcome struct {
	Result json.RawMessage
	Err    error
}

// Hedge calls attempt, on a goroutine of its own, with the preferred endpoint. It adds the next endpoint whenever an
// attempt fails or delay passes, and leaves the earlier attempts running. An attempt has failed if failsOver reports
// true for its error, which may be nil.
//
// Hedge returns the first outcome that is not a failure, cancels the other attempts, and prefers that endpoint from
// then on. If every endpoint fails, Hedge returns a nil outcome and the errors of all of them.
func (p *Pool) Hedge(
	ctx context.Context,
	delay time.Duration,
	failsOver func(error) bool,
	attempt func(ctx context.Context, url string) Outcome,
) (*Outcome, []error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type finishedAttempt struct {
		endpoint int
		Outcome
	}
	urls := p.urls()
	first := int(p.preferred.Load())
	finished := make(chan finishedAttempt, len(urls))
	var failures []error
	for started := 0; len(failures) < len(urls); {
		var startNext <-chan time.Time
		if started < len(urls) {
			endpoint := (first + started) % len(urls)
			go func() { finished <- finishedAttempt{endpoint, attempt(ctx, urls[endpoint])} }()
			started++
			startNext = time.After(delay)
		}
		select {
		case <-startNext:
		case f := <-finished:
			if !failsOver(f.Err) {
				p.preferred.Store(int32(f.endpoint))
				return &f.Outcome, nil
			}
			failures = append(failures, f.Err)
		}
	}
	return nil, failures
}

// Sleep returns after d, or sooner if ctx ends.
func Sleep(ctx context.Context, d time.Duration) {
	if d <= 0 {
		return
	}
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}
