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

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble also reads by itself, as it starts and as it merges its tables. It repeats a merge that has failed for ever, without a
// word, until it takes no more writes. At a bad checksum it panics, on a goroutine of its own.

// WatchFiles watches Pebble's reads of the files in the directory. Call it before a database is opened.
func (w *Watcher) WatchFiles() { vfs.Default = watchedFS{vfs.Default, w} }

type watchedFS struct {
	vfs.FS
	watcher *Watcher
}

func (w watchedFS) Open(path string, options ...vfs.OpenOption) (file vfs.File, err error) {
	if filepath.Dir(path) != w.watcher.Dir {
		return w.FS.Open(path, options...)
	}
	isTable := filepath.Ext(path) == tableSuffix
	w.watcher.insist(func() error {
		if file, err = w.FS.Open(path, options...); !isTable && errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return &watchedFile{file, isTable, w.watcher}, nil
}

const tableSuffix = ".sst"

type watchedFile struct {
	vfs.File
	// isTable is set for a file whose size Pebble knows, so that no read reaches its end unless it has been cut.
	isTable bool
	watcher *Watcher
}

func (f *watchedFile) insist(read func() (int, error)) (n int, err error) {
	f.watcher.insist(func() error {
		if n, err = read(); err != io.EOF {
			return err
		} else if f.isTable {
			return fmt.Errorf("%w: a table has been cut", ErrCorrupt)
		}
		return nil
	})
	return n, err
}

func (f *watchedFile) Read(p []byte) (int, error) {
	return f.insist(func() (int, error) { return f.File.Read(p) })
}

func (f *watchedFile) ReadAt(p []byte, offset int64) (int, error) {
	return f.insist(func() (int, error) { return f.File.ReadAt(p, offset) })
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
