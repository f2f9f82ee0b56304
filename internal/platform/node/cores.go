package node

import (
	"slices"

	"golang.org/x/sys/unix"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/cores"
)

// leastCoresToDivide is the size of a host below which a third of it would be too little for the sequencers.
const leastCoresToDivide = 30

// divideCores divides a large host that runs the whole network. The sequencers get a third of it, and the gateways the
// rest, of which they have a third of the host to themselves. In a virtual machine a woken thread often waits for a busy
// core although others are idle, and a request wakes the threads of those two roles many times (journal/entry-pace.md).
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
	sequencers := takeCores(&allowed, total/3)
	switch role {
	case config.Sequencer:
		return sequencers
	case config.Gateway:
		return allowed
	}
	takeCores(&allowed, total/3)
	return allowed
}

// takeCores removes the first cores from a set, and returns them.
func takeCores(from *unix.CPUSet, count int) (taken unix.CPUSet) {
	for core := 0; taken.Count() < count; core++ {
		if from.IsSet(core) {
			taken.Set(core)
			from.Clear(core)
		}
	}
	return taken
}
