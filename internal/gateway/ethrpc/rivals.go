package ethrpc

import (
	"context"
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

// rivals orders the sends of one WebSocket or one batch that compete for a nonce. A send may make several requests, as
// when it waits for a gap or a credit, and a later send must not take the nonce between two of them.
type rivals struct {
	mu sync.Mutex
	// newest has the latest send for each contest, while that send has not ended.
	newest map[contest]*pendingSend
	// A send is delayed if it waits for a rival, or follows a delayed send of its sender, behind which it may be held for
	// a gap. lastDelayed has the delayEnded of each origin's latest, while that has not ended.
	lastDelayed map[origin]chan struct{}
	// A call is queued if it is a bundle behind a delayed send of one of its senders, or follows a queued call of one.
	// lastQueued has a channel for each origin's latest, which is closed when that call has started.
	lastQueued map[origin]chan struct{}
	// waiting counts each client's delayed sends and queued calls.
	waiting map[*ratelimit.Client]int
}

func newRivals() *rivals {
	return &rivals{
		newest:      map[contest]*pendingSend{},
		lastDelayed: map[origin]chan struct{}{},
		lastQueued:  map[origin]chan struct{}{},
		waiting:     map[*ratelimit.Client]int{},
	}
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
	s.ended = make(chan struct{})
	if before := r.newest[s.contest()]; before != nil {
		s.earlierEnded, s.rivalsEnded = before.ended, before.ended
		if before.tx.Hash == s.tx.Hash {
			s.rivalsEnded = before.rivalsEnded
		}
	}
	r.newest[s.contest()] = s
	if from := s.origin(); s.rivalsEnded != nil || r.lastDelayed[from] != nil {
		r.waiting[from.client]++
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
		r.endWait(r.lastDelayed, s.delayEnded, s.origin())
	})
}

// endWait undoes the entries that a delayed send or a queued call has for one client's origins, and closes its channel.
// The caller holds the lock.
func (r *rivals) endWait(last map[origin]chan struct{}, ended chan struct{}, origins ...origin) {
	client := origins[0].client
	if r.waiting[client]--; r.waiting[client] == 0 {
		delete(r.waiting, client)
	}
	for _, from := range origins {
		if last[from] == ended {
			delete(last, from)
		}
	}
	close(ended)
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
