package raftlog

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/voting"
)

// This file holds back the votes for this replica until voting.Decide lets them count.

// A voteTally collects the votes that were granted in one round, pre-vote or vote, of this replica's campaign.
type voteTally struct {
	kind   pb.MessageType
	term   uint64
	grants []grant // grants is indexed by raft ID minus one.
	// delayed is set while the votes would do, and a doubt, a witness or an anchor keeps them from counting.
	delayed bool
}

// A grant is a vote, with the voter as it stood then. The Message is nil if no vote has arrived.
type grant struct {
	*pb.Message
	Voter
}

// A Voter is a voter as this replica has last heard it.
type Voter struct {
	Name    string
	IsHeard bool // IsHeard says that it has been heard lately.
	// Standing is Trusted for one that has yet to be heard, since it is not known to be less.
	Standing voting.Standing
	// KnownCommit, Owed and HasLostAnchor are as in its Trust. A replica of the release before has lost its anchor.
	KnownCommit, Owed protocol.Basis
	HasLostAnchor     bool
}

// Voters returns the voters of the last list in the log.
func (r *Replica) Voters() (all []Voter) {
	for _, id := range r.store.Members.Voters {
		all = append(all, r.voter(id))
	}
	return all
}

func (r *Replica) voter(id uint64) Voter {
	if id == r.id {
		return Voter{r.Self, true, r.standing(), r.knownCommit(), r.notes.Owed, r.notes.WasLost || !r.hasAnchor}
	}
	p := r.peer(id)
	return Voter{r.Members[id-1], r.isHeard(id), standingOf(p.suspect, p.intact), p.knownCommit, p.owed, !p.vouchesForEnd}
}

// isHeard reports whether a replica is this one, or has been heard lately.
func (r *Replica) isHeard(id uint64) bool {
	p := r.peer(id)
	return id == r.id || (p.incarnation != 0 && !r.isLost(p.Silence))
}

// A census is what the voters that this replica hears could achieve.
type census struct {
	// tooFewTrusted says that the trusted voters cannot elect a leader by themselves.
	tooFewTrusted bool
	// hasIntactMajority says that most voters are heard, and are intact or trusted.
	hasIntactMajority bool
	// ticket is described at Trust.Incarnations.
	ticket uint64
}

func (r *Replica) takeCensus() (c census) {
	var heard, intact, notSuspect, mayBeTrusted, promptlyTrusted int
	for _, id := range r.store.Members.Voters {
		p := r.peer(id)
		standing, incarnation := standingOf(p.suspect, p.intact), p.incarnation
		if id == r.id {
			standing, incarnation = r.standing(), r.incarnation
		}
		if r.isHeard(id) {
			heard, c.ticket = heard+1, c.ticket^incarnation
			intact += countIf(standing == voting.Intact)
			notSuspect += countIf(standing != voting.Suspect)
		}
		mayBeTrusted += countIf(standing == voting.Trusted)
		promptlyTrusted += countIf(standing == voting.Trusted && (id == r.id || (p.Silence < r.ElectionTimeout && r.canAcknowledge(p))))
	}
	majority := r.list.Majority()
	c.hasIntactMajority = notSuspect >= majority
	c.tooFewTrusted = mayBeTrusted < majority || (c.hasIntactMajority && intact > 0 && promptlyTrusted < majority)
	couldWin := c.hasIntactMajority || heard == len(r.store.Members.Voters)
	if c.ticket |= 1; !couldWin || !r.isVoter(r.id) || r.hasOutdatedList() {
		c.ticket = 0
	}
	return c
}

func countIf(holds bool) int {
	if holds {
		return 1
	}
	return 0
}

// canAcknowledge reports whether a peer that is heard could help to elect a leader or to commit.
func (r *Replica) canAcknowledge(p *peer) bool { return r.links.CanAcknowledge(p.Link, r.diskDelay()) }

// canDoWithout reports whether this replica is trusted, and forms a majority with the trusted peers that it has heard from
// lately. To do without an intact candidate, those must also be able to acknowledge.
func (r *Replica) canDoWithout(candidate voting.Standing) bool {
	count := 1
	for i := range r.peers {
		id, p := uint64(i+1), &r.peers[i]
		isTrustedVoter := id != r.id && r.isVoter(id) && p.incarnation != 0 && !p.suspect
		count += countIf(isTrustedVoter && p.Silence < r.ElectionTimeout && (candidate == voting.Suspect || r.canAcknowledge(p)))
	}
	return r.trusted && r.isVoter(r.id) && count >= r.list.Majority()
}

// needsIntactVoters reports whether this leader could commit only with intact voters whose barriers are still to be
// committed. An election lets those count at once.
func (r *Replica) needsIntactVoters() bool {
	counting, waiting := 1, 0
	for _, id := range r.store.Members.Voters {
		if p := r.peer(id); id != r.id && r.isHeard(id) && r.canAcknowledge(p) {
			counts := r.mayReplicate(p, r.Term())
			counting, waiting = counting+countIf(counts), waiting+countIf(!counts && p.intact)
		}
	}
	return counting < r.list.Majority() && counting+waiting >= r.list.Majority()
}

