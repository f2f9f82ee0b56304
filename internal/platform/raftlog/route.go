package raftlog

import (
	"cmp"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/keelhaul/keelhaul/internal/platform/overdue"
)

// The route is the order in which the followers relay entries to each other (relay.go). The leader chooses it by what
// their envelopes say of their logs. A follower that is late or silent moves to the end, where nobody depends on it.
// So trouble changes the order, and does not add to what the leader sends, just when its link may be the trouble. Only
// a follower that answers the leader, and yet does not get what is relayed to it, is sent its own copy.

const (
	// directTime is for how long a follower gets its own copy before a relay is tried again.
	directTime = 10 * time.Second
	// maxUnwrittenEntries is how many committed entries a prompt follower's disk may lack. At twice as many, raft may
	// stop sending it entries.
	maxUnwrittenEntries = inflightBytes / messageBytes / 2
)

// A relayGrade says how well a follower would relay. A lower one is better.
type relayGrade int

const (
	prompt relayGrade = iota
	late              // The follower trails whoever sends it the entries, or could not keep up for long.
	silent
)

// routing is a leader's choice of relays.
type routing struct {
	wantsRelays bool
	route       []uint64 // route holds raft IDs. It is empty unless this replica leads, and wants relays.
	routeSlack  overdue.Slack
	// reportedIndex is the end of the log as of this follower's last envelope to its leader.
	reportedIndex uint64
}

// A routeStop is what a leader knows of one follower's part in the route.
type routeStop struct {
	lastIndex uint64   // lastIndex is the end of the follower's log, durable or not.
	sentIndex uint64   // sentIndex is the end of the last append that it was sent.
	via       []uint64 // via holds the relays of that append, in order.
	grade     relayGrade
	// trailing times how far the follower is behind its source, and transit how long an append takes to reach it.
	trailing, transit overdue.Watch[uint64]
	directUntil       time.Duration // directUntil is a reading of Replica.clock.
}

// SetRelaying says whether the followers should relay entries while this replica leads. They must all be able to.
func (r *Replica) SetRelaying(wanted bool) { r.wantsRelays = wanted }

// PromptFollowers returns the followers on the route that get the entries and answer without delay, in its order.
func (r *Replica) PromptFollowers() (names []string) {
	for _, id := range r.route {
		if p := r.peer(id); p.grade == prompt && p.roundTrip <= r.Patience()+r.routeSlack.Duration {
			names = append(names, r.Members[id-1])
		}
	}
	return names
}

// Patience returns how long a leader waits for work that it has left to a follower, on a calm network.
func (r *Replica) Patience() time.Duration {
	return r.heartbeatInterval() + min(2*r.roundTrip, r.ElectionTimeout/4)
}

// owesReport reports whether this follower should tell a peer, its leader, of new entries that its disk is slow to write.
// The leader would otherwise take it for a relay that is stuck.
func (r *Replica) owesReport(p *peer) bool {
	return r.wantsRelays && r.reportedIndex != r.store.last() && r.clock()-p.sentAt >= r.heartbeatInterval()/3
}

// chooseRelays returns the followers by way of which an append that ends at last goes to another.
func (r *Replica) chooseRelays(to, last uint64) []uint64 {
	p := r.peer(to)
	p.sentIndex, p.via = last, nil
	if r.clock() < p.directUntil {
		return nil
	}
	for _, id := range slices.Backward(r.route[:max(slices.Index(r.route, to), 0)]) {
		// The append follows the relay's own entries, and so cannot overtake them.
		if relay := r.peer(id); relay.grade != silent && relay.sentIndex >= last && !slices.Contains(relay.via, to) {
			p.via = append(slices.Clone(relay.via), id)
			break
		}
	}
	return p.via
}

