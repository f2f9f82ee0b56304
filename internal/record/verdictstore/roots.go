package verdictstore

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/store"
	"github.com/keelhaul/keelhaul/internal/record/recordstore"
)

// An excerpt's path needs the roots of later blocks, so a hole would end the late claims of blocks before it. Every Store
// therefore keeps each block's root for far longer than the block. bridges.go uses them.

const (
	rootsDir  = "record-roots"
	rootBytes = 32
	// rootsPerFile roots take 2 MiB, and keptRoots last 24 days at a block a second. An archive keeps all.
	rootsPerFile = 1 << 16
	keptRoots    = 32 * rootsPerFile
)

// rootFiles holds the root of each block at an offset that follows from its number. A root that is not known reads as zeros.
// The files have no checksums, since whoever uses roots checks them against the peaks of a later block.
type rootFiles struct {
	fsys     disk.FS
	dir      string
	keepsAll bool
}

// pathOf returns the file that has a block's root.
func (r *rootFiles) pathOf(number uint64) string {
	return filepath.Join(r.dir, fmt.Sprintf("%020d.roots", number-number%rootsPerFile))
}

// firstFileOf returns the start of a span that lies in one file.
func firstFileOf(span store.Span) store.Span {
	return store.Span{First: span.First, Last: min(span.Last, span.First|(rootsPerFile-1))}
}

func offsetOfRoot(number uint64) int64 { return int64(number % rootsPerFile * rootBytes) }

// read returns the roots of firstFileOf a span, which is not empty. Those that the disk cannot read are not known.
func (r *rootFiles) read(span store.Span) ([]byte, error) {
	roots := make([]byte, (firstFileOf(span).Last+1-span.First)*rootBytes)
	f, err := r.fsys.OpenFile(r.pathOf(span.First), os.O_RDONLY)
	if errors.Is(err, fs.ErrNotExist) {
		return roots, nil
	} else if err != nil {
		return nil, err
	}
	defer f.Close()
	switch _, err := f.ReadAt(roots, offsetOfRoot(span.First)); {
	case disk.IsDamage(err):
		clear(roots)
	case err != nil && !errors.Is(err, io.EOF):
		return nil, err
	}
	return roots, nil
}

// write durably stores the roots of consecutive blocks. A full disk does without them, since other nodes have them too.
func (r *rootFiles) write(first uint64, roots []byte) error {
	for len(roots) > 0 {
		size := min(uint64(len(roots)), (rootsPerFile-first%rootsPerFile)*rootBytes)
		if err := r.writeToOneFile(first, roots[:size]); err != nil && !errors.Is(err, syscall.ENOSPC) {
			return err
		}
		first, roots = first+size/rootBytes, roots[size:]
	}
	return nil
}

func (r *rootFiles) writeToOneFile(first uint64, roots []byte) error {
	f, isNew, err := r.openToWrite(first)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(roots, offsetOfRoot(first))
	if err = errors.Join(err, f.Sync(), f.Close()); err != nil || !isNew {
		return err
	}
	return errors.Join(r.pruneBehind(first), r.fsys.SyncDir(r.dir))
}

func (r *rootFiles) openToWrite(number uint64) (f disk.File, isNew bool, err error) {
	if f, err = r.fsys.OpenFile(r.pathOf(number), os.O_WRONLY); !errors.Is(err, fs.ErrNotExist) {
		return f, false, err
	}
	if err := disk.MakeDir(r.fsys, r.dir); err != nil {
		return nil, false, err
	}
	f, err = r.fsys.OpenFile(r.pathOf(number), os.O_WRONLY|os.O_CREATE)
	return f, true, err
}

// pruneBehind removes the files that lie over keptRoots before a block.
func (r *rootFiles) pruneBehind(number uint64) error {
	paths, err := disk.ListOn(r.fsys, r.dir, ".roots")
	for _, path := range paths {
		if !r.keepsAll && path < r.pathOf(number-min(number, keptRoots)) {
			if failure := r.fsys.Remove(path); !errors.Is(failure, fs.ErrNotExist) {
				err = errors.Join(err, failure)
			}
		}
	}
	return err
}

// copyFrom stores the roots that some blocks have, except for holes and blocks from before release 6.
func (r *rootFiles) copyFrom(blocks *recordstore.Store, span store.Span) error {
	oldest, _ := blocks.Range()
	for number := max(span.First, oldest); number <= span.Last; number++ {
		var roots bytes.Buffer
		first := number
		for ; number <= span.Last; number++ {
			place, err := blocks.TreePlace(number)
			if err != nil {
				break
			}
			roots.Write(place.Root[:])
		}
		if err := r.write(first, roots.Bytes()); err != nil {
			return err
		}
	}
	return nil
}
