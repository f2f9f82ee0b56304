package raftlog

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// timers is the state of a replica's heartbeat and election timers.
//
// Raft is never ticked. The replica keeps its own timers, for four reasons. They follow what links.go measures.
// Followers can campaign in a fixed order, whereas raft draws a timeout up to twice as long. They can campaign at once
// when the leader's process dies. And the random delays that remain come from Config.Seed, so a simulation can be
// replayed.
type timers struct {
	linkTimes
	leaderJudge

	lastHeartbeat time.Time     // lastHeartbeat is when the current heartbeat interval began.
	lastLeader    uint64        // lastLeader is the raft ID of the most recent leader, or 0.
	leaderCommit  uint64        // leaderCommit is the leader's commit index, which may lie far beyond this log.
	silence       time.Duration // silence is the time since the last message from the leader.
	campaignAt    time.Duration // campaignAt is the silence at which this replica next campaigns.
	campaigns     int           // campaigns counts this replica's campaigns since the last message from a leader.
	votedAt       time.Duration // votedAt is Replica.clock as of the last vote or pre-vote, for itself or another.
	hasYielded    bool          // hasYielded says that this replica has left its present campaign to a rival.
	handOverEnds  time.Duration // handOverEnds is the reading of Replica.clock at which a hand-over is given up.
	isCutOff      bool          // isCutOff is set while this replica leads and hears no majority.
	stopping      bool          // stopping is set by PrepareToStop, and keeps the replica from campaigning.
	unheard       bool          // unheard says that the leader does not receive this replica's messages.

	// lastIncarnations is the last value of Replica.allIncarnations for which a unanimous election was due.
	lastIncarnations uint64
}

// Tick advances the replica's timers. The caller must call Tick many times in each Config.ElectionTimeout.
func (r *Replica) Tick(now time.Time) {
	r.now = now
	s := r.raft.BasicStatus()
	leads := s.RaftState == raft.StateLeader
	passed := r.advanceClock(leads)
	r.updateOffer(leads, passed)
	r.sendOldEntries()
	r.watchFetch()

	isHeartbeatDue := now.Sub(r.lastHeartbeat) >= r.heartbeatInterval()
	if isHeartbeatDue {
		r.lastHeartbeat = now
	}
	if leads {
		r.tickLeader(s, passed, isHeartbeatDue)
	} else {
		r.tickFollower(s)
	}
	for i := range r.peers {
		id, p := uint64(i+1), &r.peers[i]
		isUnsettled := s.Lead == raft.None || r.isCutOff || !r.trusted || p.suspect
		if id != r.id && ((isHeartbeatDue && isUnsettled) || r.clock()-p.sentAt >= r.statusInterval()) {
			r.sendEnvelope(id, p.incarnation, nil)
		}
	}
}

// tickLeader sends the heartbeats, and ends the term of a leader that must not go on.
//
// A leader that hears no majority cannot tell a cut from a sudden delay. So at first it only releases its followers:
// it sends them no entries or heartbeats, and tells them that it does not lead. If they reach each other, they elect a
// successor at once. If all links have become slow, it is back before their pre-votes are.
func (r *Replica) tickLeader(s raft.BasicStatus, passed time.Duration, isHeartbeatDue bool) {
	r.resetElectionTimer(r.id)
	r.leaderCommit = s.GetCommit()
	r.unheard = false
	silence := r.majoritySilence()
	r.isCutOff = silence >= max(r.timeout(), 2*r.ElectionTimeout)
	switch {
	case r.isLost(silence - r.jitter - r.statusInterval()): // A follower that gets no heartbeat speaks that much later.
		r.stepDown()
	case s.LeadTransferee == raft.None:
		r.judgeLeader(passed)
	case r.clock() >= r.handOverEnds || r.isLost(r.peer(s.LeadTransferee).silence):
		r.raft.TransferLeader(r.id) // This gives the hand-over up.
	}
	if isHeartbeatDue {
		r.stepLocal(pb.MsgBeat)
		r.processReady()
	}
}

// stepDown ends this leader's term. Raft has no call for that, so it is given two checks of the quorum with no answer
// between them.
func (r *Replica) stepDown() {
	r.stepLocal(pb.MsgCheckQuorum)
	r.stepLocal(pb.MsgCheckQuorum)
}

// stepLocal gives raft a message that its own timers would have made. This is departure 6 in doc.go.
func (r *Replica) stepLocal(kind pb.MessageType) {
	r.stepRaft(&pb.Message{Type: &kind, From: new(raft.LocalAppendThread)})
}

