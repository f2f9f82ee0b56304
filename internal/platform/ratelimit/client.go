// Package ratelimit bounds what one client can cost a node in connections, calls and memory. It keeps limits for each
// connection, address, API key and sender.
//
// In this package an "address" is always an IP address, and a "sender" is the Ethereum account that signed a
// transaction. A "principal" is whoever is charged for usage: one IP address, API key or node.
//
// Invariants:
//   - The package's memory is bounded, however many clients come, and small calls share no lock.
//   - A connection that exceeds its own rate is slowed, and is not refused for that, so a client that pipelines keeps
//     its order and loses nothing.
//   - Nothing that a client sends spends the allowance of another address, API key or sender, unless the two collide in
//     a hash table. A client cannot choose such a collision: see table.
//   - A client that holds memory or connections cannot keep other clients from getting some: see pool.
//
// guard.go has the PortGuard, which accepts connections and gives each request a Client; start there. client.go charges
// a Client for calls and memory. bucket.go has the token buckets behind all rates, and pool.go shares out memory and
// connections. memory.go divides memory_mib. dismiss.go ends the connection that must make room, and usage.go tells the
// operator. records.go charges for what TLS handles by itself.
// nodeport.go and nodes.go recognize other nodes, scheduling.go connects clients to package fairqueue,
// load.go measures clients for load shedding, and senders.go limits the promises of each sender. descriptors.go divides
// the process's file descriptors.
package ratelimit

import (
	"context"
	"hash/crc32"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
)

const (
	// UnitBytes is how many bytes of a message cost one unit, which is the cost of one call.
	UnitBytes = 1 << 10
	// mistakeUnits is what a mistake costs its connection, so invalid requests get a twentieth of the rate.
	mistakeUnits = 20

	// reservedBytes is the memory that each client may take from the reserve. It is enough for one small call and its
	// result.
	reservedBytes = 96 << 10

	// burst is how far an address, API key or sender may run ahead of its rate before it is refused.
	burst = time.Second
	// connectionBurst is how far a connection may run ahead of its rate before it is slowed.
	connectionBurst = 250 * time.Millisecond
)

// A Client is the source of one HTTP request or one WebSocket, with its limits. The nil Client has no limits.
type Client struct {
	guard *PortGuard
	conn  *conn
	// number counts the clients of the guard.
	number uint64
	// principal is the principal of the client's API key or node, or else of its address.
	principal *principal
	// addressKey is that of the connection, or of the client that a proxy has named.
	addressKey [16]byte
	// flow is the place of the client in fair queues.
	flow fairqueue.Flow
	// key is nil if the client has no API key.
	key *keyPrincipal
	// rate is the principal's limit, in units a second.
	rate int64
	// viaNode is set if the request comes from another node, and so has no limit on its rate.
	viaNode bool

	mu sync.Mutex
	// held is all the memory that the client holds, in bytes, and reserved is the part that comes from the reserve.
	held, reserved int64
	// memory holds the rest.
	memory holding
	// relays holds the client's calls to other nodes that are under way. It is nil before the first.
	relays *relayGroup
	// pooled is set once memory or relays has been used. Until then, close need not lock the pools.
	pooled bool
	closed bool
}

func (g *PortGuard) newClient(conn *conn, principal *principal, memory *pool) *Client {
	return &Client{
		guard: g, conn: conn, principal: principal, addressKey: conn.addressKey, flow: flowOf(principal, conn), number: g.clients.Add(1),
		memory: holding{pool: memory, principal: principal, conn: conn},
	}
}

type clientKey struct{}

// With returns a context for which Of returns c.
func With(ctx context.Context, c *Client) context.Context {
	return context.WithValue(ctx, clientKey{}, c)
}

// Of returns the client of a request that came through PortGuard.Serve, or nil.
func Of(ctx context.Context) *Client {
	c, _ := ctx.Value(clientKey{}).(*Client)
	return c
}

