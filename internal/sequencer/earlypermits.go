package sequencer

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// While commits are quick, a permit costs no round trip of its own. The leader asks for it in the Raft envelope that
// carries the entry, and a follower gives it with its acknowledgement.
//
// Such an early permit may be for an entry that then stalls. If the leader died in that stall, its successor would have
// to keep the entry's outdated blocks (G19). So when a commit is slow, the leader begins a new round: it forgets the early
// permits that it has not used, and its envelopes tell the followers to forget them too. It then asks as permits.go
// describes. No round goes below a permit that the leader has used, so safety depends on none of this timing.

// earlyPermitLife is how long a commit may take before the leader gives back its early permits. A follower gives none
// whose fsync took longer, because the leader may have died meanwhile.
const earlyPermitLife = 3 * time.Millisecond

// earlyPermits is what a leader has asked for and received in its present round.
type earlyPermits struct {
	round  uint64
	wanted uint64
	given  map[string]uint64
	used   uint64 // the highest index for which the leader counts on early permits, of any round
}

// An earlyGrant is what a follower has been asked for, and has given, in the last round that it knows.
type earlyGrant struct {
	term, round   uint64
	wanted, given uint64
	wantedAt      time.Time // when wanted last changed, or zero if that question may have been old
	heardAt       time.Time // when the leader's last envelope was read
	// beat is the Raft.Beat of this replica's last envelope, and silentBeat is what it was when a silence last ended.
	beat, silentBeat uint64
}

// stampPermit adds the leader's question, or a follower's answer, to an envelope that is about to leave.
func (s *Sequencer) stampPermit(m *protocol.Raft) {
	if leader := s.leadership; leader == nil {
		s.permitGiver.giveEarly(m)
	} else if early := &leader.permits.early; leader.term == m.Term {
		early.wanted = max(early.wanted, leader.proposer.earlyIndex)
		m.PermitRound, m.PermitWanted = early.round, early.wanted
	}
}

// readPermit takes what stampPermit has added to an envelope of this log and term.
func (s *Sequencer) readPermit(from string, m *protocol.Raft) {
	switch leader := s.leadership; {
	case m.LogID != s.Replica.LogID || m.Term != s.Replica.Term():
	case m.Leading:
		s.permitGiver.noteWanted(m)
	case leader != nil && leader.term == m.Term && leader.permits.early.round == m.PermitRound:
		given := leader.permits.early.given
		given[from] = max(given[from], m.PermitGiven)
	}
}

// enterTerm makes the early permits of an earlier term permanent, since only their leader could give them back.
func (g *permitGiver) enterTerm(term uint64) {
	if g.early.term != term {
		g.permitted = max(g.permitted, g.early.given)
		g.early = earlyGrant{term: term, beat: g.early.beat}
	}
}

func (g *permitGiver) noteWanted(m *protocol.Raft) {
	g.enterTerm(m.Term)
	e := &g.early
	if elapsed(e.heardAt, g.now) > slowHeartbeatInterval {
		e.silentBeat = e.beat
	}
	e.heardAt = g.now
	if m.PermitRound > e.round || (m.PermitRound == e.round && m.PermitWanted > e.wanted) {
		e.round, e.wanted, e.wantedAt = m.PermitRound, m.PermitWanted, g.now
		e.given = min(e.given, e.wanted)
		// After a silence, as when this process was paused, a question may have waited in a socket since its leader was
		// lost. Only one that echoes a later envelope has not.
		if m.Echo <= e.silentBeat {
			e.wantedAt = time.Time{}
		}
	}
}

// giveEarly permits the entries that the leader has just asked for, as far as they are on this replica's disk.
func (g *permitGiver) giveEarly(m *protocol.Raft) {
	e := &g.early
	e.beat = m.Beat
	if m.Suspect || m.Term != e.term {
		return
	}
	if m.DurableTerm == e.term && elapsed(e.wantedAt, g.Replica.Now()) <= earlyPermitLife {
		e.given = max(e.given, min(e.wanted, m.DurableIndex))
	}
	m.PermitRound, m.PermitGiven = e.round, e.given
}

// useEarly turns the early permits for an entry into ordinary ones, if they and the leader's own make a majority.
func (p *permits) useEarly(index uint64) {
	hasGiven := func(voter string) bool { return voter == p.Replica.Self || p.early.given[voter] >= index }
	if index <= p.early.used || !p.Replica.List().IsMajority(hasGiven) {
		return
	}
	if own := p.permitGiver.give(&protocol.WantPermit{Term: p.term, Index: index}); own != nil {
		p.keep(p.Replica.Self, own)
	}
	p.early.used = index
	for peer, given := range p.early.given {
		p.given[peer] = max(p.given[peer], min(given, index))
	}
}

// giveBackEarly begins a new round, if the leader has asked for early permits that it has not used.
func (p *permits) giveBackEarly() {
	if e := &p.early; e.wanted > e.used {
		e.round++
		e.wanted = e.used
		clear(e.given)
		p.Replica.SendHeartbeats()
	}
}

// commitIsSlow reports whether an entry has waited for its commit for longer than earlyPermitLife.
func (p *proposer) commitIsSlow() bool {
	return len(p.uncommitted) > 0 && elapsed(p.uncommitted[0].at, p.now) > earlyPermitLife
}

// isKeepingUp reports whether no undecided entry is inherited or may be late. A permit covers all earlier entries too.
func (p *proposer) isKeepingUp() bool {
	held := p.keeper.held
	return !p.commitIsSlow() && (len(held) == 0 || elapsed(held[0].proposal.at, p.now) < commitAllowance/2)
}
