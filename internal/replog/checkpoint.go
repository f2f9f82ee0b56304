package replog

import (
	"io"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// entryOverhead makes a log of tiny entries reach a checkpoint too.
const entryOverhead = 64

type checkpoints struct {
	busy       bool     // saving or fetching; one at a time, so that an older file never replaces a newer one
	grown, due int64    // bytes applied since the last checkpoint, and at which the next is taken
	size       int64    // of the last one that was saved
	written    *counter // the host's to change, until it calls Saved
	keepFrom   uint64
	pruneTo    uint64
	offered    uint64      // the index of the last one that a peer was given
	invitation *pb.Message // the MsgSnap that the fetch under way answers
	triedSkip  bool        // since this start; see shortcut.go
	// The stored checkpoint is a peer's that raft did not take. After an override it may be of a history that was
	// given up, so this replica saves its own at once, and must not lead until then.
	borrowed bool
}

// planCheckpoint draws the next interval, so that replicas do not all write theirs at once. A restart has to apply
// the log since the checkpoint, so checkpoints come as often as they can without costing more than half as many
// bytes as the log.
func (r *Replica) planCheckpoint() {
	longest := min(max(2*r.size, r.CheckpointBytes/4), r.CheckpointBytes)
	r.due = longest - r.random.Int64N(longest/4+1)
}

// The last part of the log before a checkpoint is kept, for followers that are a little behind or that have just
// fetched the checkpoint before.
func (r *Replica) countTowardCheckpoint(entry *pb.Entry) {
	if r.grown <= max(0, r.due-r.CheckpointBytes/4) {
		r.keepFrom = entry.GetIndex() - 1
	}
	r.grown += int64(len(entry.Data)) + entryOverhead
}

// Replicas take turns, as far as waiting half an interval allows, so that a majority always has a quiet disk.
func (r *Replica) checkpointIfDue() {
	if !r.busy && !r.borrowed && r.longReplay() {
		if r.tryShortcut(); !r.trusted { // A checkpoint under way would stand in the shortcut's way.
			return
		}
	}
	due := r.due
	if slices.ContainsFunc(r.peers, func(p peer) bool { return p.saving }) {
		due += r.due / 2
	}
	if (r.grown >= due || r.borrowed) && !r.busy {
		r.busy, r.pruneTo, r.grown, r.written = true, r.keepFrom, 0, new(counter)
		write, written := r.machine.Checkpoint(), r.written
		r.host.SaveCheckpoint(r.applied, func(w io.Writer) error { return write(io.MultiWriter(w, written)) })
	}
}

type counter struct{ bytes int64 }

func (c *counter) Write(p []byte) (int, error) {
	c.bytes += int64(len(p))
	return len(p), nil
}

// Saved tells the replica that its checkpoint is durable.
func (r *Replica) Saved(at Point) {
	r.busy, r.borrowed, r.size = false, false, r.written.bytes
	r.planCheckpoint()
	r.store.compact(at, r.pruneTo)
	r.write(Write{Prune: r.store.base.Index}, nil)
}

// Offer captures the state for a peer that fetches a checkpoint. The stored one can be a minute old, and the log since
// then would take the peer longer than the checkpoint itself. The caller must call write, as Machine.Checkpoint says.
func (r *Replica) Offer() (at Point, write func(io.Writer) error) {
	r.offered = r.applied.Index
	return r.applied, r.machine.Checkpoint()
}

// replaying reports whether this leader is applying a long backlog, as after a restart, so that an Offer would be old.
// A replica that it hands over to will have a fresh one. It is false once the replay has stalled, because a commit may
// be waiting for the very peer that needs the offer.
func (r *Replica) replaying() bool {
	return r.Pending() > fitBacklog && (r.now.Sub(r.appliedAt) < r.Election || r.now.Sub(r.electedAt) < r.Election)
}

// fetchCheckpoint answers the leader's word that this replica is behind the start of its log. It reports false if
// raft can deal with the message as it is.
func (r *Replica) fetchCheckpoint(m *pb.Message) bool {
	if s := r.raft.BasicStatus(); m.GetTerm() < s.GetTerm() || m.GetSnapshot().GetMetadata().GetIndex() <= s.GetCommit() {
		return false
	}
	if !r.busy {
		r.busy, r.invitation = true, m
		r.host.FetchCheckpoint(r.Members[m.GetFrom()-1], r.applied.Index)
	}
	return true
}

// Fetched tells the replica that a peer's checkpoint is durable on its own disk, or, with a nil install, that the
// transfer failed.
func (r *Replica) Fetched(at Point, install func()) {
	m := r.invitation
	if r.busy, r.invitation = false, nil; install == nil {
		return
	}
	r.drain()
	if m == nil {
		r.skipTo(at, install)
		return
	}
	before := r.applied
	_ = r.raft.Step(&pb.Message{Type: m.Type, From: m.From, To: m.To, Term: m.Term, Snapshot: r.store.snapshot(at)})
	r.drain()
	if r.borrowed = r.applied == before; r.borrowed {
		r.checkpointIfDue()
		return
	}
	r.Log.Info("installed a peer's checkpoint", "index", at.Index)
	install()
	r.grown = 0
}
