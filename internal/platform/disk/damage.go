package disk

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"
)

// beyondBadRecord returns the valid records that follow the segment's first bad one, as a segment of the same file. It
// returns nil if there is none, or if more than the bad record's length or more than its content is damaged.
func (s *segment) beyondBadRecord() (*segment, error) {
	in := &scanBuffer{file: s.file, fileSize: s.allocated}
	rest := &segment{file: s.file, first: s.next() + 1, salt: s.salt}
	for _, badStart := range []int64{s.end(), pageEnd(s.end())} {
		header, err := in.at(badStart, headerBytes)
		if header == nil {
			return nil, err
		}
		badEnd := badStart + headerBytes + int64(binary.LittleEndian.Uint32(header)&^referencesFlag)
		// This comes first, because a wrong length may still lead to the next record, and so skip an intact one.
		if rest, err := s.fromBadLength(in, badStart); rest != nil || err != nil {
			return rest, err
		}
		for _, start := range []int64{badEnd, pageEnd(badEnd)} {
			if found, err := rest.scanRecord(in, start); err != nil {
				return nil, err
			} else if found {
				return rest, rest.scan()
			}
		}
	}
	return nil, nil
}

// maxRepairedLength bounds the search of fromBadLength, which may run over old bytes whenever a log is opened.
const maxRepairedLength = 8 << 20

// fromBadLength is beyondBadRecord for a record at start of which only the length is damaged, and includes that record.
// The record ends where its checksum fits. Among so many places one may fit by chance, so a valid record must follow,
// or the length must be wrong in only one byte.
func (s *segment) fromBadLength(in *scanBuffer, start int64) (*segment, error) {
	stored, err := in.at(start, min(headerBytes+maxRepairedLength, s.allocated-start))
	if err != nil || binary.LittleEndian.Uint64(stored) == 0 {
		return nil, err
	}
	want, sum := binary.LittleEndian.Uint32(stored[4:]), s.checksum(s.next())
	for end := int64(headerBytes); end < int64(len(stored)); end++ {
		sum = updateByte(sum, stored[end])
		flag := sum ^ want
		if flag != 0 {
			continue
		}
		r := record{start: start, end: start + end + 1}
		wrongBits := binary.LittleEndian.Uint32(stored) ^ (uint32(end+1-headerBytes) | flag)
		isOneByte := wrongBits>>(bits.TrailingZeros32(wrongBits)&^7) <= 0xff
		rest := &segment{file: s.file, first: s.next(), salt: s.salt}
		rest.add(r)
		if err := rest.scan(); err != nil || len(rest.records) > 1 || isOneByte {
			return rest, err
		}
	}
	return nil, nil
}

// The search of beyondBadRange runs over bytes that clients chose, and each place that it tries is a guess at the salt.
// So it tries few. A pair of forged records is accepted once in 2^31 / (maxSearchedPairs * maxLostRecords) searches,
// which is a million. A forged record in front of a true one is accepted once in 2^31 / maxSearchedPlaces searches
// that find true ones, which is 65,000.
const (
	maxSearchedPlaces = 1 << 15
	maxSearchedPairs  = 8
	maxLostRecords    = 256
	// maxSearchedBytes bounds both the damaged range, and the first two records after it.
	maxSearchedBytes = 1 << 20
)

