// Package disk has the two things that nodes store: append-only logs and whole files. Both are checksummed, and
// both reach the device in small paced pieces, because nodes may share it with a log whose fsync is on the way of
// every receipt.
package disk

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

var (
	// ErrCorrupt means that bytes on disk are not the ones that were written.
	ErrCorrupt = errors.New("damaged data")
	// ErrNoRecord means that a record has been pruned, or was never written.
	ErrNoRecord = errors.New("no such record")

	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// Of a log that is not urgent, only the newest segments stay in the page cache. The rest are seldom read before a restart,
// and left to Linux they would come to many times the memory of the node itself.
const cachedSegments = 8

// An urgent log has this much beyond its end in the page cache.
const cachedAhead = 8 << 20

// minAllocation is how far the file of an empty log grows at a time.
const minAllocation = 64 << 10

// Options configure a Log. The zero value suits a log that nobody is waiting for.
type Options struct {
	FS           FS    // OS by default
	SegmentBytes int64 // the unit of pruning; 64 MiB by default
	Urgent       bool  // Sync writes at once, without pacing
	KeepCached   bool  // old segments stay in the page cache, since a restart reads them all
	ReadOnly     bool  // Open repairs nothing, and only reads work
	// Spread slows the writeback of all that is waiting so that it takes about this long. It is for logs that
	// several nodes append to at the same moment.
	Spread time.Duration
	// MaxSyncDelay is the most that one round of writeback is put off while the device is slow; 2.5 s by default.
	MaxSyncDelay time.Duration
}

// A Log is a run of numbered records, First() to Next()-1, in segment files. A crash leaves a prefix of it that
// includes all that was synced. One goroutine may change it while others read and sync.
type Log struct {
	fsys     FS
	dir      string
	options  Options
	buffer   []byte
	spares   spares
	appended atomic.Int64 // bytes, since Open
	// syncBegun says that a Sync has begun since the last Append, so that the last page is written or on its way.
	syncBegun atomic.Bool
	warned    sync.Once

	mu       sync.RWMutex
	segments []*segment // never empty

	pruning  sync.Mutex   // one Prune or Reset at a time, or a crash could leave a hole; taken first
	reading  sync.RWMutex // keeps a record in its file while it is read, and never holds up Append; taken before flushing
	flushing sync.Mutex   // one writeback at a time; taken before mu
	dirty    chan struct{}

	locating sync.Mutex // guards located; taken before reading
	located  []byte     // the record that Locate searches

	// Guarded by flushing.
	pacer        pacer
	writeBackErr error // the first; the kernel does not report it again
}

// Open opens or creates the log in dir. It checks every record, and drops the first bad one with all that follows:
// damage cannot be told from a torn write, so the caller must assume that the log may have lost its end.
// A new log starts at record 0; Reset starts it elsewhere.
func Open(dir string, options Options) (*Log, error) {
	if options.SegmentBytes == 0 {
		options.SegmentBytes = 64 << 20
	}
	options.MaxSyncDelay = cmp.Or(options.MaxSyncDelay, defaultPatience)
	fsys := cmp.Or(options.FS, OS)
	l := &Log{fsys: fsys, dir: dir, options: options, spares: spares{fsys: fsys, dir: dir}, dirty: make(chan struct{}, 1), pacer: pacer{fsys: fsys}}
	if !options.ReadOnly {
		if err := MakeDir(fsys, dir); err != nil {
			return nil, err
		}
	}
	if err := l.load(); err != nil {
		return nil, fmt.Errorf("open log %s: %w", dir, err)
	}
	go func() {
		for range l.dirty {
			if options.Urgent {
				l.cacheAhead()
				continue
			}
			l.flushing.Lock()
			l.trickle(options.Spread)
			if !options.KeepCached {
				l.uncacheOne()
			}
			l.flushing.Unlock()
		}
	}()
	return l, nil
}

func (l *Log) load() error {
	found, err := scanSegments(l.fsys, l.dir, l.options.ReadOnly)
	if err != nil {
		return err
	}
	good := min(1, len(found))
	for good < len(found) && found[good].first == found[good-1].next() {
		good++
	}
	l.segments = found[:good]
	if l.options.ReadOnly {
		for _, s := range found[good:] {
			s.close()
		}
		if good == 0 {
			return ErrNoRecord
		}
		return nil
	}
	if err := l.removeAll(found[good:]); err != nil {
		return err
	}
	if err := errors.Join(l.spares.find(), l.freeStrayLinks()); err != nil {
		return err
	}
	if good == 0 {
		return l.Reset(0)
	}
	// What a dead process left in the page cache may not be on the device yet.
	for _, s := range l.segments {
		if err := syncAll(s.files()); err != nil {
			return err
		}
	}
	return l.Cut(l.Next())
}

func syncAll(files []File) error {
	for _, file := range files {
		if err := file.Sync(); err != nil {
			return err
		}
	}
	return nil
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
		bytes += s.bytes + s.borrowedBytes()
	}
	return bytes
}

