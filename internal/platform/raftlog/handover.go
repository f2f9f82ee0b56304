package raftlog

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/keelhaul/keelhaul/internal/platform/raftlog/leadership"
)

// HandOverPatience is the extra time that an operator gives the successor's disk: a write in progress, and one more.
// Requests wait for that and two election timeouts more, which must stay below the 3 s of a failover.
const HandOverPatience = 2300 * time.Millisecond

// HandOver starts to transfer leadership to the named replica or, if the name is empty, to the ready replica with the
// longest log. It is given up unless the successor has written the whole log within two election timeouts and extraTime.
// Nothing is proposed meanwhile.
func (r *Replica) HandOver(to string, extraTime time.Duration) error {
	if r.raft.BasicStatus().RaftState != raft.StateLeader {
		return errors.New("this replica does not lead")
	}
	if to != "" && !slices.Contains(r.list.Voters, to) {
		return fmt.Errorf("there is no replica %q; use one of %v", to, r.list.Voters)
	}
	var best, match uint64
	for i, name := range r.Members {
		id := uint64(i + 1)
		progress := r.progressOf(id)
		isReady := r.couldSucceed(id) && progress.State == tracker.StateReplicate
		if isReady && (to == "" || to == name) && progress.Match > match {
			best, match = id, progress.Match
		}
	}
	if best == raft.None {
		return errors.New("no such replica is ready to lead; wait until its /readyz answers 200")
	}
	r.startHandOver(best, extraTime)
	return nil
}

// makeWay carries out the judge's ruling, if there is one.
func (r *Replica) makeWay(ruling *leadership.Ruling) {
	if ruling == nil {
		return
	}
	details := append([]any{"to", r.Members[ruling.Successor-1]}, ruling.Evidence...)
	if ruling.IsByOrder {
		r.Log.Info("handing over to the zone that should lead", details...)
	} else {
		r.Log.Warn("handing over: another replica would deliver more; check this machine", details...)
	}
	if ruling.StepsDown {
		r.stepDown()
	} else {
		r.startHandOver(ruling.Successor, 0)
	}
}

// couldSucceed reports whether a peer could take over from this leader at once.
func (r *Replica) couldSucceed(id uint64) bool {
	p := r.peer(id)
	isReady := id != r.id && r.isVoter(id) && p.canLead && !r.isLost(p.Silence)
	return isReady && r.progressOf(id).Match+maxLagEntries >= r.store.Last()
}

// startHandOver makes raft transfer the leadership. To repeat it for the same successor does not prolong it.
func (r *Replica) startHandOver(to uint64, extraTime time.Duration) {
	if r.raft.BasicStatus().LeadTransferee != to || extraTime > 0 {
		r.handOverEnds = r.clock() + r.handOverTime() + extraTime
		r.raft.TransferLeader(to)
	}
}

// HandsOver reports whether this replica has begun a hand-over, and the time for that is not up. It may have ended.
func (r *Replica) HandsOver() bool { return r.clock() < r.handOverEnds }

// IsOutbid reports whether this leader is clearly slower than a peer, and will make way if that goes on.
func (r *Replica) IsOutbid() bool { return r.judge.IsOutbid() }

// handOverTime returns how long a hand-over may take.
func (r *Replica) handOverTime() time.Duration { return 2 * (r.ElectionTimeout + r.Timing().RoundTrip) }

// PrepareToStop prepares a replica for a graceful shutdown, and is meant to be called until it returns true. A leader
// tries to hand over in each call. PrepareToStop returns true once the replica can stop without costing the others an
// election timeout, or if no other replica can take over.
func (r *Replica) PrepareToStop() bool {
	r.stopping = true
	r.handOverEnds = min(r.handOverEnds, r.clock()+r.handOverTime()) // Another successor may be ready.
	s := r.raft.BasicStatus()
	if s.RaftState == raft.StateLeader {
		if s.LeadTransferee != raft.None {
			return false
		}
		noSuccessor := r.HandOver("", 0) != nil
		return noSuccessor
	}
	// A replica that has just handed over stays until it knows the new leader, because the successor may need its vote.
	// It waits for at most one election timeout. Any other follower may stop at once.
	return s.Lead != raft.None || r.timer.LastLeader() != r.Self || r.timer.Silence() > r.ElectionTimeout
}
