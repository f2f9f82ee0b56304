package gateway

import (
	"sync"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/gateway/pipeline"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// maxReusedBytes is the most memory for transactions that a reusedCall keeps. It keeps as much for their encoding.
	maxReusedBytes = 16 << 10
	// maxReusingBacklog is the backlog up to which calls reuse memory. The backlog counts only what a request needs, and
	// what it reuses may be more.
	maxReusingBacklog = 4096
)

// A reusedCall has the memory of one call of keelhaul_promise, from its parameter to its receipt. A later call reuses it,
// so that the garbage collector seldom runs (journal/gateway-garbage.md). That happens only once the receipt has been
// encoded, when nothing else refers to the call. Any other ending leaves it to the collector.
type reusedCall struct {
	pending pipeline.Request
	request protocol.Request
	// raw holds the bytes of the request's transactions.
	raw     []byte
	receipt promise.Receipt
}

var reusedCalls = sync.Pool{New: func() any { return new(reusedCall) }}

// newReusedCall returns a call that is zero, except for the capacity of its slices.
func (g *gateway) newReusedCall() *reusedCall {
	if g.pipeline.Backlog() > maxReusingBacklog {
		return new(reusedCall)
	}
	return reusedCalls.Get().(*reusedCall)
}

// AppendJSON encodes the call's receipt. The call itself is the result that the JSON-RPC server gets.
func (c *reusedCall) AppendJSON(b []byte) []byte { return c.receipt.AppendJSON(b) }

// Release implements jsonrpc.Reusable.
func (c *reusedCall) Release() {
	if cap(c.raw) > maxReusedBytes {
		return
	}
	clear(c.request.Txs)
	c.pending.Reset()
	c.request, c.raw = protocol.Request{Txs: c.request.Txs[:0]}, c.raw[:0]
	reusedCalls.Put(c)
}
