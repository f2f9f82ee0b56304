package storage

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/voting"
)

// An Anchor is what a replica keeps outside its data directory, so that a start can tell whether the directory has lost
// anything. It is written with each group of writes. Package model/restart searches the rules, and
// journal/intact-majority.md says why each is needed.
type Anchor struct {
	// IsLost says that the file was missing, unreadable, or in use by another process.
	IsLost    bool      `pb:"-"`
	Notes     Notes     `pb:"1"`
	HardState HardState `pb:"2"`
	// End is the last entry that the replica may have acknowledged.
	End protocol.Basis `pb:"3"`
	// Carried has the entries from after Base to End. It is empty if the log was known to have them.
	Base    protocol.Basis `pb:"4"`
	Carried []*pb.Entry    `pb:"-"`
}

// Notes are the part of an Anchor that the replica decides. Nobody may change their slices.
type Notes struct {
	// IsMarked says that the next start is suspect, whatever its log holds. WasLost says that this anchor follows one that
	// was lost or disowned. Owed is the latest End that a start's log has not reached. All three end with the replica's trust.
	IsMarked bool           `pb:"1"`
	WasLost  bool           `pb:"2"`
	Owed     protocol.Basis `pb:"3"`
	// Life is the present process. Earlier has the last one that was trusted, and each since.
	Life    voting.Life   `pb:"4"`
	Earlier []voting.Life `pb:"5"`
	// Holders and Heard are what the replica knows of the processes under each name.
	Holders []protocol.Holder `pb:"6"`
	Heard   []Heard           `pb:"7"`
	// KnownCommit is the last entry that the replica has known to be committed.
	KnownCommit protocol.Basis `pb:"8"`
}

// A Heard is the last that a replica has heard of a trusted process with that name.
type Heard struct {
	Name string      `pb:"1"`
	Life voting.Life `pb:"2"`
}

// Judge returns what package voting needs of the anchor.
func (a *Anchor) Judge() voting.Anchor {
	return voting.Anchor{IsLost: a.IsLost, IsMarked: a.Notes.IsMarked, End: a.End}
}

// An AnchorPlan says how the anchor follows one group of writes.
type AnchorPlan struct {
	// Lowered, unless it is nil, must be durable before the log changes. The group removes entries that the anchor names.
	Lowered *Anchor
	Next    Anchor
	// FollowsLog says that Next lacks the group's entries, and so may be written only once they are durable.
	FollowsLog bool
	// Repeats says that Next must be written twice, so that an anchor which loses its last write keeps what has changed.
	Repeats bool
}

// Plan returns the writes of the anchor for a group of writes of the log. It carries at most carryBytes of entries.
func (a *Anchor) Plan(writes []Write, carryBytes int) (p AnchorPlan) {
	next := &p.Next
	next.Notes, next.HardState = writes[len(writes)-1].Notes, a.HardState
	kept := a.End
	for i, w := range writes {
		if w.HardState != nil {
			next.HardState = *w.HardState
		}
		base := protocol.Basis(w.Base)
		if base.Before(kept) {
			kept = base
		}
		if i == 0 || w.Reset > 0 || base.Index < next.Base.Index {
			next.Base = base
		}
		next.Carried = append(next.Carried[:base.Index-next.Base.Index], w.Entries...)
		p.FollowsLog = p.FollowsLog || w.Reset > 0
	}
	next.End = next.Base
	for _, entry := range next.Carried {
		next.End = protocol.Basis{Index: entry.GetIndex(), Term: entry.GetTerm()}
		carryBytes -= SizeOf(entry)
	}
	if p.FollowsLog = p.FollowsLog || carryBytes < 0; p.FollowsLog {
		next.Base, next.Carried = next.End, nil
	}
	if kept != a.End {
		p.Lowered = &Anchor{Notes: next.Notes, HardState: next.HardState, Base: kept, End: kept}
		p.Lowered.Notes.Life.Writes -= uint64(len(writes))
	}
	was, is := &a.Notes, &next.Notes
	hasSameMarks := was.IsMarked == is.IsMarked && was.WasLost == is.WasLost && was.Owed == is.Owed
	hasSameLives := was.Life.Incarnation == is.Life.Incarnation && len(was.Earlier) == len(is.Earlier)
	p.Repeats = !hasSameMarks || !hasSameLives || !slices.Equal(was.Holders, is.Holders)
	return p
}

// Redo returns the write with which a start brings its directory up to its anchor: the later of their hard states, and the
// carried entries that a power cut has kept from the log. The write must be durable before the anchor changes.
func (a *Anchor) Redo(stored Stored) (w Write, err error) {
	w.HardState = &stored.HardState
	if was, is := stored.HardState, a.HardState; is.Term > was.Term || (is.Term == was.Term && is.Vote != 0) {
		w.HardState = &is
	}
	termAt := func(index uint64) (term uint64) {
		if index == stored.Checkpoint.Index {
			return stored.Checkpoint.Term
		}
		if stored.First <= index && index < stored.Next && err == nil {
			var entry *pb.Entry
			entry, err = stored.Read(index)
			term = entry.GetTerm()
		}
		return term
	}
	if continues, err := stored.continues(); !continues || len(a.Carried) == 0 {
		return w, err
	}
	logEnd := protocol.Basis{Index: stored.Next - 1, Term: termAt(stored.Next - 1)}
	holdsBase := termAt(a.Base.Index) == a.Base.Term
	if a.Judge().Redoes(logEnd, holdsBase) {
		isMissing := func(e *pb.Entry) bool { return termAt(e.GetIndex()) != e.GetTerm() }
		if i := slices.IndexFunc(a.Carried, isMissing); i >= 0 && a.Carried[i].GetIndex() > stored.Checkpoint.Index {
			w.Entries = a.Carried[i:]
		}
	}
	return w, err
}