// tickFollower forgets a silent leader, and campaigns when that is due.
func (r *Replica) tickFollower(s raft.BasicStatus) {
	r.isCutOff, r.outbidFor = false, 0
	// Raft ignores candidates while it remembers a leader. So every follower forgets the leader a little before the first
	// follower campaigns.
	if s.Lead != raft.None && r.silence >= r.timeout()-r.ElectionTimeout/5 {
		_ = r.raft.ForgetLeader()
	}
	// After most replicas have restarted there is no leader to wait for, but only the last of the voters. The campaigns
	// before that one started could not win, so they say nothing of how slow votes are.
	if all := r.allIncarnations(); s.Lead == raft.None && r.tooFewTrusted() && all != 0 && all != r.lastIncarnations {
		r.lastIncarnations, r.campaigns = all, 0
		r.campaignAt = min(r.campaignAt, r.silence+r.heartbeatInterval()+r.turn())
	}
	if r.unsyncedVotes > 0 {
		// This replica's own vote in a new campaign would be even later. The wait is longer than a peer's, so after a
		// split vote the replica with the faster disk campaigns first.
		r.campaignAt = max(r.campaignAt, r.silence+r.ElectionTimeout/2)
	} else if r.electionAwaitsDisks() {
		r.postponeCampaign()
	}
	// A campaign would undo an election whose outcome is still on its way.
	awaitsOutcome := r.clock()-r.votedAt < r.roundTrip*3/2
	if r.silence < r.campaignAt || awaitsOutcome || r.behind() || r.stopping || !r.isVoter(r.id) {
		return
	}
	r.campaigns++
	// The wait before the next campaign doubles from a quarter of the timeout to twice the timeout, in case the votes are
	// merely slow.
	wait := r.ElectionTimeout / 4 << min(r.campaigns-1, 3)
	r.campaignAt = r.silence + wait + time.Duration(r.random.Int64N(int64(wait)))
	r.tally, r.hasYielded = voteTally{}, false
	_ = r.raft.Campaign()
}

// electionAwaitsDisks reports whether no election can be won before an earlier vote of a peer has reached the peer's
// disk. A campaign would then make that vote useless, and the next vote would be as slow, so on a slow disk no election
// would ever end. A slow voter whom the others can do without holds nobody up.
func (r *Replica) electionAwaitsDisks() bool {
	needsAll := r.tooFewTrusted() || !r.trusted
	someVoting := false
	promptVoters := 1
	for i := range r.peers {
		id, p := uint64(i+1), &r.peers[i]
		isLive := id != r.id && r.isVoter(id) && p.incarnation != 0 && p.silence < r.timeout()
		someVoting = someVoting || (isLive && p.voting)
		if isLive && !p.voting && !p.suspect {
			promptVoters++
		}
	}
	return someVoting && (needsAll || promptVoters < r.list.Majority())
}

// noteGrantedVote is called when a vote or pre-vote of this replica leaves, for itself or another.
func (r *Replica) noteGrantedVote(to uint64) {
	r.votedAt = r.clock()
	if to != r.id {
		r.postponeCampaign()
	}
}

// postponeCampaign gives the candidate that this replica voted for the time to win.
func (r *Replica) postponeCampaign() {
	r.campaignAt = max(r.campaignAt, r.silence+r.ElectionTimeout/5)
}

// yields reports whether m grants a pre-vote for a campaign that this replica has left to a rival. Two replicas that
// campaign within one link's delay would grant each other's pre-votes, and then split the vote. But each gets the other's
// request before the other's grant, so the one whose turn comes later can give up.
func (r *Replica) yields(m *pb.Message, suspect bool) bool {
	if m.GetType() == pb.MsgPreVote && m.GetTerm() > r.Term() && r.trusted && !suspect {
		last := r.lastEntry()
		order := cmp.Or(cmp.Compare(m.GetLogTerm(), last.Term), cmp.Compare(m.GetIndex(), last.Index),
			cmp.Compare(r.rank(r.id), r.rank(m.GetFrom())))
		r.hasYielded = r.hasYielded || order > 0
	}
	return r.hasYielded && m.GetType() == pb.MsgPreVoteResp && !m.GetReject()
}

// SendHeartbeats sends each follower a heartbeat at once, if this replica leads. It is for a state machine whose work
// keeps Tick from running for a long time. It changes nothing in raft, so StateMachine.Apply may call it too.
func (r *Replica) SendHeartbeats() {
	s := r.raft.BasicStatus()
	if s.RaftState != raft.StateLeader {
		return
	}
	for i := range r.peers {
		id := uint64(i + 1)
		if id != r.id { // The heartbeat names no commit index, so it suits a follower with any log.
			r.send(r.address(&pb.Message{Type: pb.MsgHeartbeat.Enum(), From: &r.id, To: &id, Term: new(s.GetTerm())}))
		}
	}
}

// resetElectionTimer restarts the election timer after a message from the leader with the given ID.
func (r *Replica) resetElectionTimer(id uint64) {
	r.lastLeader = id
	r.silence = 0
	r.campaigns = 0
	r.campaignAt = r.timeout() + r.turn()
}

// turn returns how long after the first follower this one campaigns, so that the followers seldom compete.
func (r *Replica) turn() time.Duration { return time.Duration(r.rank(r.id)) * r.ElectionTimeout / 16 }

// rank returns how many voters campaign before the given one. The order is that of the names, and starts after the last
// leader.
func (r *Replica) rank(id uint64) (rank int) {
	name, leader := r.Members[id-1], ""
	if r.lastLeader != raft.None {
		leader = r.Members[r.lastLeader-1]
	}
	for _, other := range r.list.Voters {
		inSameRound := (other > leader) == (name > leader)
		if (inSameRound && other < name) || (!inSameRound && other > leader) {
			rank++
		}
	}
	return rank
}

// expireLeader acts as if the election timeout had almost passed, if the given replica is the leader. A false alarm
// does no harm: the other followers still receive the leader's messages, and refuse the pre-vote.
func (r *Replica) expireLeader(id uint64) {
	if r.raft.BasicStatus().Lead == id {
		_ = r.raft.ForgetLeader()
		r.campaignAt = min(r.campaignAt, r.silence+r.ElectionTimeout/64+r.turn())
	}
}
