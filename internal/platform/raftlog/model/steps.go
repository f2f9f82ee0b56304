package model

import "github.com/keelhaul/keelhaul/internal/platform/raftlog/voting"

// campaign makes a voter a candidate in the next term.
func (m *Model) campaign(s *state, a, _ int, _ uint8) bool {
	r := &s.replicas[a]
	if r.term == m.Terms || !r.last().voters.has(a) {
		return false
	}
	r.reach(r.term + 1)
	r.role, r.hasVoted, r.consents, r.trustedVotes = candidate, true, only(a), only(a)
	if r.isIntact {
		r.intactVotes = only(a)
	}
	m.countVotes(s, a)
	return true
}

// ask makes a candidate ask a voter for its vote, or hear the status of any other replica.
func (m *Model) ask(s *state, a, b int, _ uint8) bool {
	r, asked := &s.replicas[a], &s.replicas[b]
	if r.role != candidate || (r.restarted | r.consents | r.trustedVotes).has(b) {
		return false
	}
	isVoter := r.last().voters.has(b)
	switch {
	case !isVoter && asked.last().voters.has(b) && asked.isBetterThan(&r.log) && m.Flaw != IgnoresLaterList:
		return false
	case !isVoter && (asked.term < r.term || m.Flaw == IgnoresLearnersTerms):
	case !isVoter || asked.term > r.term || voting.MayHaveWon(standing(!r.isSuspect, r.isIntact), uint64(r.term), uint64(asked.term)):
		r.reach(asked.term)
		return true
	default:
		asked.reach(r.term)
		if asked.hasVoted || asked.isBetterThan(&r.log) {
			return true
		}
		asked.hasVoted = true
		if !asked.isSuspect {
			r.trustedVotes |= only(b)
		} else if asked.isIntact {
			r.intactVotes |= only(b)
		}
	}
	r.consents |= only(b)
	m.countVotes(s, a)
	return true
}

func standing(isTrusted, isIntact bool) voting.Standing {
	switch {
	case isTrusted:
		return voting.Trusted
	case isIntact:
		return voting.Intact
	}
	return voting.Suspect
}

// countVotes makes a leader of a candidate that has won, if its log has room for the term's first entry.
func (m *Model) countVotes(s *state, a int) {
	r := &s.replicas[a]
	list := r.last()
	// A replica is awaited until its removal has been committed.
	configured := (only(m.Replicas) - 1) &^ s.committed.last().removed
	var buffer [maxReplicas + 1]voting.Participant
	all := buffer[:0]
	for id := range m.Replicas {
		if (list.voters | configured).has(id) {
			all = append(all, voting.Participant{
				IsVoter: list.voters.has(id), Consents: (r.consents | r.trustedVotes).has(id),
				Standing: standing(r.trustedVotes.has(id) && (id != a || !r.isSuspect), r.intactVotes.has(id)),
			})
		}
	}
	if !r.consents.has(a) { // The candidate has noticed a restart, so this round cannot be unanimous.
		all = append(all, voting.Participant{})
	}
	outcome := voting.Decide(voting.Election{Candidate: standing(!r.isSuspect, r.isIntact), Participants: all})
	if outcome == voting.Open || r.length == m.Entries {
		return
	}
	if r.term >= s.committedIn && !r.holds(&s.committed, s.committed.length) {
		s.violation = leaderLacksEntry
	}
	intactVotes := r.intactVotes
	r.office = office{role: leader, restarted: r.restarted, author: s.restarts*maxReplicas + uint8(a)}
	switch outcome {
	case voting.WonUnanimously:
		r.cleared = list.voters
	case voting.WonByIntact:
		r.cleared = intactVotes
	}
	m.propose(s, a, a, 0)
}

// propose makes a leader append an entry, which is a barrier for each suspect replica whose incarnation it knows.
func (m *Model) propose(s *state, a, _ int, _ uint8) bool {
	return m.extend(s, a, s.replicas[a].last())
}

func (m *Model) extend(s *state, a int, list entry) bool {
	r := &s.replicas[a]
	if r.role != leader || r.length == m.Entries {
		return false
	}
	next := entry{term: r.term, author: r.author, voters: list.voters, removed: list.removed}
	for id := range m.Replicas {
		if s.replicas[id].isSuspect && !r.restarted.has(id) {
			next.barrierFor |= only(id)
		}
	}
	r.length++
	r.entries[r.length], r.match[a] = next, r.length
	s.commit(a, next.voters)
	return true
}

