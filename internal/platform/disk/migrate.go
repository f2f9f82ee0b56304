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
	"path/filepath"
	"sort"
)

// In the previous release, a settlement member's log records could refer to bytes in its Raft log's files, to which the
// segment had hard links. This file reads such a segment as if each record held all its bytes, and rewrites it so.
//
// A record with references has referencesFlag in its length and its checksum. It holds the number of its references in
// four bytes, the references, and then its own bytes.
const (
	referencesFlag = 1 << 31
	linkSuffix     = ".borrowed"
)

// A reference is a range of a record that lies in a linked file. Its fields are stored in this order.
type reference struct {
	At, Length uint32 // At and Length give the range within the record.
	Link       uint32 // Link is the number in the name of the hard link.
	Offset     uint64 // Offset is where the range starts in the linked file.
	Sum        uint32 // Sum is the checksum of the range.
}

// An inlinedFile shows a segment file with references as one without. It can only be read.
type inlinedFile struct {
	File
	links   []File
	extents []extent
	ends    []int64 // ends is the index of the file as it is shown.
}

// An extent is the range of an inlinedFile that ends at end, and lies in source.
type extent struct {
	end    int64
	source *io.SectionReader
}

// showInlined replaces the segment's file with an inlinedFile, if the segment has references, and returns that file.
func (s *segment) showInlined(fsys FS) (*inlinedFile, error) {
	f := &inlinedFile{File: s.file, ends: []int64{0}}
	for {
		link, err := openToRead(fsys, fmt.Sprintf("%s.%d%s", s.file.Name(), len(f.links), linkSuffix))
		if errors.Is(err, fs.ErrNotExist) {
			break
		}
		if err != nil {
			return nil, errors.Join(err, f.closeLinks())
		}
		f.links = append(f.links, link)
	}
	if len(f.links) == 0 {
		return nil, nil
	}
	if hasReferences, err := f.addRecords(s); !hasReferences || err != nil {
		return nil, errors.Join(err, f.closeLinks())
	}
	s.file = f
	return f, nil
}

// addRecords adds the segment's records, up to the last intact one. A damaged record before that becomes a hole.
func (f *inlinedFile) addRecords(s *segment) (hasReferences bool, err error) {
	in := &scanBuffer{file: f.File}
	if in.fileSize, err = f.File.Size(); err != nil {
		return false, err
	}
	// find returns the stored record with that number, if it follows the offset and has the right checksum.
	find := func(number uint64, after int64) (start int64, stored []byte) {
		for _, start := range []int64{after, pageEnd(after)} {
			word, sum := in.headerAt(start, &err)
			stored, readErr := in.at(start+headerBytes, int64(word&^referencesFlag))
			err = errors.Join(err, readErr)
			if stored != nil && sum == s.checksum(number, stored)^word&referencesFlag {
				return start, stored
			}
		}
		return 0, nil
	}
	for number, end := s.first, int64(0); err == nil; number++ {
		start, stored := find(number, end)
		for _, bad := range []int64{end, pageEnd(end)} {
			if stored == nil {
				word, _ := in.headerAt(bad, &err)
				if start, stored = find(number+1, bad+headerBytes+int64(word&^referencesFlag)); stored != nil {
					number++
				}
			}
		}
		if stored == nil {
			break
		}
		own := io.NewSectionReader(f.File, start+headerBytes, int64(len(stored)))
		end = start + headerBytes + own.Size()
		parts := []*io.SectionReader{own}
		if word, _ := in.headerAt(start, &err); word&referencesFlag != 0 && err == nil {
			hasReferences = true
			parts, err = f.resolve(own)
		}
		if parts != nil && err == nil {
			err = f.addRecord(s, number, parts)
		}
	}
	return hasReferences, err
}

// headerAt returns the two words of the header at start, or zeros beyond the file. It adds any error to err.
func (w *scanBuffer) headerAt(start int64, err *error) (length, sum uint32) {
	header, readErr := w.at(start, headerBytes)
	if *err = errors.Join(*err, readErr); header == nil {
		return 0, 0
	}
	return binary.LittleEndian.Uint32(header), binary.LittleEndian.Uint32(header[4:])
}

