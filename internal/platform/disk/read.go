package disk

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
)

// Read returns a record, after verifying its checksums.
func (l *Log) Read(number uint64) ([]byte, error) { return l.ReadInto(number, nil) }

// ReadInto is like Read, but puts the record at the start of buffer if buffer has the capacity.
func (l *Log) ReadInto(number uint64, buffer []byte) ([]byte, error) {
	l.reading.RLock()
	defer l.reading.RUnlock()
	s, r := l.find(number)
	if s == nil {
		return nil, l.errMissing(number)
	}
	buffer = slices.Grow(buffer[:0], int(r.length()))[:r.length()]
	if err := l.readPages(s, &r, number, buffer, 0); err != nil {
		return nil, err
	}
	return buffer, nil
}

var scratchPages = sync.Pool{New: func() any { return new([]byte) }}

// ReadAt fills p with the part of a record that starts at offset, after verifying the pages that the part lies in.
func (l *Log) ReadAt(number uint64, p []byte, offset int64) error {
	l.reading.RLock()
	defer l.reading.RUnlock()
	s, r := l.find(number)
	if s == nil {
		return l.errMissing(number)
	}
	end := offset + int64(len(p))
	if offset < 0 || end > r.length() {
		return fmt.Errorf("%d bytes at %d in record %d of %s: %w", len(p), offset, number, l.dir, ErrNoRecord)
	}
	if s.uncached.Load() {
		l.CacheOnly(number, offset, int64(len(p)))
	}
	from := offset &^ (pageBytes - 1)
	to := min(r.length(), pageEnd(end))
	scratch := scratchPages.Get().(*[]byte)
	defer scratchPages.Put(scratch)
	pages := slices.Grow((*scratch)[:0], int(to-from))[:to-from]
	if len(pages) <= pieceBytes {
		*scratch = pages
	}
	if err := l.readPages(s, &r, number, pages, from); err != nil {
		return err
	}
	copy(p, pages[offset-from:])
	return nil
}

// readPages reads whole pages of a record, and verifies their checksums. offset must be a multiple of pageBytes.
func (l *Log) readPages(s *segment, r *record, number uint64, pages []byte, offset int64) error {
	isDamaged, err := s.readChecked(r, pages, offset)
	if isDamaged {
		return errors.Join(l.damaged(s, number), err)
	}
	return err
}

// readChecked is readPages without any note of the damage that it finds.
func (s *segment) readChecked(r *record, pages []byte, offset int64) (isDamaged bool, err error) {
	if err := s.read(r, pages, offset); err != nil {
		return isUnreadable(err), err
	}
	sums := pageSums(pages)
	return !slices.Equal(sums, r.sums[offset/pageBytes:][:len(sums)]), nil
}

// markHolesFrom marks the records of a segment from number on, up to the first that begins with an intact page. So a file
// that has lost its end is repaired at once, and not one record at a time as readers come to them.
func (l *Log) markHolesFrom(s *segment, number uint64) {
	page := make([]byte, pageBytes)
	for ; ; number++ {
		holder, r := l.find(number)
		if holder != s {
			return
		}
		if isDamaged, _ := s.readChecked(&r, page[:min(r.length(), pageBytes)], 0); !isDamaged {
			return
		}
		l.markHole(s, number)
	}
}

// find returns a record and its segment. The segment is nil if the log does not hold the record.
func (l *Log) find(number uint64) (*segment, record) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	i := l.index(number)
	if i < 0 || number >= l.segments[i].next() || l.segments[i].records[number-l.segments[i].first].isHole {
		return nil, record{}
	}
	s := l.segments[i]
	return s, s.records[number-s.first]
}

// errMissing returns the error for a record that find has not found.
func (l *Log) errMissing(number uint64) error {
	cause := ErrNoRecord
	if l.options.KeepHoles && l.First() <= number && number < l.Next() {
		cause = ErrCorrupt
	}
	return fmt.Errorf("record %d of %s: %w", number, l.dir, cause)
}

// damaged returns the error for a damaged record. It also logs the error for the operator, since the caller may pass
// the error only to a client. It logs only once, since a client can repeat the read.
func (l *Log) damaged(s *segment, number uint64) error {
	err := fmt.Errorf("record %d of %s: %w", number, l.dir, ErrCorrupt)
	if l.options.KeepHoles {
		l.markHole(s, number)
		l.markHolesFrom(s, number+1)
		return err
	}
	foundDamage().Store(true)
	l.warned.Do(func() {
		slog.Error("the disk has changed what was stored; check it, and restart this node", "error", err)
	})
	return err
}

// Len returns the length of a record, or 0 if the log does not hold the record.
func (l *Log) Len(number uint64) int {
	s, r := l.find(number)
	if s == nil {
		return 0
	}
	return int(r.length())
}
