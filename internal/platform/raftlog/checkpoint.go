package raftlog

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
)

// checkpoints is the state of a replica's own checkpoints, and of fetching a peer's. One thing happens at a time.
type checkpoints struct {
	grown      int64 // the bytes applied since the last checkpoint was captured
	capturedAt time.Time
	captured   *captured // waits for its entries to be durable
	saving     bool

	fetching   bool
	fetches    int      // since this start
	source     string   // of the last fetch
	sourceTerm uint64   // of the invitation to that fetch
	fetched    *fetched // waits for raft to take it
	installed  uint64   // the index of the last checkpoint that was installed since this start
}

type captured struct {
	at   EntryID
	save checkpoint.Saver
}

type fetched struct {
	at      EntryID
	install func()
	since   time.Time
}

// busy reports whether the checkpoints on the disk are in use. They are also while a write that resets the log is pending,
// since that write adopts the fetched checkpoint and removes the replica's own.
func (r *Replica) busy() bool {
	resetting := slices.ContainsFunc(r.writes, func(w pendingWrite) bool { return w.resets })
	return r.captured != nil || r.saving || r.awaitsState() || resetting
}

// awaitsState reports whether the replica is about to replace its state with a peer's.
func (c *checkpoints) awaitsState() bool { return c.fetching || c.fetched != nil }

// tendCheckpoints starts whatever is due.
func (r *Replica) tendCheckpoints() {
	due := r.grown >= r.CheckpointBytes || r.grown > 0 && r.now.Sub(r.capturedAt) >= r.CheckpointEvery
	if due && !r.busy() {
		r.grown, r.capturedAt = 0, r.now
		if at, save := r.machine.Checkpoint(); save != nil {
			r.captured = &captured{at, save}
		}
	}
	// A machine applies entries as soon as any majority has them. Its checkpoint refers to this replica's own copies.
	if c := r.captured; c != nil && r.durable() >= c.at.Index {
		r.captured, r.saving = nil, true
		r.host.SaveCheckpoint(c.at, c.save)
	}
	if f := r.fetched; f != nil && (f.at.Index <= r.raft.BasicStatus().GetCommit() || r.now.Sub(f.since) > r.catchUpTimeout()) {
		r.discardFetched()
	}
}

// Saved tells the replica that its checkpoint is durable, and that the disk may have dropped the entries before logFirst.
func (r *Replica) Saved(logFirst uint64) {
	r.saving = false
	r.store.diskFirst = max(r.store.diskFirst, logFirst)
}

// needsCheckpoint reports whether a leader's MsgSnap names an entry that this replica cannot reach by its own log.
func (r *Replica) needsCheckpoint(m *pb.Message) bool {
	r.drain() // Raft may have replaced entries that the store still holds.
	s, at := r.raft.BasicStatus(), pointOf(m.Snapshot)
	return m.GetTerm() >= s.GetTerm() && at.Index > s.GetCommit() && !r.store.holds(at)
}

// answerInvitation handles such a MsgSnap. It carries no state, and is repeated until the replica has fetched some.
// The first starts the fetch. The first after the fetch is given to raft, with the point of the fetched checkpoint.
func (r *Replica) answerInvitation(m *pb.Message) {
	if !r.busy() {
		r.fetching = true
		r.fetches++
		r.source, r.sourceTerm = r.chooseSource(m), m.GetTerm()
		r.host.FetchCheckpoint(r.source)
		return
	}
	f := r.fetched
	if f == nil || f.at.Term > m.GetTerm() {
		return
	}
	// Another follower's disk may still hold a history that an override gave up. It cannot if it has an entry of this term.
	inLeadersHistory := f.at.Term == m.GetTerm() || r.source == r.Members[m.GetFrom()-1] && r.sourceTerm == m.GetTerm()
	if !inLeadersHistory {
		r.discardFetched()
		return
	}
	r.drain()
	before := r.applied
	m.Snapshot = r.store.snapshot(f.at)
	for _, m := range r.screen(m, false) {
		r.pass(m)
	}
	r.drain()
	if r.applied == before { // The log has come far enough by itself.
		r.discardFetched()
		return
	}
	r.Log.Info("installed a peer's checkpoint", "index", f.at.Index)
	f.install()
	r.fetched, r.installed, r.grown = nil, f.at.Index, 0
}

// chooseSource spares the leader if another follower is up to date. Every second attempt goes to the leader all the same.
func (r *Replica) chooseSource(invitation *pb.Message) string {
	for i, p := range r.peers {
		follows := p.fit && p.term == invitation.GetTerm() && uint64(i+1) != invitation.GetFrom()
		if follows && r.fetches%2 == 1 {
			return r.Members[i]
		}
	}
	return r.Members[invitation.GetFrom()-1]
}

// Fetched tells the replica that a peer's checkpoint is durable beside its own, or, with a nil install, that the
// transfer failed.
func (r *Replica) Fetched(now time.Time, at EntryID, install func()) {
	r.now, r.fetching = now, false
	if install != nil {
		r.fetched = &fetched{at, install, now}
	}
}

func (r *Replica) discardFetched() {
	r.fetched = nil
	r.host.DiscardFetched()
}
