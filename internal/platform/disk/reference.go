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

// A log record can refer to bytes that another log, the source log, has already written. (Settlement uses this to store
// its blocks without writing again what its Raft log holds. But "record" below always means a log record.) The record's
// segment then makes a hard link to the source log's file, in its own directory. So the source log may be pruned or
// reset freely: the bytes remain for as long as the referring log keeps the segment, and the referring log's directory
// is complete by itself.
//
// The source log must be opened first, because Open truncates a file at a torn record, and the referring log has to see
// the result.
//
// A record with references is stored as the number of its references, the references, and then its own bytes.
const (
	// referencesFlag is set in the length field of a record with references.
	referencesFlag = 1 << 31
	// linkSuffix ends the name of a hard link to a source log's file.
	linkSuffix = ".borrowed"
	// minReferenceBytes is the size of the smallest part that is worth a reference.
	minReferenceBytes = 64
)

// A Location says where a log has stored some bytes. The zero Location means that no log is known to have them.
type Location struct {
	path   string
	offset int64
}

// A Part is a range of a record's bytes. If another log has stored the same bytes, Location says where.
type Part struct {
	Bytes    []byte
	Location Location
}

// A reference is a range of a record that lies in a linked file. Its fields are stored in this order.
type reference struct {
	At, Length uint32 // At and Length give the range within the record.
	Link       uint32 // Link is an index into the segment's links.
	Offset     uint64 // Offset is where the range starts in the linked file.
	Sum        uint32 // Sum is the checksum of the range.
}

// referenceBytes is the stored size of a reference.
var referenceBytes = int64(binary.Size(reference{}))

// A link is a segment's hard link to a file of a source log.
type link struct {
	file       File
	path       string
	sourcePath string // sourcePath is the source log's name for the file, or "" if an earlier process linked it.
	from, to   int64  // from and to bound all the ranges of the file that records refer to.
}

