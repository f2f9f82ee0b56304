package finder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/store"
	"github.com/keelhaul/keelhaul/internal/record"
)

const (
	// A table becomes a run once it has tableEntries entries, which take 16 MiB, or tableBlocks blocks. A start reads
	// the blocks of the newest table again.
	tableEntries, tableBlocks = 1 << 20, 4096
	// Beyond maxRuns, mergeWidth runs are merged into one. The default retention has fewer, and so costs no merge.
	maxRuns, mergeWidth = 32, 8
	// retryPause is the pause after a failure, and the longest one between two passes.
	retryPause = 5 * time.Second
)

// Keep keeps the index up to date until ctx ends. changed returns a channel that is closed when the record next grows.
// Keep outlasts failures of the disk, during which look-ups cannot search the newest blocks.
func (x *Index) Keep(ctx context.Context, changed func() <-chan struct{}) {
	repeat := func(pass func(context.Context) error) {
		for ctx.Err() == nil {
			next := changed()
			if err := pass(ctx); err != nil && ctx.Err() == nil {
				x.log.Warn("cannot keep the index of the record; trying again", "error", err)
				next = nil
			}
			select {
			case <-next:
			case <-time.After(retryPause):
			case <-ctx.Done():
			}
		}
	}
	if err := x.load(); err != nil {
		x.log.Warn("cannot read the index of the record; building it again", "error", err)
	}
	var older sync.WaitGroup
	older.Go(func() { repeat(x.tendRuns) })
	repeat(x.addNewBlocks)
	older.Wait()
	x.saving.Wait()
}

// newRun describes the run of a span. If the record does not have the span's last block, the name has the zero hash.
func (x *Index) newRun(span store.Span, count int) *run {
	hash, _ := x.blocks.HashOf(span.Last)
	return &run{Span: span, count: count, path: filepath.Join(x.dir, fmt.Sprintf(runName, span.First, span.Last, count, hash[:8]))}
}

// load takes the runs on the disk that fit the record, and removes all other files, such as the inputs of a merge.
func (x *Index) load() error {
	paths, err := disk.ListOn(x.fsys, x.dir, "")
	var runs []*run
	for _, path := range paths {
		var span store.Span
		var count int
		fmt.Sscanf(filepath.Base(path), runName, &span.First, &span.Last, &count, new([]byte)) // Any failure shows below.
		if r := x.newRun(span, count); r.path == path {
			runs = append(runs, r)
		}
	}
	slices.SortFunc(runs, func(a, b *run) int { return cmp.Or(cmp.Compare(a.First, b.First), cmp.Compare(b.Last, a.Last)) })
	x.mu.Lock()
	for _, r := range runs {
		if r.First > x.newest.Last {
			x.runs, x.newest = append(x.runs, r), newTable(r.Last+1)
			paths = slices.DeleteFunc(paths, func(path string) bool { return path == r.path })
		}
	}
	x.mu.Unlock()
	for _, path := range paths {
		err = errors.Join(err, x.fsys.Remove(path))
	}
	return err
}

// addNewBlocks indexes the blocks after the newest table's. It skips those that the record lacks, and leaves them to
// tendRuns.
func (x *Index) addNewBlocks(ctx context.Context) error {
	for ctx.Err() == nil {
		first, last := x.blocks.Range()
		t := x.newest // No other goroutine changes it.
		next, err := x.fill(ctx, t, last)
		if err != nil || t.Last >= last {
			return err
		}
		x.saving.Wait()
		if err := x.saveErr; err != nil {
			x.saving.Go(func() { x.saveFull(ctx) })
			return err
		}
		x.mu.Lock()
		x.full, x.newest = t, newTable(max(next, first))
		x.mu.Unlock()
		x.saving.Go(func() { x.saveFull(ctx) }) // Look-ups would otherwise wait for the disk.
	}
	return nil
}

// saveFull replaces the full table with a run.
func (x *Index) saveFull(ctx context.Context) {
	r, err := x.save(ctx, x.full.Span, x.full.count, x.full.sorted)
	if x.saveErr = err; err == nil {
		x.mu.Lock()
		defer x.mu.Unlock()
		x.insert(r)
		x.full = nil
	}
}

