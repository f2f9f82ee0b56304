// Package fairqueue keeps the work that a node does for unauthenticated clients from starving the work that keeps
// promises.
//
// Go's scheduler has no priorities: a thousand goroutines that serve reads leave a thousandth of the process to the
// goroutine that verifies legs. So a goroutine that works for a client is a Task. A task computes only during a turn,
// which is a permission to run that a Scheduler gives to very few tasks at once. All other tasks are parked.
//
// A Flow names the client and the connection that a task works for. A Queue is a semaphore that is fair among flows,
// and a Permit is one unit of it. A turn is the time for which a task holds a permit of the Scheduler's queue named
// turns. Other queues limit other things, so not every permit is a turn.
//
// Invariants:
//   - A task has no turn while it waits for its client, for another node, for the event loop or for a block.
//   - Turns are given by fair queuing among clients, so a client that asks for much delays mostly itself.
//   - The nil Task needs no turns, so the same code serves trusted callers.
//
// scheduler.go has the Scheduler and its tasks. queue.go has the fair semaphore that orders the turns, and line.go
// gives the same order to work that has no goroutine. io.go wraps reads, writes and HTTP handlers, so that a task gives
// up its turn while it waits for the network.
package fairqueue

import (
	"context"
	"math"
	"sync"
	"time"
)

const (
	// timeSlice is the length of a turn after which Yield lets others go first.
	timeSlice = time.Millisecond
	// slowTurn is the length of a turn beyond which its client counts as slow.
	slowTurn = 10 * time.Millisecond
	// slowFor is how long a client then counts as slow.
	slowFor = time.Second
	// reservation is how long, after a slow turn, no slow client gets a turn. A short call takes several turns and is
	// in no queue between them, so without this pause it would wait for a slow turn before each of its own.
	reservation = 5 * time.Millisecond
	// burst is how far a scheduler may run ahead of its share of the processor before it waits between turns.
	burst = time.Second
	// maxThrottle bounds that wait, so that one turn that the operating system stretched cannot keep all clients
	// waiting for long.
	maxThrottle = 500 * time.Millisecond
)

// A Scheduler gives turns to tasks.
type Scheduler struct {
	// cores is the tasks' share of the processor.
	cores float64
	burst time.Duration
	// turns has one permit for each task that may run at once.
	turns *Queue
	// long bounds the calls of Long that are under way.
	long *Queue

	mu sync.Mutex
	// paidUntil is the time at which the turns so far would have ended, had they used exactly the share.
	paidUntil time.Time
}

// NewScheduler returns a scheduler whose tasks together use that many cores. With half a core, one task runs at a
// time, and under sustained load none runs for half of the time.
func NewScheduler(cores float64) *Scheduler {
	atOnce := int(math.Ceil(cores))
	return &Scheduler{cores: cores, burst: burst, turns: NewQueue(atOnce), long: NewQueue(atOnce)}
}

// WithBurst sets how far a new scheduler may run ahead of its share.
func (s *Scheduler) WithBurst(ahead time.Duration) *Scheduler {
	s.burst = ahead
	return s
}

// endTurn charges for a turn, and releases the permit with which the turn was held. If the tasks have run more than a
// burst ahead of their share, the release is delayed by the excess.
func (s *Scheduler) endTurn(turn *Permit) {
	now := time.Now()
	took := now.Sub(turn.since)

	s.mu.Lock()
	// A turn costs took/cores of wall time. The cost counts from paidUntil, or from the turn's start if that is later,
	// so that idle time earns no credit. All times here are relative to now, so the turn's start is -took.
	ahead := max(s.paidUntil.Sub(now), -took) + time.Duration(float64(took)/s.cores)
	ahead = min(ahead, s.burst+maxThrottle)
	s.paidUntil = now.Add(ahead)
	s.mu.Unlock()

	passOn := func() {
		if took > slowTurn {
			turn.markSlow()
		}
		turn.releaseAfter(took)
	}
	if ahead > s.burst {
		time.AfterFunc(ahead-s.burst, passOn)
		return
	}
	passOn()
}