// Append adds one record, made of parts. It can be read at once, and is durable after the next Sync.
func (l *Log) Append(parts ...[]byte) error {
	s, err := l.segmentWithRoom()
	if err != nil {
		return err
	}
	return l.store(s, record{sums: pageSums(parts...)}, parts)
}

// store writes a header and the parts at the end of s, and adds r as the record that lies there.
func (l *Log) store(s *segment, r record, parts [][]byte) error {
	length := lengthOf(parts)
	r.start = l.place(s, headerBytes+length)
	r.end = r.start + headerBytes + length
	l.allocate(s, r.end)

	var flag uint32 // It goes into the checksum too, so that damage to it shows.
	if r.borrowed != nil {
		flag = borrowsFlag
	}
	l.buffer = binary.LittleEndian.AppendUint32(l.buffer[:0], uint32(length)|flag)
	l.buffer = binary.LittleEndian.AppendUint32(l.buffer, s.checksum(s.next(), parts...)^flag)
	if err := l.write(s.file, r.start, parts); err != nil {
		return err
	}
	l.appended.Add(r.end - r.start)
	// The first record of a segment may leave an old one to be dropped from the page cache.
	needsTending := r.end/paceBytes > s.end()/paceBytes || r.start == 0 && !l.options.Urgent
	l.mu.Lock()
	s.add(r)
	l.mu.Unlock()
	if needsTending {
		select {
		case l.dirty <- struct{}{}:
		default:
		}
	}
	return nil
}

