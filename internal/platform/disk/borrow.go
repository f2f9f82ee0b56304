package disk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"slices"
)

// A record can borrow bytes that another log has written already. Its segment then gives the lender's file a second name,
// a hard link beside its own file. So the lender may prune or reset as it likes, the bytes stay for as long as the borrower
// keeps the segment, and the borrower's directory is complete without the lender's.
// The lender must be opened first, because Open cuts a file behind a torn record, and the borrower has to see that.
//
// Such a record has borrowsFlag in its length, and is stored as the number of its loans, the loans, and its own bytes.
const (
	borrowsFlag = 1 << 31
	linkSuffix  = ".borrowed"
	// minLoanBytes is the least that is worth borrowing.
	minLoanBytes = 64
)

// A Location is where a log has stored some bytes. The zero Place is nowhere.
type Location struct {
	path   string
	offset int64
}

// A Part is a stretch of a record. If another log has the same bytes, Place says where.
type Part struct {
	Bytes    []byte
	Location Location
}

// A loan is a stretch of a record that lies in a linked file.
type loan struct {
	At, Length uint32 // within the record
	Link       uint32
	Offset     uint64 // within the linked file
	Sum        uint32
}

var loanBytes = int64(binary.Size(loan{}))

// A link is a segment's own name for a lender's file.
type link struct {
	file       File
	path       string
	lenderPath string // empty if an earlier process made the link
	from, to   int64  // the range of the file that holds all that was borrowed from it
}

// Locate returns where a record holds those bytes. It returns the zero Place if the record is missing, damaged, does not
// begin with prefix, or lacks the bytes. The log must never be cut at or before a record whose bytes were borrowed.
func (l *Log) Locate(number uint64, prefix, wanted []byte) Location {
	l.locating.Lock()
	defer l.locating.Unlock()
	l.reading.RLock()
	defer l.reading.RUnlock()
	s, r := l.find(number)
	if s == nil || r.borrowed != nil {
		return Location{}
	}
	l.located = slices.Grow(l.located[:0], int(r.length()))[:r.length()]
	if l.readPages(s, &r, number, l.located, 0) != nil || !bytes.HasPrefix(l.located, prefix) {
		return Location{}
	}
	at := bytes.Index(l.located, wanted)
	if at < 0 {
		return Location{}
	}
	return Location{path: s.file.Name(), offset: r.start + headerBytes + int64(at)}
}

// AppendWithReferences is Append, but does not write the parts that it can borrow. It writes those that it cannot: the lender
// may have dropped the file by now, or be on another file system, or on one without hard links.
// Sync makes the borrowed bytes durable too.
func (l *Log) AppendWithReferences(parts []Part) error {
	s, err := l.segmentWithRoom()
	if err != nil {
		return err
	}
	var whole, own [][]byte
	var loans []loan
	at := 0
	for _, part := range parts {
		whole = append(whole, part.Bytes)
		number, linked := l.linkFor(s, part)
		if linked {
			loans = append(loans, loan{
				At: uint32(at), Length: uint32(len(part.Bytes)), Link: uint32(number),
				Offset: uint64(part.Location.offset), Sum: crc32.Checksum(part.Bytes, castagnoli),
			})
		} else {
			own = append(own, part.Bytes)
		}
		at += len(part.Bytes)
	}
	r := record{sums: pageSums(whole...)}
	if len(loans) == 0 {
		return l.store(s, r, own)
	}
	table, err := binary.Append(binary.LittleEndian.AppendUint32(nil, uint32(len(loans))), binary.LittleEndian, loans)
	if err != nil {
		return err
	}
	r.borrowed = &borrowed{loans: loans, links: s.links, length: int64(at)}
	return l.store(s, r, append([][]byte{table}, own...))
}

