package witnesses

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
)

// These are the reasons for which a replica does not serve.
const (
	LaterPromiseWarning     = "others know a later promise; if no other sequencer leads, restore the newest disk or use keelhaul admin override"
	otherHistoryWarning     = "others know a later promise, of a history that the sequencers have lost; use keelhaul admin override"
	silentWitnessWarning    = "a node that may know a later promise does not answer, or cannot prove what it says"
	silentPeerWarning       = "waits for a sequencer that may know a later promise; start it, or run keelhaul admin replace"
	silentSettlementWarning = "waits for settlement, which has no leader or is out of reach; see what its members report"
	lostAnchorsWarning      = "%s have lost their anchors, so the last receipts may be lost; put back their disks and anchors, or use keelhaul admin " +
		"override; if no data directory was lost or restored, run keelhaul admin waive %s"
	missingVoterWarning = "the best log has a voter that network.toml lacks; restore the newest disk or that entry, or use keelhaul admin override"
)

func (w *Guard) warnOfProblem(now time.Time) {
	if problem := w.Problem(now); problem != "" {
		w.warn("not serving: " + problem)
	}
}

// Problem says why this replica does not serve, whom it waits for, and what ends the wait. It is empty if the replica has
// no such problem, or has not had it for long.
func (w *Guard) Problem(now time.Time) string {
	trust := w.replica.Trust()
	switch {
	case trust.Watermark == lostHistory:
		return otherHistoryWarning + naming(w.stopped.Objector)
	case now.Sub(w.lackedAt) <= timing.HeartbeatInterval:
		return LaterPromiseWarning
	case !w.hearing.IsStuck(now):
		return ""
	case trust.MissingVoter != "":
		return missingVoterWarning + naming(trust.MissingVoter)
	case trust.Incarnations == 0 || w.hearing.Ticket() == 0:
		return w.hearing.AwaitedVoters()
	}
	verdict := w.judge()
	// Only the replica with the best log speaks of what it lacks, because the others may well lack promises.
	if objector := cmp.Or(verdict.Objector, trust.HeldByAnchor); objector != "" {
		if now.Sub(w.hadVotesAt) > timing.WarningInterval {
			return ""
		}
		return LaterPromiseWarning + naming(objector)
	}
	if _, isIssued := w.eras.IssuedEra(); !isIssued {
		return silentSettlementWarning
	}
	if i := slices.IndexFunc(w.peers(), func(peer string) bool { return slices.Contains(verdict.Awaited, peer) }); i >= 0 {
		return silentPeerWarning + naming(w.peers()[i])
	}
	if len(verdict.Awaited) > 0 {
		return silentWitnessWarning + "; " + verdict.Remedy()
	}
	if lost := w.unvouchedMajority(); lost != nil {
		return fmt.Sprintf(lostAnchorsWarning, strings.Join(lost, " and "), strings.Join(lost, " "))
	}
	return ""
}

func naming(node string) string {
	if node == "" {
		return ""
	}
	return " (" + node + ")"
}
