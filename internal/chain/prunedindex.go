package chain

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// The index of pruned blocks takes an eighth of RetainMiB, and at least minPrunedIndexBytes.
	prunedIndexRatio    = 8
	minPrunedIndexBytes = 16 << 20
	// fullTables tables of the largest size fill the index. maxTables bounds the reads of one lookup if they are smaller.
	fullTables, maxTables = 16, 128

	// A table starts with its last block and its number of entries. The first prefix of each group follows, and then the
	// entries, in order. An entry is a hashPrefix, and the distance of its block from the last one.
	tableHeadBytes = 8 + 4
	entryBytes     = 8 + 4
	groupEntries   = 256
)

// A prunedIndex remembers in which block each transaction was, long after the block has been pruned. It is a log of
// sorted tables, each for some consecutive blocks. A lookup reads one group of entries from each table, and memory holds
// only a thirtieth of a byte for each transaction. The keepers have no copy of it.
type prunedIndex struct {
	log      *disk.Log
	maxBytes int64
	tables   atomic.Pointer[[]*prunedTable] // oldest first
}

type prunedTable struct {
	record  uint64
	last    promise.BlockNumber
	entries int
	groups  []uint64 // the first prefix of each group
}

type prunedEntry struct {
	prefix uint64
	block  promise.BlockNumber
}

// openPrunedIndex opens the index in dir. It leaves out the tables that are damaged.
func openPrunedIndex(dir string, retainBytes int64) (*prunedIndex, error) {
	maxBytes := max(retainBytes/prunedIndexRatio, minPrunedIndexBytes)
	log, err := disk.Open(dir, disk.Options{SegmentBytes: minPrunedIndexBytes / fullTables, KeepHoles: true})
	if err != nil {
		return nil, err
	}
	x := &prunedIndex{log: log, maxBytes: maxBytes}
	x.tables.Store(new([]*prunedTable))
	for record := log.First(); record < log.Next(); record++ {
		if err := x.load(record); err != nil && !blockstore.IsHole(err) {
			return nil, errors.Join(err, log.Close())
		}
	}
	return x, nil
}

// load adds the table in a log record, and drops the oldest ones beyond the bounds.
func (x *prunedIndex) load(record uint64) error {
	head := make([]byte, tableHeadBytes)
	if err := x.log.ReadAt(record, head, 0); err != nil {
		return err
	}
	t := &prunedTable{
		record: record, last: promise.BlockNumber(binary.BigEndian.Uint64(head)), entries: int(binary.BigEndian.Uint32(head[8:])),
	}
	groups := make([]byte, (t.entries+groupEntries-1)/groupEntries*8)
	if err := x.log.ReadAt(record, groups, tableHeadBytes); err != nil {
		return err
	}
	for prefix := range slices.Chunk(groups, 8) {
		t.groups = append(t.groups, binary.BigEndian.Uint64(prefix))
	}
	tables := append(slices.Clone(*x.tables.Load()), t)
	first := len(tables)
	for bytes := int64(0); first > max(0, len(tables)-maxTables) && bytes < x.maxBytes; first-- {
		bytes += int64(tables[first-1].entries) * entryBytes
	}
	x.tables.Store(new(tables[first:]))
	return x.log.Prune(tables[first].record)
}

// cover durably indexes the blocks before floor. So that tables are few, it goes on into the blocks before final, which
// can no longer change. Calls must not overlap.
func (x *prunedIndex) cover(blocks *blockstore.Store, floor, final promise.BlockNumber) error {
	for next := firstUncovered(blocks, *x.tables.Load()); 0 < next && next < floor; {
		table, end, err := x.makeTable(blocks, next, final)
		if err != nil {
			return err
		}
		next = end
		if err := errors.Join(x.log.Append(table), x.log.Sync()); err != nil {
			return err
		}
		if err := x.load(x.log.Next() - 1); err != nil {
			return err
		}
	}
	return nil
}

// firstUncovered returns the first stored block after those of the tables, or 0 if no block is stored.
func firstUncovered(blocks *blockstore.Store, tables []*prunedTable) promise.BlockNumber {
	oldest := blocks.Oldest()
	if oldest == 0 || len(tables) == 0 {
		return oldest
	}
	return max(oldest, tables[len(tables)-1].last+1)
}

// makeTable returns a table of the blocks from first to just before end, which is at most final.
func (x *prunedIndex) makeTable(
	blocks *blockstore.Store, first, final promise.BlockNumber,
) (table []byte, end promise.BlockNumber, err error) {
	const maxTableEntries = 1 << 23 // This bounds the memory for sorting.
	fullEntries := int(min(x.maxBytes/fullTables/entryBytes, maxTableEntries))
	var entries []prunedEntry
	for end = first; end < final && len(entries) < fullEntries; end++ {
		b := blocks.Current(end)
		if b == nil {
			continue
		}
		hashes, err := blocks.Hashes(b.Parts)
		if err != nil && !errors.Is(err, blockstore.ErrDamaged) && !errors.Is(err, blockstore.ErrPruned) {
			return nil, 0, err
		}
		for _, hash := range hashes {
			if hash != (common.Hash{}) {
				entries = append(entries, prunedEntry{hashPrefix(hash), end})
			}
		}
	}
	return encodeTable(entries, end-1), end, nil
}

// encodeTable sorts the entries of the blocks up to last, and returns their log record.
func encodeTable(entries []prunedEntry, last promise.BlockNumber) []byte {
	slices.SortFunc(entries, func(a, b prunedEntry) int { return cmp.Compare(a.prefix, b.prefix) })
	b := make([]byte, 0, tableHeadBytes+(len(entries)/groupEntries+1)*8+len(entries)*entryBytes)
	b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(b, uint64(last)), uint32(len(entries)))
	for group := range slices.Chunk(entries, groupEntries) {
		b = binary.BigEndian.AppendUint64(b, group[0].prefix)
	}
	for _, e := range entries {
		b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(b, e.prefix), uint32(last-e.block))
	}
	return b
}

// find returns the block that had a transaction.
func (x *prunedIndex) find(hash common.Hash) (block promise.BlockNumber, found bool, err error) {
	prefix := hashPrefix(hash)
	var buffer [groupEntries * entryBytes]byte
	for _, t := range slices.Backward(*x.tables.Load()) {
		group := sort.Search(len(t.groups), func(i int) bool { return t.groups[i] > prefix }) - 1
		if group < 0 {
			continue
		}
		entries := buffer[:min(groupEntries, t.entries-group*groupEntries)*entryBytes]
		err := x.log.ReadAt(t.record, entries, int64(tableHeadBytes+len(t.groups)*8+group*len(buffer)))
		if errors.Is(err, disk.ErrNoRecord) { // The table has just been dropped.
			break
		}
		if err != nil {
			return 0, false, err
		}
		for entry := range slices.Chunk(entries, entryBytes) {
			if binary.BigEndian.Uint64(entry) == prefix {
				return t.last - promise.BlockNumber(binary.BigEndian.Uint32(entry[8:])), true, nil
			}
		}
	}
	return 0, false, nil
}
