package rules

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/promise"
)

// The rules of release 6 misjudge some actions, and hold until the operator starts release 7. A member chooses which actions it
// writes, so meanwhile it writes none of those. That changes no verdict of any record.

var errAwaitsRelease7 = refusal.Unavailable.Saying(
	"the rules in force would pay a wrong amount for this; send it again once the operator has run keelhaul admin finish-upgrade")

var errAwaitsStatement = refusal.Unavailable.Saying(
	"the promise has not broken, and its statement may still come; if it gets no verdict, claim it again")

// isBeforeRelease7 reports whether the rules that release 7 corrects still answer.
func (e *evidence) isBeforeRelease7() bool {
	return !e.foreseesRelease7 && e.Release() < genesis.Release7
}

// checkIsJudgedRightly returns a refusal if an action that would take effect under release 6 has another effect under release 7.
func (e *evidence) checkIsJudgedRightly(a *record.Action) error {
	switch {
	case a.OperatorTx != nil:
		return e.checkRemoval(a.OperatorTx)
	case a.Split != nil:
		paid, _, _ := e.checkSplit(a)
		e.foreseesRelease7 = true
		due, _, err := e.checkSplit(a)
		if err == nil && due.Penalty != paid.Penalty {
			return errAwaitsRelease7
		}
		return err
	case a.Claim != nil:
		e.foreseesRelease7 = true
		by, _, _, err := e.checkAnyClaim(a)
		if err == nil && by == thisNetwork && e.mayCostASuretyIfKept(&a.Claim.Promise) && !e.isAwaitedByAWithdrawal(&a.Claim.Promise) {
			return errAwaitsStatement
		}
		return err
	}
	return nil
}

// mayCostASuretyIfKept reports whether a claimed promise may be honored before its statement comes. Release 6 then charges
// its penalty to a chain that has its own ether.
func (e *evidence) mayCostASuretyIfKept(p *promise.Promise) bool {
	hasOwnEther := func(c genesis.Chain) bool { return c.HasBroughtState() && p.HasLegOn(c.ChainID) }
	isBroken := e.due(p.Deadline, p.Legs) && e.missed(p) != 0
	return p.Sequence > e.Recorded && !isBroken && slices.ContainsFunc(e.genesis.Chains, hasOwnEther)
}

// isAwaitedByAWithdrawal reports whether a promise would vouch for a withdrawal that waits. Without it, that would be held.
func (e *evidence) isAwaitedByAWithdrawal(p *promise.Promise) bool {
	unpromised := e.findUnpromised()
	return slices.ContainsFunc(p.Legs, func(leg promise.Leg) bool { return unpromised[leg] != nil })
}
