package gateway

import (
	"context"
	"encoding/binary"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/gateway/forwarder"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

// A pendingRequest is a request that the gateway has accepted and not yet handed to the Forwarder.
type pendingRequest struct {
	replyTarget
	share   ratelimit.Share
	arrived time.Time // arrived is when the request's time limits began.
	size    int       // size is an upper bound on len(data).
	legs    int       // legs is the number of signed transactions.
	data    []byte    // data is the encoded request. It is set once the senders are recovered.
	err     error     // err is the reason for refusing the request, if there is one.
	// awaitsLeader is set while the terms cannot be fixed, because the gateway has heard no leader.
	awaitsLeader bool
}

func newPendingRequest(ctx context.Context, r *protocol.Request) *pendingRequest {
	return new(pendingRequest).begin(ctx, r)
}

// begin makes a pendingRequest that is not in use stand for r, and returns it.
func (p *pendingRequest) begin(ctx context.Context, r *protocol.Request) *pendingRequest {
	// These are more bytes than the encoding adds to a request, to each of its transactions, and to each range of blocks.
	const requestOverhead, txOverhead, rangeOverhead = 128, 56, 24
	p.ctx, p.kind, p.request = ctx, r.Kind, r
	p.size, p.legs = requestOverhead, len(r.Txs)
	p.share = ratelimit.Of(ctx).Share()
	r.MayWait = true
	r.Client, r.Connection = ratelimit.Of(ctx).Identity()
	p.size += rangeOverhead * len(r.Blocks)
	if hasTermsToFix(r) {
		p.size += 2 * binary.MaxVarintLen64
	}
	if r.Kind == protocol.KindQuote || r.NamesCover() {
		p.size += txOverhead // That also holds a penalty and a beneficiary.
	}
	for i := range r.Drafts {
		p.size += txOverhead + len(r.Drafts[i].Raw)
	}
	for i := range r.Txs {
		p.size += txOverhead + len(r.Txs[i].Raw)
	}
	p.units = forwarder.Units(p.size)
	return p
}

// Cost implements fairqueue.Job.
func (p *pendingRequest) Cost() time.Duration { return p.share.CostOf(p.units) }

// isOverdue reports whether the request has waited too long to be forwarded.
func (p *pendingRequest) isOverdue(now time.Time) bool { return now.Sub(p.arrived) >= maxQueueWait }

// signatures returns how many senders the request needs recovered. A query counts as one, so that batches stay bounded.
func (p *pendingRequest) signatures() int { return max(p.legs, 1) }

var errSenderLimited = refusal.RateLimited.Because("this sender has had its share of promises")

// dispatchBatch refuses the requests of a recovery batch that have failed, and passes the batch to the event loop.
func (g *gateway) dispatchBatch(batch []*pendingRequest) {
	now := time.Now()
	for _, p := range batch {
		if p.kind == protocol.KindPromise {
			g.checkPromiseRequest(now, p)
		}
		if p.err != nil {
			p.reply(nil, p.err)
		}
	}
	g.node.Do(func(time.Time) { g.submitBatch(batch) })
}

// checkPromiseRequest applies the rate limit of the request's sender, and updates the metrics.
func (g *gateway) checkPromiseRequest(now time.Time, p *pendingRequest) {
	g.metrics.decode.Observe(now.Sub(p.arrived).Seconds())
	p.sender = p.request.Txs[0].From
	p.decoded = now
	if p.err == nil && p.unlessRepeat == nil && !g.senderLimits.Allow(now, p.sender) {
		p.unlessRepeat = errSenderLimited
	}
	if p.err == nil && p.unlessRepeat != nil {
		lookUp := &protocol.Request{Kind: protocol.KindReceipt, ID: p.request.DeriveID(), AnySalt: p.request.AnySalt}
		p.data, p.hints = protocol.AppendRequest(nil, lookUp), nil
	}
	if p.err != nil {
		g.metrics.count(p.err)
	}
}

// submitBatch hands a recovery batch to the Forwarder, and removes the batch's failed requests from the backlog. It
// runs on the event loop.
func (g *gateway) submitBatch(batch []*pendingRequest) {
	g.submittedUnits += forwardedUnits(batch)
	for _, p := range batch {
		if p.err != nil {
			g.backlog.remove(p.units)
		} else {
			g.Submit(p.arrived, p.data, &p.replyTarget)
		}
	}
}

// forward returns the function that enqueues r. The JSON-RPC server calls such functions in the order in which the
// client sent its calls.
func (g *gateway) forward(ctx context.Context, r *protocol.Request) jsonrpc.Start {
	p := newPendingRequest(ctx, r)
	return func(reply jsonrpc.Reply) { g.enqueue(p, reply) }
}

// enqueue adds a request to the backlog and to the recovery queue.
func (g *gateway) enqueue(p *pendingRequest, reply jsonrpc.Reply) {
	added := g.backlog.add(p.units)
	if !added {
		g.metrics.count(refusal.Overloaded)
		reply(nil, refusal.Overloaded)
		return
	}
	client := ratelimit.Of(p.ctx)
	if p.kind != protocol.KindPromise {
		client = nil // An old query does no harm, and a long call makes queries while its client is silent.
	}
	now := time.Now()
	p.arrived = g.stalls.earliestArrival(now, client.InputAge)
	if hasTermsToFix(p.request) {
		heard := g.lastHeartbeat.Load()
		if p.awaitsLeader = heard == nil; heard != nil {
			heard.fixTerms(p.request, p.arrived.Add(heard.allowance(p.arrived, now)))
		}
	}
	p.reply = reply
	g.enqueueInOrder(p)
}
