package ethrpc

import (
	"sync"

	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

// sharedPlaces counts the places that clients hold for waiting transactions. A client must leave as many places free as
// it holds, so it gets at most half, and leaves room for every lighter client.
type sharedPlaces struct {
	mu    sync.Mutex
	taken int
	// byPrincipal has the number of places of each principal that holds any.
	byPrincipal map[any]int
}

// take gives a client one of size places, unless the client has its share.
func (p *sharedPlaces) take(client *ratelimit.Client, size int) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.byPrincipal[client.Principal()] >= size-p.taken {
		return false
	}
	if p.byPrincipal == nil {
		p.byPrincipal = map[any]int{}
	}
	p.taken++
	p.byPrincipal[client.Principal()]++
	return true
}

// release undoes take.
func (p *sharedPlaces) release(client *ratelimit.Client) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.taken--
	principal := client.Principal()
	if p.byPrincipal[principal]--; p.byPrincipal[principal] == 0 {
		delete(p.byPrincipal, principal)
	}
}