// beyondBadRange is beyondBadRecord for damage that has wiped out headers, as a lost sector does. It looks for a pair:
// two records in a row, whose checksums are those of consecutive numbers. Lengths alone would not do, because call data
// is full of bytes that read as lengths.
func (s *segment) beyondBadRange() (*segment, error) {
	const windowBytes = 3 * maxSearchedBytes
	window, err := (&scanBuffer{file: s.file, fileSize: s.allocated}).at(s.end(), min(windowBytes, s.allocated-s.end()))
	if err != nil {
		return nil, err
	}
	in := &scanBuffer{file: s.file, fileSize: s.end() + int64(len(window)), offset: s.end(), bytes: window}
	seeds := seedFinder{bytes: window}
	places, pairs := 0, 0
	for start := s.end(); start < min(s.end()+maxSearchedBytes, in.fileSize); start++ {
		second, mayBeFirst := in.afterRecordAt(start)
		if _, mayBeSecond := in.afterRecordAt(second); !mayBeFirst || !mayBeSecond {
			continue
		}
		if places++; places > maxSearchedPlaces || pairs == maxSearchedPairs {
			break
		}
		seed := seeds.ofRecordAt(start - s.end())
		if seeds.ofRecordAt(second-s.end()) != seed+seedStep {
			continue
		}
		pairs++
		if lost := (seed - s.checksum(s.next()+1)) / seedStep; lost < maxLostRecords {
			rest := &segment{file: s.file, first: s.next() + 1 + uint64(lost), salt: s.salt}
			if found, err := rest.scanRecord(in, start); err != nil {
				return nil, err
			} else if found {
				return rest, rest.scan()
			}
		}
	}
	return nil, nil
}

// afterRecordAt returns where the next record would start, if the length at start allows for a record of at most
// maxSearchedBytes. The buffer must hold all that it may read.
func (w *scanBuffer) afterRecordAt(start int64) (next int64, mayBeRecord bool) {
	header, _ := w.at(start, headerBytes)
	if header == nil {
		return start, false
	}
	length := int64(binary.LittleEndian.Uint32(header))
	end := start + headerBytes + length
	if length == 0 || length > maxSearchedBytes || end > w.fileSize {
		return start, false
	}
	padding, _ := w.at(end, min(pageEnd(end), w.fileSize)-end)
	if !slices.ContainsFunc(padding, func(b byte) bool { return b != 0 }) {
		return pageEnd(end), true
	}
	return end, true
}

// beyondDamage returns the valid records that can be found after the segment's end, or nil.
func (s *segment) beyondDamage() (*segment, error) {
	rest, err := s.beyondBadRecord()
	if rest == nil && err == nil {
		return s.beyondBadRange()
	}
	return rest, err
}

// setAside copies to Options.SetAside, durably, the valid records that Open is about to drop. The first of segments is
// the last that the log keeps.
func (l *Log) setAside(segments []*segment) error {
	if l.options.SetAside == "" {
		return nil
	}
	var dropped []*segment
	for i, s := range segments {
		for part := s; part != nil; {
			if i > 0 || part != s {
				dropped = append(dropped, part)
			}
			rest, err := part.beyondDamage()
			if err != nil {
				return err
			}
			part = rest
		}
	}
	if len(dropped) == 0 {
		return nil
	}
	aside, err := Open(l.options.SetAside, Options{FS: l.fsys})
	if err != nil {
		return err
	}
	before := aside.Next()
	if err = errors.Join(aside.appendFrom(dropped), aside.Sync()); err != nil {
		// The log still has these records. If the disk is full, part of a copy would only keep it so.
		err = errors.Join(fmt.Errorf("set the records beyond damage aside: %w", err), aside.TruncateFrom(before))
	}
	return errors.Join(err, aside.Close())
}

// appendFrom appends the records of another log's segments. It leaves out those that l has already, from an attempt
// that a crash cut short.
func (l *Log) appendFrom(segments []*segment) error {
	held := map[[sha256.Size]byte]int{}
	for number := l.First(); number < l.Next(); number++ {
		content, err := l.Read(number)
		if err != nil {
			return err
		}
		held[sha256.Sum256(content)]++
	}
	for _, s := range segments {
		for _, r := range s.records {
			content := make([]byte, r.length())
			if err := s.read(&r, content, 0); err != nil {
				return err
			}
			if sum := sha256.Sum256(content); held[sum] > 0 {
				held[sum]--
			} else if err := l.Append(content); err != nil {
				return err
			}
		}
	}
	return nil
}
