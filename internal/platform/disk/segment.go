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

	"golang.org/x/sync/errgroup"
)

// A record is its length, its checksum and its bytes. It starts where the last one ends, or else on the next page.
// A segment's name has its first record, its salt and the format's version.
const (
	headerBytes = 8
	segmentName = "%020d.%08x.v3.log"
	pageBytes   = 4096
)

type segment struct {
	file    File
	first   uint64
	salt    uint32
	records []record
	bytes   int64 // that the records take in file, without the gaps between them
	links   []*link

	// Guarded by Log.flushing.
	written, synced int64
	syncedLinks     int // how many have durable names
	uncached        bool

	allocated int64 // the size of the file; only the goroutine that changes the log uses this
	reused    bool  // so it is in the page cache, or would have to be read
	cached    int64 // by cacheAhead, which alone uses this
}

// A record says where one lies in its segment.
type record struct {
	start, end int64     // with its header
	sums       []uint32  // of each pageBytes, so that a part can be checked without reading the whole
	borrowed   *borrowed // nil unless it has loans
}

func (r *record) length() int64 {
	if r.borrowed != nil {
		return r.borrowed.length
	}
	return r.end - r.start - headerBytes
}

func (s *segment) next() uint64 { return s.first + uint64(len(s.records)) }

// end returns where the last record ends.
func (s *segment) end() int64 {
	if len(s.records) == 0 {
		return 0
	}
	return s.records[len(s.records)-1].end
}

func (s *segment) add(r record) {
	s.records = append(s.records, r)
	s.bytes += r.end - r.start
	if r.borrowed != nil {
		r.borrowed.extend()
	}
}

// borrowedBytes returns how much of the lenders' files the segment keeps from being freed, leaving out their ends.
func (s *segment) borrowedBytes() (bytes int64) {
	for _, k := range s.links {
		bytes += k.to - k.from
	}
	return bytes
}

// files returns the segment's own file, and the linked ones.
func (s *segment) files() []File {
	files := []File{s.file}
	for _, k := range s.links {
		files = append(files, k.file)
	}
	return files
}

func (s *segment) close() (err error) {
	for _, file := range s.files() {
		err = errors.Join(err, file.Close())
	}
	return err
}

// cut forgets the records from number on.
func (s *segment) cut(number uint64) {
	kept := s.records[:min(number, s.next())-s.first]
	s.records, s.bytes = s.records[:0], 0
	for _, k := range s.links {
		k.from, k.to = 0, 0
	}
	for _, r := range kept {
		s.add(r)
	}
	s.synced, s.written = min(s.synced, s.end()), min(s.written, s.end())
}

// read fills p from a record, starting at offset.
func (s *segment) read(r *record, p []byte, offset int64) error {
	if r.borrowed != nil {
		return r.borrowed.read(s.file, r.start+headerBytes, p, offset)
	}
	_, err := s.file.ReadAt(p, r.start+headerBytes+offset)
	return err
}

// pageEnd returns the first boundary between pages that is not before offset.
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
			at, part = at+n, part[n:]
		}
	}
	return sums
}

// checksum covers the record's number too, so a record in the wrong place is a bad one, and so are zeros.
// Behind the last record of a reused file lie bytes that clients chose. Without the salt they could forge a record there.
func (s *segment) checksum(number uint64, parts ...[]byte) uint32 {
	sum := (uint32(number)+s.salt)<<1 | 1
	for _, part := range parts {
		sum = crc32.Update(sum, castagnoli, part)
	}
	return sum
}

func (l *Log) createSegment(first uint64) (s *segment, err error) {
	s = &segment{first: first, salt: rand.Uint32()}
	path := filepath.Join(l.dir, fmt.Sprintf(segmentName, s.first, s.salt))
	if err := l.spares.reuse(path); err != nil {
		return nil, err
	}
	if s.file, err = l.fsys.OpenFile(path, os.O_RDWR|os.O_CREATE); err != nil {
		return nil, err
	}
	if s.allocated, err = s.file.Size(); err != nil {
		return nil, errors.Join(err, s.file.Close())
	}
	s.reused = s.allocated > 0
	return s, nil
}

