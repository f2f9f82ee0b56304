package raftlog

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// heartbeatsPerElection is the number of heartbeat intervals in Config.ElectionTimeout. An interval ends only at a
	// tick, and so lasts a little longer: with the default timeout, 15 ms instead of 12.
	heartbeatsPerElection = 10
	// quorumCheckTicks is the number of ticks between two of raft's own checks that a leader still hears a majority.
	quorumCheckTicks = 2 * heartbeatsPerElection
	// heartbeatsPerStatus is the number of heartbeat intervals between envelopes that carry only the replica's status,
	// while there is a leader and neither side is suspect.
	heartbeatsPerStatus = 4
	// slowDiskThreshold is the age of an unfinished write at which a disk counts as slow. A leader with a slow disk
	// hands over if its followers' disks are ahead.
	slowDiskThreshold = time.Second
	// handOverPatience is how long HandOverPatiently waits for the successor's disk: a write in progress, and one more.
	// Requests wait for that and up to two election timeouts more, which must stay below the 3 s of a failover.
	handOverPatience = 2300 * time.Millisecond
	// maxLagEntries is the most entries by which a replica may lag and still be able to serve at once as leader.
	maxLagEntries = 256
	// longSilence is the silence after which a follower that comes back may need longer to catch up than a failover
	// may take. A follower receives old entries about seven times as fast as the log grows at full load.
	longSilence = 2 * time.Second
	// restartAllowance is how long a follower that has just become trusted may need for the entries that were
	// committed while it caught up with its barrier.
	restartAllowance = 5 * time.Second
	// electionsUntilLost is the number of election timeouts after which a silent replica counts as out of reach.
	electionsUntilLost = 4
	// heartbeatsUntilDeaf is the number of heartbeat intervals after which a leader that hears no majority steps down.
	// With the default timeout that is 300 ms, which leaves time for an election within the 500 ms of G18.
	heartbeatsUntilDeaf = 25
	// heartbeatsUntilLagging bounds LagLimit.RoundTrip where the timeout is short. With the default timeout it is 450 ms.
	heartbeatsUntilLagging = 30
	// heartbeatsUntilUseless is the round trip beyond which a replica is not worth electing. With the
	// default timeout that is 1.1 s, at which a commit and a permit take longer than any window allows.
	heartbeatsUntilUseless = 75
	// heartbeatsOfQuickLink is the longest round trip for which an election makes no allowance: 75 ms with the default
	// timeout. Over longer ones, a candidate would campaign again before its votes could be back.
	heartbeatsOfQuickLink = 5
	// quickRoundTrip is the least time that those intervals take with the default timeout.
	quickRoundTrip = 60 * time.Millisecond
	// noMajority is the round trip to a majority of a replica that hears none.
	noMajority = math.MaxUint64
)

// A LagLimit says when a leader with slow links makes way for a replica with much better ones.
type LagLimit struct {
	// RoundTrip is the round trip to a majority beyond which a leader lags.
	RoundTrip time.Duration
	// Patience is how long a leader lags before it steps down. When all links become slow at once, the peers seem
	// better until they report that all statuses are overdue.
	Patience time.Duration
}

