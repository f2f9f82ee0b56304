package replog

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// A restart can find over a minute of log behind its checkpoint, and applies it at only some four times the rate at
// which it grows. So a long replay races a transfer of another follower's state. The log itself stays as it is, and
// with it all that this replica has acknowledged. The leader is never asked, since receipts would wait for that.

// longReplay estimates the bytes that are left from those that have been applied.
func (r *Replica) longReplay() bool {
	if r.triedSkip || r.CaughtUp() || r.applied.Index <= r.store.checkpoint.Index {
		return false
	}
	done, left := r.applied.Index-r.store.checkpoint.Index, r.raft.BasicStatus().GetCommit()-r.applied.Index
	return int64(left)*r.grown/int64(done) > r.CheckpointBytes*3/8
}

// tryShortcut waits for trust, because this log then reaches as far as the peer's state will.
func (r *Replica) tryShortcut() {
	leader := r.raft.BasicStatus().Lead
	for i, p := range r.peers {
		if r.trusted && p.fit && leader != raft.None && leader != r.id && leader != uint64(i+1) {
			r.busy, r.triedSkip = true, true
			r.host.FetchCheckpoint(r.Members[i], r.applied.Index)
			return
		}
	}
}

// skipTo takes a peer's state in place of the committed entries that lead to it.
func (r *Replica) skipTo(at Point, install func()) {
	s := r.raft.BasicStatus()
	if term, err := r.store.Term(at.Index); err != nil || term != at.Term || at.Index > s.GetCommit() {
		r.borrowed = true
		r.checkpointIfDue()
		return
	}
	// A replica that leads, or may have, must see each of its own entries.
	if at.Index <= r.applied.Index || r.CaughtUp() || s.RaftState == raft.StateLeader {
		return
	}
	r.Log.Info("skipped to a peer's state", "from", r.applied.Index, "index", at.Index)
	r.applied, r.grown = at, 0
	install()
	_ = r.raft.Step(&pb.Message{Type: pb.MsgStorageApplyResp.Enum(), From: new(raft.LocalApplyThread), Entries: []*pb.Entry{{Index: &at.Index}}})
	r.drain()
}