// segmentWithRoom returns the last segment, after adding one if that is full.
func (l *Log) segmentWithRoom() (*segment, error) {
	l.mu.RLock()
	s := l.last()
	l.mu.RUnlock()
	if s.end()+s.borrowedBytes() < l.options.SegmentBytes {
		return s, nil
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

// place returns where the next record starts. The device takes whole pages. So after a Sync, a record that does not fit
// in the last page starts on a new one, and the last page is not written twice.
func (l *Log) place(s *segment, size int64) int64 {
	afterSync := l.syncBegun.Swap(false)
	fitsInLastPage := s.end()+size <= pageEnd(s.end())
	if afterSync && !fitsInLastPage {
		return pageEnd(s.end())
	}
	return s.end()
}

// allocate makes room up to end, so that an fsync has no blocks to find. It goes further by as much as was appended since Open:
// a busy log gets a whole segment at once, and an idle one takes next to no space.
func (l *Log) allocate(s *segment, end int64) {
	if end <= s.allocated {
		return
	}
	ahead := max(l.appended.Load(), minAllocation)
	s.allocated = pageEnd(max(end, min(end+ahead, l.options.SegmentBytes)))
	s.file.Preallocate(s.allocated)
}

// write puts what l.buffer holds at offset, and the parts behind it. It writes a piece at a time, because Linux may cache
// a larger write in units of 2 MiB, which then reach the device whole, whatever the pace.
func (l *Log) write(f File, offset int64, parts [][]byte) error {
	pieceEnd := (offset+int64(len(l.buffer)))/paceBytes*paceBytes + paceBytes
	for _, part := range parts {
		for {
			room := pieceEnd - offset - int64(len(l.buffer))
			if int64(len(part)) <= room {
				break
			}
			l.buffer, part = append(l.buffer, part[:room]...), part[room:]
			if _, err := f.WriteAt(l.buffer, offset); err != nil {
				return err
			}
			l.buffer, offset, pieceEnd = l.buffer[:0], pieceEnd, pieceEnd+paceBytes
		}
		l.buffer = append(l.buffer, part...)
	}
	// To write part of a page in a reused file, Linux might first have to read it.
	end := offset + int64(len(l.buffer))
	l.buffer = append(l.buffer, make([]byte, pageEnd(end)-end)...)
	_, err := f.WriteAt(l.buffer, offset)
	return err
}

// Sync makes every record appended so far durable. After an error, nothing more may be assumed durable.
func (l *Log) Sync() error {
	l.flushing.Lock()
	defer l.flushing.Unlock()
	if !l.options.Urgent {
		l.trickle(l.options.Spread / 2)
	}
	if l.writeBackErr != nil {
		return l.writeBackErr
	}
	l.syncBegun.Store(true)
	for _, u := range l.unsynced() {
		if err := syncAll(u.files); err != nil {
			return err
		}
		links := len(u.files) - 1
		hasNewNames := u.synced == 0 || u.syncedLinks < links
		if hasNewNames {
			if err := l.fsys.SyncDir(l.dir); err != nil {
				return err
			}
		}
		u.synced, u.written, u.syncedLinks = u.upTo, u.upTo, links
	}
	return nil
}

type unsynced struct {
	*segment
	upTo  int64
	files []File
}

func (l *Log) unsynced() (list []unsynced) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for _, s := range l.segments {
		if s.synced < s.end() {
			list = append(list, unsynced{s, s.end(), s.files()})
		}
	}
	return list
}

// trickle is one round of writeback. It writes the whole pieces that are waiting, so that neither Sync nor the kernel
// later finds a burst to write.
func (l *Log) trickle(spread time.Duration) {
	list, pieces := l.unsynced(), time.Duration(1)
	for _, u := range list {
		pieces += time.Duration((u.upTo - u.written) / paceBytes)
	}
	interval, patience := max(paceRest, spread/pieces), l.options.MaxSyncDelay/pieces
	backlogStart := l.appended.Load() - int64(pieces)*paceBytes
	for _, u := range list {
		for ; l.writeBackErr == nil && u.written+paceBytes <= u.upTo; u.written += paceBytes {
			if l.appended.Load()-backlogStart > maxBacklog {
				patience = 0
			}
			_, l.writeBackErr = l.pacer.writeBack(u.file, u.written, interval, patience)
		}
	}
}

// cacheAhead finds the memory for the next records, so that Append need not. On a virtual machine the first touch
// of a page can take most of the time that a busy log has for it.
func (l *Log) cacheAhead() {
	l.mu.RLock()
	s, size := l.last(), l.last().end()
	l.mu.RUnlock()
	var pieces errgroup.Group
	pieces.SetLimit(4) // A replica that is catching up writes faster than one thread can follow.
	for s.cached = max(s.cached, size+paceBytes); !s.reused && s.cached < size+cachedAhead; s.cached += paceBytes {
		at := s.cached
		pieces.Go(func() error { s.file.Cache(at, paceBytes); return nil })
	}
	_ = pieces.Wait()
}

// uncacheOne drops an old segment from the page cache; only one, because a Sync may be waiting.
func (l *Log) uncacheOne() {
	l.mu.RLock()
	old := l.segments[:max(0, len(l.segments)-cachedSegments)]
	l.mu.RUnlock()
	if i := slices.IndexFunc(old, func(s *segment) bool { return !s.uncached }); i >= 0 {
		for _, file := range old[i].files() {
			file.Uncache()
		}
		old[i].uncached = true
	}
}

// Read returns a record, after checking it.
func (l *Log) Read(number uint64) ([]byte, error) { return l.ReadInto(number, nil) }

// ReadInto is Read, but puts the record at the start of buffer if its capacity is enough.
func (l *Log) ReadInto(number uint64, buffer []byte) ([]byte, error) {
	l.reading.RLock()
	defer l.reading.RUnlock()
	s, r := l.find(number)
	if s == nil {
		return nil, fmt.Errorf("record %d of %s: %w", number, l.dir, ErrNoRecord)
	}
	buffer = slices.Grow(buffer[:0], int(r.length()))[:r.length()]
	if err := l.readPages(s, &r, number, buffer, 0); err != nil {
		return nil, err
	}
	return buffer, nil
}

// ReadAt fills p from a record, starting at offset, after checking the pages that it lies in.
func (l *Log) ReadAt(number uint64, p []byte, offset int64) error {
	l.reading.RLock()
	defer l.reading.RUnlock()
	s, r := l.find(number)
	end := offset + int64(len(p))
	if s == nil || offset < 0 || end > r.length() {
		return fmt.Errorf("%d bytes at %d in record %d of %s: %w", len(p), offset, number, l.dir, ErrNoRecord)
	}
	from, to := offset&^(pageBytes-1), min(r.length(), pageEnd(end))
	pages := make([]byte, to-from)
	if err := l.readPages(s, &r, number, pages, from); err != nil {
		return err
	}
	copy(p, pages[offset-from:])
	return nil
}

// readPages reads whole pages of a record, and checks them.
func (l *Log) readPages(s *segment, r *record, number uint64, pages []byte, offset int64) error {
	if err := s.read(r, pages, offset); err != nil {
		return err
	}
	sums := pageSums(pages)
	if !slices.Equal(sums, r.sums[offset/pageBytes:][:len(sums)]) {
		return l.damaged(number)
	}
	return nil
}

// find returns a record and its segment, or a nil segment.
func (l *Log) find(number uint64) (*segment, record) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	i := l.index(number)
	if i < 0 || number >= l.segments[i].next() {
		return nil, record{}
	}
	s := l.segments[i]
	return s, s.records[number-s.first]
}

