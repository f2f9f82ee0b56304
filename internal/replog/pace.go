package replog

import (
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// Raft answers every response from a follower that is behind with more of the log, as fast as it can. From the
// disk, on the leader's loop, that stops the promises: a follower that wakes after seconds has hundreds of
// heartbeats to answer, and every one would be sent a message of old entries.
//
// catchUpBytes a second is some four times the design load, and leaves room on a shared disk.
const catchUpBytes = 110 << 20

type pacing struct {
	beatAt time.Time   // when a response to a heartbeat was last passed on
	held   *pb.Message // the newest acknowledgement, until the window that it frees has been filled
}

// A ration limits what the store hands out for each follower that is behind. Even from memory, a whole window at once
// would stand before the next receipt, on the leader's link and on a shared disk.
type ration struct {
	upTo    uint64 // the last entry that counts; 0 while there is no service to protect
	perTick int    // bytes
	// Raft does not say for whom it reads, so a follower is known by the next entry that it needs.
	spent map[uint64]int
}

func (r *ration) allows(next uint64) bool { return next > r.upTo || r.spent[next] <= r.perTick }

func (r *ration) charge(from uint64, entries []*pb.Entry) {
	if from > r.upTo {
		return
	}
	spent := r.spent[from]
	for _, entry := range entries {
		spent += len(entry.Data)
	}
	delete(r.spent, from)
	r.spent[from+uint64(len(entries))] = spent
}

func (r *ration) renew(elapsed time.Duration) {
	for next := range r.spent {
		if r.spent[next] -= r.perTick; r.spent[next] <= 0 {
			delete(r.spent, next)
		}
	}
	r.perTick = int(catchUpBytes * min(elapsed, 20*time.Millisecond) / time.Second) // or one stall would make the next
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
	if m.GetReject() || m.GetIndex() >= r.store.ration.upTo || r.nextFor(m.GetFrom()) > r.store.ration.upTo {
		p.held = nil
		return true
	}
	p.held = m
	return false
}

// feedLaggards gives each follower that is behind its ration, tick by tick, until its window is full.
func (r *Replica) feedLaggards(elapsed time.Duration) {
	r.store.ration.renew(elapsed)
	if r.now.Sub(r.appliedAt) >= r.Election/5 { // The quorum may be waiting for a follower that is behind.
		r.store.ration.upTo = 0
	}
	for i := range r.peers {
		for p := &r.peers[i].pacing; p.held != nil; {
			ack := p.held
			_ = r.raft.Step(ack)
			next := r.nextFor(ack.GetFrom())
			if !r.store.ration.allows(next) {
				break
			}
			// Raft acts on an acknowledgement only once, but answers every heartbeat's response with one more message.
			_ = r.raft.Step(&pb.Message{Type: pb.MsgHeartbeatResp.Enum(), From: ack.From, To: ack.To, Term: ack.Term})
			if r.nextFor(ack.GetFrom()) == next {
				p.held = nil
			}
		}
	}
}

func (r *Replica) nextFor(follower uint64) (next uint64) {
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if id == follower {
			next = p.Next
		}
	})
	return next
}
