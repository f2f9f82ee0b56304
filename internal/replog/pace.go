package replog

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Raft answers every response from a follower that is behind with more of the log, as fast as it can. From the
// disk, on the leader's loop, that stops the promises: a follower that wakes after seconds has hundreds of
// heartbeats to answer, and every one would be sent a message of old entries.
//
// catchUpBytes a second is some four times the design load, and leaves room on a shared disk.
const catchUpBytes = 110 << 20

type pacing struct {
	beatAt    time.Time     // when a response to a heartbeat was last passed on
	held      []*pb.Message // acknowledgements that have to wait; bounded by the messages in flight
	allowance int           // bytes; below zero while a debt is paid off
}

// pace reports whether raft may see a follower's response now.
func (r *Replica) pace(m *pb.Message) bool {
	p := &r.peer(m.GetFrom()).pacing
	if m.GetFrom() == r.id || m.GetTerm() != r.Term() {
		return true
	}
	if m.GetType() == pb.MsgHeartbeatResp {
		if r.now.Sub(p.beatAt) < r.Election/beatsPerElection/2 {
			return false
		}
		p.beatAt = r.now
		return true
	}
	// If nothing is being applied, there is no service to protect, and the quorum may be waiting for this follower.
	busy := r.now.Sub(r.appliedAt) < r.Election/5
	if !busy || m.GetReject() || m.GetIndex() >= r.store.cachedFrom {
		p.held = nil
		return true
	}
	p.held = append(p.held, m)
	return false
}

// releaseHeld passes on acknowledgements as the allowance permits. Each makes raft send more entries, and what the
// store reads for those is charged. They go one by one, since the newest alone would refill the whole window at once.
func (r *Replica) releaseHeld(elapsed time.Duration) {
	for i := range r.peers {
		p := &r.peers[i].pacing
		p.allowance = min(0, p.allowance) + int(catchUpBytes*elapsed/time.Second)
		for ; len(p.held) > 0 && p.allowance >= 0; p.held = p.held[1:] {
			before := r.store.bytesRead
			_ = r.raft.Step(p.held[0])
			p.allowance -= r.store.bytesRead - before
		}
	}
}
