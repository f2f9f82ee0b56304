// Package heap keeps Go's memory management out of the way of a process that must answer within milliseconds.
// See journal/runtime.md.
package heap

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	blockBytes = 128 << 20
	pageBytes  = 2 << 20
	every      = 100 * time.Millisecond
)

// A tender is the one goroutine that looks after the heap. A touch cannot be interrupted, so beside a collection it
// would keep the world stopped.
type tender struct {
	garbage, percent, allocated uint64

	pages   []uintptr // in the order in which Go will use them
	touched int
}

// Tend does two things for as long as the process lives.
//
// Unless GOGC is set, it collects after a fixed amount of garbage. The default, after the heap has doubled, is many
// times a second for a small heap, and gigabytes of waste for a large one.
//
// It puts the next hugeBytes of heap on huge pages, and on amd64 touches each before the heap grows into it: on a
// virtual machine the first touch can take 15 ms. Until its first collection a heap grows faster than that can follow, so where
// there are cores to spare that much is touched at once. The channel is closed when it has been.
func Tend(garbage uint64, hugeBytes int) <-chan struct{} {
	t, ready := &tender{garbage: garbage, pages: reserve(hugeBytes)}, make(chan struct{})
	go func() {
		if t.pace(); runtime.NumCPU() >= 8 {
			t.touchUpTo(garbage)
		}
		for close(ready); ; time.Sleep(every) {
			t.pace()
			t.touchAhead()
		}
	}()
	return ready
}

// reserve grows the heap without touching it, and marks it for huge pages. The mark outlives the blocks.
func reserve(bytes int) (pages []uintptr) {
	info, _ := debug.ReadBuildInfo()
	if bytes == 0 || slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) { // The detector would touch it all.
		return nil
	}
	blocks := make([][]byte, bytes/blockBytes)
	for i := range blocks {
		blocks[i] = make([]byte, blockBytes)
		_ = unix.Madvise(blocks[i], unix.MADV_HUGEPAGE) // only a hint
		for offset := 0; offset < blockBytes; offset += pageBytes {
			pages = append(pages, uintptr(unsafe.Pointer(&blocks[i][offset])))
		}
	}
	clear(blocks)
	debug.FreeOSMemory()
	slices.Sort(pages)
	return pages
}

func (t *tender) pace() {
	const smallestHeap = 4 << 20 // the runtime's own floor, which it also scales by the percentage
	if os.Getenv("GOGC") != "" {
		return
	}
	live := max(smallestHeap, read("/gc/heap/live:bytes"))
	due := max(t.garbage, live/5)
	// The runtime would start late, and then make every goroutine that allocates help it to finish in time. So its own
	// goal is only a backstop. Setting that stops the world, so small changes are let pass.
	if percent := 2 * due * 100 / live; percent > t.percent*5/4 || percent < t.percent*4/5 {
		debug.SetGCPercent(int(percent))
		t.percent = percent
	}
	if read("/memory/classes/heap/objects:bytes") > live+due {
		runtime.GC()
	}
}

// touchAhead stays a second of allocation ahead.
func (t *tender) touchAhead() {
	const mostAhead = 256 << 20
	before := t.allocated
	t.allocated = read("/gc/heap/allocs:bytes")
	used := read("/memory/classes/heap/objects:bytes", "/memory/classes/heap/unused:bytes", "/memory/classes/heap/free:bytes", "/memory/classes/heap/stacks:bytes")
	if before > 0 { // The first reading counts what reserve took.
		t.touchUpTo(used + min((t.allocated-before)*uint64(time.Second/every), mostAhead))
	}
}

func (t *tender) touchUpTo(bytes uint64) {
	for ; t.touched < min(len(t.pages), int(bytes/pageBytes)); t.touched++ {
		touch(t.pages[t.touched])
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
