package accounts

import (
	"math/bits"
	"sync"
	"unsafe"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/platform/flatmap"
)

const (
	// pageRows is how many rows are allocated at a time.
	pageRows = 1 << 10
	// shardCount is the number of shards in the index. Each shard doubles by itself, so no insertion stalls for long. A
	// shard has 4,096 slots at 3 million addresses.
	shardCount = 1 << 10
)

// A directory gives each address a row number. The tables of a Set share one, so an address that is used on six
// chains is stored once. Rows are only ever added.
type directory struct {
	mu     sync.Mutex // also guards the tables that use the directory
	pages  []*[pageRows]common.Address
	rows   uint32
	shards []shard
}

// A shard is a hash table with open addressing. A slot's upper half is the tag, which is 32 bits of the address's hash.
// Its lower half is the row number plus one, so that an empty slot is zero.
type shard struct {
	slots []uint64
	used  int
}

func (d *directory) address(row uint32) *common.Address { return &d.pages[row/pageRows][row%pageRows] }

// locate returns the shard and the tag of an address. The shard is nil if there is no index yet.
func (d *directory) locate(address *common.Address) (s *shard, tag uint64) {
	if d.shards == nil {
		return nil, 0
	}
	hash := flatmap.Hash(address)
	return &d.shards[hash%shardCount], hash >> 32
}

func (s *shard) slot(probe uint64) *uint64 { return &s.slots[probe&uint64(len(s.slots)-1)] }

// find returns the row of an address.
func (d *directory) find(address *common.Address) (row uint32, found bool) {
	s, tag := d.locate(address)
	if s == nil || s.used == 0 {
		return 0, false
	}
	for probe := tag; *s.slot(probe) != 0; probe++ {
		slot := *s.slot(probe)
		if slot>>32 == tag && *d.address(uint32(slot) - 1) == *address {
			return uint32(slot) - 1, true
		}
	}
	return 0, false
}

// open returns the row of an address, and adds a row if the address is new.
func (d *directory) open(address *common.Address) uint32 {
	if row, found := d.find(address); found {
		return row
	}
	row := d.rows
	d.extend(row + 1)
	*d.address(row) = *address
	d.index(row)
	return row
}

// extend grows the directory to at least that many rows.
func (d *directory) extend(rows uint32) {
	for uint32(len(d.pages))*pageRows < rows {
		d.pages = append(d.pages, new([pageRows]common.Address))
	}
	d.rows = max(d.rows, rows)
}

// index makes a row findable by its address. It doubles a shard that would be more than three quarters full.
func (d *directory) index(row uint32) {
	if d.shards == nil {
		d.shards = make([]shard, shardCount)
	}
	s, tag := d.locate(d.address(row))
	if (s.used+1)*4 > len(s.slots)*3 {
		s.resize(max(4, 2*len(s.slots)))
	}
	s.insert(tag<<32 | uint64(row+1))
	s.used++
}

// indexAll builds the index of a directory whose addresses have just been loaded.
func (d *directory) indexAll() {
	// A large index gets shards of about their final size, which saves doubling them step by step.
	if d.rows > 4*shardCount {
		d.shards = make([]shard, shardCount)
		for i := range d.shards {
			d.shards[i].resize(1 << bits.Len32(d.rows/shardCount*4/3))
		}
	}
	const prefetchAhead = 16
	for row := range d.rows {
		if row+prefetchAhead < d.rows {
			d.prefetchSlot(d.address(row + prefetchAhead))
		}
		d.index(row)
	}
}

func (s *shard) insert(slot uint64) {
	probe := slot >> 32
	for *s.slot(probe) != 0 {
		probe++
	}
	*s.slot(probe) = slot
}

func (s *shard) resize(slots int) {
	old := s.slots
	s.slots = make([]uint64, slots)
	for _, slot := range old {
		if slot != 0 {
			s.insert(slot)
		}
	}
}

func (d *directory) prefetchSlot(address *common.Address) {
	if s, tag := d.locate(address); s != nil && len(s.slots) > 0 {
		flatmap.Prefetch(unsafe.Pointer(s.slot(tag)), 3*unsafe.Sizeof(tag)) // A search may go on for some slots.
	}
}

// likelyRow returns the first row whose tag matches an address. Unlike find, it does not compare the addresses, which
// would wait for memory.
func (d *directory) likelyRow(address *common.Address) (row uint32, found bool) {
	s, tag := d.locate(address)
	if s == nil || s.used == 0 {
		return 0, false
	}
	for probe := tag; *s.slot(probe) != 0; probe++ {
		if slot := *s.slot(probe); slot>>32 == tag {
			return uint32(slot) - 1, true
		}
	}
	return 0, false
}
