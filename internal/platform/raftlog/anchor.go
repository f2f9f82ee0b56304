package raftlog

import (
	"fmt"
	"net/url"
	"path/filepath"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/storage"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/voting"
)

// This file keeps the replica's notes in its storage.Anchor, by which a start can be voting.Intact.

// maxEarlierLives bounds storage.Notes.Earlier. To forget a process can only make a replica suspect.
const maxEarlierLives = 16

// AnchorPath returns the path of a node's anchor for one log. Any number of nodes and networks can share a directory.
func AnchorPath(n *node.Node, logID uint64) string {
	genesis := n.Net.Genesis.Hash()
	return filepath.Join(n.AnchorDir, fmt.Sprintf("%x-%s-%x.log-anchor", genesis[:8], url.PathEscape(n.Name), logID))
}

// anchoring is the state with which a replica keeps its anchor.
type anchoring struct {
	hasAnchor bool
	// isIntact says that the anchor shows that the replica has forgotten nothing. It matters until the replica is trusted.
	isIntact bool
	// isCleared says that the notes are those of a trusted replica, which this one is as soon as they are durable.
	isCleared bool
	// notes go with the next write. Their Life counts the writes that have been queued.
	notes storage.Notes
	// heard is the source of notes.Heard, which must not change.
	heard []storage.Heard
	// durableWrites counts this process's writes that are durable, and notedAt is the last that changed the marks.
	durableWrites, notedAt uint64
}

// readAnchor takes the replica's standing from its anchor, once the log is loaded.
func (r *Replica) readAnchor(a *storage.Anchor) {
	r.notes.KnownCommit = r.KnownCommit
	if a == nil {
		return
	}
	logEnd := protocol.Basis(r.lastEntry())
	r.hasAnchor, r.isIntact = true, a.Judge().Standing(logEnd) == voting.Intact
	r.trusted = r.trusted && a.IsLost // A founder has no past in this log.
	r.notes, r.heard = a.Notes, slices.Clone(a.Notes.Heard)
	n := &r.notes
	n.IsMarked, n.WasLost, n.KnownCommit = !r.isIntact, n.WasLost || a.IsLost, n.KnownCommit.Max(r.KnownCommit)
	if logEnd.Before(a.End) {
		n.Owed = n.Owed.Max(a.End)
	}
	if !a.IsLost {
		n.Earlier = append(slices.Clone(n.Earlier), n.Life)
	}
	if len(n.Earlier) > maxEarlierLives {
		n.Earlier = slices.Delete(n.Earlier, 1, 2)
	}
	n.Life = voting.Life{Incarnation: r.incarnation}
	r.notedAt = 1

	list, hardState := r.store.LastList(), &r.store.HardState
	r.heard = slices.DeleteFunc(r.heard, func(h storage.Heard) bool { return list.HasRemoved(h.Name) })
	for _, holder := range a.Notes.Holders {
		if !list.HasRemoved(holder.Name) {
			r.holders.Note(holder)
		}
		if holder.Barrier.Term > hardState.Term { // No barrier of an earlier term could take that name.
			*hardState = storage.HardState{Term: holder.Barrier.Term}
		}
	}
	// Each process numbers the later replicas in its own way. A vote for itself keeps it from giving another in that term.
	if hardState.Vote > uint64(len(r.store.Members.Voters)) {
		hardState.Vote = r.id
	}
}

// standing returns how far this replica's memory can be relied on.
func (r *Replica) standing() voting.Standing { return standingOf(!r.trusted, r.isIntact) }

func standingOf(isSuspect, isIntact bool) voting.Standing {
	switch {
	case !isSuspect:
		return voting.Trusted
	case isIntact:
		return voting.Intact
	}
	return voting.Suspect
}

// knownCommit returns the last entry that the replica has known to be committed, in this process or an earlier one. Until
// it is trusted, what it has applied may be of a history that the others gave up.
func (r *Replica) knownCommit() protocol.Basis {
	if !r.trusted {
		return r.notes.KnownCommit
	}
	return r.notes.KnownCommit.Max(protocol.Basis(r.applied))
}

// nextNotes returns the notes for a write that is about to be queued.
func (r *Replica) nextNotes() storage.Notes {
	r.notes.Life.Writes++
	r.notes.Holders, r.notes.Heard, r.notes.KnownCommit = r.holders.List(), slices.Clone(r.heard), r.knownCommit()
	return r.notes
}

