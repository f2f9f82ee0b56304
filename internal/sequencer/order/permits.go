package order

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
)

// A leader decides an entry only once a majority of the replicas knows that it is about to. Each of them gives the
// leader a permit for the entry's index, and remembers the highest index that it has permitted. A successor asks a
// majority for those indexes. Any two majorities share a replica, and a replica gives no permit for a term that it has
// left. So no earlier leader has decided, or ever will decide, an entry beyond the highest of them, and the successor
// may place such entries anew even if their leader is dead.
//
// A permit waits for no disk, because a disk could stall between the check of the time and the decision. A replica that
// restarts therefore forgets its permits. It answers as if it had permitted everything up to its recovery barrier,
// which lies beyond every entry that was committed before the restart.

// Permits is what a leader has asked for and received in its term. The maps include the leader itself.
type Permits struct {
	replica     *raftlog.Replica
	permitGiver *PermitGiver
	sender      protocol.Sender
	peers       func() []string // the names of the other sequencers

	term    uint64
	wanted  uint64            // the highest index that the leader has asked for
	given   map[string]uint64 // for each replica, the highest index that it has permitted in this term
	earlier map[string]uint64 // for each replica, a bound on the indexes that it permitted in earlier terms
}

// NewPermits returns the permits of a new leader, which has yet to call AskForEarlier.
func NewPermits(
	replica *raftlog.Replica, permitGiver *PermitGiver, sender protocol.Sender, peers func() []string,
) *Permits {
	return &Permits{
		replica: replica, permitGiver: permitGiver, sender: sender, peers: peers, term: replica.Term(),
		given: map[string]uint64{}, earlier: map[string]uint64{},
	}
}

// A PermitGiver answers the leaders that ask this replica for permits.
type PermitGiver struct {
	replica *raftlog.Replica

	permitted uint64 // the highest index for which this replica has given a permit since its start
}

// NewPermitGiver returns the giver of a replica that has just started.
func NewPermitGiver(replica *raftlog.Replica) *PermitGiver {
	return &PermitGiver{replica: replica}
}

// Give returns this replica's answer to a leader, or nil if the replica may give none. A suspect replica may have
// forgotten that it left the leader's term.
func (g *PermitGiver) Give(m *protocol.WantPermit) *protocol.Permit {
	trust := g.replica.Trust()
	if !trust.IsTrusted || m.Term != g.replica.Term() {
		return nil
	}
	permit := &protocol.Permit{Term: m.Term, Index: m.Index, Earlier: max(g.permitted, trust.Barrier), Incarnation: trust.Incarnation}
	g.permitted = max(g.permitted, m.Index)
	return permit
}

// Keep records a replica's answer, if it is for this term.
func (p *Permits) Keep(from string, m *protocol.Permit) {
	if p.term != m.Term || p.replica.IsReplaced(from, m.Incarnation) {
		return
	}
	// A replica that has permitted an index before will tell every successor so, just as if it had permitted it now.
	p.given[from] = max(p.given[from], m.Index, m.Earlier)
	if _, known := p.earlier[from]; !known { // Later answers include the permits of this term.
		p.earlier[from] = m.Earlier
	}
}

// askFor asks every replica for a permit up to index, unless this leader has already asked for as much.
func (p *Permits) askFor(index uint64) {
	if index > p.wanted {
		p.wanted = index
		p.send()
	}
}

// AskAgain repeats the leader's last question, if too few replicas have answered it.
func (p *Permits) AskAgain() {
	if !p.Cover(p.wanted) {
		p.send()
	}
}

// AskForEarlier puts a new leader's first question. The answers say how far earlier leaders can have decided.
func (p *Permits) AskForEarlier() { p.send() }

func (p *Permits) send() {
	m := &protocol.WantPermit{Term: p.term, Index: p.wanted}
	if own := p.permitGiver.Give(m); own != nil {
		p.Keep(p.replica.Self, own)
	}
	for _, peer := range p.peers() {
		p.sender.Send(peer, m)
	}
}

// Cover reports whether a majority has permitted this leader to decide the entries up to index.
func (p *Permits) Cover(index uint64) bool {
	return p.replica.List().IsMajority(func(voter string) bool {
		given, hasAnswered := p.given[voter]
		return hasAnswered && given >= index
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
