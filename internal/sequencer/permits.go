package sequencer

import (
	"maps"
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
	wanted  uint64            // the highest index that the leader has asked for
	given   map[string]uint64 // for each replica, the highest index that it has permitted in this term
	earlier map[string]uint64 // for each replica, a bound on the indexes that it permitted in earlier terms
	decided uint64            // the highest index that one of those replicas has decided
}

func newPermits() permits { return permits{given: map[string]uint64{}, earlier: map[string]uint64{}} }

// givePermit returns this replica's answer to a leader, or nil if the replica may give none. A suspect replica may have
// forgotten that it left the leader's term.
func (s *Sequencer) givePermit(m *protocol.WantPermit) *protocol.Permit {
	barrier, trusted := s.Replica.Barrier()
	if !trusted || m.Term != s.Replica.Term() {
		return nil
	}
	permit := &protocol.Permit{Term: m.Term, Index: m.Index, Earlier: max(s.permitted, barrier), Decided: s.decided.Index}
	s.permitted = max(s.permitted, m.Index)
	return permit
}

// keepPermit records a replica's answer, if this replica still leads the term in which it asked.
func (s *Sequencer) keepPermit(from string, m *protocol.Permit) {
	leader := s.leadership
	if leader == nil || leader.term != m.Term {
		return
	}
	p := &leader.permits
	p.given[from] = max(p.given[from], m.Index)
	p.decided = max(p.decided, m.Decided)
	if _, known := p.earlier[from]; !known { // Later answers include the permits of this term.
		p.earlier[from] = m.Earlier
	}
}

// askForPermits asks every replica for a permit up to index, unless this leader has already asked for as much.
func (s *Sequencer) askForPermits(index uint64) {
	if p := &s.leadership.permits; index > p.wanted {
		p.wanted = index
		s.sendWantPermit()
	}
}

// askAgainForPermits repeats the leader's last question, if too few replicas have answered it.
func (s *Sequencer) askAgainForPermits() {
	if leader := s.leadership; leader != nil && !s.hasPermit(leader.permits.wanted) {
		s.sendWantPermit()
	}
}

func (s *Sequencer) sendWantPermit() {
	m := &protocol.WantPermit{Term: s.leadership.term, Index: s.leadership.permits.wanted}
	if own := s.givePermit(m); own != nil {
		s.keepPermit(s.Replica.Self, own)
	}
	for _, peer := range s.peers {
		s.host.Send(peer, m)
	}
}

// hasPermit reports whether a majority has permitted this leader to decide the entries up to index.
func (s *Sequencer) hasPermit(index uint64) bool {
	count := 0
	for _, given := range s.leadership.permits.given {
		if given >= index {
			count++
		}
	}
	return count >= s.Replica.Majority()
}

// permittedEarlier returns an index beyond which no earlier leader can have decided an entry. known is false until a
// majority has answered. The answers of any majority give such an index, so the lowest answers count.
func (s *Sequencer) permittedEarlier() (index uint64, known bool) {
	answers := slices.Sorted(maps.Values(s.leadership.permits.earlier))
	majority := s.Replica.Majority()
	if len(answers) < majority {
		return 0, false
	}
	return answers[majority-1], true
}
