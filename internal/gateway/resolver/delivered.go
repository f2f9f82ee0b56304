package resolver

import (
	"context"
	"slices"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/promise"
)

// The leader says only how far a chain has come in its stream of legs. That proves a delivery while the leg's block cannot have
// sealed. Later the chain may have passed the leg by, or the deadline may have.

var errNoWordOfDelivery = refusal.OutcomeUnknown.Because("the request has a promise, but no node says now that its chains have the legs")

// MayHaveMissed reports whether the leader's word on the delivery of a promise needs CheckDelivered. It costs no read.
func (r *Resolver) MayHaveMissed(p *promise.Promise) bool {
	return slices.ContainsFunc(p.Legs, func(leg promise.Leg) bool { return r.chain(leg.ChainID).mayHaveSealed(leg.BlockNumber) })
}

// CheckDelivered returns nil if each leg of a promise is in its place, and the promise is not known to be broken. Otherwise it
// returns the answer to a client that waits for the delivery. That is refusal.PromiseBroken only if every leg has missed, since
// clients then pay anew.
func (r *Resolver) CheckDelivered(ctx context.Context, p *promise.Promise) error {
	release, hasPlace := r.checks.take(ctx)
	if !hasPlace {
		return errNoWordOfDelivery
	}
	defer release()
	ctx, stop := context.WithTimeout(ctx, 2*sourceTimeout)
	defer stop()
	var status string
	fates, blocks := make([]Fate, len(p.Legs)), make([]promise.BlockNumber, len(p.Legs))
	InParallel(ctx, 1+len(p.Legs), func(ctx context.Context, source int) {
		if i := source - 1; i >= 0 {
			fates[i], blocks[i] = r.chain(p.Legs[i].ChainID).findLeg(ctx, &p.Legs[i])
			return
		}
		briefly, cancel := context.WithTimeout(ctx, sourceTimeout)
		defer cancel()
		if status = r.verdictOf(briefly, p).Status; status == Honored {
			stop()
		}
	})
	var inPlace, missed, elsewhere int
	for i, leg := range p.Legs {
		switch {
		case blocks[i] == leg.BlockNumber:
			inPlace++
		case blocks[i] > 0:
			elsewhere++
		case fates[i] == Absent:
			missed++
		}
	}
	switch isBroken := status == Broken || missed+elsewhere > 0; {
	case status == Honored, !isBroken && inPlace == len(p.Legs):
		return nil
	case missed == len(p.Legs):
		return refusal.PromiseBroken.Because("every leg of promise %d has missed its block", p.Sequence)
	case isBroken:
		return refusal.OutcomeUnknown.Saying("promise %d has broken, but some of its transactions have landed or still may; before "+
			"you pay anew, ask keelhaul_getTransactionStatus about each; the same call without waitFor gets the receipt", p.Sequence)
	}
	return errNoWordOfDelivery
}

// findLeg returns the block, open or sealed, that has a leg's transaction. If there is none, the fate says whether the leg has missed.
func (c chain) findLeg(ctx context.Context, leg *promise.Leg) (Fate, promise.BlockNumber) {
	if block, _ := c.legBlock(ctx, leg.TxHash); block > 0 {
		return Open, block
	}
	fate, landedIn, _ := c.fateOfLeg(ctx, leg.TxHash, leg.BlockNumber) // An error leaves it unknown.
	return fate, landedIn
}
