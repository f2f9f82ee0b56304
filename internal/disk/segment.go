package disk

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"
)

// A record is its length, its checksum and its bytes. A segment's name has its first record and the format's version.
const (
	headerBytes = 8
	segmentName = "%020d.v1.log"
)

type segment struct {
	file  *os.File
	first uint64
	ends  []int64 // where each record ends

	written, synced int64 // guarded by Log.flushing
}

func (s *segment) next() uint64 { return s.first + uint64(len(s.ends)) }

func (s *segment) size() int64 {
	if len(s.ends) == 0 {
		return 0
	}
	return s.ends[len(s.ends)-1]
}

// checksum covers the record's number too, so a record in the wrong place is a bad one, and so are zeros.
func checksum(number uint64, record []byte) uint32 {
	return crc32.Update(uint32(number)<<1|1, castagnoli, record)
}

func createSegment(dir string, first uint64, bytes int64) (*segment, error) {
	file, err := os.OpenFile(filepath.Join(dir, fmt.Sprintf(segmentName, first)), os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o644)
	if err != nil {
		return nil, err
	}
	preallocate(file, bytes)
	return &segment{file: file, first: first}, nil
}

// scanSegments opens the segments of dir in order, each with its records up to the first bad one.
func scanSegments(dir string, readOnly bool) ([]*segment, error) {
	paths, err := filepath.Glob(filepath.Join(dir, "*.log"))
	if err != nil {
		return nil, err
	}
	open := func(path string) (*os.File, error) { return os.OpenFile(path, os.O_RDWR, 0) }
	if readOnly {
		open = openToRead
	}
	segments := make([]*segment, len(paths))
	var scans errgroup.Group
	scans.SetLimit(4)
	for i, path := range paths {
		s := new(segment)
		segments[i] = s
		scans.Go(func() (err error) {
			if _, err := fmt.Sscanf(filepath.Base(path), segmentName, &s.first); err != nil {
				return fmt.Errorf("%s is not in this version's format; run the version that wrote it", path)
			}
			if s.file, err = open(path); err != nil {
				return err
			}
			return s.scan()
		})
	}
	return segments, scans.Wait()
}

func (s *segment) scan() error {
	info, err := s.file.Stat()
	if err != nil {
		return err
	}
	in := bufio.NewReaderSize(s.file, 256<<10)
	var header [headerBytes]byte
	var record []byte
	for s.size()+headerBytes <= info.Size() {
		if _, err := io.ReadFull(in, header[:]); err != nil {
			return err
		}
		length := int64(binary.LittleEndian.Uint32(header[:]))
		end := s.size() + headerBytes + length
		if end > info.Size() {
			break
		}
		record = slices.Grow(record[:0], int(length))[:length]
		if _, err := io.ReadFull(in, record); err != nil {
			return err
		}
		if binary.LittleEndian.Uint32(header[4:]) != checksum(s.next(), record) {
			break
		}
		s.ends = append(s.ends, end)
	}
	s.written, s.synced = s.size(), s.size()
	return nil
}

func (s *segment) remove() error { return errors.Join(os.Remove(s.file.Name()), s.file.Close()) }

// removeAll goes newest first, so that a crash leaves a prefix.
func removeAll(segments []*segment) error {
	for _, s := range slices.Backward(segments) {
		if err := s.remove(); err != nil {
			return err
		}
	}
	return nil
}
