package settle

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/core/penalty"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

const (
	// longestLateBlock is how late the news of a settlement block may be before the sequencers suspect a cut. It is less than a
	// block usually takes, so they do so about when the record could first show that cut to anybody.
	longestLateBlock = 750 * time.Millisecond
	// answerLife is for how long an answer shows that a member is within reach. It outlasts protocol.RelayAfter and a round trip.
	answerLife = time.Second
)

// HandleNoStatus notes that a member is within reach.
func (v *View) HandleNoStatus(now time.Time, member string, m *protocol.NoStatus) {
	if askedAt := m.AskedAt(now); askedAt.After(v.noStatusAt[member]) {
		v.noStatusAt[member] = askedAt
	}
}

// reachesSettlement reports whether settlement's leader answers, or most members do. One of those would relay any leader's
// messages. So if no block comes, settlement makes none, as in its failover, and no outage of the sequencers begins.
func (v *View) reachesSettlement(now time.Time) bool {
	members, reached := v.members, 0
	if v.status.Members != nil {
		members = v.status.Members.Voters
	}
	for _, member := range members {
		if now.Sub(v.noStatusAt[member]) <= answerLife {
			reached++
		}
	}
	return now.Sub(v.directStatusAt) <= answerLife || 2*reached > len(members)
}

// MayBeInOutage reports whether the record may excuse a leg that is promised now, as one that the sequencers were not there to
// deliver. Whoever runs its chain could see that coming, buy penalties, and drop the legs at the escrow's cost (G52).
func (v *View) MayBeInOutage(now time.Time) bool {
	g := v.network.Genesis
	isLate := now.Sub(v.statusAt) > time.Duration(g.SettlementBlockMs)*time.Millisecond+longestLateBlock
	if isLate && !v.reachesSettlement(now) {
		return true
	}
	if v.status.Unheard == 0 {
		return v.status.Height < v.silentUntil
	}
	return v.status.Unheard >= penalty.LongestSilence(g)
}
