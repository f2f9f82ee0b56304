package ratelimit

import (
	"context"
	"time"
)

// This file decides which connection makes room for a new one, and ends that connection without losing an answer.

const (
	// A connection counts as idle for at least leastIdle, and for at most mostIdle. So an address with over 50 connections
	// loses one before a wallet loses its only one, however active the address is.
	leastIdle, mostIdle = 200 * time.Millisecond, 10 * time.Second
	// keyDiscount puts an idle connection with an API key behind all that have been idle for a second without one.
	keyDiscount = 10
	// dismissalTimeout is how long a dismissed connection is kept for its answers.
	dismissalTimeout = 10 * time.Second
	// connectionsPerDismissed bounds the connections that are kept so, beyond the limit on connections. As many again
	// may be kept that have made room for an address with at most fewConnections.
	connectionsPerDismissed = 16
	fewConnections          = 8
	// deliveryTime is how long an answer that has been written may still be on its way.
	deliveryTime = time.Second
)

// slotScore is the eviction score of an open connection.
func slotScore(h *holding, now time.Time) float64 {
	if !h.conn.canBeDismissed(now) {
		return neverEvicted
	}
	return idleness(h, now)
}

// mayReplace reports whether a new connection may take the slot of another. Half of the room for dismissed connections
// is kept for newcomers whose addresses have few, so that busy addresses cannot use it up by replacing one another.
func mayReplace(newcomer, victim *holding, now time.Time) bool {
	c := victim.conn
	if newcomer.pool.shares[newcomer.principal].used <= fewConnections || !c.mayOweAnswers(now) {
		return true
	}
	dismissed := c.guard.dismissed.usage()
	return 2*dismissed.Used < dismissed.Capacity
}

// dismissedScore is the eviction score of a dismissed connection, which an eviction ends at once.
func dismissedScore(h *holding, now time.Time) float64 {
	if h.conn.mayOweAnswers(now) {
		return neverEvicted
	}
	return idleness(h, now)
}

func (c *conn) mayOweAnswers(now time.Time) bool {
	session := c.session.Load()
	return session != nil && (session.IsBusy() || -c.calls.debt(now) < deliveryTime)
}

// canBeDismissed reports whether the connection owes nothing, or else there is room to keep it for its answers.
func (c *conn) canBeDismissed(now time.Time) bool {
	return !c.mayOweAnswers(now) || c.dismissedSlot.hasRoomFor(1)
}

// stopCalls makes the connection refuse further calls, unless one has just started whose answer could not be awaited.
func (c *conn) stopCalls() bool {
	c.isDismissed.Store(true) // This comes first, so that no call starts after the check.
	canBeDismissed := c.canBeDismissed(time.Now())
	c.isDismissed.Store(canBeDismissed)
	return canBeDismissed
}

// idleness is the eviction score of a connection: for how long it has had nothing to do, or how far it has run ahead of
// its rate, times the number of connections that its address has. Those with an API key count alone.
func idleness(h *holding, now time.Time) float64 {
	c := h.conn
	idle := leastIdle
	switch session := c.session.Load(); {
	case c.isWebSocket.Load() && c.address.isFilledByPolls():
		idle /= 2
	case session == nil || !session.IsBusy():
		// The second term breaks ties among the connections that have been idle for long.
		since := c.calls.debt(now).Abs()
		idle += min(since, mostIdle) + min(since, time.Hour)/(time.Hour/leastIdle)
	}
	if c.hasKey.Load() {
		return idle.Seconds() / keyDiscount
	}
	return idle.Seconds() * float64(h.pool.shares[h.principal].used)
}

// isFilledByPolls reports whether an address's HTTP calls pile up, as they do while a chain is away. Its WebSockets must
// then not make room for more of them.
func (a *principal) isFilledByPolls() bool {
	return a.waitingPolls.Load() > 0 || a.httpRequests.Load() > a.webSockets.Load()
}

// A Session is the server's side of an HTTP request or a WebSocket, which may owe its client answers.
type Session struct {
	// IsBusy reports whether a call is under way, or its answer is not written yet.
	IsBusy func() bool
	// Finish has the server answer the calls that it has started, and then close the connection. It must not block.
	Finish func()
}

// Attach sets the session of the client's connection, until its response is complete. Afterwards the server must refuse
// every call for which IsDismissed is true.
func (c *Client) Attach(session Session) {
	if c != nil {
		c.conn.session.Store(&session)
	}
}

// IsDismissed reports whether the client's connection has had to make room for another.
func (c *Client) IsDismissed() bool { return c != nil && c.conn.isDismissed.Load() }

// NoteActivity ends the connection's idle time, as a call does.
func (c *Client) NoteActivity() {
	if c != nil {
		c.conn.calls.spend(time.Now(), 0, 1)
	}
}

// dismiss ends a connection that has lost its slot, once its calls are answered. It follows stopCalls.
func (c *conn) dismiss() {
	session := c.session.Load()
	if session == nil {
		_ = c.Close() // The kernel still sends the last response.
		return
	}
	evicted, ok := c.dismissedSlot.take(1)
	for _, h := range evicted {
		h.conn.abort()
	}
	if !ok { // Then it owes nothing.
		c.abort()
		return
	}
	c.abortAfter(dismissalTimeout)
	session.Finish()
}

func (c *conn) abortAfter(delay time.Duration) {
	timer := time.AfterFunc(delay, c.abort)
	context.AfterFunc(c.ctx, func() { timer.Stop() })
}

// endSession is called when net/http has written a response, and keeps the connection for the next request.
func (c *conn) endSession() {
	c.calls.spend(time.Now(), 0, 1)
	c.session.Store(nil)
	if c.isDismissed.Load() {
		_ = c.Close()
	}
}
