package cores

import (
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// shortSlice is the shortest time slice that Linux allows.
const shortSlice = 100 * time.Microsecond

// Threads returns the IDs of the process's threads. Later threads inherit how these are scheduled.
func Threads() (ids []int) {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		if id, err := strconv.Atoi(thread.Name()); err == nil {
			ids = append(ids, id)
		}
	}
	return ids
}

// ShortenSlices lets a thread of this process run sooner when it is woken on a busy core, which a virtual machine's
// kernel may choose although others are idle (journal/tail.md). That needs no privilege, and gives the process no larger
// share. Linux ignores it before version 6.12, and a failure costs only speed.
func ShortenSlices() {
	for _, id := range Threads() {
		if settings, err := unix.SchedGetAttr(id, 0); err == nil && settings.Policy == unix.SCHED_NORMAL {
			settings.Runtime = uint64(shortSlice)
			_ = unix.SchedSetAttr(id, settings, 0)
		}
	}
}

// ShareWoken lets another thread run the goroutine that the caller has just woken. Go keeps that goroutine for the
// caller's thread, which it expects to block, and another thread sleeps for some 60 µs before it takes the goroutine
// away. A newer goroutine, which does nothing, takes that place instead.
func ShareWoken() { go func() {}() }
