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
	warned   sync.Once

	mu       sync.RWMutex
	segments []*segment // never empty

	pruning  sync.Mutex   // one Prune or Reset at a time, or a crash could leave a hole; taken first
	reading  sync.RWMutex // keeps a record in its file while it is read, and never holds up Append; taken before flushing
	flushing sync.Mutex   // one writeback at a time; taken before mu
	dirty    chan struct{}
}

// Open opens or creates the log in dir. It checks every record, and drops the first bad one with all that follows:
// damage cannot be told from a torn write, so the caller must assume that the log may have lost its end.
// A new log starts at record 0; Reset starts it elsewhere.
func Open(dir string, options Options) (*Log, error) {
	if options.SegmentBytes == 0 {
		options.SegmentBytes = 64 << 20
	}
	fsys := cmp.Or(options.FS, OS)
	l := &Log{fsys: fsys, dir: dir, options: options, spares: spares{fsys: fsys, dir: dir}, dirty: make(chan struct{}, 1)}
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
			s.file.Close()
		}
		if good == 0 {
			return ErrNoRecord
		}
		return nil
	}
	if err := l.removeAll(found[good:]); err != nil {
		return err
	}
	if err := l.spares.find(); err != nil {
		return err
	}
	if good == 0 {
		return l.Reset(0)
	}
	// What a dead process left in the page cache may not be on the device yet.
	for _, s := range l.segments {
		if err := s.file.Sync(); err != nil {
			return err
		}
	}
	return l.Cut(l.Next())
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
		bytes += s.size()
	}
	return bytes
}

// Append adds one record, made of parts. It can be read at once, and is durable after the next Sync.
func (l *Log) Append(parts ...[]byte) error {
	l.mu.RLock()
	s := l.last()
	l.mu.RUnlock()
	if s.size() >= l.options.SegmentBytes {
		if err := l.addSegment(s.next()); err != nil {
			return err
		}
		return l.Append(parts...)
	}
	l.buffer = append(l.buffer[:0], make([]byte, headerBytes)...)
	for _, part := range parts {
		l.buffer = append(l.buffer, part...)
	}
	binary.LittleEndian.PutUint32(l.buffer, uint32(len(l.buffer)-headerBytes))
	binary.LittleEndian.PutUint32(l.buffer[4:], s.checksum(s.next(), l.buffer[headerBytes:]))
	start, end, sums := s.size(), s.size()+int64(len(l.buffer)), pageSums(l.buffer[headerBytes:])
	// To write part of a page in a reused file, Linux might first have to read it.
	l.buffer = append(l.buffer, make([]byte, -end&(pageBytes-1))...)
	// Linux may cache one write in pieces of 2 MiB, which then reach the device whole, whatever the pace.
	for at, rest := start, l.buffer; len(rest) > 0; {
		n, err := s.file.WriteAt(rest[:min(len(rest), int(paceBytes-at%paceBytes))], at)
		if err != nil {
			return err
		}
		at, rest = at+int64(n), rest[n:]
	}
	l.appended.Add(end - start)
	l.mu.Lock()
	s.add(end, sums)
	l.mu.Unlock()
	if s.size()/paceBytes > start/paceBytes {
		select {
		case l.dirty <- struct{}{}:
		default:
		}
	}
	return nil
}

// Sync makes every record appended so far durable. After an error, nothing more may be assumed durable.
func (l *Log) Sync() error {
	l.flushing.Lock()
	defer l.flushing.Unlock()
	if !l.options.Urgent {
		l.trickle(l.options.Spread / 2)
	}
	for _, u := range l.unsynced() {
		if err := u.file.Sync(); err != nil {
			return err
		}
		if u.synced == 0 {
			if err := l.fsys.SyncDir(l.dir); err != nil {
				return err
			}
		}
		u.synced, u.written = u.upTo, u.upTo
	}
	return nil
}

type unsynced struct {
	*segment
	upTo int64
}

func (l *Log) unsynced() (list []unsynced) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for _, s := range l.segments {
		if s.synced < s.size() {
			list = append(list, unsynced{s, s.size()})
		}
	}
	return list
}

// trickle writes back whole pieces, so that neither Sync nor the kernel later finds a burst to write.
func (l *Log) trickle(spread time.Duration) {
	list, pieces := l.unsynced(), int64(1)
	for _, u := range list {
		pieces += (u.upTo - u.written) / paceBytes
	}
	rest := max(paceRest, spread/time.Duration(pieces))
	for _, u := range list {
		for ; u.written+paceBytes <= u.upTo; u.written += paceBytes {
			u.file.WriteBack(u.written, paceBytes)
			l.fsys.Rest(rest)
		}
	}
}

