// Package prunedindex remembers in which block each transaction of a chain was, long after that block has been pruned.
//
// An index is a log of sorted tables, each for some consecutive blocks. A lookup reads one group of entries from each table,
// and memory holds only a thirtieth of a byte for each transaction. The oldest tables make room for new ones, which moves
// the horizon: the first block of which the index should know.
//
// Each table names its blocks, so an index knows its gaps, whether they come from damage, a full disk or a lost one. The nodes
// of a chain and the keepers of its copies each have an index, and fill their gaps from each other (transfer.go).
package prunedindex

import (
	"bufio"
	"cmp"
	"errors"
	"io"
	"log/slog"
	"math"
	"path/filepath"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// An index may take at least minBytes. Unbounded is for one that no node uses, which a node cuts when it opens it.
	minBytes, Unbounded = 16 << 20, math.MaxInt64
	// fullTables tables of the largest size fill an index.
	fullTables = 16
	// A lookup reads each table. So an index keeps only one for each bytesPerTable, or minTables.
	bytesPerTable, minTables = 2560 << 10, 128
	// maxWantedSpans bounds the gaps that one transfer fills.
	maxWantedSpans = minTables + 1
	// maxTableEntries bounds the memory for sorting.
	maxTableEntries = 1 << 23

	// An index has these names in the directory of a chain, or of a copy.
	logDir, horizonFile = "pruned", "pruned-horizon"
)

// An Index may be used by any goroutine.
type Index struct {
	fsys     disk.FS
	dir      string
	log      *disk.Log
	maxBytes int64
	// changing is held while the log or view changes.
	changing sync.Mutex
	view     atomic.Pointer[view]
	// unfilled is nil until a Fill has left gaps.
	unfilled atomic.Pointer[failedFill]
}

// A view is an index at one moment.
type view struct {
	horizon promise.BlockNumber // 0 if no file names it
	tables  []*storedTable      // by their first blocks
}

// Open opens the index in the directory of a chain, or of a copy, which may take maxBytes.
func Open(fsys disk.FS, dir string, maxBytes int64) (*Index, error) {
	return open(dir, logDir, maxBytes, disk.Options{FS: fsys})
}

func open(dir, logName string, maxBytes int64, options disk.Options) (*Index, error) {
	options.SegmentBytes, options.KeepHoles = minBytes/fullTables, true
	log, err := disk.Open(filepath.Join(dir, logName), options)
	if err != nil {
		return nil, err
	}
	x := &Index{fsys: options.FS, dir: dir, log: log, maxBytes: max(maxBytes, minBytes)}
	v := new(view)
	// Without that file, the tables that have been dropped count as a gap.
	var horizon promise.BlockNumber
	if disk.ReadFileOn(x.fsys, filepath.Join(dir, horizonFile), func(in *bufio.Reader) error { return rlp.Decode(in, &horizon) }) == nil {
		v.horizon = horizon
	}
	next := promise.BlockNumber(1)
	for record := log.First(); record < log.Next(); record++ {
		switch t, err := loadTable(log, record, next); {
		case blockstore.IsHole(err):
			next = math.MaxUint64
		case err != nil:
			return nil, errors.Join(err, log.Close())
		default:
			v, next = v.with(t), t.End
		}
	}
	x.view.Store(v.within(x.maxBytes))
	return x, nil
}

// StartAfter says that the chain has no block up to that one in this network, so no node can know their transactions.
func (x *Index) StartAfter(block promise.BlockNumber) error {
	if x.view.Load().horizon > block {
		return nil
	}
	return x.giveUpBefore(block + 1)
}

// Close closes the files.
func (x *Index) Close() error { return x.log.Close() }

// with returns the view with a new table, which replaces those whose blocks it has.
func (v *view) with(t *storedTable) *view {
	isMerged := func(old *storedTable) bool { return !old.isEmpty() && old.within(t.Span) == old.Span }
	tables := slices.DeleteFunc(slices.Clone(v.tables), isMerged)
	i := sort.Search(len(tables), func(i int) bool { return tables[i].First > t.First })
	return &view{v.horizon, slices.Insert(tables, i, t)}
}

// within returns the view without the damaged tables, and without the oldest ones beyond the bounds.
func (v *view) within(maxBytes int64) *view {
	tables := slices.DeleteFunc(slices.Clone(v.tables), func(t *storedTable) bool { return t.isDamaged.Load() })
	first := len(tables)
	for bytes := int64(0); first > max(0, len(tables)-maxTables(maxBytes)) && bytes < maxBytes; first-- {
		bytes += int64(tables[first-1].entries) * entryBytes
	}
	if first == 0 {
		return &view{v.horizon, tables}
	}
	return &view{max(v.horizon, tables[first-1].End), tables[first:]}
}

