package gateway

import (
	"context"
	"time"

	"github.com/keelhaul/keelhaul/internal/gateway/forwarder"
	"github.com/keelhaul/keelhaul/internal/platform/node"
)

const (
	httpDrain = time.Second
	// lastWrites is for the answers that are on their way from the loop to their sockets.
	lastWrites = 100 * time.Millisecond
)

// drained returns a context that ends after ctx, once the gateway has answered what it took on.
func (g *gateway) drained(ctx context.Context) context.Context {
	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	context.AfterFunc(ctx, func() {
		defer stop()
		g.drain(running)
	})
	return running
}

// drain refuses nothing. New connections fail, which sends their clients to another gateway. A WebSocket never runs
// dry, so its last requests are neither forwarded nor answered, and go with their client when it closes.
func (g *gateway) drain(ctx context.Context) {
	finishing, cancel := context.WithTimeout(ctx, httpDrain)
	defer cancel()
	g.node.FinishHTTP(finishing)

	ctx, cancel = context.WithTimeout(ctx, forwarder.UnavailableAfter)
	defer cancel()
	for backlog := 1; backlog > 0; time.Sleep(node.TickEvery) {
		if g.node.Call(ctx, func() { g.closing, backlog = true, g.Backlog() }) != nil {
			return
		}
	}
	time.Sleep(lastWrites)
}