// linkFor returns the number of the link through which a segment can borrow a part. It makes the link if need be.
func (l *Log) linkFor(s *segment, part Part) (number int, linked bool) {
	lenderPath := part.Location.path
	if lenderPath == "" || len(part.Bytes) < minLoanBytes {
		return 0, false
	}
	number = slices.IndexFunc(s.links, func(k *link) bool { return k.lenderPath == lenderPath })
	if number >= 0 {
		return number, true
	}
	number = len(s.links)
	path := s.linkPath(number)
	if l.fsys.Link(lenderPath, path) != nil {
		return 0, false
	}
	// If the file still has its old name now, then the lender will see the link before it thinks of reusing the file.
	file, err := l.fsys.OpenFile(lenderPath, os.O_RDWR)
	if err != nil {
		_ = l.fsys.Remove(path) // Otherwise the next Open does.
		return 0, false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	s.links = append(s.links, &link{file: file, path: path, lenderPath: lenderPath})
	return number, true
}

func (s *segment) linkPath(number int) string {
	return fmt.Sprintf("%s.%d%s", s.file.Name(), number, linkSuffix)
}

// borrowed describes a record that has loans. It never changes.
type borrowed struct {
	loans  []loan  // in order
	links  []*link // of the segment
	length int64   // of the whole record
}

// extend makes the ranges of the links cover the loans.
func (b *borrowed) extend() {
	for _, loan := range b.loans {
		k, from := b.links[loan.Link], int64(loan.Offset)
		if k.to == 0 {
			k.from = from
		}
		k.from, k.to = min(k.from, from), max(k.to, from+int64(loan.Length))
	}
}

// read fills p from the record, starting at offset. The record is stored in file at start, after its header.
func (b *borrowed) read(file File, start int64, p []byte, offset int64) error {
	// copyFrom reads whatever p needs of the stretch of the record from one position to another.
	copyFrom := func(source File, sourceOffset, from, to int64) error {
		first, end := max(from, offset), min(to, offset+int64(len(p)))
		if first >= end {
			return nil
		}
		_, err := source.ReadAt(p[first-offset:end-offset], sourceOffset+first-from)
		return err
	}
	own, at := start+tableBytes(len(b.loans)), int64(0)
	for _, loan := range b.loans {
		from, to := int64(loan.At), int64(loan.At)+int64(loan.Length)
		err := errors.Join(copyFrom(file, own, at, from), copyFrom(b.links[loan.Link].file, int64(loan.Offset), from, to))
		if err != nil {
			return err
		}
		own, at = own+from-at, to
	}
	return copyFrom(file, own, at, b.length)
}

// tableBytes returns how much of a stored record comes before its own bytes.
func tableBytes(loans int) int64 { return 4 + int64(loans)*loanBytes }

// openLinks opens a segment's links, up to the first that is missing.
func (s *segment) openLinks(open func(path string) (File, error)) error {
	for {
		path := s.linkPath(len(s.links))
		file, err := open(path)
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		if err != nil {
			return err
		}
		s.links = append(s.links, &link{file: file, path: path})
	}
}

// decodeLoans reads the table of a stored record. It returns nil if the table is malformed, or names bytes that are not there.
func (s *segment) decodeLoans(stored []byte) (*borrowed, error) {
	if len(stored) < 4 {
		return nil, nil
	}
	count := int(binary.LittleEndian.Uint32(stored))
	if tableBytes(count) > int64(len(stored)) {
		return nil, nil
	}
	b := &borrowed{loans: make([]loan, count), links: s.links, length: int64(len(stored)) - tableBytes(count)}
	if _, err := binary.Decode(stored[4:], binary.LittleEndian, b.loans); err != nil {
		return nil, err
	}
	var end int64
	for _, loan := range b.loans {
		if int64(loan.At) < end || int(loan.Link) >= len(s.links) {
			return nil, nil
		}
		size, err := s.links[loan.Link].file.Size()
		if err != nil || loan.Offset > uint64(size) || uint64(loan.Length) > uint64(size)-loan.Offset {
			return nil, err
		}
		end = int64(loan.At) + int64(loan.Length)
		b.length += int64(loan.Length)
	}
	if end > b.length {
		return nil, nil
	}
	return b, nil
}

// checkLoans completes a record that scan has found, and reports whether all that it borrowed is as it was.
// It reads the record into buffer.
func (s *segment) checkLoans(r *record, stored []byte, buffer *[]byte) (intact bool, err error) {
	r.borrowed, err = s.decodeLoans(stored)
	if r.borrowed == nil {
		return false, err
	}
	whole := slices.Grow((*buffer)[:0], int(r.length()))[:r.length()]
	*buffer = whole
	err = s.read(r, whole, 0)
	if errors.Is(err, io.EOF) { // The lender has just cut its file.
		return false, nil
	}
	if err != nil {
		return false, err
	}
	for _, loan := range r.borrowed.loans {
		if crc32.Checksum(whole[loan.At:][:loan.Length], castagnoli) != loan.Sum {
			return false, nil
		}
	}
	r.sums = pageSums(whole)
	return true, nil
}

// freeLinks closes and removes the links of a segment that has left its log.
func (s *segment) freeLinks(fsys FS) (err error) {
	for _, k := range s.links {
		err = errors.Join(err, k.file.Close(), free(fsys, k.path))
	}
	return err
}

// freeStrayLinks removes the links that a crash has left without a segment.
func (l *Log) freeStrayLinks() error {
	paths, err := ListOn(l.fsys, l.dir, linkSuffix)
	used := map[string]bool{}
	for _, s := range l.segments {
		for _, k := range s.links {
			used[k.path] = true
		}
	}
	for _, path := range paths {
		if !used[path] {
			err = errors.Join(err, free(l.fsys, path))
		}
	}
	return err
}
