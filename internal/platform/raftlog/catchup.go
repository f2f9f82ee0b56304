package raftlog

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/keelhaul/keelhaul/internal/platform/raftlog/storage"
)

// Raft sees only the entries that are in memory. When a follower needs older entries, raft pauses replication to that
// follower and asks for a snapshot to be sent. If the leader's disk still has the entries, the leader sends them
// instead. They are read off the event loop, and sent in one message for each tick. That spares the clients, so
// there is no such pace while nothing can be committed without the follower. Raft resumes replication by itself once the
// follower's acknowledgements reach the entries in memory.
//
// On a link that carries less than that pace, old entries would crowd the new ones out. So while the leader's messages queue,
// a follower gets little more than the log grows by.

const (
	// catchUpBytes is the least size of one message of old entries. With a tick of 5 ms it gives 200 MB/s, which is seven
	// times the log's growth at 40,000 requests a second.
	catchUpBytes = 1 << 20
	// maxCatchUpBytes is the most. Between the two, a message is half as large again as the log's growth since the last.
	maxCatchUpBytes = inflightBytes / 8
	// fullLinkQueueing is the Timing.Queueing from which the leader's link counts as full.
	fullLinkQueueing = 10 * time.Millisecond
	// fullLinkInterval is the longest time between two messages on such a link. It gives 10 MB/s.
	fullLinkInterval = 100 * time.Millisecond
)

// A catchUp is the leader's state for one follower that is being sent entries from the disk.
type catchUp struct {
	term    uint64    // term is the leader's term when the catch-up began.
	next    uint64    // next is the first entry that has not been sent.
	unacked []uint64  // unacked holds the last index of each message that is not yet acknowledged.
	match   uint64    // match is the last entry that the follower has acknowledged.
	ackedAt time.Time // ackedAt is when match last grew, or unacked was last empty.
	readAt  time.Time // readAt is when the last read began.
	grown   int       // grown is the size of the entries that have been applied since the last read began.
	reading bool      // reading is set while the host reads the entries from next on.
}

// tryStartCatchUp handles raft's request to send a follower a snapshot, by starting to send entries from the disk. It
// returns false if it starts no catch-up, and the follower must be sent the MsgSnap.
func (r *Replica) tryStartCatchUp(m *pb.Message) bool {
	p := r.peer(m.GetTo())
	matched := p.commit
	if r.store.Holds(p.durable) {
		matched = max(matched, p.durable.Index)
	}
	if matched+1 < r.store.DiskFirst || matched >= storage.SnapshotID(m.Snapshot).Index {
		return false
	}
	p.catchUp = &catchUp{term: m.GetTerm(), next: matched + 1, ackedAt: r.now}
	// On a slow link, copies of what is under way would hold up the next entries until those counted as lost, again and again.
	// But what was sent to a follower that acknowledges nothing is probably lost.
	if c := p.catchUp; p.pace.rate > 0 && p.sent.Term == c.term && p.sent.Index > matched {
		c.next, c.unacked = p.sent.Index+1, []uint64{p.sent.Index}
	}
	return true
}

// sendOldEntries advances each catch-up by at most one read. It runs once in each tick.
func (r *Replica) sendOldEntries() {
	for i := range r.peers {
		p := &r.peers[i]
		id := uint64(i + 1)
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
			c.unacked = c.unacked[1:]
		}
		// The timeout does not run while no acknowledgement is due, however slow the leader's disk is.
		if len(c.unacked) == 0 || progress.Match > c.match {
			c.ackedAt, c.match = r.now, progress.Match
		}
		// A follower ignores a message that begins before its commit index, so skip what the follower has.
		if !c.reading {
			c.next = max(c.next, progress.Match+1)
		}
		if r.now.Sub(c.ackedAt) > r.catchUpTimeout() {
			r.abandonCatchUp(id)
		} else {
			r.readOldEntries(id, c)
		}
	}
}

// readOldEntries begins a catch-up's next read, unless one is under way, or the follower has enough to acknowledge.
func (r *Replica) readOldEntries(id uint64, c *catchUp) {
	readable := min(r.applied.Index, r.durableIndex())
	bytes := min(max(c.grown*3/2, catchUpBytes), maxCatchUpBytes)
	if !c.reading && c.next <= readable && len(c.unacked) < inflightBytes/bytes && !r.yieldsToNewEntries(c) {
		c.reading, c.grown, c.readAt = true, 0, r.now
		r.host.ReadEntries(c.next, readable, bytes, func(entries []*pb.Entry) { r.sendReadEntries(id, c, entries) })
	}
}

