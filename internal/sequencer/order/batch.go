package order

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/internal/sequencer/intake"
	"github.com/keelhaul/keelhaul/promise"
)

// A Batch is what this stage passes on: a frame, and what the book has decided for each of its requests. The
// promises among those are on a majority of disks, and get one signature. Nobody changes a batch.
type Batch struct {
	intake.Frame
	Decisions *admission.Decisions
	// Next is the book's next sequence number after the batch.
	Next promise.Sequence
	// Unheld and IsRevised are as in protocol.Answer.
	Unheld    protocol.Basis
	IsRevised bool

	ProposedAt, CommittedAt, DecidedAt time.Time
}

// TakeBatch returns the batch of a frame that the book has just decided.
func (f *Filler) TakeBatch(now time.Time, decided LoggedFrame, decisions *admission.Decisions) Batch {
	proposed := f.inFlight.take(decided)
	batch := f.BatchOf(now, proposed.frame, decisions)
	batch.ProposedAt, batch.CommittedAt = proposed.proposedAt, proposed.committedAt
	return batch
}

// BatchOf returns the batch for decisions that the book has just made.
func (f *Filler) BatchOf(now time.Time, frame intake.Frame, decisions *admission.Decisions) Batch {
	batch := Batch{
		Frame:     frame,
		Decisions: decisions,
		Next:      f.book.NextSequence(),
		IsRevised: f.book.IsPartlyDecided() || frame.EndsWaits(),
		DecidedAt: now,
	}
	if basis := f.book.RefusalBasis(); !f.eras.Holds(basis) {
		batch.Unheld = basis
	}
	return batch
}
