package disk

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// SpareSuffix ends the name of a file that holds nothing of value, and waits to be written over. That costs less than
// a new one: there are no blocks or memory to find and later free, and an fsync has no inode to write.
const SpareSuffix = ".spare"

// spares are the pruned segments of a log. It makes a new file only when it has none, so they do not raise its peak size.
type spares struct {
	mu    sync.Mutex
	paths []string
}

func (s *spares) find(dir string) (err error) {
	if s.paths, err = List(dir, SpareSuffix); err != nil || len(s.paths) == 0 {
		return err
	}
	return syncDir(dir) // as add may not have
}

// add takes segments out of their log, and frees the spares that it is unlikely to need before it is next pruned.
func (s *spares) add(dir string, segments []*segment) error {
	var paths []string
	for _, old := range segments { // oldest first, so that a crash leaves no hole
		paths = append(paths, old.file.Name()+SpareSuffix)
		if err := errors.Join(os.Rename(old.file.Name(), old.file.Name()+SpareSuffix), old.file.Close()); err != nil {
			return err
		}
	}
	// If a power cut brought one back written over, the log would be cut there.
	if err := syncDir(dir); err != nil {
		return err
	}
	s.mu.Lock()
	s.paths = append(s.paths, paths...)
	surplus := slices.Clone(s.paths[:max(0, len(s.paths)-2*len(segments)-1)])
	s.paths = s.paths[len(surplus):]
	s.mu.Unlock()
	for _, path := range surplus {
		if err := free(path); err != nil {
			return err
		}
	}
	return nil
}

// reuse moves a spare to path, if one is to be had.
func (s *spares) reuse(path string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.paths) == 0 {
		return nil
	}
	spare := s.paths[0]
	s.paths = s.paths[1:]
	if !writable(spare) {
		return free(spare)
	}
	return os.Rename(spare, path)
}

// openSpare opens the spare at path to be written over, or else a new file there.
func openSpare(path string) (*os.File, error) {
	err := syncDir(filepath.Dir(path)) // If its last writer died, a power cut could still give it its old name.
	if err == nil && !writable(path) {
		err = free(path)
	}
	if err != nil {
		return nil, err
	}
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o644)
}

// writable reports whether there is a file at path that may be written, and has no other name and no reader.
func writable(path string) bool {
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return false
	}
	defer f.Close()
	return unshared(f, 1)
}

// unshared reports whether f has at most that many names, and no reader. None can then come until it is closed.
func unshared(f *os.File, names int) bool {
	var stat unix.Stat_t
	return unix.Fstat(int(f.Fd()), &stat) == nil && int(stat.Nlink) <= names && unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB) == nil
}

// Where a file system tells its device what has been freed, removing half a gigabyte holds up every fsync for a
// third of a second. So a large file is given back in steps, at up to 200 MB/s.
const freeBytes, freeRest = 2 << 20, 10 * time.Millisecond

var freeing = sync.OnceValue(func() chan<- *os.File {
	files := make(chan *os.File, 64)
	go func() {
		for f := range files {
			shrink(f)
			f.Close()
		}
	}()
	return files
})

// free removes the file at path, if there is one.
func free(path string) error {
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return os.Remove(path) // all at once, as it must be if it is read-only
	}
	if err := os.Remove(path); err != nil {
		return errors.Join(err, f.Close())
	}
	select {
	case freeing() <- f:
	default:
		f.Close()
	}
	return nil
}

// shrink leaves alone a file that has another name, or that a reader holds.
func shrink(f *os.File) {
	info, err := f.Stat()
	if err != nil || !unshared(f, 0) {
		return
	}
	for size := info.Size() - freeBytes; size > 0 && f.Truncate(size) == nil; size -= freeBytes {
		time.Sleep(freeRest)
	}
}

// openToRead opens a file so that it stays whole, even if it is removed or replaced meanwhile.
func openToRead(path string) (*os.File, error) {
	for {
		f, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		// The lock is only refused, or comes too late, if the file lost its name just after it was opened.
		if unix.Flock(int(f.Fd()), unix.LOCK_SH|unix.LOCK_NB) != unix.EWOULDBLOCK && stillNamed(f) {
			return f, nil
		}
		f.Close()
		time.Sleep(freeRest)
	}
}

func stillNamed(f *os.File) bool {
	held, err := f.Stat()
	if err != nil {
		return true // Reading will fail too, and say why.
	}
	named, err := os.Stat(f.Name())
	return err == nil && os.SameFile(held, named)
}
