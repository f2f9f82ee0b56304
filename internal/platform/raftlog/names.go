package raftlog

import (
	"cmp"
	"errors"
	"slices"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// Two processes may run under one name, as when a machine is cloned, or comes back after its node has moved. If both
// counted, each could be part of another majority. So only the holder of a name counts: the process for which the latest
// recovery barrier was proposed.
//
//   - A leader notes the holder as it proposes the barrier, and envelopes spread the holders. So a replica knows the holder
//     before it acknowledges the barrier, and before it is trusted itself.
//   - A replica ignores a process that calls itself trusted, and is not the holder. Every majority with the old process
//     has another replica that has acknowledged the new one's barrier. The old process stops once it hears of that.
//   - A suspect process gets a barrier only if it names the holder that it succeeds. So a late message of a dead process
//     takes the name from no later one.
//   - A suspect process that has lost the name needs another barrier, since its rival may have acknowledged more.

var errReplaced = errors.New("another process has taken this node's name; if the node was moved or its machine cloned, " +
	"run only one of them")

// names is what a replica knows of the holders. It is on no disk, because a unanimous election gives every name anew.
type names struct {
	holders []protocol.Holder // holders is replaced and never changed, since envelopes share it.
	// holdersDigest stands for holders, in any order.
	holdersDigest uint64
	heldSince     protocol.Basis // heldSince is the barrier with which this process last took its name.
}

// holderOf returns the holder of a name, which is zero if none is known.
func (n *names) holderOf(name string) protocol.Holder {
	for _, holder := range n.holders {
		if holder.Name == name {
			return holder
		}
	}
	return protocol.Holder{}
}

// IsReplaced reports whether another process has taken the name of a trusted one.
func (n *names) IsReplaced(name string, incarnation uint64) bool {
	holder := n.holderOf(name).Incarnation
	return holder != 0 && holder != incarnation
}

// noteHolder keeps a holder, unless a later one is known.
func (r *Replica) noteHolder(holder protocol.Holder) {
	known := r.holderOf(holder.Name)
	order := cmp.Or(
		cmp.Compare(holder.Barrier.Term, known.Barrier.Term), cmp.Compare(holder.Barrier.Index, known.Barrier.Index),
		cmp.Compare(holder.Incarnation, known.Incarnation),
	)
	if order <= 0 || (known.Name == "" && len(r.holders) == maxKnownReplicas) {
		return
	}
	isKnown := func(other protocol.Holder) bool { return other == known }
	r.holders = append(slices.DeleteFunc(slices.Clone(r.holders), isKnown), holder)
	r.holdersDigest += digestOfHolder(holder) - digestOfHolder(known)
	switch {
	case holder.Name != r.Self || holder.Incarnation == known.Incarnation:
	case !r.trusted:
		r.barrierIndex, r.heldSince = 0, holder.Barrier
	case holder.Incarnation != r.incarnation:
		r.host.Fail(errReplaced)
	}
}

func digestOfHolder(h protocol.Holder) uint64 {
	const golden = 0x9e3779b97f4a7c15
	return 2 * h.Incarnation * (h.Barrier.Term*golden + h.Barrier.Index)
}

// addHolders tells a peer the holders, unless it is known to have the same.
func (r *Replica) addHolders(p *peer, envelope *protocol.Raft) *protocol.Raft {
	envelope.HoldersDigest, envelope.Succeeds = r.holdersDigest|1, r.holderOf(r.Self).Incarnation
	if p.holdersDigest != envelope.HoldersDigest {
		envelope.Holders = r.holders
	}
	return envelope
}

// takeHolders learns the holders in an envelope, and reports whether its sender counts. If not, the next envelope says why.
func (r *Replica) takeHolders(from uint64, envelope *protocol.Raft) bool {
	for _, holder := range envelope.Holders {
		r.noteHolder(holder)
	}
	if envelope.Suspect || !r.IsReplaced(r.Members[from-1], envelope.Incarnation) {
		return true
	}
	r.peer(from).holdersDigest = 1 // that of no holders
	return false
}

// giveName makes a suspect peer the holder as of the barrier that the leader is about to propose, or reports that it
// must wait.
func (r *Replica) giveName(id uint64, barrier EntryID) bool {
	p, known := r.peer(id), r.holderOf(r.Members[id-1])
	isHolder := known.Incarnation == p.incarnation
	if id != r.id && !isHolder && p.succeeds != known.Incarnation {
		return false
	}
	if !isHolder && !known.Barrier.Before(protocol.Basis(barrier)) {
		return false
	}
	r.noteHolder(protocol.Holder{Name: r.Members[id-1], Incarnation: p.incarnation, Barrier: protocol.Basis(barrier)})
	return true
}

// holdsNameAt reports whether a barrier for this process can make it trusted.
func (r *Replica) holdsNameAt(barrier protocol.Basis) bool {
	r.noteHolder(protocol.Holder{Name: r.Self, Incarnation: r.incarnation, Barrier: barrier})
	return !r.IsReplaced(r.Self, r.incarnation) && !barrier.Before(r.heldSince)
}
