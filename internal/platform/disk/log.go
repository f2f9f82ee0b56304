package disk

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/process"
)

var (
	// ErrCorrupt means that bytes on disk are not the ones that were written.
	ErrCorrupt = errors.New("damaged data")
	// ErrNoRecord means that a record has been pruned, or was never written.
	ErrNoRecord = errors.New("no such record")

	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// foundDamage belongs to the process, because all its files share the device.
var foundDamage = process.Local(func() *atomic.Bool { return new(atomic.Bool) })

// FoundDamage reports whether any Log of this process that keeps no holes has failed to read a record that it had stored
// or checked. Only a restart repairs that.
func FoundDamage() bool { return foundDamage().Load() }

// cachedSegments is how many of the newest segments of a background log stay in the page cache. Older segments are
// seldom read before a restart, and Linux would let them grow to many times the memory that the node itself uses.
const cachedSegments = 8

// cachedAhead is how many bytes beyond its end an urgent log keeps in the page cache.
const cachedAhead = 8 << 20

// overhangBytes allows for the last record of a small segment, which may end far beyond Options.SegmentBytes.
const overhangBytes = 1 << 20

// minAllocation is the smallest step by which a segment file is preallocated ahead of its records.
const minAllocation = 64 << 10

// Options configure a Log. The zero value gives a background log, which suits data that no receipt waits for.
type Options struct {
	// FS is the file system. The default is OS.
	FS FS
	// SegmentBytes is the size of a segment file, which is the unit of pruning. The default is 64 MiB.
	SegmentBytes int64
	// Urgent makes Sync write at once, without pacing, which gives the shortest fsync. Set it only for a log that
	// receipts wait for, since unpaced writes delay every other fsync on the device. See journal/log-has-the-disk.md.
	Urgent bool
	// FillsAhead makes an urgent log write each new file with zeros first. That doubles its writes until it is first pruned.
	FillsAhead bool
	// KeepCached leaves old segments in the page cache. It costs memory, so set it only for a log that a restart reads
	// in full. See journal/soak.md for why old segments are otherwise dropped.
	KeepCached bool
	// CachedSegments replaces cachedSegments. With fewer, a log that nobody reads soon writes into pages that it has just
	// freed, which on a virtual machine cost a fraction of new ones.
	CachedSegments int
	// ReadOnly makes Open repair nothing. Only the methods that read may then be used.
	ReadOnly bool
	// Check is optional, and may read the log before Open repairs anything. If it fails, so does Open, and every file
	// is left as it was.
	Check func(*Log) error
	// KeepHoles makes damage to a synced record a hole: only the reads of that record fail, and all later records stay.
	// Without it the log ends before its first bad record, as a log must whose records mean nothing after a gap. See
	// journal/holes.md.
	KeepHoles bool
	// MarkStart is for a log with KeepHoles. It makes the loss of the oldest files a hole, which would look like pruning.
	MarkStart bool
	// KnownStart stands in for a mark that is lost, unless it is 0.
	KnownStart uint64
	// OnLoss is optional, for a log without KeepHoles. Open calls it before it drops records that had been synced, which
	// no crash makes necessary.
	OnLoss func() error
	// IsDraft is optional. While it holds, the log is written at full speed, and Append never waits for the device. Such a log
	// must not be opened after a crash, and must be synced before it ceases to be a draft.
	IsDraft *atomic.Bool
	// Spread replaces defaultSpread, and stretches a Sync to half of it. So set it only for a log that several nodes
	// append much to at the same moment, whose writes would otherwise arrive as one burst.
	Spread time.Duration
	// MaxSyncDelay is the longest that one round of writeback backs off while the device is slow. The default is 2.5 s.
	MaxSyncDelay time.Duration
}

// A Log is a write-ahead log: a sequence of log records, numbered First() to Next()-1, in segment files. A crash leaves
// a prefix of the records that includes all that were synced. One goroutine may change a Log while others read and sync
// it.
//
// The locks are taken in this order: pruning, then reading, then flushing, then mu.
type Log struct {
	fsys     FS
	dir      string
	options  Options
	buffer   []byte // buffer is scratch space for writing a record.
	recycled recycledFiles
	appended atomic.Int64 // appended counts the bytes appended since Open.
	// syncBegun is set if a Sync has begun since the last Append. The last page is then on the device, or on its way.
	syncBegun atomic.Bool
	// awaitedAt is when NoteAwaited was last called, or nil.
	awaitedAt atomic.Pointer[time.Time]
	warned    sync.Once // warned limits the log to one warning about damage.

	mu       sync.RWMutex // mu guards segments, and the records of each segment.
	segments []*segment   // segments is in order, and is never empty.

	pruning  sync.Mutex    // pruning admits one Prune or Reset at a time, or else a crash could leave a hole.
	reading  sync.RWMutex  // reading keeps a record in its file during a read. It never blocks Append.
	flushing sync.Mutex    // flushing admits one writeback or Sync at a time.
	dirty    chan struct{} // dirty wakes backgroundLoop.
	closed   chan struct{} // closed ends its pauses.

	filling           sync.Mutex // filling is held by fillAhead, and guards hasStoppedFilling.
	hasStoppedFilling bool

	// These fields are guarded by flushing.
	pacer         pacer
	hurries       bool      // hurries is set from when over maxBacklog bytes wait for the device until none do.
	indexSyncedAt time.Time // indexSyncedAt is when an index file was last synced.
	writeBackErr  error     // writeBackErr is the first error of a writeback, which the kernel does not report again.
}

// First returns the number of the oldest record.
func (l *Log) First() uint64 {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.segments[0].first
}

// Next returns the number that the next record will have.
func (l *Log) Next() uint64 {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.last().next()
}

// Size returns the bytes that the records take.
func (l *Log) Size() (bytes int64) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for _, s := range l.segments {
		bytes += s.bytes
	}
	return bytes
}

