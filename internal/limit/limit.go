// Package limit bounds what one client can cost a node: connections, calls and memory, by connection, address, API
// key and sender.
//
// Invariants:
//   - Its memory is fixed, whatever number of clients come, and clients share no lock.
//   - A connection is slowed and never refused, so a client that pipelines keeps its order and loses nothing.
//   - Nothing that a stranger sends spends the allowance of another address, key or sender.
package limit

import (
	"context"
	"sync"
	"time"
)

const (
	// UnitBytes of a message cost as much as one call.
	UnitBytes = 1 << 10
	// A mistake costs its connection this many units, so garbage gets a twentieth of the rate.
	mistakeUnits = 20

	burst           = time.Second // of an address, key or sender
	connectionBurst = 250 * time.Millisecond
)

// A Client is one HTTP request or WebSocket. The nil Client has no limits.
type Client struct {
	gate    *Gate
	conn    *conn
	account *account // of its API key, or else its address
	rate    int64

	mu     sync.Mutex
	held   int64
	closed bool
}

type clientKey struct{}

// Of returns the client of a request that came through Gate.Serve, or nil.
func Of(ctx context.Context) *Client {
	c, _ := ctx.Value(clientKey{}).(*Client)
	return c
}

// Wait returns when the connection may be read again, or ctx has ended.
func (c *Client) Wait(ctx context.Context) {
	if c == nil {
		return
	}
	if wait := c.conn.pace.debt(time.Now()) - connectionBurst; wait > 0 {
		select {
		case <-time.After(wait):
		case <-ctx.Done():
		}
	}
}

// Admit charges for a message, and reports whether the client's address or key can afford it.
func (c *Client) Admit(units int) bool {
	if c == nil {
		return true
	}
	now := time.Now()
	c.conn.pace.spend(now, int64(units), c.gate.limits.ConnectionRate)
	return c.account.calls.take(now, int64(units), c.rate)
}

// Blame charges for a mistake: something that no careful client sends often. Only the connection pays, so that
// honest ones at the same address do not.
func (c *Client) Blame() {
	if c != nil {
		c.conn.pace.spend(time.Now(), mistakeUnits, c.gate.limits.ConnectionRate)
	}
}

// Hold reports whether the client may take that much more memory. It keeps it until Release, or its end.
func (c *Client) Hold(bytes int64) bool {
	if c == nil {
		return true
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if g := c.gate; c.closed || !takeBoth(bytes, &c.account.memory, g.limits.AddressMemoryMiB<<20, &g.memory, g.limits.MemoryMiB<<20) {
		return false
	}
	c.held += bytes
	return true
}

// Release gives back what Hold took.
func (c *Client) Release(bytes int64) {
	if c != nil && bytes > 0 {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.release(min(bytes, c.held))
	}
}

func (c *Client) release(bytes int64) {
	c.held -= bytes
	c.account.memory.Add(-bytes)
	c.gate.memory.Add(-bytes)
}

func (c *Client) close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closed = true
	c.release(c.held)
}
