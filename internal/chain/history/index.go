package history

import (
	"hash/maphash"
	"slices"
	"sort"
	"unsafe"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/platform/flatmap"
	"github.com/keelhaul/keelhaul/promise"
)

// A location is a position in a block, or the block itself.
type location struct {
	Block    promise.BlockNumber
	Position promise.Position
}

// WholeBlock is the position in the location of a block itself. It is the largest position, so adding 1 to it gives
// position 0.
const WholeBlock = 1<<32 - 1

// A hashIndex maps the hash of a block or a transaction to its location, in about 11 bytes for each hash and with no
// pointers for the garbage collector to scan. It keeps only part of a key that is derived from the hash with a secret
// seed, so callers must confirm what it finds.
//
// The index is a list of hash tables, and it forgets old blocks by dropping whole tables. That is fast and, unlike
// deleting keys, needs no list of the keys.
type hashIndex struct {
	tables []*indexTable // oldest first
}

// An indexTable is a hash table with open addressing. It numbers its locations from 1, in the order of their addition.
type indexTable struct {
	// A bucket holds the upper bits of a key and, in the lowest numberBits, the number of a location. Zero means empty.
	buckets []uint64
	count   uint64              // how many locations have been numbered
	spans   []span              // these map a number back to its location
	last    promise.BlockNumber // the highest block in spans
}

// A span is a range of consecutive locations in one block. The location of the block itself comes before position 0.
type span struct {
	firstNumber uint64
	first       location
}

const (
	// Each table has twice the buckets of the one before it, from minBuckets to maxBuckets. The largest table holds
	// half a minute of the busiest chain.
	minBuckets = 1 << 10
	maxBuckets = 1 << numberBits
	// numberBits is how many bits of a bucket hold the number of a location.
	numberBits = 19
	numberMask = 1<<numberBits - 1
)

// indexSeed is secret, so that nobody can craft transactions whose keys collide.
var indexSeed = maphash.MakeSeed()

func keyOf(hash common.Hash) uint64 { return maphash.Comparable(indexSeed, hash) }

func (t *indexTable) bucket(probe uint64) *uint64 { return &t.buckets[probe&uint64(len(t.buckets)-1)] }

// addBlock adds the hash of a block, and the hashes at its positions that are not void.
func (x *hashIndex) addBlock(number promise.BlockNumber, hash common.Hash, positions []common.Hash) {
	const prefetchAhead = 8
	x.add(hash, location{number, WholeBlock})
	for i, hash := range positions {
		if i+prefetchAhead < len(positions) {
			newest := x.tables[len(x.tables)-1]
			flatmap.Prefetch(unsafe.Pointer(newest.bucket(keyOf(positions[i+prefetchAhead]))), 1)
		}
		x.add(hash, location{number, promise.Position(i)})
	}
}

// add must be called for every location of a block, in order. A void position gets a number but no bucket.
func (x *hashIndex) add(hash common.Hash, p location) {
	t := x.tableWithRoom()
	t.count++
	if t.count == 1 || p.Position == WholeBlock {
		t.spans = append(t.spans, span{t.count, p})
		t.last = max(t.last, p.Block)
	}
	if hash == (common.Hash{}) {
		return
	}
	key := keyOf(hash)
	*t.find(key) = key&^numberMask | t.count
}

// tableWithRoom returns the newest table, or starts a new one if the newest is three quarters full.
func (x *hashIndex) tableWithRoom() *indexTable {
	buckets := minBuckets
	if n := len(x.tables); n > 0 {
		last := x.tables[n-1]
		if 4*last.count < 3*uint64(len(last.buckets)) {
			return last
		}
		buckets = min(2*len(last.buckets), maxBuckets)
	}
	x.tables = append(x.tables, &indexTable{buckets: make([]uint64, buckets)})
	return x.tables[len(x.tables)-1]
}

// find returns the bucket that holds a key, or the empty bucket where the key belongs.
func (t *indexTable) find(key uint64) *uint64 {
	for probe := key; ; probe++ {
		if bucket := t.bucket(probe); *bucket == 0 || *bucket&^numberMask == key&^numberMask {
			return bucket
		}
	}
}

// find returns the location of a hash. It searches the newest table first.
func (x *hashIndex) find(hash common.Hash) (location, bool) {
	key := keyOf(hash)
	for _, t := range slices.Backward(x.tables) {
		if bucket := *t.find(key); bucket != 0 {
			return t.location(bucket & numberMask), true
		}
	}
	return location{}, false
}

// location returns the location that has the given number.
func (t *indexTable) location(number uint64) location {
	later := sort.Search(len(t.spans), func(i int) bool { return t.spans[i].firstNumber > number })
	s := t.spans[later-1]
	// In a span that starts at WholeBlock, the sum wraps around to position 0.
	return location{s.first.Block, s.first.Position + promise.Position(number-s.firstNumber)}
}

// forgetBefore drops the tables that hold only blocks before the given one.
func (x *hashIndex) forgetBefore(block promise.BlockNumber) {
	x.tables = slices.DeleteFunc(x.tables, func(t *indexTable) bool { return t.last < block })
}
