package raftlog

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/storage"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/voting"
)

// maxNumber bounds the terms and indexes that a peer may name, so that counting on from them never overflows.
const maxNumber = 1 << 62

// Receive handles a message from a peer. It ignores every type but protocol.Raft and protocol.Disconnected.
func (r *Replica) Receive(now time.Time, from string, message any) {
	id := uint64(slices.Index(r.Members, from) + 1)
	if _, isFromReplica := message.(*protocol.Raft); isFromReplica && id == 0 {
		id = r.idOf(from)
	}
	if id == 0 || id == r.id {
		return
	}
	r.now = now
	switch message := message.(type) {
	case *protocol.Disconnected:
		r.peer(id).canLead = false
		r.peer(id).voting = false
		r.peer(id).Silence = r.links.LostAfter()
		r.expireLeader(id)
	case *protocol.Raft:
		if !r.Admits(from, message) {
			return
		}
		r.updatePeer(id, message)
		if m := r.decode(id, message); m != nil {
			r.step(m, standingOf(message.Suspect, message.Intact))
		}
		if !message.Leading {
			r.expireLeader(id)
		} else if r.raft.BasicStatus().Lead == id {
			// A leader that does not hear this replica sends only heartbeats, whose commit index is capped at what this
			// log holds. The envelope has the true one.
			r.leaderCommit = message.Commit
			r.unheard = message.Unheard
		}
	}
}

// Admits learns the holders in an envelope, and reports whether Receive takes its sender for the process of that name.
func (r *Replica) Admits(from string, envelope *protocol.Raft) bool {
	id := r.idOf(from)
	return id != 0 && envelope.LogID == r.LogID && r.takeHolders(id, envelope)
}

// decode returns the raft message in an envelope from the given peer. It returns nil if the envelope has no message, or
// one that is malformed or impossible, or was made for an earlier incarnation of this replica.
func (r *Replica) decode(from uint64, envelope *protocol.Raft) *pb.Message {
	if len(envelope.Message) == 0 || envelope.ToIncarnation != r.incarnation {
		return nil
	}
	m := new(pb.Message)
	if err := proto.Unmarshal(envelope.Message, m); err != nil || len(m.Entries) > 0 {
		return nil
	}
	m.From, m.To = &from, &r.id // The sender numbers the replicas in its own way.
	if m.Snapshot != nil {
		m.Snapshot = r.store.SnapshotAt(storage.SnapshotID(m.Snapshot))
	}
	for i, e := range envelope.Entries {
		index := m.GetIndex() + 1 + uint64(i)
		m.Entries = append(m.Entries, &pb.Entry{Index: new(index), Term: new(e.Term), Data: e.Data})
	}
	if !r.isPossible(m) {
		r.Log.Debug("dropped a message that no correct replica sends", "type", m.GetType(), "from", from)
		return nil
	}
	return m
}

// isPossible reports whether a correct peer can have sent m. Raft panics at some messages that fail this check.
func (r *Replica) isPossible(m *pb.Message) bool {
	if m.GetTerm() > maxNumber || m.GetIndex() > maxNumber || len(m.Responses) > 0 {
		return false
	}
	switch m.GetType() {
	case pb.MsgVote, pb.MsgPreVote, pb.MsgVoteResp:
		return m.GetTerm() > 0
	case pb.MsgPreVoteResp:
		return true
	case pb.MsgTimeoutNow, pb.MsgHeartbeatResp:
		return m.GetTerm() > 0 && len(m.Context) == 0
	case pb.MsgHeartbeat:
		return m.GetTerm() > 0 && r.reaches(m.GetCommit())
	case pb.MsgAppResp:
		return m.GetTerm() > 0 && r.reaches(m.GetIndex())
	case pb.MsgSnap:
		at := storage.SnapshotID(m.Snapshot)
		return at.Term > 0 && at.Term <= m.GetTerm() && at.Index <= maxNumber
	case pb.MsgApp:
		term := m.GetLogTerm()
		for _, entry := range m.Entries {
			if entry.GetTerm() < max(term, 1) {
				return false
			}
			term = entry.GetTerm()
		}
		namesAnEntry := (m.GetIndex() == 0) == (m.GetLogTerm() == 0)
		return m.GetTerm() >= max(term, 1) && namesAnEntry
	}
	return false
}

// reaches reports whether the log has an entry at index, or had one before a checkpoint replaced it.
func (r *Replica) reaches(index uint64) bool {
	if index > r.store.Last() {
		r.processReady() // Raft may have entries that the store has not received yet.
	}
	return index <= r.store.Last()
}

