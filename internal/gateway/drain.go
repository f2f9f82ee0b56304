package gateway

import (
	"context"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/gateway/ethrpc"
	"github.com/keelhaul/keelhaul/internal/gateway/pipeline"
)

// drainTimeout bounds a shutdown. The longest call is eth_sendRawTransactionSync on the slowest chain, or a request that
// awaits a chain's restart and then waits in the book.
func drainTimeout(rules *genesis.Genesis) time.Duration {
	longest := pipeline.LongestWait(rules)
	for chain := range rules.Running {
		longest = max(longest, ethrpc.InclusionTimeout(rules, chain))
	}
	return longest + 4*time.Second
}

// contextUntilDrained returns a context that outlives ctx until the gateway has answered the calls that it started.
func (g *gateway) contextUntilDrained(ctx context.Context) context.Context {
	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	context.AfterFunc(ctx, func() {
		defer stop()
		g.drain(running)
	})
	return running
}

// drain answers every call that has started, and refuses none. New connections fail, which makes their clients use
// another gateway. A WebSocket may never stop sending, so its last calls are neither started nor answered. Its client
// sends those calls to another gateway when the WebSocket closes.
func (g *gateway) drain(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, drainTimeout(g.node.Net.Current()))
	defer cancel()
	var finishing sync.WaitGroup
	finishing.Go(func() { g.node.FinishHTTP(ctx) })
	finishing.Go(func() { g.sockets.Finish(ctx) })
	finishing.Wait()
}