// KeyID returns the first 8 bytes of the SHA-256 hash of the client's API key, in hex, or "" if it has no known key.
func (c *Client) KeyID() string {
	if c == nil || c.key == nil {
		return ""
	}
	return c.key.id
}

// Principal returns a comparable value that all clients of one address, API key or node share.
func (c *Client) Principal() any {
	if c == nil {
		return nil
	}
	return c.principal
}

// Identity returns a checksum of the client's API key or else its address, which is the same at every node, and a
// number that no other client of this port has.
func (c *Client) Identity() (principal uint32, number uint64) {
	switch {
	case c == nil:
		return 0, 0
	case c.key != nil:
		return c.key.checksum, c.number
	}
	return crc32.ChecksumIEEE(c.addressKey[:]), c.number
}

// Connection returns a context that ends when the client's connection is closed or has failed.
func (c *Client) Connection() context.Context {
	if c == nil {
		return context.Background()
	}
	return c.conn.ctx
}

// InputAge returns how long ago the client may have sent what was last read from its connection. It fails if the
// connection is closed.
func (c *Client) InputAge() (time.Duration, error) {
	if c == nil {
		return 0, nil
	}
	return c.conn.InputAge()
}

// Wait slows a connection that has exceeded its rate. It returns when the connection may be read again, or when ctx has
// ended.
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

// Delay returns how long Wait would wait. A result of zero or less means no wait.
func (c *Client) Delay() time.Duration {
	if c == nil {
		return 0
	}
	return c.conn.calls.debt(time.Now()) - connectionBurst
}

// An Allowance is one of a principal's separate rates, each of which equals its rate limit. Waiting for a verdict takes up
// to one poll and one claim for each payment. With a common rate, any of these could leave nothing for the others.
type Allowance int

// These are the allowances.
const (
	ForCalls Allowance = iota // ForCalls is for all that has no allowance of its own, such as payments.
	ForPolls
	ForEvents
	ForClaims
	ForReceipts   // ForReceipts is for the reads of subscriptions to receipts, which take all that they can get.
	forFraming    // forFraming is for WebSockets' handshakes, and for TLS records that carry no data.
	forSurcharges // forSurcharges counts the surcharges that were waived.
	allowances
)

// Charge is ChargeTo for the allowance ForCalls.
func (c *Client) Charge(units int) bool { return c.ChargeTo(ForCalls, units) }

// ChargeTo charges the connection and the principal for a message, and reports whether the principal can afford it.
func (c *Client) ChargeTo(allowance Allowance, units int) bool {
	if c == nil || c.viaNode {
		return true
	}
	if units > 0 {
		c.conn.isUnpaid.Store(false)
	}
	now := time.Now()
	c.conn.calls.spend(now, int64(units), c.guard.limits.ConnectionRate)
	return c.principal.spent[allowance].take(now, int64(units), c.rate)
}

// Spend takes a unit of an allowance for work that no message has asked for, and reports whether there was one.
func (c *Client) Spend(allowance Allowance) bool {
	return c == nil || c.viaNode || c.principal.spent[allowance].take(time.Now(), 1, c.rate)
}

// A principal is spared surcharges of up to sparedBursts bursts in each sparedPeriod.
const sparedBursts, sparedPeriod = 4, 20 * time.Second

// Surcharge charges the principal for a call that has turned out to cost more than it paid. Its first surcharges are
// waived, so that a client can correct its calls and send them again at once.
func (c *Client) Surcharge(units int64) {
	if c == nil || c.viaNode {
		return
	}
	if now, spared := time.Now(), &c.principal.spent[forSurcharges]; spared.debt(now) < sparedPeriod {
		spared.spend(now, units*int64(sparedPeriod/(sparedBursts*burst)), c.rate)
	} else {
		c.principal.spent[ForCalls].spend(now, units, c.rate)
	}
}

