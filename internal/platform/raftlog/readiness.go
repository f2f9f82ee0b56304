package raftlog

import "time"

const (
	// slowDiskThreshold is the age of an unfinished write at which a replica could not serve as leader.
	slowDiskThreshold = time.Second
	// maxLagEntries is the most entries by which a replica may lag and still be able to serve at once as leader.
	maxLagEntries = 256
	// longSilence is the least silence of a peer that the operator is told of.
	longSilence = 2 * time.Second
)

// diskDelay returns for how long the oldest pending write has waited.
func (r *Replica) diskDelay() time.Duration {
	if len(r.writes) == 0 {
		return 0
	}
	return max(r.now.Sub(r.writes[0].since), 0)
}

// behind reports whether the replica's disk or state machine lags too far for the replica to serve as leader.
func (r *Replica) behind() bool {
	hasBacklog := r.raft.BasicStatus().GetCommit() > r.applied.Index+maxLagEntries
	return r.diskDelay() > slowDiskThreshold || r.awaitsPeerState() || hasBacklog
}

// Current reports whether the replica has caught up, and is keeping up with a leader. CaughtUp compares the stages.
// While a replica is not current, the loss of another replica stops service until this one has received the rest of the
// log.
func (r *Replica) Current() bool {
	nearLeader := r.leaderCommit <= r.applied.Index+maxLagEntries
	inTouch := !r.isLost(r.timer.Silence()) && !r.unheard
	keepsUp := nearLeader && inTouch
	return r.CaughtUp() && !r.behind() && keepsUp
}

// IsTrustedOrIntact reports whether the replica can be part of a majority that elects a leader, however far behind it is.
func (r *Replica) IsTrustedOrIntact() bool { return r.trusted || r.isIntact }

// isNear reports whether a peer's disk lacks only a few of the entries that this replica has applied.
func (r *Replica) isNear(p *peer) bool { return p.durable.Index+maxLagEntries >= r.applied.Index }

// canLead reports whether a leader may hand over to this replica.
func (r *Replica) canLead() bool {
	return r.CaughtUp() && !r.behind() && !r.stopping && !r.advice.UnfitToLead
}

// A Contact says how a replica's peers are doing, as far as it hears.
type Contact struct {
	// Unheard names the voters that have long been silent, and is never nil. Two followers need each other only once their
	// leader is gone.
	Unheard []string
}

// Contact returns the replica's present Contact.
func (r *Replica) Contact() Contact {
	c := Contact{Unheard: []string{}}
	for i, name := range r.Members {
		p := &r.peers[i]
		if name == r.Self {
			continue
		}
		if r.isVoter(uint64(i+1)) && p.Silence >= longSilence && r.isLost(p.Silence) {
			c.Unheard = append(c.Unheard, name)
		}
	}
	return c
}
