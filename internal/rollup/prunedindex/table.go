package prunedindex

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/promise"
)

// A stored table starts with its last block and its number of entries. The first prefix of each group follows, and then the
// entries, in order. An entry is the prefix of a hash, and the distance of its block from the last one. The last entry has
// the prefix spanMark, and the table's number of blocks; a table from before release 5 lacks it.
const (
	headBytes    = 8 + 4
	entryBytes   = 8 + 4
	groupEntries = 256
	spanMark     = math.MaxUint64
)

// HashPrefix returns the first 8 bytes of a hash. Two transactions share them only if a sender searches for such a pair,
// which misleads nobody but that sender.
func HashPrefix(hash common.Hash) uint64 { return binary.BigEndian.Uint64(hash[:]) }

// A Span is the blocks from First to just before End.
type Span struct{ First, End promise.BlockNumber }

func (s Span) isEmpty() bool { return s.First >= s.End }

func (s Span) within(other Span) Span { return Span{max(s.First, other.First), min(s.End, other.End)} }

// A table lists every transaction of some consecutive blocks, and those blocks themselves, unless it is from before release 6.
type table struct {
	Span
	entries []entry
}

type entry struct {
	prefix uint64
	block  promise.BlockNumber
}

// part returns the table of some of the blocks.
func (t *table) part(s Span) *table {
	isOutside := func(e entry) bool { return e.block < s.First || e.block >= s.End }
	return &table{t.within(s), slices.DeleteFunc(slices.Clone(t.entries), isOutside)}
}

func groupsOf(entries int) int { return (entries + groupEntries - 1) / groupEntries }

// encode sorts the entries, and returns the stored form.
func (t *table) encode() []byte {
	slices.SortFunc(t.entries, func(a, b entry) int { return cmp.Compare(a.prefix, b.prefix) })
	entries, last := append(t.entries, entry{spanMark, t.First - 1}), t.End-1
	b := make([]byte, 0, headBytes+groupsOf(len(entries))*8+len(entries)*entryBytes)
	b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(b, uint64(last)), uint32(len(entries)))
	for group := range slices.Chunk(entries, groupEntries) {
		b = binary.BigEndian.AppendUint64(b, group[0].prefix)
	}
	for _, e := range entries {
		b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(b, e.prefix), uint32(last-e.block))
	}
	return b
}

func decodeHead(b []byte) (end promise.BlockNumber, entries int) {
	return promise.BlockNumber(binary.BigEndian.Uint64(b)) + 1, int(binary.BigEndian.Uint32(b[8:]))
}

func decodeEntry(b []byte, end promise.BlockNumber) entry {
	return entry{binary.BigEndian.Uint64(b), end - 1 - promise.BlockNumber(binary.BigEndian.Uint32(b[8:]))}
}

// decode reads a stored table. One that does not name its first block gets the given one.
func decode(b []byte, first promise.BlockNumber) (*table, error) {
	if len(b) < headBytes {
		return nil, wire.ErrMalformed
	}
	end, count := decodeHead(b)
	start := headBytes + groupsOf(count)*8
	if len(b) != start+count*entryBytes {
		return nil, wire.ErrMalformed
	}
	t := &table{Span{first, end}, make([]entry, 0, count+1)}
	for encoded := range slices.Chunk(b[start:], entryBytes) {
		if e := decodeEntry(encoded, end); e.prefix == spanMark {
			t.First = e.block + 1
		} else {
			t.entries, t.First = append(t.entries, e), min(t.First, e.block)
		}
	}
	return t, nil
}

// tableOf returns a table of the first blocks of a span. It ends once it has fullEntries, or before a block that is missing.
func tableOf(blocks *blockstore.Store, s Span, fullEntries int) (*table, error) {
	t := &table{Span: Span{s.First, s.First}}
	for ; t.End < s.End && len(t.entries) < fullEntries; t.End++ {
		b := blocks.Current(t.End)
		if b == nil {
			break
		}
		hashes, err := blocks.Hashes(b.Parts)
		if errors.Is(err, blockstore.ErrDamaged) || errors.Is(err, blockstore.ErrPruned) {
			break
		} else if err != nil {
			return nil, err
		}
		t.entries = append(t.entries, entry{HashPrefix(b.Hash), t.End})
		for _, hash := range hashes {
			if hash != (common.Hash{}) {
				t.entries = append(t.entries, entry{HashPrefix(hash), t.End})
			}
		}
	}
	return t, nil
}

// A storedTable is what memory holds of a table in a log.
type storedTable struct {
	Span
	record    uint64
	entries   int
	groups    []uint64 // the first prefix of each group
	isDamaged atomic.Bool
}

// loadTable reads the head of a table. One that does not name its first block gets the given one.
func loadTable(log *disk.Log, record uint64, first promise.BlockNumber) (*storedTable, error) {
	head := make([]byte, headBytes)
	if err := log.ReadAt(record, head, 0); err != nil {
		return nil, err
	}
	t := &storedTable{record: record}
	t.End, t.entries = decodeHead(head)
	t.First = min(first, t.End)
	groups := make([]byte, groupsOf(t.entries)*8)
	if err := log.ReadAt(record, groups, headBytes); err != nil {
		return nil, err
	}
	for prefix := range slices.Chunk(groups, 8) {
		t.groups = append(t.groups, binary.BigEndian.Uint64(prefix))
	}
	before, isMarked, err := t.find(log, spanMark)
	if isMarked {
		t.First = before + 1
	}
	return t, err
}

// find reads the one group of entries that can have a prefix.
func (t *storedTable) find(log *disk.Log, prefix uint64) (block promise.BlockNumber, found bool, err error) {
	group := sort.Search(len(t.groups), func(i int) bool { return t.groups[i] > prefix }) - 1
	if group < 0 {
		return 0, false, nil
	}
	var buffer [groupEntries * entryBytes]byte
	entries := buffer[:min(groupEntries, t.entries-group*groupEntries)*entryBytes]
	if err := log.ReadAt(t.record, entries, int64(headBytes+len(t.groups)*8+group*len(buffer))); err != nil {
		return 0, false, err
	}
	for encoded := range slices.Chunk(entries, entryBytes) {
		if e := decodeEntry(encoded, t.End); e.prefix == prefix {
			return e.block, true, nil
		}
	}
	return 0, false, nil
}