// cacheAhead finds the memory for the next records, so that Append need not. On a virtual machine the first touch
// of a page can take most of the time that a busy log has for it.
func (l *Log) cacheAhead() {
	l.mu.RLock()
	s, size := l.last(), l.last().size()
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
		old[i].file.Uncache()
		old[i].uncached = true
	}
}

// Read returns a record, after checking it.
func (l *Log) Read(number uint64) ([]byte, error) { return l.ReadInto(number, nil) }

// ReadInto is Read, but puts the record at the start of buffer if its capacity is enough.
func (l *Log) ReadInto(number uint64, buffer []byte) ([]byte, error) {
	l.reading.RLock()
	defer l.reading.RUnlock()
	s, start, end, _ := l.find(number)
	if s == nil {
		return nil, fmt.Errorf("record %d of %s: %w", number, l.dir, ErrNoRecord)
	}
	length := int(end - start - headerBytes)
	header, record := make([]byte, headerBytes), slices.Grow(buffer[:0], length)[:length]
	if _, err := s.file.ReadAt(header, start); err != nil {
		return nil, err
	}
	if _, err := s.file.ReadAt(record, start+headerBytes); err != nil {
		return nil, err
	}
	if binary.LittleEndian.Uint32(header[4:]) != s.checksum(number, record) {
		return nil, l.damaged(number)
	}
	return record, nil
}

// ReadAt fills p from a record, starting at offset, after checking the pages that it lies in.
func (l *Log) ReadAt(number uint64, p []byte, offset int64) error {
	l.reading.RLock()
	defer l.reading.RUnlock()
	s, start, end, stored := l.find(number)
	if start += headerBytes; s == nil || offset < 0 || start+offset+int64(len(p)) > end {
		return fmt.Errorf("%d bytes at %d in record %d of %s: %w", len(p), offset, number, l.dir, ErrNoRecord)
	}
	from, to := offset&^(pageBytes-1), min(end-start, (offset+int64(len(p))+pageBytes-1)&^(pageBytes-1))
	pages := make([]byte, to-from)
	if _, err := s.file.ReadAt(pages, start+from); err != nil {
		return err
	}
	if sums := pageSums(pages); !slices.Equal(sums, stored[from/pageBytes:][:len(sums)]) {
		return l.damaged(number)
	}
	copy(p, pages[offset-from:])
	return nil
}

// find returns where a record lies and the checksums of its pages, or a nil segment.
func (l *Log) find(number uint64) (s *segment, start, end int64, sums []uint32) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	s, start, end = l.locate(number)
	if s != nil {
		sums = s.sums[number-s.first]
	}
	return s, start, end, sums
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
	l.mu.RLock()
	defer l.mu.RUnlock()
	_, start, end := l.locate(number)
	return int(max(0, end-start-headerBytes))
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
	kept := min(number, s.next()) - s.first
	s.ends, s.sums = s.ends[:kept], s.sums[:kept]
	s.synced, s.written = min(s.synced, s.size()), min(s.written, s.size())
	// Old bytes must not stay behind the end, where they could pass for records again.
	if err := errors.Join(l.removeAll(dropped), s.file.Truncate(s.size()), s.file.Sync(), l.fsys.SyncDir(l.dir)); err != nil {
		return err
	}
	s.file.Preallocate(l.options.SegmentBytes)
	return nil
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
	for _, s := range l.segments {
		err = errors.Join(err, s.file.Close())
	}
	return err
}

func (l *Log) addSegment(first uint64) error {
	s, err := l.createSegment(first)
	if err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.segments = append(l.segments, s)
	return nil
}

func (l *Log) last() *segment { return l.segments[len(l.segments)-1] }

// index returns the last segment that starts at or before number, or -1.
func (l *Log) index(number uint64) int {
	return sort.Search(len(l.segments), func(i int) bool { return l.segments[i].first > number }) - 1
}

func (l *Log) locate(number uint64) (s *segment, start, end int64) {
	i := l.index(number)
	if i < 0 || number >= l.segments[i].next() {
		return nil, 0, 0
	}
	s = l.segments[i]
	if number > s.first {
		start = s.ends[number-s.first-1]
	}
	return s, start, s.ends[number-s.first]
}
