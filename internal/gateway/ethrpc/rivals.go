package ethrpc

import (
	"context"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/valyala/fastjson"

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
	// a gap. delayed counts those that have not ended, and lastDelayed has the delayEnded of each client's latest.
	delayed     map[origin]int
	lastDelayed map[*ratelimit.Client]chan struct{}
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
	// delayEnded is closed once this send and all earlier delayed ones of its client have ended, and earlierDelaysEnded
	// leaves this one out. Both are nil unless the send is delayed.
	delayEnded, earlierDelaysEnded chan struct{}
}

// add puts a send at the end of its contest, and sets its turn.
func (r *rivals) add(s *pendingSend) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.newest == nil {
		r.newest, r.lastDelayed = map[contest]*pendingSend{}, map[*ratelimit.Client]chan struct{}{}
		r.delayed = map[origin]int{}
	}
	s.ended = make(chan struct{})
	if before := r.newest[s.contest()]; before != nil {
		s.earlierEnded, s.rivalsEnded = before.ended, before.ended
		if before.tx.Hash == s.tx.Hash {
			s.rivalsEnded = before.rivalsEnded
		}
	}
	r.newest[s.contest()] = s
	if client := ratelimit.Of(s.ctx); s.rivalsEnded != nil || r.delayed[s.origin()] > 0 {
		r.delayed[s.origin()]++
		s.delayEnded, s.earlierDelaysEnded = make(chan struct{}), r.lastDelayed[client]
		r.lastDelayed[client] = s.delayEnded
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
		if r.delayed[s.origin()]--; r.delayed[s.origin()] == 0 {
			delete(r.delayed, s.origin())
		}
		if client := ratelimit.Of(s.ctx); r.lastDelayed[client] == s.delayEnded {
			delete(r.lastDelayed, client)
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

// behindDelayedSends returns a method whose calls do not overtake the delayed sends of their client. Such a
// call waits in its Start, so that the client's later calls stay behind it in turn.
func (e *endpoint) behindDelayedSends(method jsonrpc.Ordered) jsonrpc.Ordered {
	return func(ctx context.Context, params []*fastjson.Value) (jsonrpc.Start, error) {
		deadline := time.Now().Add(e.holdTimeout) // The calls of a batch get here together, and so wait this long in all.
		start, err := method(ctx, params)
		return func(reply jsonrpc.Reply) {
			e.rivals.mu.Lock()
			delayEnded := e.rivals.lastDelayed[ratelimit.Of(ctx)]
			e.rivals.mu.Unlock()
			if delayEnded != nil {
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
}
