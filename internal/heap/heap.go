// Package heap keeps Go's memory management out of the way of a process that must answer within milliseconds.
// See journal/runtime.md.
package heap

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"sync"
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
	garbage, percent uint64

	pages   []uintptr // in the order in which Go will use them
	touched int
}

// A Plan is what a process asks of its heap, in bytes.
type Plan struct {
	Garbage uint64 // that may pile up between collections
	Huge    int    // to put on huge pages
	Ready   uint64 // of those, to touch at once
}

// Tend does two things for as long as the process lives.
//
// Unless GOGC is set, it collects after a fixed amount of garbage. The default, after the heap has doubled, is many
// times a second for a small heap, and gigabytes of waste for a large one.
//
// It puts the heap on huge pages, and on amd64 touches each before the heap grows into it: on a
// virtual machine the first touch can take 25 ms. If the heap catches up, it collects early. Where there are cores to
// spare, it starts by touching what is to be ready, and closes the channel when it has.
//
// Under the race detector it does neither, since there each byte of garbage takes several of memory.
func Tend(plan Plan) <-chan struct{} {
	ready := make(chan struct{})
	if info, _ := debug.ReadBuildInfo(); slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		close(ready)
		return ready
	}
	t := &tender{garbage: plan.Garbage, pages: reserve(plan.Huge)}
	if Untouched {
		t.pages = nil
	}
	go func() {
		// A node that restarts fills its heap faster than one thread can touch it.
		last, threads := measure(usage{}), min(4, (runtime.GOMAXPROCS(0)+1)/2)
		for runtime.NumCPU() >= 8 && !t.touchUpTo(plan.Ready, threads) {
			last = measure(last)
			t.pace(last)
		}
		for close(ready); ; {
			last = measure(last)
			if t.pace(last); t.touchUpTo(t.wanted(last), 1) {
				time.Sleep(every)
			}
		}
	}()
	return ready
}

// usage is the heap at one moment, in bytes.
type usage struct {
	at                   time.Time
	live, garbage, taken uint64 // taken includes both, and what else lies among them
	allocated, perSecond uint64
}

func measure(last usage) usage {
	const smallestHeap = 4 << 20 // the runtime's own floor, which it also scales by the percentage
	u := usage{at: time.Now(), live: max(smallestHeap, read("/gc/heap/live:bytes")), allocated: read("/gc/heap/allocs:bytes")}
	objects := max(u.live, read("/memory/classes/heap/objects:bytes"))
	u.garbage, u.taken = objects-u.live, objects+read("/memory/classes/heap/unused:bytes", "/memory/classes/heap/stacks:bytes")
	u.perSecond = uint64(float64(u.allocated-last.allocated) / max(every, u.at.Sub(last.at)).Seconds())
	return u
}

// allowance is the garbage after which a collection comes, if there is touched memory for it.
func (t *tender) allowance(u usage) uint64 { return max(t.garbage, u.live/5) }

// due reports whether to collect now. An early collection costs less than a first touch on the way of a request.
func (t *tender) due(u usage) bool {
	outrun := t.touched < len(t.pages) && u.taken+u.perSecond/3 > uint64(t.touched)*pageBytes
	return u.garbage > t.allowance(u) || outrun && u.garbage > max(t.garbage/8, u.live/5)
}

// wanted is how much heap should have been touched: enough for a few seconds, or until just after the next collection.
func (t *tender) wanted(u usage) uint64 {
	return min(u.taken+5*u.perSecond, u.taken-u.garbage+t.allowance(u)+min(u.perSecond, t.garbage/4))
}

// reserve grows the heap without touching it, and marks it for huge pages. The mark outlives the blocks.
func reserve(bytes int) (pages []uintptr) {
	if bytes == 0 {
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

func (t *tender) pace(u usage) {
	if os.Getenv("GOGC") != "" {
		return
	}
	// The runtime would start late, and then make every goroutine that allocates help it to finish in time. So its own
	// goal is only a backstop. Setting that stops the world, so small changes are let pass.
	if percent := 2 * t.allowance(u) * 100 / u.live; percent > t.percent*5/4 || percent < t.percent*4/5 {
		debug.SetGCPercent(int(percent))
		t.percent = percent
	}
	if t.due(u) {
		runtime.GC()
	}
}

// touchUpTo reports whether it got that far, with that many threads. It stops in time for the next look at the heap.
func (t *tender) touchUpTo(bytes uint64, threads int) bool {
	end := min(len(t.pages), int(bytes/pageBytes))
	for start := time.Now(); t.touched < end && time.Since(start) < every; {
		var touches sync.WaitGroup
		for _, page := range t.pages[t.touched:min(end, t.touched+threads)] {
			touches.Go(func() { touch(page) })
			t.touched++
		}
		touches.Wait()
	}
	return t.touched >= end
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

// Untouched is for a trial.
var Untouched bool

// Reserve is for a trial.
func Reserve(bytes int) { reserve(bytes) }
