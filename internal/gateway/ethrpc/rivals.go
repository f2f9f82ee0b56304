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
}

// A contest is what rivals have in common.
type contest struct {
	client *ratelimit.Client
	sender common.Address
	nonce  uint64
}

func (s *pendingSend) contest() contest { return contest{ratelimit.Of(s.ctx), s.tx.From, s.tx.Nonce} }

// A turn is a send's place in its contest. Each channel is closed when certain sends have all ended, and is nil if
// there are no such sends.
type turn struct {
	// earlierEnded is for the sends before this one, and ended includes this one.
	earlierEnded, ended chan struct{}
	// rivalsEnded leaves out the copies of the same transaction right before this send, which it need not wait for.
	rivalsEnded chan struct{}
}

// add puts a send at the end of its contest, and sets its turn.
func (r *rivals) add(s *pendingSend) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.newest == nil {
		r.newest = map[contest]*pendingSend{}
	}
	s.ended = make(chan struct{})
	if before := r.newest[s.contest()]; before != nil {
		s.earlierEnded, s.rivalsEnded = before.ended, before.ended
		if before.tx.Hash == s.tx.Hash {
			s.rivalsEnded = before.rivalsEnded
		}
	}
	r.newest[s.contest()] = s
}

// remove ends a send's part in its contest. It does not wait.
func (r *rivals) remove(s *pendingSend) {
	end := func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.newest[s.contest()] == s {
			delete(r.newest, s.contest())
		}
		close(s.ended)
	}
	if s.earlierEnded == nil {
		end()
		return
	}
	go func() {
		<-s.earlierEnded
		end()
	}()
}

// awaitRivals waits for rivalsEnded, and reports whether the send may still be forwarded.
func (s *pendingSend) awaitRivals() bool {
	ctx, cancel := context.WithDeadline(s.ctx, s.started.Add(s.holdTimeout))
	defer cancel()
	select {
	case <-s.rivalsEnded:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
