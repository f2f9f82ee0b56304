package ratelimit

import (
	"hash/maphash"
	"sync/atomic"
	"time"
)

// origin turns times into monotonic numbers.
var origin = time.Now()

// A bucket is a token bucket in one word: the time at which all that was spent will have been earned.
type bucket struct{ earned atomic.Int64 }

func (b *bucket) spend(now time.Time, units, rate int64) {
	at, cost := int64(now.Sub(origin)), units*int64(time.Second)/rate
	for {
		if old := b.earned.Load(); b.earned.CompareAndSwap(old, max(old, at)+cost) {
			return
		}
	}
}

// debt returns how far spending has run ahead of the rate.
func (b *bucket) debt(now time.Time) time.Duration {
	return time.Duration(b.earned.Load()) - now.Sub(origin)
}

// take spends, unless a whole burst is spent already. So a refusal costs no allowance, and no size is too large.
func (b *bucket) take(now time.Time, units, rate int64) bool {
	if b.debt(now) >= burst {
		return false
	}
	b.spend(now, units, rate)
	return true
}

// A table has a slot for every key, so it needs no lock and nobody can make it grow. Keys whose hashes collide
// share a slot; the seed is secret, so nobody can choose whose.
type table[K comparable, V any] struct {
	seed  maphash.Seed
	slots []V
}

func newTable[K comparable, V any](slots int) table[K, V] {
	return table[K, V]{maphash.MakeSeed(), make([]V, slots)}
}

func (t table[K, V]) slot(key K) *V {
	return &t.slots[maphash.Comparable(t.seed, key)%uint64(len(t.slots))]
}

// A gauge counts something that is taken and given back.
type gauge struct{ atomic.Int64 }
