package load

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gobwas/ws"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/testing/history"
	"github.com/keelhaul/keelhaul/internal/testing/workload"
)

const (
	// silenceTimeout is how long a gateway may owe an answer and send nothing, before the client moves to the next one.
	silenceTimeout = history.Time(2 * time.Second / time.Microsecond)
	// redialDelay is the pause after every gateway has failed to accept a connection.
	redialDelay = 100 * time.Millisecond
)

// A client is one connection and the senders that use it.
type client struct {
	*Generator
	dialer  net.Dialer
	checker *checker
	// neighbour is the client whose requests this client duplicates. It started on another gateway.
	neighbour *client
	// promised is the last valid request that got a receipt. That request no longer changes.
	promised atomic.Pointer[request]

	// flushing is held while requests are written, which keeps them in order.
	flushing sync.Mutex
	wake     chan struct{}

	*route
	isChecking atomic.Bool // set while the gateway is checked for silence, or left

	// mu guards the fields below.
	mu         sync.Mutex
	wallet     wallet
	drafts     []*request   // in order of time
	conn       *socket      // nil while the client has no connection
	gateway    int          // the gateway of conn, or while there is none, the one to dial next
	quietSince history.Time // the time of the last answer, or of the first write when no answer was owed
}

// sendNext writes the oldest draft, which is due. It never waits for the gateway, and leaves whatever might to the writing
// goroutine.
func (c *client) sendNext() {
	c.prepare()
	if !c.flushing.TryLock() {
		c.wakeWriter()
		return
	}
	conn, message := c.nextMessage()
	if message == nil || conn.writeAtOnce(message) {
		c.flushing.Unlock()
		return
	}
	c.goroutines.Go(func() {
		defer c.flushing.Unlock()
		if err := conn.write(ws.OpText, message); err != nil {
			c.abandon(conn)
		}
	})
}

