package raftlog

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/platform/raftlog/storage"
)

// A firstCommit holds up the first commit of a leader that has won unanimously, until every voter has the barriers of all
// that were not trusted. Only then does each anchor have the new holders. A voter that lacked them could later elect with a
// machine that has been replaced.
type firstCommit struct {
	term uint64
	// first is the term's first entry, and last is the last of those barriers so far.
	first, last uint64
	// unproposed has the voters whose barrier is not in the log yet.
	unproposed []uint64
	// held has each voter's latest acknowledgement from first on, which raft has not seen.
	held map[uint64]*pb.Message
}

// awaitAllVoters begins the firstCommit of a term that this replica is about to win.
func (r *Replica) awaitAllVoters(term uint64) {
	first := r.store.Last() + 1
	r.firstCommit = &firstCommit{term, first, first, slices.Clone(r.store.Members.Voters), map[uint64]*pb.Message{}}
}

// awaitsAllVoters reports whether this replica leads, and its firstCommit is outstanding.
func (r *Replica) awaitsAllVoters() bool {
	return r.firstCommit != nil && r.LeadsIn(r.firstCommit.term)
}

// noteAwaitedBarriers is given the entries that are being appended.
func (r *Replica) noteAwaitedBarriers(entries []*pb.Entry) {
	if !r.awaitsAllVoters() {
		return
	}
	c := r.firstCommit
	for _, entry := range entries {
		incarnation, isBarrier := storage.DecodeBarrier(entry)
		if i := slices.IndexFunc(c.unproposed, func(id uint64) bool { return r.peer(id).incarnation == incarnation }); isBarrier && i >= 0 {
			c.unproposed, c.last = slices.Delete(c.unproposed, i, i+1), entry.GetIndex()
		}
	}
}

// holdAcknowledgement returns what raft may see of an acknowledgement while the firstCommit is outstanding. That is the
// part before the term's first entry, or all that were held back once every voter has come far enough.
func (r *Replica) holdAcknowledgement(m *pb.Message) []*pb.Message {
	c, from := r.firstCommit, m.GetFrom()
	if m.GetReject() || m.GetTerm() != c.term || m.GetIndex() < c.first || !r.isVoter(from) {
		return []*pb.Message{m}
	}
	if m.GetIndex() > c.held[from].GetIndex() {
		c.held[from] = m
	}
	var all []*pb.Message
	for _, id := range r.store.Members.Voters {
		lacksBarrier := r.peer(id).suspect && slices.Contains(c.unproposed, id)
		if lacksBarrier || c.held[id].GetIndex() < c.last {
			return []*pb.Message{{Type: m.Type, From: m.From, To: m.To, Term: m.Term, Index: new(c.first - 1)}}
		}
		all = append(all, c.held[id])
	}
	r.firstCommit = nil
	return all
}

// missesFirstCommit reports whether a voter that the firstCommit waits for has been lost, or has restarted.
func (r *Replica) missesFirstCommit() bool {
	isGone := func(id uint64) bool { return !r.isHeard(id) || r.peer(id).mayReplicateIn != r.firstCommit.term }
	return r.awaitsAllVoters() && slices.ContainsFunc(r.store.Members.Voters, isGone)
}