// Locate returns where the record with the given number holds the bytes wanted. It returns the zero Location if the
// record is missing, is damaged, has references itself, does not begin with prefix, or lacks the bytes. The prefix lets
// the caller check that the record is the one it means: a Raft log passes the entry's term, because an entry of another
// term may have the same number. The caller must never truncate the log at or before a record that another log refers
// to; see RefersTo.
func (l *Log) Locate(number uint64, prefix, wanted []byte) Location {
	l.locating.Lock()
	defer l.locating.Unlock()
	l.reading.RLock()
	defer l.reading.RUnlock()
	s, r := l.find(number)
	if s == nil || r.refs != nil {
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

// RefersTo reports whether any record refers to bytes of the source log's records from the given number on.
func (l *Log) RefersTo(source *Log, number uint64) (bool, error) {
	starts, err := source.startsFrom(number)
	if err != nil {
		return false, err
	}
	l.mu.RLock()
	defer l.mu.RUnlock()
	for _, s := range l.segments {
		for _, k := range s.links {
			file, err := k.file.Identity()
			if start, isSource := starts[file]; err != nil || (isSource && k.to > start) {
				return err == nil, err
			}
		}
	}
	return false, nil
}

// startsFrom returns, by the identity of each file that has some, where the records from the given number on start.
func (l *Log) startsFrom(number uint64) (map[any]int64, error) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	starts := map[any]int64{}
	for _, s := range l.segments {
		if first := max(number, s.first); first < s.next() {
			file, err := s.file.Identity()
			if err != nil {
				return nil, err
			}
			starts[file] = s.records[first-s.first].start
		}
	}
	return starts, nil
}

// AppendWithReferences is like Append, but stores a reference in place of each part that has a Location. It falls back
// to writing the part if it cannot link the source log's file, which may have been dropped by now, or be on another
// file system, or on one without hard links. Sync makes the referenced bytes durable too.
func (l *Log) AppendWithReferences(parts []Part) error {
	s, err := l.segmentWithRoom()
	if err != nil {
		return err
	}
	var whole, own [][]byte
	var references []reference
	at := 0
	for _, part := range parts {
		whole = append(whole, part.Bytes)
		number, linked := l.linkFor(s, part)
		if linked {
			references = append(references, reference{
				At: uint32(at), Length: uint32(len(part.Bytes)), Link: uint32(number),
				Offset: uint64(part.Location.offset), Sum: crc32.Checksum(part.Bytes, castagnoli),
			})
		} else {
			own = append(own, part.Bytes)
		}
		at += len(part.Bytes)
	}
	r := record{sums: pageSums(whole...)}
	if len(references) == 0 {
		return l.store(s, r, own)
	}
	count := binary.LittleEndian.AppendUint32(nil, uint32(len(references)))
	table, err := binary.Append(count, binary.LittleEndian, references)
	if err != nil {
		return err
	}
	r.refs = &referenceTable{references: references, links: s.links, length: int64(at)}
	return l.store(s, r, append([][]byte{table}, own...))
}

// linkFor returns the number of the link through which a segment can refer to a part, and makes the link if necessary.
// linked is false if the part must be written instead.
func (l *Log) linkFor(s *segment, part Part) (number int, linked bool) {
	sourcePath := part.Location.path
	if sourcePath == "" || len(part.Bytes) < minReferenceBytes {
		return 0, false
	}
	number = slices.IndexFunc(s.links, func(k *link) bool { return k.sourcePath == sourcePath })
	if number >= 0 {
		return number, true
	}
	number = len(s.links)
	path := s.linkPath(number)
	if err := l.fsys.Link(sourcePath, path); err != nil {
		return 0, false
	}
	// The source log may be pruning this file right now, in order to overwrite it later. To do so, it first renames the
	// file (recycledFiles.add), and only afterwards checks that the file has no other hard link (writable). If the old
	// name still opens here, the link was made before the rename, and so before that check. The check will then find
	// the link, and the source log will leave the file's content alone.
	file, err := l.fsys.OpenFile(sourcePath, os.O_RDWR)
	if err != nil {
		_ = l.fsys.Remove(path) // If this fails, the next Open removes the link.
		return 0, false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	s.links = append(s.links, &link{file: file, path: path, sourcePath: sourcePath})
	return number, true
}

// linkPath returns the path of the segment's link with the given number.
func (s *segment) linkPath(number int) string {
	return fmt.Sprintf("%s.%d%s", s.file.Name(), number, linkSuffix)
}

// A referenceTable describes a record that has references. A referenceTable never changes.
type referenceTable struct {
	references []reference // references are in the order of their ranges within the record.
	links      []*link     // links are the links of the record's segment.
	length     int64       // length is the length of the whole record, including the referenced bytes.
}

// extendLinks widens the range of each link to cover the record's references to that link.
func (t *referenceTable) extendLinks() {
	for _, ref := range t.references {
		k := t.links[ref.Link]
		from := int64(ref.Offset)
		if k.to == 0 {
			k.from = from
		}
		k.from = min(k.from, from)
		k.to = max(k.to, from+int64(ref.Length))
	}
}

// read fills p from the record, starting at offset. start is the offset in file that follows the record's header.
func (t *referenceTable) read(file File, start int64, p []byte, offset int64) error {
	// copyFrom reads whatever p needs of the record's range [from, to), which lies in source at sourceOffset.
	copyFrom := func(source File, sourceOffset, from, to int64) error {
		first, end := max(from, offset), min(to, offset+int64(len(p)))
		if first >= end {
			return nil
		}
		_, err := source.ReadAt(p[first-offset:end-offset], sourceOffset+first-from)
		return err
	}
	own := start + tableBytes(len(t.references)) // own is the offset in file of the record's next own byte.
	at := int64(0)                               // at is the offset of that byte within the record.
	for _, ref := range t.references {
		from, to := int64(ref.At), int64(ref.At)+int64(ref.Length)
		ownErr := copyFrom(file, own, at, from)
		linkedErr := copyFrom(t.links[ref.Link].file, int64(ref.Offset), from, to)
		if err := errors.Join(ownErr, linkedErr); err != nil {
			return err
		}
		own += from - at
		at = to
	}
	return copyFrom(file, own, at, t.length)
}

// tableBytes returns the size of the count and the references, which precede a stored record's own bytes.
func tableBytes(references int) int64 { return 4 + int64(references)*referenceBytes }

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

// decodeReferences reads the table of a stored record. It returns nil if the table is malformed, or refers to bytes
// that the linked files lack.
func (s *segment) decodeReferences(stored []byte) (*referenceTable, error) {
	if len(stored) < 4 {
		return nil, nil
	}
	count := int(binary.LittleEndian.Uint32(stored))
	if tableBytes(count) > int64(len(stored)) {
		return nil, nil
	}
	ownBytes := int64(len(stored)) - tableBytes(count)
	t := &referenceTable{references: make([]reference, count), links: s.links, length: ownBytes}
	if _, err := binary.Decode(stored[4:], binary.LittleEndian, t.references); err != nil {
		return nil, err
	}
	var end int64
	for _, ref := range t.references {
		if int64(ref.At) < end || int(ref.Link) >= len(s.links) {
			return nil, nil
		}
		size, err := s.links[ref.Link].file.Size()
		if err != nil || ref.Offset > uint64(size) || uint64(ref.Length) > uint64(size)-ref.Offset {
			return nil, err
		}
		end = int64(ref.At) + int64(ref.Length)
		t.length += int64(ref.Length)
	}
	if end > t.length {
		return nil, nil
	}
	return t, nil
}

// checkReferences fills in the table and the page checksums of a record that scan has found, and reports whether all
// the referenced bytes are unchanged. It reads the record into buffer.
func (s *segment) checkReferences(r *record, stored []byte, buffer *[]byte) (intact bool, err error) {
	r.refs, err = s.decodeReferences(stored)
	if r.refs == nil {
		return false, err
	}
	whole := slices.Grow((*buffer)[:0], int(r.length()))[:r.length()]
	*buffer = whole
	err = s.read(r, whole, 0)
	if errors.Is(err, io.EOF) { // The source log has just truncated its file.
		return false, nil
	}
	if err != nil {
		return false, err
	}
	for _, ref := range r.refs.references {
		if crc32.Checksum(whole[ref.At:][:ref.Length], castagnoli) != ref.Sum {
			return false, nil
		}
	}
	r.sums = pageSums(whole)
	return true, nil
}

// freeLinks closes and removes the links of a segment that has left its log. A link may be the last name of a large
// file, so it is removed with removeGradually.
func (s *segment) freeLinks(fsys FS) (err error) {
	for _, k := range s.links {
		err = errors.Join(err, k.file.Close(), removeGradually(fsys, k.path))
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
			err = errors.Join(err, removeGradually(l.fsys, path))
		}
	}
	return err
}
