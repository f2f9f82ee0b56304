package rules

import (
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/record"
)

// The rules of release 6 misjudge some actions, and hold until the operator starts release 7. A member chooses which actions it
// writes, so meanwhile it writes none of those. That changes no verdict of any record.

var errAwaitsRelease7 = refusal.Unavailable.Saying(
	"the rules in force would pay a wrong amount for this; send it again once the operator has run keelhaul admin finish-upgrade")

// isBeforeRelease7 reports whether the rules that release 7 corrects still answer.
func (e *evidence) isBeforeRelease7() bool {
	return !e.foreseesRelease7 && e.Release() < genesis.Release7
}

// checkIsJudgedRightly returns a refusal if an action that would take effect under release 6 has another effect under release 7.
func (e *evidence) checkIsJudgedRightly(a *record.Action) error {
	if a.Split == nil {
		return nil
	}
	paid, _, _ := e.checkSplit(a)
	e.foreseesRelease7 = true
	due, _, err := e.checkSplit(a)
	if err == nil && due.Penalty != paid.Penalty {
		return errAwaitsRelease7
	}
	return err
}
