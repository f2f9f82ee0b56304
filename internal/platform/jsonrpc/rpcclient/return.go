package rpcclient

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const (
	// returnPause is the least time between two questions whether a client's own server works again.
	returnPause = 2 * time.Second
	// maxReturnPause bounds that time, which doubles whenever the client has to leave again within maxReturnPause.
	maxReturnPause = 30 * time.Second
)

// A Return says when a client that has left its own server should ask whether that works again. Clients that go back
// spread out as they began. The zero value is ready, and safe for concurrent use.
type Return struct {
	mu         sync.Mutex
	pause      time.Duration
	dueAt      time.Time // zero until the client is seen to be away
	returnedAt time.Time
}

// IsDue is called while the client is away. It reports true once in each pause, at a random time, so that a crowd does
// not return at once.
func (r *Return) IsDue(now time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	hasJustLeft := r.dueAt.IsZero()
	switch {
	case hasJustLeft && now.Sub(r.returnedAt) < maxReturnPause:
		r.pause = min(2*r.pause, maxReturnPause)
	case hasJustLeft:
		r.pause = returnPause
	case now.Before(r.dueAt):
		return false
	}
	r.dueAt = now.Add(r.pause + rand.N(r.pause))
	return !hasJustLeft
}

// Postpone puts the next question off by one to two maxReturnPause.
func (r *Return) Postpone(now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.pause, r.dueAt = returnPause, now.Add(maxReturnPause+rand.N(maxReturnPause))
}

// Done notes that the client has gone back.
func (r *Return) Done(now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.dueAt, r.returnedAt = time.Time{}, now
}

// IsWorthReturning reports whether a gateway answers in time, has heard from the leader that a chain gets promises, and
// is fit beside the one that the client uses now.
func IsWorthReturning(gateway, current string) bool {
	return isAccepting(gateway) && isFitAgain(gateway, current)
}

func isAccepting(gateway string) bool {
	ctx, cancel := context.WithTimeout(context.Background(), returnPause)
	defer cancel()
	type slot struct{ Accepting bool }
	var slots []slot
	return Direct.Call(ctx, gateway, &slots, "keelhaul_slots") == nil && slices.Contains(slots, slot{true})
}