// gaps returns the parts of a span, from the horizon on, that no table covers.
func (v *view) gaps(s Span) (gaps []Span) {
	s.First = max(s.First, v.horizon, 1)
	for _, t := range v.tables {
		if t.isDamaged.Load() || t.isEmpty() {
			continue
		}
		if gap := s.within(Span{0, t.First}); !gap.isEmpty() {
			gaps = append(gaps, gap)
		}
		s.First = max(s.First, t.End)
	}
	if !s.isEmpty() {
		gaps = append(gaps, s)
	}
	return gaps
}

// Gaps returns the parts of a span of which the index should know, and does not.
func (x *Index) Gaps(s Span) []Span { return x.view.Load().gaps(s) }

// Knows reports whether the index has the transactions of every block of a span.
func (x *Index) Knows(s Span) bool {
	v := x.view.Load()
	return s.isEmpty() || s.First >= v.horizon && v.gaps(s) == nil
}

// HasForgotten reports whether blocks have passed the horizon.
func (x *Index) HasForgotten() bool { return x.view.Load().horizon > 1 }

// Find returns the block that had a transaction. Otherwise it returns 0, and the gaps before the block end.
func (x *Index) Find(hash common.Hash, end promise.BlockNumber) (promise.BlockNumber, []Span, error) {
	v, prefix := x.view.Load(), HashPrefix(hash)
	for _, t := range slices.Backward(v.tables) {
		if t.isDamaged.Load() || prefix == spanMark {
			continue
		}
		if block, found, err := t.find(x.log, prefix); found || x.unlessDamage(t, err) != nil {
			return block, nil, err
		}
	}
	gaps := v.gaps(Span{0, end})
	if gaps != nil && x.view.Load() != v { // A table may just have been dropped, or merged.
		return x.Find(hash, end)
	}
	return 0, gaps, nil
}

// unlessDamage returns the error of a table's read, or else turns the table into a gap.
func (x *Index) unlessDamage(t *storedTable, err error) error {
	if !blockstore.IsHole(err) {
		return err
	}
	if !t.isDamaged.Swap(true) && errors.Is(err, disk.ErrCorrupt) {
		slog.Warn("the index of pruned transactions is damaged, and will be repaired from other nodes", "error", err)
	}
	return nil
}

// Cover durably indexes the stored blocks of a span that lie before floor. So that tables are few, it goes on into the rest
// of the span, all of which must be final.
func (x *Index) Cover(blocks *blockstore.Store, final Span, floor promise.BlockNumber) error {
	for _, gap := range x.Gaps(final) {
		if err := x.makeTables(blocks, gap, floor, x.add); err != nil {
			return err
		}
	}
	return nil
}

// makeTables passes take the tables of a span's stored blocks, as far as they begin before floor.
func (x *Index) makeTables(blocks *blockstore.Store, s Span, floor promise.BlockNumber, take func(*table) error) error {
	for s.First = max(s.First, cmp.Or(blocks.Oldest(), s.End)); s.First < min(floor, s.End); {
		t, err := tableOf(blocks, s, x.fullEntries())
		if err == nil && !t.isEmpty() {
			err = take(t)
		}
		if err != nil {
			return err
		}
		s.First = max(t.End, s.First+1)
	}
	return nil
}

// add stores a table durably.
func (x *Index) add(t *table) error {
	x.changing.Lock()
	defer x.changing.Unlock()
	if err := x.mergeIfCrowded(); err != nil {
		return err
	}
	return x.store(t)
}

// store is add for a caller that holds changing.
func (x *Index) store(t *table) error {
	if err := x.log.Append(t.encode()); err != nil {
		return err
	}
	stored, err := loadTable(x.log, x.log.Next()-1, t.First)
	if err := errors.Join(err, x.log.Sync()); err != nil {
		return err
	}
	v := x.view.Load().with(stored).within(x.maxBytes)
	if err := x.show(v); err != nil {
		return err
	}
	return x.log.Prune(slices.MinFunc(v.tables, func(a, b *storedTable) int { return cmp.Compare(a.record, b.record) }).record)
}

// show replaces the view, once its horizon is durable. The caller holds changing.
func (x *Index) show(v *view) error {
	if v.horizon = max(v.horizon, 1); v.horizon != x.view.Load().horizon {
		write := func(w io.Writer) error { return rlp.Encode(w, v.horizon) }
		if err := disk.WriteFileOn(x.fsys, filepath.Join(x.dir, horizonFile), write); err != nil {
			return err
		}
	}
	x.view.Store(v)
	return nil
}

// giveUpBefore moves the horizon on to a block.
func (x *Index) giveUpBefore(block promise.BlockNumber) error {
	x.changing.Lock()
	defer x.changing.Unlock()
	v := x.view.Load()
	return x.show(&view{max(v.horizon, block), v.tables})
}