// step handles a raft message, as far as the trust rules allow. standing is the sender's.
func (r *Replica) step(m *pb.Message, standing voting.Standing) {
	if m.GetType() == pb.MsgApp && r.isBacklogged() {
		return // The leader sends the entries again.
	}
	if r.yields(m, standing) {
		return
	}
	for _, m := range r.filterMessage(m, standing) {
		if m.GetType() == pb.MsgSnap && r.needsCheckpoint(m) {
			r.handleMsgSnap(m)
		} else {
			r.stepFiltered(m)
		}
	}
}

// stepFiltered gives raft a message that filterMessage has let through. If the message came from the leader,
// stepFiltered also restarts the election timer.
func (r *Replica) stepFiltered(m *pb.Message) {
	r.stepRaft(m)
	if m.GetType() == pb.MsgAppResp && m.GetReject() {
		r.noteRejection(m)
	}
	s := r.raft.BasicStatus()
	fromLeader := s.Lead == m.GetFrom() && s.GetTerm() == m.GetTerm()
	if fromLeader && m.GetType() != pb.MsgPreVote {
		r.timer.HearLeader(r.Members[s.Lead-1])
	}
}

// An addressed message is bound to the incarnation of the peer that it was made for. Any other incarnation ignores the
// message.
type addressed struct {
	*pb.Message
	toIncarnation uint64
}

// address binds a message to the current incarnation of its recipient.
func (r *Replica) address(m *pb.Message) addressed {
	return addressed{m, r.peer(m.GetTo()).incarnation}
}

// send sends a raft message to a peer, unless the trust rules forbid it or the message can be left out.
func (r *Replica) send(m addressed) {
	mayReplicate := r.mayReplicate(r.peer(m.GetTo()), m.GetTerm()) && !r.isCutOff
	if m.GetType() == pb.MsgSnap {
		// A follower that has yet to write what it has been sent needs nothing more for now.
		p := r.peer(m.GetTo())
		awaitsDisk := p.durable.Index < p.commit
		p.needsOld = p.needsOld || !awaitsDisk
		if mayReplicate && !awaitsDisk && r.tryStartCatchUp(m.Message) {
			return
		}
		// The MsgSnap only asks the follower to fetch a checkpoint. Reporting a failure makes raft repeat the message
		// until the follower has done so.
		r.raft.ReportSnapshot(m.GetTo(), raft.SnapshotFailure)
		if awaitsDisk {
			return
		}
	}
	answersOwnHeartbeat := m.GetType() == pb.MsgHeartbeatResp && len(m.Context) > 0
	if answersOwnHeartbeat || (isReplication(m.Message) && !mayReplicate) {
		return
	}
	if m.GetType() == pb.MsgApp {
		p := r.peer(m.GetTo())
		halfHeartbeat := r.links.HeartbeatInterval() / 2
		if len(m.Entries) > 0 {
			p.entriesSentAt, p.sent = r.now, EntryID{Index: m.GetIndex() + uint64(len(m.Entries)), Term: m.GetTerm()}
		} else if r.now.Sub(p.entriesSentAt) < halfHeartbeat {
			// The commit index can wait for the next entry or heartbeat, which halves the messages under load.
			return
		}
	}
	// The entries travel in the envelope, outside the protobuf encoding.
	entries := make([]protocol.Entry, len(m.Entries))
	for i, e := range m.Entries {
		entries[i] = protocol.Entry{Term: e.GetTerm(), Data: e.Data}
	}
	m.Entries = nil
	encoded, err := proto.Marshal(m.Message)
	if err != nil {
		panic(fmt.Sprintf("encode %v: %v", m.GetType(), err))
	}
	r.sendEnvelope(m.GetTo(), m.toIncarnation, encoded, entries...)
}

// sendEnvelope sends a peer this replica's status, together with an encoded raft message if message is not empty.
func (r *Replica) sendEnvelope(to, toIncarnation uint64, message []byte, entries ...protocol.Entry) {
	s := r.raft.BasicStatus()
	durable := r.durableEntry()
	p := r.peer(to)
	envelope := &protocol.Raft{
		LogID:       r.LogID,
		Incarnation: r.incarnation, ToIncarnation: toIncarnation, Suspect: !r.trusted,
		CanLead: r.canLead(), Leading: s.RaftState == raft.StateLeader && !r.isCutOff,
		Voting: r.unsyncedVotes > 0,
		Term:   s.GetTerm(), Commit: s.GetCommit(),
		DurableIndex: durable.Index, DurableTerm: durable.Term, Installed: r.installed, Watermark: r.watermark,
		ListDigest: r.digest, NonVoter: !r.isVoter(r.id), ToTerm: p.term,
		Message: message, Entries: entries,
	}
	r.addHolders(p, envelope)
	r.addAnchor(to, envelope)
	r.links.Stamp(r.now, p.Link, envelope, r.diskDelay())
	r.judge.Stamp(p.Link, envelope)
	if r.Stamp != nil {
		r.Stamp(r.now, envelope)
	}
	r.host.Send(r.Members[to-1], envelope)
}
