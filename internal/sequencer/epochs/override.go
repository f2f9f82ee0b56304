package epochs

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
)

// An override is the operator's decision to go on although promises may be lost. It is one entry in settlement's log,
// and every later status carries it. A replica that gets such a status leaves its log as it is, and its host starts
// another replica, on an empty log. The first entry of that log skips every number and block that an earlier log can
// have promised, and each chain stays closed until those blocks are final and the book has its accounts
// (chains/importer.go).
//
// So no log is chosen as the best, and no doubtful entry is decided. A sequencer that misses the override gets no newer
// status either, and so stays below the numbers and blocks of the new log.

// A Log says which of the sequencers' logs a replica keeps. The zero value is the network's first.
type Log struct {
	// Era is that of the override with which the log began.
	Era protocol.Era
	// Voters are those of that override.
	Voters []string
	// IsFounder is the raftlog.Config.Founder. It does not outlast the process.
	IsFounder bool
	// Inherited are the statements that this disk's earlier logs had decided, and that settlement may still lack.
	Inherited admission.StatementRuns
}

// IsOverridden reports whether an override has ended this replica's log. A replica that has lost the file with its log's
// voters begins that log again.
func (v *View) IsOverridden() bool {
	override := &v.known.Override
	return override.Era > v.log.Era || (override.Era == v.log.Era && !slices.Equal(override.Voters, v.log.Voters))
}

// LacksOverride reports whether the log cannot begin, because no status has said where. It logs a warning if so.
func (v *View) LacksOverride() bool {
	lacks := v.book.OverridePending() && v.known.Override.Era != v.log.Era
	if lacks {
		v.warn("not serving: settlement does not know the override with which this log began; use keelhaul admin override")
	}
	return lacks
}

// ID returns the raftlog.Config.LogID. It covers the first voters, so a replica that is wrong about them meets no other.
func (l Log) ID() uint64 {
	if len(l.Voters) == 0 {
		return uint64(l.Era)
	}
	return uint64(l.Era) ^ raftlog.DigestOf(l.Voters)
}
