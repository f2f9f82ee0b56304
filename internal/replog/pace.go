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
	beatAt time.Time     // when a response to a heartbeat was last passed on
	held   []*pb.Message // acknowledgements that have to wait; bounded by the messages in flight
}

// A ration limits what the store hands out for followers that are behind. Even from memory, a whole window at once
// would stand before the next receipt, on the leader's link and on a shared disk.
type ration struct {
	upTo uint64 // the last entry that counts; 0 while there is no service to protect
	left int    // bytes; below zero while a debt is paid off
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
	if m.GetReject() || m.GetIndex() >= min(r.store.ration.upTo, r.store.cachedFrom) {
		p.held = nil
		return true
	}
	p.held = append(p.held, m)
	return false
}

// renewRation also passes on held acknowledgements while the ration lasts. Each makes raft send more entries, so
// a few are kept for later ticks, when nothing else might prompt it.
func (r *Replica) renewRation(elapsed time.Duration) {
	ration := &r.store.ration
	ration.left = min(0, ration.left) + int(catchUpBytes*elapsed/time.Second)
	if r.now.Sub(r.appliedAt) >= r.Election/5 { // The quorum may be waiting for a follower that is behind.
		ration.upTo = 0
	}
	for i := range r.peers {
		for p := &r.peers[i].pacing; len(p.held) > 0 && ration.left >= 0; p.held = p.held[1:] {
			_ = r.raft.Step(p.held[0])
		}
	}
}