// yieldsToNewEntries reports whether a catch-up's next message must wait, because the leader's link is full.
func (r *Replica) yieldsToNewEntries(c *catchUp) bool {
	isEarly := c.grown*3/2 < catchUpBytes && r.now.Sub(c.readAt) < fullLinkInterval
	return isEarly && r.Timing().Queueing >= fullLinkQueueing && !r.awaitsCatchUp()
}

// awaitsCatchUp reports whether the voters that keep up with this leader are no majority.
func (r *Replica) awaitsCatchUp() bool {
	current := 0
	for _, id := range r.store.Members.Voters {
		match := r.progressOf(id).Match
		keepsUp := match+1 >= r.store.First() && r.peer(id).Silence < r.ElectionTimeout
		current += countIf(id == r.id || match == r.store.Last() || keepsUp)
	}
	return current < r.list.Majority()
}

// noteGrowth is given the size of each entry that is applied.
func (r *Replica) noteGrowth(bytes int) {
	r.bytesSinceCapture += int64(bytes)
	r.growth.add(r.applied.Index, bytes)
	for i := range r.peers {
		if c := r.peers[i].catchUp; c != nil {
			c.grown += bytes
		}
	}
}

// someFollowerCatchesUp reports whether a follower is fetching a checkpoint or old entries. A checkpoint is seconds old
// when it has been installed. If the entries that follow it were gone by then, the follower would fetch one after
// another for ever.
func (r *Replica) someFollowerCatchesUp() (some bool) {
	leads := r.raft.BasicStatus().RaftState == raft.StateLeader
	for i := range r.peers {
		p := &r.peers[i]
		p.needsOld = p.needsOld && leads && !r.isLost(p.Silence) && r.progressOf(uint64(i+1)).Match+1 < r.store.First()
		some = some || p.needsOld
	}
	return some
}

// catchUpTimeout returns how long a follower may go without acknowledging old entries before they count as lost.
func (r *Replica) catchUpTimeout() time.Duration { return r.links.LostAfter() }

// noteRejection ends a catch-up whose entries the follower has rejected. Raft itself ignores a rejection while it waits
// for a snapshot to be delivered.
func (r *Replica) noteRejection(m *pb.Message) {
	c := r.peer(m.GetFrom()).catchUp
	if c == nil || c.term != m.GetTerm() {
		return
	}
	if slices.ContainsFunc(c.unacked, func(last uint64) bool { return m.GetIndex() < last }) {
		r.abandonCatchUp(m.GetFrom())
	}
}

// abandonCatchUp lets raft probe the follower again. If the follower is still behind, another catch-up starts.
func (r *Replica) abandonCatchUp(id uint64) {
	r.peer(id).catchUp, r.peer(id).sent = nil, EntryID{}
	r.raft.ReportSnapshot(id, raft.SnapshotFailure)
}

// sendReadEntries sends a follower the entries that the host has read, unless the catch-up c has ended meanwhile.
func (r *Replica) sendReadEntries(id uint64, c *catchUp, entries []*pb.Entry) {
	if r.peer(id).catchUp != c || !r.LeadsIn(c.term) {
		return
	}
	if len(entries) == 0 {
		// The entry has been pruned meanwhile, or cannot be read. A follower that needs it must fetch a checkpoint.
		r.store.DiskFirst = max(r.store.DiskFirst, c.next+1)
		r.abandonCatchUp(id)
		return
	}
	previous := r.store.EntryID(c.next - 1)
	c.reading = false
	c.next += uint64(len(entries))
	c.unacked = append(c.unacked, c.next-1)
	r.send(r.address(&pb.Message{
		Type: pb.MsgApp.Enum(), From: &r.id, To: &id, Term: &c.term,
		Index: &previous.Index, LogTerm: &previous.Term, Entries: entries,
		Commit: new(r.raft.BasicStatus().GetCommit()),
	}))
	if r.awaitsCatchUp() {
		r.readOldEntries(id, c)
	}
}

// progressOf returns raft's record of how much of the log a follower has.
func (r *Replica) progressOf(follower uint64) (progress tracker.Progress) {
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if id == follower {
			progress = p
		}
	})
	return progress
}
