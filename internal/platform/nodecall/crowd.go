package nodecall

import (
	"context"
	"errors"
	"net"
	"net/http/httptrace"
	"sync/atomic"
	"time"
)

// net/http gives a free connection to the request that has waited longest, and closes it if that request ends under way. In a flood
// of calls to a distant node, that would lose connections as fast as they are made. So while requests queue for handshakes, one
// that has no time left for a round trip gives up, and a dial serves the others even if its own request has ended.

var errNoConnectionInTime = errors.New("too many calls wait for a connection to the node")

// untilConnected returns the context for a request, and a function that ends it unless the request has a connection.
func untilConnected(request context.Context) (_ context.Context, giveUp func()) {
	ctx, cancel := context.WithCancelCause(request)
	var hasConnection atomic.Bool
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { hasConnection.Store(true) }}
	return httptrace.WithClientTrace(ctx, trace), func() {
		if !hasConnection.Load() {
			cancel(errNoConnectionInTime)
		}
	}
}

// A crowd is the dials to one node that are under way, or wait for their turn.
type crowd struct {
	dials atomic.Int64
	// roundTrip is how long the last connection took to open, in nanoseconds.
	roundTrip atomic.Int64
}

// join counts a dial until leave is called.
func (c *crowd) join(order dialOrder) (leave func()) {
	c.dials.Add(1)
	deadline, hasDeadline := order.request.Deadline()
	if !hasDeadline {
		return func() { c.dials.Add(-1) }
	}
	tooLate := time.AfterFunc(time.Until(deadline)-time.Duration(c.roundTrip.Load())*3/2, func() {
		if c.dials.Load() > maxHandshakes {
			order.giveUp()
		}
	})
	return func() {
		tooLate.Stop()
		c.dials.Add(-1)
	}
}

// connect ends with its request, or two round trips later while others queue. By default net/http goes on, and a silent node would
// collect abandoned dials.
func (c *crowd) connect(order dialOrder, network, address string) (net.Conn, error) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(order.request))
	defer cancel()
	defer context.AfterFunc(order.request, func() {
		if c.dials.Load() > maxHandshakes {
			time.AfterFunc(min(order.grace, 2*time.Duration(c.roundTrip.Load())), cancel)
		} else {
			cancel()
		}
	})()
	began := time.Now()
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err == nil {
		c.roundTrip.Store(int64(time.Since(began)))
	}
	return conn, err
}
