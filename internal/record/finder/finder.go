// Package finder keeps an oracle's index of the record, which says where a transaction's hash or an address occurs.
//
// The index is a log-structured merge tree of 12-byte entries (entry.go). The newest are in a table in memory, and the
// others in sorted files, called runs (run.go), each for a span of settlement blocks. keep.go follows the record, and
// merges and prunes runs.
//
// Invariants:
//   - The index follows from the record alone. A run that is damaged, missing or of another record is built again.
//   - A look-up names every place of its key, and perhaps others, or it names the blocks for which it cannot tell.
//   - Memory holds at most three tables, however long the record is.
package finder

import (
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"sync"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/store"
	"github.com/keelhaul/keelhaul/internal/record/recordstore"
)

// Dir is the index's directory within a node's data directory.
const Dir = "record-index"

// An Index is the index of one recordstore.Store. Keep changes it, and any goroutine may call Find.
type Index struct {
	fsys   disk.FS
	dir    string
	blocks *recordstore.Store
	log    *slog.Logger
	// tableEntries and maxRuns are the constants of those names, except in tests.
	tableEntries, maxRuns int

	mu     sync.RWMutex
	runs   []*run // in the order of their blocks; a run's file exists while the run is in the list
	full   *table // nil, or being saved; its blocks come after those of all runs
	newest *table // its blocks come last

	// saving is the goroutine that saves full, and saveErr its result. Only addNewBlocks uses them.
	saving  sync.WaitGroup
	saveErr error
}

// New returns an Index that has no block until Keep runs.
func New(fsys disk.FS, dir string, blocks *recordstore.Store, log *slog.Logger) *Index {
	return &Index{
		fsys: fsys, dir: dir, blocks: blocks, log: log, tableEntries: tableEntries, maxRuns: maxRuns, newest: newTable(1),
	}
}

// Last returns the newest block that has been indexed or skipped.
func (x *Index) Last() uint64 {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return x.newest.Last
}

// Find returns the first places where a key may occur, in order, from a place on and up to block last. It returns at most
// limit. It also returns the blocks in that range which it could not search.
func (x *Index) Find(key Key, from Place, last uint64, limit int) (places []Place, unsearched []store.Span, err error) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	for _, r := range x.runs {
		if r.Last < from.Block() || r.First > last || len(places) >= limit || r.isDamaged.Load() {
			continue
		}
		found, err := r.find(x.fsys, entry{key, from}, limit-len(places))
		if err != nil && !r.noteDamage(err) {
			return nil, nil, err
		}
		places = append(places, found...)
	}
	for _, t := range x.tables() {
		places = append(places, t.find(entry{key, from})...)
	}
	places = slices.DeleteFunc(places[:min(len(places), limit)], func(p Place) bool { return p.Block() > last })
	return places, x.gaps(from.Block(), last), nil
}

// tables returns the tables in the order of their blocks. The caller holds mu.
func (x *Index) tables() []*table {
	if x.full == nil {
		return []*table{x.newest}
	}
	return []*table{x.full, x.newest}
}

// noteDamage reports whether an error means that the run must be built again, and if so has Keep do that.
func (r *run) noteDamage(err error) bool {
	if disk.IsDamage(err) || errors.Is(err, fs.ErrNotExist) {
		r.isDamaged.Store(true)
	}
	return r.isDamaged.Load()
}

// gaps returns the blocks from first to last that are not indexed. The caller holds mu.
func (x *Index) gaps(first, last uint64) (gaps []store.Span) {
	pass := func(indexed store.Span) {
		if first < indexed.First && first <= last {
			gaps = append(gaps, store.Span{First: first, Last: min(indexed.First-1, last)})
		}
		first = max(first, indexed.Last+1)
	}
	for _, r := range x.runs {
		if !r.isDamaged.Load() {
			pass(r.Span)
		}
	}
	for _, t := range x.tables() {
		pass(t.Span)
	}
	pass(store.Span{First: last + 1})
	return gaps
}
