package disk

import (
	"io/fs"
	"math"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/keelhaul/keelhaul/internal/platform/pauses"
)

// OS is the real file system.
var OS FS = osFS{}

var writtenBytes atomic.Uint64

// WrittenBytes returns how many bytes the process has written to the files of OS. The kernel's own count would not do:
// once a file has been read back into an empty page cache, as after a power cut, a small write can count as 2 MiB.
func WrittenBytes() uint64 { return writtenBytes.Load() }

// osFS implements FS with system calls. Its changes go through onDevice, so that Stall can block them.
type osFS struct{}

func (osFS) OpenFile(path string, flags int) (File, error) {
	if flags&os.O_CREATE != 0 {
		awaitDevice()
	}
	f, err := os.OpenFile(path, flags, 0o644)
	if err != nil {
		return nil, err
	}
	return osFile{f}, nil
}

func (osFS) ReadDir(dir string) ([]fs.DirEntry, error) {
	entries, err := os.ReadDir(dir)
	return slices.DeleteFunc(entries, func(e fs.DirEntry) bool { return e.Name() == "lost+found" }), err
}

func (osFS) Mkdir(dir string) error {
	return onDevice(func() error { return os.Mkdir(dir, 0o755) })
}

func (osFS) Rename(from, to string) error {
	return onDevice(func() error { return os.Rename(from, to) })
}

func (osFS) Exchange(from, to string) error {
	return onDevice(func() error {
		err := unix.Renameat2(unix.AT_FDCWD, from, unix.AT_FDCWD, to, unix.RENAME_EXCHANGE)
		if err == unix.ENOENT || err == unix.EINVAL || err == unix.ENOSYS {
			return os.Rename(from, to)
		}
		return os.NewSyscallError("renameat2", err)
	})
}

func (osFS) Remove(path string) error {
	return onDevice(func() error { return os.Remove(path) })
}

func (osFS) SyncDir(dir string) error {
	f, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer f.Close()
	return onDevice(func() error { delaySync(); return f.Sync() })
}

func (osFS) Sleep(d time.Duration) { time.Sleep(d) }

// osFile implements File with system calls.
type osFile struct{ *os.File }

func (f osFile) WriteAt(p []byte, offset int64) (n int, err error) {
	err = onDevice(func() error {
		defer beforeChange(f.File, offset, int64(len(p)))()
		n, err = f.File.WriteAt(p, offset)
		return err
	})
	writtenBytes.Add(uint64(n))
	return n, err
}

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f osFile) Truncate(size int64) error {
	return onDevice(func() error {
		defer beforeChange(f.File, size, math.MaxInt64)()
		return f.File.Truncate(size)
	})
}

// Sync uses fdatasync, because syncing the file's times would cost a second write to the device.
func (f osFile) Sync() error {
	return onDevice(func() error {
		defer beforeSync(f.File)()
		delaySync()
		return os.NewSyscallError("fdatasync", unix.Fdatasync(f.fd()))
	})
}

func (f osFile) LockToRead() bool {
	if unix.Flock(f.fd(), unix.LOCK_SH|unix.LOCK_NB) == unix.EWOULDBLOCK {
		return false
	}
	held, err := f.Stat()
	if err != nil {
		return true // Reading the file will fail too, and will report the cause.
	}
	named, err := os.Stat(f.Name())
	return err == nil && os.SameFile(held, named)
}

func (f osFile) LockToWrite(maxLinks int) error {
	var stat unix.Stat_t
	err := unix.Fstat(f.fd(), &stat)
	if err == nil && int(stat.Nlink) > maxLinks {
		return ErrInUse
	}
	if err == nil {
		err = unix.Flock(f.fd(), unix.LOCK_EX|unix.LOCK_NB)
	}
	switch err {
	case nil:
		return nil
	case unix.EWOULDBLOCK:
		return ErrInUse
	}
	return &os.PathError{Op: "lock", Path: f.Name(), Err: err}
}

func (f osFile) Preallocate(size int64) { _ = unix.Fallocate(f.fd(), 0, 0, size) }

func (f osFile) Cache(offset, bytes int64) {
	if raw, err := f.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.Fadvise(int(fd), offset, bytes, unix.FADV_WILLNEED) })
	}
}

func (f osFile) Uncache() { _ = unix.Fadvise(f.fd(), 0, 0, unix.FADV_DONTNEED) }

func (f osFile) WriteBack(offset, bytes int64) error {
	defer pauses.Note(pauses.Disk, time.Now())
	err := unix.SyncFileRange(f.fd(), offset, bytes, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
	if err == unix.ENOSYS {
		return nil
	}
	return os.NewSyscallError("sync_file_range", err)
}

func (f osFile) fd() int { return int(f.Fd()) }
