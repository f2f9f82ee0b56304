package raftlog

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/platform/raftlog/voting"
)

// This file holds back the votes for this replica until voting.Decide lets them count.

// A voteTally collects the votes that were granted in one round, pre-vote or vote, of this replica's campaign.
type voteTally struct {
	kind   pb.MessageType
	term   uint64
	grants []*pb.Message // grants is indexed by raft ID minus one, and is nil where no vote has arrived.
	// delayed is set while the vote is unanimous, and does not count because the log is in doubt.
	delayed bool
}

// tooFewTrusted reports whether so many voters are known to be suspect that only a unanimous election can succeed.
func (r *Replica) tooFewTrusted() bool {
	var buffer [maxReplicas]voting.Participant
	return voting.TooFewTrusted(r.appendVoters(buffer[:0]))
}

func standingOf(isSuspect bool) voting.Standing {
	if isSuspect {
		return voting.Suspect
	}
	return voting.Trusted
}

// appendVoters appends the voters, as they stand in the present round of this replica's campaign. One that has yet to be
// heard is not known to be suspect.
func (r *Replica) appendVoters(all []voting.Participant) []voting.Participant {
	for _, id := range r.store.Members.Voters {
		isSuspect := r.peer(id).suspect
		if id == r.id {
			isSuspect = !r.trusted
		}
		hasGranted := r.tally.grants != nil && r.tally.grants[id-1] != nil
		all = append(all, voting.Participant{IsVoter: true, Standing: standingOf(isSuspect), Consents: hasGranted})
	}
	return all
}

// hearsTrustedMajority reports whether this replica is trusted, and forms a majority with the trusted peers that it
// has heard from lately.
func (r *Replica) hearsTrustedMajority() bool {
	heard := 1
	for i := range r.peers {
		p := &r.peers[i]
		if id := uint64(i + 1); id != r.id && r.isVoter(id) && p.incarnation != 0 && !p.suspect && p.Silence < r.ElectionTimeout {
			heard++
		}
	}
	return r.trusted && r.isVoter(r.id) && heard >= r.list.Majority()
}

// allIncarnations returns a number that stands for the incarnations of all voters, or 0 unless this replica is one of them
// and has heard from all lately. For as long as it stays the same, no voter has forgotten anything.
func (r *Replica) allIncarnations() uint64 {
	if !r.isVoter(r.id) || r.hasOutdatedList() {
		return 0
	}
	all := r.incarnation
	for i := range r.peers {
		p := &r.peers[i]
		if id := uint64(i + 1); id == r.id || !r.isVoter(id) {
			continue
		}
		if p.incarnation == 0 || r.isLost(p.Silence) {
			return 0
		}
		all ^= p.incarnation
	}
	return all | 1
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

// countVote records a granted vote, and returns the votes that raft may see now. A vote passes at once if both the
// voter and this replica are trusted. Any other vote is held back until every voter has granted its vote.
func (r *Replica) countVote(m *pb.Message, suspect bool) []*pb.Message {
	tally := &r.tally
	if tally.kind != m.GetType() || tally.term != m.GetTerm() {
		*tally = voteTally{kind: m.GetType(), term: m.GetTerm(), grants: make([]*pb.Message, len(r.peers))}
	}
	tally.grants[m.GetFrom()-1] = m
	own := standingOf(!r.trusted)
	outcome := voting.Decide(voting.Election{
		Candidate: own, Participants: r.appendNonVoters(r.appendVoters(nil)), LogInDoubt: r.advice.LogInDoubt,
	})
	tally.delayed = outcome == voting.HeldByDoubt
	if outcome != voting.WonUnanimously { // Raft itself counts the votes of a trusted majority.
		isSuspect := suspect || (m.GetFrom() != r.id && r.peer(m.GetFrom()).suspect)
		if !voting.Counts(own, standingOf(isSuspect)) {
			return nil
		}
		return []*pb.Message{m}
	}
	granted := slices.DeleteFunc(slices.Clone(tally.grants), func(m *pb.Message) bool { return !r.isVoter(m.GetFrom()) })
	if tally.kind == pb.MsgVoteResp {
		for _, grant := range granted {
			r.peer(grant.GetFrom()).mayReplicateIn = tally.term
		}
	}
	return granted
}

// isVote reports whether m grants or refuses a vote or a pre-vote.
func isVote(m *pb.Message) bool {
	return m.GetType() == pb.MsgVoteResp || m.GetType() == pb.MsgPreVoteResp
}
