package disk

import (
	"errors"
	"io"
	"os"
	"sync"
	"syscall"
)

// ErrLocked is the error of TryLockDir if the directory is locked already.
var ErrLocked = errors.New("another process uses the directory")

// ErrInUse is the error of File.LockToWrite if somebody else may be using the file.
var ErrInUse = errors.New("the file is in use")

// LockDir waits until nobody else holds the lock on a directory, and takes it. The lock ends when it is closed, or when
// the process ends.
func LockDir(dir string) (io.Closer, error) { return flock(dir, syscall.LOCK_EX) }

// TryLockDir is like LockDir, but returns ErrLocked instead of waiting.
func TryLockDir(dir string) (io.Closer, error) {
	lock, err := flock(dir, syscall.LOCK_EX|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return nil, ErrLocked
	}
	return lock, err
}

func flock(dir string, how int) (io.Closer, error) {
	fd, err := syscall.Open(dir, syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
	if err != nil {
		return nil, &os.PathError{Op: "open", Path: dir, Err: err}
	}
	if err := syscall.Flock(fd, how); err != nil {
		syscall.Close(fd)
		return nil, &os.PathError{Op: "lock", Path: dir, Err: err}
	}
	return dirLock(sync.OnceValue(func() error { return syscall.Close(fd) })), nil
}

// A dirLock is no os.File, which the garbage collector would close.
type dirLock func() error

func (unlock dirLock) Close() error { return unlock() }
