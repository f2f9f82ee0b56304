package memfs

import (
	"io"
	"io/fs"
	"syscall"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

// A file implements disk.File. Its fields are guarded by fsys.mu.
type file struct {
	fsys     *FS
	inode    *inode
	path     string
	readOnly bool

	closed           bool
	reading, writing bool // reading and writing say which locks this open file holds.
}

func (f *file) Name() string { return f.path }

func (f *file) Size() (int64, error) {
	f.fsys.mu.Lock()
	defer f.fsys.mu.Unlock()
	return f.inode.current.size, f.checkOpen()
}

func (f *file) ReadAt(p []byte, offset int64) (n int, err error) {
	f.fsys.mu.Lock()
	defer f.fsys.mu.Unlock()
	if err := f.checkOpen(); err != nil {
		return 0, err
	}
	if offset < 0 {
		return 0, pathError(f.path, syscall.EINVAL)
	}
	content := &f.inode.current
	if left := max(0, content.size-offset); left < int64(len(p)) {
		p, err = p[:left], io.EOF
	}
	for n < len(p) {
		at := offset + int64(n)
		n += copy(p[n:], content.page(at / pageBytes)[at%pageBytes:])
	}
	return n, err
}

// WriteAt records one step for each page. The step holds the whole page, as the kernel would write it.
func (f *file) WriteAt(p []byte, offset int64) (n int, err error) {
	err = f.change(func() {
		for n < len(p) {
			at := offset + int64(n)
			written := f.inode.current.copyOfPage(at / pageBytes)
			n += copy(written[at%pageBytes:], p[n:])
			end := offset + int64(n)
			f.inode.applyStep(func(s *state) {
				s.pages[at/pageBytes] = written
				s.size = max(s.size, end)
			})
		}
	})
	return n, err
}

func (f *file) Truncate(size int64) error {
	return f.change(func() {
		f.inode.applyStep(func(s *state) { s.truncate(size) })
	})
}

func (f *file) Sync() error { return f.change(f.inode.sync) }

func (f *file) Preallocate(size int64) {
	_ = f.change(func() { // A hint has no error.
		f.inode.applyStep(func(s *state) { s.size = max(s.size, size) })
	})
}

// change runs apply as one change of the file system, if the file is open for writing.
func (f *file) change(apply func()) error {
	return f.fsys.change(func() error {
		if f.readOnly {
			return pathError(f.path, syscall.EBADF)
		}
		if err := f.checkOpen(); err != nil {
			return err
		}
		apply()
		return nil
	})
}

func (f *file) LockToRead() bool {
	f.fsys.mu.Lock()
	defer f.fsys.mu.Unlock()
	named, _ := f.fsys.find(f.path) // nil if the name is gone
	if !f.reading && !f.inode.writing && named == f.inode {
		f.reading = true
		f.inode.readers++
	}
	return f.reading
}

func (f *file) LockToWrite(maxLinks int) error {
	f.fsys.mu.Lock()
	defer f.fsys.mu.Unlock()
	otherWriter := f.inode.writing && !f.writing
	lockedByOthers := f.inode.readers > 0 || otherWriter
	if lockedByOthers || f.names() > maxLinks {
		return disk.ErrInUse
	}
	f.writing, f.inode.writing = true, true
	return nil
}

// names returns the number of hard links to the file.
func (f *file) names() (count int) {
	for _, dir := range f.fsys.inodes {
		for _, number := range dir.current.entries {
			if f.fsys.inodes[number] == f.inode {
				count++
			}
		}
	}
	return count
}

func (f *file) Close() error {
	f.fsys.mu.Lock()
	defer f.fsys.mu.Unlock()
	if err := f.checkOpen(); err != nil {
		return err
	}
	f.closed = true
	if f.reading {
		f.inode.readers--
	}
	if f.writing {
		f.inode.writing = false
	}
	return nil
}

func (f *file) checkOpen() error {
	if f.closed {
		return pathError(f.path, fs.ErrClosed)
	}
	return nil
}

// Cache, Uncache and WriteBack do nothing, because the model lets any unsynced page reach the device at any time.

func (*file) Cache(offset, bytes int64)           {}
func (*file) Uncache()                            {}
func (*file) WriteBack(offset, bytes int64) error { return nil }
