package node

import (
	"net"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/keelhaul/keelhaul/internal/config"
)

// An appetite is what a role asks of its machine. See journal/runtime.md.
type appetite struct {
	weight   int    // its share of the cores, among the nodes of one host
	garbage  uint64 // bytes that may pile up between collections
	hugeHeap int    // bytes of heap to put on huge pages, for a role that reads tables at random
	niceness int    // above zero for roles that no receipt waits for
}

var appetites = map[config.Role]appetite{
	config.Gateway:    {weight: 5, garbage: 384 << 20},
	config.Sequencer:  {weight: 4, garbage: 512 << 20, hugeHeap: 3 << 30},
	config.Rollup:     {weight: 3, garbage: 128 << 20, niceness: 5},
	config.Settlement: {weight: 2, garbage: 128 << 20, niceness: 5},
	config.Oracle:     {weight: 2, garbage: 128 << 20, niceness: 10},
}

// TuneProcess fits the Go runtime to the node's role, where GOMAXPROCS and GOGC do not say otherwise. It is for
// a process that runs this node and nothing else.
func (n *Node) TuneProcess() {
	a := appetites[n.Role]
	if os.Getenv("GOMAXPROCS") == "" {
		// Sixteen runtimes that each believe in all the cores spend them on spinning, and on bursts of collection.
		cores := runtime.GOMAXPROCS(0)
		runtime.GOMAXPROCS(max(2, min(cores, 2*cores*a.weight/n.weightOfHost()+1)))
	}
	askForHugePages(a.hugeHeap)
	if os.Getenv("GOGC") == "" {
		go paceCollections(a.garbage)
	}
	// Linux keeps a niceness for each thread, and new threads inherit it.
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		if id, err := strconv.Atoi(thread.Name()); err == nil && a.niceness > 0 {
			_ = unix.Setpriority(unix.PRIO_PROCESS, id, a.niceness)
		}
	}
}

func (n *Node) weightOfHost() (weight int) {
	own, _, _ := net.SplitHostPort(n.HTTP)
	for _, other := range n.Net.Nodes {
		if host, _, _ := net.SplitHostPort(other.HTTP); host == own {
			weight += appetites[other.Role].weight
		}
	}
	return weight
}

// paceCollections collects after a fixed amount of garbage. The default, after the heap has doubled, is many times
// a second for a small heap, and gigabytes of waste for a large one.
func paceCollections(garbage uint64) {
	const smallestHeap = 4 << 20 // the runtime's own floor, which it also scales by the percentage
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for current := uint64(0); ; time.Sleep(250 * time.Millisecond) {
		metrics.Read(live)
		// Setting it stops the world, so small changes are let pass.
		if percent := max(20, garbage*100/max(smallestHeap, live[0].Value.Uint64())); percent > current*5/4 || percent < current*4/5 {
			debug.SetGCPercent(int(percent))
			current = percent
		}
	}
}

// askForHugePages grows the heap, without touching it, and marks it for huge pages. The mark outlives the blocks.
func askForHugePages(bytes int) {
	const blockBytes = 128 << 20
	info, _ := debug.ReadBuildInfo()
	if bytes == 0 || slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) { // The detector would touch it.
		return
	}
	blocks := make([][]byte, bytes/blockBytes)
	for i := range blocks {
		blocks[i] = make([]byte, blockBytes)
		_ = unix.Madvise(blocks[i], unix.MADV_HUGEPAGE) // only a hint
	}
	clear(blocks)
	runtime.GC()
}
