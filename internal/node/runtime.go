package node

import (
	"net"
	"os"
	"runtime"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/heap"
)

// An appetite is what a role asks of its machine. See journal/runtime.md.
type appetite struct {
	weight   int // its share of the cores, among the nodes of one host
	heap     heap.Settings
	niceness int // above zero for roles that no receipt waits for
}

var appetites = map[config.Role]appetite{
	config.Gateway:    {weight: 5, heap: heap.Settings{GarbageBytes: 192 << 20, HugePageBytes: 1 << 30}},
	config.Sequencer:  {weight: 4, heap: heap.Settings{GarbageBytes: 128 << 20, HugePageBytes: 2 << 30}},
	config.Rollup:     {weight: 3, heap: background, niceness: 5},
	config.Settlement: {weight: 2, heap: background, niceness: 5},
	config.Oracle:     {weight: 2, heap: background, niceness: 10},
}

var background = heap.Settings{GarbageBytes: 48 << 20, HugePageBytes: 256 << 20}

// publicCores returns how much processor time the work for a role's public port may take.
func publicCores(role config.Role) float64 {
	cores := float64(runtime.GOMAXPROCS(0))
	switch role {
	case config.Sequencer: // It serves only its operator's monitoring.
		return 0.1
	case config.Oracle: // It exists to answer, and no promise waits for it.
		return cores / 2
	}
	return cores / 4
}

// TuneProcess fits the Go runtime to the node's role, where GOMAXPROCS and GOGC do not say otherwise. It is for
// a process that runs this node and nothing else.
func (n *Node) TuneProcess() {
	a, cores := appetites[n.Role], runtime.GOMAXPROCS(0)
	if os.Getenv("GOMAXPROCS") == "" {
		// Sixteen runtimes that each believe in all the cores spend them on spinning, and on bursts of collection.
		runtime.GOMAXPROCS(max(2, min(cores, 2*cores*a.weight/n.weightOfHost()+1)))
	}
	if a.niceness > 0 {
		giveWay(a.niceness, cores)
	}
	heap.Configure(a.heap)
}

// giveWay lets the threads that a receipt waits for take a core from this process. Niceness alone does not, if each
// node has a session or a control group of its own. But since 6.12 Linux lets a shorter time slice interrupt a longer one.
func giveWay(niceness, cores int) {
	longSlices := unix.SchedAttr{Policy: unix.SCHED_BATCH, Nice: int32(niceness), Runtime: uint64(10 * time.Millisecond)}
	threads, _ := os.ReadDir("/proc/self/task") // New threads inherit both.
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		_ = unix.Setpriority(unix.PRIO_PROCESS, id, niceness)
		if cores >= 8 { // With fewer, a chain could wait so long that a promise misses its block.
			_ = unix.SchedSetAttr(id, &longSlices, 0)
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
