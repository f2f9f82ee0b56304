package raftlog

import (
	"log/slog"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/storage"
)

// A nullHost is a Host and a StateMachine that keep nothing, and only count writes. Several replicas together are
// tested in internal/testing/sim.
type nullHost struct {
	Host
	StateMachine
	writes int
}

func (s *nullHost) Write(storage.Write) { s.writes++ }
func (*nullHost) Send(string, any)      {}
func (*nullHost) Fail(error)            {}
func (*nullHost) FetchCheckpoint(Fetch) {}
func (*nullHost) Wake()                 {}
func (*nullHost) Apply(EntryID, []byte) {}

func (*nullHost) Checkpoint() (EntryID, checkpoint.Saver) { return EntryID{}, nil }

// testConfig returns the configuration of a replica that logs nothing.
func testConfig(self string, members []string, checkpointBytes int64) Config {
	return Config{
		Members:         members,
		Self:            self,
		ElectionTimeout: time.Second,
		TolerableDelay:  time.Second, // as in settlement
		CheckpointBytes: checkpointBytes,
		Log:             slog.New(slog.DiscardHandler),
	}
}

func TestAFollowerIsNotCurrentUntilItNearsTheLeadersCommit(t *testing.T) {
	const commit = 4 * maxLagEntries
	now, host := time.Unix(0, 0), new(nullHost)
	c := testConfig("follower", []string{"leader", "follower", "other"}, 1<<30)
	r, err := New(now, c, storage.Stored{First: 1, Next: 1}, host, host)
	if err != nil {
		t.Fatal(err)
	}
	entry := protocol.Entry{Term: 1, Data: storage.EncodeBarrier(r.incarnation)}
	for last := range uint64(commit) {
		message, err := proto.Marshal(&pb.Message{
			Type: pb.MsgApp.Enum(), From: new(uint64(1)), To: &r.id, Term: &entry.Term,
			Index: &last, LogTerm: new(min(last, 1)), Commit: new(uint64(commit)),
		})
		if err != nil {
			t.Fatal(err)
		}
		r.Receive(now, "leader", &protocol.Raft{
			Incarnation: 1, ToIncarnation: r.incarnation, Leading: true, Commit: commit,
			Message: message, Entries: []protocol.Entry{entry},
		})
		r.Flush(now)
		r.Synced(now, host.writes)
		r.Flush(now)
		host.writes = 0
		entry.Data = storage.EncodeProposal(nil)
		if near := last+1+maxLagEntries >= commit; !r.CaughtUp() || r.Current() != near {
			t.Fatalf("with %d of %d entries, caught up is %v and current is %v",
				last+1, commit, r.CaughtUp(), r.Current())
		}
	}
}

// A peer that installs a checkpoint never sees the recovery barrier inside that checkpoint. Without a new barrier, the
// peer would stay suspect for ever.
func TestALeaderProposesANewBarrierAfterASuspectPeerInstallsACheckpoint(t *testing.T) {
	now, host := time.Unix(0, 0), new(nullHost)
	c := testConfig("leader", []string{"leader", "suspect", "other"}, 1<<30)
	r, err := New(now, c, storage.Stored{First: 1, Next: 1}, host, host)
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
		m := &pb.Message{Type: &kind, From: &from, To: &r.id, Term: new(uint64(1)), Index: new(r.Position().Last.Index)}
		message, err := proto.Marshal(m)
		if err != nil {
			t.Fatal(err)
		}
		r.Receive(now, c.Members[from-1], &protocol.Raft{
			Incarnation: from, ToIncarnation: r.incarnation, Suspect: from == 2, Message: message,
		})
		settle()
	}
	r.Receive(now, "suspect", &protocol.Raft{Incarnation: 2, Suspect: true})
	r.Receive(now, "other", &protocol.Raft{Incarnation: 3})
	if err := r.raft.Campaign(); err != nil {
		t.Fatal(err)
	}
	settle()
	for _, kind := range []pb.MessageType{pb.MsgPreVoteResp, pb.MsgVoteResp} {
		answer(2, kind)
		answer(3, kind)
	}
	answer(3, pb.MsgAppResp)
	if !r.Leading() || r.Position().Pending != 0 {
		t.Fatalf("leading is %v with %d entries pending, want the first barriers applied", r.Leading(), r.Position().Pending)
	}

	at := r.Position().Applied
	r.Receive(now, "suspect", &protocol.Raft{Incarnation: 2, Suspect: true, Installed: at.Index})
	settle()
	after, err := r.store.Entries(at.Index+1, r.Position().Last.Index+1, messageBytes)
	if err != nil || len(after) != 1 {
		t.Fatalf("%d entries follow the checkpoint, want one barrier; error: %v", len(after), err)
	}
	if incarnation, _ := storage.DecodeBarrier(after[0]); incarnation != 2 {
		t.Fatalf("the barrier is for incarnation %d, want the suspect peer's", incarnation)
	}
}
