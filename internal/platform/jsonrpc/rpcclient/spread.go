package rpcclient

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// Clients that have the same list of gateways must not all choose alike. So each has an order of its own in which it fails over,
// draws the gateway at which it settles, and makes every move that nothing forces at a random time. A move only changes where the
// next call goes, and sends nothing again. The SDK has the same rules. See journal/spreading-clients.md.

// firstOccasion is the least time before a client makes a move that nothing forces.
const firstOccasion = 500 * time.Millisecond

// Occasions spaces out the moves that nothing forces. Its pause doubles with each occasion, so that a crowd comes to rest even if no
// move helps. The zero value is ready, and safe for concurrent use.
type Occasions struct {
	mu    sync.Mutex
	pause time.Duration
	dueAt time.Time
}

// IsDue is called whenever there is a reason to move. It reports true once in each pause, at a random time.
func (o *Occasions) IsDue(now time.Time) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if now.Before(o.dueAt) {
		return false
	}
	isFirst := o.dueAt.IsZero()
	if o.pause = min(2*o.pause, maxReturnPause); now.Sub(o.dueAt) > maxReturnPause {
		o.pause = firstOccasion
	}
	o.dueAt = now.Add(o.pause + rand.N(o.pause))
	return !isFirst
}

// NewGatewayPool returns a client's pool. urls must now return the gateways that its user gave, and may later add others behind them.
func NewGatewayPool(urls func() []string) *Pool {
	p := NewPool(urls)
	p.given = len(urls())
	p.drawn.Store(rand.Int32N(int32(p.given)))
	return p
}

// Fork returns a pool that begins at the endpoint which p prefers now, and then goes its own way.
func (p *Pool) Fork() *Pool {
	fork := NewPool(p.urls)
	fork.given, fork.seed = p.given, p.seed
	fork.preferred.Store(p.preferred.Load())
	return fork
}

// ordered returns the endpoints in this pool's own order: the first, then the other given ones, and then the rest.
func (p *Pool) ordered() []string {
	urls := slices.Clone(p.urls())
	if len(urls) > 2 {
		random := rand.New(rand.NewPCG(p.seed, 0))
		for _, peers := range [][]string{urls[1:p.given], urls[p.given:]} {
			random.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
		}
	}
	return urls
}

// MoveIfDue lets a pool of gateways settle at the one that it has drawn, and go back there after a failure. Call it with each use of
// the pool. It asks now and then, in the background, while the pool is elsewhere.
func (p *Pool) MoveIfDue() {
	preferred, home, drawn := p.preferred.Load(), p.home.Load(), p.drawn.Load()
	if preferred == home && home == drawn {
		return
	}
	urls := p.ordered()
	at := func(index int32) string { return urls[int(index)%len(urls)] }
	isAway := at(preferred) != at(home)
	if isAway && p.toHome.IsDue(time.Now()) {
		go func() {
			if IsWorthReturning(at(home), at(preferred)) && p.preferred.CompareAndSwap(preferred, home) {
				p.toHome.Done(time.Now())
			}
		}()
	}
	if !p.toOthers.IsDue(time.Now()) {
		return
	}
	go func() {
		if home != drawn && compare(at(drawn), at(home)) >= asQuick {
			p.settle(preferred, drawn)
			return
		}
		// A failure may have taken the pool to a distant gateway, although it was given a nearer one.
		other := rand.Int32N(int32(p.given))
		if isAway && other != home && other != preferred && compare(at(other), at(preferred)) == quicker {
			p.preferred.CompareAndSwap(preferred, other)
		}
	}()
}

// LeaveIfOverloaded is told that a gateway has answered overloaded. If that goes on, the pool tries another. It stays there unless
// that is slower, since the gateway that it has left would look well as soon as enough clients had gone. At one that its user has not
// given, it stays for up to a minute.
func (p *Pool) LeaveIfOverloaded(gateway string) {
	urls, preferred := p.ordered(), p.preferred.Load()
	if len(urls) < 2 || urls[int(preferred)%len(urls)] != gateway || !p.fromOverload.IsDue(time.Now()) {
		return
	}
	other := (preferred + 1 + rand.Int32N(int32(len(urls)-1))) % int32(len(urls))
	go func() {
		switch comparison := compare(urls[other], gateway); {
		case comparison == slower:
			p.preferred.CompareAndSwap(preferred, other)
		case comparison == unusable:
		case int(other) < p.given:
			p.settle(preferred, other)
		default:
			p.toHome.Postpone(time.Now())
			p.preferred.CompareAndSwap(preferred, other)
		}
	}()
}

// settle makes a gateway the pool's home, unless the pool has moved meanwhile.
func (p *Pool) settle(from, to int32) {
	if p.preferred.CompareAndSwap(from, to) {
		p.home.Store(to)
		p.drawn.Store(to)
	}
}

// A comparison says how a gateway compares with the one that a client uses.
type comparison int

const (
	// unusable means that the gateway takes no requests, or that one of the two does not say where its leader is.
	unusable comparison = iota
	slower
	asQuick
	quicker
)

func compare(gateway, current string) comparison {
	if !isAccepting(gateway) {
		return unusable
	}
	ctx, cancel := context.WithTimeout(context.Background(), maxCheck)
	defer cancel()
	way, ok := probeTwice(ctx, gateway)
	if !ok {
		return unusable
	}
	switch own, ok := probeTwice(ctx, current); {
	case !ok:
		return unusable
	case way.isSlowerThan(own):
		return slower
	case own.isSlowerThan(way):
		return quicker
	}
	return asQuick
}
