package disk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

// A bad record alone does not show whether a crash tore it before it was synced, or the disk damaged it afterwards. Nor
// does it show where the next record starts. A log with Options.KeepHoles or Options.OnLoss therefore keeps an index
// file beside each segment file.
//
// Entry i of an index file is the offset at which the segment's first i records end, and a checksum. It is written only
// after those records, and all earlier segments, are durable. So a bad record before the last entry is damage, and the
// next entry leads past it. An index that is lost or lags loses no record that can be read without it.
const (
	// IndexSuffix follows the name of the segment file.
	IndexSuffix     = ".index"
	indexEntryBytes = 8
	// unfinishedFile is the name of a file of the log while that file is being replaced.
	unfinishedFile = "unfinished"
	// indexSyncInterval spares most calls of Sync a second fsync. After a power cut, damage to the records of the last
	// such interval looks like a torn write. So it does not apply to a log with Options.OnLoss.
	indexSyncInterval = time.Second
)

// A Span is the records from First to Last.
type Span struct{ First, Last uint64 }

func (o *Options) isIndexed() bool { return o.KeepHoles || o.OnLoss != nil }

func (s *segment) indexPath() string { return s.file.Name() + IndexSuffix }

// indexEntry returns the entry which says that the segment's first count records end at the given offset.
func (s *segment) indexEntry(count int, end int64) []byte {
	entry := binary.LittleEndian.AppendUint32(make([]byte, 0, indexEntryBytes), uint32(end))
	return binary.LittleEndian.AppendUint32(entry, s.checksum(s.first+uint64(count), entry))
}

// encodeIndex returns the entries of the segment's index, from the given one on.
func (s *segment) encodeIndex(from int) (entries []byte) {
	for count := from; count <= len(s.records); count++ {
		var end int64
		if count > 0 {
			end = s.records[count-1].end
		}
		entries = append(entries, s.indexEntry(count, end)...)
	}
	return entries
}

// readIndex returns the offsets in the index file at path, up to the last intact entry. A damaged entry gives -1.
func (s *segment) readIndex(fsys FS, path string) (ends []int64, err error) {
	f, err := fsys.OpenFile(path, os.O_RDONLY)
	if err != nil {
		return nil, ignoreMissing(err)
	}
	defer f.Close()
	size, err := f.Size()
	if err != nil {
		return nil, err
	}
	stored := make([]byte, size/indexEntryBytes*indexEntryBytes)
	if _, err := f.ReadAt(stored, 0); err != nil && !isUnreadable(err) {
		return nil, err
	}
	intact := 0
	for entry := range slices.Chunk(stored, indexEntryBytes) {
		end := int64(binary.LittleEndian.Uint32(entry))
		if bytes.Equal(entry, s.indexEntry(len(ends), end)) {
			intact = len(ends) + 1
		} else {
			end = -1
		}
		ends = append(ends, end)
	}
	return ends[:intact], nil
}

// isUnreadable reports whether a read has failed because the bytes are gone.
func isUnreadable(err error) bool { return errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO) }

// IsDamage reports whether a read has found wrong bytes, or a sector that the disk cannot read. The latter may pass, so only
// what can be made or fetched again may be replaced for it.
func IsDamage(err error) bool { return errors.Is(err, ErrCorrupt) || errors.Is(err, syscall.EIO) }

// skipHole is for a segment whose next record is bad. It notes the hole, and reports whether the scan can go on.
func (s *segment) skipHole(in *scanBuffer, ends []int64) (goesOn bool, err error) {
	for count := len(s.records) + 1; count < len(ends); count++ {
		if ends[count] >= s.end() {
			for len(s.records) < count {
				s.add(record{start: s.end(), end: ends[count], isHole: true})
			}
			return true, nil
		}
	}
	// Without an index, the bad record's own length is the only guide.
	count := len(s.records)
	for _, start := range []int64{s.end(), pageEnd(s.end())} {
		header, err := in.at(start, headerBytes)
		if header == nil {
			return false, err
		}
		end := start + headerBytes + int64(binary.LittleEndian.Uint32(header))
		s.add(record{start: start, end: end, isHole: true})
		if found, err := s.scanNext(in); found || err != nil {
			return found, err
		}
		s.truncateFrom(s.first + uint64(count))
	}
	return false, nil
}

