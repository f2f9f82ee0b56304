package node

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/keelhaul/keelhaul/internal/config"
)

// TickEvery is how often an Actor ticks while events keep its loop awake.
const TickEvery = 5 * time.Millisecond

// Rest is how long a role's loop goes without a tick when nothing happens. Waking a process costs far more than
// the tick, so only the roles that a receipt waits for keep fine timers. See journal/idle.md.
func Rest(role config.Role) time.Duration {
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

// An Actor is a role's state machine. Its methods run on one goroutine and must not block.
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
		go n.Mesh.Serve(n.peer, n.receive)
	}
	if n.Role == config.Gateway {
		n.Mesh.DialSequencers(n.receive)
	}
	n.Log.Info("started", "url", n.URL())
	return n.loop(ctx, actor)
}

func (n *Node) loop(ctx context.Context, actor Actor) error {
	rested := time.NewTimer(TickEvery)
	defer rested.Stop()
	var tickedAt, leftAt time.Time
	for {
		select {
		case err := <-n.failed:
			return err
		case e := <-n.events:
			n.dispatch(actor, e)
			for range len(n.events) {
				n.dispatch(actor, <-n.events)
			}
			actor.Flush(time.Now()) // first, so that a tick that is due passes on what these events brought
		case <-rested.C:
		}
		now := time.Now()
		if now.Sub(tickedAt) < TickEvery {
			continue
		}
		if still := now.Sub(tickedAt); still > Rest(n.Role)+longStall && !tickedAt.IsZero() {
			n.Log.Warn("this node stood still; look at its machine", "for", still.Round(time.Millisecond))
		}
		tickedAt = now
		rested.Reset(Rest(n.Role))
		actor.Tick(now)
		actor.Flush(time.Now())
		if ctx.Err() == nil {
			continue
		}
		if leftAt.IsZero() {
			leftAt = now
		}
		if n.Leaving == nil || n.Leaving(now) || now.Sub(leftAt) > leaveTimeout {
			return nil
		}
	}
}

func (n *Node) dispatch(actor Actor, e event) {
	if e.run != nil {
		e.run(time.Now())
	} else if e.message != nil {
		actor.Receive(time.Now(), e.from, e.message)
	}
}

// Divert sends a peer's messages to a queue in place of the loop, for work that needs no state, such as checking
// signatures. Whoever reads the queue passes them on with Deliver. Call it before Run.
func (n *Node) Divert(from string, queue chan<- any) {
	if n.diverted == nil {
		n.diverted = map[string]chan<- any{}
	}
	n.diverted[from] = queue
}

// Deliver gives the loop a peer's message.
func (n *Node) Deliver(from string, message any) { n.enqueue(event{from: from, message: message}) }

func (n *Node) receive(from string, message any) {
	queue, diverted := n.diverted[from]
	if !diverted {
		n.Deliver(from, message)
		return
	}
	select {
	case queue <- message:
	case <-n.stopped:
	}
}

func (n *Node) enqueue(e event) {
	select {
	case n.events <- e:
	case <-n.stopped:
	}
}

// Post runs f on the loop, later. It waits while the queue is full, so the loop itself must not call it.
func (n *Node) Post(f func(now time.Time)) { n.enqueue(event{run: f}) }

// Wake asks for another Flush soon. Anyone may call it, the loop too.
func (n *Node) Wake() {
	select {
	case n.events <- event{}:
	default:
	}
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
	select {
	case n.failed <- err:
	default:
	}
}