// updateRoute grades the followers and puts them in order.
func (r *Replica) updateRoute(passed time.Duration) {
	term := r.Term()
	if len(r.route) == 0 && !(r.wantsRelays && r.LeadsIn(term)) {
		return
	}
	r.routeSlack.Fade(passed)
	patience := r.Patience() + r.routeSlack.Duration
	for i := range r.peers {
		id, p := uint64(i+1), &r.peers[i]
		isListed := r.isVoter(id) || slices.Contains(r.list.Learners, r.Members[i])
		belongs := r.wantsRelays && r.LeadsIn(term) && id != r.id && isListed && r.mayReplicate(p, term) && !r.isLost(p.silence)
		switch place := slices.Index(r.route, id); {
		case belongs && place >= 0:
			r.gradeStop(p, place, passed, patience)
		case belongs:
			p.routeStop = routeStop{lastIndex: p.lastIndex, grade: late, directUntil: p.directUntil}
			r.route = append(r.route, id)
		case place >= 0:
			r.route = slices.Delete(r.route, place, place+1)
		}
	}
	byGrade := func(a, b uint64) int { return cmp.Compare(r.peer(a).grade, r.peer(b).grade) }
	if !slices.IsSortedFunc(r.route, byGrade) {
		first := r.route[0]
		if slices.SortStableFunc(r.route, byGrade); r.route[0] != first {
			r.routeSlack.Grow(patience)
		}
	}
	for i := range r.peers {
		id, p := uint64(i+1), &r.peers[i]
		ahead := r.route[:max(slices.Index(r.route, id), 0)]
		hasFailed := func(relay uint64) bool { return !slices.Contains(ahead, relay) || r.peer(relay).grade == silent }
		if slices.ContainsFunc(p.via, hasFailed) {
			p.via, p.sentIndex = nil, 0
			r.sendAgain(id)
		}
	}
}

// gradeStop measures the follower at a place of the route.
func (r *Replica) gradeStop(p *peer, place int, passed, patience time.Duration) {
	atSource := r.store.last()
	if len(p.via) > 0 {
		atSource = r.peer(p.via[len(p.via)-1]).lastIndex
	}
	trailsBy := p.trailing.Observe(passed, p.lastIndex >= p.trailing.Goal, atSource)
	isJustHeard := p.silence <= passed
	isUnfit := !p.canLead || p.durable.Index+maxUnwrittenEntries < r.applied.Index
	switch {
	case p.silence > patience+r.heartbeatInterval():
		p.grade = silent
	case p.grade == silent && !isJustHeard:
	case trailsBy > patience || isUnfit || p.grade == silent:
		p.grade = late
	case trailsBy == 0 && isJustHeard:
		p.grade = prompt
	}

	transitLimit := 2 * r.ElectionTimeout
	hasGoal := func(voter string) bool { return voter == r.Self || r.peer(r.idOf(voter)).lastIndex >= p.transit.Goal }
	if holdsUpCommits := !r.list.IsMajority(hasGoal); holdsUpCommits {
		transitLimit = patience + r.Patience()
	}
	isRelayBlameless := len(p.via) == 0 || p.grade == silent || p.lastIndex >= p.transit.Goal
	if p.transit.Observe(passed, isRelayBlameless, min(p.sentIndex, atSource)) > transitLimit {
		r.Log.Warn("entries do not get from one follower to another, so the leader sends them twice; check their link",
			"from", r.Members[p.via[len(p.via)-1]-1], "to", r.Members[r.route[place]-1])
		p.directUntil, p.via = r.clock()+directTime, nil
		r.sendAgain(r.route[place])
	}
}

// sendAgain makes raft send a follower all that it has not acknowledged, without the round trip of a probe. This is
// departure 16 in doc.go.
func (r *Replica) sendAgain(id uint64) {
	if progress := r.progressOf(id); r.LeadsIn(r.Term()) && progress.State == tracker.StateReplicate {
		r.raft.ReportUnreachable(id)
		r.stepRaft(&pb.Message{Type: pb.MsgAppResp.Enum(), From: &id, To: &r.id, Term: new(r.Term()), Index: &progress.Match})
	}
}

// sortByRoute orders raft's messages so that a relay is sent its entries before it is asked to pass them on.
func (r *Replica) sortByRoute(messages []*pb.Message) {
	if len(r.route) > 0 {
		place := func(m *pb.Message) uint { return uint(slices.Index(r.route, m.GetTo())) } // Others come last.
		slices.SortStableFunc(messages, func(a, b *pb.Message) int { return cmp.Compare(place(a), place(b)) })
	}
}