// resolve returns the parts of a stored record with references, or nil if a referenced range is missing or has changed.
func (f *inlinedFile) resolve(stored *io.SectionReader) (parts []*io.SectionReader, err error) {
	var count uint32
	if err := binary.Read(stored, binary.LittleEndian, &count); err != nil || int64(count) > stored.Size() {
		return nil, err
	}
	references := make([]reference, count)
	if err := binary.Read(stored, binary.LittleEndian, references); err != nil {
		return nil, err
	}
	own := int64(binary.Size(count) + binary.Size(references)) // own is where the next own byte is stored.
	var at int64                                               // at is where that byte belongs in the record.
	for _, ref := range references {
		if int(ref.Link) >= len(f.links) {
			return nil, nil
		}
		linked, sum := io.NewSectionReader(f.links[ref.Link], int64(ref.Offset), int64(ref.Length)), crc32.New(castagnoli)
		if n, err := io.Copy(sum, linked); err != nil || n != linked.Size() || sum.Sum32() != ref.Sum {
			return nil, err
		}
		parts = append(parts, io.NewSectionReader(stored, own, int64(ref.At)-at), linked)
		own += int64(ref.At) - at
		at = int64(ref.At) + linked.Size()
	}
	return append(parts, io.NewSectionReader(stored, own, stored.Size()-own)), nil
}

// addRecord adds the record that consists of parts, after a hole for each number that was left out.
func (f *inlinedFile) addRecord(s *segment, number uint64, parts []*io.SectionReader) error {
	var content [][]byte
	for _, part := range parts {
		content = append(content, make([]byte, part.Size()))
		if _, err := io.ReadFull(io.NewSectionReader(part, 0, part.Size()), content[len(content)-1]); err != nil {
			return err
		}
	}
	header := binary.LittleEndian.AppendUint32(nil, uint32(lengthOf(content)))
	header = binary.LittleEndian.AppendUint32(header, s.checksum(number, content...))
	end := f.ends[len(f.ends)-1]
	for s.first+uint64(len(f.ends)) <= number {
		f.ends = append(f.ends, end)
	}
	for _, part := range append([]*io.SectionReader{io.NewSectionReader(bytes.NewReader(header), 0, headerBytes)}, parts...) {
		end += part.Size()
		f.extents = append(f.extents, extent{end, part})
	}
	f.ends = append(f.ends, end)
	return nil
}

func (f *inlinedFile) Size() (int64, error) { return f.ends[len(f.ends)-1], nil }

func (f *inlinedFile) ReadAt(p []byte, offset int64) (n int, err error) {
	for n < len(p) {
		at := offset + int64(n)
		i := sort.Search(len(f.extents), func(i int) bool { return f.extents[i].end > at })
		if i == len(f.extents) {
			return n, io.EOF
		}
		e := f.extents[i]
		part := p[n:][:min(int64(len(p)-n), e.end-at)]
		if read, err := e.source.ReadAt(part, e.source.Size()-(e.end-at)); read < len(part) {
			return n + read, err
		}
		n += len(part)
	}
	return n, nil
}

func (f *inlinedFile) Close() error { return errors.Join(f.closeLinks(), f.File.Close()) }

func (f *inlinedFile) closeLinks() (err error) {
	for _, link := range f.links {
		err = errors.Join(err, link.Close())
	}
	return err
}

// migrate rewrites each segment that has references, and removes the hard links. It needs room for one segment, since
// each frees its links' files. A crash leaves each segment in the old form or the new.
func (l *Log) migrate() error {
	for _, s := range l.segments {
		if old, isInlined := s.file.(*inlinedFile); isInlined {
			if err := l.rewrite(s, old); err != nil {
				return fmt.Errorf("migrate %s: %w", old.Name(), err)
			}
		}
	}
	strays, err := ListOn(l.fsys, l.dir, linkSuffix)
	for _, path := range strays {
		err = errors.Join(err, l.fsys.Remove(path))
	}
	return err
}

func (l *Log) rewrite(s *segment, old *inlinedFile) error {
	f, err := l.fsys.OpenFile(filepath.Join(l.dir, unfinishedFile), os.O_WRONLY|os.O_CREATE)
	if err != nil {
		return err
	}
	_, err = io.CopyBuffer(io.NewOffsetWriter(f, 0), io.NewSectionReader(old, 0, s.end()), make([]byte, pieceBytes))
	if err := errors.Join(err, f.Truncate(s.end()), f.Sync(), f.Close()); err != nil {
		return errors.Join(err, l.fsys.Remove(f.Name()))
	}
	if err := errors.Join(l.fsys.Rename(f.Name(), old.Name()), l.fsys.SyncDir(l.dir), old.Close()); err != nil {
		return err
	}
	for _, link := range old.links {
		if err := l.fsys.Remove(link.Name()); err != nil {
			return err
		}
	}
	s.file, err = l.fsys.OpenFile(old.Name(), os.O_RDWR)
	return err
}
