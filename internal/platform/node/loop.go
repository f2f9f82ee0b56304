package node

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/pauses"
)

// TickEvery is how often an Actor ticks while events keep its loop awake.
const TickEvery = 5 * time.Millisecond

// IdleTickInterval returns how long a role's event loop goes without a tick when there are no events. Waking a process
// costs far more than the tick itself, so only the roles on the hot path tick often. See journal/idle.md.
func IdleTickInterval(role config.Role) time.Duration {
	switch role {
	case config.Gateway, config.Sequencer:
		return TickEvery
	case config.Oracle:
		return 20 * TickEvery
	}
	return 5 * TickEvery
}

const (
	// eventQueueLength bounds the events that wait for the loop. A full queue blocks the goroutines that deliver
	// events, and through TCP it blocks the peers too.
	eventQueueLength = 4096
	// shutdownTimeout is how long a node that has been asked to stop waits for Node.Leaving.
	shutdownTimeout = 3 * time.Second
	// longStall is the lateness of a tick that is logged, because such a stall can help to break a promise.
	longStall = 200 * time.Millisecond
)

// ErrStopped is the error of a Call on a node that has stopped.
var ErrStopped = errors.New("the node has stopped")

// An Actor is a role's state machine. Its methods run one at a time, and must not block.
type Actor interface {
	// Receive handles a peer's message, which is a pointer to one of the types of package protocol.
	Receive(now time.Time, from string, message any)
	// Tick lets the actor check its timers. See TickEvery and IdleTickInterval.
	Tick(now time.Time)
	// Flush follows each burst of events, and each tick. Work that is left for Flush is batched by load, with no timer.
	Flush(now time.Time)
}

// An event is a peer's message or a function to run. The zero event only causes a Flush.
type event struct {
	from    string
	message any
	run     func(now time.Time)
}

// Run serves the node's ports and drives actor, until ctx ends or Fail is called.
func (n *Node) Run(ctx context.Context, actor Actor) error {
	defer n.closePorts()
	defer close(n.stopped)
	defer n.server.Close()
	if err := n.migrateMarks(); err != nil {
		return err
	}
	// A stopping node must be able to finish its writes, so an injected disk stall ends with ctx or when Run returns.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	n.stall.lifetime = ctx
	go func() {
		err := n.newPortGuard().Serve(n.server, n.public, n.publicTLS)
		if !errors.Is(err, http.ErrServerClosed) {
			n.Fail(err)
		}
	}()
	go n.forwardPublicCalls()
	if n.peer != nil {
		go n.Transport.Serve(n.peer, n.receive)
		go func() {
			if err := n.Transport.AwaitDisplacement(); err != nil {
				n.Fail(err)
			}
		}()
	}
	if n.Role == config.Gateway {
		n.Transport.DialSequencers(n.receive)
	}
	n.Logger.Info("started", "url", n.URL())
	return n.loop(ctx, actor)
}

// An eventLoop runs the actor without a dedicated goroutine, which saves a wake-up for each event. The goroutine that
// delivers an event runs the actor itself. If another goroutine is running the actor already, that goroutine handles
// the event too. Run's goroutine handles only idle ticks, and the events that are left to it.
type eventLoop struct {
	events chan event
	// wakeUp tells Run's goroutine that events are waiting.
	wakeUp chan struct{}

	// running is held while the actor runs, and guards the fields below.
	running sync.Mutex
	// actor is nil before and after Run.
	actor Actor
	// idleTimer wakes Run's goroutine when there has been no tick for IdleTickInterval.
	idleTimer *time.Timer
	tickedAt  time.Time
	// busy is how long the actor has run in all.
	busy time.Duration
}

// burstsPerCaller is how many bursts a goroutine that delivers an event may handle. It then leaves the rest to Run's
// goroutine, and returns to its own work.
const burstsPerCaller = 2

// loop is the body of Run's goroutine. It returns when the node has failed, or when ctx has ended and the role is ready
// to stop.
func (n *Node) loop(ctx context.Context, actor Actor) error {
	idleTimer := time.NewTimer(TickEvery)
	defer idleTimer.Stop()
	n.setActor(actor, idleTimer)
	err := n.runUntilStopped(ctx, idleTimer)
	n.setActor(nil, nil) // If it were deferred, it would wait for ever for the lock that a panic of the actor leaves held.
	return err
}

func (n *Node) runUntilStopped(ctx context.Context, idleTimer *time.Timer) error {
	stopping := ctx.Done()
	var shutdownTicks <-chan time.Time
	var stopRequestedAt time.Time
	for {
		select {
		case err := <-n.failed:
			return err
		case <-stopping:
			stopping = nil
			shutdownTicks = time.Tick(TickEvery)
			stopRequestedAt = time.Now()
		case <-shutdownTicks:
		case <-n.wakeUp:
		case <-idleTimer.C:
		}
		n.running.Lock()
		n.runBurst()
		mayStop := shutdownTicks != nil && n.isReadyToStop(stopRequestedAt)
		n.running.Unlock()
		if mayStop {
			return nil
		}
		n.runEvents()
	}
}

