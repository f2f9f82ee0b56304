package disk

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/process"
)

// RecycledSuffix ends the name of a recycled file: one that holds nothing of value, and waits to be overwritten.
// Overwriting a file costs less than making a new one, because no blocks or memory are allocated and later freed, and
// an fsync has no inode to write. See journal/reuse.md.
const RecycledSuffix = ".spare"

// recycledFiles are the pruned segment files of a log. The log makes a new file only when it has no recycled one, so
// recycled files do not raise the log's peak size.
type recycledFiles struct {
	fsys FS
	dir  string
	// maxFileBytes is the size above which a file is not worth keeping. Such a file comes from a time when the log had
	// larger segments, and would take that space for ever.
	maxFileBytes int64

	mu    sync.Mutex
	paths []string
	// needed counts the files that the log has needed since it was opened or last dropped some.
	needed int
}

// find lists the recycled files that an earlier process left. It must run after MakeDir has synced the directory, so
// that no power cut can give one of those files its old name back.
func (s *recycledFiles) find(segments []*segment) error {
	paths, err := ListOn(s.fsys, s.dir, RecycledSuffix)
	if err != nil {
		return err
	}
	if paths, err = s.removeTwins(paths, segments); err != nil {
		return err
	}
	s.paths, err = s.removeOversized(paths)
	return err
}

// removeTwins removes the files whose names the segments will need when they are recycled, and returns the others. A
// backup that is copied over the directory brings such segments back.
func (s *recycledFiles) removeTwins(paths []string, segments []*segment) (kept []string, err error) {
	for _, path := range paths {
		isTwin := func(live *segment) bool { return live.file.Name()+RecycledSuffix == path }
		if !slices.ContainsFunc(segments, isTwin) {
			kept = append(kept, path)
		} else if err := s.fsys.Remove(path); err != nil {
			return nil, err
		}
	}
	return kept, nil
}

// removeOversized removes the files that are larger than maxFileBytes, and returns the others. It frees their space at
// once, because an operator lowers a log's size when the disk is full.
func (s *recycledFiles) removeOversized(paths []string) (kept []string, err error) {
	for _, path := range paths {
		f, err := s.fsys.OpenFile(path, os.O_RDONLY)
		if err != nil {
			return nil, err
		}
		size, err := f.Size()
		if err := errors.Join(err, f.Close()); err != nil {
			return nil, err
		}
		if size <= s.maxFileBytes {
			kept = append(kept, path)
		} else if err := s.fsys.Remove(path); err != nil {
			return nil, err
		}
	}
	return kept, nil
}

// add recycles the files of pruned segments. It frees the recycled files that the log is unlikely to need before its
// next Prune.
func (s *recycledFiles) add(segments []*segment) error {
	var paths []string
	for _, old := range segments {
		// A power cut may keep any subset of the changes to a directory since its last sync. So each rename waits until
		// the previous one is durable, or else the log could have a hole. The first rename waits for the names of the
		// segments that remain.
		if err := s.fsys.SyncDir(s.dir); err != nil {
			return err
		}
		path := old.file.Name() + RecycledSuffix
		paths = append(paths, path)
		if err := errors.Join(s.fsys.Rename(old.file.Name(), path), old.file.Close()); err != nil {
			return err
		}
	}
	// The last rename must be durable too. If a power cut gave an overwritten file its old name back, Open would
	// truncate the log at that file.
	if err := s.fsys.SyncDir(s.dir); err != nil {
		return err
	}
	for _, old := range segments {
		if err := old.removeSideFiles(s.fsys); err != nil {
			return err
		}
	}
	paths, err := s.removeOversized(paths)
	if err != nil {
		return err
	}
	s.mu.Lock()
	s.paths = append(s.paths, paths...)
	// Before the next Prune, the log is expected to need about as many files as it has just dropped. Keeping twice as
	// many, plus one, is a margin for a next interval that is longer or busier. But a log that drops more than it has
	// grown is shrinking, as when its limits were lowered, and then its growth is the measure.
	keep := 2*min(len(segments), max(s.needed, 1)) + 1
	s.needed = 0
	surplus := slices.Clone(s.paths[:max(0, len(s.paths)-keep)])
	s.paths = s.paths[len(surplus):]
	s.mu.Unlock()
	for _, path := range surplus {
		if err := removeGradually(s.fsys, path); err != nil {
			return err
		}
	}
	return nil
}

// FreeRecycled gives the space of the log's recycled files back to the file system at once.
func (l *Log) FreeRecycled() (err error) {
	s := &l.recycled
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, path := range s.paths {
		err = errors.Join(err, s.fsys.Remove(path))
	}
	s.paths = nil
	return err
}

// reuse renames the oldest recycled file to path. It leaves path missing if there is no such file, or if that file may
// not be overwritten.
func (s *recycledFiles) reuse(path string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.needed++
	if len(s.paths) == 0 {
		return nil
	}
	oldest := s.paths[0]
	s.paths = s.paths[1:]
	if !writable(s.fsys, oldest) {
		return removeGradually(s.fsys, oldest)
	}
	return s.fsys.Rename(oldest, path)
}

// openRecycled opens the recycled file at path for overwriting, or else creates a new file there.
func openRecycled(fsys FS, path string) (File, error) {
	// If the file's last writer died before this sync, a power cut could still give the file its old name back.
	err := fsys.SyncDir(filepath.Dir(path))
	if err == nil && !writable(fsys, path) {
		err = removeGradually(fsys, path)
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
	return f.LockToWrite(1) == nil // One hard link is allowed: path itself.
}

// freeBytes and freeInterval free a large file in steps, at up to 200 MB/s. On a file system that reports freed blocks
// to its device, removing half a gigabyte at once blocks every fsync for a third of a second.
const freeBytes, freeInterval = 2 << 20, 10 * time.Millisecond

// freeQueue returns the queue of the one goroutine that frees large files.
var freeQueue = process.Local(func() chan<- func() {
	jobs := make(chan func(), 256)
	go func() {
		for job := range jobs {
			job()
		}
	}()
	return jobs
})

// removeGradually removes the file at path, if there is one. The name goes at once. The blocks of a large file are
// freed gradually in the background, unless the queue for that is full.
func removeGradually(fsys FS, path string) error {
	f, err := fsys.OpenFile(path, os.O_WRONLY)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return fsys.Remove(path) // A read-only file cannot be shrunk, so it is freed all at once.
	}
	size, err := f.Size()
	err = errors.Join(err, fsys.Remove(path))
	if err != nil || size <= freeBytes {
		return errors.Join(err, f.Close())
	}
	freeGradually := func() {
		shrink(fsys, f)
		f.Close()
	}
	select {
	case freeQueue() <- freeGradually:
	default:
		f.Close()
	}
	return nil
}

// shrink truncates a removed file step by step. It leaves alone a file that has another name, or that a reader holds.
func shrink(fsys FS, f File) {
	size, err := f.Size()
	if err != nil || f.LockToWrite(0) != nil { // No hard link may remain.
		return
	}
	for size -= freeBytes; size > 0 && f.Truncate(size) == nil; size -= freeBytes {
		fsys.Sleep(freeInterval)
	}
}

// openToRead opens a file and locks it, so that its content stays intact even if the file is removed or replaced
// meanwhile.
func openToRead(fsys FS, path string) (File, error) {
	for {
		f, err := fsys.OpenFile(path, os.O_RDONLY)
		if err != nil {
			return nil, err
		}
		// The lock is refused only if the file lost its name just after it was opened.
		if f.LockToRead() {
			return f, nil
		}
		f.Close()
		fsys.Sleep(freeInterval)
	}
}
