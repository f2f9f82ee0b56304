package ratelimit

import (
	"sync"
	"time"
)

const (
	// sampleSize is how many of an account's holdings are compared to find one to evict. The choice is among one
	// account's holdings, so it need not be exact, and making room must stay cheap.
	sampleSize = 128
	// youth is how long a holding counts as new. An honest message or call seldom needs longer.
	youth = time.Second
)

// A pool is something of which a node has a fixed amount, such as memory or connections.
//
// A full pool does not refuse whoever comes last. It evicts a holding of the account that has the most, so holding a
// part of the pool keeps nobody out who asks for less.
type pool struct {
	capacity        int64
	accountCapacity int64
	// burden ranks the holdings of one account. The greatest is evicted first.
	burden func(h *holding, now time.Time) float64

	mu     sync.Mutex
	used   int64
	shares map[*account]*share
}

// A share is all that one account has of a pool.
type share struct {
	used     int64
	holdings map[*holding]struct{}
}

// A holding is what one connection, or one client on it, has of a pool.
type holding struct {
	pool    *pool
	account *account
	conn    *conn

	// The pool's lock guards these fields.
	amount int64
	since  time.Time     // when the amount last rose from zero
	over   bool          // the holding was evicted or has ended, and can take no more
	ended  chan struct{} // made by an eviction, and closed by end
}

func newPool(capacity, accountCapacity int64, burden func(*holding, time.Time) float64) *pool {
	return &pool{capacity: capacity, accountCapacity: min(accountCapacity, capacity), burden: burden, shares: map[*account]*share{}}
}

// sizeOnceGrown is a burden by which the largest holding goes first, except that a young one counts only in part.
func sizeOnceGrown(h *holding, now time.Time) float64 {
	return float64(h.amount) * min(now.Sub(h.since), youth).Seconds()
}

// silenceOrDebt is a connection's burden: how long it has sent nothing, or how far it has run ahead of its rate.
func silenceOrDebt(h *holding, now time.Time) float64 {
	return h.conn.pace.debt(now).Abs().Seconds()
}

// take adds to the holding, and returns the holdings that were evicted to make room. The caller must close their
// connections, even if take fails. It fails if the holding is itself the next to be evicted.
func (h *holding) take(amount int64) (evicted []*holding, ok bool) {
	p := h.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	if h.over || h.amount+amount > p.accountCapacity {
		return nil, false
	}
	h.add(amount)
	for crowded := p.crowded(h.account); crowded != nil; crowded = p.crowded(h.account) {
		victim := p.worst(crowded, h)
		if victim == h {
			h.add(-amount)
			return evicted, false
		}
		victim.add(-victim.amount)
		victim.over = true
		victim.ended = make(chan struct{})
		evicted = append(evicted, victim)
	}
	return evicted, true
}

// crowded returns the share that must shrink now that the account has taken more, or nil if there is room.
func (p *pool) crowded(taker *account) *share {
	largest := p.shares[taker]
	if largest.used > p.accountCapacity {
		return largest
	}
	if p.used <= p.capacity {
		return nil
	}
	for _, s := range p.shares {
		if s.used >= largest.used && s != p.shares[taker] {
			largest = s
		}
	}
	return largest
}

// worst returns the holding of a share that has the greatest burden. A young taker is the last choice, so
// that a large message gets past many small holdings at its own address.
func (p *pool) worst(s *share, taker *holding) *holding {
	now := time.Now()
	worst, greatest := taker, -1.0
	sampled := 0
	for h := range s.holdings { // A map is read from a random place.
		spared := h == taker && now.Sub(h.since) < youth
		if burden := p.burden(h, now); burden > greatest && !spared {
			worst, greatest = h, burden
		}
		sampled++
		if sampled == sampleSize {
			break
		}
	}
	return worst
}

// give returns a part of what take took.
func (h *holding) give(amount int64) {
	h.pool.mu.Lock()
	defer h.pool.mu.Unlock()
	h.add(-min(amount, h.amount))
}

// end returns all that the holding has, for good.
func (h *holding) end() {
	h.pool.mu.Lock()
	defer h.pool.mu.Unlock()
	h.add(-h.amount)
	h.over = true
	if h.ended != nil {
		select {
		case <-h.ended:
		default:
			close(h.ended)
		}
	}
}

// add changes the holding, its share and its pool together. The caller has the pool's lock.
func (h *holding) add(amount int64) {
	if amount == 0 {
		return
	}
	p := h.pool
	s := p.shares[h.account]
	if s == nil {
		s = &share{holdings: map[*holding]struct{}{}}
		p.shares[h.account] = s
	}
	if h.amount == 0 {
		h.since = time.Now()
		s.holdings[h] = struct{}{}
	}
	h.amount += amount
	s.used += amount
	p.used += amount
	if h.amount == 0 {
		delete(s.holdings, h)
	}
	if s.used == 0 {
		delete(p.shares, h.account)
	}
}
