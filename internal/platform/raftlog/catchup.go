package raftlog

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// Raft sees only the entries that are in memory. When a follower needs older ones, raft pauses its replication and asks
// for a snapshot to be sent. If the leader's disk still has those entries, the leader sends them instead: they are read
// beside the event loop, one message in each tick. Raft
// resumes by itself once the follower's acknowledgements reach the entries in memory.

// catchUpBytes is the size of one such message. With a tick of 5 ms that is 200 MB/s, or seven times the design load.
const catchUpBytes = 1 << 20

// A catchUp is the leader's state for one follower that gets old entries.
type catchUp struct {
	term    uint64
	next    uint64    // the first entry that has not been sent
	unacked []uint64  // the last index of each message that has no acknowledgement
	ackedAt time.Time // when that list last shrank, or was empty
	reading bool
}

// needsOldEntries takes raft's request to send a follower a snapshot. It reports false if only a checkpoint can help.
func (r *Replica) needsOldEntries(m *pb.Message) bool {
	p := r.peer(m.GetTo())
	matched := p.commit
	if r.store.holds(p.durable) {
		matched = max(matched, p.durable.Index)
	}
	if matched+1 < r.store.diskFirst || matched >= pointOf(m.Snapshot).Index {
		return false
	}
	p.catchUp = &catchUp{term: m.GetTerm(), next: matched + 1, ackedAt: r.now}
	return true
}

// sendOldEntries runs once in each tick.
func (r *Replica) sendOldEntries() {
	for i := range r.peers {
		p, id := &r.peers[i], uint64(i+1)
		c := p.catchUp
		if c == nil {
			continue
		}
		progress := r.progressOf(id)
		if !r.LeadsIn(c.term) || progress.State != tracker.StateSnapshot {
			p.catchUp = nil
			continue
		}
		for len(c.unacked) > 0 && c.unacked[0] <= progress.Match {
			c.unacked, c.ackedAt = c.unacked[1:], r.now
		}
		if len(c.unacked) == 0 { // The follower owes nothing, however slow the leader's disk is.
			c.ackedAt = r.now
		}
		if !c.reading { // A follower ignores a message that begins before what it has committed.
			c.next = max(c.next, progress.Match+1)
		}
		readable := min(r.applied.Index, r.durable())
		switch {
		case r.now.Sub(c.ackedAt) > r.catchUpTimeout():
			r.abandonCatchUp(id)
		case !c.reading && c.next <= readable && len(c.unacked) < inflightBytes/catchUpBytes:
			c.reading = true
			r.host.ReadEntries(c.next, readable, catchUpBytes, func(entries []*pb.Entry) { r.sendRead(id, c, entries) })
		}
	}
}

// catchUpTimeout is how long a follower may go without acknowledging old entries, before they count as lost.
func (r *Replica) catchUpTimeout() time.Duration { return 4 * r.ElectionTimeout }

// noteRejection ends a catch-up whose entries do not fit the follower's log. Raft ignores the rejection in that state.
func (r *Replica) noteRejection(m *pb.Message) {
	c := r.peer(m.GetFrom()).catchUp
	if c != nil && c.term == m.GetTerm() && slices.ContainsFunc(c.unacked, func(last uint64) bool { return m.GetIndex() < last }) {
		r.abandonCatchUp(m.GetFrom())
	}
}

// abandonCatchUp lets raft probe the follower again. If that is still behind, another catch-up starts.
func (r *Replica) abandonCatchUp(id uint64) {
	r.peer(id).catchUp = nil
	r.raft.ReportSnapshot(id, raft.SnapshotFailure)
}

func (r *Replica) sendRead(id uint64, c *catchUp, entries []*pb.Entry) {
	if r.peer(id).catchUp != c || !r.LeadsIn(c.term) {
		return
	}
	if len(entries) == 0 { // They have been pruned meanwhile.
		r.abandonCatchUp(id)
		return
	}
	previous := r.store.point(c.next - 1)
	c.reading = false
	c.next += uint64(len(entries))
	c.unacked = append(c.unacked, c.next-1)
	r.send(r.address(&pb.Message{
		Type: pb.MsgApp.Enum(), From: &r.id, To: &id, Term: &c.term,
		Index: &previous.Index, LogTerm: &previous.Term, Entries: entries, Commit: new(r.raft.BasicStatus().GetCommit()),
	}))
}

func (r *Replica) progressOf(follower uint64) (progress tracker.Progress) {
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if id == follower {
			progress = p
		}
	})
	return progress
}
