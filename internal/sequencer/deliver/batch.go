package deliver

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/promise"
)

// A Batch is what this stage passes on: the permission to send the answer to a order.Batch. If a chain is slow,
// one batch is passed on in several parts, of which each holds back less. Nobody changes a part.
type Batch[D Draft] struct {
	Draft       D
	Undelivered Undelivered
	// IsFollowUp is set in each part but the first.
	IsFollowUp bool
}

// A Draft is the answer to a batch, which the next stage prepares while the legs travel.
type Draft interface {
	// IsSent reports whether the parts so far have had all outcomes, so that no other need follow.
	IsSent() bool
}

// Undelivered says which receipts may not leave yet. The zero value holds none back.
type Undelivered struct {
	awaited          []AwaitedLegs // the chains that may lack legs of a frame's promises, new or repeated
	settlementHeight uint64
	isGivenUp        bool
}

// IsEmpty reports whether every receipt may leave.
func (u *Undelivered) IsEmpty() bool { return len(u.awaited) == 0 }

// IsGivenUp reports whether the receipts that are held back have waited too long, and give way to outcome_unknown.
func (u *Undelivered) IsGivenUp() bool { return u.isGivenUp }

// HoldsBack reports whether an outcome is an open promise with a leg that its chain lacks. It reads it into scratch.
func (u *Undelivered) HoldsBack(outcome *protocol.Outcome, scratch *promise.Promise) bool {
	if len(outcome.Statement) == 0 || len(u.awaited) == 0 {
		return false
	}
	in := wire.Reader{Rest: outcome.Statement}
	in.Statement(scratch, outcome.Sequence())
	return u.settlementHeight <= scratch.Deadline && slices.ContainsFunc(scratch.Legs, func(leg promise.Leg) bool {
		start := protocol.Cursor{Block: leg.BlockNumber, Next: leg.Position}
		lacks := func(legs AwaitedLegs) bool { return legs.chainID == leg.ChainID && legs.received.Compare(start) <= 0 }
		return slices.ContainsFunc(u.awaited, lacks)
	})
}
