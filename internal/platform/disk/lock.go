package disk

import (
	"errors"
	"io"
	"os"
	"syscall"
)

// ErrLocked is the error of TryLockDir if the directory is locked already.
var ErrLocked = errors.New("another process uses the directory")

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
	f, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(f.Fd()), how); err != nil {
		f.Close()
		return nil, &os.PathError{Op: "lock", Path: dir, Err: err}
	}
	return f, nil
}
