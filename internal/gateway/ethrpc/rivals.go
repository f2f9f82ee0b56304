package ethrpc

import (
	"context"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

// rivals orders the sends of one WebSocket or one batch that compete for a nonce. A send may make several requests, as
// when it waits for a gap or a credit, and a later send must not take the nonce between two of them.
type rivals struct {
	mu sync.Mutex
	// newest has the latest send for each contest, while that send has not ended.
	newest map[contest]*pendingSend
	// A send is delayed if it waits for a rival, or follows a delayed send of its sender, behind which it may be held for
	// a gap. delayed counts each client's that have not ended, and lastDelayed has the delayEnded of each origin's latest.
	delayed     map[*ratelimit.Client]int
	lastDelayed map[origin]chan struct{}
}

// A contest is what rivals have in common.
type contest struct {
	origin
	nonce uint64
}

// An origin is one sender on one WebSocket or in one batch.
type origin struct {
	client *ratelimit.Client
	sender common.Address
}

func (s *pendingSend) origin() origin   { return origin{ratelimit.Of(s.ctx), s.tx.From} }
func (s *pendingSend) contest() contest { return contest{s.origin(), s.tx.Nonce} }

// A turn is a send's place in its contest. Each channel is closed when certain sends have all ended, and is nil if
// there are no such sends.
type turn struct {
	// earlierEnded is for the sends before this one, and ended includes this one.
	earlierEnded, ended chan struct{}
	// rivalsEnded leaves out the copies of the same transaction right before this send, which it need not wait for.
	rivalsEnded chan struct{}
	// delayEnded is closed once this send and all earlier delayed ones of its origin have ended, and earlierDelaysEnded
	// leaves this one out. Both are nil unless the send is delayed.
	delayEnded, earlierDelaysEnded chan struct{}
}

// add puts a send at the end of its contest, and sets its turn.
func (r *rivals) add(s *pendingSend) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.newest == nil {
		r.newest, r.lastDelayed = map[contest]*pendingSend{}, map[origin]chan struct{}{}
		r.delayed = map[*ratelimit.Client]int{}
	}
	s.ended = make(chan struct{})
	if before := r.newest[s.contest()]; before != nil {
		s.earlierEnded, s.rivalsEnded = before.ended, before.ended
		if before.tx.Hash == s.tx.Hash {
			s.rivalsEnded = before.rivalsEnded
		}
	}
	r.newest[s.contest()] = s
	if from := s.origin(); s.rivalsEnded != nil || r.lastDelayed[from] != nil {
		r.delayed[from.client]++
		s.delayEnded, s.earlierDelaysEnded = make(chan struct{}), r.lastDelayed[from]
		r.lastDelayed[from] = s.delayEnded
	}
}

// remove ends a send's part in its contest. It does not wait.
func (r *rivals) remove(s *pendingSend) {
	r.after(s.earlierEnded, func() {
		if r.newest[s.contest()] == s {
			delete(r.newest, s.contest())
		}
		close(s.ended)
	})
	if s.delayEnded == nil {
		return
	}
	r.after(s.earlierDelaysEnded, func() {
		from := s.origin()
		if r.delayed[from.client]--; r.delayed[from.client] == 0 {
			delete(r.delayed, from.client)
		}
		if r.lastDelayed[from] == s.delayEnded {
			delete(r.lastDelayed, from)
		}
		close(s.delayEnded)
	})
}

// after calls change with the lock held, as soon as earlier is nil or closed. It does not wait.
func (r *rivals) after(earlier chan struct{}, change func()) {
	locked := func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		change()
	}
	if earlier == nil {
		locked()
		return
	}
	go func() {
		<-earlier
		locked()
	}()
}

// forwardAfterRivals waits for rivalsEnded and forwards the send, unless its time is up first. It reports whether it did.
func (s *pendingSend) forwardAfterRivals() bool {
	ctx, cancel := context.WithDeadline(s.ctx, s.started.Add(s.holdTimeout))
	defer cancel()
	select {
	case <-s.rivalsEnded:
	case <-ctx.Done():
	}
	if ctx.Err() != nil {
		return false
	}
	s.forward()
	return true
}

// delaysOf returns the channels that are closed once the client's delayed sends from the senders of txs have ended.
// Senders are costly to recover, so that is done only if the client has a delayed send.
func (r *rivals) delaysOf(client *ratelimit.Client, txs []ethtx.Tx) (delays []chan struct{}) {
	r.mu.Lock()
	hasDelayed := r.delayed[client] > 0
	r.mu.Unlock()
	if !hasDelayed {
		return nil
	}
	for _, tx := range txs {
		if tx.Recover() != nil {
			return nil // The bundle will be refused, so its place does not matter.
		}
		r.mu.Lock()
		if delayEnded := r.lastDelayed[origin{client, tx.From}]; delayEnded != nil {
			delays = append(delays, delayEnded)
		}
		r.mu.Unlock()
	}
	return delays
}

// sendBundle is eth_sendBundle. A bundle does not overtake the delayed sends of its senders. It waits in its Start, so
// that the client's later calls stay behind it in turn.
func (e *endpoint) sendBundle(ctx context.Context, params []*fastjson.Value) (jsonrpc.Start, error) {
	deadline := time.Now().Add(e.holdTimeout) // The calls of a batch get here together, and so wait this long in all.
	txs, start, err := e.backend.PrepareBundle(ctx, params)
	return func(reply jsonrpc.Reply) {
		for _, delayEnded := range e.rivals.delaysOf(ratelimit.Of(ctx), txs) {
			select {
			case <-delayEnded:
			case <-time.After(time.Until(deadline)):
				reply(nil, refusal.Unavailable.Because("an earlier transaction still waits for its nonce"))
				return
			}
		}
		start(reply)
	}, err
}
