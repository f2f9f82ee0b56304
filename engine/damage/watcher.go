package damage

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	pebblev1 "github.com/cockroachdb/pebble"
	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sys/unix"
)

// A new database lacks the old blocks, and a volume may be away for a while with no byte lost. So a failed read is repeated.
const (
	// sectorPatience is for how long, if other parts of the tables can be read meanwhile. The rebuild must still fit into the grace period.
	sectorPatience = 4 * time.Second
	// volumePatience is for how long if none can. A rebuild on that volume would hardly work.
	volumePatience = 10 * time.Minute
	// RetryPause lies between two attempts.
	RetryPause = 200 * time.Millisecond
)

// ErrCorrupt is wrapped by the error of a read that has succeeded with false data, and so would fail again.
var ErrCorrupt = errors.New("the stored data is corrupt")

// A Watcher watches the reads of one database.
type Watcher struct {
	// Dir is the database's directory, as Pebble names it.
	Dir string
	// Note is told of a failure that may pass.
	Note func(error)
	// Stop ends the engine, because of a failure that lasts. It must not return.
	Stop func(error)
}

// insist returns once read has succeeded.
func (w *Watcher) insist(read func() error) {
	defer w.Catch()
	var failure Failure
	for err := read(); err != nil; err = read() {
		if !w.MayPass(err, &failure) {
			w.Stop(err)
		}
		w.Note(err)
		time.Sleep(RetryPause)
	}
}

// A Failure counts the attempts of one read.
type Failure struct {
	// Attempts counts all, and Alone the last ones in a row during which other reads have worked.
	Attempts, Alone int
}

// MayPass counts a failed attempt, and reports whether another is worth its time.
func (w *Watcher) MayPass(err error, f *Failure) bool {
	if errno, isOfSystem := errors.AsType[syscall.Errno](err); !isOfSystem || errno == syscall.ENOENT || IsOfHost(err) {
		return false
	}
	f.Attempts, f.Alone = f.Attempts+1, f.Alone+1
	if w.isVolumeAway() {
		f.Alone = 0
	}
	return f.Alone <= int(sectorPatience/RetryPause) && f.Attempts <= int(volumePatience/RetryPause)
}

// isVolumeAway reports whether neither end of any of the first tables can be read from the disk.
func (w *Watcher) isVolumeAway() bool {
	const mostTables = 8
	entries, err := os.ReadDir(w.Dir)
	if err != nil {
		return true
	}
	tables := slices.DeleteFunc(entries, func(e fs.DirEntry) bool { return filepath.Ext(e.Name()) != tableSuffix })
	isReadable := func(table fs.DirEntry) bool { return hasReadableEnd(filepath.Join(w.Dir, table.Name())) }
	return len(tables) > 0 && !slices.ContainsFunc(tables[:min(len(tables), mostTables)], isReadable)
}

func hasReadableEnd(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	info, err := file.Stat()
	_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) // If the cache answers, the engine is only less patient.
	return err == nil && slices.ContainsFunc([]int64{0, info.Size() - 1}, func(at int64) bool {
		_, err := file.ReadAt(make([]byte, 1), at)
		return err == nil
	})
}

// Catch must be deferred. Pebble panics at a bad checksum, and the library's servers would recover from that.
func (w *Watcher) Catch() {
	switch cause := recover(); cause {
	case nil:
	case pebble.ErrClosed, pebblev1.ErrClosed:
		panic(cause)
	default:
		w.Stop(fmt.Errorf("%w: %.300v", ErrCorrupt, cause))
	}
}

// IsOfHost reports whether an error says that the process lacks something, so that a new database would fare no better.
func IsOfHost(err error) bool {
	lacks := []error{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.ENOSPC, syscall.EDQUOT, syscall.EROFS, syscall.EAGAIN, fs.ErrPermission}
	return slices.ContainsFunc(lacks, func(lack error) bool { return errors.Is(err, lack) })
}