// timers is the state of a replica's heartbeat and election timers.
//
// Only a leader ticks raft. Followers keep their own election timer, for three reasons. They can campaign in a fixed
// order, whereas raft draws a timeout up to twice as long. They can campaign at once when the leader's process dies.
// And the random delays that remain come from Config.Seed, so a simulation can be replayed.
type timers struct {
	lastTick      time.Time     // lastTick is when Tick last ran.
	lastHeartbeat time.Time     // lastHeartbeat is when the current heartbeat interval began.
	keptUpAt      time.Time     // keptUpAt is when this leader last had every committed entry on its disk.
	keptPaceAt    time.Time     // keptPaceAt is when this replica last was not a leader that lags behind another.
	patientUntil  time.Time     // patientUntil is when this leader stops renewing the hand-over in progress.
	lastLeader    uint64        // lastLeader is the raft ID of the most recent leader, or 0.
	leaderCommit  uint64        // leaderCommit is the leader's commit index, which may lie far beyond this log.
	silence       time.Duration // silence is the time since the last message from the leader.
	campaignAt    time.Duration // campaignAt is the silence at which this replica next campaigns.
	heartbeats    int           // heartbeats counts the heartbeat intervals since the start.
	votedAt       int           // votedAt is heartbeats as of this replica's last vote, for itself or another.
	followedAt    int           // followedAt is the last value of heartbeats at which this replica did not lead.
	campaigns     int           // campaigns counts this replica's campaigns since the last message from a leader.
	stopping      bool          // stopping is set by PrepareToStop, and keeps the replica from campaigning.
	unfit         bool          // unfit is set by SetUnfitToLead.
	unheard       bool          // unheard says that the leader does not receive this replica's messages.
}

// Tick advances the replica's timers. The caller must call Tick many times in each Config.ElectionTimeout.
func (r *Replica) Tick(now time.Time) {
	interval := r.ElectionTimeout / heartbeatsPerElection
	// Time in which this process did not run is no evidence against the leader, so one tick counts as at most one
	// heartbeat interval.
	passed := min(now.Sub(r.lastTick), interval)
	r.silence += passed
	for i := range r.peers {
		r.peers[i].silence += passed
	}
	r.now = now
	r.lastTick = now
	r.sendOldEntries()
	r.watchFetch()
	s := r.raft.BasicStatus()
	if now.Sub(r.lastHeartbeat) >= interval {
		r.lastHeartbeat = now
		r.onHeartbeatInterval(s)
	}
	if s.RaftState == raft.StateLeader {
		r.resetElectionTimer(r.id)
		r.leaderCommit = s.GetCommit()
		r.unheard = false
		return
	}
	// Raft ignores candidates while it remembers a leader. So every follower forgets the leader two heartbeat intervals
	// before the first follower campaigns.
	if s.Lead != raft.None && r.silence >= r.ElectionTimeout-2*interval {
		_ = r.raft.ForgetLeader()
	}
	if r.unsyncedVotes > 0 {
		// This replica's own vote in a new campaign would be even later. The wait is longer than a peer's, so after a
		// split vote the replica with the faster disk campaigns first.
		r.campaignAt = max(r.campaignAt, r.silence+r.ElectionTimeout/2)
	} else if r.electionAwaitsDisks() {
		r.postponeCampaign()
	}
	isDue := r.silence >= r.campaignAt && !r.awaitsItsTurn()
	if isDue && !r.behind() && !r.stopping && !r.electionAwaitsLinks() {
		r.campaigns++
		// The wait before the next campaign doubles from a quarter of the timeout to twice the timeout, in case the
		// votes are merely slow.
		wait := r.ElectionTimeout / 4 << min(r.campaigns-1, 3)
		r.campaignAt = r.silence + wait + time.Duration(r.random.Int64N(int64(wait)))
		r.tally = voteTally{}
		_ = r.raft.Campaign()
	}
}

// electionAwaitsDisks reports whether no election can be won before an earlier vote of a peer has reached the peer's
// disk. A campaign would then make that vote useless, and the next vote would be as slow, so on a slow disk no election
// would ever end. A slow voter whom the others can do without holds nobody up.
func (r *Replica) electionAwaitsDisks() bool {
	needsAll := r.TooFewTrusted() || !r.trusted
	someVoting := false
	promptVoters := 1
	for i := range r.peers {
		p := &r.peers[i]
		isLive := uint64(i+1) != r.id && p.incarnation != 0 && p.silence < r.ElectionTimeout
		someVoting = someVoting || (isLive && p.voting)
		if isLive && !p.voting && !p.suspect {
			promptVoters++
		}
	}
	return someVoting && (needsAll || promptVoters < r.Majority())
}

