package raftlog

import (
	"log/slog"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
)

// A follower is replica 2 of three, with a host that counts what it is asked to do.
type follower struct {
	*Replica
	sink
	t              *testing.T
	fetches, saves int
	adoptions      int
	state          EntryID // of the machine
}

func newFollower(t *testing.T) *follower {
	f := &follower{t: t}
	c := Config{Members: []string{"first", "follower", "third"}, Self: "follower", ElectionTimeout: time.Second, CheckpointBytes: 1, Log: slog.New(slog.DiscardHandler)}
	var err error
	if f.Replica, err = New(time.Unix(0, 0), c, Stored{First: 1, Next: 1}, f, f); err != nil {
		t.Fatal(err)
	}
	return f
}

func (f *follower) FetchCheckpoint(string)                   { f.fetches++ }
func (f *follower) SaveCheckpoint(EntryID, checkpoint.Saver) { f.saves++ }

func (f *follower) Write(w Write) {
	f.sink.writes++
	if w.Adopt {
		f.adoptions++
	}
}

func (f *follower) Checkpoint() (EntryID, checkpoint.Saver) {
	if f.state == (EntryID{}) {
		return f.state, nil
	}
	return f.state, func([]*checkpoint.Appender) ([]byte, []uint64, error) { return nil, nil, nil }
}

func (f *follower) sync() {
	writes := f.sink.writes
	f.sink.writes = 0
	f.Synced(f.now, writes)
	f.Flush(f.now)
}

func (f *follower) hear(from, term uint64, m *pb.Message, entries ...protocol.Entry) {
	m.From, m.To, m.Term = &from, &f.id, &term
	message, err := proto.Marshal(m)
	if err != nil {
		f.t.Fatal(err)
	}
	f.Receive(f.now, f.Members[from-1], &protocol.Raft{Incarnation: from, ToIncarnation: f.boot, Leading: true, Message: message, Entries: entries})
}

func (f *follower) hearInvitation(from, term uint64, at EntryID) {
	f.hear(from, term, &pb.Message{Type: pb.MsgSnap.Enum(), Snapshot: f.store.snapshot(at)})
}

// hearEntry gives the follower one of raft's own entries, of the leader's term.
func (f *follower) hearEntry(from, term uint64, previous EntryID, commit uint64) {
	f.hear(from, term, &pb.Message{Type: pb.MsgApp.Enum(), Index: &previous.Index, LogTerm: &previous.Term, Commit: &commit}, protocol.Entry{Term: term})
}

// install leaves the follower with a peer's checkpoint in its machine, which its disk has yet to adopt.
func (f *follower) install(at, invitedAt EntryID) {
	f.hearInvitation(1, 1, invitedAt)
	f.Fetched(f.now, at, func() { f.state = at })
	f.hearInvitation(1, 1, invitedAt)
	f.Flush(f.now)
	if f.fetches != 1 || f.adoptions != 1 || f.state != at {
		f.t.Fatalf("after %d fetches and %d adoptions the machine is at %v, want %v after one of each", f.fetches, f.adoptions, f.state, at)
	}
}

// Such a fetch would go to the directory that is about to be adopted.
func TestNoFetchStartsUntilTheLastOneIsAdopted(t *testing.T) {
	f, invitedAt := newFollower(t), EntryID{Index: 200, Term: 1}
	f.install(EntryID{Index: 100, Term: 1}, invitedAt)
	f.hearInvitation(1, 1, invitedAt)
	if f.fetches != 1 {
		t.Fatal("a second fetch started before the first was adopted")
	}
	f.sync()
	f.hearInvitation(1, 1, invitedAt)
	if f.fetches != 2 {
		t.Fatal("no second fetch started after the first was adopted")
	}
}

// Such a checkpoint would go to the directory that is about to be removed.
func TestNoCheckpointIsSavedUntilAFetchedOneIsAdopted(t *testing.T) {
	f, at := newFollower(t), EntryID{Index: 100, Term: 1}
	f.install(at, at)
	f.hearEntry(1, 1, at, at.Index+1)
	f.Flush(f.now)
	if f.Applied().Index != at.Index+1 || f.saves > 0 {
		t.Fatalf("with %v applied and nothing adopted, %d checkpoints were saved", f.Applied(), f.saves)
	}
	f.sync()
	if f.saves != 1 {
		t.Fatalf("%d checkpoints were saved after the adoption, want one", f.saves)
	}
}

// Raft would take the invitation for a snapshot, and skip entries that the machine has not seen.
func TestAnInvitationToAnEntryThatWasJustReplacedStartsAFetch(t *testing.T) {
	f := newFollower(t)
	f.hear(3, 1, &pb.Message{Type: pb.MsgHeartbeat.Enum()})
	f.hearEntry(1, 1, EntryID{}, 0)
	f.Flush(f.now)
	f.hearEntry(3, 2, EntryID{}, 0)
	f.hearInvitation(1, 3, EntryID{Index: 1, Term: 1})
	f.Flush(f.now)
	if f.fetches != 1 || f.adoptions > 0 {
		t.Fatalf("there were %d fetches and %d adoptions, want one fetch and no adoption", f.fetches, f.adoptions)
	}
}
