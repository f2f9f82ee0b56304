package disk

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

// RecycledSuffix ends the name of a file that holds nothing of value, and waits to be written over. That costs less than
// a new one: there are no blocks or memory to find and later free, and an fsync has no inode to write.
const RecycledSuffix = ".spare"

// spares are the pruned segments of a log. It makes a new file only when it has none, so they do not raise its peak size.
type spares struct {
	fsys FS
	dir  string

	mu    sync.Mutex
	paths []string
}

// find follows MakeDir, so no power cut can give a spare its old name back.
func (s *spares) find() (err error) {
	s.paths, err = ListOn(s.fsys, s.dir, RecycledSuffix)
	return err
}

// add takes segments out of their log, and frees the spares that it is unlikely to need before it is next pruned.
func (s *spares) add(segments []*segment) error {
	var paths []string
	for _, old := range segments {
		// A power cut may keep any of the changes to a directory since its last sync. So each rename waits for the one
		// before it, or the log could have a hole; and the first waits for the names of the segments that stay.
		if err := s.fsys.SyncDir(s.dir); err != nil {
			return err
		}
		paths = append(paths, old.file.Name()+RecycledSuffix)
		if err := errors.Join(s.fsys.Rename(old.file.Name(), old.file.Name()+RecycledSuffix), old.file.Close()); err != nil {
			return err
		}
	}
	// If a power cut brought one back written over, the log would be cut there.
	if err := s.fsys.SyncDir(s.dir); err != nil {
		return err
	}
	for _, old := range segments {
		if err := old.freeLinks(s.fsys); err != nil {
			return err
		}
	}
	s.mu.Lock()
	s.paths = append(s.paths, paths...)
	surplus := slices.Clone(s.paths[:max(0, len(s.paths)-2*len(segments)-1)])
	s.paths = s.paths[len(surplus):]
	s.mu.Unlock()
	for _, path := range surplus {
		if err := free(s.fsys, path); err != nil {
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
	if !writable(s.fsys, spare) {
		return free(s.fsys, spare)
	}
	return s.fsys.Rename(spare, path)
}

// openSpare opens the spare at path to be written over, or else a new file there.
func openSpare(fsys FS, path string) (File, error) {
	err := fsys.SyncDir(filepath.Dir(path)) // If its last writer died, a power cut could still give it its old name.
	if err == nil && !writable(fsys, path) {
		err = free(fsys, path)
	}
	if err != nil {
		return nil, err
	}
	return fsys.OpenFile(path, os.O_WRONLY|os.O_CREATE)
}

// writable reports whether there is a file at path that may be written, and has no other name and no reader.
func writable(fsys FS, path string) bool {
	f, err := fsys.OpenFile(path, os.O_WRONLY)
	if err != nil {
		return false
	}
	defer f.Close()
	return f.LockToWrite(1)
}

// Where a file system tells its device what has been freed, removing half a gigabyte holds up every fsync for a
// third of a second. So a large file is given back in steps, at up to 200 MB/s.
const freeBytes, freeRest = 2 << 20, 10 * time.Millisecond

// freeing returns the queue of the one goroutine that gives files back.
var freeing = sync.OnceValue(func() chan<- func() {
	jobs := make(chan func(), 256)
	go func() {
		for job := range jobs {
			job()
		}
	}()
	return jobs
})

// free removes the file at path, if there is one.
func free(fsys FS, path string) error {
	f, err := fsys.OpenFile(path, os.O_WRONLY)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return fsys.Remove(path) // all at once, as it must be if it is read-only
	}
	size, err := f.Size()
	err = errors.Join(err, fsys.Remove(path))
	if err != nil || size <= freeBytes {
		return errors.Join(err, f.Close())
	}
	giveBack := func() {
		shrink(fsys, f)
		f.Close()
	}
	select {
	case freeing() <- giveBack:
	default:
		f.Close()
	}
	return nil
}

// shrink leaves alone a file that has another name, or that a reader holds.
func shrink(fsys FS, f File) {
	size, err := f.Size()
	if err != nil || !f.LockToWrite(0) {
		return
	}
	for size -= freeBytes; size > 0 && f.Truncate(size) == nil; size -= freeBytes {
		fsys.Rest(freeRest)
	}
}

// openToRead opens a file so that it stays whole, even if it is removed or replaced meanwhile.
func openToRead(fsys FS, path string) (File, error) {
	for {
		f, err := fsys.OpenFile(path, os.O_RDONLY)
		if err != nil {
			return nil, err
		}
		// The lock is only refused if the file lost its name just after it was opened.
		if f.LockToRead() {
			return f, nil
		}
		f.Close()
		fsys.Rest(freeRest)
	}
}
