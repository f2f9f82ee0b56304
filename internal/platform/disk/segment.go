package disk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// A stored log record is a header, which has the record's length and checksum, followed by the record's bytes. A record
// starts where the previous record ends, or else on the next page boundary. A segment's file name holds the number of
// its first record, its salt and the version of the format.
const (
	headerBytes = 8
	segmentName = "%020d.%08x.v3.log"
	pageBytes   = 4096
)

// A segment is one file of a Log, with an index of its records in memory.
type segment struct {
	file    File
	first   uint64 // first is the number of records[0].
	salt    uint32 // salt is random, and goes into each record's checksum.
	records []record
	bytes   int64 // bytes is the space that the records take in file, without the gaps between them.
	holes   int   // holes counts the records that are holes.

	// These fields are guarded by Log.flushing.
	written int64 // written is the offset up to which file has been written back to the device.
	synced  int64 // synced is the offset up to which file is durable.
	indexed int   // indexed counts the entries of the index file, up to the last intact one.
	// unproven has the records that Open could not write again, because the disk was full.
	unproven []record

	uncached atomic.Bool // uncached is set once the segment has been dropped from the page cache.

	isIndexDamaged bool // isIndexDamaged says that the scan found a bad entry among the indexed ones.

	allocated int64 // allocated is the size of file. Only the goroutine that changes the log uses it.
	reused    bool  // reused marks a recycled file. Its pages are cached already or would have to be read.
	cached    int64 // cached is the offset that cacheAhead has reached. Only cacheAhead uses it.
}

// A record describes where one log record lies in its segment.
type record struct {
	start, end int64    // start and end are the offsets of the stored record, including its header.
	sums       []uint32 // sums has a checksum for each pageBytes, so that a part can be verified alone.
	isHole     bool     // isHole marks a record that was synced, and cannot be read.
}

// length returns the length of the record as a reader sees it.
func (r *record) length() int64 {
	return r.end - r.start - headerBytes
}

// next returns the number that follows the segment's last record.
func (s *segment) next() uint64 { return s.first + uint64(len(s.records)) }

// end returns the offset at which the last record ends.
func (s *segment) end() int64 {
	if len(s.records) == 0 {
		return 0
	}
	return s.records[len(s.records)-1].end
}

// add appends a record to the segment's index.
func (s *segment) add(r record) {
	s.records = append(s.records, r)
	s.bytes += r.end - r.start
	if r.isHole {
		s.holes++
	}
}

// truncateFrom drops the records from number on from the segment's index. It does not change the file.
func (s *segment) truncateFrom(number uint64) {
	kept := s.records[:min(number, s.next())-s.first]
	s.records = s.records[:0]
	s.bytes, s.holes = 0, 0
	for _, r := range kept {
		s.add(r)
	}
	s.unproven = slices.DeleteFunc(s.unproven, func(r record) bool { return r.end > s.end() })
	s.synced = min(s.synced, s.end())
	s.written = min(s.written, s.end())
}

// read fills p from a record, starting at offset.
func (s *segment) read(r *record, p []byte, offset int64) error {
	_, err := s.file.ReadAt(p, r.start+headerBytes+offset)
	return err
}

// pageEnd rounds offset up to a page boundary.
func pageEnd(offset int64) int64 { return (offset + pageBytes - 1) &^ (pageBytes - 1) }

func lengthOf(parts [][]byte) (length int64) {
	for _, part := range parts {
		length += int64(len(part))
	}
	return length
}

// pageSums returns the checksum of each pageBytes of the record that consists of parts.
func pageSums(parts ...[]byte) []uint32 {
	sums := make([]uint32, pageEnd(lengthOf(parts))/pageBytes)
	at := 0
	for _, part := range parts {
		for len(part) > 0 {
			n := min(len(part), pageBytes-at%pageBytes)
			sums[at/pageBytes] = crc32.Update(sums[at/pageBytes], castagnoli, part[:n])
			at += n
			part = part[n:]
		}
	}
	return sums
}

// checksum returns the checksum for a record's header. Its initial value depends on the record's number and is never 0,
// so neither a misplaced record nor a run of zeros is valid. The initial value also depends on the salt: after the last
// record of a recycled file lie bytes that clients chose, and without the salt a client could forge a record there.
func (s *segment) checksum(number uint64, parts ...[]byte) uint32 {
	sum := (uint32(number)+s.salt)<<1 | 1
	for _, part := range parts {
		sum = crc32.Update(sum, castagnoli, part)
	}
	return sum
}

// createSegment returns an empty segment that starts at first, in a recycled file if one is available.
func (l *Log) createSegment(first uint64) (s *segment, err error) {
	s = &segment{first: first, salt: rand.Uint32()}
	path := filepath.Join(l.dir, fmt.Sprintf(segmentName, s.first, s.salt))
	if err := l.recycled.reuse(path); err != nil {
		return nil, err
	}
	if s.file, err = l.fsys.OpenFile(path, os.O_RDWR|os.O_CREATE); err != nil {
		return nil, err
	}
	if s.allocated, err = s.file.Size(); err != nil {
		return nil, errors.Join(err, s.file.Close())
	}
	s.reused = s.allocated > 0
	if l.options.isIndexed() {
		// Even an empty index file shows that the log has been written with an index.
		if err := l.writeIndex(s, 0, nil, false); err != nil {
			return nil, errors.Join(err, s.file.Close())
		}
	}
	return s, nil
}

