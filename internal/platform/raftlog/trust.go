package raftlog

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// A replica that starts may have forgotten entries that it acknowledged and votes that it gave, and cannot tell.
// So each start has a random boot number, and is suspect until it has been through this:
//
//  1. The leader hears of the new boot. It forgets what that replica acknowledged, stops talking to it, and
//     proposes a marker: an entry that holds the boot number.
//  2. The others commit the marker. That proves the leader current as of a time after the start, and it ends any
//     election that a forgotten vote could still have decided, since no majority would now take that candidate's log.
//  3. The leader brings the replica up to date. Its acknowledgements below the marker concern entries that are
//     committed already, and those above show that it holds the marker. With the marker on its disk, it is trusted.
//
// With too few trusted replicas nothing can be committed. Then the votes of suspect ones count, but only all
// together: an election that every replica joins is won by the best surviving log, in a term above all that survive.
//
// Replicas keep their raft ids for ever, and no configuration change is ever in the log.
type trust struct {
	boot     uint64
	trusted  bool
	marker   uint64 // the index of this boot's marker, once the log holds it
	vouched  bool   // an operator has overridden the wait
	peers    []peer // by raft id, this replica included
	election election
}

type peer struct {
	boot         uint64
	suspect, fit bool
	term, commit uint64 // these four are as its last message had them
	durable      EntryID
	installed    uint64
	catchUp      *catchUp
	fedAt        time.Time // when it was last sent entries
	vouched      bool
	marked       EntryID // the peer's marker, as this replica proposed it while leading, or an entry before it
	clearedIn    uint64  // the term in which that marker was committed, or that every replica voted for
}

// cleared reports whether the leader of term may replicate to the peer.
func (p *peer) cleared(term uint64) bool {
	return p.boot != 0 && (!p.suspect || p.vouched || p.clearedIn == term)
}

// An election collects the votes for one round of this replica's campaign.
type election struct {
	kind   pb.MessageType
	term   uint64
	grants []*pb.Message // by raft id
}

func (r *Replica) peer(id uint64) *peer { return &r.peers[id-1] }

func (r *Replica) votes() bool { return r.trusted || r.vouched }

// meet notes what an envelope says of its sender.
func (r *Replica) meet(id uint64, envelope *protocol.Raft) {
	p := r.peer(id)
	if p.boot != envelope.Incarnation {
		r.drain() // What was made for the old boot must not reach the new one.
		*p = peer{boot: envelope.Incarnation, suspect: true}
		r.election = election{}
		if r.raft.BasicStatus().RaftState == raft.StateLeader {
			// Raft can forget a follower's progress only by removing and adding it. Doing so here, outside the
			// log, is safe: of an odd number less one, a majority is as many as before.
			r.raft.ApplyConfChange(&pb.ConfChange{Type: pb.ConfChangeRemoveNode.Enum(), NodeId: &id})
			r.raft.ApplyConfChange(&pb.ConfChange{Type: pb.ConfChangeAddNode.Enum(), NodeId: &id})
			r.drain()
		}
	}
	p.suspect, p.vouched, p.fit = p.suspect && envelope.Suspect, p.vouched || envelope.ForceTrusted, envelope.CanLead
	p.term, p.commit = envelope.Term, envelope.Commit
	p.durable = EntryID{Index: envelope.DurableIndex, Term: envelope.DurableTerm}
	p.installed = max(p.installed, envelope.Installed)
}

// screen returns what raft may see in place of m: nothing, m, or m with votes that were held back.
func (r *Replica) screen(m *pb.Message, suspect bool) []*pb.Message {
	term := r.Term()
	switch kind := m.GetType(); {
	case isVote(m) && !m.GetReject():
		return r.countVote(m, suspect)
	case (kind == pb.MsgVote || kind == pb.MsgPreVote) && suspect && m.GetTerm() <= term:
		// It may have won this very term before it forgot. The refusal tells it to try a later one.
		r.send(r.address(&pb.Message{Type: pb.MsgPreVoteResp.Enum(), From: &r.id, To: m.From, Term: &term, Reject: new(true)}))
		return nil
	case kind == pb.MsgAppResp || kind == pb.MsgHeartbeatResp:
		if m.GetFrom() != r.id && !r.peer(m.GetFrom()).cleared(term) {
			return nil
		}
	case (kind == pb.MsgApp || kind == pb.MsgSnap) && m.GetTerm() >= term && r.contradictsApplied(m):
		r.host.Fail(fmt.Errorf("this disk holds a history that the other replicas gave up; keep a copy, empty the data directory and start again"))
		return nil
	}
	return []*pb.Message{m}
}

