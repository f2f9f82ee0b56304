package settle

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/core/penalty"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
)

const (
	// longestSilence is how long most members may be silent before the sequencers suspect a cut. It is three of their questions.
	longestSilence = 3 * timing.SlowHeartbeatInterval
	// longestRoundTrip is how old a question may be whose answer still shows that a member is within reach.
	longestRoundTrip = time.Second
	// newsDelay is how long after a settlement block a sequencer may learn of it, if it reaches the members itself.
	newsDelay = 2 * timing.SlowHeartbeatInterval
	// longestLateBlock is how late the news of a block may be at a sequencer that gets it only through another.
	longestLateBlock = 750 * time.Millisecond
)

// contact is when a sequencer has last been answered by settlement's leader, and by each of the other members.
type contact struct {
	leaderAt time.Time
	memberAt map[string]time.Time
	// sharedAt is when it last told the other sequencers that it reaches settlement, and othersAt when one of those last said so.
	sharedAt, othersAt time.Time
}

// shareContact tells the other sequencers of an answer that has just come, if this replica reaches settlement. It does so at most
// once for each of its questions, and only while settlement counts outages.
func (v *View) shareContact(now time.Time) {
	if v.status == nil || v.status.Unheard == 0 || !v.contact.sharedAt.Before(v.askedAt) || v.reachedAt().Before(now) {
		return
	}
	v.contact.sharedAt = now
	for _, peer := range v.peers() {
		v.sender.Send(peer, &protocol.ReachedSettlement{})
	}
}

// HandleReached notes that another sequencer has just reached settlement.
func (v *View) HandleReached(now time.Time) { v.contact.othersAt = now }

// HandleNoStatus notes that a member is within reach.
func (v *View) HandleNoStatus(now time.Time, member string, m *protocol.NoStatus) {
	if now.Sub(m.AskedAt(now)) <= longestRoundTrip {
		v.contact.memberAt[member] = now
		v.shareContact(now)
	}
}

// reachedAt returns when settlement's leader last answered, or most members did. One of those would relay any leader's
// messages. So if no block comes meanwhile, settlement makes none, as in its failover, and no outage of the sequencers begins.
func (v *View) reachedAt() time.Time {
	members := v.members
	if v.status.Members != nil {
		members = v.status.Members.Voters
	}
	latest := v.contact.leaderAt
	for _, member := range members {
		at, since := v.contact.memberAt[member], 0
		for _, other := range members {
			if !v.contact.memberAt[other].Before(at) {
				since++
			}
		}
		if 2*since > len(members) && at.After(latest) {
			latest = at
		}
	}
	return latest
}

// mayBeCut reports whether settlement is out of reach, and may have made a block that shows this to anybody.
func (v *View) mayBeCut(now time.Time) bool {
	nextBlockAt := v.statusAt.Add(time.Duration(v.network.Genesis.SettlementBlockMs) * time.Millisecond)
	if now.Before(nextBlockAt.Add(-newsDelay)) || now.Sub(v.contact.othersAt) <= longestSilence {
		return false
	}
	reachedAt := v.reachedAt()
	if isRelayed := v.heightSeenAt.Sub(reachedAt) > longestSilence; isRelayed && now.Before(nextBlockAt.Add(longestLateBlock)) {
		return false // Another sequencer has reached settlement since (G20). One of release 6 does not say so itself.
	}
	return now.Sub(reachedAt) > longestSilence
}

// NoteSilence is for a leader whose book has all that was ever decided, before it writes the status into the log. Any other
// replica's book may only be catching up.
func (v *View) NoteSilence() {
	if v.status.Height >= v.book.Height()+penalty.LongestSilence(v.network.Genesis) {
		v.silentUntil = v.status.Height + 2 // The next block may end before the log has this status.
	}
}

// MayBeInOutage reports whether the record may excuse a leg that is promised now, as one that the sequencers were not there to
// deliver. Whoever runs its chain could see that coming, buy penalties, and drop the legs at the escrow's cost (G52).
func (v *View) MayBeInOutage(now time.Time) bool {
	if v.mayBeCut(now) {
		return true
	}
	if v.status.Unheard == 0 {
		return v.status.Height < v.silentUntil
	}
	return v.status.Unheard >= penalty.LongestSilence(v.network.Genesis)
}