// SegmentLength returns the offset at which the valid records of a segment file end. It fails for any other file.
func SegmentLength(path string) (int64, error) {
	s, err := scanSegment(OS, path, true)
	if err != nil {
		return 0, err
	}
	return s.end(), s.file.Close()
}

// scanSegments opens the segments of dir in order, and finds their records.
func scanSegments(fsys FS, dir string, readOnly bool) ([]*segment, error) {
	paths, err := ListOn(fsys, dir, ".log")
	if err != nil {
		return nil, err
	}
	segments := make([]*segment, len(paths))
	var scans errgroup.Group
	scans.SetLimit(4)
	for i, path := range paths {
		scans.Go(func() (err error) {
			segments[i], err = scanSegment(fsys, path, readOnly)
			return err
		})
	}
	return segments, scans.Wait()
}

// scanSegment opens one segment file, and finds its records.
func scanSegment(fsys FS, path string, readOnly bool) (s *segment, err error) {
	s = new(segment)
	if _, err := fmt.Sscanf(filepath.Base(path), segmentName, &s.first, &s.salt); err != nil || filepath.Ext(path) != ".log" {
		return nil, fmt.Errorf("%s is not in this version's format; run the version that wrote it", path)
	}
	open := func(path string) (File, error) { return fsys.OpenFile(path, os.O_RDWR) }
	if readOnly {
		open = func(path string) (File, error) { return openToRead(fsys, path) }
	}
	if s.file, err = open(path); err != nil {
		return nil, err
	}
	// The index is read first, because another process may be extending both files.
	ends, err := s.readIndex(fsys, s.indexPath())
	if err != nil {
		return nil, errors.Join(err, s.file.Close())
	}
	s.indexed, s.isIndexDamaged = len(ends), slices.Contains(ends, -1)
	inlined, err := s.showInlined(fsys)
	if err != nil {
		return nil, errors.Join(err, s.file.Close())
	}
	if inlined != nil {
		ends, s.isIndexDamaged = inlined.ends, true
	}
	return s, s.scanWithHoles(ends)
}

// scanWithHoles finds the records of the segment's file, and the holes among them. ends is the segment's index.
func (s *segment) scanWithHoles(ends []int64) (err error) {
	if s.allocated, err = s.file.Size(); err != nil {
		return err
	}
	in := &scanBuffer{file: s.file, fileSize: s.allocated}
	for found := true; found && err == nil; {
		in.skipsUnreadable = len(s.records)+1 < len(ends)
		if found, err = s.scanNext(in); !found && err == nil {
			found, err = s.skipHole(in, ends)
		}
	}
	s.written, s.synced = s.end(), s.end()
	return err
}

// scanNext adds the segment's next record, if that record is intact.
func (s *segment) scanNext(in *scanBuffer) (found bool, err error) {
	if found, err = s.scanRecord(in, s.end()); found || err != nil {
		return found, err
	}
	return s.scanRecord(in, pageEnd(s.end()))
}

// scanRecord adds the segment's next record, if that record lies intact at start.
func (s *segment) scanRecord(in *scanBuffer, start int64) (found bool, err error) {
	header, err := in.at(start, headerBytes)
	if header == nil {
		return false, err
	}
	size, sum := headerBytes+int64(binary.LittleEndian.Uint32(header)), binary.LittleEndian.Uint32(header[4:])
	stored, err := in.at(start, size)
	if stored == nil || sum != s.checksum(s.next(), stored[headerBytes:]) {
		return false, err
	}
	s.add(record{start: start, end: start + size, sums: pageSums(stored[headerBytes:])})
	return true, nil
}

// A scanBuffer serves small reads of a file from a buffer that it fills in large reads.
type scanBuffer struct {
	file     File
	fileSize int64
	offset   int64
	bytes    []byte // bytes is the content of the file from offset on.
	// skipsUnreadable makes at return nil for a range that the device cannot read, instead of an error.
	skipsUnreadable bool
}

// at returns a range of the file, which is valid until the next call. It returns nil if the range goes beyond the end
// of the file.
func (w *scanBuffer) at(offset, length int64) ([]byte, error) {
	if offset+length > w.fileSize {
		return nil, nil
	}
	inside := offset >= w.offset && offset+length <= w.offset+int64(len(w.bytes))
	if !inside {
		size := int(min(max(length, pieceBytes), w.fileSize-offset))
		w.offset = offset
		w.bytes = slices.Grow(w.bytes[:0], size)[:size]
		if _, err := w.file.ReadAt(w.bytes, offset); err != nil {
			w.bytes = w.bytes[:length] // The bad sector may lie beyond the range.
			if _, err = w.file.ReadAt(w.bytes, offset); err != nil {
				w.bytes = w.bytes[:0]
				if w.skipsUnreadable && isUnreadable(err) {
					err = nil
				}
				return nil, err
			}
		}
	}
	return w.bytes[offset-w.offset:][:length], nil
}

// removeAll deletes segments, newest first, so that a crash leaves a prefix of them.
func (l *Log) removeAll(segments []*segment) error {
	for _, s := range slices.Backward(segments) {
		if err := errors.Join(l.fsys.Remove(s.file.Name()), s.file.Close()); err != nil {
			return err
		}
		if l.options.KeepHoles { // Such a log would keep a segment that came back beyond a gap.
			if err := l.fsys.SyncDir(l.dir); err != nil {
				return err
			}
		}
	}
	return nil
}
