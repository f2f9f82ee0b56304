package order

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
)

// A leader decides an entry only once a majority of the replicas knows that it is about to. Each of them gives the
// leader a permit for the entry's index, and remembers the highest index that it has permitted. A successor asks a
// majority for those indexes. Any two majorities share a replica, and a replica gives no permit for a term that it has
// left. So no earlier leader has decided, or ever will decide, an entry beyond the highest of them, and the successor
// may place such entries anew even if their leader is dead.
//
// A permit waits for no disk, because a disk could stall between the check of the time and the decision. A replica that
// restarts therefore forgets its permits. It answers as if it had permitted everything up to its recovery barrier,
// which lies beyond every entry that can be committed with a permit from before the restart.
//
// To ask for each permit would cost a round trip after the commit. So while commits are quick, the leader keeps a round
// open, in which a follower's timely acknowledgement is its permit (permitgiver.go). Such an early permit may be for an
// entry that then cannot be committed, because the other disks stall. If the leader died in that stall, its successor
// would have to keep the entry's blocks. So a leader that cannot use an early permit at once ends the round: it forgets
// the round's permits, and tells the followers how far it has used them. They forget the rest.

// earlyPermitLife is for how long a leader keeps an early permit for an uncommitted entry, or for a round trip if that
// is longer.
const earlyPermitLife = 2 * time.Millisecond

// Permits is what a leader has asked for and received in its term. The maps include the leader itself.
type Permits struct {
	replica     *raftlog.Replica
	permitGiver *PermitGiver
	sender      protocol.Sender
	peers       func() []string // the names of the other sequencers

	term    uint64
	wanted  uint64            // the highest index that the leader has resolved to decide, if it is permitted
	asked   uint64            // wanted, as of the last question
	given   map[string]uint64 // for each replica, the highest index that it has permitted in this term
	earlier map[string]uint64 // for each replica, a bound on the indexes that it permitted in earlier terms

	round  uint64            // rises each time that early permits are given back
	isOpen bool              // the followers may give early permits in this round
	early  map[string]uint64 // for each follower, its highest early permit of this round
	clocks map[string]uint64 // for each follower, the Clock of its last answer
	// unused is an early permit for an entry that was not committed at unusedSince.
	unused      uint64
	unusedSince time.Time
}

// NewPermits returns the permits of a new leader, which has yet to call Ask.
func NewPermits(
	replica *raftlog.Replica, permitGiver *PermitGiver, sender protocol.Sender, peers func() []string,
) *Permits {
	return &Permits{
		replica: replica, permitGiver: permitGiver, sender: sender, peers: peers, term: replica.Term(),
		given: map[string]uint64{}, earlier: map[string]uint64{},
		round: 1, early: map[string]uint64{}, clocks: map[string]uint64{},
	}
}

// Keep records a replica's answer, if it is for this term.
func (p *Permits) Keep(from string, m *protocol.Permit) {
	if p.term != m.Term || p.replica.IsReplaced(from, m.Incarnation) {
		return
	}
	// A replica that has permitted an index before will tell every successor so, just as if it had permitted it now.
	p.given[from] = max(p.given[from], m.Index, m.Earlier)
	p.clocks[from] = m.Clock
	if _, known := p.earlier[from]; !known { // Later answers include the permits of this term.
		p.earlier[from] = m.Earlier
	}
}

// KeepEarly records the early permit in a follower's envelope, if it is of this round.
func (p *Permits) KeepEarly(from string, m *protocol.Raft) {
	if m.Term == p.term && m.PermitRound == p.round && p.replica.Admits(from, m) {
		p.early[from] = max(p.early[from], m.PermitIndex)
	}
}

// want gives the leader's own permit up to index, and asks the others unless their early permits make a majority.
func (p *Permits) want(now time.Time, index uint64) {
	if index > p.wanted {
		p.wanted = index
		p.askSelf(now)
	}
	if p.asked < p.wanted && !p.Cover(p.wanted) {
		p.Ask(now)
	}
}

// Ask sends every replica the leader's question. The first answers of a term say how far earlier leaders can have
// decided. The question must be repeated in each timing.HeartbeatInterval, in case it was lost, and to keep a round open.
func (p *Permits) Ask(now time.Time) {
	p.asked = p.wanted
	p.askSelf(now)
	for _, peer := range p.peers() {
		p.sender.Send(peer, &protocol.WantPermit{Term: p.term, Index: p.wanted, Round: p.round, IsOpen: p.isOpen, Echo: p.clocks[peer]})
	}
}

func (p *Permits) askSelf(now time.Time) {
	if own := p.permitGiver.Give(now, &protocol.WantPermit{Term: p.term, Index: p.wanted}); own != nil {
		p.Keep(p.replica.Self, own)
	}
}

// openRound lets the followers give early permits.
func (p *Permits) openRound(now time.Time) {
	if !p.isOpen {
		p.isOpen = true
		p.Ask(now)
	}
}

// endRound gives back the early permits beyond wanted.
func (p *Permits) endRound(now time.Time) {
	if p.isOpen {
		p.round, p.isOpen, p.unused = p.round+1, false, 0
		clear(p.early)
		p.Ask(now)
	}
}

// giveBackUnused ends the round if an entry stays uncommitted although it has an early permit.
func (p *Permits) giveBackUnused(now time.Time) {
	if p.unused <= p.replica.Position().Applied.Index {
		p.unusedSince = now
		for _, index := range p.early {
			p.unused = max(p.unused, index)
		}
	} else if timing.Elapsed(p.unusedSince, now) >= max(earlyPermitLife, p.replica.Timing().RoundTrip) {
		p.endRound(now)
	}
}

// Cover reports whether a majority has permitted this leader to decide the entries up to index. Early permits count only
// up to wanted, since the end of their round takes back the others.
func (p *Permits) Cover(index uint64) bool {
	return p.replica.List().IsMajority(func(voter string) bool {
		given, hasAnswered := p.given[voter]
		return hasAnswered && max(given, min(p.early[voter], p.wanted)) >= index
	})
}

// PermittedEarlier returns an index beyond which no earlier leader can have decided an entry. known is false until a
// majority has answered. The answers of any majority give such an index, so the lowest answers count.
//
// An earlier leader's majority need not overlap this one if its log lacked the present list of sequencers. But it can
// then have committed only entries before that list's.
func (p *Permits) PermittedEarlier() (index uint64, known bool) {
	var answers []uint64
	for _, voter := range p.replica.List().Voters {
		if answer, hasAnswered := p.earlier[voter]; hasAnswered {
			answers = append(answers, answer)
		}
	}
	slices.Sort(answers)
	majority := p.replica.List().Majority()
	if len(answers) < majority {
		return 0, false
	}
	return max(answers[majority-1], p.replica.List().Since.Index), true
}
