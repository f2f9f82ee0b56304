package raftlog

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// holds reports whether the log has that very entry.
func (r *Replica) holds(at EntryID) bool {
	r.processReady() // Raft may have entries that the store has not received yet.
	return r.store.Holds(at)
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
