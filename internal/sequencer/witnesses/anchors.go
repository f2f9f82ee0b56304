package witnesses

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/voting"
)

// A receipt leaves before any witness knows of it, so only the anchors of the majority that committed it show that it exists.
// Without those, a log that lacks the last receipts looks just like a whole one, and only the operator can let it be elected.
// journal/lost-anchors.md has the options.

// unvouchedMajority returns the voters that have lost their anchors, if they may have committed a promise that no other has.
// It holds once the era is issued, since only then is settlement's word recent. The voters of a new log have had no anchors.
func (w *Guard) unvouchedMajority() (lost []string) {
	voters := w.replica.Voters()
	for _, v := range voters {
		if v.HasLostAnchor && w.excusedFor[v.Name] != w.hearing.Ticket() {
			lost = append(lost, v.Name)
		}
	}
	if w.replica.Trust().HasIntactMajority || !voting.MayHaveBeenMajority(len(lost), len(voters)) || !w.eras.IsInUse() {
		return nil
	}
	if w.needsNoAnchors() {
		return nil
	}
	return lost
}

// excuse lets the election that is under way do without a voter's anchor.
func (w *Guard) excuse(name string) {
	if slices.ContainsFunc(w.replica.Voters(), func(v raftlog.Voter) bool { return v.Name == name }) {
		w.excusedFor[name] = w.hearing.Ticket()
	}
}