// SegmentLength returns where the good records of a segment file end. It fails for any other file.
func SegmentLength(path string) (int64, error) {
	s, err := scanSegment(OS, path, true)
	if err != nil {
		return 0, err
	}
	return s.end(), s.close()
}

// scanSegments opens the segments of dir in order, each with its records up to the first bad one.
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

func scanSegment(fsys FS, path string, readOnly bool) (s *segment, err error) {
	s = new(segment)
	if _, err := fmt.Sscanf(filepath.Base(path), segmentName, &s.first, &s.salt); err != nil {
		return nil, fmt.Errorf("%s is not in this version's format; run the version that wrote it", path)
	}
	open := func(path string) (File, error) { return fsys.OpenFile(path, os.O_RDWR) }
	if readOnly {
		open = func(path string) (File, error) { return openToRead(fsys, path) }
	}
	if s.file, err = open(path); err != nil {
		return nil, err
	}
	if err := s.openLinks(open); err != nil {
		return nil, err
	}
	return s, s.scan()
}

func (s *segment) scan() (err error) {
	if s.allocated, err = s.file.Size(); err != nil {
		return err
	}
	in := &window{file: s.file, fileSize: s.allocated}
	var buffer []byte
	for found := true; found && err == nil; {
		end := s.end()
		found, err = s.scanRecord(in, end, &buffer)
		if !found && err == nil {
			found, err = s.scanRecord(in, pageEnd(end), &buffer)
		}
	}
	s.written, s.synced = s.end(), s.end()
	return err
}

// scanRecord adds the segment's next record, if it lies at start. It uses buffer for a record that has loans.
func (s *segment) scanRecord(in *window, start int64, buffer *[]byte) (found bool, err error) {
	header, err := in.at(start, headerBytes)
	if header == nil {
		return false, err
	}
	word, sum := binary.LittleEndian.Uint32(header), binary.LittleEndian.Uint32(header[4:])
	size, flag := headerBytes+int64(word&^borrowsFlag), word&borrowsFlag
	stored, err := in.at(start, size)
	if stored == nil || sum != s.checksum(s.next(), stored[headerBytes:])^flag {
		return false, err
	}
	r := record{start: start, end: start + size}
	if flag == 0 {
		r.sums = pageSums(stored[headerBytes:])
	} else if intact, err := s.checkLoans(&r, stored[headerBytes:], buffer); !intact {
		return false, err
	}
	s.add(r)
	return true, nil
}

// A window reads a file in large steps.
type window struct {
	file     File
	fileSize int64
	offset   int64
	bytes    []byte // of the file, from offset on
}

// at returns bytes of the file, which are good until the next call. It returns nil if the file ends before they do.
func (w *window) at(offset, length int64) ([]byte, error) {
	if offset+length > w.fileSize {
		return nil, nil
	}
	inside := offset >= w.offset && offset+length <= w.offset+int64(len(w.bytes))
	if !inside {
		size := int(min(max(length, paceBytes), w.fileSize-offset))
		w.offset, w.bytes = offset, slices.Grow(w.bytes[:0], size)[:size]
		if _, err := w.file.ReadAt(w.bytes, offset); err != nil {
			return nil, err
		}
	}
	return w.bytes[offset-w.offset:][:length], nil
}

// removeAll goes newest first, so that a crash leaves a prefix.
func (l *Log) removeAll(segments []*segment) error {
	for _, s := range slices.Backward(segments) {
		if err := errors.Join(l.fsys.Remove(s.file.Name()), s.file.Close(), s.freeLinks(l.fsys)); err != nil {
			return err
		}
	}
	return nil
}