// A Task is one goroutine's work for a client. Only that goroutine may resume the task, but any goroutine may pause or
// end it.
type Task struct {
	scheduler *Scheduler
	flow      Flow

	mu sync.Mutex
	// turn is nil while the task is paused.
	turn  *Permit
	ended bool
}

// NewTask returns a task that is paused. The nil Scheduler returns the nil Task.
func (s *Scheduler) NewTask(flow Flow) *Task {
	if s == nil {
		return nil
	}
	return &Task{scheduler: s, flow: flow}
}

// Fork returns a paused task of the same flow, for another goroutine.
func (t *Task) Fork() *Task {
	if t == nil {
		return nil
	}
	return t.scheduler.NewTask(t.flow)
}

// Resume waits for a turn, unless the task has one or has ended. The wait cannot be cancelled, because a client could
// then have its work done outside a turn by hanging up.
func (t *Task) Resume() {
	if t == nil {
		return
	}
	t.mu.Lock()
	needsTurn := t.turn == nil && !t.ended
	t.mu.Unlock()
	if needsTurn {
		t.beginTurn(t.scheduler.turns.join(t.flow))
	}
}

// beginTurn waits until a queued waiter gets its permit, and makes that permit the task's turn.
func (t *Task) beginTurn(queued waiter) {
	turn, _ := queued.await(context.Background()) // await fails only when its context ends.

	t.mu.Lock()
	t.turn = turn
	endedMeanwhile := t.ended
	t.mu.Unlock()
	if endedMeanwhile {
		t.Pause()
	}
}

// Pause ends the task's turn, if it has one.
func (t *Task) Pause() {
	if t == nil {
		return
	}
	t.mu.Lock()
	turn := t.turn
	t.turn = nil
	t.mu.Unlock()
	if turn != nil {
		t.scheduler.endTurn(turn)
	}
}

// End pauses the task permanently. Later calls of Resume return at once.
func (t *Task) End() {
	if t == nil {
		return
	}
	t.mu.Lock()
	t.ended = true
	t.mu.Unlock()
	t.Pause()
}

// Wait gives up the turn, calls block, and waits for a new turn. The function block should wait for something, and
// compute almost nothing.
func (t *Task) Wait(block func()) {
	t.Pause()
	block()
	t.Resume()
}

// Yield lets other tasks go first if this turn has lasted for a time slice.
func (t *Task) Yield() {
	if t == nil {
		return
	}
	t.mu.Lock()
	spent := t.turn != nil && time.Since(t.turn.since) >= timeSlice
	t.mu.Unlock()
	if spent {
		// The task joins the queue before it pauses, so that it continues at once if no other flow has used less time.
		next := t.scheduler.turns.join(t.flow)
		t.Pause()
		t.beginTurn(next)
	}
}

type taskKey struct{}

// With returns a context that carries a task.
func With(ctx context.Context, t *Task) context.Context {
	if t == nil {
		return ctx
	}
	return context.WithValue(ctx, taskKey{}, t)
}

// Of returns the task that ctx carries, or nil.
func Of(ctx context.Context) *Task {
	t, _ := ctx.Value(taskKey{}).(*Task)
	return t
}

// FlowOf returns the flow of the task that ctx carries, or the zero Flow.
func FlowOf(ctx context.Context) Flow {
	if t := Of(ctx); t != nil {
		return t.flow
	}
	return Flow{}
}

// Wait is Task.Wait for the task of ctx.
func Wait(ctx context.Context, block func()) { Of(ctx).Wait(block) }

// Long runs a long job for the task of ctx: work that takes many turns and holds much memory between them, such as
// rendering a whole block as JSON. To bound that memory, only as many calls of Long are under way as there are
// simultaneous turns, and the others wait without a turn. The work must call Yield often.
func Long(ctx context.Context, work func() error) error {
	t := Of(ctx)
	if t == nil {
		return work()
	}
	return t.scheduler.long.Do(ctx, work)
}
