package raftlog

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/platform/raftlog/leadership"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/voting"
)

// Reach and Timing are the parts of package leadership that a state machine sees.
type (
	Reach  = leadership.Reach
	Timing = leadership.Timing
)

// electionCallInterval is how seldom a leader ends its term for the same processes of intact voters. If their witnesses are away,
// only a slow voter can elect it again, and it must then wait for that one to commit their barriers.
const electionCallInterval = 30 * time.Second

// timers is the state with which a replica carries out what package leadership decides.
type timers struct {
	links *leadership.Links
	timer *leadership.Timer
	judge *leadership.Judge

	leaderCommit uint64        // leaderCommit is the leader's commit index, which may lie far beyond this log.
	hasYielded   bool          // hasYielded says that this replica has left its present campaign to a rival.
	handOverEnds time.Duration // handOverEnds is the reading of Replica.clock at which a hand-over is given up.
	isCutOff     bool          // isCutOff is set while this replica leads and hears no majority.
	stopping     bool          // stopping is set by PrepareToStop, and keeps the replica from campaigning.
	unheard      bool          // unheard says that the leader does not receive this replica's messages.
}

// Timing returns the replica's present Timing.
func (r *Replica) Timing() Timing { return r.links.Timing() }

// IsRoundTripRising reports whether Timing has yet to follow links that may have become much slower.
func (r *Replica) IsRoundTripRising() bool { return r.links.IsRoundTripRising() }

// Slowness says in which way this replica is clearly slower than a peer, or returns "".
func (r *Replica) Slowness() string { return r.judge.Slowness() }

// clock returns for how long the replica has run.
func (r *Replica) clock() time.Duration { return r.links.Clock(r.now) }

// isLost reports whether a replica that has been silent for so long counts as out of reach.
func (r *Replica) isLost(silence time.Duration) bool { return silence >= r.links.LostAfter() }

// majoritySilence returns for how long this leader has not heard from a majority that could commit its entries.
func (r *Replica) majoritySilence() time.Duration {
	term := r.Term()
	return r.links.MajoritySilence(func(id uint64) bool { return r.mayReplicate(r.peer(id), term) })
}

// Tick advances the replica's timers. The caller must call Tick many times in each Config.ElectionTimeout.
func (r *Replica) Tick(now time.Time) {
	r.now = now
	s := r.raft.BasicStatus()
	leads := s.RaftState == raft.StateLeader
	passed := r.links.Advance(now)
	r.timer.Advance(passed)
	silence := r.timer.Silence()
	if leads {
		silence = r.majoritySilence()
	}
	r.links.Measure(silence, passed)
	r.judge.UpdateOffer(leads, r.diskDelay(), passed)
	r.sendOldEntries()
	r.watchFetch()

	isHeartbeatDue := r.timer.BeginHeartbeat(now)
	if leads {
		r.tickLeader(s, passed, isHeartbeatDue)
	} else {
		r.tickFollower(s)
	}
	for i := range r.peers {
		id, p := uint64(i+1), &r.peers[i]
		isUnsettled := s.Lead == raft.None || r.isCutOff || !r.trusted || p.suspect
		if id != r.id && ((isHeartbeatDue && isUnsettled) || r.links.IsStatusDue(now, p.Link)) {
			r.sendEnvelope(id, p.incarnation, nil)
		}
	}
}

// tickLeader sends the heartbeats, and ends the term of a leader that must not go on.
//
// A leader that releases its followers sends them no entries or heartbeats, and tells them that it does not lead. If they
// reach each other, they elect a successor at once. If all links have become slow, it is back before their pre-votes are.
func (r *Replica) tickLeader(s raft.BasicStatus, passed time.Duration, isHeartbeatDue bool) {
	r.timer.HearLeader(r.Self)
	r.leaderCommit = s.GetCommit()
	r.unheard = false
	r.measurePaces()
	var endsTerm bool
	r.isCutOff, endsTerm = r.links.JudgeSilence(r.majoritySilence())
	switch {
	case endsTerm || r.missesFirstCommit():
		r.stepDown()
	case !r.isCutOff && r.needsIntactVoters() && r.takeTurnToCallElection():
		r.stepDown()
	case s.LeadTransferee == raft.None:
		r.makeWay(r.judge.Rule(passed, r.couldSucceed))
	case r.clock() >= r.handOverEnds || r.isLost(r.peer(s.LeadTransferee).Silence):
		r.raft.TransferLeader(r.id) // This gives the hand-over up.
	}
	if isHeartbeatDue {
		r.stepLocal(pb.MsgBeat)
		r.processReady()
	}
}

