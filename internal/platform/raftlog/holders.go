package raftlog

import (
	"errors"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/voting"
)

// This file spreads the voting.Holders, and acts on them.

var errReplaced = errors.New("another process has taken this node's name; if the node was moved or its machine cloned, " +
	"run only one of them")

// IsReplaced reports whether another process has taken the name of a trusted one.
func (r *Replica) IsReplaced(name string, incarnation uint64) bool {
	return r.holders.IsReplaced(name, incarnation)
}

// noteHolder keeps a holder, and acts if this replica's own name has changed hands.
func (r *Replica) noteHolder(holder protocol.Holder) {
	switch hasChangedHands := r.holders.Note(holder); {
	case !hasChangedHands || holder.Name != r.Self:
	case !r.trusted:
		r.barrierIndex, r.heldSince = 0, holder.Barrier
	case holder.Incarnation != r.incarnation:
		r.host.Fail(errReplaced)
	}
}

// succeedsNobody is the Succeeds of a process that may not take its name yet. No incarnation is even.
const succeedsNobody = 2

// succeeds returns the holder from which this process would take its name. It must not take that before its anchor has the
// process and its marks. An old machine would pass for the newest at its next start, and the newest would be disowned.
func (r *Replica) succeeds() uint64 {
	if !r.trusted && !r.areNotesDurable() {
		return succeedsNobody
	}
	return r.holders.Of(r.Self).Incarnation
}

// addHolders tells a peer the holders, unless it is known to have the same.
func (r *Replica) addHolders(p *peer, envelope *protocol.Raft) {
	envelope.HoldersDigest, envelope.Succeeds = r.holders.Digest(), r.succeeds()
	if r.hasAnchor && !r.trusted && p.incarnation == 0 { // That peer has yet to have its chance to disown the anchor.
		envelope.Succeeds = succeedsNobody
	}
	if p.holdersDigest != envelope.HoldersDigest {
		envelope.Holders = r.holders.List()
	}
}

// takeHolders learns the holders in an envelope, and reports whether its sender counts. If not, the next envelope says why.
func (r *Replica) takeHolders(from uint64, envelope *protocol.Raft) bool {
	for _, holder := range envelope.Holders {
		r.noteHolder(holder)
	}
	r.checkOwnAnchor(envelope)
	if envelope.Suspect || !r.IsReplaced(r.Members[from-1], envelope.Incarnation) {
		return true
	}
	r.peer(from).holdersDigest = voting.NoHolders
	return false
}

// giveName makes a suspect replica the holder as of the barrier that the leader is about to propose, or reports that it
// must wait.
func (r *Replica) giveName(id uint64, barrier EntryID) bool {
	p := r.peer(id)
	claim := protocol.Holder{Name: r.Members[id-1], Incarnation: p.incarnation, Barrier: protocol.Basis(barrier)}
	succeeds := p.succeeds
	if id == r.id {
		succeeds = r.succeeds()
	}
	if !r.holders.MayTake(claim, succeeds) {
		return false
	}
	r.noteHolder(claim)
	return true
}

// holdsNameAt reports whether a barrier for this process can make it trusted.
func (r *Replica) holdsNameAt(barrier protocol.Basis) bool {
	r.noteHolder(protocol.Holder{Name: r.Self, Incarnation: r.incarnation, Barrier: barrier})
	return !r.IsReplaced(r.Self, r.incarnation) && !barrier.Before(r.heldSince)
}
