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

// sendBundle is eth_sendBundle. A bundle waits for those earlier sends of its senders whose nonces it could take or
// needs, since each may make another request. Its senders' later calls do not overtake it. Other senders' do not wait.
func (e *endpoint) sendBundle(ctx context.Context, params []*fastjson.Value) (jsonrpc.Start, error) {
	deadline := time.Now().Add(e.holdTimeout) // The calls of a batch get here together, and so wait this long in all.
	txs, start, err := e.backend.PrepareBundle(ctx, params)
	return func(reply jsonrpc.Reply) {
		origins, firstNonces := e.rivals.originsOf(ratelimit.Of(ctx), txs, e.genesis.Chains[e.chain].ChainID)
		// A queued send becomes an open one when it starts, so the queue is looked at first.
		if e.rivals.queuedFor(origins) == nil && e.rivals.sendsUpTo(firstNonces) == nil {
			start(reply)
			return
		}
		e.rivals.enqueue(origins, txs, reply, func(reply jsonrpc.Reply) {
			for _, released := range e.rivals.sendsUpTo(firstNonces) {
				select {
				case <-released:
				case <-time.After(time.Until(deadline)):
					reply(nil, refusal.Unavailable.Because("an earlier transaction of its sender has no answer yet"))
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
		if e.rivals.queuedFor(origins) == nil {
			start(reply)
			return
		}
		e.rivals.enqueue(origins, []ethtx.Tx{*tx}, reply, start)
	}
}

// originsOf returns the origins of a client's bundle, and the first nonce of each that has a leg on a chain. Senders
// are costly to recover, so it returns none unless the client has an open send or a queued call.
func (r *rivals) originsOf(
	client *ratelimit.Client, txs []ethtx.Tx, chainID uint64,
) (origins []origin, firstNonces map[origin]uint64) {
	r.mu.Lock()
	hasWaiting := r.waiting[client] > 0
	r.mu.Unlock()
	if !hasWaiting {
		return nil, nil
	}
	firstNonces = map[origin]uint64{}
	for _, tx := range txs {
		if tx.Recover() != nil {
			return nil, nil // The bundle will be refused, so its place does not matter.
		}
		from := origin{client, tx.From}
		origins = append(origins, from)
		if _, hasLeg := firstNonces[from]; !hasLeg && tx.ChainID == chainID {
			firstNonces[from] = tx.Nonce
		}
	}
	return origins, firstNonces
}

// sendsUpTo returns the released channels of each origin's open sends, up to a nonce.
func (r *rivals) sendsUpTo(nonces map[origin]uint64) (channels []chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for from, nonce := range nonces {
		for s := range r.open[from] {
			if s.tx.Nonce <= nonce {
				channels = append(channels, s.released)
			}
		}
	}
	return channels
}

// queuedFor returns the channels that origins have in lastQueued.
func (r *rivals) queuedFor(origins []origin) (channels []chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, from := range origins {
		if channel := r.lastQueued[from]; channel != nil {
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
	earlier, started := r.queuedFor(origins), make(chan struct{})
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
		for _, from := range origins {
			if r.lastQueued[from] == started {
				delete(r.lastQueued, from)
			}
		}
		r.endWait(client, started)
	}()
}
