package raftlog

import (
	"time"

	"go.etcd.io/raft/v3"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/leadership"
)

// A peer is what this replica knows about one incarnation of a replica.
type peer struct {
	incarnation uint64 // incarnation is 0 until the peer's first message arrives.
	suspect     bool   // suspect stays set until the peer reports that it is trusted.
	intact      bool   // intact stays set until the peer reports that it is not.

	// These fields hold the status in the peer's latest envelope. An envelope (protocol.Raft) is the wrapper in which
	// raft's messages travel, together with the status of the replica that sends them.
	isFit        bool    // isFit says that the peer would be ready to lead if it were a voter.
	canLead      bool    // canLead says that the peer is a voter, and ready to lead. A disconnection clears it.
	voting       bool    // voting says that a vote of the peer waits for the peer's disk.
	term, commit uint64  // term and commit are the peer's term and commit index.
	durable      EntryID // durable is the last entry on the peer's disk.
	installed    uint64  // installed is the index of the last fetched checkpoint that the peer installed.

	listDigest     uint64 // listDigest is the digest of the peer's list of voters.
	votesByOwnList bool   // votesByOwnList says that the peer is among them.
	seenTerm       uint64 // seenTerm is the term that the peer last knew this incarnation to have.
	holdersDigest  uint64 // holdersDigest stands for the holders that the peer knows.
	succeeds       uint64 // succeeds is the holder of its own name among those.

	vouchesForEnd     bool           // as in protocol.Raft.
	owed, knownCommit protocol.Basis // owed and knownCommit are as in the peer's Trust.

	*leadership.Link

	// These fields are used while this replica leads.
	catchUp       *catchUp  // catchUp is nil unless the peer is being sent entries from the disk.
	needsOld      bool      // needsOld is set once the peer needs entries that have left memory, until it has them.
	pace          pace      // pace is how fast the peer acknowledges entries.
	sent          EntryID   // sent is the last index that the peer was sent, and in which term, unless that counts as lost.
	entriesSentAt time.Time // entriesSentAt is when the peer was last sent entries.
	// barrier locates the barrier that this replica proposed for the peer. The index is too low if raft had entries
	// that the store had not yet received. That is safe: the index only decides whether a checkpoint may have covered
	// the barrier, so a low index can at worst cause a second barrier.
	barrier EntryID
	// mayReplicateIn is the term in which the peer's barrier was committed, or in which its vote counted. The
	// leader of that term may replicate to the peer even while the peer is suspect.
	mayReplicateIn uint64
	// mayCallElectionAt is the reading of Replica.clock from which this replica may again end its term for the peer's sake.
	mayCallElectionAt time.Duration
}

func (r *Replica) peer(id uint64) *peer { return &r.peers[id-1] }

// updatePeer records the status that an envelope gives of its sender. If the sender has restarted, updatePeer first
// forgets everything about the earlier incarnation.
func (r *Replica) updatePeer(id uint64, envelope *protocol.Raft) {
	p := r.peer(id)
	if p.incarnation != envelope.Incarnation {
		r.processReady() // Messages that were made for the old incarnation must not reach the new one.
		*p.Link = leadership.Link{}
		*p = peer{
			Link: p.Link, incarnation: envelope.Incarnation, suspect: true, intact: true,
			holdersDigest: envelope.HoldersDigest, succeeds: envelope.Succeeds,
		}
		r.tally = voteTally{}
		if r.raft.BasicStatus().RaftState == raft.StateLeader {
			forgetProgress(r.raft, r.store.Members, id)
			r.processReady()
		}
	}
	p.suspect = p.suspect && envelope.Suspect
	p.intact = p.intact && envelope.Intact
	p.vouchesForEnd, p.owed = envelope.VouchesForEnd, envelope.Owed
	p.knownCommit = p.knownCommit.Max(envelope.KnownCommit)
	r.noteLife(id, envelope)
	p.isFit, p.canLead = envelope.CanLead, envelope.CanLead && !envelope.NonVoter && r.isVoter(id)
	p.listDigest, p.votesByOwnList = envelope.ListDigest, !envelope.NonVoter
	p.holdersDigest, p.succeeds = envelope.HoldersDigest, envelope.Succeeds
	p.voting = envelope.Voting
	r.links.Hear(r.now, p.Link, envelope, envelope.ToIncarnation == r.incarnation)
	r.judge.Hear(p.Link, envelope)
	p.term = envelope.Term
	p.commit = envelope.Commit
	p.durable = EntryID{Index: envelope.DurableIndex, Term: envelope.DurableTerm}
	p.installed = max(p.installed, envelope.Installed)
	r.RaiseWatermark(envelope.Watermark)
	if envelope.ToIncarnation == r.incarnation {
		p.seenTerm = envelope.ToTerm
	}
	if !r.isVoter(id) {
		r.hearNonVoter(p)
	}
}
