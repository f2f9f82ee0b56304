package raftlog

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/voting"
)

// If the disks of all voters have gone back, so has their list, and they could elect one of themselves although a
// replica that they take for a learner has become a voter since, and holds what they have lost. So a unanimous election
// also needs the consent of every other peer. Such a peer can hold up an election, but never help to win one. Package
// model shows what goes wrong without each condition in this file.

// appendNonVoters appends the peers without a vote, as they stand in the present round of this replica's campaign.
func (r *Replica) appendNonVoters(all []voting.Participant) []voting.Participant {
	for _, name := range r.others {
		p := r.peer(r.idOf(name))
		isHeard := p.incarnation != 0 && !r.isLost(p.Silence)
		// Only a status that was sent after the campaign began covers all that the voters may have lost.
		isFresh := r.tally.kind == pb.MsgPreVoteResp || p.seenTerm >= r.tally.term
		if !r.list.Votes(name) {
			all = append(all, voting.Participant{Consents: isHeard && isFresh && p.term < r.tally.term})
		}
	}
	if r.hasOutdatedList() { // The peer with the better log objects, whether or not the configuration has it.
		all = append(all, voting.Participant{})
	}
	return all
}

// hearNonVoter lets a replica that needs a unanimous election act on the status of a peer without a vote. That peer may
// be the only one left with entries of its term, so no leader may use the term again. A replica with an outdated
// list cannot win, and keeps its term: it would refuse that peer a vote in a term that it has already reached.
func (r *Replica) hearNonVoter(p *peer) {
	if !r.isVoter(r.id) || r.Leader() != "" || !r.takeCensus().tooFewTrusted || r.hasOutdatedList() {
		return
	}
	r.advanceTerm(p.term)
	if r.tally.kind == pb.MsgVoteResp {
		r.recountVotes()
	}
}

// hasOutdatedList reports whether a peer has a better log with another list, in which that peer votes. A unanimous
// election must then be held among the voters of that list.
func (r *Replica) hasOutdatedList() bool {
	for i := range r.peers {
		p := &r.peers[i]
		isRival := p.incarnation != 0 && !r.isLost(p.Silence) && p.votesByOwnList && p.listDigest != r.digest
		if isRival && protocol.Basis(r.lastEntry()).Before(protocol.Basis(p.durable)) {
			return true
		}
	}
	return false
}

// missingVoter returns a voter that no election can do without, and that the configuration no longer has, or "". There is
// one if every disk has gone back to before that voter's removal.
func (r *Replica) missingVoter() (name string) {
	if r.trusted || r.Leader() != "" || r.hasOutdatedList() || r.takeCensus().hasIntactMajority {
		return ""
	}
	for _, other := range r.others {
		p := r.peer(r.idOf(other))
		switch isHeard := p.incarnation != 0 && !r.isLost(p.Silence); {
		case slices.Contains(r.configured, other) && (!isHeard || !p.suspect):
			return ""
		case !isHeard:
			name = other
		}
	}
	return name
}