// advanceTerm raises the replica's term to at least term. A candidate gives up its campaign, and begins another.
func (r *Replica) advanceTerm(term uint64) {
	if term <= r.Term() {
		return
	}
	if r.tally.delayed {
		r.timer.CampaignAtOnce()
	}
	r.tally = voteTally{}
	// Raft has no call that sets the term, but adopts the higher term of a message. So the replica forges an
	// acknowledgement from itself. Raft becomes a follower in that term, and a follower ignores a MsgAppResp. This is
	// departure 5 in doc.go.
	r.stepRaft(&pb.Message{Type: pb.MsgAppResp.Enum(), From: &r.id, To: &r.id, Term: &term})
}

// election returns the present round of this replica's campaign. Witnesses speak only for the voters that the ticket
// covers, so any other voter's grant counts only if it is trusted.
func (r *Replica) election() voting.Election {
	end := protocol.Basis(r.lastEntry())
	e := voting.Election{Candidate: r.standing(), LogInDoubt: r.advice.LogInDoubt, Witnesses: slices.Clip(r.advice.Witnesses)}
	for _, id := range r.store.Members.Voters {
		now, then := r.voter(id), r.tally.grants[id-1]
		p := voting.Participant{IsVoter: true, Standing: now.Standing}
		if then.Message != nil && (now.IsHeard || then.Standing == voting.Trusted) {
			p.Consents, p.Standing = true, min(now.Standing, then.Standing)
			p.OwesMore, p.HasLostAnchor = end.Before(then.Owed), now.HasLostAnchor || then.HasLostAnchor
		}
		e.Participants = append(e.Participants, p)
	}
	e.Participants = r.appendNonVoters(e.Participants)
	if r.knowsMore() != "" {
		e.Witnesses = append(e.Witnesses, voting.Witness{Kind: voting.OwnNode, HasAnswered: true, KnowsMore: true})
	}
	c := r.takeCensus()
	needsTicket := r.advice.Ticket != 0 || len(r.advice.Witnesses) > 0 || c.hasIntactMajority
	e.LogInDoubt = e.LogInDoubt || (needsTicket && (c.ticket == 0 || c.ticket != r.advice.Ticket))
	return e
}

// knowsMore returns a replica that knows of a committed entry which this log does not reach, or "".
func (r *Replica) knowsMore() string {
	end := protocol.Basis(r.lastEntry())
	for i := range r.peers {
		if v := r.voter(uint64(i + 1)); end.Before(v.KnownCommit) {
			return v.Name
		}
	}
	return ""
}

// heldByAnchor returns Trust.HeldByAnchor.
func (r *Replica) heldByAnchor() string {
	if !r.tally.delayed {
		return ""
	}
	name := r.knowsMore()
	if name == "" && !r.takeCensus().hasIntactMajority && voting.MayHaveLostCommit(r.election().Participants) {
		end := protocol.Basis(r.lastEntry())
		name = r.tally.grants[slices.IndexFunc(r.tally.grants, func(g grant) bool { return end.Before(g.Owed) })].Name
	}
	return name
}

// countVote records a granted vote, and returns the votes that raft may see now. A vote passes at once if both the
// voter and this replica are trusted. Any other vote is held back until voting.Decide says that this replica has won.
// standing is the voter's, as of its vote.
func (r *Replica) countVote(m *pb.Message, standing voting.Standing) []*pb.Message {
	tally, s := &r.tally, r.raft.BasicStatus()
	isPreVote := m.GetType() == pb.MsgPreVoteResp && s.RaftState == raft.StatePreCandidate && m.GetTerm() == s.GetTerm()+1
	isVote := m.GetType() == pb.MsgVoteResp && s.RaftState == raft.StateCandidate && m.GetTerm() == s.GetTerm()
	if !isPreVote && !isVote {
		tally.delayed = tally.delayed && (m.GetType() != tally.kind || m.GetTerm() != tally.term)
		return nil // That round has ended.
	}
	if tally.kind != m.GetType() || tally.term != m.GetTerm() {
		*tally = voteTally{kind: m.GetType(), term: m.GetTerm(), grants: make([]grant, len(r.peers))}
	}
	cast := grant{m, r.voter(m.GetFrom())}
	cast.Standing = min(cast.Standing, standing)
	tally.grants[m.GetFrom()-1] = cast
	e := r.election()
	outcome := voting.Decide(e)
	tally.delayed = outcome == voting.HeldByDoubt
	if outcome != voting.WonUnanimously && outcome != voting.WonByIntact { // Raft itself counts the votes of a trusted majority.
		if !voting.Counts(e.Candidate, cast.Standing) {
			return nil
		}
		return []*pb.Message{m}
	}
	var granted []*pb.Message
	for i, id := range r.store.Members.Voters {
		if p := e.Participants[i]; p.Consents && (p.Standing != voting.Suspect || outcome == voting.WonUnanimously) {
			granted = append(granted, tally.grants[id-1].Message)
			if isVote {
				r.peer(id).mayReplicateIn = tally.term
			}
		}
	}
	if isVote && outcome == voting.WonUnanimously && r.hasAnchor {
		r.awaitAllVoters(tally.term)
	}
	return granted
}

// recountVotes lets an election be won that has only waited for something other than a vote.
func (r *Replica) recountVotes() {
	if r.tally.grants == nil {
		return
	}
	if own := r.tally.grants[r.id-1]; own.Message != nil {
		r.step(own.Message, own.Standing)
	}
}

// isVote reports whether m grants or refuses a vote or a pre-vote.
func isVote(m *pb.Message) bool {
	return m.GetType() == pb.MsgVoteResp || m.GetType() == pb.MsgPreVoteResp
}