func (c *client) wakeWriter() {
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

// write is the writing goroutine, which also dials. It does not select on ctx.Done, because thousands of goroutines
// would queue for that channel's lock. Run wakes it instead when ctx ends.
func (c *client) write(ctx context.Context) {
	for {
		<-c.wake
		if ctx.Err() != nil {
			return
		}
		if c.connection() == nil {
			if err := c.dial(ctx, silenceTimeout.Duration()/2); err != nil {
				time.Sleep(redialDelay)
				c.wakeWriter()
			}
		}
		c.flush()
	}
}

// prepare makes the oldest draft pending, and signs it again if its nonces have changed. It drops a duplicate or
// a conflict that has no promised request to refer to.
func (c *client) prepare() {
	c.mu.Lock()
	defer c.mu.Unlock()
	r := c.drafts[0]
	c.drafts[0], c.drafts = nil, c.drafts[1:]
	switch {
	case !r.isRepeat():
		if !c.wallet.assignNonces(r.Request) {
			c.compose(r)
		}
	case !c.composeRepeat(r):
		c.open.Add(-1)
		return
	}
	c.wallet.add(r)
}

// composeRepeat makes r a duplicate of a promised request, or a conflict with one. It reports false
// if no promise is recent enough. Noise that referred to a request without a promise, or to a leg that may have missed
// its block, could rightly be admitted, and would then take a nonce from a valid request.
func (c *client) composeRepeat(r *request) bool {
	original := c.promised.Load()
	if r.Kind == workload.Duplicate {
		original = c.neighbour.promised.Load()
	}
	if original == nil || r.Scheduled.Since(original.Scheduled) > history.TimeOf(history.MaxEcho) {
		return false
	}
	r.Sender = original.Sender
	if r.Kind == workload.Duplicate {
		r.Legs, r.IsBound, r.call = slices.Clone(original.Legs), original.IsBound, slices.Clip(original.call)
		r.id = original.id
		return true
	}
	taken := &original.Legs[0]
	if c.run.Seal(taken) <= r.Scheduled {
		return false
	}
	r.Legs = r.Legs[:1]
	r.Legs[0].Chain = taken.Chain
	r.Legs[0].Nonce = taken.Nonce
	c.compose(r)
	return true
}

// flush writes every unsent request, in order.
func (c *client) flush() {
	c.flushing.Lock()
	defer c.flushing.Unlock()
	for {
		conn, message := c.nextMessage()
		if message == nil {
			return
		}
		if err := conn.write(ws.OpText, message); err != nil {
			c.abandon(conn)
		}
	}
}

// nextMessage counts an attempt for the next unsent request, and returns the connection and the message to write. It
// returns nil if there is no connection or no such request.
func (c *client) nextMessage() (*socket, []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.conn == nil {
		return nil, nil
	}
	idle := !c.wallet.awaiting()
	r := c.wallet.nextUnsent()
	if r == nil {
		return nil, nil
	}
	now := c.now()
	if idle {
		c.quietSince = now
	}
	r.Attempts++
	if r.Attempts == 1 {
		r.Lateness = now.Since(r.Scheduled)
	}
	return c.conn, r.message
}

func (c *client) connection() *socket {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.conn
}

// dial tries each gateway once, in turn, until one accepts.
func (c *client) dial(ctx context.Context, dialTimeout time.Duration) (err error) {
	c.mu.Lock()
	gateway := c.gateway
	c.mu.Unlock()
	for range c.gateways {
		attempt, cancel := context.WithTimeout(ctx, dialTimeout)
		var conn *socket
		conn, err = c.connect(attempt, gateway)
		cancel()
		if err != nil {
			gateway = c.after(gateway)
			continue
		}
		c.mu.Lock()
		c.conn, c.gateway = conn, gateway
		c.mu.Unlock()
		return nil
	}
	return err
}

func (c *client) connect(ctx context.Context, gateway int) (*socket, error) {
	conn, err := dialSocket(ctx, &c.dialer, c.gateways[gateway], c.poller)
	if err != nil {
		return nil, fmt.Errorf("connect to %s: %w", c.gateways[gateway], err)
	}
	if err := conn.tcp.Watch(func() { c.read(conn) }); err != nil {
		conn.close()
		return nil, err
	}
	return conn, nil
}

// abandon closes a connection. Its unanswered requests are sent again, to the next gateway.
func (c *client) abandon(conn *socket) {
	c.mu.Lock()
	if c.conn == conn {
		c.conn, c.gateway = nil, c.after(c.gateway)
		c.wallet.resend()
	}
	c.mu.Unlock()
	conn.close()
	c.wakeWriter()
}

// checkTimeouts ends the requests that have timed out, and abandons a gateway that has been silent for too long.
func (c *client) checkTimeouts(ctx context.Context, now history.Time) {
	var expired []*request
	c.mu.Lock()
	w := &c.wallet
	for len(w.pending) > 0 && now.Since(w.pending[0].Scheduled) >= timeout {
		w.doubt(w.pending[0], now)
		expired = append(expired, w.take(w.first))
	}
	conn, gateway := c.conn, c.gateway
	var waited history.Time
	if c.wallet.awaiting() {
		waited = now.Since(c.quietSince)
	}
	c.mu.Unlock()
	for _, r := range expired {
		r.Latency = timeout
		c.end(r.Request)
	}
	switch {
	case conn == nil:
	case waited >= silenceTimeout:
		c.abandon(conn)
	case waited.Duration() >= rpcclient.SuspectAfter:
		c.leaveIfSilent(conn, gateway)
	case gateway != c.own:
		c.returnIfDue(ctx, conn, gateway)
	}
	if conn != nil && !c.Stay {
		c.leaveIfLimping(ctx, conn, gateway, waited.Duration())
		c.leaveIfOverloaded(ctx, conn, gateway)
	}
}

// read passes on what has arrived on a socket. It runs on the poller's thread.
func (c *client) read(conn *socket) {
	err := conn.readAll(func(text []byte) { c.checker.add(answer{c, conn, c.now(), text}) })
	if err != nil {
		conn.tcp.Unwatch()
		c.checker.add(answer{client: c, socket: conn})
	}
}

// takeAnswered returns the request that an answer ends, or nil. An answer from an abandoned socket ends none, because
// its request is being sent again, and a refusal may no longer hold.
func (c *client) takeAnswered(a *answer, id uint64, d refusalDetails) *request {
	c.mu.Lock()
	defer c.mu.Unlock()
	if a.socket != c.conn {
		return nil
	}
	c.quietSince = a.arrived
	r := c.wallet.take(id)
	switch {
	case r == nil:
	case d.reason == refusal.None:
		c.wallet.promised(r)
	default:
		if c.wallet.refused(r, d); r.Attempts > 1 {
			c.wallet.doubt(r, a.arrived)
		}
	}
	if d.reason == refusal.Overloaded {
		c.noteShed(a.arrived)
	}
	return r
}