// awaitsItsTurn reports whether the first campaign of a replica before this one may still be on its way over slow
// links. Two that campaign within one link's delay split the vote.
func (r *Replica) awaitsItsTurn() bool {
	wait := r.rank() * max(r.SlowRoundTrip(), r.moderateRoundTrip())
	return wait > 0 && r.silence < r.ElectionTimeout+wait
}

// electionAwaitsLinks reports whether the outcome of this replica's last vote may still be on its way over slow links.
// A campaign would undo that election. After a split vote, each replica leaves those before it the time for a campaign.
func (r *Replica) electionAwaitsLinks() bool {
	roundTrips := 1
	for i := range r.peers[:r.id-1] {
		if r.hears(&r.peers[i]) {
			roundTrips += 2
		}
	}
	return r.heartbeats-r.votedAt < roundTrips*r.slowAnswerTime()
}

// slowAnswerTime returns the heartbeat intervals that an election must allow for a majority's answers, if the links are
// slow. It returns 0 if they are quick, if they are useless, or if a peer with much better ones could lead.
func (r *Replica) slowAnswerTime() int {
	own := r.slowIntervals()
	if own == 0 || r.peerCouldLeadWithin(min(own/2, heartbeatsPerElection)) {
		return 0
	}
	return int(own) + heartbeatsPerElection
}

// isLost reports whether a replica that has been silent for so long counts as out of reach.
func (r *Replica) isLost(silence time.Duration) bool {
	return silence >= electionsUntilLost*r.ElectionTimeout
}

// Unheard returns the peers that have long been silent. Two followers need each other only once their leader is gone.
func (r *Replica) Unheard() []string {
	names := []string{}
	for i, name := range r.Members {
		if silence := r.peers[i].silence; name != r.Self && silence >= longSilence && r.isLost(silence) {
			names = append(names, name)
		}
	}
	return names
}

// onHeartbeatInterval sends the replica's status to the peers that need it. On a leader it also ticks raft, which sends
// the heartbeats, and hands over if the leader's disk is slow.
func (r *Replica) onHeartbeatInterval(s raft.BasicStatus) {
	r.heartbeats++
	// While there is a leader, the envelopes of heartbeats and of their responses carry the status anyway.
	statusDue := s.Lead == raft.None || !r.trusted || uint64(r.heartbeats)%r.statusPeriod() == 0
	for i, p := range r.peers {
		id := uint64(i + 1)
		needsStatus := statusDue || p.suspect
		if id != r.id && needsStatus {
			r.sendEnvelope(id, p.incarnation, nil)
		}
	}
	if s.RaftState != raft.StateLeader || !r.lagsBehindAnother() {
		r.keptPaceAt = r.now
	}
	if s.RaftState != raft.StateLeader {
		r.followedAt = r.heartbeats
		return
	}
	if r.heartbeats-r.followedAt < r.slowAnswerTime() {
		r.SendHeartbeats() // If raft were ticked, its check of the quorum would end the term before the first answer.
	} else {
		r.raft.Tick()
	}
	if r.roundTripToMajority() == noMajority || r.hasLaggedLongEnough() {
		r.stepDown()
		return
	}
	if to := s.LeadTransferee; to != raft.None && r.now.Before(r.patientUntil) && !r.isLost(r.peer(to).silence) {
		r.renewHandOver(to)
	}
	if s.GetCommit() <= r.durableIndex() {
		r.keptUpAt = r.now
	}
	// Of disks that are all slow, another may well finish a moment sooner. An election on such disks takes seconds.
	othersAreFaster := r.diskIsSlow() && r.now.Sub(r.keptUpAt) > slowDiskThreshold/2
	if !othersAreFaster || s.LeadTransferee != raft.None {
		return
	}
	if err := r.HandOver(""); err == nil {
		r.Log.Warn("handing over: this disk is slow")
	}
}