// writeIndex writes entries to a segment's index file, from the given one on, and ends the file with them.
func (l *Log) writeIndex(s *segment, from int, entries []byte, durably bool) error {
	return l.writeIndexTo(s.indexPath(), s, from, entries, durably)
}

func (l *Log) writeIndexTo(path string, s *segment, from int, entries []byte, durably bool) error {
	f, err := l.fsys.OpenFile(path, os.O_WRONLY|os.O_CREATE)
	if err != nil {
		return err
	}
	s.indexed = from + len(entries)/indexEntryBytes
	if _, err = f.WriteAt(entries, int64(from)*indexEntryBytes); err == nil && durably {
		l.indexSyncedAt = time.Now()
		err = errors.Join(f.Truncate(int64(s.indexed)*indexEntryBytes), f.Sync())
	}
	return errors.Join(err, f.Close())
}

// extendIndex adds the entries of the records that have just been synced. The caller holds l.flushing.
func (l *Log) extendIndex(u unsyncedSegment) error {
	if !l.options.isIndexed() {
		return nil
	}
	l.mu.RLock()
	entries := u.encodeIndex(u.indexed)[:(u.count+1-u.indexed)*indexEntryBytes]
	previous := l.segments[max(0, slices.Index(l.segments, u.segment)-1)]
	summed := withSums(u.records[min(max(u.indexed-1, 0), u.count):u.count])
	l.mu.RUnlock()
	l.writeSums(u.segment, summed)
	if u.indexed <= 1 && previous != u.segment { // No later Sync comes back to that segment.
		if err := l.syncIndex(previous); err != nil {
			return err
		}
	}
	durably := l.options.OnLoss != nil || time.Since(l.indexSyncedAt) >= indexSyncInterval
	return l.writeIndex(u.segment, u.indexed, entries, durably)
}

// syncIndex makes a segment's index durable, without the entries of any records that the segment has dropped.
func (l *Log) syncIndex(s *segment) error {
	return l.writeIndex(s, min(s.indexed, len(s.records)+1), nil, true)
}

// syncedEnd returns the number that follows the last record which is known to have been synced. found are the segments,
// and indexes the paths of the index files, some of which may have lost their segment.
func (l *Log) syncedEnd(found []*segment, indexes []string) (end uint64, err error) {
	if len(indexes) == 0 && len(found) > 0 && l.options.KeepHoles {
		// The log was written without an index. Nothing shows which records were synced, so all are kept.
		return found[len(found)-1].next(), nil
	}
	for _, path := range indexes {
		s := new(segment)
		if _, err := fmt.Sscanf(filepath.Base(path), segmentName, &s.first, &s.salt); err != nil {
			continue
		}
		if i := slices.IndexFunc(found, func(s *segment) bool { return s.indexPath() == path }); i >= 0 {
			s = found[i]
		} else if ends, err := s.readIndex(l.fsys, path); err != nil {
			return 0, err
		} else {
			s.indexed = len(ends)
		}
		if s.indexed > 0 {
			end = max(end, s.first+uint64(s.indexed)-1)
		}
	}
	return end, nil
}

// cutAtFirstHole ends the segments at the first hole that lies at or after from. It returns those that remain.
func cutAtFirstHole(found []*segment, from uint64) []*segment {
	for i, s := range found {
		for number := max(from, s.first); s.holes > 0 && number < s.next(); number++ {
			if s.records[number-s.first].isHole {
				s.truncateFrom(number)
				return found[:i+1]
			}
		}
		if i+1 == len(found) {
			break
		}
		next := found[i+1].first
		if next != s.next() && (next > from || from == 0) {
			return found[:i+1]
		}
		if next < s.next() { // A backup that is copied over the directory can make segments overlap.
			s.truncateFrom(next)
		}
	}
	return found
}

