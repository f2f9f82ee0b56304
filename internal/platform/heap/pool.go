package heap

import (
	"math/bits"
	"sync"
)

// pooledSizes makes 512 KiB the largest size that a SizedPool keeps. That holds the largest transaction as hex.
const pooledSizes = 20

// A SizedPool is a sync.Pool for values that hold memory of very different sizes. It keeps them apart by powers of two, so a large
// value is reused, and yet nobody gets twice as much as was asked for.
type SizedPool[T any] struct{ bySize [pooledSizes]sync.Pool }

// Get returns a value that holds at least that many bytes. If the pool has none, create must make one of the size that it is given.
func (p *SizedPool[T]) Get(bytes int, create func(size int) *T) *T {
	power := bits.Len(uint(max(bytes, 1) - 1))
	if power < pooledSizes {
		if value, isKept := p.bySize[power].Get().(*T); isKept {
			return value
		}
	}
	return create(1 << power)
}

// Put offers a value of that size for reuse. It drops one that is too large, or whose size Get would not have chosen.
func (p *SizedPool[T]) Put(value *T, size int) {
	if power := bits.TrailingZeros(uint(size)); power < pooledSizes && size == 1<<power {
		p.bySize[power].Put(value)
	}
}
