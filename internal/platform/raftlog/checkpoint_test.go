package raftlog

import (
	"cmp"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/leadership"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/storage"
)

// A follower is replica 2 of three. It is also its own host and state machine, and counts the calls that they receive.
type follower struct {
	*Replica
	nullHost
	t              *testing.T
	fetches, saves int
	adoptions      int
	cancels        int
	state          EntryID // state is the last entry that the state machine includes.
}

func newFollower(t *testing.T) *follower {
	f := &follower{t: t}
	c := testConfig("follower", []string{"first", "follower", "third"}, 1)
	var err error
	if f.Replica, err = New(time.Unix(0, 0), c, storage.Stored{First: 1, Next: 1}, f, f); err != nil {
		t.Fatal(err)
	}
	return f
}

func (f *follower) FetchCheckpoint(Fetch)                                        { f.fetches++ }
func (f *follower) SaveCheckpoint(EntryID, checkpoint.Saver, bool, func(uint64)) { f.saves++ }
func (f *follower) CancelStalledFetch(time.Duration)                             { f.cancels++ }
func (f *follower) DiscardFetched()                                              {}

func (f *follower) Write(w storage.Write) {
	f.nullHost.writes++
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

// sync makes all the follower's writes durable.
func (f *follower) sync() {
	writes := f.nullHost.writes
	f.nullHost.writes = 0
	f.Synced(f.now, writes)
	f.Flush(f.now)
}

// deliver gives the follower a message from a peer that leads the given term.
func (f *follower) deliver(from, term uint64, m *pb.Message, entries ...protocol.Entry) {
	m.From, m.To, m.Term = &from, &f.id, &term
	message, err := proto.Marshal(m)
	if err != nil {
		f.t.Fatal(err)
	}
	f.Receive(f.now, f.Members[from-1], &protocol.Raft{
		Incarnation: from, ToIncarnation: f.incarnation, Leading: true, Message: message, Entries: entries,
	})
}

func (f *follower) deliverMsgSnap(from, term uint64, at EntryID) {
	f.deliver(from, term, &pb.Message{Type: pb.MsgSnap.Enum(), Snapshot: f.store.SnapshotAt(at)})
}

// deliverEntry gives the follower an empty entry of the leader's term, like those that raft itself appends.
func (f *follower) deliverEntry(from, term uint64, previous EntryID, commit uint64) {
	m := &pb.Message{Type: pb.MsgApp.Enum(), Index: &previous.Index, LogTerm: &previous.Term, Commit: &commit}
	f.deliver(from, term, m, protocol.Entry{Term: term})
}

// install leaves the follower with a peer's checkpoint in its state machine. The write that adopts the checkpoint is
// still pending.
func (f *follower) install(at, namedByLeader EntryID) {
	f.deliverMsgSnap(1, 1, namedByLeader)
	f.checkpointFetched(f.now, at, func() { f.state = at })
	f.deliverMsgSnap(1, 1, namedByLeader)
	f.Flush(f.now)
	if f.fetches != 1 || f.adoptions != 1 || f.state != at {
		f.t.Fatalf("after %d fetches and %d adoptions the machine is at %v, want %v after one of each",
			f.fetches, f.adoptions, f.state, at)
	}
}

// A fetch that started earlier would write to the directory that is about to be adopted.
func TestNoFetchStartsUntilTheLastOneIsAdopted(t *testing.T) {
	f, namedByLeader := newFollower(t), EntryID{Index: 200, Term: 1}
	f.install(EntryID{Index: 100, Term: 1}, namedByLeader)
	f.deliverMsgSnap(1, 1, namedByLeader)
	if f.fetches != 1 {
		t.Fatal("a second fetch started before the first was adopted")
	}
	f.sync()
	f.deliverMsgSnap(1, 1, namedByLeader)
	if f.fetches != 2 {
		t.Fatal("no second fetch started after the first was adopted")
	}
}

// A checkpoint that was saved earlier would go to the directory that is about to be removed.
func TestNoCheckpointIsSavedUntilAFetchedOneIsAdopted(t *testing.T) {
	f, at := newFollower(t), EntryID{Index: 100, Term: 1}
	f.install(at, at)
	f.deliverEntry(1, 1, at, at.Index+1)
	f.Flush(f.now)
	if f.Position().Applied.Index != at.Index+1 || f.saves > 0 {
		t.Fatalf("with %v applied and nothing adopted, %d checkpoints were saved", f.Position().Applied, f.saves)
	}
	f.sync()
	if f.saves != 1 {
		t.Fatalf("%d checkpoints were saved after the adoption, want one", f.saves)
	}
}

// Without a fetch, raft would treat the MsgSnap as a real snapshot, and skip entries that the state machine has not
// seen.
func TestAMsgSnapForAnEntryThatWasJustReplacedStartsAFetch(t *testing.T) {
	f := newFollower(t)
	f.deliver(3, 1, &pb.Message{Type: pb.MsgHeartbeat.Enum()})
	f.deliverEntry(1, 1, EntryID{}, 0)
	f.Flush(f.now)
	f.deliverEntry(3, 2, EntryID{}, 0)
	f.deliverMsgSnap(1, 3, EntryID{Index: 1, Term: 1})
	f.Flush(f.now)
	if f.fetches != 1 || f.adoptions > 0 {
		t.Fatalf("there were %d fetches and %d adoptions, want one fetch and no adoption", f.fetches, f.adoptions)
	}
}

func TestAFetchIsCancelledOnlyOnceItsSourceFallsSilent(t *testing.T) {
	f, at := newFollower(t), EntryID{Index: 100, Term: 1}
	for range 100 {
		f.deliverMsgSnap(1, 1, at)
		f.Tick(f.now.Add(f.ElectionTimeout / leadership.HeartbeatsPerElection))
	}
	if f.fetches != 1 || f.cancels > 0 {
		t.Fatalf("with a live source, there were %d fetches and %d cancellations", f.fetches, f.cancels)
	}
	for range 3 * leadership.HeartbeatsPerElection {
		f.deliverMsgSnap(3, 2, at)
		f.Tick(f.now.Add(f.ElectionTimeout / leadership.HeartbeatsPerElection))
	}
	if f.cancels == 0 {
		t.Fatal("the follower still waits for a source that has been silent for three election timeouts")
	}
}

// In a failover that needs this follower, nobody is served until it has installed a checkpoint (bug 3161).
func TestACheckpointIsKeptOnlyIfItsSourceIsElectedWithTheSameState(t *testing.T) {
	for name, c := range map[string]struct {
		before, during protocol.Raft // These are what the source says before the fetch, and during it.
		leader         uint64
		isKept         bool
	}{
		"the source is elected":    {leader: 3, isKept: true},
		"another is elected":       {leader: 1},
		"the source was suspect":   {leader: 3, before: protocol.Raft{Suspect: true}},
		"it has restarted":         {leader: 3, before: protocol.Raft{Incarnation: 7}},
		"it has taken a new state": {leader: 3, during: protocol.Raft{Installed: 200}},
		"it was adopting a state":  {leader: 3, before: protocol.Raft{Installed: 50, DurableIndex: 50}},
		"it had adopted a state":   {leader: 3, before: protocol.Raft{Installed: 50, DurableIndex: 100}, isKept: true},
	} {
		f, at := newFollower(t), EntryID{Index: 100, Term: 1}
		hearSource := func(envelope protocol.Raft) {
			envelope.Incarnation, envelope.ToIncarnation = cmp.Or(envelope.Incarnation, 3), f.incarnation
			envelope.CanLead, envelope.Term = true, 1
			f.Receive(f.now, "third", &envelope)
		}
		hearSource(c.before)
		f.deliverMsgSnap(1, 1, at)
		if f.source != "third" {
			t.Fatalf("%s: the fetch goes to %q", name, f.source)
		}
		hearSource(c.during)
		f.checkpointFetched(f.now, at, func() { f.state = at })
		f.deliverMsgSnap(c.leader, 2, at)
		f.Flush(f.now)
		if isKept := f.state == at; isKept != c.isKept {
			t.Errorf("%s: the follower keeps the checkpoint: %t", name, isKept)
		}
	}
}

// A captureRecorder is a host and a state machine that counts its checkpoints.
type captureRecorder struct {
	nullHost
	captures int
}

func (c *captureRecorder) Checkpoint() (EntryID, checkpoint.Saver) {
	c.captures++
	return EntryID{}, nil
}

func TestVotersThatStartTogetherTakeTurnsAtCheckpoints(t *testing.T) {
	const every, step = time.Second, 5 * time.Millisecond
	voters, start := []string{"first", "second", "third"}, time.Unix(1_800_000_000, 123_456_789)
	var lastCaptures []time.Time
	for _, name := range voters {
		c, host := testConfig(name, voters, 1<<30), new(captureRecorder)
		c.CheckpointEvery = every
		r, err := New(start, c, storage.Stored{First: 1, Next: 1}, host, host)
		if err != nil {
			t.Fatal(err)
		}
		last := start
		for r.now = start; host.captures < 10; r.now = r.now.Add(step) {
			before := host.captures
			r.bytesSinceCapture++
			r.advanceCheckpoints()
			if age := r.now.Sub(last); age > every+step || host.captures > before && age < every/2 {
				t.Fatalf("%s had a checkpoint for %v", name, age)
			}
			if host.captures > before {
				last = r.now
			}
		}
		for _, other := range lastCaptures {
			if apart := last.Sub(other).Abs() % every; min(apart, every-apart) < every/4 {
				t.Errorf("%s saves at %v, and another voter at %v", name, last, other)
			}
		}
		lastCaptures = append(lastCaptures, last)
	}
}
