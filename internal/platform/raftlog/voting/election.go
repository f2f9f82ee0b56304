// Package voting says whose vote counts. It is pure: its functions are given all that they judge, so a replica and the
// exhaustive searches in package model run the same rules.
//
// Raft is safe only if a replica remembers its votes and acknowledgements, and a disk that was emptied, restored or cut
// short has forgotten some. So a replica's vote counts by its [Standing], and [Decide] says who has won. [Holders] lets
// only one process count under each name.
package voting

import "slices"

// A Standing is how far a replica's memory can be relied on. A higher one counts wherever a lower one does.
type Standing uint8

const (
	// Suspect is a replica that may have forgotten votes and acknowledgements.
	Suspect Standing = iota
	// Intact is a replica that is not yet Trusted, and whose Anchor shows that it has forgotten nothing.
	Intact
	// Trusted is a replica whose disk holds an entry that the others committed after its start.
	Trusted
)

// A Participant is a replica as a candidate sees it in one round of its campaign.
type Participant struct {
	// IsVoter says that the candidate's list has the replica among its voters.
	IsVoter  bool
	Standing Standing
	// Consents says that a voter has granted its vote, or that any other replica has been heard and does not object.
	Consents bool
	// OwesMore says that the anchor of a Suspect voter has named an entry which the candidate's log does not reach. That
	// entry need not be committed. HasLostAnchor says that the voter cannot tell, since its anchor was lost or disowned.
	OwesMore, HasLostAnchor bool
}

// An Election is one round, pre-vote or vote, of a campaign.
type Election struct {
	Candidate Standing
	// Participants has the voters, the candidate included, and all other replicas that have not been removed. If the disks
	// of all voters have gone back, so has their list, and one of the others may have become a voter since.
	Participants []Participant
	Witnesses    []Witness
	// LogInDoubt says that something outside the log fears that the candidate's log lacks committed entries.
	LogInDoubt bool
}

// An Outcome is the state of an Election.
type Outcome uint8

const (
	// Open means that nobody has won.
	Open Outcome = iota
	// HeldByDoubt means that the candidate has the votes, and that only a doubt, a witness or an anchor keeps it from winning.
	HeldByDoubt
	// WonByTrusted is Raft's own victory: the candidate and a majority for it are trusted.
	WonByTrusted
	// WonByIntact means that neither the candidate nor a majority for it is Suspect, and that most witnesses agree. That
	// majority shares a replica with every earlier one, and the replica has forgotten nothing, so Raft's own proof holds.
	// The winner may replicate to that majority at once.
	WonByIntact
	// WonUnanimously means that every participant consents. Only the best surviving log wins that way, in a term above
	// every surviving term. The winner may replicate to its voters while they are suspect. Where replicas can be Intact,
	// its first commit must wait until all voters have all their barriers, so that each anchor has the new Holders.
	WonUnanimously
)

// Counts reports whether a vote counts toward WonByTrusted.
func Counts(candidate, voter Standing) bool { return candidate == Trusted && voter == Trusted }

// Decide says who may lead.
//
// Even the best log may lack committed entries. Its winner would write entries of a new term, and so make that log better
// than a newer disk that turns up later. So a doubt holds up an election that the trusted voters could not decide.
func Decide(e Election) Outcome {
	isUnanimous := !slices.ContainsFunc(e.Participants, func(p Participant) bool { return !p.Consents })
	hasMajority := func(least Standing) bool {
		counts := func(p Participant) bool { return p.Consents && p.Standing >= least }
		return e.Candidate >= least && isMajority(e.Participants, counts)
	}
	switch {
	case hasMajority(Trusted):
		return WonByTrusted
	case isUnanimous && !TooFewTrusted(e.Participants):
		return WonUnanimously
	case hasMajority(Intact) && !e.LogInDoubt && mostAgree(e.Witnesses):
		return WonByIntact
	case isUnanimous && !e.LogInDoubt && allAgree(e.Witnesses) && !MayHaveLostCommit(e.Participants):
		return WonUnanimously
	case isUnanimous || hasMajority(Intact):
		return HeldByDoubt
	}
	return Open
}

// MayHaveLostCommit reports whether an entry that an anchor names, and that the candidate lacks, may have been on most
// disks.
func MayHaveLostCommit(all []Participant) bool {
	owesMore := func(p Participant) bool { return p.IsVoter && p.OwesMore }
	return slices.ContainsFunc(all, owesMore) && isMajority(all, func(p Participant) bool { return p.OwesMore || p.HasLostAnchor })
}

// MayHaveBeenMajority reports whether some of the voters may have committed an entry that no other has. If their disks are
// unsound, not even a unanimous election is then sure to find that entry.
//
// Half of the voters may have been a majority of a shorter list, which only their disks had. One alone is not doubted, or
// else two replicas could not get over the loss of one disk.
func MayHaveBeenMajority(some, voters int) bool {
	return some == voters || (some > 1 && 2*some >= voters)
}

// TooFewTrusted reports whether the trusted voters are no majority.
func TooFewTrusted(all []Participant) bool {
	return !isMajority(all, func(p Participant) bool { return p.Standing == Trusted })
}

// isMajority reports whether something is true of most voters.
func isMajority(all []Participant, is func(Participant) bool) bool {
	lead := 0
	for _, p := range all {
		if p.IsVoter && is(p) {
			lead++
		} else if p.IsVoter {
			lead--
		}
	}
	return lead > 0
}

// MayHaveWon reports whether a candidate must be refused a term that the asked replica has reached. A candidate that has
// restarted may have won that very term and then forgotten, and the refusal makes it try a later one. That holds for an
// intact one too: the votes of the others can elect a replica before its own disk has the term.
func MayHaveWon(candidate Standing, term, reached uint64) bool {
	return candidate != Trusted && term <= reached
}
