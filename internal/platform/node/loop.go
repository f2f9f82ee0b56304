package node

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// TickEvery is how often an Actor ticks while events keep its loop awake.
const TickEvery = 5 * time.Millisecond

// IdleTickInterval is how long a role's loop goes without a tick when nothing happens. Waking a process costs far more than
// the tick, so only the roles that a receipt waits for keep fine timers. See journal/idle.md.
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
	eventQueue   = 4096 // a full queue stops the goroutines that feed it, and through TCP their senders
	leaveTimeout = 3 * time.Second
	longStall    = 200 * time.Millisecond // enough to help break a promise, so it is logged
)

// ErrStopped is the error of a Call on a node that has stopped.
var ErrStopped = errors.New("the node has stopped")

// An Actor is a role's state machine. Its methods run one at a time, and must not block.
type Actor interface {
	// Receive takes a pointer to one of package protocol's messages.
	Receive(now time.Time, from string, message any)
	Tick(now time.Time)
	// Flush follows each burst of events. Work that waits for it is batched by load, with no timer.
	Flush(now time.Time)
}

type event struct {
	from    string
	message any
	run     func(now time.Time)
}

// Run serves the node's ports and drives actor, until ctx ends or Fail is called.
func (n *Node) Run(ctx context.Context, actor Actor) error {
	defer n.release()
	defer close(n.stopped)
	defer n.server.Close()
	// A node that stops must be able to finish its writes, so a stall ends with ctx or with this call.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	n.stall.within = ctx
	go func() {
		if err := n.gate().Serve(n.server, n.public, n.publicTLS); !errors.Is(err, http.ErrServerClosed) {
			n.Fail(err)
		}
	}()
	go n.admitVisits()
	if n.peer != nil {
		go n.Transport.Serve(n.peer, n.receive)
	}
	if n.Role == config.Gateway {
		n.Transport.DialSequencers(n.receive)
	}
	n.Logger.Info("started", "url", n.URL())
	return n.loop(ctx, actor)
}

// The event loop has no goroutine of its own to wake. Whoever brings an event runs the actor, unless somebody else is
// doing so, who then takes that event too. Only ticks while nothing happens, and leftovers, fall to Run's goroutine.
type eventLoop struct {
	events chan event
	roused chan struct{} // tells Run's goroutine that events are waiting

	running  sync.Mutex // is held while the actor runs
	actor    Actor      // is nil before and after Run
	rested   *time.Timer
	tickedAt time.Time
}

// burstsPerBringer is how many bursts of events a goroutine handles before it goes back to its own work.
const burstsPerBringer = 2

func (n *Node) loop(ctx context.Context, actor Actor) error {
	rested := time.NewTimer(TickEvery)
	defer rested.Stop()
	n.setActor(actor, rested)
	defer n.setActor(nil, nil)
	stopping := ctx.Done()
	var leaving <-chan time.Time
	var leftAt time.Time
	for {
		select {
		case err := <-n.failed:
			return err
		case <-stopping:
			stopping, leaving, leftAt = nil, time.Tick(TickEvery), time.Now()
		case <-leaving:
		case <-n.roused:
		case <-rested.C:
		}
		n.running.Lock()
		n.runBurst()
		mayLeave := leaving != nil && (n.Leaving == nil || n.Leaving(time.Now()) || time.Since(leftAt) > leaveTimeout)
		n.running.Unlock()
		if mayLeave {
			return nil
		}
		n.runEvents()
	}
}

func (n *Node) setActor(actor Actor, rested *time.Timer) {
	n.running.Lock()
	defer n.running.Unlock()
	n.actor = actor
	n.rested = rested
}

// runEvents handles the events that are waiting, on the caller's goroutine. If the actor is running already, it
// returns at once: that goroutine looks at the queue again when it has let go.
func (n *Node) runEvents() {
	for bursts := 0; len(n.events) > 0; bursts++ {
		if bursts == burstsPerBringer {
			n.rouse()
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
	actor := n.actor
	if actor == nil || n.hasFailed.Load() {
		return
	}
	if len(n.events) > 0 {
		for range len(n.events) {
			n.dispatch(actor, <-n.events)
		}
		actor.Flush(time.Now()) // first, so that a tick that is due passes on what these events brought
	}
	now := time.Now()
	sinceTick := now.Sub(n.tickedAt)
	if sinceTick < TickEvery {
		return
	}
	if sinceTick > IdleTickInterval(n.Role)+longStall && !n.tickedAt.IsZero() {
		n.Logger.Warn("this node stood still; look at its machine", "for", sinceTick.Round(time.Millisecond))
	}
	n.tickedAt = now
	n.rested.Reset(IdleTickInterval(n.Role))
	actor.Tick(now)
	actor.Flush(time.Now())
}

func (n *Node) rouse() {
	select {
	case n.roused <- struct{}{}:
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

// receive gives the actor a peer's messages, on the goroutine that has read them.
func (n *Node) receive(from string, messages []any) {
	if n.Prepare != nil {
		messages = n.Prepare(messages)
	}
	for _, message := range messages {
		n.enqueue(event{from: from, message: message})
	}
	n.runEvents()
}

// enqueue waits while the queue is full. The caller must then see to it that the event is handled.
func (n *Node) enqueue(e event) {
	select {
	case n.events <- e:
		return
	default:
	}
	n.rouse()
	select {
	case n.events <- e:
	case <-n.stopped:
	}
}

// Post runs f on the loop, later. It waits while the queue is full, so the loop itself must not call it.
func (n *Node) Post(f func(now time.Time)) {
	n.enqueue(event{run: f})
	n.rouse()
}

// Do is Post for the way of a receipt. It spares a wake-up, since the caller's goroutine runs the loop if that is idle.
// So the caller must hold no lock that the actor takes.
func (n *Node) Do(f func(now time.Time)) {
	n.enqueue(event{run: f})
	n.runEvents()
}

// Wake asks for another Flush soon. Anyone may call it, the loop too.
func (n *Node) Wake() {
	select {
	case n.events <- event{}:
	default:
	}
	n.rouse()
}

// Call runs f on the loop and waits for it. After an error f may still run, so leave alone what it writes.
// Work for a stranger uses Visit instead.
func (n *Node) Call(ctx context.Context, f func()) error {
	done := make(chan struct{})
	n.Post(func(time.Time) {
		f()
		close(done)
	})
	return n.await(ctx, done)
}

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
