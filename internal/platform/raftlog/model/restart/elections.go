package restart

import (
	"math"

	"github.com/keelhaul/keelhaul/internal/platform/raftlog/voting"
)

// unproven is the answer of a witness that lies.
const unproven = math.MaxUint8

var chainNames = [maxWitnesses]string{"a", "b", "c", "d"}

// needsEra reports whether a term is too early for an election by replicas that are not trusted.
func (w *world) needsEra(term uint8) bool {
	return w.HasEras && w.Flaw != TakesNoEra && term <= w.lastEra
}

// campaign makes a replica a candidate in the next term.
func (w *world) campaign(a int) bool {
	mc := &w.machines[a]
	term := mc.term + 1
	if mc.standing != voting.Trusted && w.needsEra(term) {
		term = w.lastEra + 1
	}
	if mc.role == down || (term > w.Terms && !w.isTrial) {
		return false
	}
	if w.HasEras {
		w.highestTerm = max(w.highestTerm, term)
	}
	w.reach(a, term)
	w.Tell("in term %d", int(term))
	mc.role, mc.hasVoted = candidate, true
	if !w.AsksEarly || w.isTrial {
		w.voteForSelf(a)
	}
	return true
}

// voteForSelf makes a candidate's own vote durable, and counts it.
func (w *world) voteForSelf(a int) bool {
	if w.machines[a].role != candidate || w.viewOf(a, a).consents {
		return false
	}
	w.write(a, func() { w.countVote(a, a) })
	return true
}

// ask makes a candidate ask for a vote.
func (w *world) ask(a, b int) bool {
	mc, asked := &w.machines[a], &w.machines[b]
	if mc.role != candidate || !w.canTalk(a, b) || w.viewOf(a, b).consents {
		return false
	}
	if !w.greet(a, b) || mc.role != candidate {
		return true
	}
	mayRepeat := w.Flaw == IntactRepeatsTerm && mc.standing == voting.Intact
	if asked.term > mc.term || (!mayRepeat && voting.MayHaveWon(mc.standing, uint64(mc.term), uint64(asked.term))) {
		w.reach(a, asked.term)
		w.write(a, func() {})
		return true
	}
	w.reach(b, mc.term)
	chosen := &w.viewOf(b, a).isChosen
	grants := (!asked.hasVoted || *chosen) && !mc.end().isBefore(asked.end())
	asked.hasVoted, *chosen = asked.hasVoted || grants, grants && w.AsksEarly
	w.write(b, func() {
		if grants {
			w.countVote(a, b)
		}
	})
	return true
}

// consult makes a candidate hear a witness.
func (w *world) consult(a, witness int) bool {
	mc := &w.machines[a]
	if mc.role != candidate {
		return false
	}
	mc.answers[witness] = w.witnessed[witness]
	if w.lastWitnessLies && witness == w.Witnesses-1 {
		mc.answers[witness] = unproven
	}
	w.decide(a)
	return true
}

// countVote gives candidate a the vote of b. Answers from before that voter's start count no more.
func (w *world) countVote(a, b int) {
	mc, voter, p := &w.machines[a], &w.machines[b], &w.viewOf(a, b).peer
	if p.isNewerThanAnswers && w.Flaw != KeepsOldAnswers {
		mc.answers = [maxWitnesses]uint8{}
		for name := range w.Voters {
			w.views[a][name].isNewerThanAnswers = false
		}
	}
	isCopy := func(id int) bool { return w.machines[id].faults&wentBack != 0 }
	*p = peer{
		machine: w.tagOf(b), consents: true, standing: voter.standing,
		owesMore:      mc.end().isBefore(voter.anchor.owed) && w.Flaw != IgnoresOwed,
		hasLostAnchor: voter.anchor.wasLost && w.Flaw != LostAnchorOwesNothing,
		hadForgotten:  w.hasForgotten(b), hadGoneBack: isCopy(b), wasBlank: voter.faults.isBlank(), vouched: voter.vouched,
		wasDamaged:   voter.faults&damaged != 0,
		wasKnownCopy: (isCopy(b) && mc.sawLater) || (isCopy(a) && voter.sawLater),
	}
	w.decide(a)
}

// witnessesOf returns what a candidate has heard from the witnesses.
func (w *world) witnessesOf(mc *machine, all []voting.Witness) []voting.Witness {
	for witness, length := range mc.answers[:w.Witnesses] {
		v := voting.Witness{Kind: voting.ChainNode, Voice: chainNames[witness], HasAnswered: length > 0}
		v.HasProof = length != unproven || w.Flaw == BelievesChains
		v.KnowsMore = length == unproven || mc.end().isBefore(w.committed.at(length))
		switch w.Flaw {
		case NeedsNoVoices:
			v.HasAnswered = true
		case IgnoresObjections:
			v.HasProof = false
		}
		all = append(all, v)
	}
	return all
}

