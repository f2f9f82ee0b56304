// Package heap keeps Go's memory management out of the way of a process that must answer within milliseconds.
// See journal/runtime.md.
package heap

import (
	"os"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Pace collects after a fixed amount of garbage, unless GOGC is set. The default, after the heap has doubled, is many
// times a second for a small heap, and gigabytes of waste for a large one.
func Pace(garbage uint64) {
	const smallestHeap = 4 << 20 // the runtime's own floor, which it also scales by the percentage
	if os.Getenv("GOGC") != "" {
		return
	}
	go func() {
		for current := uint64(0); ; time.Sleep(250 * time.Millisecond) {
			// Setting it stops the world, so small changes are let pass.
			if percent := max(20, garbage*100/max(smallestHeap, read("/gc/heap/live:bytes"))); percent > current*5/4 || percent < current*4/5 {
				debug.SetGCPercent(int(percent))
				current = percent
			}
		}
	}()
}

const (
	blockBytes = 128 << 20
	pageBytes  = 2 << 20
)

// Prepare puts the next so many bytes of heap on huge pages, and from then on touches each shortly before the heap
// grows into it. On a virtual machine the first touch of a huge page can take over 10 ms.
func Prepare(bytes int) {
	info, _ := debug.ReadBuildInfo()
	if bytes == 0 || slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) { // The detector would touch it all.
		return
	}
	pages := reserve(bytes)
	debug.FreeOSMemory()
	go touchAhead(pages)
}

// reserve grows the heap without touching it, and returns its pages in the order in which Go will use them. Their mark
// outlives the blocks.
func reserve(bytes int) (pages []uintptr) {
	blocks := make([][]byte, bytes/blockBytes)
	for i := range blocks {
		blocks[i] = make([]byte, blockBytes)
		_ = unix.Madvise(blocks[i], unix.MADV_HUGEPAGE) // only a hint
		for offset := 0; offset < blockBytes; offset += pageBytes {
			pages = append(pages, uintptr(unsafe.Pointer(&blocks[i][offset])))
		}
	}
	slices.Sort(pages)
	return pages
}

// touchAhead stays two seconds of allocation ahead, so an idle process takes no memory for it.
func touchAhead(pages []uintptr) {
	const every, roundsAhead, mostAhead = 100 * time.Millisecond, 20, 256 << 20
	allocated := read("/gc/heap/allocs:bytes")
	for next := 0; next < len(pages); time.Sleep(every) {
		before := allocated
		allocated = read("/gc/heap/allocs:bytes")
		used := read("/memory/classes/heap/objects:bytes", "/memory/classes/heap/unused:bytes", "/memory/classes/heap/free:bytes", "/memory/classes/heap/stacks:bytes")
		for end := used + min(roundsAhead*(allocated-before), mostAhead); next < min(len(pages), int(end/pageBytes)); next++ {
			// This changes no byte, so it does not matter if the page is in use by now. Linux has it since 5.14.
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, pages[next], pageBytes, unix.MADV_POPULATE_WRITE)
		}
	}
}

// read returns the sum of the runtime's metrics with those names.
func read(names ...string) (sum uint64) {
	samples := make([]metrics.Sample, len(names))
	for i := range names {
		samples[i].Name = names[i]
	}
	metrics.Read(samples)
	for i := range samples {
		sum += samples[i].Value.Uint64()
	}
	return sum
}
