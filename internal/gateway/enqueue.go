package gateway

import (
	"context"
	"errors"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/gateway/pipeline"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

var errSenderLimited = refusal.RateLimited.Because("this sender has had its share of promises")

// Rules implements pipeline.Host.
func (g *gateway) Rules() *genesis.Genesis { return g.node.Net.Current() }

// Forward implements pipeline.Host. It applies each sender's rate limit, and passes the batch to the event loop.
func (g *gateway) Forward(now time.Time, batch []*pipeline.Request) {
	for _, r := range batch {
		if r.Terms.Kind == protocol.KindPromise {
			g.metrics.decode.Observe(now.Sub(r.Arrived()).Seconds())
			if r.UnlessRepeat == nil && !g.senderLimits.Allow(now, r.Terms.Txs[0].From) {
				r.UnlessRepeat = errSenderLimited
			}
		}
		r.Encode()
	}
	g.node.Do(func(time.Time) { g.submitBatch(batch) })
}

// submitBatch hands a batch to the Forwarder. It runs on the event loop.
func (g *gateway) submitBatch(batch []*pipeline.Request) {
	for _, r := range batch {
		g.submittedUnits += r.Units
		g.SubmitWithin(r.Limits(), r.Data(), r.Units, r)
	}
}

// Refuse implements pipeline.Host.
func (g *gateway) Refuse(r *pipeline.Request, err error) {
	switch {
	case r.Terms.Kind != protocol.KindPromise:
		r.End(nil, err)
	case errors.Is(err, refusal.Unavailable): // As when the Forwarder gives it up, it may be a wallet's repeat.
		g.finish(r, new(protocol.Outcome), nil, err)
	default:
		g.metrics.count(err)
		r.End(nil, err)
	}
}

// forward returns the function that enqueues r. The JSON-RPC server calls such functions in the order in which the
// client sent its calls.
func (g *gateway) forward(ctx context.Context, r *protocol.Request) jsonrpc.Start {
	p := pipeline.NewRequest(ctx, r)
	return func(reply jsonrpc.Reply) { g.enqueue(p, reply) }
}

// enqueue dates a request, and gives it to the pipeline.
func (g *gateway) enqueue(r *pipeline.Request, reply jsonrpc.Reply) {
	client := ratelimit.Of(r.Ctx)
	if r.Terms.Kind != protocol.KindPromise {
		client = nil // An old query does no harm, and a long call makes queries while its client is silent.
	}
	now := time.Now()
	r.Reply = reply
	g.pipeline.Enqueue(r, g.stalls.earliestArrival(now, client.InputAge), now)
}