// Overdraw charges the principal for work that is done although Charge has refused it, by up to a burst.
func (c *Client) Overdraw(units int) {
	if now := time.Now(); c.principal.overdraft.take(now, int64(units), c.rate) {
		c.principal.spent[ForCalls].spend(now, int64(units), c.rate)
	}
}

// BeginLongWait counts a read of the client as waiting, from the end of delay until end is called. Over HTTP each such
// read keeps a connection, so an address that has too many meanwhile loses its HTTP connections before any WebSocket.
func (c *Client) BeginLongWait(delay time.Duration) (end func()) {
	if c == nil || c.conn.isWebSocket.Load() {
		return func() {}
	}
	ended := make(chan struct{})
	timer := time.AfterFunc(delay, func() {
		c.conn.address.waitingPolls.Add(1)
		<-ended
		c.conn.address.waitingPolls.Add(-1)
	})
	return func() {
		timer.Stop()
		close(ended)
	}
}

// AwaitPoll waits until one unit can be charged ForPolls. It reports false if ctx ends first, or as soon as the calls
// that wait already would use up all of patience. Their attempts together are no more frequent than the rate.
func (c *Client) AwaitPoll(ctx context.Context, patience time.Duration) bool {
	deadline := time.Now().Add(patience)
	for !c.ChargeTo(ForPolls, 1) {
		now, turns := time.Now(), &c.principal.turns
		if ctx.Err() != nil || max(turns.debt(now), 0) >= deadline.Sub(now) {
			return false
		}
		turns.spend(now, 1, c.rate)
		fairqueue.Wait(ctx, func() {
			defer c.BeginLongWait(0)()
			select {
			case <-time.After(min(turns.debt(now), deadline.Sub(now))):
			case <-ctx.Done():
			}
		})
	}
	return true
}

// ChargeMistake charges for something that a careful client seldom sends, such as a malformed request. Only the
// connection pays, so that honest clients at the same address do not.
func (c *Client) ChargeMistake() {
	if c != nil && !c.viaNode {
		c.conn.calls.spend(time.Now(), mistakeUnits, c.guard.limits.ConnectionRate)
	}
}

// Hold reserves memory for the client, and reports whether it succeeded. The client keeps the memory until Release, or
// until its request ends. If other clients are evicted to make room, Hold waits until their requests have ended, and
// pauses the caller's task meanwhile.
func (c *Client) Hold(task *fairqueue.Task, bytes int64) bool {
	if c == nil {
		return true
	}
	c.mu.Lock()
	reserved := c.guard.reserve.take(min(bytes, reservedBytes-c.reserved))
	evicted, ok := c.take(&c.memory, bytes-reserved)
	if ok {
		c.held += bytes
		c.reserved += reserved
	} else {
		c.guard.reserve.left.Add(reserved)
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
	if c.closed {
		return
	}
	pooled := min(bytes, c.held-c.reserved)
	if pooled > 0 {
		c.memory.release(pooled)
	}
	c.held -= bytes
	c.reserved -= bytes - pooled
	c.guard.reserve.left.Add(bytes - pooled)
}

// take adds amount to one of the client's holdings, as holding.take does. The caller holds c.mu.
func (c *Client) take(h *holding, amount int64) (evicted []*holding, ok bool) {
	if c.closed || amount == 0 {
		return nil, !c.closed
	}
	c.pooled = true
	return h.take(amount)
}

// evict closes the connections of evicted holdings. It waits until their requests have ended, or the client's own
// connection is closed.
func (c *Client) evict(task *fairqueue.Task, evicted []*holding) {
	if len(evicted) == 0 {
		return
	}
	task.Pause() // The evicted requests need turns in order to end.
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

// close gives back everything that the client holds, when its request has ended.
func (c *Client) close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closed = true
	c.guard.reserve.left.Add(c.reserved)
	if c.pooled {
		c.memory.end()
	}
	if c.relays != nil {
		c.relays.end()
	}
}
