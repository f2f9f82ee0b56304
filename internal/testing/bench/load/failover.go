package load

import (
	"context"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
)

// The load's clients change gateways as the Go client does: they leave one that is silent while another answers, and go
// back to their own once it works.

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
func (c *client) returnIfDue(ctx context.Context) {
	if !c.toOwn.IsDue(time.Now()) {
		return
	}
	c.goroutines.Go(func() {
		if !rpcclient.TakesRequests(c.gateways[c.own]) {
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
