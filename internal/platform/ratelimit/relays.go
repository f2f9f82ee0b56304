package ratelimit

import "context"

// A relayGroup is one client's calls to other nodes. An eviction cancels those, and spares the client's connection, which
// may owe other answers.
type relayGroup struct {
	holding
	// evicted ends when holding.cancel is called.
	evicted context.Context
}

// BeginRelay reports whether one more call to another node may be made for the client. The call must use the returned
// context, and counts until end is called.
func (c *Client) BeginRelay(ctx context.Context) (relayed context.Context, end func(), ok bool) {
	if c == nil {
		return ctx, func() {}, true
	}
	c.mu.Lock()
	if c.relays == nil || c.relays.evicted.Err() != nil {
		c.relays = &relayGroup{holding: holding{pool: c.guard.relays, principal: c.principal}}
		c.relays.evicted, c.relays.cancel = context.WithCancel(context.Background())
	}
	group := c.relays
	evicted, ok := c.take(&group.holding, 1)
	c.mu.Unlock()
	for _, h := range evicted {
		h.cancel()
	}
	if !ok {
		return nil, nil, false
	}
	relayed, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(group.evicted, cancel)
	return relayed, func() {
		stop()
		cancel()
		group.release(1)
	}, true
}
