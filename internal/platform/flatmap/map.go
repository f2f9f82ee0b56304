// Package flatmap is for tables that are far larger than the processor's caches. A lookup there is mostly a wait for
// memory, and Go's own map waits three or four times, one after the other. A Map waits once, and a caller that knows
// its keys a little ahead can have all those waits at the same time. See journal/book.md.
package flatmap

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"math/rand/v2"
	"unsafe"
)

// LineBytes is the size of a line of the processor's cache.
const LineBytes = 64

// A Key is an address, or half of a hash.
type Key interface{ ~[16]byte | ~[20]byte }

var secret = [4]uint64{rand.Uint64(), rand.Uint64(), rand.Uint64(), rand.Uint64()}

// Hash is keyed afresh in each process, since users can choose their keys. It folds products, as Go's map does
// without AES, and costs a third of a call to maphash.
func Hash[K Key](key *K) uint64 {
	b := unsafe.Slice((*byte)(unsafe.Pointer(key)), unsafe.Sizeof(*key))
	high, low := bits.Mul64(binary.LittleEndian.Uint64(b)^secret[0], binary.LittleEndian.Uint64(b[8:])^secret[1])
	high, low = bits.Mul64(high^low^secret[2], uint64(binary.LittleEndian.Uint32(b[len(b)-4:]))^secret[3])
	return high ^ low
}

// shardCount parts of a Map grow one at a time, so that none holds up its caller for long. With many more, the list of
// them would itself fall out of the caches.
const shardCount = 64

// A Map is a hash table with open addressing. The zero value is empty. It never shrinks. Even its reads are for one goroutine.
type Map[K Key, V any] struct {
	shards *[shardCount]shard[K, V]
	clears uint32 // how often Clear has been called
}

type shard[K Key, V any] struct {
	slots  []slot[K, V] // a power of two, never all used
	used   int32
	clears uint32 // how many of the Map's it has carried out
}

type slot[K Key, V any] struct {
	tag   uint32 // part of the key's hash; 0 if the slot is free
	key   K
	value V
}

func (m *Map[K, V]) locate(key *K) (s *shard[K, V], tag uint32) {
	if m.shards == nil {
		m.shards = new([shardCount]shard[K, V])
	}
	hash := Hash(key)
	return m.shard(hash % shardCount), uint32(hash>>32) | 1<<31
}

// shard returns a shard, which it empties first if a Clear has not reached it yet.
func (m *Map[K, V]) shard(i uint64) *shard[K, V] {
	s := &m.shards[i]
	if s.clears != m.clears {
		clear(s.slots)
		s.used, s.clears = 0, m.clears
	}
	return s
}

// find returns the slot of key, or the free one where it belongs. The shard must have slots.
func (s *shard[K, V]) find(tag uint32, key *K) uint32 {
	mask := uint32(len(s.slots) - 1)
	for i := tag & mask; ; i = (i + 1) & mask {
		if at := &s.slots[i]; at.tag == 0 || at.tag == tag && at.key == *key {
			return i
		}
	}
}

// Prefetch starts to bring the place of key into the processor's cache.
func (m *Map[K, V]) Prefetch(key *K) {
	if s, tag := m.locate(key); len(s.slots) > 0 {
		Prefetch(unsafe.Pointer(&s.slots[tag&uint32(len(s.slots)-1)]), LineBytes+1) // A search goes on to the next slot.
	}
}

// Get returns the value of key, or the zero value and false.
func (m *Map[K, V]) Get(key *K) (value V, found bool) {
	if s, tag := m.locate(key); s.used > 0 {
		at := &s.slots[s.find(tag, key)]
		return at.value, at.tag != 0
	}
	return value, false
}

// Open returns the place of key's value, which starts as zero. It is good until the next Open or Delete.
func (m *Map[K, V]) Open(key *K) *V {
	s, tag := m.locate(key)
	if 8*int(s.used) >= 5*len(s.slots) {
		s.grow()
	}
	at := &s.slots[s.find(tag, key)]
	if at.tag == 0 {
		at.tag, at.key = tag, *key
		s.used++
	}
	return &at.value
}

func (s *shard[K, V]) grow() {
	old := s.slots
	s.slots = make([]slot[K, V], max(4, 2*len(old)))
	for i := range old {
		if at := &old[i]; at.tag != 0 {
			s.slots[s.find(at.tag, &at.key)] = *at
		}
	}
}

// Delete removes key, if it is there.
func (m *Map[K, V]) Delete(key *K) {
	s, tag := m.locate(key)
	if s.used == 0 {
		return
	}
	hole, mask := s.find(tag, key), uint32(len(s.slots)-1)
	if s.slots[hole].tag == 0 {
		return
	}
	// A search ends at a free slot, so whatever had to pass over this one moves back into it.
	for i := (hole + 1) & mask; s.slots[i].tag != 0; i = (i + 1) & mask {
		if (i-s.slots[i].tag)&mask >= (i-hole)&mask {
			s.slots[hole], hole = s.slots[i], i
		}
	}
	s.slots[hole] = slot[K, V]{}
	s.used--
}

// Clear removes everything, and keeps the room. It takes no time: each shard is emptied when it is next used.
func (m *Map[K, V]) Clear() { m.clears++ }

// All yields every key with its value, in an order that differs between processes.
func (m *Map[K, V]) All() iter.Seq2[K, V] {
	return func(yield func(K, V) bool) {
		for i := 0; m.shards != nil && i < shardCount; i++ {
			for _, at := range m.shard(uint64(i)).slots {
				if at.tag != 0 && !yield(at.key, at.value) {
					return
				}
			}
		}
	}
}
