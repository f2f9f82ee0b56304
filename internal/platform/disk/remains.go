package disk

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
)

// ReadAround fills p from an offset, with zeros for the pages that the disk cannot read, and for what lies beyond the file's end.
// isReadable is false if there was such a page.
func ReadAround(f File, p []byte, offset int64) (isReadable bool, err error) {
	n, err := f.ReadAt(p, offset)
	clear(p[n:])
	if errors.Is(err, io.EOF) {
		return true, nil
	}
	if !IsDamage(err) {
		return true, err
	}
	for at, end := offset, offset+int64(len(p)); at < end; at = pageEnd(at + 1) {
		if _, err := f.ReadAt(p[at-offset:min(pageEnd(at+1), end)-offset], at); err != nil && !isUnreadable(err) {
			return false, err
		}
	}
	return false, nil
}

// Remains are what a disk still holds of a damaged record. They are the only bytes that this package returns unchecked.
type Remains struct {
	// Bytes ends with the record's last byte, and begins some bytes before its first. An unreadable page is zeros.
	Bytes []byte
	// Length is the record's length, or 0 if its header is damaged too.
	Length int
	// Sum is the checksum in the record's header, and Seed is its initial value on that disk.
	Sum, Seed uint32
	// ToPage is the distance from the record's first byte to the start of a page on that disk, if Length is known.
	ToPage uint16
	// PageSums has the checksum of each whole 4 KiB of the record, if this disk has stored those. Any may be wrong.
	PageSums []uint32
}

// Matches reports whether some bytes have the record's checksum.
func (r *Remains) Matches(record []byte) bool { return r.Mismatch(record) == 0 }

// Mismatch returns the bits in which the CRC of some bytes differs from the record's.
func (r *Remains) Mismatch(record []byte) uint32 {
	return crc32.Update(r.Seed, castagnoli, record) ^ r.Sum
}

// After returns Remains with only the checksum, which matches what follows start in the record.
func (r *Remains) After(start []byte) *Remains {
	return &Remains{Sum: r.Sum, Seed: crc32.Update(r.Seed, castagnoli, start)}
}

// MayHaveLength reports whether the record can have had that length.
func (r *Remains) MayHaveLength(length int) bool {
	before := len(r.Bytes) - length - headerBytes
	return 0 <= before && before < pageBytes && (r.Length == 0 || r.Length == length)
}

// Remains returns what is left of a record that is a hole, which may be nothing.
func (l *Log) Remains(number uint64) (r Remains) {
	l.reading.RLock()
	defer l.reading.RUnlock()
	s, hole := l.findHole(number)
	if s == nil {
		return r
	}
	r.Bytes = make([]byte, hole.end-hole.start)
	if _, err := ReadAround(s.file, r.Bytes, hole.start); err != nil {
		return Remains{}
	}
	for _, start := range []int64{hole.start, pageEnd(hole.start)} {
		length := hole.end - start - headerBytes
		if length <= 0 {
			break
		}
		if header := r.Bytes[start-hole.start:]; int64(binary.LittleEndian.Uint32(header)) == length {
			r.Length, r.Sum, r.Seed = int(length), binary.LittleEndian.Uint32(header[4:]), s.checksum(number)
			r.ToPage = uint16(pageEnd(start+headerBytes) - start - headerBytes)
			r.PageSums = l.readSums(s, &record{start: start, end: hole.end})
		}
	}
	return r
}

// findHole is find for a record that is damaged.
func (l *Log) findHole(number uint64) (*segment, record) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	i := l.index(number)
	if i < 0 || number >= l.segments[i].next() || !l.segments[i].records[number-l.segments[i].first].isHole {
		return nil, record{}
	}
	return l.segments[i], l.segments[i].records[number-l.segments[i].first]
}
