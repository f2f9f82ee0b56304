package rpcclient

import (
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// returnPause is the least time between two questions whether a client's first server works again.
	returnPause = 2 * time.Second
	// maxReturnPause bounds that time, which doubles whenever the client has to leave again within maxReturnPause.
	maxReturnPause = 5 * time.Minute
)

// A Return says when a client that has left its first server should ask whether that works again. Clients that go back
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

// Done notes that the client has gone back.
func (r *Return) Done(now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.dueAt, r.returnedAt = time.Time{}, now
}

// ReturnIf makes the pool prefer its first endpoint again once that works. Call it with each use of the pool. It calls
// works now and then, in the background, while another endpoint is preferred.
func (p *Pool) ReturnIf(works func(url string) bool) {
	urls := p.urls()
	if int(p.preferred.Load())%len(urls) == 0 || !p.toFirst.IsDue(time.Now()) {
		return
	}
	go func() {
		if works(urls[0]) {
			p.preferred.Store(0)
			p.toFirst.Done(time.Now())
		}
	}()
}
