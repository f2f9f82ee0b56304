package ethrpc

import (
	"context"
	"time"

	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

// queuedBytes is the memory that is charged for a queued call besides its transactions: a goroutine and a request.
const queuedBytes = 8 << 10

// sendBundle is eth_sendBundle. A bundle does not overtake the delayed sends of its senders, and their later calls do
// not overtake the bundle. Other senders' calls do not wait.
func (e *endpoint) sendBundle(ctx context.Context, params []*fastjson.Value) (jsonrpc.Start, error) {
	deadline := time.Now().Add(e.holdTimeout) // The calls of a batch get here together, and so wait this long in all.
	txs, start, err := e.backend.PrepareBundle(ctx, params)
	return func(reply jsonrpc.Reply) {
		origins := e.rivals.originsOf(ratelimit.Of(ctx), txs)
		// A queued send may become a delayed one when it starts, so the queue is looked at first.
		if e.rivals.latest(e.rivals.lastQueued, origins) == nil && e.rivals.latest(e.rivals.lastDelayed, origins) == nil {
			start(reply)
			return
		}
		e.rivals.enqueue(origins, txs, reply, func(reply jsonrpc.Reply) {
			for _, delayEnded := range e.rivals.latest(e.rivals.lastDelayed, origins) {
				select {
				case <-delayEnded:
				case <-time.After(time.Until(deadline)):
					reply(nil, refusal.Unavailable.Because("an earlier transaction still waits for its nonce"))
					return
				}
			}
			start(reply)
		})
	}, err
}

// behindBundles returns a Start that runs the start of a send after the queued calls of its sender, if there are any.
func (e *endpoint) behindBundles(ctx context.Context, tx *ethtx.Tx, start jsonrpc.Start) jsonrpc.Start {
	return func(reply jsonrpc.Reply) {
		origins := []origin{{ratelimit.Of(ctx), tx.From}}
		if e.rivals.latest(e.rivals.lastQueued, origins) == nil {
			start(reply)
			return
		}
		e.rivals.enqueue(origins, []ethtx.Tx{*tx}, reply, start)
	}
}

// originsOf returns the origins of a client's bundle. Senders are costly to recover, so it returns none unless the
// client has a call that waits.
func (r *rivals) originsOf(client *ratelimit.Client, txs []ethtx.Tx) (origins []origin) {
	r.mu.Lock()
	hasWaiting := r.waiting[client] > 0
	r.mu.Unlock()
	if !hasWaiting {
		return nil
	}
	for _, tx := range txs {
		if tx.Recover() != nil {
			return nil // The bundle will be refused, so its place does not matter.
		}
		origins = append(origins, origin{client, tx.From})
	}
	return origins
}

// latest returns the channels that origins have in last, which is lastDelayed or lastQueued.
func (r *rivals) latest(last map[origin]chan struct{}, origins []origin) (channels []chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, from := range origins {
		if channel := last[from]; channel != nil {
			channels = append(channels, channel)
		}
	}
	return channels
}

// enqueue runs start on another goroutine, once the starts of the origins' queued calls have returned. The origins are
// those of one client, whose calls get here one at a time.
func (r *rivals) enqueue(origins []origin, txs []ethtx.Tx, reply jsonrpc.Reply, start jsonrpc.Start) {
	client, bytes := origins[0].client, int64(queuedBytes)
	for i := range txs {
		bytes += int64(len(txs[i].Raw))
	}
	if !client.Hold(nil, bytes) {
		reply(nil, refusal.Overloaded)
		return
	}
	earlier, started := r.latest(r.lastQueued, origins), make(chan struct{})
	r.mu.Lock()
	defer r.mu.Unlock()
	r.waiting[client]++
	for _, from := range origins {
		r.lastQueued[from] = started
	}
	go func() {
		for _, hasStarted := range earlier {
			<-hasStarted
		}
		start(reply)
		client.Release(bytes)
		r.mu.Lock()
		defer r.mu.Unlock()
		r.endWait(r.lastQueued, started, origins...)
	}()
}
