// Package heap sets up Go's heap for a process that must answer within milliseconds. It has two settings: a ballast,
// which spaces out garbage collections, and huge pages. Neither takes memory long before it is used, and the runtime
// still decides when to collect. journal/runtime-settings.md compares these settings with the alternatives.
package heap

import (
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// gcPercent lets a large heap grow by a quarter between collections. Go's default would let it double.
	gcPercent = 25
	// blockBytes is the size of each allocation that this package makes. The kernel may refuse a single mapping that is
	// larger than the machine's memory, even if the mapping is never used.
	blockBytes = 16 << 20
)

// ballast is allocated and never read or written, so it takes address space but no memory. The collector counts the
// ballast as live, and therefore lets more garbage pile up before it runs.
//
//lint:ignore U1000 The variable exists only to keep the blocks alive.
var ballast [][]byte

// Settings says what a process asks of its heap.
type Settings struct {
	// GarbageBytes is how much garbage may pile up between collections, in addition to at most a quarter of the live heap.
	// Without it, a process with a small heap would collect many times a second.
	GarbageBytes int
	// HugePageBytes is how much of the heap should be on huge pages, which make lookups in large tables faster.
	HugePageBytes int
	// PopulatesAhead takes those pages a little before they are needed, so that no request waits for one.
	PopulatesAhead bool
}

// Configure applies the settings. A process calls it once, at its start, before its heap has grown.
//
// If GOGC or GOMEMLIMIT is set, Configure leaves the collector as the operator has set it. Under the race detector
// Configure does nothing, because each byte of heap then takes several bytes of memory.
func Configure(s Settings) {
	if raceDetectorIsOn() {
		return
	}
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		// The collector allows gcPercent of the ballast as garbage, so the ballast is sized to make that GarbageBytes.
		ballast = allocateBlocks(s.GarbageBytes * 100 / gcPercent)
		limitGarbage(uint64(s.GarbageBytes))
	}
	blocks := adviseHugePages(s.HugePageBytes)
	if s.PopulatesAhead {
		go populateAhead(blocks, min(s.GarbageBytes/4, maxAheadBytes)) // A heap with little garbage grows slowly.
	}
}

// adviseHugePages grows the heap without using the new part, marks that part for huge pages, and frees it. The kernel's
// advice stays on those addresses, which Go uses for its next allocations.
func adviseHugePages(bytes int) (addresses []uintptr) {
	blocks := allocateBlocks(bytes)
	for _, block := range blocks {
		_ = unix.Madvise(block, unix.MADV_HUGEPAGE) // A kernel without huge pages refuses, which costs only speed.
		addresses = append(addresses, uintptr(unsafe.Pointer(&block[0])))
	}
	clear(blocks)
	debug.FreeOSMemory()
	slices.Sort(addresses)
	return addresses
}

// allocateBlocks allocates memory that the process has never used, which Go therefore does not need to clear. The
// collector is off meanwhile, because a collection would free nothing.
func allocateBlocks(bytes int) [][]byte {
	previousPercent := debug.SetGCPercent(-1)
	defer debug.SetGCPercent(previousPercent)
	blocks := make([][]byte, bytes/blockBytes)
	for i := range blocks {
		blocks[i] = make([]byte, blockBytes)
	}
	return blocks
}

// Prefault makes the kernel back that many bytes of the heap with memory now. It is for a process that measures
// latency, whose own page faults would otherwise count as the latency of the nodes.
func Prefault(bytes int) {
	if raceDetectorIsOn() {
		return
	}
	for _, block := range allocateBlocks(bytes) {
		for offset := 0; offset < len(block); offset += os.Getpagesize() {
			block[offset] = 1
		}
	}
	runtime.GC()
}

func raceDetectorIsOn() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}
