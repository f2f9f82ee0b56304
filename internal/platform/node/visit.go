package node

import (
	"context"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
)

// Strangers reach the event loop only through Visit and through snapshots, so what they cost it has a fixed bound.
const (
	visitsPerEvent = 128
	visitEvery     = time.Millisecond
	statusEvery    = 10 * time.Millisecond
	metricsEvery   = 50 * time.Millisecond
)

// PublicCall is Call for a stranger's call, whose f takes about a microsecond. All visits that are waiting share one
// event, and there is at most one such event in a millisecond.
func (n *Node) PublicCall(ctx context.Context, f func()) (err error) {
	done := make(chan struct{})
	visit := func() {
		f()
		close(done)
	}
	fairqueue.Wait(ctx, func() {
		select {
		case n.visits <- visit:
			err = n.await(ctx, done)
		case <-n.stopped:
			err = ErrStopped
		case <-ctx.Done():
			err = ctx.Err()
		}
	})
	return err
}

// admitVisits passes visits to the loop, until the node stops.
func (n *Node) admitVisits() {
	for {
		select {
		case <-n.stopped:
			return
		case first := <-n.visits:
			_ = n.Call(context.Background(), func() { // fails only when the node has stopped
				first()
				for range len(n.visits) {
					visit := <-n.visits
					visit()
				}
			})
			time.Sleep(visitEvery)
		}
	}
}

// A snapshot is a value that is costly to take, and that any number of clients may ask for. All who ask while one
// is being taken share the next, so nobody gets a value from before their question.
type snapshot[T any] struct {
	take  func() (T, error)
	pause time.Duration // after each take

	mu     sync.Mutex
	taking bool                // a goroutine is in takeWhileWanted
	next   *pendingSnapshot[T] // nil if nobody waits for a take to begin
}

type pendingSnapshot[T any] struct {
	done  chan struct{}
	value T
	err   error
}

// get returns a value that its callers share, and so must not change.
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
