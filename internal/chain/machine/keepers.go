package machine

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/rollup/copies"
	"github.com/keelhaul/keelhaul/promise"
)

// KeepersOf returns the names of the nodes that keep a copy of each chain.
func KeepersOf(topology *config.Topology) []string { return topology.Names(config.Settlement) }

// keepers is what the chain knows of the nodes that keep its copies.
type keepers struct {
	names   []string
	reports []protocol.Copied // the last of each
	// wereWhole is set once a quorum has had whole copies. Before that, this disk may be the only one with the accounts.
	wereWhole bool
}

func newKeepers(names []string) keepers {
	return keepers{names: names, reports: make([]protocol.Copied, len(names))}
}

func (k *keepers) note(from string, report *protocol.Copied) {
	if i := slices.Index(k.names, from); i >= 0 {
		k.reports[i] = *report
		k.wereWhole = k.wereWhole || k.wholeCopies() >= copies.Quorum(len(k.names))
	}
}

func (k *keepers) wholeCopies() (count int) {
	for _, report := range k.reports {
		if report.IsWhole {
			count++
		}
	}
	return count
}

// startingWith returns the names, rotated so that the given one comes first if it is among them.
func (k *keepers) startingWith(name string) []string {
	first := max(0, slices.Index(k.names, name))
	return slices.Concat(k.names[first:], k.names[:first])
}

// copiedThrough returns how far a quorum of the keepers has the state's blocks that follow the block after.
func (k *keepers) copiedThrough(s *State, after promise.BlockNumber) promise.BlockNumber {
	reached := make([]promise.BlockNumber, len(k.reports))
	for i, report := range k.reports {
		if report.First <= after+1 && s.holds(report.Last, report.Hash) {
			reached[i] = report.Last
		}
	}
	slices.Sort(reached)
	return max(after, reached[len(reached)-copies.Quorum(len(reached))])
}

// ProgressForKeepers returns what the feed must know of the chain, except for its checkpoint.
func (c *Chain) ProgressForKeepers() copies.Progress {
	if !c.checked() {
		return copies.Progress{}
	}
	s := c.state
	return copies.Progress{Generation: c.Counts.Rebuilds + 1, Final: s.FinalID(), Sealed: s.Head().Header.Number}
}