func (r *Replica) countVote(m *pb.Message, suspect bool) []*pb.Message {
	e := &r.election
	if e.kind != m.GetType() || e.term != m.GetTerm() {
		*e = election{kind: m.GetType(), term: m.GetTerm(), grants: make([]*pb.Message, len(r.peers))}
	}
	e.grants[m.GetFrom()-1] = m
	for _, grant := range e.grants {
		if grant == nil && (suspect || !r.votes()) {
			return nil
		} else if grant == nil {
			return []*pb.Message{m}
		}
	}
	if e.kind == pb.MsgVoteResp {
		for i := range r.peers {
			r.peers[i].clearedIn = e.term
		}
	}
	return e.grants
}

// contradictsApplied finds a leader whose log differs from what this replica saw committed. Raft would not look, and
// would acknowledge the leader's entries as its own. It happens only after an override, or after a majority of
// disks went back in time.
func (r *Replica) contradictsApplied(m *pb.Message) bool {
	differs := func(index, term uint64) bool {
		return index == r.applied.Index && term != r.applied.Term || index < r.applied.Index && term > r.applied.Term
	}
	if at := m.GetSnapshot().GetMetadata(); at != nil {
		return differs(at.GetIndex(), at.GetTerm())
	}
	return differs(m.GetIndex(), m.GetLogTerm()) || slices.ContainsFunc(m.Entries, func(e *pb.Entry) bool { return differs(e.GetIndex(), e.GetTerm()) })
}

// proposeMarkers runs whenever something may have changed, and does nothing but on a leader with suspect peers.
func (r *Replica) proposeMarkers() {
	s := r.raft.BasicStatus()
	if s.RaftState != raft.StateLeader {
		return
	}
	self := r.peer(r.id)
	self.boot, self.suspect = r.boot, !r.trusted
	for i := range r.peers {
		// A marker inside a checkpoint is never seen by a replica that installs that checkpoint.
		p := &r.peers[i]
		marked := p.marked.Term == s.GetTerm() && p.marked.Index > p.installed
		if p.boot != 0 && p.suspect && !marked && r.raft.Propose(append(binary.BigEndian.AppendUint64(nil, p.boot), markerEntry)) == nil {
			p.marked = EntryID{Index: r.store.last() + 1, Term: s.GetTerm()}
		}
	}
}

func markerOf(entry *pb.Entry) (boot uint64, ok bool) {
	if len(entry.Data) != 9 || entry.Data[8] != markerEntry {
		return 0, false
	}
	return binary.BigEndian.Uint64(entry.Data), true
}

func (r *Replica) markerCommitted(boot, term uint64) {
	for i := range r.peers {
		if r.peers[i].boot == boot {
			r.peers[i].clearedIn = max(r.peers[i].clearedIn, term)
		}
	}
}

// findMarker watches the entries on their way into the log, so that trust need not wait until all are applied.
func (r *Replica) findMarker(entries []*pb.Entry) {
	if r.trusted || len(entries) == 0 {
		return
	}
	if entries[0].GetIndex() <= r.marker {
		r.marker = 0 // overwritten
	}
	for _, entry := range entries {
		if boot, ok := markerOf(entry); ok && boot == r.boot && r.marker == 0 {
			r.marker = entry.GetIndex()
		}
	}
}

func (r *Replica) checkTrust() {
	if !r.trusted && r.marker > 0 && r.raft.BasicStatus().GetCommit() >= r.marker && r.durable() >= r.marker {
		r.trusted = true
		r.Log.Info("caught up, and trusted from here on", "index", r.marker)
	}
}

// Override makes this replica vote as if its disk were trusted, and moves it to a term of at least term. It is
// for an operator who accepts that committed entries may be lost.
func (r *Replica) Override(term uint64) {
	r.vouched = true
	if term > r.Term() {
		r.stepRaft(&pb.Message{Type: pb.MsgAppResp.Enum(), From: &r.id, To: &r.id, Term: &term})
	}
}

func isVote(m *pb.Message) bool {
	return m.GetType() == pb.MsgVoteResp || m.GetType() == pb.MsgPreVoteResp
}

func isReplication(m *pb.Message) bool {
	return m.GetType() == pb.MsgApp || m.GetType() == pb.MsgHeartbeat || m.GetType() == pb.MsgSnap
}
