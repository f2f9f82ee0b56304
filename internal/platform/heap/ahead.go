package heap

import (
	"runtime/metrics"
	"time"

	"golang.org/x/sys/unix"

	"github.com/keelhaul/keelhaul/internal/platform/pauses"
)

const (
	hugePageBytes = 2 << 20
	// A heap that has grown is looked at every growingInterval, and any other every restingInterval.
	growingInterval = 20 * time.Millisecond
	restingInterval = 250 * time.Millisecond
	// maxAheadBytes bounds the memory that is taken before it is needed.
	maxAheadBytes = 32 << 20
)

// populateAhead has the kernel back the huge pages that a growing heap will use next. On a virtual machine, the first
// touch of one can take 12 ms, for which an event loop would otherwise stand still (journal/tail.md).
//
// blocks holds the addresses of free blocks, lowest first, which is the order in which Go uses them. A wrong guess costs
// only speed, since the advice changes no byte. populateAhead returns when the heap has outgrown the blocks.
func populateAhead(blocks []uintptr, aheadBytes int) {
	start := heldBytes()
	var peak, populated int
	for interval := restingInterval; ; interval = min(2*interval, restingInterval) {
		time.Sleep(interval)
		if size := heldBytes() - start; size > peak+hugePageBytes {
			peak, interval = size, growingInterval/2
		}
		for ; populated < peak+min(peak/4, aheadBytes); populated += hugePageBytes {
			if populated == len(blocks)*blockBytes {
				return
			}
			page := blocks[populated/blockBytes] + uintptr(populated%blockBytes)
			began := time.Now()
			if _, _, err := unix.Syscall(unix.SYS_MADVISE, page, hugePageBytes, unix.MADV_POPULATE_WRITE); err != 0 {
				return
			}
			pauses.Note(pauses.Memory, began)
		}
	}
}

// heldBytes returns the size of the heap, less what is unused and takes no memory.
func heldBytes() (bytes int) {
	samples := []metrics.Sample{
		{Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/memory/classes/heap/unused:bytes"},
		{Name: "/memory/classes/heap/free:bytes"},
		{Name: "/memory/classes/heap/stacks:bytes"},
	}
	metrics.Read(samples)
	for _, sample := range samples {
		bytes += int(sample.Value.Uint64())
	}
	return bytes
}
