package accounts

import (
	"math/bits"
	"unsafe"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/platform/flatmap"
)

const (
	// segmentSlots makes a segment 32 KiB, which takes some tens of microseconds to split.
	segmentSlots = 1<<12 - 1
	// maxSegmentRows is how many slots of a segment are used before it splits.
	maxSegmentRows = segmentSlots * 4 / 5
)

// An index finds the rows of addresses, by extendible hashing. It grows by one segment at a time, and leaves no garbage
// but its small list of segments. It takes about 14 bytes for each address, at any size.
type index struct {
	depth    uint8
	segments []*segment // by the first depth bits of spread(tag); a segment of less depth is there several times
}

// A segment is a hash table with open addressing. A slot's upper half is a tag. Its lower half is the row number plus
// one, so that an empty slot is zero.
type segment struct {
	slots [segmentSlots]uint64
	used  uint16
	depth uint8 // how many leading bits of spread(tag) its tags share
}

// tagOf returns 32 bits of an address's hash.
func tagOf(address *common.Address) uint32 { return uint32(flatmap.Hash(address) >> 32) }

// spread maps a tag x, read as a fraction, to x(4-x)/3. The last segments so get twice the addresses of the first, and
// splits come at a steady rate. With even shares, all segments would fill up and split at the same moment.
func spread(tag uint32) uint64 {
	x := uint64(tag)
	return min((4*x-x*x>>32)/3, 1<<32-1)
}

func (x *index) place(tag uint32) int { return int(spread(tag) >> (32 - x.depth)) }

func nextSlot(i uint32) uint32 {
	if i == segmentSlots-1 {
		return 0
	}
	return i + 1
}

// find returns the first row with that tag which matches.
func (x *index) find(tag uint32, matches func(row uint32) bool) (row uint32, found bool) {
	if x.segments == nil {
		return 0, false
	}
	s := x.segments[x.place(tag)]
	for i := tag % segmentSlots; s.slots[i] != 0; i = nextSlot(i) {
		if slot := s.slots[i]; uint32(slot>>32) == tag && matches(uint32(slot)-1) {
			return uint32(slot) - 1, true
		}
	}
	return 0, false
}

// reserve gives an empty index most of the segments that so many rows need, which saves splitting them step by step.
func (x *index) reserve(rows uint32) {
	x.depth = uint8(bits.Len32(rows / maxSegmentRows * 3 / 4))
	x.segments = make([]*segment, 1<<x.depth)
	for i := range x.segments {
		x.segments[i] = &segment{depth: x.depth}
	}
}

func (x *index) add(tag, row uint32) {
	if x.segments == nil {
		x.reserve(0)
	}
	for x.segments[x.place(tag)].used >= maxSegmentRows {
		x.split(tag)
	}
	x.insert(uint64(tag)<<32 | uint64(row+1))
}

func (x *index) insert(slot uint64) {
	tag := uint32(slot >> 32)
	s, i := x.segments[x.place(tag)], tag%segmentSlots
	for s.slots[i] != 0 {
		i = nextSlot(i)
	}
	s.slots[i] = slot
	s.used++
}

// split moves the upper half of a tag's segment to a new one.
func (x *index) split(tag uint32) {
	lower := x.segments[x.place(tag)]
	if lower.depth == x.depth {
		doubled := make([]*segment, 2*len(x.segments))
		for i := range doubled {
			doubled[i] = x.segments[i/2]
		}
		x.segments, x.depth = doubled, x.depth+1
	}
	slots := lower.slots
	*lower = segment{depth: lower.depth + 1}
	upper := &segment{depth: lower.depth}
	half := 1 << (x.depth - lower.depth)
	first := x.place(tag)&^(2*half-1) + half
	for i := range half {
		x.segments[first+i] = upper
	}
	for _, slot := range &slots {
		if slot != 0 {
			x.insert(slot)
		}
	}
}

func (x *index) prefetch(tag uint32) {
	const searchBytes = 24 // A search may go on for some slots.
	if x.segments != nil {
		// To take the slot's address in the usual way would read the segment, as a check for nil, and wait for memory.
		first := unsafe.Pointer(x.segments[x.place(tag)])
		flatmap.Prefetch(unsafe.Add(first, tag%segmentSlots*8), searchBytes)
	}
}