// damaged also tells the operator, since the error may go only to a client; but once, since a client can repeat it.
func (l *Log) damaged(number uint64) error {
	err := fmt.Errorf("record %d of %s: %w", number, l.dir, ErrCorrupt)
	l.warned.Do(func() {
		slog.Error("the disk has changed what was stored; check it, and restart this node", "error", err)
	})
	return err
}

// Len returns the length of a record, or 0 if there is none.
func (l *Log) Len(number uint64) int {
	s, r := l.find(number)
	if s == nil {
		return 0
	}
	return int(r.length())
}

// Cut durably drops the records from number on.
func (l *Log) Cut(number uint64) error {
	if number < l.First() {
		return l.Reset(number)
	}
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
	s.cut(number)
	s.allocated = s.end()
	// Old bytes must not stay behind the end, where they could pass for records again.
	return errors.Join(l.removeAll(dropped), s.file.Truncate(s.end()), s.file.Sync(), l.fsys.SyncDir(l.dir))
}

// Prune drops whole segments that lie before number, so some older records may stay.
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
	return l.spares.add(dropped)
}

// awaitReads returns when the reads that have already begun are over.
func (l *Log) awaitReads() {
	l.reading.Lock()
	defer l.reading.Unlock()
}

// Reset durably drops every record, and numbers the next one first. A crash during the call may leave any run of the
// old records, or an empty log with any number.
func (l *Log) Reset(first uint64) error {
	l.pruning.Lock()
	defer l.pruning.Unlock()
	l.reading.Lock()
	defer l.reading.Unlock()
	l.flushing.Lock()
	defer l.flushing.Unlock()
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := l.removeAll(l.segments); err != nil {
		return err
	}
	s, err := l.createSegment(first)
	if err != nil {
		return err
	}
	l.segments = []*segment{s}
	return l.fsys.SyncDir(l.dir)
}

// Close releases the files, without syncing. No change may be in progress or follow.
func (l *Log) Close() (err error) {
	close(l.dirty)
	l.flushing.Lock()
	defer l.flushing.Unlock()
	l.writeBackErr = fs.ErrClosed // One more round may be waiting.
	for _, s := range l.segments {
		err = errors.Join(err, s.close())
	}
	return err
}

func (l *Log) last() *segment { return l.segments[len(l.segments)-1] }

// index returns the last segment that starts at or before number, or -1.
func (l *Log) index(number uint64) int {
	return sort.Search(len(l.segments), func(i int) bool { return l.segments[i].first > number }) - 1
}
