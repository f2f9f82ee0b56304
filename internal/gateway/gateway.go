// Package gateway is the front door. It holds clients' connections, checks their transactions, recovers senders
// and forwards requests to the leading sequencer. It stores nothing, so any number can run.
//
// Requests reach the leader in the order in which they started, also when they are sent again after a failover.
// A request that was ever forwarded ends in a receipt, a refusal that the log has confirmed, or outcome_unknown:
// the gateway refuses on its own only what no sequencer has seen.
//
// The Forwarder is pure and runs on the node's loop. JSON runs on the connections' goroutines, and the recovery of
// senders in the line between the two. Only a wallet's plain transaction is recovered on its connection.
package gateway

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/gateway/forwarder"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
	"github.com/keelhaul/keelhaul/promise"
)

// A gateway is the node's actor, and the wallet endpoints' backend.
type gateway struct {
	*forwarder.Forwarder[ticket]      // on the loop only
	closing                      bool // likewise; see drain

	node    *node.Node
	genesis *genesis.Genesis
	metrics *metrics
	door    door
	line    line
	senders *ratelimit.Senders
	newest  uint64 // the highest promise that this gateway has seen; on the loop only
}

// A ticket is who waits for a request. The reply is a *promise.Receipt, nil for none, or a uint64 for a nonce.
type ticket struct {
	ask     protocol.RequestKind
	sender  common.Address // of the first leg
	units   int64          // in the door's backlog
	decoded time.Time
	reply   jsonrpc.Reply
}

func newGateway(n *node.Node) *gateway {
	g := &gateway{
		Forwarder: forwarder.New[ticket](n.Transport, rand.Uint64()), node: n, genesis: n.Net.Genesis, metrics: newMetrics(n),
		senders: ratelimit.NewSenders(n.Net.Tuning.Limits.SenderRate),
	}
	g.line.pass = g.pass
	return g
}

// repliesPerGoroutine keeps the last client of a frame from waiting long while the others' receipts are written.
const repliesPerGoroutine = 16

// Flush leaves the building and writing of receipts to other goroutines. The backlog's bound is also the bound on those.
func (g *gateway) Flush(now time.Time) {
	if results := g.Forwarder.Flush(now); len(results) > 0 {
		g.release(results)
		g.chargeSenders(now, results)
		for share := range slices.Chunk(results, repliesPerGoroutine) {
			go g.reply(now, share)
		}
	}
	g.door.review(now, g.Backlog(), g.deferredUnits)
	g.metrics.backlog.Set(float64(g.Backlog()))
}

// chargeSenders counts each promise at most once. Sequence numbers rise, so a request that is sent again, perhaps
// by a stranger, gets one that is no longer the newest.
func (g *gateway) chargeSenders(now time.Time, results []forwarder.Result[ticket]) {
	for i := range results {
		r := &results[i]
		if r.Tag.ask == protocol.KindPromise && r.Outcome.Refusal == refusal.None && r.Outcome.Number > g.newest {
			g.newest = r.Outcome.Number
			g.senders.Charge(now, r.Tag.sender)
		}
	}
}

func (g *gateway) reply(answered time.Time, results []forwarder.Result[ticket]) {
	reader := outcomeReader{genesis: g.genesis}
	for i := range results {
		t := &results[i].Tag
		result, err := reader.read(t.ask, &results[i].Outcome, results[i].Batches)
		if t.ask == protocol.KindPromise {
			g.metrics.count(err)
			g.metrics.forward.Observe(answered.Sub(t.decoded).Seconds())
		}
		t.reply(result, err)
	}
}

// counted counts the requests for a promise that method refuses at once.
func (g *gateway) counted(method jsonrpc.Ordered) jsonrpc.Ordered {
	return func(ctx context.Context, params []*fastjson.Value) (jsonrpc.Start, error) {
		start, err := method(ctx, params)
		if err != nil {
			g.metrics.count(err)
		}
		return start, err
	}
}

// Promise is part of wallet.Backend.
func (g *gateway) Promise(r *protocol.Request, reply func(*promise.Receipt, error)) {
	g.forward(r)(func(result any, err error) {
		receipt, _ := result.(*promise.Receipt)
		reply(receipt, err)
	})
}

// Nonce is part of wallet.Backend.
func (g *gateway) Nonce(ctx context.Context, chain int, sender common.Address) (uint64, error) {
	task := fairqueue.Of(ctx)
	task.Pause()
	defer task.Resume()
	var nonce uint64
	answered := make(chan error, 1)
	g.forward(&protocol.Request{Kind: protocol.KindNonce, Chain: uint8(chain), Sender: sender})(func(result any, err error) {
		nonce, _ = result.(uint64)
		answered <- err
	})
	select {
	case err := <-answered:
		return nonce, err
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}
