package raftlog

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// Under heavy load a leader sends its entries to only one follower, which relays them to the next, and so on along a
// route (route.go). Raft knows nothing of that. It makes the same appends, and gets the same acknowledgements, straight
// from each follower. To raft, a relay is a network that may delay, lose or reorder appends, and so is safe.
//
// A relay takes the entries from its own log, before its fsync. They are the leader's if the last has the same index and
// term, by Raft's log matching property.

// sendByRelay sends an append along the route, and reports false if it must go straight to its follower. encoded is m
// without its entries.
func (r *Replica) sendByRelay(m addressed, encoded []byte, entries []protocol.Entry) bool {
	order := &protocol.RelayedAppend{
		Leader: r.Self, LogID: r.LogID, Incarnation: r.incarnation, ToIncarnation: m.toIncarnation, Message: encoded,
		After: m.GetIndex(), LastIndex: m.GetIndex() + uint64(len(entries)),
	}
	via := r.chooseRelays(m.GetTo(), order.LastIndex)
	if len(via) == 0 {
		return false
	}
	if len(entries) > 0 {
		order.LastTerm = entries[len(entries)-1].Term
	}
	for _, id := range via {
		order.Onward = append(order.Onward, r.Members[id-1])
	}
	order.Onward = append(order.Onward, r.Members[m.GetTo()-1])
	r.passOn(*order)
	return true
}

// passOn sends an append to the next replica on its way.
func (r *Replica) passOn(m protocol.RelayedAppend) {
	next := m.Onward[0]
	m.Onward = m.Onward[1:]
	if slices.Contains(r.Members, next) {
		r.host.Send(next, &m)
	}
}

// receiveRelayed handles an append that is for this replica, or on its way to another.
func (r *Replica) receiveRelayed(m protocol.RelayedAppend) {
	switch {
	case m.LogID != r.LogID:
	case len(m.Onward) == 0:
		r.stepRelayed(&m)
	case len(m.Onward) > 1 || m.After >= m.LastIndex:
		r.passOn(m)
	case r.holds(EntryID{Index: m.LastIndex, Term: m.LastTerm}) && m.After+1 >= r.store.first:
		m.Entries = entriesToSend(r.store.entries[m.After+1-r.store.first : m.LastIndex+1-r.store.first])
		r.passOn(m)
	}
}

// stepRelayed gives raft an append of the leader that it follows. The append is no sign that this leader still lives,
// so it neither restarts the election timer, nor makes raft follow a leader that it has forgotten.
func (r *Replica) stepRelayed(relayed *protocol.RelayedAppend) {
	leader := r.raft.BasicStatus().Lead
	isOfLeader := r.follows(relayed.Leader) && r.peer(leader).incarnation == relayed.Incarnation
	if !isOfLeader || r.Backlogged() {
		return
	}
	m := r.decode(leader, &protocol.Raft{ToIncarnation: relayed.ToIncarnation, Message: relayed.Message, Entries: relayed.Entries})
	if m.GetType() != pb.MsgApp {
		return
	}
	for _, m := range r.filterMessage(m, r.peer(leader).suspect) {
		r.stepRaft(m)
	}
}

// follows reports whether this replica takes another, with the given name, for its leader.
func (r *Replica) follows(name string) bool {
	return name != "" && name != r.Self && name == r.Leader()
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
