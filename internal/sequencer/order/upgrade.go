package order

import "github.com/keelhaul/keelhaul/internal/sequencer/admission"

// isAnchored reports whether some replica's anchor has what the leader would decide next, so that a rollback of all data
// directories would be noticed (G35). Under the rules of release 6, most anchors have every committed entry. Until then a
// follower may be of release 5, whose acknowledgement has no anchor behind it.
func (d *Decider) isAnchored(source *heldEntry) bool {
	if d.book.Rules() >= admission.Rules11 {
		return true
	}
	if source.at.Term < d.term { // The inherited entries are resolved together.
		source = d.keeper.held[len(d.keeper.held)-1]
	}
	return d.replica.Anchored().Index >= source.at.Index
}
