// Package fairqueue keeps the work that a node does for strangers apart from the work that keeps promises.
//
// Go's scheduler has no priorities: a thousand goroutines that serve reads leave the one that verifies legs a
// thousandth of the process. So a goroutine that works for a stranger is a Task, and computes only during a turn,
// which a Scheduler gives to very few tasks at once. All the others are parked.
//
// Invariants:
//   - A task has no turn while it waits for its client, for another node, for the event loop or for a block.
//   - Turns go by fair queuing among clients, so a client that asks for much delays mostly itself.
//   - The nil Task needs no turns, so the same code serves callers that are not strangers.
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
	// After a turn longer than slowTurn, its client counts as slow for slowFor, and others have reservation to themselves.
	slowTurn    = 10 * time.Millisecond
	slowFor     = time.Second
	reservation = 5 * time.Millisecond
	// burst is how far a scheduler may run ahead of its share of the processor before it rests between turns.
	burst = time.Second
	// longestRest keeps one turn that the operating system stretched from closing the port for long.
	longestRest = 500 * time.Millisecond
)

// A Scheduler gives turns to tasks.
type Scheduler struct {
	cores float64
	turns *Queue
	long  *Queue // admits the calls of Long

	mu sync.Mutex
	// paidUntil is the time at which the turns so far would have ended, had they used exactly the share.
	paidUntil time.Time
}

// NewScheduler returns a scheduler whose tasks together use that many cores. With half a core, one task runs at a
// time, and under sustained load none runs for half of the time.
func NewScheduler(cores float64) *Scheduler {
	atOnce := int(math.Ceil(cores))
	return &Scheduler{cores: cores, turns: NewQueue(atOnce), long: NewQueue(atOnce)}
}

// endTurn passes a turn on, after a rest if the tasks have used more than their share.
func (s *Scheduler) endTurn(turn *Permit) {
	now := time.Now()
	took := now.Sub(turn.since)

	s.mu.Lock()
	ahead := max(s.paidUntil.Sub(now), -took) + time.Duration(float64(took)/s.cores)
	ahead = min(ahead, burst+longestRest)
	s.paidUntil = now.Add(ahead)
	s.mu.Unlock()

	passOn := func() {
		if took > slowTurn {
			turn.reserve()
		}
		turn.releaseAfter(took)
	}
	if ahead > burst {
		time.AfterFunc(ahead-burst, passOn)
		return
	}
	passOn()
}

// A Task is one goroutine's work for a stranger. Only that goroutine may resume it, but any may pause or end it.
type Task struct {
	scheduler *Scheduler
	flow      Flow

	mu    sync.Mutex
	turn  *Permit // nil while the task is paused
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

// Resume waits for a turn, unless the task has one or has ended. It cannot be cancelled, or a client could have
// its work done outside a turn by hanging up.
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

func (t *Task) beginTurn(place ticket) {
	turn, _ := place.await(context.Background()) // fails only when its context ends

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

// End pauses the task for good.
func (t *Task) End() {
	if t == nil {
		return
	}
	t.mu.Lock()
	t.ended = true
	t.mu.Unlock()
	t.Pause()
}

// Wait runs block, which waits for something and computes next to nothing, between two turns.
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
		next := t.scheduler.turns.join(t.flow) // first, so that the task goes on if nobody has a better claim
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

func flowOf(ctx context.Context) Flow {
	if t := Of(ctx); t != nil {
		return t.flow
	}
	return Flow{}
}

// Wait is Task.Wait for the task of ctx.
func Wait(ctx context.Context, block func()) { Of(ctx).Wait(block) }

// Long runs work that takes many turns, and holds much memory between them. Only as many such calls are under way
// as there are turns at once. The work must call Yield often.
func Long(ctx context.Context, work func() error) error {
	t := Of(ctx)
	if t == nil {
		return work()
	}
	return t.scheduler.long.Do(ctx, work)
}
