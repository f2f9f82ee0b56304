package disk

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

// backgroundLoop runs until Close. For an urgent log it prepares memory and files for the appends. For any other
// log it writes back what was appended, and drops old segments from the page cache.
func (l *Log) backgroundLoop() {
	for range l.dirty {
		if l.options.Urgent {
			l.cacheAhead()
			l.fillAhead()
			continue
		}
		l.spreadWriteBack()
		l.flushing.Lock()
		if !l.options.KeepCached {
			l.uncacheOne()
		}
		l.flushing.Unlock()
	}
}

// spreadWriteBack writes the waiting pieces at random moments, within about Options.Spread. Several nodes get the same
// data at the same time, and their pieces would otherwise queue up in front of one fsync. A Sync waits for no pause.
func (l *Log) spreadWriteBack() {
	spread := cmp.Or(l.options.Spread, defaultSpread)
	for most := 0; ; {
		l.flushing.Lock()
		waiting := l.pacedWriteBack(0, min(most, 1))
		hurries := l.hurries
		l.flushing.Unlock()
		if waiting == 0 {
			return
		}
		if most = max(most, waiting); !hurries {
			select {
			case <-time.After(rand.N(2*spread/time.Duration(most+1) + 1)):
			case <-l.closed:
				return
			}
		}
	}
}

// NoteAwaited says that a client waits for records that are being appended. For a while the log then does not pause between
// its pieces, even in a Sync that has begun. It still has only one piece in front of another log's fsync.
func (l *Log) NoteAwaited() { l.awaitedAt.Store(new(time.Now())) }

// Sync makes every record that was appended so far durable. After an error, no further record may be assumed durable.
func (l *Log) Sync() error {
	l.flushing.Lock()
	defer l.flushing.Unlock()
	if !l.options.Urgent {
		l.pacedWriteBack(l.options.Spread/2, math.MaxInt)
	}
	if l.writeBackErr != nil {
		return l.writeBackErr
	}
	if err := l.proveRest(); err != nil {
		return err
	}
	l.syncBegun.Store(true)
	for _, u := range l.unsynced() {
		if err := u.file.Sync(); err != nil {
			return err
		}
		if hasNewName := u.synced == 0; hasNewName {
			if err := l.fsys.SyncDir(l.dir); err != nil {
				return err
			}
		}
		u.synced = u.upTo
		u.written = u.upTo
		if err := l.extendIndex(u); err != nil {
			return err
		}
	}
	return nil
}

// An unsyncedSegment is a segment that has records to sync, with its end as of one moment.
type unsyncedSegment struct {
	*segment
	upTo  int64
	count int // count is the number of records up to upTo.
}

// unsynced returns the segments that have records to sync, in order.
func (l *Log) unsynced() (list []unsyncedSegment) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for _, s := range l.segments {
		if s.synced < s.end() {
			list = append(list, unsyncedSegment{s, s.end(), len(s.records)})
		}
	}
	return list
}

// pacedWriteBack writes up to limit of the complete pieces that are waiting, at a pace at which all would take about spread,
// so that neither Sync nor the kernel later has a burst to write. It returns how many remain, or 0 after an error. The
// caller holds l.flushing.
func (l *Log) pacedWriteBack(spread time.Duration, limit int) (waiting int) {
	list := l.unsynced()
	for _, u := range list {
		waiting += int((u.upTo - u.written) / pieceBytes)
	}
	pieces := time.Duration(waiting + 1) // It is used as a divisor.
	interval := max(pieceInterval, spread/pieces)
	maxDelay := l.options.MaxSyncDelay / pieces
	backlogStart := l.appended.Load() - int64(pieces)*pieceBytes
	isBacklogLarge := func() bool { return l.appended.Load()-backlogStart > maxBacklog }
	l.hurries = l.hurries || isBacklogLarge()
	for _, u := range list {
		for ; l.writeBackErr == nil && limit > 0 && u.written+pieceBytes <= u.upTo; u.written += pieceBytes {
			if l.hurries = l.hurries || isBacklogLarge(); l.hurries {
				interval, maxDelay = spread/pieces, 0
			}
			if at := l.awaitedAt.Load(); l.options.isDraft() || (at != nil && time.Since(*at) < l.options.MaxSyncDelay) {
				interval, maxDelay = 0, 0
			}
			_, l.writeBackErr = l.pacer.writeBack(u.file, u.written, interval, maxDelay)
			waiting, limit = waiting-1, limit-1
		}
	}
	l.hurries = l.hurries && waiting > 0
	if l.writeBackErr != nil {
		return 0
	}
	return waiting
}

// cacheAhead brings the pages for the next records into the page cache, so that Append need not wait for memory. On a
// virtual machine, the first touch of a page can take most of the time that a busy log has for writing that page.
func (l *Log) cacheAhead() {
	l.mu.RLock()
	s := l.last()
	size := s.end()
	l.mu.RUnlock()
	var pieces errgroup.Group
	pieces.SetLimit(4) // A replica that is catching up writes faster than one thread can follow.
	s.cached = max(s.cached, size+pieceBytes)
	for ; !s.reused && s.cached < size+cachedAhead; s.cached += pieceBytes {
		at := s.cached
		pieces.Go(func() error { s.file.Cache(at, pieceBytes); return nil })
	}
	_ = pieces.Wait()
}

// uncacheOne drops one old segment from the page cache. It drops no more, because a Sync may be waiting for l.flushing,
// which the caller holds.
func (l *Log) uncacheOne() {
	l.mu.RLock()
	old := l.segments[:max(0, len(l.segments)-cmp.Or(l.options.CachedSegments, cachedSegments))]
	l.mu.RUnlock()
	if i := slices.IndexFunc(old, func(s *segment) bool { return !s.uncached.Load() }); i >= 0 {
		old[i].file.Uncache()
		old[i].uncached.Store(true)
	}
}
