package disk

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"os"
	"slices"
)

// One checksum cannot choose among the copies of hundreds of damaged sectors. So a log with Options.KeepHoles has a file beside each
// segment, with the checksum of each whole page of its records. Those of a record begin at the entry whose number is that of the
// file's page in which the record starts, so no two records share an entry.
//
// The sums only guide the mending of a record. So they are never synced, a failure to write them is ignored, and Open renews them.
const (
	// SumsSuffix follows the name of the segment file.
	SumsSuffix = ".sums"
	sumBytes   = 4
)

func (s *segment) sumsPath() string { return s.file.Name() + SumsSuffix }

// sumsSpan returns where the sums of a record lie in their file.
func (r *record) sumsSpan() (from, to int64) {
	from = r.start / pageBytes * sumBytes
	return from, from + r.length()/pageBytes*sumBytes
}

// hasSums reports whether a record is intact, and has a whole page.
func (r *record) hasSums() bool { return !r.isHole && r.length() >= pageBytes }

// withSums returns a copy of the records that have sums.
func withSums(records []record) (found []record) {
	for _, r := range records {
		if r.hasSums() {
			found = append(found, r)
		}
	}
	return found
}

// writeSums stores the sums of the result of withSums, unless they are there. It keeps those of any holes between.
func (l *Log) writeSums(s *segment, records []record) {
	if !l.options.KeepHoles || len(records) == 0 {
		return
	}
	f, err := l.fsys.OpenFile(s.sumsPath(), os.O_RDWR|os.O_CREATE)
	if err != nil {
		return
	}
	defer f.Close()
	first, _ := records[0].sumsSpan()
	_, last := records[len(records)-1].sumsSpan()
	stored := make([]byte, last-first)
	if _, err := ReadAround(f, stored, first); err != nil {
		return
	}
	wanted := slices.Clone(stored)
	for _, r := range records {
		from, to := r.sumsSpan()
		for i := range (to - from) / sumBytes {
			binary.LittleEndian.PutUint32(wanted[from-first+i*sumBytes:], r.sums[i])
		}
	}
	if !bytes.Equal(wanted, stored) {
		_, _ = f.WriteAt(wanted, first)
	}
}

// readSums returns what is stored of a record's sums, or nil.
func (l *Log) readSums(s *segment, r *record) (sums []uint32) {
	f, err := l.fsys.OpenFile(s.sumsPath(), os.O_RDONLY)
	if err != nil {
		return nil
	}
	defer f.Close()
	from, to := r.sumsSpan()
	stored := make([]byte, to-from)
	if _, err := ReadAround(f, stored, from); err != nil {
		return nil
	}
	for sum := range slices.Chunk(stored, sumBytes) {
		sums = append(sums, binary.LittleEndian.Uint32(sum))
	}
	return sums
}

// renewSums writes the sums that a crash or an earlier release has left out, and removes the files that have no segment.
func (l *Log) renewSums() error {
	paths, err := ListOn(l.fsys, l.dir, SumsSuffix)
	for _, path := range paths {
		if err == nil && !slices.ContainsFunc(l.segments, func(s *segment) bool { return s.sumsPath() == path }) {
			err = ignoreMissing(l.fsys.Remove(path))
		}
	}
	for _, s := range l.segments {
		l.writeSums(s, withSums(s.records))
	}
	return err
}

// PageMismatch is Mismatch for the record's page with that index, which must be one of PageSums.
func (r *Remains) PageMismatch(index int, page []byte) uint32 {
	return crc32.Checksum(page, castagnoli) ^ r.PageSums[index]
}
