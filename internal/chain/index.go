package chain

import (
	"hash/maphash"
	"slices"
	"sort"
	"unsafe"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/platform/flatmap"
	"github.com/keelhaul/keelhaul/promise"
)

// A place is a position in a block, or the block itself.
type place struct {
	block    promise.BlockNumber
	position promise.Position
}

const wholeBlock = 1<<32 - 1

// An index finds the place of a hash, in about 11 bytes each and with no pointers. It keeps only a part of a hash, under
// a secret seed, so callers confirm what it finds. It is a list of hash tables, and forgets by dropping whole ones, which
// takes no time and, unlike deleting keys, needs no list of them.
type index struct {
	tables []*indexTable // oldest first
}

// An indexTable has open addressing, and numbers its places from 1 as they are added. A slot holds the upper bits of a
// key, and below them the number of its place.
type indexTable struct {
	slots []uint64
	count uint64
	spans []span
}

// A span is consecutive places of one block, of which the block itself comes before position 0.
type span struct {
	firstNumber uint64
	first       place
}

const (
	// A table has twice the slots of the one before it, within these bounds. The largest holds half a minute of the
	// busiest chain.
	leastSlots, mostSlots = 1 << 10, 1 << numberBits
	numberBits            = 19
	numberMask            = 1<<numberBits - 1
)

var indexSeed = maphash.MakeSeed()

func keyOf(hash common.Hash) uint64 { return maphash.Comparable(indexSeed, hash) }

func (t *indexTable) slot(probe uint64) *uint64 { return &t.slots[probe&uint64(len(t.slots)-1)] }

// addBlock adds the hash of a block, and those of its positions that are not void. Blocks must come in order.
func (x *index) addBlock(number promise.BlockNumber, hash common.Hash, positions []common.Hash) {
	const prefetchAhead = 8
	x.add(hash, place{number, wholeBlock})
	for i, hash := range positions {
		if i+prefetchAhead < len(positions) {
			flatmap.Prefetch(unsafe.Pointer(x.tables[len(x.tables)-1].slot(keyOf(positions[i+prefetchAhead]))), 1)
		}
		x.add(hash, place{number, promise.Position(i)})
	}
}

// add takes each place of a block in turn. A void one gets a number, but no slot.
func (x *index) add(hash common.Hash, p place) {
	t := x.tableWithRoom()
	t.count++
	if t.count == 1 || p.position == wholeBlock {
		t.spans = append(t.spans, span{t.count, p})
	}
	if hash == (common.Hash{}) {
		return
	}
	key := keyOf(hash)
	*t.find(key) = key&^numberMask | t.count
}

func (x *index) tableWithRoom() *indexTable {
	slots := leastSlots
	if n := len(x.tables); n > 0 {
		last := x.tables[n-1]
		if 4*last.count < 3*uint64(len(last.slots)) {
			return last
		}
		slots = min(2*len(last.slots), mostSlots)
	}
	x.tables = append(x.tables, &indexTable{slots: make([]uint64, slots)})
	return x.tables[len(x.tables)-1]
}

// find returns the slot of a key, or the empty one where it belongs.
func (t *indexTable) find(key uint64) *uint64 {
	for probe := key; ; probe++ {
		if slot := t.slot(probe); *slot == 0 || *slot&^numberMask == key&^numberMask {
			return slot
		}
	}
}

func (x *index) find(hash common.Hash) (place, bool) {
	key := keyOf(hash)
	for _, t := range slices.Backward(x.tables) {
		if slot := *t.find(key); slot != 0 {
			return t.place(slot & numberMask), true
		}
	}
	return place{}, false
}

func (t *indexTable) place(number uint64) place {
	later := sort.Search(len(t.spans), func(i int) bool { return t.spans[i].firstNumber > number })
	s := t.spans[later-1]
	return place{s.first.block, s.first.position + promise.Position(number-s.firstNumber)} // wholeBlock + 1 wraps to 0
}

func (x *index) forgetBefore(block promise.BlockNumber) {
	x.tables = slices.DeleteFunc(x.tables, func(t *indexTable) bool { return t.spans[len(t.spans)-1].first.block < block })
}
