package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
)

// The first fsync of a block must also write the file's metadata, and waits for fresh memory in the machine and in its host.
// That takes twice as long, and a log that is still growing would pay it with every write. So a busy log has its next
// file written with zeros in the background, unless it has an old one to recycle. See journal/the-write-path.md.

const (
	// leastBusyBytes is how much a log must have taken since it was opened before it fills a file. An idle log stays small.
	leastBusyBytes = 8 << 20
	// fillBytes is about one write of a busy log. Linux caches a file in units as large as its writes, and syncs a unit at a time.
	fillBytes = 32 << 10
)

// fillAhead gives the log a recycled file, if it is busy and has none. It gives up on a full disk, where an Append may
// still fit.
func (l *Log) fillAhead() {
	l.filling.Lock()
	defer l.filling.Unlock()
	isBusy := l.appended.Load() >= leastBusyBytes
	if !l.options.FillsAhead || !isBusy || l.hasStoppedFilling || l.recycled.hasFile() {
		return
	}
	path := filepath.Join(l.dir, fmt.Sprintf("%016x%s", rand.Uint64(), RecycledSuffix))
	f, err := l.fsys.OpenFile(path, os.O_WRONLY|os.O_CREATE)
	if err == nil {
		err = errors.Join(l.writeZeros(f), f.Close())
	}
	if err != nil {
		l.hasStoppedFilling = true
		_ = l.fsys.Remove(path) // If it stays, the next Open takes it for a recycled file.
		return
	}
	l.recycled.mu.Lock()
	defer l.recycled.mu.Unlock()
	l.recycled.paths = append(l.recycled.paths, path)
}

// writeZeros durably fills a segment's file. It keeps a little ahead of the log, so that its pieces make no burst.
func (l *Log) writeZeros(f File) error {
	zeros, pacer := make([]byte, fillBytes), pacer{fsys: l.fsys}
	began := l.appended.Load()
	f.Preallocate(l.options.SegmentBytes)
	for at := int64(0); at < l.options.SegmentBytes; at += pieceBytes {
		for at > 2*(l.appended.Load()-began) {
			if _, isOpen := <-l.dirty; !isOpen {
				return fs.ErrClosed
			}
			l.cacheAhead()
		}
		select {
		case <-l.closed:
			return fs.ErrClosed
		default:
		}
		l.fsys.Sleep(rand.N(pieceInterval / 2))
		for part := int64(0); part < pieceBytes; part += fillBytes {
			if _, err := f.WriteAt(zeros, at+part); err != nil {
				return err
			}
		}
		if _, err := pacer.writeBack(f, at, 0, maxBackoff); err != nil {
			return err
		}
	}
	return f.Sync()
}

func (s *recycledFiles) hasFile() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.paths) > 0
}
