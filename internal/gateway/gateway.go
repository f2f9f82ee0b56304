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

// A gateway is the actor that the node's event loop drives. It is also the JSON-RPC servers' load shedder and the
// backend of the wallet endpoints.
type gateway struct {
	// The Forwarder, draining and newestSequence may be used only on the event loop.
	*forwarder.Forwarder[replyTarget]
	// draining is set during shutdown. From then on, no new request is handed to the Forwarder.
	draining bool
	// newestSequence is the highest sequence number that this gateway has seen in answer to a request for a promise.
	newestSequence uint64

	node     *node.Node
	genesis  *genesis.Genesis
	metrics  *metrics
	shedder  loadShedder
	recovery recoveryQueue
	// senderLimits limits the rate of new promises for each sender's account.
	senderLimits *ratelimit.Senders
}

// A replyTarget holds what the gateway needs to answer a request once the Forwarder has ended the request.
type replyTarget struct {
	kind protocol.RequestKind
	// sender is the sender of the request's first leg.
	sender common.Address
	// units is how much the request adds to the load shedder's backlog.
	units int64
	// decoded is when the request's senders had been recovered. Only a metric uses it.
	decoded time.Time
	// reply answers the client. The result is a *promise.Receipt, nil if a lookup found none, or a uint64 nonce.
	reply jsonrpc.Reply
}

func newGateway(n *node.Node) *gateway {
	g := &gateway{
		Forwarder:    forwarder.New[replyTarget](n.Transport, rand.Uint64()),
		node:         n,
		genesis:      n.Net.Genesis,
		metrics:      newMetrics(n),
		senderLimits: ratelimit.NewSenders(n.Net.Tuning.Limits.SenderRate),
	}
	g.recovery.onBatch = g.dispatchBatch
	return g
}

// repliesPerGoroutine is how many replies one goroutine builds and writes. It is small, so that the last client of a
// frame does not wait long for the other clients' receipts to be written.
const repliesPerGoroutine = 16

// Flush sends the frames that are due, and ends the requests that have a result. It runs on the event loop, and leaves
// the building and writing of receipts to other goroutines. The limit on the backlog also limits their number.
func (g *gateway) Flush(now time.Time) {
	if results := g.Forwarder.Flush(now); len(results) > 0 {
		g.release(results)
		g.chargeSenders(now, results)
		for group := range slices.Chunk(results, repliesPerGoroutine) {
			go g.sendReplies(now, group)
		}
	}
	g.shedder.review(now, g.Backlog(), g.deferredUnits)
	g.metrics.backlog.Set(float64(g.Backlog()))
}

// chargeSenders charges each new promise to its sender's rate limit, at most once. Anyone can send a request again, and
// a repeat must not use up the sender's rate. Sequence numbers rise, so the promise that a repeat gets has a number no
// higher than newestSequence.
func (g *gateway) chargeSenders(now time.Time, results []forwarder.Result[replyTarget]) {
	for i := range results {
		r := &results[i]
		isPromise := r.Tag.kind == protocol.KindPromise && r.Outcome.Refusal == refusal.None
		if isPromise && r.Outcome.Number > g.newestSequence {
			g.newestSequence = r.Outcome.Number
			g.senderLimits.Charge(now, r.Tag.sender)
		}
	}
}

// sendReplies builds the reply for each result, and passes the reply to the client's connection.
func (g *gateway) sendReplies(answered time.Time, results []forwarder.Result[replyTarget]) {
	reader := outcomeReader{genesis: g.genesis}
	for i := range results {
		target := &results[i].Tag
		result, err := reader.read(target.kind, &results[i].Outcome, results[i].Batches)
		if target.kind == protocol.KindPromise {
			g.metrics.count(err)
			g.metrics.forward.Observe(answered.Sub(target.decoded).Seconds())
		}
		target.reply(result, err)
	}
}

// countRefusals wraps a method that requests a promise, so that the metrics count the requests that the method refuses
// before they are enqueued.
func (g *gateway) countRefusals(method jsonrpc.Ordered) jsonrpc.Ordered {
	return func(ctx context.Context, params []*fastjson.Value) (jsonrpc.Start, error) {
		start, err := method(ctx, params)
		if err != nil {
			g.metrics.count(err)
		}
		return start, err
	}
}

// Promise implements ethrpc.Backend. It forwards a wallet's request without waiting for the answer.
func (g *gateway) Promise(r *protocol.Request, reply func(*promise.Receipt, error)) {
	start := g.forward(r)
	start(func(result any, err error) {
		receipt, _ := result.(*promise.Receipt)
		reply(receipt, err)
	})
}

// Nonce implements ethrpc.Backend. It asks the leader for the sender's next nonce, and waits for the answer.
func (g *gateway) Nonce(ctx context.Context, chain int, sender common.Address) (uint64, error) {
	task := fairqueue.Of(ctx)
	task.Pause()
	defer task.Resume()
	var nonce uint64
	answered := make(chan error, 1)
	start := g.forward(&protocol.Request{Kind: protocol.KindNonce, Chain: uint8(chain), Sender: sender})
	start(func(result any, err error) {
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