// fill adds blocks to a table until it has block last, is full, or meets a block that the record lacks. It returns the
// block with which another table would go on.
func (x *Index) fill(ctx context.Context, t *table, last uint64) (next uint64, err error) {
	for t.Last < last && t.count < x.tableEntries && t.Last+1-t.First < tableBlocks && ctx.Err() == nil {
		b, err := x.blocks.Block(t.Last + 1)
		var verdicts *record.BlockVerdicts
		if err == nil {
			verdicts, _, err = x.blocks.BlockVerdicts(b.Number)
		}
		if errors.Is(err, refusal.Pruned) || errors.Is(err, record.ErrDamaged) {
			return t.Last + 2, nil
		} else if err != nil {
			return 0, err
		}
		x.mu.Lock()
		t.addBlock(b, verdicts)
		x.mu.Unlock()
	}
	return t.Last + 1, ctx.Err()
}

// save writes a run, or returns nil if its span is empty.
func (x *Index) save(ctx context.Context, span store.Span, count int, entries iter.Seq2[entry, error]) (*run, error) {
	if span.Last < span.First {
		return nil, nil
	}
	if err := disk.MakeDir(x.fsys, x.dir); err != nil {
		return nil, err
	}
	r := x.newRun(span, count)
	return r, r.write(ctx, x.fsys, entries)
}

// insert adds a run to the list, unless it is nil. The caller holds mu.
func (x *Index) insert(r *run) {
	if r != nil {
		i, _ := slices.BinarySearchFunc(x.runs, r, func(a, b *run) int { return cmp.Compare(a.First, b.First) })
		x.runs = slices.Insert(x.runs, i, r)
	}
}

// replace removes some runs with their files, and adds one unless that is nil.
func (x *Index) replace(old []*run, r *run) (err error) {
	x.mu.Lock()
	x.runs = slices.DeleteFunc(x.runs, func(r *run) bool { return slices.Contains(old, r) })
	x.insert(r)
	x.mu.Unlock()
	for _, r := range old {
		if failure := x.fsys.Remove(r.path); !errors.Is(failure, fs.ErrNotExist) {
			err = errors.Join(err, failure)
		}
	}
	return err
}

// snapshot returns the runs, and the retained blocks before the tables that are in none.
func (x *Index) snapshot() (runs []*run, gaps []store.Span) {
	first, _ := x.blocks.Range()
	x.mu.RLock()
	defer x.mu.RUnlock()
	return slices.Clone(x.runs), x.gaps(first, x.tables()[0].First-1)
}

// tendRuns drops the runs that are pruned or damaged, indexes the blocks between runs, and merges runs.
func (x *Index) tendRuns(ctx context.Context) error {
	first, _ := x.blocks.Range()
	runs, gaps := x.snapshot()
	isOfUse := func(r *run) bool { return r.Last >= first && !r.isDamaged.Load() }
	if err := x.replace(slices.DeleteFunc(runs, isOfUse), nil); err != nil {
		return err
	}
	for _, gap := range gaps {
		if err := x.fillGap(ctx, gap); err != nil {
			return err
		}
	}
	for {
		runs, _ := x.snapshot()
		parts, count := cheapestMerge(runs)
		if len(runs) <= x.maxRuns || parts == nil {
			return nil
		}
		r, err := x.save(ctx, store.Span{First: parts[0].First, Last: parts[len(parts)-1].Last}, count, merged(x.fsys, parts))
		if err != nil {
			return err
		}
		if err := x.replace(parts, r); err != nil {
			return err
		}
	}
}

// fillGap indexes the blocks of a span that the record has.
func (x *Index) fillGap(ctx context.Context, gap store.Span) (err error) {
	for next := gap.First; next <= gap.Last; {
		if holes := x.blocks.HolesWithin(next, gap.Last); len(holes) > 0 && holes[0].First == next {
			next = holes[0].Last + 1
			continue
		}
		t := newTable(next)
		if next, err = x.fill(ctx, t, gap.Last); err != nil {
			return err
		}
		r, err := x.save(ctx, t.Span, t.count, t.sorted)
		if err != nil {
			return err
		}
		_ = x.replace(nil, r) // Only a removal can fail.
	}
	return nil
}

// cheapestMerge returns the mergeWidth adjacent runs with the fewest entries, among those of which none has over half.
// So each merge at least doubles the run of an entry, and few merges rewrite it.
func cheapestMerge(runs []*run) (best []*run, bestCount int) {
	for ; len(runs) >= mergeWidth; runs = runs[1:] {
		count, largest, areAdjacent := 0, 0, true
		for i, r := range runs[:mergeWidth] {
			count, largest = count+r.count, max(largest, r.count)
			areAdjacent = areAdjacent && (i == 0 || runs[i-1].Last+1 == r.First)
		}
		if areAdjacent && 2*largest <= count && (best == nil || count < bestCount) {
			best, bestCount = runs[:mergeWidth], count
		}
	}
	return best, bestCount
}