// statusPeriod returns the heartbeat intervals between the statuses of two followers. The wait for a status adds to
// their round trip, which must be told from half of the lagging one.
func (r *Replica) statusPeriod() uint64 {
	if r.laggingRoundTrip() <= 2*heartbeatsPerStatus {
		return 1
	}
	return heartbeatsPerStatus
}

// reportedRoundTrip returns the round trip to a majority that this replica tells its peers, or noMajority while every
// peer's status is overdue. When all links become slow at once, that is the first sign that reaches the leader.
func (r *Replica) reportedRoundTrip() uint64 {
	overdue := r.durationOf(4*r.statusPeriod()-1) / 2
	for i := range r.peers {
		if uint64(i+1) != r.id && r.peers[i].silence < overdue {
			return r.roundTripToMajority()
		}
	}
	return noMajority
}

// hears reports whether a peer has been heard from lately.
func (r *Replica) hears(p *peer) bool {
	return p.silence < heartbeatsUntilDeaf*r.ElectionTimeout/heartbeatsPerElection
}

// roundTripToMajority returns the round trip, in heartbeat intervals, within which this replica and the peers that it
// has heard from lately make a majority. It returns noMajority if they are too few.
func (r *Replica) roundTripToMajority() uint64 {
	roundTrips := make([]uint64, 0, 8) // The capacity keeps the slice off the heap.
	for i := range r.peers {
		if p := &r.peers[i]; uint64(i+1) == r.id {
			roundTrips = append(roundTrips, 0)
		} else if r.hears(p) {
			roundTrips = append(roundTrips, p.roundTrip)
		}
	}
	if len(roundTrips) < r.Majority() {
		return noMajority
	}
	slices.Sort(roundTrips)
	return roundTrips[r.Majority()-1]
}

// slowIntervals returns the round trip to a majority, in heartbeat intervals, or 0 if the links are quick or useless.
func (r *Replica) slowIntervals() uint64 {
	if own := r.roundTripToMajority(); own > heartbeatsOfQuickLink && own <= heartbeatsUntilUseless {
		return own
	}
	return 0
}

// SlowRoundTrip returns about how long a round trip to a majority takes, or 0 if the links are quick or useless.
func (r *Replica) SlowRoundTrip() time.Duration { return r.durationOf(r.slowIntervals()) }

// moderateRoundTrip returns the round trip to a majority if it is quick for this timeout, but can still split a vote, and
// else 0. That takes a longer timeout than the default.
func (r *Replica) moderateRoundTrip() time.Duration {
	if own := r.roundTripToMajority(); own <= heartbeatsOfQuickLink && r.durationOf(own) > quickRoundTrip {
		return r.durationOf(own)
	}
	return 0
}

// durationOf returns the least time that a number of heartbeat intervals takes.
func (r *Replica) durationOf(intervals uint64) time.Duration {
	return time.Duration(intervals) * r.ElectionTimeout / heartbeatsPerElection
}

// hasLaggedLongEnough reports whether this leader must make way. It does not wait if its round trip is over five times
// its patience, because it has then noticed the lag so late that a failover has no time to spare.
func (r *Replica) hasLaggedLongEnough() bool {
	lagged := r.now.Sub(r.keptPaceAt)
	isLate := r.durationOf(r.roundTripToMajority()) > 5*r.Lag.Patience
	return lagged > r.Lag.Patience || (lagged > 0 && isLate)
}

// lagsBehindAnother reports whether this replica's links lag, while a peer that could lead has much better ones. If all
// links are slow, an election would not help, and might never end.
func (r *Replica) lagsBehindAnother() bool {
	own := r.roundTripToMajority()
	return own > r.laggingRoundTrip() && r.peerCouldLeadWithin(min(own/2, heartbeatsUntilUseless))
}

// peerCouldLeadWithin reports whether a peer that is ready to lead has at most that round trip to a majority.
func (r *Replica) peerCouldLeadWithin(roundTrip uint64) bool {
	return slices.ContainsFunc(r.peers, func(p peer) bool { return r.hears(&p) && p.canLead && p.toMajority <= roundTrip })
}