// FirstWithin returns the first record of the fewest newest segments that take at least maxBytes, as Size counts them.
// Pruning up to that record leaves at most one segment more than maxBytes.
func (l *Log) FirstWithin(maxBytes int64) (first uint64) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for _, s := range slices.Backward(l.segments) {
		first = s.first
		if maxBytes -= s.bytes; maxBytes <= 0 {
			break
		}
	}
	return first
}

// Append adds one record, which is the concatenation of parts. The record can be read at once, and is durable after the
// next Sync.
func (l *Log) Append(parts ...[]byte) error {
	s, err := l.segmentWithRoom()
	if err != nil {
		return err
	}
	r := record{sums: pageSums(parts...)}
	length := lengthOf(parts)
	r.start = l.nextStart(s, headerBytes+length)
	r.end = r.start + headerBytes + length
	l.allocate(s, r.end)

	l.buffer = binary.LittleEndian.AppendUint32(l.buffer[:0], uint32(length))
	l.buffer = binary.LittleEndian.AppendUint32(l.buffer, s.checksum(s.next(), parts...))
	if err := l.write(s.file, r.start, parts); err != nil {
		return err
	}
	l.appended.Add(r.end - r.start)
	completesPiece := r.end/pieceBytes > s.end()/pieceBytes
	// A new segment may make an older one due to be dropped from the page cache.
	mayUncache := r.start == 0 && !l.options.Urgent
	l.mu.Lock()
	s.add(r)
	l.mu.Unlock()
	if completesPiece || mayUncache {
		select {
		case l.dirty <- struct{}{}:
		default:
		}
	}
	return nil
}

func (o *Options) isDraft() bool { return o.IsDraft != nil && o.IsDraft.Load() }

