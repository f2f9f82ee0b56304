// Package flatmap is a hash table for data that is far larger than the processor's caches. A lookup in such a table is
// mostly a wait for memory, and Go's own map waits for three or four cache misses in a row. A Map waits for one, and a
// caller that knows its keys a little ahead can Prefetch them, so that the misses overlap. See journal/book.md.
//
// Invariants:
//   - Every shard has a power of two of slots, and at least one of them is free, so every search ends.
//   - No free slot lies between a key's home slot and the slot that holds the key. Delete moves keys back to keep this
//     so, and needs no tombstones.
//
// map.go has the table. The prefetch files have the processor's prefetch instruction for each architecture.
package flatmap

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"math/rand/v2"
	"unsafe"
)

// LineBytes is the size of a cache line.
const LineBytes = 64

// A Key is an address, or half of a hash.
type Key interface{ ~[16]byte | ~[20]byte }

// secret is the random key of Hash.
var secret = [4]uint64{rand.Uint64(), rand.Uint64(), rand.Uint64(), rand.Uint64()}

// Hash returns a hash of key. It is keyed afresh in each process, because users can choose their keys and must not be
// able to cause collisions. It mixes by multiplying and folding the halves of the product, as Go's map does without
// AES, and costs a third of a call to maphash.
func Hash[K Key](key *K) uint64 {
	b := unsafe.Slice((*byte)(unsafe.Pointer(key)), unsafe.Sizeof(*key))
	high, low := bits.Mul64(binary.LittleEndian.Uint64(b)^secret[0], binary.LittleEndian.Uint64(b[8:])^secret[1])
	high, low = bits.Mul64(high^low^secret[2], uint64(binary.LittleEndian.Uint32(b[len(b)-4:]))^secret[3])
	return high ^ low
}

// shardCount is the number of shards in a Map. Shards grow one at a time, so that no growth delays the caller for long.
// With many more shards, the array of shards would itself fall out of the caches.
const shardCount = 64

// fullShare stands for all the slots of a shard.
const fullShare = 256

// A Map is a hash table with open addressing and linear probing. The zero value is empty, and a Map never shrinks. It
// is not safe for concurrent use, even by readers alone, because a read may allocate the shards or finish a Clear.
type Map[K Key, V any] struct {
	shards *[shardCount]shard[K, V]
	// clears counts the calls of Clear.
	clears uint32
}

// A shard is an independent table for the keys whose hashes select it.
type shard[K Key, V any] struct {
	// slots has a length of zero or a power of two, and is never full.
	slots []slot[K, V]
	// used counts the slots that hold a key.
	used int32
	// maxShare is the part of fullShare at which the shard grows. It is 40% to 65%, and differs between the shards, which
	// fill evenly and would otherwise all grow at the same moment.
	maxShare uint8
	// clears is the value of Map.clears when the shard was last emptied.
	clears uint32
}

type slot[K Key, V any] struct {
	// tag is 31 bits of the key's hash with the top bit set, or 0 if the slot is free. Its low bits select the key's
	// home slot, where a search begins.
	tag   uint32
	key   K
	value V
}

// locate returns the shard and the tag of a key.
func (m *Map[K, V]) locate(key *K) (s *shard[K, V], tag uint32) {
	if m.shards == nil {
		m.shards = new([shardCount]shard[K, V])
		for i := range m.shards {
			m.shards[i].maxShare = fullShare*2/5 + uint8(i)
		}
	}
	hash := Hash(key)
	return m.shard(hash % shardCount), uint32(hash>>32) | 1<<31
}

// shard returns shard i, and empties it first if there has been a Clear since it was last used.
func (m *Map[K, V]) shard(i uint64) *shard[K, V] {
	s := &m.shards[i]
	if s.clears != m.clears {
		clear(s.slots)
		s.used, s.clears = 0, m.clears
	}
	return s
}

// find returns the index of the slot that holds key, or of the free slot where key belongs. The shard must have slots.
func (s *shard[K, V]) find(tag uint32, key *K) uint32 {
	mask := uint32(len(s.slots) - 1)
	for i := tag & mask; ; i = (i + 1) & mask {
		entry := &s.slots[i]
		if entry.tag == 0 || (entry.tag == tag && entry.key == *key) {
			return i
		}
	}
}

// Prefetch starts to load the home slot of key into the processor's cache.
func (m *Map[K, V]) Prefetch(key *K) {
	if s, tag := m.locate(key); len(s.slots) > 0 {
		// The next cache line is loaded too, because a search often continues into the next slot.
		Prefetch(unsafe.Pointer(&s.slots[tag&uint32(len(s.slots)-1)]), LineBytes+1)
	}
}

// Get returns the value of key, or the zero value and false.
func (m *Map[K, V]) Get(key *K) (value V, found bool) {
	if s, tag := m.locate(key); s.used > 0 {
		entry := &s.slots[s.find(tag, key)]
		return entry.value, entry.tag != 0
	}
	return value, false
}

// Open returns a pointer to the value of key, and inserts a zero value if the key is new. The pointer is valid until
// the next Open, Delete or Clear.
func (m *Map[K, V]) Open(key *K) *V {
	s, tag := m.locate(key)
	if fullShare*int(s.used) >= int(s.maxShare)*len(s.slots) {
		s.grow()
	}
	entry := &s.slots[s.find(tag, key)]
	if entry.tag == 0 {
		entry.tag, entry.key = tag, *key
		s.used++
	}
	return &entry.value
}

// grow doubles the number of slots.
func (s *shard[K, V]) grow() {
	old := s.slots
	s.slots = make([]slot[K, V], max(4, 2*len(old)))
	for i := range old {
		if entry := &old[i]; entry.tag != 0 {
			s.slots[s.find(entry.tag, &entry.key)] = *entry
		}
	}
}

// Delete removes key, if it is there.
func (m *Map[K, V]) Delete(key *K) {
	s, tag := m.locate(key)
	if s.used == 0 {
		return
	}
	hole := s.find(tag, key)
	mask := uint32(len(s.slots) - 1)
	if s.slots[hole].tag == 0 {
		return
	}
	// A search ends at a free slot, so each later key whose search would cross the hole moves back into the hole.
	for i := (hole + 1) & mask; s.slots[i].tag != 0; i = (i + 1) & mask {
		distanceFromHome := (i - s.slots[i].tag) & mask
		distanceFromHole := (i - hole) & mask
		if distanceFromHome >= distanceFromHole {
			s.slots[hole] = s.slots[i]
			hole = i
		}
	}
	s.slots[hole] = slot[K, V]{}
	s.used--
}

// Clear removes every key, and keeps the memory. It takes constant time, because each shard is emptied when it is next
// used.
func (m *Map[K, V]) Clear() { m.clears++ }

// All yields every key with its value, in an order that differs between processes.
func (m *Map[K, V]) All() iter.Seq2[K, V] {
	return func(yield func(K, V) bool) {
		for i := 0; m.shards != nil && i < shardCount; i++ {
			for _, entry := range m.shard(uint64(i)).slots {
				if entry.tag != 0 && !yield(entry.key, entry.value) {
					return
				}
			}
		}
	}
}
