package ratelimit

import (
	"sync"
	"time"
)

const (
	// sampleSize is how many holdings are compared to find one to evict. The choice need not be exact, and making room
	// must stay cheap.
	sampleSize = 128
	// gracePeriod is how long a holding counts as new, and is less likely to be evicted. An honest message or call
	// seldom needs longer.
	gracePeriod = time.Second
	// neverEvicted is the eviction score of a holding that must stay. If all have it, the pool refuses the taker.
	neverEvicted = -1.0
)

// A pool is a resource of which a node has a fixed amount, such as memory or connections.
//
// A full pool does not refuse the latest client. It evicts a holding of the principal that has the most, so a principal
// that holds much of the pool cannot keep out a principal that asks for less. A pool of connections instead compares the
// holdings of all principals, by a score that grows with what each principal has.
type pool struct {
	capacity int64
	// principalCapacity is the most that one principal may hold.
	principalCapacity int64
	// evictionScore ranks holdings. The holding with the greatest score is evicted first.
	evictionScore func(h *holding, now time.Time) float64
	// prepareEviction, unless it is nil, is called with the lock held. If it reports false, the taker is refused instead.
	prepareEviction func(victim *conn) bool
	// mayEvict, unless it is nil, limits the victims of a taker. It is called with the lock held.
	mayEvict func(taker, victim *holding, now time.Time) bool

	mu   sync.Mutex
	used int64
	// shares has an entry for each principal that holds anything.
	shares map[*principal]*share
	// all has every holding, in a pool that evicts by score alone. It is nil in any other pool.
	all holdingSet
	// lastSerial is the latest holding's serial number.
	lastSerial uint64
	// evictions and lastEviction are as in Usage.
	evictions    int64
	lastEviction time.Time
}

// A holdingSet is keyed by serial numbers and not by addresses, so that a simulation draws the same sample in every run.
type holdingSet map[uint64]*holding

// A share is all that one principal has of a pool.
type share struct {
	used     int64
	holdings holdingSet
}

// A holding is what one connection, or one client on it, has of a pool.
type holding struct {
	pool      *pool
	principal *principal
	// An eviction closes conn. A holding of relays has cancel instead.
	conn   *conn
	cancel func()

	// The pool's lock guards these fields.
	amount int64
	// since is when the amount last rose from zero, and serial is the number that the holding got then.
	since  time.Time
	serial uint64
	// closed is set once the holding has been evicted or has ended. It can then take no more.
	closed bool
	// ended is created by an eviction and closed by end, so that the evicting client can wait for the resource.
	ended chan struct{}
}

func newPool(capacity, principalCapacity int64, evictionScore func(*holding, time.Time) float64) *pool {
	return &pool{
		capacity:          capacity,
		principalCapacity: min(principalCapacity, capacity),
		evictionScore:     evictionScore,
		shares:            map[*principal]*share{},
	}
}

// newConnectionPool returns a pool that evicts by score alone.
func newConnectionPool(capacity, principalCapacity int64, evictionScore func(*holding, time.Time) float64) *pool {
	p := newPool(capacity, principalCapacity, evictionScore)
	p.all = holdingSet{}
	return p
}

// sizeWeightedByAge is an eviction score that puts the largest holding first. A holding in its grace period counts only
// in proportion to its age.
func sizeWeightedByAge(h *holding, now time.Time) float64 {
	return float64(h.amount) * min(now.Sub(h.since), gracePeriod).Seconds()
}

// take adds amount to the holding, and returns the holdings that were evicted to make room. The caller must end their
// connections or relays, even if take fails. It fails if the holding is closed, would by itself exceed the principal's capacity,
// or is the next to be evicted.
func (h *holding) take(amount int64) (evicted []*holding, ok bool) {
	p := h.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	if h.closed || h.amount+amount > p.principalCapacity {
		return nil, false
	}
	h.add(amount)
	for own := p.shares[h.principal]; own.used > p.principalCapacity || p.used > p.capacity; {
		candidates := own.holdings
		if own.used <= p.principalCapacity {
			candidates = p.candidatesWhenFull(own)
			p.evictions++
			p.lastEviction = time.Now()
		}
		victim := p.chooseVictim(candidates, h)
		if victim == h || (p.prepareEviction != nil && !p.prepareEviction(victim.conn)) {
			h.add(-amount)
			return evicted, false
		}
		victim.add(-victim.amount)
		victim.closed = true
		victim.ended = make(chan struct{})
		evicted = append(evicted, victim)
	}
	return evicted, true
}

// hasRoomFor reports whether the holding could take amount without an eviction.
func (h *holding) hasRoomFor(amount int64) bool {
	p := h.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	left := p.principalCapacity
	if own := p.shares[h.principal]; own != nil {
		left -= own.used
	}
	return amount <= min(left, p.capacity-p.used)
}

// candidatesWhenFull returns the holdings of which one must go when the pool is over its capacity.
func (p *pool) candidatesWhenFull(taker *share) holdingSet {
	if p.all != nil {
		return p.all
	}
	largest := taker
	for _, s := range p.shares {
		if s.used >= largest.used && s != taker {
			largest = s
		}
	}
	return largest.holdings
}

// chooseVictim returns the candidate with the greatest eviction score in a sample of them. A taker in its grace
// period is the last choice, so that a large message gets past many small holdings at its own address.
func (p *pool) chooseVictim(candidates holdingSet, taker *holding) *holding {
	now := time.Now()
	victim, greatest := taker, neverEvicted
	sampled := 0
	for _, h := range candidates { // Iteration over a map starts at a random place, which makes this a sample.
		spared := h == taker && now.Sub(h.since) < gracePeriod || p.mayEvict != nil && !p.mayEvict(taker, h, now)
		if score := p.evictionScore(h, now); score > greatest && !spared {
			victim, greatest = h, score
		}
		sampled++
		if sampled == sampleSize {
			break
		}
	}
	return victim
}

// release returns a part of the holding to the pool.
func (h *holding) release(amount int64) {
	h.pool.mu.Lock()
	defer h.pool.mu.Unlock()
	h.add(-min(amount, h.amount))
}

// end returns the whole holding to the pool, and closes the holding. It may be called more than once.
func (h *holding) end() {
	h.pool.mu.Lock()
	defer h.pool.mu.Unlock()
	h.add(-h.amount)
	h.closed = true
	if h.ended != nil {
		select {
		case <-h.ended:
		default:
			close(h.ended)
		}
	}
}

// add changes the amounts of the holding, its share and its pool together. The caller holds the pool's lock.
func (h *holding) add(amount int64) {
	if amount == 0 {
		return
	}
	p := h.pool
	s := p.shares[h.principal]
	if s == nil {
		s = &share{holdings: holdingSet{}}
		p.shares[h.principal] = s
	}
	if h.amount == 0 {
		p.lastSerial++
		h.serial, h.since = p.lastSerial, time.Now()
		s.holdings[h.serial] = h
		if p.all != nil {
			p.all[h.serial] = h
		}
	}
	h.amount += amount
	s.used += amount
	p.used += amount
	if h.amount == 0 {
		delete(s.holdings, h.serial)
		delete(p.all, h.serial)
	}
	if s.used == 0 {
		delete(p.shares, h.principal)
	}
}