// writeNotes queues a write for the sake of the notes.
func (r *Replica) writeNotes() {
	r.notedAt = r.notes.Life.Writes + 1
	r.write(storage.Write{Base: r.lastEntry()}, nil)
}

// areNotesDurable reports whether the anchor has this process, and its present marks.
func (r *Replica) areNotesDurable() bool { return r.durableWrites >= r.notedAt }

// clearAnchor gives the anchor the notes of a trusted replica. The mark stays until Advice.IsUpgraded, since the release
// before would acknowledge entries without the anchor.
func (r *Replica) clearAnchor() {
	n := &r.notes
	staysMarked := n.IsMarked && !r.advice.IsUpgraded
	if r.hasAnchor && (!r.isCleared || n.IsMarked != staysMarked) {
		n.IsMarked, n.WasLost, n.Owed, n.Earlier = staysMarked, false, protocol.Basis{}, nil
		r.isCleared = true
		r.writeNotes()
	}
}

// heardOf returns the last that this replica has heard of a trusted process with that name.
func (r *Replica) heardOf(name string) *voting.Life {
	i := slices.IndexFunc(r.heard, func(h storage.Heard) bool { return h.Name == name })
	if i < 0 {
		i, r.heard = len(r.heard), append(r.heard, storage.Heard{Name: name})
	}
	return &r.heard[i].Life
}

// addAnchor tells a peer what this replica's anchor says of them both.
func (r *Replica) addAnchor(to uint64, envelope *protocol.Raft) {
	envelope.KnownCommit = r.knownCommit()
	if !r.hasAnchor {
		return
	}
	heard := r.heardOf(r.Members[to-1])
	envelope.Intact, envelope.Writes = r.standing() == voting.Intact, r.durableWrites
	envelope.Owed, envelope.VouchesForEnd = r.notes.Owed, !r.notes.WasLost
	envelope.HeardIncarnation, envelope.HeardWrites = heard.Incarnation, heard.Writes
}

// noteLife remembers how far a trusted peer has come, so that a copy of its machine cannot pass for it.
func (r *Replica) noteLife(from uint64, envelope *protocol.Raft) {
	if !r.hasAnchor || envelope.Suspect {
		return
	}
	if heard := r.heardOf(r.Members[from-1]); heard.Incarnation != envelope.Incarnation || heard.Writes < envelope.Writes {
		*heard = voting.Life{Incarnation: envelope.Incarnation, Writes: envelope.Writes}
	}
}

// checkOwnAnchor marks the anchor as lost, if the holders or a peer's envelope show that it is not the newest under this name.
func (r *Replica) checkOwnAnchor(envelope *protocol.Raft) {
	n := &r.notes
	heard := voting.Life{Incarnation: envelope.HeardIncarnation, Writes: envelope.HeardWrites}
	var buffer [maxEarlierLives + 1]voting.Life
	lives := append(append(buffer[:0], n.Earlier...), n.Life)
	if !r.hasAnchor || n.WasLost || !voting.Disowns(lives, r.holders.Of(r.Self).Incarnation, heard) {
		return
	}
	n.IsMarked, n.WasLost = true, true
	r.writeNotes()
	if r.trusted {
		r.host.Fail(errReplaced)
		return
	}
	r.Log.Warn("another machine has run under this name since this anchor was written, so the anchor counts as lost")
	r.isCleared = false
	if s := r.raft.BasicStatus(); r.isIntact && (s.RaftState == raft.StateCandidate || s.RaftState == raft.StateLeader) {
		r.advanceTerm(s.GetTerm() + 1) // It got its votes as an intact replica.
	}
	r.isIntact = false
}

// Contradicts reports whether an entry that some node knows to be committed is of another history than this replica's.
func (r *Replica) Contradicts(known protocol.Basis) bool {
	return known.Index > 0 && voting.Contradicts(known, protocol.Basis(r.applied), func(index uint64) uint64 {
		least, greatest := r.store.TermsOf(index)
		return max(least, min(known.Term, greatest))
	})
}

// objector returns Trust.Objector.
func (r *Replica) objector() string {
	for i := range r.peers {
		if v := r.voter(uint64(i + 1)); r.trusted && uint64(i+1) != r.id && r.Contradicts(v.KnownCommit) {
			return v.Name
		}
	}
	return ""
}
