package damage

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble also reads by itself, as it starts and as it merges its tables. It repeats a merge that has failed for ever, without a
// word, until it takes no more writes. At a bad checksum it panics, on a goroutine of its own.

// WatchFiles makes Pebble stop at a failed read of any file in a directory. Call it before a database is opened.
func WatchFiles(dir string, stop Stop) { vfs.Default = watchedFS{vfs.Default, dir, stop} }

type watchedFS struct {
	vfs.FS
	dir  string
	stop Stop
}

func (w watchedFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := w.FS.Open(path, options...)
	if filepath.Dir(path) != w.dir {
		return file, err
	}
	isTable := filepath.Ext(path) == ".sst"
	if err != nil {
		if isTable || !errors.Is(err, fs.ErrNotExist) {
			w.stop(err)
		}
		return nil, err
	}
	return &watchedFile{file, path, isTable, w.stop}, nil
}

type watchedFile struct {
	vfs.File
	path string
	// isTable is set for a file whose size Pebble knows, so that no read reaches its end unless it has been cut.
	isTable bool
	stop    Stop
}

func (f *watchedFile) check(n int, err error) (int, error) {
	if err != nil && (f.isTable || err != io.EOF) {
		f.stop(fmt.Errorf("read %s: %w", f.path, err))
	}
	return n, err
}

func (f *watchedFile) Read(p []byte) (int, error) { return f.check(f.File.Read(p)) }

func (f *watchedFile) ReadAt(p []byte, offset int64) (int, error) {
	return f.check(f.File.ReadAt(p, offset))
}

// WatchCrashes has a panic of this process noted in a file. It returns an error that wraps ErrCorrupt if the note of the last
// process names a bad checksum.
func WatchCrashes(path string) (earlier error) {
	note, _ := os.ReadFile(path) // Without it, the same damage is met again.
	if _, rest, found := bytes.Cut(note, []byte("on-disk corruption: ")); found {
		file, _, _ := bytes.Cut(rest, []byte(";"))
		earlier = fmt.Errorf("%w: %.300s", ErrCorrupt, file)
	}
	if file, err := os.Create(path); err == nil { // An engine on a full disk may still answer reads.
		_, _ = debug.SetCrashOutput(file, debug.CrashOptions{}), file.Close()
	}
	return earlier
}

// IsCorruption reports whether an error says that stored data is false.
func IsCorruption(err error) bool { return errors.Is(err, ErrCorrupt) || pebble.IsCorruptionError(err) }

// IsOfHost reports whether an error says that the process lacks something, so that a new database would fare no better.
func IsOfHost(err error) bool {
	lacks := []error{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.ENOSPC, syscall.EDQUOT, syscall.EROFS, syscall.EAGAIN, fs.ErrPermission}
	return slices.ContainsFunc(lacks, func(lack error) bool { return errors.Is(err, lack) })
}
