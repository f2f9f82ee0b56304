// Package store keeps what the settlement record and the chains both have on a disk: a log of blocks that may have
// holes, and checkpoints of the state that follows from those blocks.
//
// log.go has the Log, repair.go fills its holes from peers, mend.go does so from damaged copies, and
// checkpoints.go has the Checkpoints.
//
// Invariants:
//   - Damage costs only the log records that it has touched, and fails only the reads of those.
//   - A repair overwrites nothing, and stores only what the log's owner has checked by its hash.
//   - After a crash, the newest checkpoint is the one that was being saved, or the one before.
package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"sync"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

const (
	// patchesDir is a log within the Log's directory, which exists once a hole has been filled. A patch is the number
	// of a log record, in numberBytes, and then that record.
	patchesDir  = "patches"
	numberBytes = 8
)

// A Span is the log records from First to Last.
type Span = disk.Span

// A Log is a disk.Log that keeps holes, and whose holes can be filled.
type Log struct {
	*disk.Log
	dir     string
	options disk.Options

	filling sync.Mutex // filling admits one change to the patches at a time.

	mu      sync.RWMutex
	patches *disk.Log         // patches is nil if no hole was ever filled.
	patchOf map[uint64]uint64 // patchOf maps the number of a log record to that of its newest patch.
}