// isReadyToStop reports whether the role has handed over its work, or has run out of time. The caller holds n.running.
func (n *Node) isReadyToStop(requestedAt time.Time) bool {
	return n.Leaving == nil || n.Leaving(time.Now()) || time.Since(requestedAt) > shutdownTimeout
}

func (n *Node) setActor(actor Actor, idleTimer *time.Timer) {
	n.running.Lock()
	defer n.running.Unlock()
	n.actor = actor
	n.idleTimer = idleTimer
}

// runEvents handles the waiting events on the caller's goroutine. If another goroutine is running the actor, runEvents
// returns at once. No event is missed, because that goroutine checks the queue again after it unlocks n.running.
func (n *Node) runEvents() {
	for bursts := 0; len(n.events) > 0; bursts++ {
		if bursts == burstsPerCaller {
			n.wakeLoop()
			return
		}
		if !n.running.TryLock() {
			return
		}
		n.runBurst()
		n.running.Unlock()
	}
}

// runBurst gives the actor the events that are waiting, and a tick if one is due. The caller holds n.running.
func (n *Node) runBurst() {
	defer flushLogOnPanic()
	actor := n.actor
	if actor == nil || n.hasFailed.Load() {
		return
	}
	defer n.endBurst(time.Now())
	if len(n.events) > 0 {
		for range len(n.events) {
			n.dispatch(actor, <-n.events)
		}
		// Flush comes before a due tick, so that the tick passes on the results of these events.
		actor.Flush(time.Now())
	}
	now := time.Now()
	sinceTick := now.Sub(n.tickedAt)
	if sinceTick < TickEvery {
		return
	}
	if sinceTick > IdleTickInterval(n.Role)+longStall && !n.tickedAt.IsZero() {
		n.Logger.Warn("this node stalled; check its machine", "for", sinceTick.Round(time.Millisecond))
	}
	n.tickedAt = now
	n.idleTimer.Reset(IdleTickInterval(n.Role))
	actor.Tick(now)
	actor.Flush(time.Now())
}

func (n *Node) endBurst(began time.Time) {
	n.busy += time.Since(began)
	pauses.Note(pauses.Loop, began)
}

// wakeLoop wakes Run's goroutine. It never blocks.
func (n *Node) wakeLoop() {
	select {
	case n.wakeUp <- struct{}{}:
	default:
	}
}

func (n *Node) dispatch(actor Actor, e event) {
	if e.run != nil {
		e.run(time.Now())
	} else if e.message != nil {
		actor.Receive(time.Now(), e.from, e.message)
	}
}

// receive gives a peer's messages to the actor, on the goroutine that has read them.
func (n *Node) receive(from string, messages []any) {
	messages = n.takeChainsMessages(from, messages)
	if n.Prepare != nil {
		messages = n.Prepare(from, messages)
	}
	for _, message := range messages {
		n.enqueue(event{from: from, message: message})
	}
	n.runEvents()
}

// enqueue adds an event to the queue, and waits while the queue is full. The caller must then call runEvents or
// wakeLoop, so that the event is handled.
func (n *Node) enqueue(e event) {
	select {
	case n.events <- e:
		return
	default:
	}
	n.wakeLoop()
	select {
	case n.events <- e:
	case <-n.stopped:
	}
}

// Post runs f on the event loop, later. Post waits while the queue is full, so code on the loop must not call it.
func (n *Node) Post(f func(now time.Time)) {
	n.enqueue(event{run: f})
	n.wakeLoop()
}

// Do is Post for the hot path. If the event loop is idle, the caller's goroutine runs it, which saves a wake-up. The
// caller must therefore hold no lock that the actor takes.
func (n *Node) Do(f func(now time.Time)) {
	n.enqueue(event{run: f})
	n.runEvents()
}

// Wake asks for another Actor.Flush soon. It never blocks, so code on the event loop may call it too.
func (n *Node) Wake() {
	select {
	case n.events <- event{}:
	default:
	}
	n.wakeLoop()
}

// Call runs f on the event loop and waits for it. After an error f may still run, so the caller must not touch what f
// writes. Work for an unauthenticated client uses PublicCall instead.
func (n *Node) Call(ctx context.Context, f func()) error {
	done := make(chan struct{})
	n.Post(func(time.Time) {
		f()
		close(done)
	})
	return n.await(ctx, done)
}

// await waits until done is closed, the node stops or ctx ends.
func (n *Node) await(ctx context.Context, done <-chan struct{}) error {
	select {
	case <-done:
		return nil
	case <-n.stopped:
		return ErrStopped
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Fail stops the node with err. It is for failures after which no answer could be trusted, such as a failed fsync.
func (n *Node) Fail(err error) {
	n.hasFailed.Store(true)
	select {
	case n.failed <- err:
	default:
	}
}
