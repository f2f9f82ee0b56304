package sequencer

import (
	"maps"
	"slices"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
)

// An announcer tells the other replicas how far this one has decided, as the leader or as a former leader. It also
// keeps the resignations of the others.
type announcer struct {
	*environment
	keeper *bookkeeper

	announced raftlog.EntryID // the last decided entry at the last announcement
	// resignations maps a term to the last index that the term's leader decided, as sent in a protocol.Resigned.
	resignations map[uint64]uint64
	resigned     *resignation // this replica's own last resignation, or nil
}

// A resignation says how far this replica decided in the last term that it led. The replica promised nothing beyond
// that index, so a successor may place the later entries anew.
type resignation struct {
	protocol.Resigned
	lastProposed uint64 // the index of the last entry that the replica proposed in the term
}

// resign announces that this replica has ceased to lead in a term.
func (a *announcer) resign(term, lastProposed uint64) {
	a.resigned = &resignation{protocol.Resigned{Term: term, Decided: a.keeper.decided.Index}, lastProposed}
	a.handleResignation(&a.resigned.Resigned)
	a.announce(false)
}

// handleResignation keeps a resignation, and forgets those of the terms that are wholly decided.
func (a *announcer) handleResignation(m *protocol.Resigned) {
	maps.DeleteFunc(a.resignations, func(term, _ uint64) bool { return term < a.keeper.decided.Term })
	a.resignations[m.Term] = m.Decided
}

// owesResignation reports whether a later leader may still need this replica's resignation.
func (a *announcer) owesResignation() bool {
	return a.resigned != nil && a.keeper.decided.Term <= a.resigned.Term
}

// decidedByResigned returns how far the leaders of the inherited entries decided, of those that have resigned. A leader
// commits an entry of its own before it decides any entry. So the terms of the inherited entries name every leader that
// can have decided more than the log says.
func (a *announcer) decidedByResigned() (decided uint64, allResigned bool) {
	allResigned = true
	for _, held := range a.keeper.held[:len(a.keeper.held)-1] {
		index, resigned := a.resignations[held.at.Term]
		decided = max(decided, index)
		allResigned = allResigned && resigned
	}
	return decided, allResigned
}

// announceIfIdle announces the leader's new decisions at once if no entry is in flight that would carry them.
func (a *announcer) announceIfIdle() {
	if a.keeper.undecided() == 0 && a.announced != a.keeper.decided {
		a.announce(true)
	}
}

// announce sends the other replicas how far this replica has decided, as the leader or as a former leader.
func (a *announcer) announce(leading bool) {
	for _, peer := range a.peers {
		// A follower may hold a late entry without the one that places it anew, and would use the old block windows.
		if leading && !a.keeper.partlyDecided {
			a.host.Send(peer, new(a.keeper.decidedMessage()))
		}
		if !a.owesResignation() {
			continue
		}
		// One long stall can outlast several leaders, and the successor needs the resignation of each.
		for _, term := range slices.Sorted(maps.Keys(a.resignations)) {
			a.host.Send(peer, &protocol.Resigned{Term: term, Decided: a.resignations[term]})
		}
	}
	a.announced = a.keeper.decided
}

// leavesEntriesUndecided reports whether a successor may still have to place entries of this former leader anew.
func (a *announcer) leavesEntriesUndecided() bool {
	return a.owesResignation() && a.resigned.lastProposed > a.keeper.decided.Index
}
