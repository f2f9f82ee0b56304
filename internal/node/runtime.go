package node

import (
	"net"
	"os"
	"runtime"
	"runtime/debug"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/heap"
)

// An appetite is what a role asks of its machine. See journal/runtime.md.
type appetite struct {
	weight   int // its share of the cores, among the nodes of one host
	heap     heap.Plan
	niceness int // above zero for roles that no receipt waits for
}

// What is to be ready is what a role's heap grows to in its first half minute at 40,000 requests a second.
var appetites = map[config.Role]appetite{
	config.Gateway:    {weight: 5, heap: heap.Plan{Garbage: 768 << 20, Huge: 1280 << 20, Ready: 1 << 30}},
	config.Sequencer:  {weight: 4, heap: heap.Plan{Garbage: 256 << 20, Huge: 2 << 30, Ready: 768 << 20}},
	config.Rollup:     {weight: 3, heap: background, niceness: 5},
	config.Settlement: {weight: 2, heap: background, niceness: 5},
	config.Oracle:     {weight: 2, heap: background, niceness: 10},
}

var background = heap.Plan{Garbage: 128 << 20, Huge: 256 << 20, Ready: 256 << 20}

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

// busyGas is the gas a second that some 30,000 requests take. With less, memory can be touched as it is needed.
const busyGas = 7.5e9

// TuneProcess fits the Go runtime to the node's role, where GOMAXPROCS and GOGC do not say otherwise. It is for
// a process that runs this node and nothing else.
func (n *Node) TuneProcess() {
	a, cores := appetites[n.Role], runtime.GOMAXPROCS(0)
	if os.Getenv("GOMAXPROCS") == "" && os.Getenv("K_ALLCORES") == "" {
		// Sixteen runtimes that each believe in all the cores spend them on spinning, and on bursts of collection.
		runtime.GOMAXPROCS(max(2, min(cores, 2*cores*a.weight/n.weightOfHost()+1)))
	}
	var gas uint64
	for _, chain := range n.Net.Genesis.Chains {
		gas += chain.GasLimit * 1000 / uint64(n.Net.Genesis.SlotMs)
	}
	if gas < busyGas {
		a.heap.Ready = 0
	}
	if a.niceness > 0 && os.Getenv("K_NOSCHED") == "" {
		giveWay(a.niceness, cores)
	}
	if os.Getenv("K_SLACK") != "" {
		threads, _ := os.ReadDir("/proc/self/task")
		for _, thread := range threads {
			_ = os.WriteFile("/proc/"+thread.Name()+"/timerslack_ns", []byte("1000"), 0)
		}
	}
	mode := os.Getenv("K_HEAP")
	switch {
	case mode == "":
		heap.Tend(a.heap)
	case mode == "notouch":
		heap.Untouched = true
		heap.Tend(a.heap)
	case strings.Contains(mode, "percent"):
		debug.SetGCPercent(map[config.Role]int{config.Gateway: 800, config.Sequencer: 50, config.Rollup: 100, config.Settlement: 100, config.Oracle: 100}[n.Role])
	case strings.Contains(mode, "ballast"):
		ballast = make([]byte, map[config.Role]int{config.Gateway: 256, config.Sequencer: 192, config.Rollup: 64, config.Settlement: 64, config.Oracle: 64}[n.Role]<<22)
		debug.SetGCPercent(25)
	case strings.Contains(mode, "limit"):
		debug.SetGCPercent(-1)
		debug.SetMemoryLimit(map[config.Role]int64{config.Gateway: 256, config.Sequencer: 640, config.Rollup: 256, config.Settlement: 192, config.Oracle: 192}[n.Role] << 20)
	}
	if strings.Contains(mode, "huge") || strings.Contains(mode, "seq") && n.Role == config.Sequencer {
		heap.Reserve(a.heap.Huge)
	}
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

var ballast []byte
