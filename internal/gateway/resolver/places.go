package resolver

import (
	"context"
	"sync"

	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

// sharedPlaces counts the places that clients hold for waiting requests. A client must leave as many places free as it
// holds, so it gets at most half, and leaves room for every lighter client.
type sharedPlaces struct {
	size int

	mu    sync.Mutex
	taken int
	// byPrincipal has the number of places of each principal that holds any.
	byPrincipal map[any]int
}

// take gives the client of ctx a place until release is called, unless the client has its share.
func (p *sharedPlaces) take(ctx context.Context) (release func(), ok bool) {
	principal := ratelimit.Of(ctx).Principal()
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.byPrincipal[principal] >= p.size-p.taken {
		return nil, false
	}
	if p.byPrincipal == nil {
		p.byPrincipal = map[any]int{}
	}
	p.taken++
	p.byPrincipal[principal]++
	endWait := ratelimit.Of(ctx).BeginLongWait(sourceTimeout) // Its reads may each be too short to count as one.
	return func() {
		endWait()
		p.mu.Lock()
		defer p.mu.Unlock()
		p.taken--
		if p.byPrincipal[principal]--; p.byPrincipal[principal] == 0 {
			delete(p.byPrincipal, principal)
		}
	}, true
}

func (p *sharedPlaces) count() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.taken
}