// decide makes a leader of a candidate that has won, if its log has room for the term's first entry.
func (w *world) decide(a int) {
	mc := &w.machines[a]
	var participants [maxVoters]voting.Participant
	for name := range w.Voters {
		p := &w.views[a][name].peer
		participants[name] = voting.Participant{
			IsVoter: true, Standing: p.standing, Consents: p.consents, OwesMore: p.owesMore, HasLostAnchor: p.hasLostAnchor,
		}
	}
	var witnesses [maxWitnesses]voting.Witness
	e := voting.Election{
		Candidate: mc.standing, Participants: participants[:w.Voters], Witnesses: w.witnessesOf(mc, witnesses[:0]),
		LogInDoubt: w.needsEra(mc.term) || (w.Flaw == AwaitsEveryWitness && mc.answers[w.Witnesses-1] == 0),
	}
	outcome := voting.Decide(e)
	if outcome == voting.Open || outcome == voting.HeldByDoubt || (mc.length >= w.Entries && !w.isTrial) {
		return
	}
	w.Tell([...]string{
		voting.WonByTrusted: "%d wins by trusted voters", voting.WonByIntact: "%d wins by intact voters",
		voting.WonUnanimously: "%d wins unanimously",
	}[outcome], a)
	w.judgeVictory(a, outcome)

	isUnanimous := outcome == voting.WonUnanimously
	mc.office = office{role: leader, author: min(w.leaders[mc.term], 1<<authorBits-1)}
	if isUnanimous && w.Flaw != UnanimousCommitsEarly {
		mc.awaitsAll = mc.length + 1
	}
	w.leaders[mc.term]++
	for name := range w.Voters {
		p := &w.views[a][name].peer
		isIntact := p.consents && p.standing == voting.Intact
		*p = peer{
			machine: p.machine, isCleared: isUnanimous || (outcome == voting.WonByIntact && isIntact),
			awaitsBarrier: mc.awaitsAll != 0 && p.standing != voting.Trusted && w.Flaw != UnanimousSkipsBarriers,
		}
		if w.Flaw == ReplicatesToSuspects && outcome == voting.WonByIntact {
			p.machine, p.isCleared = 1, true
		}
	}
	w.propose(a)
}

// judgeVictory checks a new leader, and says what is outside the guarantee:
//
//   - an intact majority with a voter whose anchor has gone back, or is a copy;
//   - a unanimous election with such a voter, in which most voters are blank or have a damaged directory;
//   - a unanimous election in which most voters are blank.
//
// Even then, no witness that answered may have known better, nor most witnesses, nor a voter that the copy has met.
func (w *world) judgeVictory(a int, outcome voting.Outcome) {
	mc := &w.machines[a]
	blank, damagedOnly, vouched := 0, 0, uint8(0)
	var hadForgotten, hadGoneBack, wasKnownCopy bool
	for name := range w.Voters {
		p := &w.views[a][name].peer
		if !p.consents || (p.standing == voting.Suspect && outcome != voting.WonUnanimously) {
			continue
		}
		hadForgotten, wasKnownCopy = hadForgotten || p.hadForgotten, wasKnownCopy || p.wasKnownCopy
		hadGoneBack, vouched = hadGoneBack || p.hadGoneBack, max(vouched, p.vouched)
		if p.wasBlank {
			blank++
		} else if p.wasDamaged {
			damagedOnly++
		}
	}
	if outcome != voting.WonByTrusted {
		for _, length := range mc.answers[:w.Witnesses] {
			if length != unproven {
				vouched = max(vouched, length)
			}
		}
		w.require(mc.holds(&w.committed, vouched), OverruledWitness)
	}
	switch outcome {
	case voting.WonByIntact:
		w.require(!wasKnownCopy, OverruledVoter)
		w.isExcused = w.isExcused || hadGoneBack
	case voting.WonUnanimously:
		w.isExcused = w.isExcused || 2*blank > w.Voters || (hadGoneBack && 2*(blank+damagedOnly) > w.Voters)
	}
	w.require(!hadForgotten || outcome == voting.WonUnanimously, CountedTooEarly)
	w.require(w.leaders[mc.term] == 0, TwoLeaders)
	w.require(mc.term < w.committedIn || mc.holds(&w.committed, w.committed.length), LostCommit)
}
