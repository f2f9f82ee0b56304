package raftlog

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// Receive takes a message from a peer. It ignores all but protocol.Raft and protocol.Hangup.
func (r *Replica) Receive(now time.Time, from string, message any) {
	id := uint64(slices.Index(r.Members, from) + 1)
	if id == 0 || id == r.id {
		return
	}
	r.now = now
	switch message := message.(type) {
	case *protocol.Disconnected:
		r.peer(id).fit = false
		r.leaderGone(id)
	case *protocol.Raft:
		r.meet(id, message)
		m := new(pb.Message)
		if len(message.Message) > 0 && message.ToIncarnation == r.boot && proto.Unmarshal(message.Message, m) == nil && m.GetFrom() == id {
			for i, e := range message.Entries {
				m.Entries = append(m.Entries, &pb.Entry{Index: new(m.GetIndex() + 1 + uint64(i)), Term: new(e.Term), Data: e.Data})
			}
			r.step(m, message.Suspect && !message.ForceTrusted)
		}
		if !message.Leading {
			r.leaderGone(id)
		}
	}
}

func (r *Replica) step(m *pb.Message, suspect bool) {
	for _, m := range r.screen(m, suspect) {
		if m.GetType() == pb.MsgSnap && r.needsCheckpoint(m) {
			r.answerInvitation(m)
		} else {
			r.pass(m)
		}
	}
}

// pass gives raft a peer's message, and notes whether it came from the leader.
func (r *Replica) pass(m *pb.Message) {
	r.stepRaft(m)
	if m.GetType() == pb.MsgAppResp && m.GetReject() {
		r.noteRejection(m)
	}
	if s := r.raft.BasicStatus(); s.Lead == m.GetFrom() && s.GetTerm() == m.GetTerm() && m.GetType() != pb.MsgPreVote {
		r.hearLeader(s.Lead)
		if m.GetType() == pb.MsgApp { // A heartbeat tells of no more than this log holds.
			r.announced = m.GetCommit()
		}
	}
}

// An addressed message is bound to the start of the peer that it was made for.
type addressed struct {
	*pb.Message
	toBoot uint64
}

func (r *Replica) address(m *pb.Message) addressed { return addressed{m, r.peer(m.GetTo()).boot} }

func (r *Replica) send(m addressed) {
	cleared := r.peer(m.GetTo()).cleared(m.GetTerm())
	if m.GetType() == pb.MsgSnap {
		if cleared && r.needsOldEntries(m.Message) {
			return
		}
		// The message is only an invitation to fetch a checkpoint. This makes raft repeat it until that is done.
		r.raft.ReportSnapshot(m.GetTo(), raft.SnapshotFailure)
	}
	if isReplication(m.Message) && !cleared {
		return
	}
	if p := r.peer(m.GetTo()); m.GetType() == pb.MsgApp && len(m.Entries) > 0 {
		p.fedAt = r.now
	} else if m.GetType() == pb.MsgApp && r.now.Sub(p.fedAt) < r.ElectionTimeout/beatsPerElection/2 {
		return // News of a commit can go with the next entry or heartbeat, which halves the messages under load.
	}
	entries := make([]protocol.Entry, len(m.Entries))
	for i, e := range m.Entries {
		entries[i] = protocol.Entry{Term: e.GetTerm(), Data: e.Data}
	}
	m.Entries = nil
	encoded, err := proto.Marshal(m.Message)
	if err != nil {
		panic(fmt.Sprintf("encode %v: %v", m.GetType(), err))
	}
	r.sendEnvelope(m.GetTo(), m.toBoot, encoded, entries...)
}

func (r *Replica) sendEnvelope(to, toBoot uint64, message []byte, entries ...protocol.Entry) {
	s := r.raft.BasicStatus()
	durable := r.store.point(r.durable())
	r.host.Send(r.Members[to-1], &protocol.Raft{
		Incarnation: r.boot, ToIncarnation: toBoot, Suspect: !r.trusted, ForceTrusted: r.vouched,
		CanLead: r.fit(), Leading: s.RaftState == raft.StateLeader,
		Term: s.GetTerm(), Commit: s.GetCommit(), DurableIndex: durable.Index, DurableTerm: durable.Term, Installed: r.installed,
		Message: message, Entries: entries,
	})
}
