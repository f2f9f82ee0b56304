package accounts

import (
	"bytes"
	"unsafe"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/platform/flatmap"
)

const (
	bucketSlots = 12
	// segmentBuckets makes a segment 32 KiB, which takes about 0.2 ms to split.
	segmentBuckets = 512
	// maxSegmentRows is how many slots of a segment are used before it splits.
	maxSegmentRows = segmentBuckets * bucketSlots * 4 / 5
)

// An index finds the rows of addresses, by extendible hashing. It grows by one segment at a time, and leaves no garbage
// but its small list of segments. It takes about 10 bytes for each address, at any size.
type index struct {
	depth uint8
	// segments is by the first depth bits of spread(hash). A segment of less depth is there several times, and only the
	// first of those places has its count.
	segments []segment
}

// A segment is a hash table. An address lies in the first bucket that had room, from its home bucket on.
type segment struct {
	buckets *[segmentBuckets]bucket
	used    uint16
	depth   uint8 // how many leading bits of spread(hash) its addresses share
}

// A bucket is one line of the processor's cache.
type bucket struct {
	tags   [bucketSlots]byte // 0 in a free slot
	passed uint32            // how many addresses found the bucket full, and lie further on
	rows   [bucketSlots]uint32
}

// An addressHash selects an address's segment, its home bucket and its tag, each by other bits.
type addressHash uint64

func hashOf(address *common.Address) addressHash { return addressHash(flatmap.Hash(address)) }

func (h addressHash) tag() byte { return max(byte(h>>16), 1) }

// bucket returns the bucket that a search for a hash visits after that many others.
func (s *segment) bucket(h addressHash, visited int) *bucket {
	return element[bucket](unsafe.Pointer(s.buckets), (uint32(h)+uint32(visited))%segmentBuckets)
}

// spread maps a hash x, read as a fraction, to 32 bits of x(4-x)/3. The last segments so get twice the addresses of the
// first, and splits come at a steady rate. With even shares, all segments would fill up and split at the same moment.
func (h addressHash) spread() uint64 {
	x := uint64(h >> 32)
	return min((4*x-x*x>>32)/3, 1<<32-1)
}

func (x *index) place(h addressHash) int { return int(h.spread() >> (32 - x.depth)) }

// firstPlace returns the first place of a hash's segment.
func (x *index) firstPlace(h addressHash) int {
	place := x.place(h)
	return place &^ (1<<(x.depth-x.segments[place].depth) - 1)
}

// search finds the first row with a hash's tag that matches. It returns the row's slot, and how many buckets precede it.
func (x *index) search(h addressHash, matches func(row uint32) bool) (b *bucket, slot, visited int) {
	if x.segments == nil {
		return nil, 0, 0
	}
	s := &x.segments[x.place(h)]
	for visited := range segmentBuckets {
		b := s.bucket(h, visited)
		for slot := 0; ; slot++ {
			skipped := bytes.IndexByte(b.tags[slot:], h.tag())
			if skipped < 0 {
				break
			}
			if slot += skipped; matches(b.rows[slot]) {
				return b, slot, visited
			}
		}
		if b.passed == 0 {
			break
		}
	}
	return nil, 0, 0
}

// find returns the first row with a hash's tag that matches.
func (x *index) find(h addressHash, matches func(row uint32) bool) (row uint32, found bool) {
	if b, slot, _ := x.search(h, matches); b != nil {
		return b.rows[slot], true
	}
	return 0, false
}

// remove takes a row out of the index, and reports whether it was there.
func (x *index) remove(h addressHash, row uint32) bool {
	b, slot, visited := x.search(h, func(other uint32) bool { return other == row })
	if b == nil {
		return false
	}
	s := &x.segments[x.firstPlace(h)]
	b.tags[slot] = 0
	s.used--
	for i := range visited {
		s.bucket(h, i).passed--
	}
	return true
}

// add adds a row. A split reads the addresses of the segment's rows from pages.
func (x *index) add(h addressHash, row uint32, pages rowPages) {
	if x.segments == nil {
		x.segments = []segment{{buckets: new([segmentBuckets]bucket)}}
	}
	for x.segments[x.firstPlace(h)].used >= maxSegmentRows {
		x.split(h, pages)
	}
	x.segments[x.firstPlace(h)].insert(h, row)
}

// insert adds a row to a segment that has a free slot.
func (s *segment) insert(h addressHash, row uint32) {
	for visited := 0; ; visited++ {
		b := s.bucket(h, visited)
		if slot := bytes.IndexByte(b.tags[:], 0); slot >= 0 {
			b.tags[slot], b.rows[slot] = h.tag(), row
			s.used++
			return
		}
		b.passed++
	}
}

// split moves the upper half of a hash's segment to a new one.
func (x *index) split(h addressHash, pages rowPages) {
	old := x.segments[x.place(h)]
	if old.depth == x.depth {
		doubled := make([]segment, 2*len(x.segments))
		for i := range doubled {
			doubled[i] = x.segments[i/2]
		}
		x.segments, x.depth = doubled, x.depth+1
	}
	var buffer [segmentBuckets * bucketSlots]uint32
	rows := buffer[:0]
	for i := range old.buckets {
		for slot, tag := range old.buckets[i].tags {
			if tag != 0 {
				rows = append(rows, old.buckets[i].rows[slot])
			}
		}
	}
	clear(old.buckets[:])
	first, half, upper := x.firstPlace(h), 1<<(x.depth-old.depth-1), new([segmentBuckets]bucket)
	for i := range half {
		x.segments[first+i] = segment{buckets: old.buckets, depth: old.depth + 1}
		x.segments[first+half+i] = segment{buckets: upper, depth: old.depth + 1}
	}
	for i, row := range rows {
		pages.prefetch(rows[min(i+prefetchAhead, len(rows)-1)])
		h := hashOf(&pages.at(row).address)
		x.segments[x.firstPlace(h)].insert(h, row)
	}
}

// prefetchAhead is how many steps ahead a loop over many addresses prefetches.
const prefetchAhead = 16

// prefetch starts to load a hash's home bucket, and the next, where a search sometimes goes on.
func (x *index) prefetch(h addressHash) {
	if x.segments != nil {
		flatmap.Prefetch(unsafe.Pointer(x.segments[x.place(h)].bucket(h, 0)), flatmap.LineBytes+1)
	}
}
