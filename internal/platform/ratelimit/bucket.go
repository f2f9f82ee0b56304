package ratelimit

import (
	"hash/maphash"
	"sync/atomic"
	"time"
)

// clockOrigin is the moment from which buckets count time, on the monotonic clock.
var clockOrigin = time.Now()

// A bucket is a token bucket in one atomic word. The word is the time, in nanoseconds since clockOrigin, at which the
// rate will have paid for everything spent so far. The zero value is a full bucket.
type bucket struct{ paidUntil atomic.Int64 }

// spend charges units at a rate in units a second, however deep in debt the bucket is.
func (b *bucket) spend(now time.Time, units, rate int64) {
	at := int64(now.Sub(clockOrigin))
	cost := units * int64(time.Second) / rate
	for {
		old := b.paidUntil.Load()
		if b.paidUntil.CompareAndSwap(old, max(old, at)+cost) {
			return
		}
	}
}

// debt returns how far spending has run ahead of the rate. A negative debt is the time for which the bucket has been
// full.
func (b *bucket) debt(now time.Time) time.Duration {
	return time.Duration(b.paidUntil.Load()) - now.Sub(clockOrigin)
}

// take spends units and reports true, unless the debt has reached a whole burst. So a refused message costs no
// allowance, and no message is too large ever to pass.
func (b *bucket) take(now time.Time, units, rate int64) bool {
	if b.debt(now) >= burst {
		return false
	}
	b.spend(now, units, rate)
	return true
}

// A table maps every key to one of a fixed number of slots, so it needs no lock and no client can make it grow. Keys
// whose hashes collide share a slot. The seed is secret, so a client cannot choose whose slot it shares.
//
// Most ports see few clients, so each page of slots is allocated at its first use.
type table[K comparable, V any] struct {
	seed  maphash.Seed
	pages []atomic.Pointer[[pageSlots]V]
}

const pageSlots = 64

// newTable returns a table with that many slots, which must be a multiple of pageSlots.
func newTable[K comparable, V any](slots int) table[K, V] {
	return table[K, V]{maphash.MakeSeed(), make([]atomic.Pointer[[pageSlots]V], slots/pageSlots)}
}

func (t table[K, V]) slot(key K) *V {
	hash := maphash.Comparable(t.seed, key)
	page := &t.pages[hash/pageSlots%uint64(len(t.pages))]
	if page.Load() == nil {
		page.CompareAndSwap(nil, new([pageSlots]V))
	}
	return &page.Load()[hash%pageSlots]
}

// A gauge counts something that is taken and given back.
type gauge struct{ atomic.Int64 }
