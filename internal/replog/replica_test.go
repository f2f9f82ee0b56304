package replog

import (
	"encoding/binary"
	"io"
	"log/slog"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/internal/protocol"
)

// A sink is a host and a machine that keep nothing. Replicas together are tested in internal/sim.
type sink struct {
	Host
	Machine
	writes int
}

func (s *sink) Write(Write)        { s.writes++ }
func (*sink) Send(string, any)     {}
func (*sink) Wake()                {}
func (*sink) Apply(uint64, []byte) {}

func (*sink) Checkpoint() func(io.Writer) error { return nil }

func TestAFollowerIsNotCurrentUntilItNearsTheLeadersCommit(t *testing.T) {
	const commit = 4 * fitBacklog
	now, host := time.Unix(0, 0), new(sink)
	c := Config{Members: []string{"leader", "follower", "other"}, Self: "follower", Election: time.Second, CheckpointBytes: 1 << 30, Log: slog.New(slog.DiscardHandler)}
	r, err := New(now, c, Stored{First: 1, Next: 1}, host, host)
	if err != nil {
		t.Fatal(err)
	}
	entry := protocol.Entry{Term: 1, Data: append(binary.BigEndian.AppendUint64(nil, r.boot), markerEntry)}
	for last := range uint64(commit) {
		message, err := proto.Marshal(&pb.Message{
			Type: pb.MsgApp.Enum(), From: new(uint64(1)), To: &r.id, Term: &entry.Term, Index: &last, LogTerm: new(min(last, 1)), Commit: new(uint64(commit)),
		})
		if err != nil {
			t.Fatal(err)
		}
		r.Receive(now, "leader", &protocol.Raft{Boot: 1, ToBoot: r.boot, Leading: true, Message: message, Entries: []protocol.Entry{entry}})
		r.Flush(now)
		r.Synced(now, host.writes)
		r.Flush(now)
		host.writes, entry.Data = 0, []byte{proposalEntry}
		if near := last+1+fitBacklog >= commit; !r.CaughtUp() || r.Current() != near {
			t.Fatalf("with %d of %d entries, caught up is %v and current is %v", last+1, commit, r.CaughtUp(), r.Current())
		}
	}
}

// A peer that starts from an offer never sees the marker inside it, and would stay suspect until the next checkpoint.
func TestALeaderMarksASuspectPeerAgainAfterAnOffer(t *testing.T) {
	now, host := time.Unix(0, 0), new(sink)
	c := Config{Members: []string{"leader", "suspect", "other"}, Self: "leader", Election: time.Second, CheckpointBytes: 1 << 30, Log: slog.New(slog.DiscardHandler)}
	r, err := New(now, c, Stored{First: 1, Next: 1}, host, host)
	if err != nil {
		t.Fatal(err)
	}
	settle := func() {
		for r.Flush(now); host.writes > 0; r.Flush(now) {
			writes := host.writes
			host.writes = 0
			r.Synced(now, writes)
		}
	}
	answer := func(from uint64, kind pb.MessageType) {
		message, err := proto.Marshal(&pb.Message{Type: &kind, From: &from, To: &r.id, Term: new(uint64(1)), Index: new(r.Last().Index)})
		if err != nil {
			t.Fatal(err)
		}
		r.Receive(now, c.Members[from-1], &protocol.Raft{Boot: from, ToBoot: r.boot, Suspect: from == 2, Message: message})
		settle()
	}
	r.Receive(now, "suspect", &protocol.Raft{Boot: 2, Suspect: true})
	r.Receive(now, "other", &protocol.Raft{Boot: 3})
	if err := r.raft.Campaign(); err != nil {
		t.Fatal(err)
	}
	settle()
	for _, kind := range []pb.MessageType{pb.MsgPreVoteResp, pb.MsgVoteResp} {
		answer(2, kind)
		answer(3, kind)
	}
	answer(3, pb.MsgAppResp)
	if !r.Leading() || r.Pending() != 0 {
		t.Fatalf("leading is %v with %d entries pending, want the first markers applied", r.Leading(), r.Pending())
	}

	at, _ := r.Offer()
	settle()
	after, err := r.store.Entries(at.Index+1, r.Last().Index+1, messageBytes)
	if err != nil || len(after) != 1 {
		t.Fatalf("%d entries follow the offer, want one marker; error: %v", len(after), err)
	}
	if boot, _ := markerOf(after[0]); boot != 2 {
		t.Fatalf("the marker is for boot %d, want the suspect peer's", boot)
	}
}

type invitations struct {
	sink
	sent int
}

func (h *invitations) Send(string, any) { h.sent++ }

func TestALeaderInvitesNobodyToFetchWhileItReplays(t *testing.T) {
	now, host := time.Unix(0, 0), new(invitations)
	c := Config{Members: []string{"leader", "empty", "other"}, Self: "leader", Election: time.Second, Log: slog.New(slog.DiscardHandler)}
	r, err := New(now, c, Stored{First: 1, Next: 1}, host, host)
	if err != nil {
		t.Fatal(err)
	}
	r.peer(2).boot = 2
	for index := range uint64(2 * fitBacklog) {
		r.store.append([]*pb.Entry{{Index: new(index + 1), Term: new(uint64(1))}})
	}
	long := now.Add(-c.Election)
	for name, step := range map[string]struct {
		applied              uint64
		appliedAt, electedAt time.Time
		sent                 int
	}{
		"just elected": {0, long, now, 0},
		"replaying":    {1, now, long, 0},
		"stalled":      {1, long, long, 1},
		"done":         {2 * fitBacklog, now, now, 1},
	} {
		r.applied.Index, r.appliedAt, r.electedAt, host.sent = step.applied, step.appliedAt, step.electedAt, 0
		if r.send(r.address(&pb.Message{Type: pb.MsgSnap.Enum(), To: new(uint64(2))})); host.sent != step.sent {
			t.Errorf("%s: %d invitations, want %d", name, host.sent, step.sent)
		}
	}
}
