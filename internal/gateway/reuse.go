package gateway

import (
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/gateway/pipeline"
	"github.com/keelhaul/keelhaul/internal/platform/heap"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// leastReusedBytes is the memory for transactions that the smallest reusedCall has. A call keeps about as much for their encoding.
	leastReusedBytes = 2 << 10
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

var reusedCalls heap.SizedPool[reusedCall]

// newReusedCall returns a call that is zero, except for the capacity of its slices. Its transactions have that many bytes.
func (g *gateway) newReusedCall(bytes int) *reusedCall {
	if g.pipeline.Backlog() > maxReusingBacklog {
		return new(reusedCall)
	}
	return reusedCalls.Get(max(bytes, leastReusedBytes), func(size int) *reusedCall { return &reusedCall{raw: make([]byte, 0, size)} })
}

// AppendJSON encodes the call's receipt. The call itself is the result that the JSON-RPC server gets.
func (c *reusedCall) AppendJSON(b []byte) []byte { return c.receipt.AppendJSON(b) }

// Release implements jsonrpc.Reusable.
func (c *reusedCall) Release() {
	clear(c.request.Txs)
	c.pending.Reset()
	c.request, c.raw = protocol.Request{Txs: c.request.Txs[:0]}, c.raw[:0]
	reusedCalls.Put(c, cap(c.raw))
}
