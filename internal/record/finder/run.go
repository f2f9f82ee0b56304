package finder

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/store"
)

// A run's file is a list of pages, each with pageEntries entries and a checksum. The last page may have fewer. The name
// has the first and last block, the number of entries, and the start of the last block's hash.
const (
	pageBytes   = 4096
	pageEntries = (pageBytes - crc32.Size) / entryBytes
	runName     = "%012d-%012d-%d-%x.run"
)

// A run is a file with the sorted entries of a span of blocks.
type run struct {
	store.Span
	path      string
	count     int
	isDamaged atomic.Bool
}

func (r *run) pages() int { return (r.count + pageEntries - 1) / pageEntries }

// checksum also covers where a page belongs, so that it is valid nowhere else.
func (r *run) checksum(number int, entries []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE([]byte(filepath.Base(r.path)))+uint32(number), crc32.IEEETable, entries)
}

// write creates the run's file from its entries.
func (r *run) write(ctx context.Context, fsys disk.FS, entries iter.Seq2[entry, error]) error {
	return disk.WriteFileOn(fsys, r.path, func(w io.Writer) error {
		page, written := make([]byte, 0, pageBytes), 0
		for e, err := range entries {
			if err != nil {
				return err
			}
			page = e.appendTo(page)
			if written++; written%pageEntries != 0 && written != r.count {
				continue
			}
			_, err := w.Write(binary.BigEndian.AppendUint32(page, r.checksum((written-1)/pageEntries, page)))
			if err = errors.Join(err, ctx.Err()); err != nil {
				return err
			}
			page = page[:0]
		}
		return nil
	})
}

// A runReader reads a run page by page.
type runReader struct {
	*run
	file disk.File
	page int     // the page that was read last
	rest []entry // its entries, less those that have been passed

	bytes   [pageBytes]byte
	entries [pageEntries]entry
}

func (r *run) open(fsys disk.FS) (*runReader, error) {
	file, err := fsys.OpenFile(r.path, os.O_RDONLY)
	return &runReader{run: r, file: file, page: -1}, err
}

// read moves to the start of a page. After the last page, it leaves no entry.
func (r *runReader) read(page int) error {
	if r.page, r.rest = page, r.entries[:0]; page >= r.pages() {
		return nil
	}
	size := min(pageEntries, r.count-page*pageEntries) * entryBytes
	n, err := r.file.ReadAt(r.bytes[:size+crc32.Size], int64(page)*pageBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if n < size+crc32.Size || binary.BigEndian.Uint32(r.bytes[size:]) != r.checksum(page, r.bytes[:size]) {
		return fmt.Errorf("%s: %w", r.path, disk.ErrCorrupt)
	}
	for encoded := range slices.Chunk(r.bytes[:size], entryBytes) {
		r.rest = append(r.rest, readEntry(encoded))
	}
	return nil
}

// advance passes one entry.
func (r *runReader) advance() error {
	if r.rest = r.rest[1:]; len(r.rest) > 0 {
		return nil
	}
	return r.read(r.page + 1)
}

// seek moves to the first entry that is not before the given one. Keys are spread evenly, so interpolation usually takes
// one or two reads. Bisection bounds the other cases.
func (r *runReader) seek(to entry) error {
	const interpolations = 4
	low, high := 0, r.pages() // The entry is on one of the pages from low to high.
	lowKey, highKey := Key(0), Key(1<<keyBits)
	for reads := 0; low < high; reads++ {
		fraction := 0.5
		if reads < interpolations {
			fraction = float64(to.key-lowKey) / float64(highKey-lowKey+1)
		}
		if err := r.read(low + int(fraction*float64(high-low))); err != nil {
			return err
		}
		switch i, _ := slices.BinarySearchFunc(r.rest, to, entry.compare); i {
		case 0:
			high, highKey = r.page, r.rest[0].key
		case len(r.rest):
			low, lowKey = r.page+1, r.rest[i-1].key
		default:
			r.rest = r.rest[i:]
			return nil
		}
	}
	return r.read(low)
}

// find returns at most limit places of an entry's key, from the entry's place on.
func (r *run) find(fsys disk.FS, from entry, limit int) (places []Place, err error) {
	in, err := r.open(fsys)
	if err != nil {
		return nil, err
	}
	defer in.file.Close()
	for err = in.seek(from); err == nil; err = in.advance() {
		if len(in.rest) == 0 || in.rest[0].key != from.key || len(places) == limit {
			return places, nil
		}
		if n := len(places); n == 0 || places[n-1] != in.rest[0].place {
			places = append(places, in.rest[0].place)
		}
	}
	return nil, err
}

// merged yields the entries of several runs in order.
func merged(fsys disk.FS, runs []*run) iter.Seq2[entry, error] {
	return func(yield func(entry, error) bool) {
		hasFailed := func(r *run, err error) bool {
			if err != nil {
				r.noteDamage(err)
				yield(entry{}, err)
			}
			return err != nil
		}
		var readers []*runReader
		for _, r := range runs {
			in, err := r.open(fsys)
			if hasFailed(r, err) {
				return
			}
			defer in.file.Close()
			if readers = append(readers, in); hasFailed(r, in.read(0)) {
				return
			}
		}
		for {
			var least *runReader
			for _, in := range readers {
				if len(in.rest) > 0 && (least == nil || in.rest[0].compare(least.rest[0]) < 0) {
					least = in
				}
			}
			if least == nil || !yield(least.rest[0], nil) || hasFailed(least.run, least.advance()) {
				return
			}
		}
	}
}
