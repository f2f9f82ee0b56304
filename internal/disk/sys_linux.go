package disk

import (
	"os"

	"golang.org/x/sys/unix"
)

func syncData(f *os.File) error { return os.NewSyscallError("fdatasync", unix.Fdatasync(int(f.Fd()))) }

// The next four are hints. If the disk is full or failing, the write or the sync says so. That is why writeBack
// does not wait for the result: waiting would take the error away from the sync.

func preallocate(f *os.File, bytes int64) { _ = unix.Fallocate(int(f.Fd()), 0, 0, bytes) }

// cache may run while f is closed.
func cache(f *os.File, offset, bytes int64) {
	if raw, err := f.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.Fadvise(int(fd), offset, bytes, unix.FADV_WILLNEED) })
	}
}

func uncache(f *os.File) { _ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED) }

func writeBack(f *os.File, offset, bytes int64) {
	_ = unix.SyncFileRange(int(f.Fd()), offset, bytes, unix.SYNC_FILE_RANGE_WRITE)
}

// awaitWriteBack may report an error that a later sync then does not, so the caller must not drop it.
func awaitWriteBack(f *os.File, offset, bytes int64) error {
	if err := unix.SyncFileRange(int(f.Fd()), offset, bytes, unix.SYNC_FILE_RANGE_WAIT_BEFORE); err != unix.ENOSYS {
		return os.NewSyscallError("sync_file_range", err)
	}
	return nil
}

// swap exchanges two files, or moves the first if there is no second or the file system cannot.
func swap(from, to string) error {
	err := unix.Renameat2(unix.AT_FDCWD, from, unix.AT_FDCWD, to, unix.RENAME_EXCHANGE)
	if err == unix.ENOENT || err == unix.EINVAL || err == unix.ENOSYS {
		return os.Rename(from, to)
	}
	return os.NewSyscallError("renameat2", err)
}
