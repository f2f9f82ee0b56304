package node

import (
	"slices"

	"golang.org/x/sys/unix"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/cores"
)

// leastCoresToDivide is the size of a host below which a third of it would be too little for the sequencers.
const leastCoresToDivide = 30

// divideCores keeps the sequencers on a third of a large host that runs the whole network, and the other nodes on the
// rest. In a virtual machine a woken thread often waits for a busy core although others are idle, and a request wakes
// the sequencers' threads many times (journal/pipeline.md).
func (n *Node) divideCores() {
	isElsewhere := func(other config.Node) bool { return !n.SharesMachineWith(other) }
	var allowed unix.CPUSet
	if unix.SchedGetaffinity(0, &allowed) != nil || slices.ContainsFunc(n.Net.Nodes, isElsewhere) {
		return
	}
	part := coresOf(n.Role, allowed)
	for _, id := range cores.Threads() {
		_ = unix.SchedSetaffinity(id, &part) // A failure costs only speed.
	}
}

// coresOf returns a role's part of the allowed cores.
func coresOf(role config.Role, allowed unix.CPUSet) unix.CPUSet {
	total := allowed.Count()
	if total < leastCoresToDivide {
		return allowed
	}
	var sequencers unix.CPUSet
	for core := 0; sequencers.Count() < total/3; core++ {
		if allowed.IsSet(core) {
			sequencers.Set(core)
			allowed.Clear(core)
		}
	}
	if role == config.Sequencer {
		return sequencers
	}
	return allowed
}
