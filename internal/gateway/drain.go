package gateway

import (
	"context"
	"time"

	"github.com/keelhaul/keelhaul/internal/gateway/forwarder"
	"github.com/keelhaul/keelhaul/internal/platform/node"
)

const (
	// httpDrainTimeout is how long a shutdown waits for the HTTP requests that are being served.
	httpDrainTimeout = time.Second
	// finalWriteDelay gives the last answers time to get from the event loop to their sockets.
	finalWriteDelay = 100 * time.Millisecond
)

// contextUntilDrained returns a context that outlives ctx until the gateway has answered the requests that it accepted.
func (g *gateway) contextUntilDrained(ctx context.Context) context.Context {
	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	context.AfterFunc(ctx, func() {
		defer stop()
		g.drain(running)
	})
	return running
}

// drain finishes the accepted requests before a shutdown, and refuses none. New connections fail, which makes their
// clients use another gateway. A WebSocket may never stop sending, so its last requests are neither forwarded nor
// answered. Its client sends those requests to another gateway when the WebSocket closes.
func (g *gateway) drain(ctx context.Context) {
	finishing, cancel := context.WithTimeout(ctx, httpDrainTimeout)
	defer cancel()
	g.node.FinishHTTP(finishing)

	ctx, cancel = context.WithTimeout(ctx, forwarder.UnavailableAfter)
	defer cancel()
	backlog := 1
	for backlog > 0 {
		err := g.node.Call(ctx, func() {
			g.draining = true
			backlog = g.Backlog()
		})
		if err != nil {
			return
		}
		time.Sleep(node.TickEvery)
	}
	time.Sleep(finalWriteDelay)
}