// change makes a leader promote a learner, or remove a voter. Safety must not depend on the health of either.
func (m *Model) change(s *state, a, b int, _ uint8) bool {
	r := &s.replicas[a]
	list, committed := r.last(), r.entries[r.commit]
	isSettled := committed.voters == list.voters && (committed.term == r.term || m.Flaw == ChangesBeforeOwnCommit)
	if r.role != leader || r.length == m.Entries || s.changes == m.Changes || !isSettled || list.removed.has(b) {
		return false
	}
	s.changes++
	list.removed |= list.voters & only(b)
	list.voters ^= only(b)
	return m.extend(s, a, list)
}

// replicate makes a leader bring another replica's log up to an index, and receive the acknowledgement.
func (m *Model) replicate(s *state, a, b int, index uint8) bool {
	r, to := &s.replicas[a], &s.replicas[b]
	if r.role != leader || index > r.length || index < r.match[b] || (r.restarted | r.last().removed).has(b) {
		return false
	}
	if to.term > r.term || (to.isSuspect && !r.cleared.has(b)) {
		return false
	}
	to.reach(r.term)
	to.office = office{}
	for i := uint8(1); i <= index; i++ {
		if i > to.length || to.entries[i].term != r.entries[i].term {
			to.truncate(i)
			to.entries[i] = r.entries[i]
		}
	}
	if !to.holds(&r.log, index) {
		s.violation = logsDiffer
	}
	to.checkTrust(b, min(index, r.commit))
	r.match[b] = index
	s.commit(a, r.last().voters)
	return true
}

func (r *replica) checkTrust(id int, commit uint8) {
	for _, e := range r.entries[:commit+1] {
		r.isSuspect = r.isSuspect && !e.barrierFor.has(id)
	}
	r.isIntact = r.isIntact && r.isSuspect
}

// commit makes a leader commit what a majority of some voters has acknowledged in its term.
func (s *state) commit(a int, voters set) {
	r := &s.replicas[a]
	for index := r.commit + 1; index <= r.length; index++ {
		var holders set
		for id, match := range r.match {
			if match >= index {
				holders |= only(id)
			}
		}
		if r.entries[index].term == r.term && holders.isMajorityOf(voters) {
			r.commit = index
		}
	}
	for _, e := range r.entries[:r.commit+1] {
		if e.term == r.term {
			r.cleared |= e.barrierFor
		}
	}
	r.checkTrust(a, r.commit)
	if !r.holds(&s.committed, min(r.commit, s.committed.length)) {
		s.violation = commitsDiffer
	}
	for s.committed.length < r.commit {
		s.committed.length++
		e := r.entries[s.committed.length]
		e.barrierFor = 0
		s.committed.entries[s.committed.length], s.committedIn = e, r.term
	}
}

// notice makes a candidate or a leader learn that another replica has restarted.
func (m *Model) notice(s *state, a, b int, _ uint8) bool {
	r := &s.replicas[a]
	if !r.restarted.has(b) {
		return false
	}
	r.restarted &^= only(b)
	if r.role == candidate { // Raft keeps the votes that it has been shown.
		r.consents, r.intactVotes = 0, 0
		return true
	}
	r.cleared &^= only(b)
	r.match[b] = 0
	if m.Flaw == ResetWithoutPlaceholder {
		s.commit(a, r.last().voters&^only(b))
	}
	return true
}

// restart starts a replica again on its disk as it is.
func (m *Model) restart(s *state, a, _ int, _ uint8) bool {
	if s.restarts == m.Restarts {
		return false
	}
	s.restarts++
	s.replicas[a].isIntact = m.HasAnchors && (s.replicas[a].isIntact || !s.replicas[a].isSuspect)
	s.replicas[a].office, s.replicas[a].isSuspect = office{}, m.Flaw != TrustsAtOnce
	for id := range m.Replicas {
		r := &s.replicas[id]
		if r.role != follower {
			r.restarted |= only(a)
		}
		for i := range r.entries {
			r.entries[i].barrierFor &^= only(a)
		}
	}
	return true
}

// restartOnOldDisk starts a replica again with only its first entries, and without its term and its vote.
func (m *Model) restartOnOldDisk(s *state, a, _ int, length uint8) bool {
	r := &s.replicas[a]
	if s.restarts == m.Restarts || length > r.length {
		return false
	}
	survives := false
	for id := range m.Replicas {
		keepsAll := s.replicas[id].holds(&s.committed, s.committed.length) && (id != a || length >= s.committed.length)
		survives = survives || (keepsAll && s.committed.last().voters.has(id))
	}
	if !survives {
		return false
	}
	r.truncate(length)
	r.term, r.hasVoted, r.isSuspect, r.isIntact = r.last().term, false, true, false
	return m.restart(s, a, a, 0)
}
