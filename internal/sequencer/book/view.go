// Package book lets the parts of a sequencer read its book, and how far that has decided the log. Package admission has
// the book's rules, and only order.Keeper changes it. A View must be used on the event loop.
package book

import (
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
)

// A State is a replica's book, and how far that has decided the log. Only order.Keeper has one, and changes it.
type State struct {
	Book *admission.Book
	// Decided is the last entry that the book has decided.
	Decided raftlog.EntryID
	// Held counts the entries that are committed and not yet decided.
	Held int
	// IsPartlyDecided is set while the book has decided only some of the entries that were placed anew together.
	IsPartlyDecided bool
	// Basis is the entry whose block windows the book's last promise got, or else that of the restored checkpoint.
	Basis protocol.Basis
	// RefusalBasis is the last entry that placed decided requests anew, had the first requests of its term, refused a
	// request that had waited, or paused or resumed a chain. A log that ends before it might promise requests that were
	// refused, or undo the operator's order.
	RefusalBasis protocol.Basis
	// HasDiverged is set once the book differs from the leader's. It is then neither saved nor streamed, and the node
	// stops.
	HasDiverged bool
}

// A Replica is what a View uses of raftlog.Replica.
type Replica interface {
	Term() uint64
	Position() raftlog.Position
	Current() bool
}

// A View reads a State, and cannot change it. It follows the state when a checkpoint replaces the book.
type View struct {
	state   *State
	replica Replica
	era     protocol.Era // in which the log began
}

// View returns the view of a state whose entries come from replica, and whose log began in that era.
func (s *State) View(replica Replica, era protocol.Era) *View {
	return &View{state: s, replica: replica, era: era}
}

// Undecided returns how many entries of the log the book has not decided.
func (v *View) Undecided() int { return v.replica.Position().Pending + v.state.Held }

// MayLackSignedLegs reports whether the book may lack legs whose receipts have been signed. Besides a replica that is
// not current, that holds for one with inherited entries, which an earlier leader may have decided.
func (v *View) MayLackSignedLegs() bool {
	hasInherited := v.state.Decided.Term < v.replica.Term() && v.Undecided() > 0
	return hasInherited || !v.replica.Current()
}

// DecidedMessage describes the book as of the last decided entry.
func (v *View) DecidedMessage() protocol.Decided {
	at, book := v.state.Decided, v.state.Book
	return protocol.Decided{Index: at.Index, Term: at.Term, Next: book.NextSequence, ClockMs: book.ClockMs}
}

// End returns how far the book has come.
func (v *View) End() *protocol.BookEnd {
	end := &protocol.BookEnd{NextSequence: v.NextSequence(), CommitCursors: make([]protocol.Cursor, len(v.Genesis().Chains))}
	for chain := range end.CommitCursors {
		end.CommitCursors[chain] = v.CommitCursor(chain)
	}
	return end
}

// OverridePending reports whether the log began with an override that the book has yet to decide.
func (v *View) OverridePending() bool { return v.era > 0 && v.state.Book.Fence == 0 }

// NeedsUpgrade reports whether the rules in force are older than those of release 5, under which nothing is admitted. A
// book is empty until its first entry, so the genesis counts too.
func (v *View) NeedsUpgrade() bool {
	book := v.state.Book
	return book.Rules < admission.Rules10 && book.Genesis().FirstRelease() < genesis.Release5
}

// These methods return the fields of State.

func (v *View) Decided() raftlog.EntryID     { return v.state.Decided }
func (v *View) IsPartlyDecided() bool        { return v.state.IsPartlyDecided }
func (v *View) Basis() protocol.Basis        { return v.state.Basis }
func (v *View) RefusalBasis() protocol.Basis { return v.state.RefusalBasis }
func (v *View) HasDiverged() bool            { return v.state.HasDiverged }
