package node

import (
	"context"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
)

// Unauthenticated clients reach the event loop only through PublicCall and through snapshots. These constants therefore
// bound what such clients can cost the loop.
const (
	// publicCallsPerEvent is how many public calls may wait to share one event.
	publicCallsPerEvent = 128
	// publicCallInterval is the least time between two events of public calls.
	publicCallInterval = time.Millisecond
	// statusInterval and metricsInterval are the least times between two snapshots of /status and of /metrics.
	statusInterval  = 10 * time.Millisecond
	metricsInterval = 50 * time.Millisecond
)

// PublicCall is Call for an unauthenticated client's request. The function f should take about a microsecond. All
// public calls that are waiting share one event, and there is at most one such event in each publicCallInterval.
func (n *Node) PublicCall(ctx context.Context, f func()) (err error) {
	done := make(chan struct{})
	call := func() {
		f()
		close(done)
	}
	fairqueue.Wait(ctx, func() {
		select {
		case n.publicCalls <- call:
			err = n.await(ctx, done)
		case <-n.stopped:
			err = ErrStopped
		case <-ctx.Done():
			err = ctx.Err()
		}
	})
	return err
}

// forwardPublicCalls runs waiting public calls on the event loop, in batches, until the node stops.
func (n *Node) forwardPublicCalls() {
	for {
		select {
		case <-n.stopped:
			return
		case first := <-n.publicCalls:
			_ = n.Call(context.Background(), func() { // Call fails only when the node has stopped.
				first()
				for range len(n.publicCalls) {
					call := <-n.publicCalls
					call()
				}
			})
			time.Sleep(publicCallInterval)
		}
	}
}

// A snapshot shares a value that is costly to compute among any number of clients. All clients that ask while one value
// is being computed share the next value, so no client gets a value from before its request.
type snapshot[T any] struct {
	// take computes the value.
	take func() (T, error)
	// pause is the wait after each call of take.
	pause time.Duration

	mu sync.Mutex
	// taking is set while a goroutine runs takeWhileWanted.
	taking bool
	// next is the result that new clients wait for. It is nil if no client waits for a take to begin.
	next *pendingSnapshot[T]
}

// A pendingSnapshot is the result of one take. Its value and err may be read once done is closed.
type pendingSnapshot[T any] struct {
	done  chan struct{}
	value T
	err   error
}

// get waits for a fresh value. Callers share the value, and so must not change it.
func (s *snapshot[T]) get(ctx context.Context) (value T, err error) {
	s.mu.Lock()
	if s.next == nil {
		s.next = &pendingSnapshot[T]{done: make(chan struct{})}
	}
	if !s.taking {
		s.taking = true
		go s.takeWhileWanted()
	}
	pending := s.next
	s.mu.Unlock()

	fairqueue.Wait(ctx, func() {
		select {
		case <-pending.done:
			value, err = pending.value, pending.err
		case <-ctx.Done():
			err = ctx.Err()
		}
	})
	return value, err
}

// takeWhileWanted computes one value after another, until no client is waiting.
func (s *snapshot[T]) takeWhileWanted() {
	for {
		s.mu.Lock()
		pending := s.next
		s.next = nil
		s.taking = pending != nil
		s.mu.Unlock()
		if pending == nil {
			return
		}
		pending.value, pending.err = s.take()
		close(pending.done)
		time.Sleep(s.pause)
	}
}
