package settle

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
)

// The members' anchors keep settlement from going back. If the anchors went back too, as in a snapshot of whole machines,
// a sequencer may still know better, and then promises nothing. But a leader of settlement that has been replaced sends
// old statuses too. So a replica that gets one asks for a proof that the record goes no further.

// rollbackProblem is what a replica tells the operator once it has that proof.
const rollbackProblem = "settlement has lost blocks that were final; stop all nodes, and run keelhaul recover plan"

// An extent says how far the record goes: its height, its last statement, and the final block of each chain.
type extent []uint64

func extentOf(status *protocol.SettlementStatus) extent {
	e := extent{status.Height, uint64(status.Recorded)}
	for i := range status.Chains {
		e = append(e, uint64(status.Chains[i].Final))
	}
	return e
}

// lacks reports whether e ends before another extent in any respect. The height alone would not do, since a restored
// settlement soon reaches its old height with other blocks.
func (e extent) lacks(other extent) bool {
	for i := range other {
		if other[i] > 0 && (i >= len(e) || e[i] < other[i]) {
			return true
		}
	}
	return false
}

// knownExtent returns how far this replica knows the record to go, from its book and from its newest status.
func (v *View) knownExtent() extent {
	known := extent{v.book.Height(), uint64(v.book.Recorded())}
	for chain := range v.book.Genesis().Chains {
		known = append(known, uint64(v.book.Final(chain)))
	}
	if v.status != nil {
		for i, reached := range extentOf(v.status) {
			if i == len(known) { // The book has yet to add the chain.
				known = append(known, 0)
			}
			known[i] = max(known[i], reached)
		}
	}
	return known
}

// HighestSeen returns the highest settlement block that this replica knows of. After a start the book is at its
// checkpoint, so the rest of the log counts too. A status there is true even if its entry was never committed.
func (v *View) HighestSeen() uint64 {
	if v.heightInLog == nil {
		v.heightInLog = new(uint64)
		for _, data := range v.replica.Unapplied() {
			if entry, err := admission.DecodeEntry(data); err == nil && entry.Settlement != nil {
				*v.heightInLog = max(*v.heightInLog, entry.Settlement.Height)
			}
		}
	}
	return max(*v.heightInLog, v.knownExtent()[0])
}

// A rollbackCheck finds out whether settlement has lost a part of the record. It begins with a status that lacks
// something, and ends with the next that the replica keeps.
type rollbackCheck struct {
	began    time.Time
	known    extent // what the replica knew when the check began, or nil if there is no check
	isProven bool   // a status lacks some of that, although it includes every block that had ended by then
}

// checkForRollback is given each answer of settlement to one of this replica's own questions.
func (v *View) checkForRollback(now time.Time, status *protocol.SettlementStatus) {
	check, reported := &v.rollback, extentOf(status)
	if check.known == nil {
		if known := v.knownExtent(); reported.lacks(known) {
			*check = rollbackCheck{began: now, known: known}
		}
		return
	}
	if !reported.lacks(check.known) {
		*check = rollbackCheck{}
	} else if v.questions.ProvenAt(now, status).After(check.began) {
		check.isProven = true
		v.warn("not promising: "+rollbackProblem, "height", status.Height)
	}
}

// IsRolledBack reports whether settlement is proven to have lost a part of the record.
func (v *View) IsRolledBack() bool { return v.rollback.isProven }

// Problem returns the field of /status with that name.
func (v *View) Problem() string {
	if v.rollback.isProven {
		return rollbackProblem
	}
	return ""
}
