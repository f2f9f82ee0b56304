package verdictstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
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
	sumBytes  = 4
	// rootsPerFile roots take 2 MiB, and keptRoots last 24 days at a block a second. An archive keeps all.
	rootsPerFile = 1 << 16
	keptRoots    = 32 * rootsPerFile
)

// rootFiles holds the root of each block at an offset that follows from its number. A root that is not known reads as zeros.
// So does a damaged one, which would otherwise spread to each new disk. The roots' checksums follow them in the same file. Release 6
// wrote none, which reads as 0, so whoever uses roots also checks them against the peaks of a later block.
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

func offsetOfSum(number uint64) int64 {
	return rootsPerFile*rootBytes + int64(number%rootsPerFile*sumBytes)
}

// sumOf returns the checksum of a root, which is 0 for one that is not known.
func sumOf(root []byte) uint32 {
	if [rootBytes]byte(root) == [rootBytes]byte{} {
		return 0
	}
	return crc32.ChecksumIEEE(root)
}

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
	sums := make([]byte, len(roots)/rootBytes*sumBytes)
	_, err = disk.ReadAround(f, roots, offsetOfRoot(span.First))
	_, errOfSums := disk.ReadAround(f, sums, offsetOfSum(span.First))
	for root := range slices.Chunk(roots, rootBytes) {
		if sum := binary.BigEndian.Uint32(sums); sum != 0 && sum != sumOf(root) {
			clear(root)
		}
		sums = sums[sumBytes:]
	}
	return roots, errors.Join(err, errOfSums)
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
	var sums []byte
	for root := range slices.Chunk(roots, rootBytes) {
		sums = binary.BigEndian.AppendUint32(sums, sumOf(root))
	}
	if _, err = f.WriteAt(roots, offsetOfRoot(first)); err == nil {
		_, err = f.WriteAt(sums, offsetOfSum(first))
	}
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
