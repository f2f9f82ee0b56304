package disk

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"syscall"
)

// Open opens or creates the log in dir. It checks every record, and drops the first bad record and all later ones,
// unless Options.KeepHoles keeps them. So the caller must assume that the log may have lost its end. A new log starts
// at record 0; Reset makes it start at another number.
func Open(dir string, options Options) (*Log, error) {
	if options.SegmentBytes == 0 {
		options.SegmentBytes = 64 << 20
	}
	options.MaxSyncDelay = cmp.Or(options.MaxSyncDelay, defaultMaxSyncDelay)
	fsys := cmp.Or(options.FS, OS)
	l := &Log{
		fsys:     fsys,
		dir:      dir,
		options:  options,
		recycled: recycledFiles{fsys: fsys, dir: dir, maxFileBytes: options.SegmentBytes*3/2 + overhangBytes},
		dirty:    make(chan struct{}, 1),
		closed:   make(chan struct{}),
		pacer:    pacer{fsys: fsys},
	}
	if !options.ReadOnly {
		if err := MakeDir(fsys, dir); err != nil {
			return nil, err
		}
	}
	if err := l.load(); err != nil {
		return nil, fmt.Errorf("open log %s: %w", dir, err)
	}
	go l.backgroundLoop()
	return l, nil
}

// load finds the records that the log keeps. Unless the log is read-only, load removes everything after them, and makes
// what remains durable.
func (l *Log) load() error {
	indexes, err := ListOn(l.fsys, l.dir, IndexSuffix)
	if err != nil {
		return err
	}
	if l.options.MarkStart { // Any other log would not move the mark, and so removes it.
		indexes = slices.DeleteFunc(indexes, isStartMark)
	}
	found, err := scanSegments(l.fsys, l.dir, l.options.ReadOnly)
	if err != nil {
		return err
	}
	synced, err := l.syncedEnd(found, indexes)
	if err != nil {
		return errors.Join(err, closeAll(found))
	}
	var holesEnd uint64 // A bad record before holesEnd is a hole, and any other ends the log.
	if l.options.KeepHoles {
		holesEnd = synced
	}
	l.segments = slices.Clip(cutAtFirstHole(found, holesEnd))
	dropped := found[len(l.segments):]
	if len(found) > 0 && l.options.Check != nil {
		if err := l.options.Check(l); err != nil {
			return errors.Join(err, closeAll(found))
		}
	}
	if l.options.ReadOnly {
		if len(found) == 0 {
			return ErrNoRecord
		}
		for s := l.last(); s.next() < holesEnd; { // The newest segment file is gone.
			s.add(record{start: s.end(), end: s.end(), isHole: true})
		}
		return closeAll(dropped)
	}
	isLoss := synced > 0 && (len(found) == 0 || l.Next() < synced)
	if isLoss && l.options.OnLoss != nil {
		if err := l.options.OnLoss(); err != nil {
			return errors.Join(err, closeAll(found))
		}
	}
	return l.cleanUp(dropped, indexes, holesEnd)
}

// cleanUp removes what load has left out, and makes the rest durable. The log then reaches at least holesEnd.
func (l *Log) cleanUp(dropped []*segment, indexes []string, holesEnd uint64) error {
	if err := l.removeAll(dropped); err != nil {
		return err
	}
	if err := l.recycled.find(l.segments); err != nil {
		return err
	}
	if len(l.segments) == 0 {
		if err := l.renewIndexes(indexes); err != nil {
			return err
		}
		return l.Reset(0)
	}
	for _, s := range l.segments {
		s.unproven = slices.Clone(l.unproven(s))
		// A file system that copies on write needs room for this, and only a log that opens can be pruned. Sync then does it.
		if err := s.prove(); err != nil && !(l.options.KeepHoles && errors.Is(err, syscall.ENOSPC)) {
			return err
		}
	}
	if err := l.restoreStart(); err != nil {
		return err
	}
	if l.options.isIndexed() {
		if err := l.SkipTo(holesEnd); err != nil {
			return err
		}
		if err := l.renewIndexes(indexes); err != nil {
			return err
		}
	}
	if err := l.migrate(); err != nil {
		return err
	}
	if err := l.renewSums(); err != nil {
		return err
	}
	return l.TruncateFrom(l.Next())
}

// unproven returns the records of a segment that an earlier process may have left only in the page cache.
func (l *Log) unproven(s *segment) []record {
	_, awaitsMigration := s.file.(*inlinedFile)
	if awaitsMigration || (!l.options.isIndexed() && s != l.last()) { // See segmentWithRoom.
		return nil
	}
	return s.records[min(max(s.indexed-1, 0), len(s.records)):]
}

// prove makes the segment durable, including its unproven records.
func (s *segment) prove() error {
	err := errors.Join(s.rewrite(s.unproven), s.file.Sync())
	if err == nil {
		s.unproven = nil
	}
	return err
}

// proveRest proves what Open had to leave. The caller holds l.flushing.
func (l *Log) proveRest() error {
	l.mu.RLock()
	segments := l.segments
	l.mu.RUnlock()
	for _, s := range segments {
		if len(s.unproven) == 0 {
			continue
		}
		if err := s.prove(); err != nil {
			return err
		}
	}
	return nil
}

// rewrite writes records again, unchanged. An fsync alone would not make them durable: after a failed writeback, Linux
// keeps the pages readable, takes them for written, and reports the error only once.
func (s *segment) rewrite(records []record) error {
	for len(records) > 0 {
		intact := slices.IndexFunc(records, func(r record) bool { return r.isHole })
		if intact < 0 {
			intact = len(records)
		}
		if intact > 0 {
			start, length := records[0].start, records[intact-1].end-records[0].start
			from, to := io.NewSectionReader(s.file, start, length), io.NewOffsetWriter(s.file, start)
			if _, err := io.CopyBuffer(to, from, make([]byte, min(length, pieceBytes))); err != nil {
				return err
			}
		}
		records = records[min(intact+1, len(records)):]
	}
	return nil
}
