package load

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
)

// The load's clients change gateways as the Go client does: they leave one that is silent while another answers, or that
// limps, and go back to their own once it works.

// A limpCheck is what all clients share about one gateway.
type limpCheck struct {
	rpcclient.Limps
	// found is the latest gateway that a check found to be better, or nil.
	found atomic.Pointer[betterGateway]
}

type betterGateway struct {
	index int
	at    time.Time
}

// noteWait is told for how long a request has waited at a gateway.
func (g *Generator) noteWait(gateway int, waited time.Duration) {
	check := &g.limps[gateway]
	check.Note(waited, g.gateways[gateway], g.gateways, func(better string) {
		check.found.Store(&betterGateway{slices.Index(g.gateways, better), time.Now()})
	})
}

// leaveIfLimping moves to a better gateway if a check has just found one. Unanswered requests are sent again there.
func (c *client) leaveIfLimping(ctx context.Context, old *socket, gateway int) {
	better := c.limps[gateway].found.Load()
	if better == nil || time.Since(better.at) > time.Second || !c.isChecking.CompareAndSwap(false, true) {
		return
	}
	c.goroutines.Go(func() {
		defer c.isChecking.Store(false)
		attempt, cancel := context.WithTimeout(ctx, silenceTimeout.Duration()/2)
		defer cancel()
		conn, err := c.connect(attempt, better.index)
		if err != nil {
			return
		}
		c.mu.Lock()
		if c.conn == old {
			c.conn, c.gateway, conn = conn, better.index, old
			c.wallet.resend()
		}
		c.mu.Unlock()
		conn.close()
		c.wakeWriter()
	})
}

// leaveIfSilent abandons a connection if its gateway turns out to be silent.
func (c *client) leaveIfSilent(conn *socket, gateway int) {
	if !c.isChecking.CompareAndSwap(false, true) {
		return
	}
	c.goroutines.Go(func() {
		defer c.isChecking.Store(false)
		if c.silences.IsSilent(c.gateways[gateway], c.gateways) {
			c.abandon(conn)
		}
	})
}

// returnIfDue connects to the client's own gateway if that works again. It changes over once no answer is owed.
func (c *client) returnIfDue(ctx context.Context, current int) {
	if !c.toOwn.IsDue(time.Now()) {
		return
	}
	c.goroutines.Go(func() {
		if !rpcclient.IsWorthReturning(c.gateways[c.own], c.gateways[current]) {
			return
		}
		attempt, cancel := context.WithTimeout(ctx, silenceTimeout.Duration()/2)
		defer cancel()
		conn, err := c.connect(attempt, c.own)
		if err != nil {
			return
		}
		for ; attempt.Err() == nil; rpcclient.Sleep(attempt, time.Millisecond) {
			if old := c.replaceIfIdle(conn); old != nil {
				c.toOwn.Done(time.Now())
				old.close()
				return
			}
		}
		conn.close()
	})
}

// replaceIfIdle returns the connection that it has replaced with one to the client's own gateway, or nil.
func (c *client) replaceIfIdle(conn *socket) (old *socket) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.conn == nil || c.wallet.awaiting() {
		return nil
	}
	old, c.conn, c.gateway = c.conn, conn, c.own
	return old
}
