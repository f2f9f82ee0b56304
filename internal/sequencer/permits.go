package sequencer

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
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

// permits is what a leader has asked for and received in its term. The maps include the leader itself.
type permits struct {
	*environment
	permitGiver *permitGiver

	term    uint64
	wanted  uint64            // the highest index that the leader has asked for
	given   map[string]uint64 // for each replica, the highest index that it has permitted in this term
	earlier map[string]uint64 // for each replica, a bound on the indexes that it permitted in earlier terms
}

// A permitGiver answers the leaders that ask this replica for permits.
type permitGiver struct {
	*environment
	keeper *bookkeeper

	permitted uint64 // the highest index for which this replica has given a permit since its start
}

// give returns this replica's answer to a leader, or nil if the replica may give none. A suspect replica may have
// forgotten that it left the leader's term.
func (g *permitGiver) give(m *protocol.WantPermit) *protocol.Permit {
	trust := g.Replica.Trust()
	if !trust.IsTrusted || m.Term != g.Replica.Term() {
		return nil
	}
	permit := &protocol.Permit{Term: m.Term, Index: m.Index, Earlier: max(g.permitted, trust.Barrier), Incarnation: trust.Incarnation}
	g.permitted = max(g.permitted, m.Index)
	return permit
}

// keep records a replica's answer, if it is for this term.
func (p *permits) keep(from string, m *protocol.Permit) {
	if p.term != m.Term || p.Replica.IsReplaced(from, m.Incarnation) {
		return
	}
	// A replica that has permitted an index before will tell every successor so, just as if it had permitted it now.
	p.given[from] = max(p.given[from], m.Index, m.Earlier)
	if _, known := p.earlier[from]; !known { // Later answers include the permits of this term.
		p.earlier[from] = m.Earlier
	}
}

// askFor asks every replica for a permit up to index, unless this leader has already asked for as much.
func (p *permits) askFor(index uint64) {
	if index > p.wanted {
		p.wanted = index
		p.send()
	}
}

// askAgain repeats the leader's last question, if too few replicas have answered it.
func (p *permits) askAgain() {
	if !p.cover(p.wanted) {
		p.send()
	}
}

func (p *permits) send() {
	m := &protocol.WantPermit{Term: p.term, Index: p.wanted}
	if own := p.permitGiver.give(m); own != nil {
		p.keep(p.Replica.Self, own)
	}
	for _, peer := range p.peers {
		p.host.Send(peer, m)
	}
}

// cover reports whether a majority has permitted this leader to decide the entries up to index.
func (p *permits) cover(index uint64) bool {
	return p.Replica.List().IsMajority(func(voter string) bool {
		given, hasAnswered := p.given[voter]
		return hasAnswered && given >= index
	})
}

// permittedEarlier returns an index beyond which no earlier leader can have decided an entry. known is false until a
// majority has answered. The answers of any majority give such an index, so the lowest answers count.
//
// An earlier leader's majority need not overlap this one if its log lacked the present list of sequencers. But it can
// then have committed only entries before that list's.
func (p *permits) permittedEarlier() (index uint64, known bool) {
	var answers []uint64
	for _, voter := range p.Replica.List().Voters {
		if answer, hasAnswered := p.earlier[voter]; hasAnswered {
			answers = append(answers, answer)
		}
	}
	slices.Sort(answers)
	majority := p.Replica.List().Majority()
	if len(answers) < majority {
		return 0, false
	}
	return max(answers[majority-1], p.Replica.List().Since.Index), true
}
