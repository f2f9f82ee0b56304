package admission

import (
	"maps"
	"slices"
)

// Draft returns a copy of the book, on which entries can be tried out. The copy decides exactly as b would, and leaves
// b as it is. It is valid only until b changes, knows no earlier promise for a repeat, and cannot save a checkpoint.
func (b *Book) Draft() *Book {
	draft := *b
	draft.accounts = nil
	draft.archive = new(Archive)
	draft.admitted = admittedOrigins{}
	draft.plan = plan{}
	clear(draft.group[:])

	draft.collateral.beneficiaries = b.collateral.beneficiaries.Clone()
	draft.openLegs.counts = slices.Clone(b.openLegs.counts)
	draft.waiting = newWaitingRoom()
	for _, w := range b.waiting.all {
		draft.waiting.restore(w.savedWaiter, &w.request)
	}
	draft.broken.byID = maps.Clone(b.broken.byID)
	draft.broken.list = slices.Clone(b.broken.list)
	draft.origins = slices.Clone(b.origins)
	draft.batches = copyEach(b.batches) // Legs keep the original batches, of which they read only what never changes.
	draft.chains = copyEach(b.chains)
	for _, c := range draft.chains {
		c.accounts = c.accounts.Overlay()
		c.credits = c.credits.Clone()
		c.senders = c.senders.Clone()
		c.recovering = maps.Clone(c.recovering)
		c.recipientGas = c.recipientGas.Clone()
		c.blocks = copyEach(c.blocks)
		for _, block := range c.blocks {
			// The pages are shared. The draft writes only beyond the original's count, where the original never reads.
			block.legs.pages = slices.Clip(block.legs.pages)
		}
	}
	return &draft
}

// copyEach returns pointers to shallow copies of the values.
func copyEach[T any](values []*T) []*T {
	copies := make([]*T, len(values))
	for i, value := range values {
		copies[i] = new(*value)
	}
	return copies
}
