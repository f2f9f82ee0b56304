package node

import (
	"context"
	"os"
	"runtime"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/cores"
	"github.com/keelhaul/keelhaul/internal/platform/heap"
	"github.com/keelhaul/keelhaul/internal/platform/pauses"
	"github.com/keelhaul/keelhaul/internal/platform/process"
)

// A resourceProfile says what a role asks of its machine. journal/runtime-settings.md has the comparisons behind it.
type resourceProfile struct {
	// coreWeight sets the role's share of the cores, relative to the other nodes on the same host.
	coreWeight int
	heap       heap.Settings
	// isHot is set if receipts wait for the role.
	isHot bool
}

var resourceProfiles = map[config.Role]resourceProfile{
	config.Gateway:    {coreWeight: 5, heap: heap.Settings{GarbageBytes: 80 << 20, HugePageBytes: 1 << 30}, isHot: true},
	config.Sequencer:  {coreWeight: 4, heap: heap.Settings{GarbageBytes: 128 << 20, HugePageBytes: 2 << 30}, isHot: true},
	config.ChainRole:  {coreWeight: 3, heap: heap.Settings{GarbageBytes: 32 << 20, HugePageBytes: 256 << 20}, isHot: true},
	config.Settlement: {coreWeight: 2, heap: backgroundHeap},
	config.Oracle:     {coreWeight: 2, heap: backgroundHeap},
}

// backgroundHeap is for roles whose collections delay no receipt, and are cheap because their data has few pointers.
var backgroundHeap = heap.Settings{GarbageBytes: 24 << 20, HugePageBytes: 256 << 20}

// publicCores returns how many cores the work for a role's public port may use.
func publicCores(role config.Role) float64 {
	cores := float64(runtime.GOMAXPROCS(0))
	switch role {
	case config.Sequencer: // A sequencer's port serves only its operator's monitoring.
		return 0.1
	case config.Oracle: // An oracle exists to answer clients, and no promise waits for it.
		return cores / 2
	}
	return cores / 4
}

// TuneProcess fits the Go runtime to the node's role, unless GOMAXPROCS and GOGC say otherwise, and has its pauses logged.
// Call it only in a process that runs this node and nothing else.
func (n *Node) TuneProcess() {
	if process.Current != nil { // A simulated process has no runtime of its own.
		return
	}
	profile := resourceProfiles[n.Role]
	if os.Getenv("GOMAXPROCS") == "" {
		// If each of sixteen processes on a host assumed that it had all the cores, they would waste them on spinning
		// and on bursts of garbage collection. So a node takes twice its share of the cores, and at least two. A node
		// that is alone on its host takes all cores.
		cores := runtime.GOMAXPROCS(0)
		twiceTheShare := int(2*float64(cores)*n.shareOfHost()) + 1
		threads := max(2, min(cores, twiceTheShare))
		if n.Role == config.Sequencer { // A leader does three times a follower's work, in bursts.
			threads = max(threads, cores/3)
		}
		runtime.GOMAXPROCS(threads)
		n.divideCores()
	}
	if profile.isHot {
		cores.ShortenSlices()
		profile.heap.PopulatesAhead = true
	}
	if n.Role == config.ChainRole {
		profile.heap.GarbageBytes = max(int(float64(profile.heap.GarbageBytes)*n.shareOfChains()), leastGarbageBytes)
	}
	heap.Configure(profile.heap)
	limits := pauses.Background
	if n.Role == config.Gateway || n.Role == config.Sequencer {
		limits = pauses.Hot
	}
	go pauses.Watch(context.Background(), limits, n.Logger)
}

// busyChains is how many chains it takes to carry the full load. More of them only share that load.
const busyChains = 6

// leastGarbageBytes is heap.Settings.GarbageBytes for a chain among very many.
const leastGarbageBytes = 8 << 20

// shareOfChains returns the load of an average chain, as a part of a busy chain's.
func (n *Node) shareOfChains() float64 {
	return busyChains / float64(max(len(n.Net.Of(config.ChainRole)), busyChains))
}

// shareOfHost returns this node's part of the core weights of all nodes on its host.
func (n *Node) shareOfHost() float64 {
	weightOf := func(role config.Role) float64 {
		weight := float64(resourceProfiles[role].coreWeight)
		if role == config.ChainRole {
			weight *= n.shareOfChains()
		}
		return weight
	}
	var total float64
	for _, other := range n.Net.Nodes {
		if n.SharesMachineWith(other) {
			total += weightOf(other.Role)
		}
	}
	return weightOf(n.Role) / total
}