// Open opens or creates the log in dir. The log that options.Check gets is without the patches.
func Open(dir string, options disk.Options) (*Log, error) {
	options.FS, options.KeepHoles = cmp.Or(options.FS, disk.OS), true
	log, err := disk.Open(dir, options)
	if err != nil {
		return nil, err
	}
	options.Check, options.Spread = nil, 0
	l := &Log{Log: log, dir: dir, options: options, patchOf: map[uint64]uint64{}}
	found, err := disk.ListOn(options.FS, dir, patchesDir)
	if err == nil && len(found) > 0 {
		err = l.openPatches()
	}
	if err != nil && !errors.Is(err, disk.ErrNoRecord) {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

// openPatches opens or creates the log of patches. A damaged patch leaves its record a hole.
func (l *Log) openPatches() error {
	patches, err := disk.Open(filepath.Join(l.dir, patchesDir), l.options)
	if err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.patches = patches
	for patch := patches.First(); patch < patches.Next(); patch++ {
		var number [numberBytes]byte
		if err := patches.ReadAt(patch, number[:], 0); err == nil {
			l.patchOf[binary.BigEndian.Uint64(number[:])] = patch
		} else if !errors.Is(err, disk.ErrCorrupt) {
			return err
		}
	}
	return nil
}

// findPatch returns the log and the number of a record's patch. The log is nil if the record has no intact patch.
func (l *Log) findPatch(number uint64) (patches *disk.Log, patch uint64) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if patch, found := l.patchOf[number]; found && l.patches.Len(patch) > 0 && number >= l.First() {
		return l.patches, patch
	}
	return nil, 0
}

// Fill stores the record for a hole. It may run concurrently with Append. The record can be read at once, and is
// durable after the next Sync.
func (l *Log) Fill(number uint64, parts ...[]byte) error {
	l.filling.Lock()
	defer l.filling.Unlock()
	if l.patches == nil {
		if err := l.openPatches(); err != nil {
			return err
		}
	}
	patch := l.patches.Next()
	if err := l.patches.Append(slices.Insert(slices.Clip(parts), 0, binary.BigEndian.AppendUint64(nil, number))...); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.patchOf[number] = patch
	return nil
}

// Holes returns, in order, the records that are known to be missing or damaged, and have not been filled.
func (l *Log) Holes() (holes []Span) {
	unfilled := l.Log.Holes()
	if len(unfilled) == 0 {
		return nil
	}
	l.mu.RLock()
	filled := slices.Sorted(maps.Keys(l.patchOf))
	l.mu.RUnlock()
	for _, hole := range unfilled {
		for ; len(filled) > 0 && filled[0] <= hole.Last; filled = filled[1:] {
			if patches, _ := l.findPatch(filled[0]); patches == nil || filled[0] < hole.First {
				continue
			}
			if hole.First < filled[0] {
				holes = append(holes, Span{First: hole.First, Last: filled[0] - 1})
			}
			hole.First = filled[0] + 1
		}
		if hole.First <= hole.Last {
			holes = append(holes, hole)
		}
	}
	return holes
}

// Read is disk.Log.Read.
func (l *Log) Read(number uint64) ([]byte, error) { return l.ReadInto(number, nil) }

// ReadInto is disk.Log.ReadInto.
func (l *Log) ReadInto(number uint64, buffer []byte) ([]byte, error) {
	patches, patch := l.findPatch(number)
	if patches == nil {
		return l.Log.ReadInto(number, buffer)
	}
	stored, err := patches.ReadInto(patch, buffer)
	if err != nil {
		return nil, err
	}
	return slices.Delete(stored, 0, numberBytes), nil
}

// ReadAt is disk.Log.ReadAt.
func (l *Log) ReadAt(number uint64, p []byte, offset int64) error {
	if patches, patch := l.findPatch(number); patches != nil {
		return patches.ReadAt(patch, p, numberBytes+offset)
	}
	return l.Log.ReadAt(number, p, offset)
}

// Len is disk.Log.Len.
func (l *Log) Len(number uint64) int {
	if patches, patch := l.findPatch(number); patches != nil {
		return max(0, patches.Len(patch)-numberBytes)
	}
	return l.Log.Len(number)
}

// withPatches calls change with the log of patches, if there is one.
func (l *Log) withPatches(change func(*disk.Log) error) error {
	l.filling.Lock()
	defer l.filling.Unlock()
	if l.patches == nil {
		return nil
	}
	return change(l.patches)
}

// FirstWithin is disk.Log.FirstWithin, and counts the patches too.
func (l *Log) FirstWithin(maxBytes int64) uint64 {
	first := l.Log.FirstWithin(maxBytes)
	l.mu.RLock()
	hasPatches := len(l.patchOf) > 0
	l.mu.RUnlock()
	for number := l.Next(); hasPatches && number > first; number-- {
		if maxBytes -= int64(l.Len(number - 1)); maxBytes <= 0 {
			return number - 1
		}
	}
	return first
}

// Sync makes every record durable that was appended or filled in so far.
func (l *Log) Sync() error { return errors.Join(l.withPatches((*disk.Log).Sync), l.Log.Sync()) }

// Prune is disk.Log.Prune.
func (l *Log) Prune(number uint64) error {
	if err := l.Log.Prune(number); err != nil {
		return err
	}
	return l.withPatches(func(patches *disk.Log) error {
		first, needed := l.First(), patches.Next()
		l.mu.Lock()
		maps.DeleteFunc(l.patchOf, func(number, _ uint64) bool { return number < first })
		for _, patch := range l.patchOf {
			needed = min(needed, patch)
		}
		l.mu.Unlock()
		if needed == patches.Next() && needed > patches.First() {
			return patches.Reset(needed)
		}
		return errors.Join(patches.Prune(needed), patches.FreeRecycled())
	})
}

// TruncateFrom is disk.Log.TruncateFrom. It drops the patches of those records, and may so leave earlier holes unfilled.
func (l *Log) TruncateFrom(number uint64) error {
	if err := l.dropPatchesFrom(number); err != nil {
		return err
	}
	return l.Log.TruncateFrom(number)
}

// Reset is disk.Log.Reset.
func (l *Log) Reset(first uint64) error {
	if err := l.dropPatchesFrom(0); err != nil {
		return err
	}
	return l.Log.Reset(first)
}

// dropPatchesFrom drops all patches if one is of the given record or a later one, whose numbers will be used again.
func (l *Log) dropPatchesFrom(number uint64) error {
	return l.withPatches(func(patches *disk.Log) error {
		l.mu.Lock()
		defer l.mu.Unlock()
		if len(l.patchOf) == 0 || slices.Max(slices.Collect(maps.Keys(l.patchOf))) < number {
			return nil
		}
		clear(l.patchOf)
		return patches.Reset(patches.Next())
	})
}

// Close is disk.Log.Close.
func (l *Log) Close() error { return errors.Join(l.withPatches((*disk.Log).Close), l.Log.Close()) }
