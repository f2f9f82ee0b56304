package leadership

import (
	"math/rand/v2"
	"time"
)

// A Timer says when a replica's heartbeats and campaigns are due.
//
// Raft is never ticked, for four reasons. These timers follow what Links measures. Followers can campaign in a fixed
// order, whereas raft draws a timeout up to twice as long. They can campaign at once when the leader's process dies. And
// the random delays that remain come from a seed, so a simulation can be replayed.
type Timer struct {
	links  *Links
	random *rand.Rand
	self   string
	voters []string

	lastHeartbeat time.Time     // lastHeartbeat is when the current heartbeat interval began.
	lastLeader    string        // lastLeader is the most recent leader, or "".
	silence       time.Duration // silence is the time since the last message from the leader.
	campaignAt    time.Duration // campaignAt is the silence at which this replica next campaigns.
	campaigns     int           // campaigns counts this replica's campaigns since the last message from a leader.
	votedAt       time.Duration // votedAt is Links.Clock as of the last vote or pre-vote, for itself or another.
	// lastIncarnations is the last argument of NoteAllPresent.
	lastIncarnations uint64
}

// NewTimer returns the Timer of the replica with the name self. The caller must SetVoters, and then call HearLeader.
func NewTimer(links *Links, random *rand.Rand, self string) *Timer {
	return &Timer{links: links, random: random, self: self}
}

// SetVoters names the replicas that may campaign.
func (t *Timer) SetVoters(voters []string) { t.voters = voters }

// Advance lets the time pass that Links.Advance has returned.
func (t *Timer) Advance(passed time.Duration) { t.silence += passed }

// Silence returns the time since the last message from a leader.
func (t *Timer) Silence() time.Duration { return t.silence }

// LastLeader returns the most recent leader, or "".
func (t *Timer) LastLeader() string { return t.lastLeader }

// BeginHeartbeat begins the next heartbeat interval if that is due, and reports whether it was.
func (t *Timer) BeginHeartbeat(now time.Time) bool {
	isDue := now.Sub(t.lastHeartbeat) >= t.links.HeartbeatInterval()
	if isDue {
		t.lastHeartbeat = now
	}
	return isDue
}

// HearLeader restarts the timer after a message from a leader. The name is empty at the replica's start.
func (t *Timer) HearLeader(name string) {
	t.lastLeader, t.silence, t.campaigns = name, 0, 0
	t.campaignAt = t.links.Timeout() + t.turn()
}

// IsLeaderSilent reports whether a follower should forget its leader. Raft ignores candidates while it remembers one, so
// every follower forgets it a little before the first follower campaigns.
func (t *Timer) IsLeaderSilent() bool {
	return t.silence >= t.links.Timeout()-t.links.ElectionTimeout/5
}

// ExpireLeader acts as if the election timeout had almost passed.
func (t *Timer) ExpireLeader() { t.campaignWithin(t.links.ElectionTimeout/64 + t.turn()) }

// NoteAllPresent says that an election needs every voter, and that all are heard, with the given Incarnations. There is
// then no leader to wait for. The campaigns before the last voter started could not win, so they say nothing of how slow
// votes are.
func (t *Timer) NoteAllPresent(incarnations uint64) {
	if incarnations != t.lastIncarnations {
		t.lastIncarnations, t.campaigns = incarnations, 0
		t.campaignWithin(t.links.HeartbeatInterval() + t.turn())
	}
}

// CampaignAtOnce makes a campaign due.
func (t *Timer) CampaignAtOnce() { t.campaignAt = t.silence }

func (t *Timer) campaignWithin(d time.Duration) { t.campaignAt = min(t.campaignAt, t.silence+d) }

// AwaitOwnDisk puts off a campaign while an earlier vote of this replica waits for its disk, since its own vote in a new
// campaign would be even later. The wait is longer than that of AwaitRival, so after a split vote the replica with the
// faster disk campaigns first.
func (t *Timer) AwaitOwnDisk() {
	t.campaignAt = max(t.campaignAt, t.silence+t.links.ElectionTimeout/2)
}

// AwaitRival gives another candidate the time to win.
func (t *Timer) AwaitRival() { t.campaignAt = max(t.campaignAt, t.silence+t.links.ElectionTimeout/5) }

// NoteVote is called when a vote or pre-vote of this replica leaves, for itself or another.
func (t *Timer) NoteVote(now time.Time, candidate string) {
	t.votedAt = t.links.Clock(now)
	if candidate != t.self {
		t.AwaitRival()
	}
}

// IsCampaignDue reports whether it is time to campaign. A campaign would undo an election whose outcome is still on its
// way.
func (t *Timer) IsCampaignDue(now time.Time) bool {
	awaitsOutcome := t.links.Clock(now)-t.votedAt < t.links.roundTrip*3/2
	return t.silence >= t.campaignAt && !awaitsOutcome
}

// NoteCampaign schedules the next campaign. The wait doubles from a quarter of the timeout to twice the timeout, in case
// the votes are merely slow.
func (t *Timer) NoteCampaign() {
	t.campaigns++
	wait := t.links.ElectionTimeout / 4 << min(t.campaigns-1, 3)
	t.campaignAt = t.silence + wait + time.Duration(t.random.Int64N(int64(wait)))
}

// turn returns how long after the first follower this one campaigns, so that the followers seldom compete.
func (t *Timer) turn() time.Duration {
	return time.Duration(t.Rank(t.self)) * t.links.ElectionTimeout / 16
}

// Rank returns how many voters campaign before the named one. The order is that of the names, and starts after the last
// leader.
func (t *Timer) Rank(name string) (rank int) {
	for _, other := range t.voters {
		inSameRound := (other > t.lastLeader) == (name > t.lastLeader)
		if (inSameRound && other < name) || (!inSameRound && other > t.lastLeader) {
			rank++
		}
	}
	return rank
}
