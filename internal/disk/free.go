package disk

import (
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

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

// free closes a file that has lost its name.
func free(f *os.File) {
	select {
	case freeing() <- f:
	default:
		f.Close()
	}
}

// shrink leaves alone a file that has another name, or that a reader holds.
func shrink(f *os.File) {
	var stat unix.Stat_t
	if unix.Fstat(int(f.Fd()), &stat) != nil || stat.Nlink > 0 || unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB) != nil {
		return
	}
	for size := stat.Size - freeBytes; size > 0 && f.Truncate(size) == nil; size -= freeBytes {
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
		var stat unix.Stat_t
		if unix.Flock(int(f.Fd()), unix.LOCK_SH|unix.LOCK_NB) != unix.EWOULDBLOCK && (unix.Fstat(int(f.Fd()), &stat) != nil || stat.Nlink > 0) {
			return f, nil
		}
		f.Close()
		time.Sleep(freeRest)
	}
}
