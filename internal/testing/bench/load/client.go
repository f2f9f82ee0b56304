package load

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"
	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/testing/history"
	"github.com/keelhaul/keelhaul/internal/testing/workload"
)

const (
	silenceLimit = history.Time(2 * time.Second / time.Microsecond)
	redialRest   = 100 * time.Millisecond
)

// A client is one connection and the senders who keep to it. One goroutine signs and writes, and another reads.
type client struct {
	*Generator
	http      *http.Client
	neighbour *client                 // began on another gateway, and lends the requests that this one duplicates
	promised  atomic.Pointer[request] // the last valid request that got a receipt; it no longer changes

	// The inbox has a lock of its own, so that the pacer never waits for a signature or a socket. No dial or
	// write blocks for longer than silenceLimit, which bounds it.
	inboxMu sync.Mutex
	inbox   []workload.Arrival
	wake    chan struct{}

	mu         sync.Mutex
	wallet     wallet
	conn       *websocket.Conn // nil between gateways
	gateway    int
	quietSince history.Time
}

func (c *client) post(a workload.Arrival) {
	c.inboxMu.Lock()
	c.inbox = append(c.inbox, a)
	c.inboxMu.Unlock()
	c.rouse()
}

func (c *client) rouse() {
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

// write is the writing goroutine. Run rouses it when ctx ends: thousands of goroutines that select on one Done
// channel would queue for its lock.
func (c *client) write(ctx context.Context) {
	var arrivals []workload.Arrival
	for <-c.wake; ctx.Err() == nil; <-c.wake {
		c.inboxMu.Lock()
		arrivals, c.inbox = c.inbox, arrivals[:0]
		c.inboxMu.Unlock()
		for i := range arrivals {
			c.prepare(&arrivals[i])
			c.flush()
		}
		if c.connection() == nil && c.dial(ctx, silenceLimit.Duration()/2) != nil {
			time.Sleep(redialRest)
			c.rouse()
		}
		c.flush()
	}
}

// prepare turns an arrival into a pending request.
func (c *client) prepare(a *workload.Arrival) {
	r := &history.Request{Kind: a.Kind, Sender: a.Sender, Scheduled: history.TimeOf(a.At), Legs: make([]history.Leg, len(a.Legs))}
	for i, leg := range a.Legs {
		r.Legs[i].Chain, r.Legs[i].Recipient = leg.Chain, leg.Recipient
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if a.Kind != workload.Duplicate && a.Kind != workload.Conflict {
		c.wallet.number(r)
		c.wallet.add(r, c.compose(a, r))
	} else if call := c.echo(a, r); call != nil {
		c.wallet.add(r, call)
	} else {
		c.open.Add(-1)
	}
}

// echo makes r a duplicate of a promised request, or a conflict with one, and returns its call. It returns nil if
// no promise is fresh enough. With any other request, or one whose block might have been missed, the noise could
// rightly be admitted, and would take a nonce from a valid request.
func (c *client) echo(a *workload.Arrival, r *history.Request) []byte {
	original := c.promised.Load()
	if a.Kind == workload.Duplicate {
		original = c.neighbour.promised.Load()
	}
	if original == nil || r.Scheduled.Since(original.Scheduled) > history.TimeOf(history.MaxEcho) {
		return nil
	}
	r.Sender = original.Sender
	if a.Kind == workload.Duplicate {
		r.Legs = slices.Clone(original.Legs)
		return slices.Clip(original.call)
	}
	taken := &original.Legs[0]
	if c.run.Seal(taken) <= r.Scheduled {
		return nil
	}
	r.Legs = r.Legs[:1]
	r.Legs[0].Chain, r.Legs[0].Nonce = taken.Chain, taken.Nonce
	return c.compose(a, r)
}

// flush writes every unsent request, in order.
func (c *client) flush() {
	for conn, message := c.nextMessage(); message != nil; conn, message = c.nextMessage() {
		// A write that blocks is ended by inspect, which costs less than a deadline for each.
		if conn.Write(context.Background(), websocket.MessageText, message) != nil {
			c.abandon(conn)
		}
	}
}

func (c *client) nextMessage() (*websocket.Conn, []byte) {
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
	if r.Attempts++; r.Attempts == 1 {
		r.Lateness = now.Since(r.Scheduled)
	}
	return c.conn, r.message
}

func (c *client) connection() *websocket.Conn {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.conn
}

// dial tries each gateway once, in turn.
func (c *client) dial(ctx context.Context, patience time.Duration) (err error) {
	for range c.gateways {
		url := c.gateways[c.gateway%len(c.gateways)]
		c.gateway++
		attempt, cancel := context.WithTimeout(ctx, patience)
		conn, _, dialErr := websocket.Dial(attempt, url, &websocket.DialOptions{HTTPClient: c.http})
		cancel()
		if dialErr != nil {
			err = fmt.Errorf("connect to %s: %w", url, dialErr)
			continue
		}
		conn.SetReadLimit(jsonrpc.MaxMessageBytes)
		c.mu.Lock()
		c.conn = conn
		c.mu.Unlock()
		c.goroutines.Go(func() { c.read(ctx, conn) })
		return nil
	}
	return err
}

// abandon leaves a connection. Its unanswered requests go to the next gateway.
func (c *client) abandon(conn *websocket.Conn) {
	c.mu.Lock()
	if c.conn == conn {
		c.conn = nil
		c.wallet.resend()
	}
	c.mu.Unlock()
	conn.CloseNow()
	c.rouse()
}

// inspect gives up on old requests, and on a silent gateway.
func (c *client) inspect(now history.Time) {
	var expired []*request
	c.mu.Lock()
	for w := &c.wallet; len(w.pending) > 0 && now.Since(w.pending[0].Scheduled) >= timeout; {
		expired = append(expired, w.take(w.first))
	}
	conn, silent := c.conn, c.wallet.awaiting() && now.Since(c.quietSince) >= silenceLimit
	c.mu.Unlock()
	for _, r := range expired {
		r.Latency = timeout
		c.end(r.Request)
	}
	if silent {
		c.abandon(conn)
	}
}

var parsers fastjson.ParserPool

// read is the reading goroutine of one connection.
func (c *client) read(ctx context.Context, conn *websocket.Conn) {
	defer c.abandon(conn)
	defer context.AfterFunc(ctx, func() { conn.CloseNow() })()
	var message bytes.Buffer
	for {
		_, reader, err := conn.Reader(context.Background())
		if err != nil {
			return
		}
		message.Reset()
		if _, err := message.ReadFrom(reader); err != nil {
			return
		}
		if !c.receive(c.now(), message.Bytes()) {
			return
		}
	}
}

// receive deals with an answer that has been held since now, and reports whether to stay with this gateway.
func (c *client) receive(now history.Time, message []byte) bool {
	parser := parsers.Get()
	defer parsers.Put(parser)
	answer, err := parser.ParseBytes(message)
	if err != nil || !answer.Exists("id") || answer.Get("id").Type() != fastjson.TypeNumber {
		return false
	}
	d := c.readDenial(answer.Get("error"))
	if d.reason == refusal.OutcomeUnknown {
		return false
	}
	c.mu.Lock()
	c.quietSince = now
	r := c.wallet.take(answer.GetUint64("id"))
	if r != nil && d.reason != refusal.None {
		c.wallet.refused(r, d)
	}
	c.mu.Unlock()
	if r == nil {
		return true
	}
	if r.Latency = min(timeout, now.Since(r.Scheduled)); r.Latency < timeout {
		c.settle(r.Request, answer, d.reason)
	}
	if r.Kind == workload.Valid && r.Outcome == history.Promised {
		c.promised.Store(r)
	}
	c.end(r.Request)
	return true
}