// segmentWithRoom returns the last segment. If that segment is full, segmentWithRoom first adds a new one.
func (l *Log) segmentWithRoom() (*segment, error) {
	l.mu.RLock()
	s := l.last()
	l.mu.RUnlock()
	if s.end() < l.options.SegmentBytes {
		return s, nil
	}
	// Without an index, this is how Open knows that only the last segment can have unsynced records.
	if !l.options.isIndexed() && !l.options.isDraft() {
		if err := l.Sync(); err != nil {
			return nil, err
		}
	}
	s, err := l.createSegment(s.next())
	if err != nil {
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.segments = append(l.segments, s)
	return s, nil
}

// nextStart returns the offset at which the next record starts. The device writes whole pages. So after a Sync, a
// record that does not fit in the last page starts on a new page, and the last page need not be written twice.
func (l *Log) nextStart(s *segment, size int64) int64 {
	afterSync := l.syncBegun.Swap(false)
	fitsInLastPage := s.end()+size <= pageEnd(s.end())
	if afterSync && !fitsInLastPage {
		return pageEnd(s.end())
	}
	return s.end()
}

// allocate preallocates the file up to end, so that an fsync has no blocks to allocate. It also allocates ahead by as
// much as was appended since Open. So a busy log gets a whole segment at once, and an idle log takes almost no space.
func (l *Log) allocate(s *segment, end int64) {
	if end <= s.allocated {
		return
	}
	ahead := max(l.appended.Load(), minAllocation)
	s.allocated = pageEnd(max(end, min(end+ahead, l.options.SegmentBytes)))
	s.file.Preallocate(s.allocated)
}

// write writes the content of l.buffer at offset, followed by the parts. It writes one piece at a time, because Linux
// may cache a larger write in units of 2 MiB, and each such unit reaches the device whole in spite of the pacing.
func (l *Log) write(f File, offset int64, parts [][]byte) error {
	pieceEnd := (offset+int64(len(l.buffer)))/pieceBytes*pieceBytes + pieceBytes
	for _, part := range parts {
		for {
			room := pieceEnd - offset - int64(len(l.buffer))
			if int64(len(part)) <= room {
				break
			}
			l.buffer = append(l.buffer, part[:room]...)
			part = part[room:]
			if _, err := f.WriteAt(l.buffer, offset); err != nil {
				return err
			}
			l.buffer = l.buffer[:0]
			offset = pieceEnd
			pieceEnd += pieceBytes
		}
		l.buffer = append(l.buffer, part...)
	}
	// Pad the last page with zeros. To write only part of a page of a recycled file, Linux might first have to read
	// that page.
	end := offset + int64(len(l.buffer))
	l.buffer = append(l.buffer, make([]byte, pageEnd(end)-end)...)
	_, err := f.WriteAt(l.buffer, offset)
	return err
}

// TruncateFrom durably drops the record with the given number, and all later records.
func (l *Log) TruncateFrom(number uint64) error {
	if number < l.First() {
		return l.Reset(number)
	}
	number = min(number, l.Next())
	if err := l.dropFrom(number); err != nil {
		return err
	}
	return l.SkipTo(number) // This does nothing unless the record before number lies in a gap between segments.
}

func (l *Log) dropFrom(number uint64) error {
	l.reading.Lock()
	defer l.reading.Unlock()
	l.flushing.Lock()
	defer l.flushing.Unlock()
	l.mu.Lock()
	defer l.mu.Unlock()
	keep := l.index(number) + 1
	dropped := l.segments[keep:]
	l.segments = l.segments[:keep]
	s := l.last()
	s.truncateFrom(number)
	s.allocated = s.end()
	if l.options.isIndexed() {
		// The index may name only records that are durable, and must lose the dropped ones before their files do.
		if err := errors.Join(l.removeIndexes(dropped), l.syncIndex(s)); err != nil {
			return err
		}
	}
	// Old bytes must not stay after the end, where a later Open could mistake them for records.
	return errors.Join(l.removeAll(dropped), s.file.Truncate(s.end()), s.file.Sync(), l.fsys.SyncDir(l.dir))
}

// Prune drops the segments that lie wholly before the given number, so some older records may remain.
func (l *Log) Prune(number uint64) error {
	l.pruning.Lock()
	defer l.pruning.Unlock()
	l.flushing.Lock()
	l.mu.Lock()
	keep := max(0, l.index(number))
	dropped := l.segments[:keep:keep]
	l.segments = slices.Clone(l.segments[keep:])
	l.mu.Unlock()
	l.flushing.Unlock()
	if len(dropped) == 0 {
		return nil
	}
	l.awaitReads()
	if err := l.markStart(l.First()); err != nil {
		return err
	}
	return l.recycled.add(dropped)
}

// awaitReads waits for the reads that have already begun.
func (l *Log) awaitReads() {
	l.reading.Lock()
	defer l.reading.Unlock()
}

// Reset durably drops every record, and makes first the number of the next record. A crash during the call may leave
// any consecutive run of the old records, or an empty log that starts at any number.
func (l *Log) Reset(first uint64) error {
	if l.options.KeepHoles { // Once the indexes are gone, a torn record would look like a hole.
		if err := l.Sync(); err != nil {
			return err
		}
	}
	l.pruning.Lock()
	defer l.pruning.Unlock()
	l.reading.Lock()
	defer l.reading.Unlock()
	l.flushing.Lock()
	defer l.flushing.Unlock()
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := errors.Join(l.unmarkStart(), l.removeIndexes(l.segments)); err != nil {
		return err
	}
	if err := l.removeAll(l.segments); err != nil {
		return err
	}
	s, err := l.createSegment(first)
	if err != nil {
		return err
	}
	l.segments = []*segment{s}
	return errors.Join(l.fsys.SyncDir(l.dir), l.markStart(first))
}

// Close closes the files, without syncing them. No change to the log may be in progress, or follow.
func (l *Log) Close() error {
	close(l.dirty)
	close(l.closed)
	l.filling.Lock() // The next Log in this directory may recycle the file that is being filled.
	l.hasStoppedFilling = true
	l.filling.Unlock()
	l.flushing.Lock()
	defer l.flushing.Unlock()
	l.writeBackErr = fs.ErrClosed // This stops a round of writeback that may still be waiting.
	return closeAll(l.segments)
}

func closeAll(segments []*segment) (err error) {
	for _, s := range segments {
		err = errors.Join(err, s.file.Close())
	}
	return err
}

// last returns the segment that takes new records. The caller holds l.mu.
func (l *Log) last() *segment { return l.segments[len(l.segments)-1] }

// index returns the index of the last segment that starts at or before number, or -1. The caller holds l.mu.
func (l *Log) index(number uint64) int {
	return sort.Search(len(l.segments), func(i int) bool { return l.segments[i].first > number }) - 1
}
