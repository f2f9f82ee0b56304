package pipeline

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/gateway/forwarder"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

// A state says where a request is.
type state uint8

const (
	decoded       state = iota // it has not been enqueued
	queued                     // it waits for a worker, or for room at the leader
	recovering                 // a worker recovers its senders
	held                       // it waits for a chain's restart, or for the first heartbeat
	inLine                     // an earlier request of its sender is being tried
	awaitingTrial              // it waits for a place among the trials of its chains
	beingTried                 // its chains run its legs
	due                        // it leaves with the next batch
	forwarded                  // the Forwarder has it
	inBook                     // the Forwarder has it, and it waits in the book; noted only of a request with trials
	ended                      // it has its answer
)

// lastAttempt is how long before its deadline a request is sent at the latest, if others or its trials have delayed it.
const lastAttempt = 500 * time.Millisecond

// A Request is the one record of a request for a promise, or of a query. Its exported fields are set before Enqueue.
type Request struct {
	// Ctx is the context of the client's call, which ends when the client has gone.
	Ctx   context.Context
	Terms *protocol.Request
	// Units is how much the request adds to the backlog.
	Units int64
	// Reply answers the client. Only End calls it.
	Reply jsonrpc.Reply
	// UnlessRepeat is the gateway's own refusal, if it has one. A repeat must get its promise all the same, so the leader is
	// asked only for that. It may be set until Encode.
	UnlessRepeat error
	// IsPayment is set if a wallet asks for a promise. A wallet takes each success for one more payment, so a promise
	// that another call has won must not look like a success.
	IsPayment bool
	// Hurried has the chain to which a query asks the leader to send the gathered legs.
	Hurried protocol.ChainFilter
	// Owner is whatever holds the request's memory, or nil. The pipeline does not use it.
	Owner any

	state state
	// arrived is when the client may have sent the request, and forwardedAt when the request last left the pipeline.
	arrived, forwardedAt time.Time
	// deadline is when the request must have its answer.
	deadline time.Time
	// heldFor is the time spent waiting for a restart, which counts toward no limit.
	heldFor time.Duration
	// longestWait is how long the book lets a request wait. It is set when the request leaves.
	longestWait time.Duration
	// isDelayed is set once the request has stood in line or been tried. It then keeps no time in reserve for a failover.
	isDelayed bool
	// awaitsLeader is set while the terms cannot be fixed, because the gateway has heard no leader.
	awaitsLeader bool
	// isInLines is set while the request has a place in its lines, and behind counts those in which it is not the first.
	isInLines bool
	behind    int

	share  ratelimit.Share
	size   int     // size is about len(data), and no less unless the request has trials.
	legs   int     // legs is the number of signed transactions.
	data   []byte  // data is the encoded request.
	hints  []byte  // hints has an ethtx.Hint for each transaction that is forwarded.
	err    error   // err is the pipeline's reason for refusing the request, if it has one.
	trials *trials // trials is nil unless the legs must succeed on an EVM chain.
}

// NewRequest returns the record of a request that a client has made.
func NewRequest(ctx context.Context, terms *protocol.Request) *Request {
	return new(Request).Begin(ctx, terms)
}

// Begin makes a Request that is zero or Reset stand for a request, and returns it.
func (r *Request) Begin(ctx context.Context, terms *protocol.Request) *Request {
	// These are more bytes than the encoding adds to a request, to each of its transactions, and to each range of blocks.
	const requestOverhead, txOverhead, rangeOverhead = 128, 56, 24
	r.Ctx, r.Terms, r.legs = ctx, terms, len(terms.Txs)
	r.share = ratelimit.Of(ctx).Share()
	terms.MayWait = true
	terms.Client, terms.Connection = ratelimit.Of(ctx).Identity()
	r.size = requestOverhead + rangeOverhead*len(terms.Blocks)
	if hasTermsToFix(terms) {
		r.size += 2 * binary.MaxVarintLen64
	}
	if terms.Kind == protocol.KindQuote || terms.NamesCover() {
		r.size += txOverhead // That also holds a penalty and a beneficiary.
	}
	for i := range terms.Drafts {
		r.size += txOverhead + len(terms.Drafts[i].Raw)
	}
	for i := range terms.Txs {
		r.size += txOverhead + len(terms.Txs[i].Raw)
	}
	r.Units = forwarder.Units(r.size)
	return r
}

// Reset makes the record of a request that has ended zero, except for the capacity of its slices.
func (r *Request) Reset() { *r = Request{hints: r.hints[:0], data: r.data[:0]} }

// End answers the client. The record may be in other use once End has returned.
func (r *Request) End(result any, err error) {
	if r.state == ended {
		panic("pipeline: a request has ended twice")
	}
	r.state = ended
	r.Reply(result, err)
}

// Encode prepares Data and Hints. With UnlessRepeat, they are those of a look-up of the request's earlier promise.
func (r *Request) Encode() {
	terms := r.Terms
	if r.UnlessRepeat != nil {
		terms, r.hints = &protocol.Request{Kind: protocol.KindReceipt, ID: terms.DeriveID(), AnySalt: terms.AnySalt}, nil
	}
	r.data = protocol.AppendRequest(slices.Grow(r.data[:0], r.size), terms)
}

// Data returns the request as the leader reads it.
func (r *Request) Data() []byte { return r.data }

// Hints returns the request's part of protocol.Submit.Hints.
func (r *Request) Hints() []byte { return r.hints }

// Arrived returns when the client may have sent the request.
func (r *Request) Arrived() time.Time { return r.arrived }

// ForwardedAt returns when the request last left for the Forwarder.
func (r *Request) ForwardedAt() time.Time { return r.forwardedAt }

// Limits returns the Forwarder's time limits for the request.
func (r *Request) Limits() forwarder.Limits {
	return forwarder.Limits{SendBy: r.limitOf(forwarder.UnavailableAfter), AnswerBy: r.deadline, Latest: r.latest()}
}

// limitOf returns when a step must be over for which an undelayed request has that long from its arrival.
func (r *Request) limitOf(usual time.Duration) time.Time {
	if r.isDelayed {
		return r.deadline.Add(-lastAttempt)
	}
	return r.deadline.Add(usual - forwarder.UnknownAfter)
}

// latest returns the deadline of the request if it waits in the book.
func (r *Request) latest() time.Time {
	return r.arrived.Add(r.heldFor + r.longestWait + forwarder.WaitGrace)
}

// putOff moves the deadline to a time, if that is later.
func (r *Request) putOff(to time.Time) {
	if to.After(r.deadline) {
		r.deadline = to
	}
}

// Cost implements fairqueue.Job.
func (r *Request) Cost() time.Duration { return r.share.CostOf(r.Units) }

// isOverdue reports whether a request has waited too long in the state queued.
func (r *Request) isOverdue(now time.Time) bool { return now.Sub(r.arrived) >= MaxQueueWait }

// signatures returns how many senders the request needs recovered. A query counts as one, so that batches stay bounded.
func (r *Request) signatures() int { return max(r.legs, 1) }
