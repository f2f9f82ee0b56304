package disk

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"
)

// A record is its length, its checksum and its bytes. A segment's name has its first record, its salt and the format's
// version.
const (
	headerBytes = 8
	segmentName = "%020d.%08x.v2.log"
	pageBytes   = 4096
)

type segment struct {
	file  File
	first uint64
	salt  uint32
	ends  []int64    // where each record ends
	sums  [][]uint32 // of each pageBytes of each record, so that a part can be checked without reading the whole

	// Guarded by Log.flushing.
	written, synced int64
	uncached        bool

	reused bool  // so it is in the page cache, or would have to be read
	cached int64 // by cacheAhead, which alone uses this
}

func (s *segment) next() uint64 { return s.first + uint64(len(s.ends)) }

func (s *segment) size() int64 {
	if len(s.ends) == 0 {
		return 0
	}
	return s.ends[len(s.ends)-1]
}

func (s *segment) add(end int64, sums []uint32) {
	s.ends, s.sums = append(s.ends, end), append(s.sums, sums)
}

func pageSums(record []byte) []uint32 {
	sums := make([]uint32, 0, len(record)/pageBytes+1)
	for page := range slices.Chunk(record, pageBytes) {
		sums = append(sums, crc32.Checksum(page, castagnoli))
	}
	return sums
}

// checksum covers the record's number too, so a record in the wrong place is a bad one, and so are zeros.
// Behind the last record of a reused file lie bytes that clients chose. Without the salt they could forge a record there.
func (s *segment) checksum(number uint64, record []byte) uint32 {
	return crc32.Update((uint32(number)+s.salt)<<1|1, castagnoli, record)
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
	if fileSize, err := s.file.Size(); err == nil {
		s.reused = fileSize > 0
	}
	s.file.Preallocate(l.options.SegmentBytes)
	return s, nil
}

// SegmentLength returns how many bytes the good records of a segment file take. It fails for any other file.
func SegmentLength(path string) (int64, error) {
	s, err := scanSegment(OS, path, true)
	if err != nil {
		return 0, err
	}
	return s.size(), s.file.Close()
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
	if readOnly {
		s.file, err = openToRead(fsys, path)
	} else {
		s.file, err = fsys.OpenFile(path, os.O_RDWR)
	}
	if err != nil {
		return nil, err
	}
	return s, s.scan()
}

func (s *segment) scan() error {
	fileSize, err := s.file.Size()
	if err != nil {
		return err
	}
	in := bufio.NewReaderSize(io.NewSectionReader(s.file, 0, fileSize), int(min(fileSize, 256<<10)))
	var header [headerBytes]byte
	var record []byte
	for s.size()+headerBytes <= fileSize {
		if _, err := io.ReadFull(in, header[:]); err != nil {
			return err
		}
		length := int64(binary.LittleEndian.Uint32(header[:]))
		end := s.size() + headerBytes + length
		if end > fileSize {
			break
		}
		record = slices.Grow(record[:0], int(length))[:length]
		if _, err := io.ReadFull(in, record); err != nil {
			return err
		}
		if binary.LittleEndian.Uint32(header[4:]) != s.checksum(s.next(), record) {
			break
		}
		s.add(end, pageSums(record))
	}
	s.written, s.synced = s.size(), s.size()
	return nil
}

// removeAll goes newest first, so that a crash leaves a prefix.
func (l *Log) removeAll(segments []*segment) error {
	for _, s := range slices.Backward(segments) {
		if err := errors.Join(l.fsys.Remove(s.file.Name()), s.file.Close()); err != nil {
			return err
		}
	}
	return nil
}
