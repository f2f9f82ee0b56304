package raftlog

import (
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// This file has what a state machine needs whose leader leaves work to its followers.

// maxUnwrittenEntries is how many committed entries a prompt follower's disk may lack. At twice as many, raft may stop
// sending it entries.
const maxUnwrittenEntries = inflightBytes / messageBytes / 2

// PromptFollowers returns the followers that this leader hears, and that keep up with its log.
func (r *Replica) PromptFollowers() (names []string) {
	for i, name := range r.Members {
		p := &r.peers[i]
		if name != r.Self && p.canLead && p.silence < r.ElectionTimeout && p.durable.Index+maxUnwrittenEntries >= r.applied.Index {
			names = append(names, name)
		}
	}
	return names
}

// Patience returns how long a leader waits for work that it has left to a follower, on a calm network.
func (r *Replica) Patience() time.Duration {
	return r.heartbeatInterval() + min(2*r.roundTrip, r.ElectionTimeout/4)
}

// holds reports whether the log has that very entry.
func (r *Replica) holds(at EntryID) bool {
	r.processReady() // Raft may have entries that the store has not received yet.
	return r.store.holds(at)
}

// Proposal returns what was proposed as an entry, or nil unless the replica has that entry in memory.
func (r *Replica) Proposal(at EntryID) []byte {
	if !r.holds(at) || at.Index < r.store.first || !isProposal(r.store.entries[at.Index-r.store.first]) {
		return nil
	}
	return ProposalOf(r.store.entries[at.Index-r.store.first].Data)
}

// ownHeartbeat is the context of a heartbeat that a follower has made itself, and whose response is not sent.
var ownHeartbeat = []byte{1}

// LearnCommit tells a follower that an entry is committed, if the state machine hears so before raft does. It reports
// false if the log does not have the entry yet. This is departure 15 in doc.go.
func (r *Replica) LearnCommit(at EntryID) bool {
	if !r.holds(at) {
		return false
	}
	if s := r.raft.BasicStatus(); s.RaftState == raft.StateFollower && s.Lead != raft.None && s.GetCommit() < at.Index {
		r.stepRaft(&pb.Message{
			Type: pb.MsgHeartbeat.Enum(), From: &s.Lead, To: &r.id, Term: new(s.GetTerm()), Commit: &at.Index, Context: ownHeartbeat,
		})
	}
	return true
}
