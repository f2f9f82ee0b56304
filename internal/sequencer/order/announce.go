package order

import (
	"maps"
	"slices"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/sequencer/book"
)

// An Announcer tells the other replicas how far this one has decided, as the leader or as a former leader. It also
// keeps the resignations of the others.
type Announcer struct {
	book   *book.View
	sender protocol.Sender
	peers  func() []string // the names of the other sequencers

	announced raftlog.EntryID // the last decided entry at the last announcement
	// resignations maps a term to the last index that the term's leader decided, as sent in a protocol.Resigned.
	resignations map[uint64]uint64
	resigned     *resignation // this replica's own last resignation, or nil
}

// NewAnnouncer returns an announcer that knows no resignation.
func NewAnnouncer(book *book.View, sender protocol.Sender, peers func() []string) *Announcer {
	return &Announcer{book: book, sender: sender, peers: peers, resignations: map[uint64]uint64{}}
}

// A resignation says how far this replica decided in the last term that it led. The replica promised nothing beyond
// that index, so a successor may place the later entries anew.
type resignation struct {
	protocol.Resigned
	lastProposed uint64 // the index of the last entry that the replica proposed in the term
}

// Resign announces that this replica has ceased to lead in a term.
func (a *Announcer) Resign(term, lastProposed uint64) {
	a.resigned = &resignation{protocol.Resigned{Term: term, Decided: a.book.Decided().Index}, lastProposed}
	a.HandleResignation(&a.resigned.Resigned)
	a.Announce(false)
}

// HandleResignation keeps a resignation, and forgets those of the terms that are wholly decided.
func (a *Announcer) HandleResignation(m *protocol.Resigned) {
	maps.DeleteFunc(a.resignations, func(term, _ uint64) bool { return term < a.book.Decided().Term })
	a.resignations[m.Term] = m.Decided
}

// owesResignation reports whether a later leader may still need this replica's resignation.
func (a *Announcer) owesResignation() bool {
	return a.resigned != nil && a.book.Decided().Term <= a.resigned.Term
}

// decidedByResigned returns how far the leaders of the inherited entries decided, of those that have resigned. A leader
// commits an entry of its own before it decides any entry. So the terms of the inherited entries name every leader that
// can have decided more than the log says.
func (a *Announcer) decidedByResigned(inherited []*heldEntry) (decided uint64, allResigned bool) {
	allResigned = true
	for _, held := range inherited {
		index, resigned := a.resignations[held.at.Term]
		decided = max(decided, index)
		allResigned = allResigned && resigned
	}
	return decided, allResigned
}

// AnnounceIfIdle announces the leader's new decisions at once if no entry is in flight that would carry them.
func (a *Announcer) AnnounceIfIdle() {
	if a.book.Undecided() == 0 && a.announced != a.book.Decided() {
		a.Announce(true)
	}
}

// Announce sends the other replicas how far this replica has decided, as the leader or as a former leader.
func (a *Announcer) Announce(leading bool) {
	for _, peer := range a.peers() {
		// A follower may hold a late entry without the one that places it anew, and would use the old block windows.
		if leading && !a.book.IsPartlyDecided() {
			a.sender.Send(peer, new(a.book.DecidedMessage()))
		}
		if !a.owesResignation() {
			continue
		}
		// One long stall can outlast several leaders, and the successor needs the resignation of each.
		for _, term := range slices.Sorted(maps.Keys(a.resignations)) {
			a.sender.Send(peer, &protocol.Resigned{Term: term, Decided: a.resignations[term]})
		}
	}
	a.announced = a.book.Decided()
}

// LeavesEntriesUndecided reports whether a successor may still have to place entries of this former leader anew.
func (a *Announcer) LeavesEntriesUndecided() bool {
	return a.owesResignation() && a.resigned.lastProposed > a.book.Decided().Index
}