// renewIndexes gives each segment a whole index, and removes the index files that have no segment. The newest segment
// comes first, since its index keeps all earlier records if a crash follows.
func (l *Log) renewIndexes(indexes []string) error {
	isProven := !slices.ContainsFunc(l.segments, func(s *segment) bool { return len(s.unproven) > 0 })
	for _, s := range slices.Backward(l.segments) {
		if !isProven { // An index may name only durable records.
			break
		}
		if s.indexed == len(s.records)+1 && !s.isIndexDamaged {
			if err := l.syncIndex(s); err != nil {
				return err
			}
			continue
		}
		unfinished, indexed := filepath.Join(l.dir, unfinishedFile), s.indexed
		if err := l.writeIndexTo(unfinished, s, 0, s.encodeIndex(0), true); errors.Is(err, syscall.ENOSPC) {
			// An index may lag, and only a log that opens can be pruned.
			s.indexed = indexed
			continue
		} else if err != nil {
			return err
		}
		if err := errors.Join(l.fsys.Rename(unfinished, s.indexPath()), l.fsys.SyncDir(l.dir)); err != nil {
			return err
		}
	}
	for _, path := range indexes {
		isOwner := func(s *segment) bool { return s.file.Name() == strings.TrimSuffix(path, IndexSuffix) }
		if !slices.ContainsFunc(l.segments, isOwner) {
			if err := l.fsys.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}
	return nil
}

// removeIndexes durably removes the index files of segments that are about to be dropped. Otherwise a crash could make
// those segments look lost.
func (l *Log) removeIndexes(segments []*segment) error {
	if !l.options.isIndexed() {
		return nil
	}
	for _, s := range segments {
		if err := s.removeSideFiles(l.fsys); err != nil {
			return err
		}
	}
	return l.fsys.SyncDir(l.dir)
}

// removeSideFiles removes the index and the sums of a segment, as far as it has those.
func (s *segment) removeSideFiles(fsys FS) error {
	return errors.Join(ignoreMissing(fsys.Remove(s.indexPath())), ignoreMissing(fsys.Remove(s.sumsPath())))
}

// Holes returns, in order, the records from First to Next-1 that are known to be missing or damaged. Only a log with
// Options.KeepHoles has any.
func (l *Log) Holes() (holes []Span) {
	add := func(first, last uint64) {
		if n := len(holes); n > 0 && holes[n-1].Last+1 == first {
			holes[n-1].Last = last
		} else {
			holes = append(holes, Span{first, last})
		}
	}
	l.mu.RLock()
	defer l.mu.RUnlock()
	for i, s := range l.segments {
		for j := 0; s.holes > 0 && j < len(s.records); j++ {
			if s.records[j].isHole {
				add(s.first+uint64(j), s.first+uint64(j))
			}
		}
		if i+1 < len(l.segments) && s.next() < l.segments[i+1].first {
			add(s.next(), l.segments[i+1].first-1)
		}
	}
	return holes
}

// markHole notes that a record has been found damaged. The caller holds l.reading.
func (l *Log) markHole(s *segment, number uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if r := &s.records[number-s.first]; !r.isHole {
		r.isHole = true
		s.holes++
	}
}

// SkipTo durably makes next the number of the next record, if that is higher, and leaves a hole before it. The log must
// have Options.KeepHoles.
func (l *Log) SkipTo(next uint64) error {
	if next <= l.Next() {
		return nil
	}
	if err := l.Sync(); err != nil {
		return err
	}
	l.flushing.Lock()
	defer l.flushing.Unlock()
	s, err := l.createSegment(next)
	if err != nil {
		return err
	}
	l.mu.Lock()
	l.segments = append(l.segments, s)
	l.mu.Unlock()
	if err := l.fsys.SyncDir(l.dir); err != nil {
		return err
	}
	return l.writeIndex(s, 0, s.encodeIndex(0), true)
}