// takeTurnToCallElection reports whether electionCallInterval lets this leader end its term, and if so counts that as done.
func (r *Replica) takeTurnToCallElection() (isDue bool) {
	for i := range r.peers {
		if p := &r.peers[i]; p.suspect && p.intact && r.clock() >= p.mayCallElectionAt {
			isDue, p.mayCallElectionAt = true, r.clock()+electionCallInterval
		}
	}
	return isDue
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
	r.isCutOff = false
	if s.Lead != raft.None && r.timer.IsLeaderSilent() {
		_ = r.raft.ForgetLeader()
	}
	if c := r.takeCensus(); s.Lead == raft.None && c.tooFewTrusted && c.ticket != 0 {
		r.timer.NoteAllPresent(c.ticket)
	}
	if r.unsyncedVotes > 0 {
		r.timer.AwaitOwnDisk()
	} else if r.electionAwaitsDisks() {
		r.timer.AwaitRival()
	}
	if !r.timer.IsCampaignDue(r.now) || r.behind() || r.stopping || !r.isVoter(r.id) {
		return
	}
	r.timer.NoteCampaign()
	r.tally, r.hasYielded = voteTally{}, false
	_ = r.raft.Campaign()
}

// electionAwaitsDisks reports whether no election can be won before an earlier vote of a peer has reached the peer's
// disk. A campaign would then make that vote useless, and the next vote would be as slow, so on a slow disk no election
// would ever end. A slow voter whom the others can do without holds nobody up.
func (r *Replica) electionAwaitsDisks() bool {
	c := r.takeCensus()
	least := voting.Trusted
	if c.tooFewTrusted && c.hasIntactMajority {
		least = voting.Intact
	}
	needsAll := (c.tooFewTrusted && !c.hasIntactMajority) || r.standing() < least
	someVoting := false
	promptVoters := 1
	for i := range r.peers {
		id, p := uint64(i+1), &r.peers[i]
		isLive := id != r.id && r.isVoter(id) && p.incarnation != 0 && p.Silence < r.links.Timeout()
		someVoting = someVoting || (isLive && p.voting)
		if isLive && !p.voting && standingOf(p.suspect, p.intact) >= least {
			promptVoters++
		}
	}
	return someVoting && (needsAll || promptVoters < r.list.Majority())
}

// yields reports whether m grants a pre-vote for a campaign that this replica has left to a rival. Two replicas that
// campaign within one link's delay would grant each other's pre-votes, and then split the vote. But each gets the other's
// request before the other's grant, so the one whose turn comes later can give up. A campaign that a doubt holds up gives
// way to any rival with as good a log, because both would go on at the same moment.
func (r *Replica) yields(m *pb.Message, standing voting.Standing) bool {
	isRival := standing != voting.Suspect && (standing == r.standing() || r.tally.delayed)
	if m.GetType() == pb.MsgPreVote && m.GetTerm() > r.Term() && isRival && r.canAcknowledge(r.peer(m.GetFrom())) {
		last := r.lastEntry()
		byLog := cmp.Or(cmp.Compare(m.GetLogTerm(), last.Term), cmp.Compare(m.GetIndex(), last.Index))
		isLater := r.tally.delayed || r.timer.Rank(r.Self) > r.timer.Rank(r.Members[m.GetFrom()-1])
		r.hasYielded = r.hasYielded || byLog > 0 || (byLog == 0 && isLater)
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

// expireLeader acts as if the election timeout had almost passed, if the given replica is the leader. A false alarm
// does no harm: the other followers still receive the leader's messages, and refuse the pre-vote.
func (r *Replica) expireLeader(id uint64) {
	if r.raft.BasicStatus().Lead == id {
		_ = r.raft.ForgetLeader()
		r.timer.ExpireLeader()
	}
}