// laggingRoundTrip returns LagLimit.RoundTrip in heartbeat intervals. That is at least two, because a round trip that
// is counted in intervals can be wrong by one.
func (r *Replica) laggingRoundTrip() uint64 {
	limit := uint64(r.Lag.RoundTrip * heartbeatsPerElection / r.ElectionTimeout)
	return min(max(limit, 2), heartbeatsUntilLagging)
}

// stepDown ends the term of a leader that hears no majority in time. Followers that still hear the leader would not
// campaign. Raft has no call for this, so raft is ticked through the two checks of the quorum that it needs to notice
// by itself.
func (r *Replica) stepDown() {
	for range 2 * quorumCheckTicks {
		if r.raft.BasicStatus().RaftState == raft.StateLeader {
			r.raft.Tick()
		}
	}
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

// resetElectionTimer restarts the election timer after a message from the leader with the given ID. The followers'
// timeouts are a sixteenth of Config.ElectionTimeout apart, starting with the replica after the leader, so that the
// followers do not split the vote.
func (r *Replica) resetElectionTimer(id uint64) {
	r.lastLeader = id
	r.silence = 0
	r.campaigns = 0
	r.campaignAt = r.ElectionTimeout + r.rank()*r.ElectionTimeout/16
}

// rank returns how many replicas campaign before this one once the last leader is lost.
func (r *Replica) rank() time.Duration {
	members := uint64(len(r.Members))
	return time.Duration((r.id + members - r.lastLeader - 1) % members)
}

// expireLeader acts as if the election timeout had almost passed, if the given replica is the leader. A false alarm
// does no harm: the other followers still receive the leader's messages, and refuse the pre-vote.
func (r *Replica) expireLeader(id uint64) {
	if r.raft.BasicStatus().Lead == id {
		_ = r.raft.ForgetLeader()
		r.silence = max(r.silence, r.ElectionTimeout-r.ElectionTimeout/64)
	}
}

// postponeCampaign gives the candidate that this replica voted for the time to win.
func (r *Replica) postponeCampaign() {
	wait := max(r.ElectionTimeout/5, 2*r.moderateRoundTrip())
	r.campaignAt = max(r.campaignAt, r.silence+wait)
}

// diskIsSlow reports whether the oldest pending write has waited for longer than slowDiskThreshold.
func (r *Replica) diskIsSlow() bool {
	return len(r.writes) > 0 && r.now.Sub(r.writes[0].since) > slowDiskThreshold
}

// behind reports whether the replica's disk or state machine lags too far for the replica to serve as leader.
func (r *Replica) behind() bool {
	return r.diskIsSlow() || r.awaitsPeerState() || r.raft.BasicStatus().GetCommit() > r.applied.Index+maxLagEntries
}

// Current reports whether the replica has caught up, and is keeping up with a leader. CaughtUp compares the stages.
// While a replica is not current, the loss of another replica stops service until this one has received the rest of the
// log.
func (r *Replica) Current() bool {
	nearLeader := r.leaderCommit <= r.applied.Index+maxLagEntries
	inTouch := !r.isLost(r.silence) && !r.unheard
	keepsUp := nearLeader && inTouch
	return r.CaughtUp() && !r.behind() && keepsUp
}

// SuccessorWouldWait reports whether, if this leader were lost, its successor could commit nothing until a follower has
// caught up. Followers that are suspect or have died are left aside: no successor can count on them by waiting. One
// that has long been silent on an open connection counts, because it may come back at any moment, far behind. The last
// of the catch-up after a restart does not count, because a rolling restart must not disturb service (G30).
func (r *Replica) SuccessorWouldWait() bool {
	inReach, current := 0, 0
	for i := range r.peers {
		p := &r.peers[i]
		isRestarting := p.suspect || r.now.Before(p.restartEnds)
		if uint64(i+1) == r.id || p.incarnation == 0 || isRestarting || p.disconnected {
			continue
		}
		inReach++
		isBrieflySilent := p.silence >= r.ElectionTimeout && p.silence < longSilence
		if isBrieflySilent || r.isNear(p) {
			current++
		}
	}
	return inReach >= r.Majority() && current < r.Majority()
}

// isNear reports whether a peer's disk lacks only a few of the entries that this replica has applied.
func (r *Replica) isNear(p *peer) bool { return p.durable.Index+maxLagEntries >= r.applied.Index }

// canLead reports whether a leader may hand over to this replica.
func (r *Replica) canLead() bool { return r.CaughtUp() && !r.behind() && !r.stopping && !r.unfit }

// SetUnfitToLead says whether the state machine could not do its work if this replica led. No leader hands over to an
// unfit replica. Such a replica may still win an election, because it may have the only complete log.
func (r *Replica) SetUnfitToLead(unfit bool) { r.unfit = unfit }

// PrepareToStop prepares a replica for a graceful shutdown, and is meant to be called until it returns true. A leader
// tries to hand over in each call. PrepareToStop returns true once the replica can stop without costing the others an
// election timeout, or if no other replica can take over.
func (r *Replica) PrepareToStop() bool {
	r.stopping = true
	r.patientUntil = time.Time{} // Another successor may be ready.
	s := r.raft.BasicStatus()
	if s.RaftState == raft.StateLeader {
		if s.LeadTransferee != raft.None {
			return false
		}
		noSuccessor := r.HandOver("") != nil
		return noSuccessor
	}
	// A replica that has just handed over stays until it knows the new leader, because the successor may need its vote.
	// It waits for at most one election timeout. Any other follower may stop at once.
	return s.Lead != raft.None || r.lastLeader != r.id || r.silence > r.ElectionTimeout
}

// HandOver starts to transfer leadership to the named replica or, if the name is empty, to the ready replica with the
// longest log.
func (r *Replica) HandOver(to string) error {
	if r.raft.BasicStatus().RaftState != raft.StateLeader {
		return errors.New("this replica does not lead")
	}
	if to != "" && !slices.Contains(r.Members, to) {
		return fmt.Errorf("there is no replica %q; use one of %v", to, r.Members)
	}
	var best, match uint64
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		ready := id != r.id && r.peer(id).canLead && p.State == tracker.StateReplicate
		wanted := to == "" || to == r.Members[id-1]
		if ready && wanted && p.Match > match {
			best = id
			match = p.Match
		}
	})
	if best == raft.None || match+maxLagEntries < r.store.last() {
		return errors.New("no such replica is ready to lead; wait until its /readyz answers 200")
	}
	r.raft.TransferLeader(best)
	r.patientUntil = time.Time{}
	return nil
}

// HandOverPatiently is HandOver for the operator. Raft drops a hand-over whose successor has not written the whole log
// within two election timeouts. This one is renewed for handOverPatience, although nothing is proposed meanwhile.
func (r *Replica) HandOverPatiently(to string) error {
	if err := r.HandOver(to); err != nil {
		return err
	}
	r.patientUntil = r.now.Add(handOverPatience)
	return nil
}

// renewHandOver starts a hand-over again if raft has just dropped it.
func (r *Replica) renewHandOver(to uint64) {
	if s := r.raft.BasicStatus(); s.RaftState == raft.StateLeader && s.LeadTransferee == raft.None {
		r.raft.TransferLeader(to)
	}
}

// roundTripsPerFailover counts the pre-vote, the vote, a new leader's two first entries, a permit, and one to spare.
const roundTripsPerFailover = 6

// FailoverTime returns how long it would take now, by the measured timeouts, from a leader's falling silent until its
// successor has decided the entries that it inherits. Half of the timeout is added for the successor's own work.
func (r *Replica) FailoverTime() time.Duration {
	return r.ElectionTimeout*3/2 + roundTripsPerFailover*r.SlowRoundTrip()
}
