// Package ratelimit bounds what one client can cost a node: connections, calls and memory, by connection, address, API
// key and sender.
//
// Invariants:
//   - Its memory is bounded, whatever number of clients come, and small calls share no lock.
//   - A connection is slowed and never refused, so a client that pipelines keeps its order and loses nothing.
//   - Nothing that a stranger sends spends the allowance of another address, key or sender.
//   - Whoever holds memory or connections cannot keep others from them: see pool.
package ratelimit

import (
	"context"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
)

const (
	// UnitBytes of a message cost as much as one call.
	UnitBytes = 1 << 10
	// A mistake costs its connection this many units, so garbage gets a twentieth of the rate.
	mistakeUnits = 20

	// ownBytes of memory belong to each connection, outside any pool. They are enough for one small call and its result.
	ownBytes = 96 << 10

	burst           = time.Second // of an address, key or sender
	connectionBurst = 250 * time.Millisecond
)

// A Client is one HTTP request or WebSocket. The nil Client has no limits.
type Client struct {
	gate    *PortGuard
	conn    *conn
	account *account    // of its API key, or else its address
	key     *keyAccount // nil without an API key
	rate    int64
	viaNode bool // the request has a node's pass, and no limit on its rate

	relayedConnection string // the value of connectionHeader, if a gateway relays the request

	mu     sync.Mutex
	held   int64   // bytes of memory, with ownBytes
	memory holding // the bytes beyond ownBytes
	relays holding // calls to other nodes that are under way
	pooled bool    // either holding was ever used
	closed bool
}

func (g *PortGuard) newClient(conn *conn, account *account, memory *pool) *Client {
	return &Client{
		gate: g, conn: conn, account: account,
		memory: holding{pool: memory, account: account, conn: conn},
		relays: holding{pool: g.relays, account: account, conn: conn},
	}
}

type clientKey struct{}

// Of returns the client of a request that came through Gate.Serve, or nil.
func Of(ctx context.Context) *Client {
	c, _ := ctx.Value(clientKey{}).(*Client)
	return c
}

// Wait returns when the connection may be read again, or ctx has ended.
func (c *Client) Wait(ctx context.Context) {
	wait := c.Delay()
	if wait <= 0 {
		return
	}
	select {
	case <-time.After(wait):
	case <-ctx.Done():
	}
}

// Delay returns how long Wait would wait, if that is above zero.
func (c *Client) Delay() time.Duration {
	if c == nil {
		return 0
	}
	return c.conn.pace.debt(time.Now()) - connectionBurst
}

// Admit charges for a message, and reports whether the client's address or key can afford it.
func (c *Client) Admit(units int) bool {
	if c == nil || c.viaNode {
		return true
	}
	now := time.Now()
	c.conn.pace.spend(now, int64(units), c.gate.limits.ConnectionRate)
	return c.account.calls.take(now, int64(units), c.rate)
}

// ChargeMistake charges for a mistake: something that no careful client sends often. Only the connection pays, so that
// honest ones at the same address do not.
func (c *Client) ChargeMistake() {
	if c != nil && !c.viaNode {
		c.conn.pace.spend(time.Now(), mistakeUnits, c.gate.limits.ConnectionRate)
	}
}

// Hold reports whether the client may take that much more memory. It keeps it until Release, or its end.
// If other clients are evicted to make room, Hold waits until they have let go, and task, which is the caller's, has
// no turn meanwhile.
func (c *Client) Hold(task *fairqueue.Task, bytes int64) bool {
	if c == nil {
		return true
	}
	c.mu.Lock()
	evicted, ok := c.take(&c.memory, beyondOwn(c.held+bytes)-beyondOwn(c.held))
	if ok {
		c.held += bytes
	}
	c.mu.Unlock()
	c.evict(task, evicted)
	return ok
}

// Release gives back what Hold took.
func (c *Client) Release(bytes int64) {
	if c == nil || bytes == 0 {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if pooled := beyondOwn(c.held) - beyondOwn(c.held-bytes); pooled > 0 {
		c.memory.give(pooled)
	}
	c.held -= bytes
}

func beyondOwn(held int64) int64 { return max(held-ownBytes, 0) }

// BeginRelay reports whether one more call to another node may be made for the client. It counts until EndRelay.
func (c *Client) BeginRelay(task *fairqueue.Task) bool {
	if c == nil {
		return true
	}
	c.mu.Lock()
	evicted, ok := c.take(&c.relays, 1)
	c.mu.Unlock()
	c.evict(task, evicted)
	return ok
}

// EndRelay gives back what BeginRelay took.
func (c *Client) EndRelay() {
	if c != nil {
		c.relays.give(1)
	}
}

// take adds to one of the client's holdings. The caller has the client's lock.
func (c *Client) take(h *holding, amount int64) (evicted []*holding, ok bool) {
	if c.closed || amount == 0 {
		return nil, !c.closed
	}
	c.pooled = true
	return h.take(amount)
}

// evict closes the connections of evicted holdings, and waits until their requests have ended, or its own has.
func (c *Client) evict(task *fairqueue.Task, evicted []*holding) {
	if len(evicted) == 0 {
		return
	}
	task.Pause() // The evicted need turns to end.
	defer task.Resume()
	for _, h := range evicted {
		h.conn.abort()
	}
	for _, h := range evicted {
		select {
		case <-h.ended:
		case <-c.conn.ctx.Done():
		}
	}
}

func (c *Client) close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closed = true
	if c.pooled {
		c.memory.end()
		c.relays.end()
	}
}
