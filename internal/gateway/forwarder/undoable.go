package forwarder

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
)

// A refusal says that the request was not admitted, and never will be (G10). But sequencers whose disks go back decide
// the requests on those disks again. Usually that yields the same refusal. It may yield a promise if a later entry had a
// part in the refusal, or if the disks hold an earlier copy of the request. Such a refusal is undoable. It waits here
// until settlement holds its basis, because no log that ends before the basis is elected after that.

// An undoableRefusal is a request whose refusal waits for settlement.
type undoableRefusal[T any] struct {
	ref[T]
	outcome protocol.Outcome
	basis   protocol.Basis
}

// isUndoable reports whether an outcome of an answer must wait for settlement.
func isUndoable[T any](r *request[T], outcome *protocol.Outcome, m *protocol.Answer) bool {
	return m.Unheld != protocol.Basis{} && outcome.Refusal != refusal.None && (m.IsRevised || r.isResent)
}

// releaseRefusals ends the requests whose refusals settlement holds. An entry of a later era says nothing of them,
// because that era may have begun on older disks.
func (f *Forwarder[T]) releaseRefusals(held protocol.Basis) {
	f.undoable = slices.DeleteFunc(f.undoable, func(u undoableRefusal[T]) bool {
		isHeld := !held.Before(u.basis) && protocol.EraOf(held.Term) == protocol.EraOf(u.basis.Term)
		if r := u.open(); r != nil && isHeld {
			f.end(r, &u.outcome, nil)
		}
		return u.hasEnded()
	})
}

// followLog notes the leader's log. The log of an override knows nothing of the requests that an earlier log may have
// admitted, so those are not sent again.
func (f *Forwarder[T]) followLog(log protocol.Era) {
	if log == f.log {
		return
	}
	f.log = log
	for _, r := range f.toResend {
		if !r.hasEnded() {
			f.giveUp(r.record)
		}
	}
	f.toResend = nil
}
