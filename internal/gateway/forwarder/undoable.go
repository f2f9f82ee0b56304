package forwarder

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
)

// A refusal says that the request was not admitted, and never will be (G10). But sequencers whose disks go back decide
// the requests on those disks again. Usually that yields the same refusal. It may yield a promise if a later entry had a
// part in the refusal, or if the disks hold an earlier copy of the request. Such a refusal is undoable. It waits here
// until settlement holds its basis, because no log that ends before the basis is elected after that.

// An undoableRefusal is a request whose refusal waits for settlement.
type undoableRefusal[T any] struct {
	request[T]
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
		if isHeld {
			f.finish(u.request, u.outcome, nil)
		}
		return isHeld
	})
}

// expireRefusals gives up the refusals whose requests arrived no later than arrivedBy.
func (f *Forwarder[T]) expireRefusals(arrivedBy time.Time) {
	f.undoable = slices.DeleteFunc(f.undoable, func(u undoableRefusal[T]) bool {
		isExpired := !u.arrived.After(arrivedBy)
		if isExpired {
			f.finish(u.request, protocol.Outcome{Refusal: refusal.OutcomeUnknown}, nil)
		}
		return isExpired
	})
}

// followLog notes the leader's log. The log of an override knows nothing of the requests that an earlier log may have
// admitted, so those are not sent again.
func (f *Forwarder[T]) followLog(log protocol.Era) {
	if log == f.log {
		return
	}
	f.log = log
	for len(f.toResend) > 0 {
		f.finish(pop(&f.toResend), protocol.Outcome{Refusal: refusal.OutcomeUnknown}, nil)
	}
}
