package rules

import (
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/promise"
)

// This file judges claims whose windows have closed: see "Late claims" in internal/record/README.md. The State no
// longer has their blocks, so they bring excerpts. Only a broken promise is opened, and the paid list keeps it from
// being opened again.

// A LackOfExcerpts is the refusal of a claim or a split that would be judged if it had more excerpts.
type LackOfExcerpts struct {
	Subjects []record.Subject
	// Refusal is the answer if no node has them.
	Refusal error
}

func (e *LackOfExcerpts) Error() string { return e.Refusal.Error() }
func (e *LackOfExcerpts) Unwrap() error { return e.Refusal }

var errNeedsRelease6 = refusal.Malformed.Because("excerpts, replacements, typed data and changes of the operator count from " +
	"release 6 on, which keelhaul admin finish-upgrade starts")

// isTooNew reports whether an action has a part that does not count yet. Excerpts need a block that has begun under release 6.
func (s *State) isTooNew(a *record.Action) bool {
	return a.NeedsRelease6() && (s.Release() < genesis.Release6 || (a.OperatorTx == nil && s.Tree == nil))
}

// reachesBefore returns how far the statements have come before the block that is being applied, or nil before release 6.
// hasSkipped says whether that block skips sequence numbers.
func (a *blockApplier) reachesBefore(hasSkipped bool) (reaches []record.Reach) {
	if a.Release() < genesis.Release6 {
		return nil
	}
	if a.Tree == nil {
		a.Tree = &record.Tree{First: a.Height, Unlisted: a.lastBlocksOfLostPromises()}
		a.markEarlierClaims()
	}
	hasSkipped = hasSkipped || (a.Splits == nil && a.genesis.Succession != nil)
	for i := range a.Chains {
		reach := record.Reach{ChainID: a.genesis.Chains[i].ChainID, Stated: a.Chains[i].Stated}
		reach.FollowsSkip = hasSkipped || a.followsSkip(i)
		reaches = append(reaches, reach)
	}
	return reaches
}

// growTree adds the block to the record's tree, once it has been judged.
func (a *blockApplier) growTree(before []record.Reach) {
	if a.Tree != nil {
		a.verdicts.Tree = a.Tree.Add(a.block, before, a.lookback)
	}
}

// leafOf returns the leaf that shows a subject, or nil if the action has no valid excerpt of it.
func (s *State) leafOf(a *record.Action, subject record.Subject) *record.Leaf {
	return leafIn(s.Tree.Has, a, subject)
}

func leafIn(has func(*record.Excerpt) bool, a *record.Action, subject record.Subject) *record.Leaf {
	for i := range a.Excerpts {
		if e := &a.Excerpts[i]; e.Leaf.Shows(subject) && has(e) {
			return &e.Leaf
		}
	}
	return nil
}

// checkLateClaim is check for a valid claim of a promise that is not known to be in the record, and whose window has
// closed. It returns a bit for each leg that was not kept.
func (e *evidence) checkLateClaim(a *record.Action) (missed uint16, err error) {
	p := &a.Claim.Promise
	expired := func(cause string) error {
		return refusal.ClaimExpired.Because("the window of promise %d closed with settlement block %d, and %s",
			p.Sequence, e.claimsUntil(p), cause)
	}
	switch {
	case p.Deadline < e.Tree.First: // It may have been paid before the paid list began.
		return 0, expired("its deadline came before release 6")
	case e.hasLapsed(a.Claim, e.now): // Or a stolen key would bind for ever.
		return 0, refusal.ClaimExpired.Because("the window of promise %d has closed, and its key is retired", p.Sequence)
	}
	var lacking []record.Subject
	for i := range p.Legs {
		leg := &p.Legs[i]
		if !e.final(leg) {
			missed |= 1 << i
		} else if leaf := e.leafOf(a, record.PositionOf(leg)); leaf == nil {
			lacking = append(lacking, record.PositionOf(leg))
		} else if !isKept(leg, leaf.Positions.At(leg.Position), leaf.Height, p.Deadline) {
			missed |= 1 << i
		}
	}
	switch {
	case len(lacking) > 0:
		return 0, &LackOfExcerpts{lacking, expired("no node has kept the blocks of its legs, or they became final before release 6")}
	case missed == 0:
		return 0, expired("every leg was kept, so nothing is owed")
	}
	return missed, nil
}

// shownMissedInEstate is checkLateClaim for a predecessor's unpaid promise. It returns the legs that the claim's excerpts, or the
// inheritance, prove to have been missed there. As for any closed window, its key must be trusted.
func (e *evidence) shownMissedInEstate(by issuer, a *record.Action) (missed uint16) {
	p, estate := &a.Claim.Promise, &e.estates[by-1]
	isInReach := estate.Tree != nil && p.Deadline >= estate.Tree.First && e.now <= e.genesis.Succession.ClaimsUntil
	if !isInReach || !e.isTrusted(by, a.Claim) || e.exceedsFund(by, a.Claim) {
		return 0
	}
	for i := range p.Legs {
		leg := &p.Legs[i]
		leaf, c := leafIn(estate.Tree.IsOnPathOf, a, record.PositionOf(leg)), e.evidenceOf(estate, leg)
		isShown := leaf != nil && !isKept(leg, leaf.Positions.At(leg.Position), leaf.Height, p.Deadline)
		hasNoBlock := c == nil || leg.BlockNumber == 0
		if isShown || hasNoBlock || c.WasLate(leg.BlockNumber, p.Deadline) {
			missed |= 1 << i
		}
	}
	return missed
}

// isStated reports whether the history has a promise's statement, however old that is. No rule may ask this.
func isStated(p *promise.Promise, history History) bool {
	logged, _, _ := history.Statement(p.Sequence)
	return logged != nil && logged.Hash() == p.Hash()
}
