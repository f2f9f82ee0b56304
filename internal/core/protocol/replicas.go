package protocol

import "slices"

// A ReplicaList names the replicas of a log. An entry of that log sets it; see package raftlog. A name identifies its
// replica for good, and is never given to another. Nobody may change a list once it is shared.
type ReplicaList struct {
	// Since is the entry that set the list. It is zero for the list with which a log began.
	Since Basis `pb:"1" json:"-"`
	// Voters count toward a majority, and may lead.
	Voters []string `pb:"2" json:"voters"`
	// Learners receive the log, and count for nothing.
	Learners []string `pb:"3" json:"learners,omitempty"`
	// Removed are the last replicas that have left.
	Removed []string `pb:"4" json:"-"`
	// Leaving is the last of those, if this very list removes it. The removal may then never be committed.
	Leaving string `pb:"5" json:"-"`
}

// HasRemoved reports whether the list proves that the removal of the named replica has been committed.
func (l *ReplicaList) HasRemoved(name string) bool {
	return name != l.Leaving && slices.Contains(l.Removed, name)
}

// Has reports whether the named replica is a voter or a learner.
func (l *ReplicaList) Has(name string) bool {
	return l.Votes(name) || slices.Contains(l.Learners, name)
}

// Votes reports whether the named replica is a voter.
func (l *ReplicaList) Votes(name string) bool { return slices.Contains(l.Voters, name) }

// Majority returns how many voters form a quorum.
func (l *ReplicaList) Majority() int { return len(l.Voters)/2 + 1 }

// IsMajority reports whether a majority of the voters meets a condition.
func (l *ReplicaList) IsMajority(meets func(name string) bool) bool {
	count := 0
	for _, name := range l.Voters {
		if meets(name) {
			count++
		}
	}
	return count >= l.Majority()
}
