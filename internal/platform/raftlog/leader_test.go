package raftlog

import (
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/storage"
)

// storedBytes is the size of each old entry.
const storedBytes = 8 << 10

var storedData = make([]byte, storedBytes)

// A testLeader is replica 1 of three or more. It has just restarted and won term 2. Its old entries are only on the
// disk.
type testLeader struct {
	*Replica
	t    *testing.T
	host *recordingHost
}

// A recordingHost is a host whose disk has a log of term 1. It records what the replica reads and sends.
type recordingHost struct {
	nullHost
	readBytes  int                 // readBytes counts the bytes that ReadEntries was asked for.
	reads      []func()            // reads are the calls of ReadEntries that have yet to finish.
	msgSnaps   int                 // msgSnaps counts the MsgSnap messages that were sent.
	ends       map[string][]uint64 // ends holds, for each peer, the last index of each message with entries.
	unreadable uint64              // unreadable is the index of an entry that ReadEntries cannot read, or 0.
	keptMore   bool                // keptMore is the last argument of the last SaveCheckpoint.
}

func (h *recordingHost) SaveCheckpoint(_ EntryID, _ checkpoint.Saver, keepMore bool, _ func(uint64)) {
	h.keptMore = keepMore
}

func (h *recordingHost) Read(index uint64) (*pb.Entry, error) {
	return &pb.Entry{Index: &index, Term: new(uint64(1)), Data: storedData}, nil
}

func (h *recordingHost) ReadEntries(first, last uint64, maxBytes int, done func([]*pb.Entry)) {
	var entries []*pb.Entry
	for index := first; index <= last && index != h.unreadable && len(entries)*storedBytes < maxBytes; index++ {
		entry, _ := h.Read(index)
		entries = append(entries, entry)
	}
	h.readBytes += len(entries) * storedBytes
	h.reads = append(h.reads, func() { done(entries) })
}

func (h *recordingHost) Send(to string, message any) {
	m := new(pb.Message)
	if err := proto.Unmarshal(message.(*protocol.Raft).Message, m); err != nil {
		panic(err)
	}
	if m.GetType() == pb.MsgSnap {
		h.msgSnaps++
	}
	if entries := message.(*protocol.Raft).Entries; len(entries) > 0 {
		h.ends[to] = append(h.ends[to], m.GetIndex()+uint64(len(entries)))
	}
}

// elect returns a leader whose old entries are 1 to next-1. more names any members beyond the first three.
func elect(t *testing.T, next uint64, more ...string) testLeader {
	host := &recordingHost{ends: map[string][]uint64{}}
	c := testConfig("leader", append([]string{"leader", "second", "third"}, more...), 1<<40)
	stored := storage.Stored{Checkpoint: EntryID{Index: next - 1, Term: 1}, First: 1, Next: next, Read: host.Read}
	r, err := New(time.Unix(0, 0), c, stored, host, host)
	if err != nil {
		t.Fatal(err)
	}
	e := testLeader{r, t, host}
	for i, name := range c.Members[1:] {
		r.Receive(r.now, name, &protocol.Raft{Incarnation: uint64(i + 2)})
	}
	if err := r.raft.Campaign(); err != nil {
		t.Fatal(err)
	}
	e.flush()
	for _, kind := range []pb.MessageType{pb.MsgPreVoteResp, pb.MsgVoteResp} {
		for i := range c.Members[1:] {
			e.deliver(uint64(i+2), 0, &pb.Message{Type: &kind})
		}
	}
	return e
}

// flush finishes all reads and writes.
func (e testLeader) flush() {
	reads := e.host.reads
	e.host.reads = nil
	for _, finish := range reads {
		finish()
	}
	for e.Flush(e.now); e.host.writes > 0; e.Flush(e.now) {
		writes := e.host.writes
		e.host.writes = 0
		e.Synced(e.now, writes)
	}
}

// deliver gives the leader a message from a follower whose disk holds the old entries up to durable.
func (e testLeader) deliver(from, durable uint64, m *pb.Message) {
	m.From, m.To, m.Term = &from, &e.id, new(uint64(2))
	message, err := proto.Marshal(m)
	if err != nil {
		e.t.Fatal(err)
	}
	e.Receive(e.now, e.Members[from-1], &protocol.Raft{
		Incarnation: from, ToIncarnation: e.incarnation, DurableIndex: durable, DurableTerm: 1, Message: message,
	})
	e.flush()
}

func (e testLeader) acknowledge(from, index uint64) {
	e.deliver(from, index, &pb.Message{Type: pb.MsgAppResp.Enum(), Index: &index})
}

// rejectProbe makes a follower reject the leader's probe, with the hint that its log ends at the old entry last.
func (e testLeader) rejectProbe(from, last uint64) {
	probed := e.progressOf(from).Next - 1
	e.deliver(from, last, &pb.Message{Type: pb.MsgAppResp.Enum(), Reject: new(true), Index: &probed, RejectHint: &last})
	e.host.ends[e.Members[from-1]] = nil
}

const tick = 5 * time.Millisecond

func (e testLeader) tick() {
	e.Tick(e.now.Add(tick))
	e.flush()
}

// sent returns the last entry that a follower has been sent, or 0.
func (e testLeader) sent(to uint64) uint64 {
	ends := e.host.ends[e.Members[to-1]]
	if len(ends) == 0 {
		return 0
	}
	return ends[len(ends)-1]
}

func TestAFollowerWithALongRoundTripGainsOnTheLogInSmallSteps(t *testing.T) {
	const next, roundTrip, designLoad = 40_000, 100 * time.Millisecond, 27 << 20
	e := elect(t, next)
	e.acknowledge(2, e.Position().Last.Index)
	e.rejectProbe(3, 1)
	var acked uint64
	for range time.Second / roundTrip {
		ends, before := e.host.ends["third"], e.host.readBytes
		e.host.ends["third"] = nil
		for _, acked = range ends {
			e.acknowledge(3, acked)
		}
		if e.host.readBytes > before {
			t.Fatalf("acknowledgements made the leader read %d bytes, unpaced", e.host.readBytes-before)
		}
		for range roundTrip / tick {
			before := e.host.readBytes
			e.tick()
			if read := e.host.readBytes - before; read > 1<<20 {
				t.Fatalf("the leader read %d bytes in one tick", read)
			}
		}
		if unacked := (e.sent(3) - max(acked, 1)) * storedBytes; unacked > inflightBytes {
			t.Fatalf("%d bytes are on their way to the follower", unacked)
		}
	}
	if got := acked * storedBytes; got < 2*designLoad {
		t.Fatalf("the follower got %d bytes in a second, in which the log grows by %d", got, designLoad)
	}
}

func TestProposalsDoNotSpeedUpACatchUp(t *testing.T) {
	e := elect(t, 2000)
	e.acknowledge(2, e.Position().Last.Index)
	e.rejectProbe(3, 1)
	e.tick()
	for range 100 {
		if !e.Propose(make([]byte, storedBytes)) {
			t.Fatal("the leader takes no proposal")
		}
		e.flush()
	}
	if got := (e.sent(3) - 1) * storedBytes; got != catchUpBytes {
		t.Fatalf("the follower got %d bytes in one tick", got)
	}
	if e.sent(2) != e.Position().Last.Index {
		t.Fatalf("the other follower got %d entries of %d", e.sent(2), e.Position().Last.Index)
	}
}

func TestAFollowerThatTheQuorumNeedsGoesFromOldEntriesToNewOnes(t *testing.T) {
	const next = 2000
	e := elect(t, next)
	e.rejectProbe(3, 1)
	for range 2 * next * storedBytes / catchUpBytes {
		e.tick()
		e.acknowledge(3, e.sent(3))
	}
	if !e.Leading() || e.Position().Pending > 0 {
		t.Fatalf("the follower got %d entries of %d, and the leader has applied %d",
			e.sent(3), e.Position().Last.Index, e.Position().Applied.Index)
	}
}

// Guarantees: G17.
func TestAFollowerThatTheQuorumNeedsGetsOldEntriesAsFastAsItTakesThem(t *testing.T) {
	const next = 20_000
	for _, diesLater := range []bool{false, true} {
		e := elect(t, next)
		if diesLater {
			e.acknowledge(2, e.Position().Last.Index)
			e.Propose(make([]byte, storedBytes))
			for range e.ElectionTimeout/tick + 1 {
				e.tick()
				e.deliver(3, 0, &pb.Message{Type: pb.MsgHeartbeatResp.Enum()})
			}
		}
		e.rejectProbe(3, 1)
		for e.tick(); len(e.host.reads) > 0; {
			e.flush()
		}
		if got := (e.sent(3) - 1) * storedBytes; got != inflightBytes {
			t.Errorf("the other follower dies later: %t, and this one got %d bytes in one tick", diesLater, got)
		}
	}
}

func TestFollowersThatAreBehindDoNotShareABudget(t *testing.T) {
	const next, ticks = 20_000, 5
	e := elect(t, next, "fourth", "fifth")
	e.acknowledge(2, e.Position().Last.Index)
	e.acknowledge(3, e.Position().Last.Index)
	starts := map[uint64]uint64{4: 1, 5: next / 2}
	for from, start := range starts {
		e.rejectProbe(from, start)
	}
	for range ticks {
		e.tick()
	}
	for from, start := range starts {
		if got := (e.sent(from) - start) * storedBytes; got != ticks*catchUpBytes {
			t.Errorf("follower %d got %d bytes, want %d", from, got, ticks*catchUpBytes)
		}
	}
}

func TestOldEntriesThatAreLostAreSentAgain(t *testing.T) {
	e := elect(t, 20_000)
	e.rejectProbe(3, 1)
	e.tick()
	acked := e.sent(3)
	e.acknowledge(3, acked)
	for range e.catchUpTimeout()/tick + 2 {
		e.host.ends["third"] = nil
		e.tick()
		e.deliver(3, acked, &pb.Message{Type: pb.MsgHeartbeatResp.Enum()})
	}
	e.tick()
	if want := acked + catchUpBytes/storedBytes; e.sent(3) != want {
		t.Fatalf("after the timeout the follower got the entries up to %d, want %d", e.sent(3), want)
	}
}

func TestALeaderSendsMsgSnapOnlyIfItsDiskLacksTheEntries(t *testing.T) {
	const logFirst = 1000
	for last, wantMsgSnap := range map[uint64]bool{logFirst - 2: true, logFirst - 1: false} {
		e := elect(t, 2000)
		e.checkpointSaved(logFirst)
		e.rejectProbe(3, last)
		e.tick()
		sentMsgSnap, sentEntries := e.host.msgSnaps > 0, e.sent(3) > 0
		if sentMsgSnap != wantMsgSnap || sentEntries == wantMsgSnap {
			t.Errorf("a follower with %d entries: sent MsgSnap is %v, and sent entries is %v",
				last, sentMsgSnap, sentEntries)
		}
	}
}

func TestASlowReadOfOldEntriesIsAwaitedAndNotRepeated(t *testing.T) {
	e := elect(t, 20_000)
	e.rejectProbe(3, 1)
	e.Tick(e.now.Add(tick))
	slowRead := e.host.reads[0]
	e.host.reads = nil
	for range 2 * e.catchUpTimeout() / tick {
		e.tick()
		e.deliver(3, 1, &pb.Message{Type: pb.MsgHeartbeatResp.Enum()})
	}
	if e.host.readBytes > catchUpBytes {
		t.Fatalf("the leader asked for %d bytes from a disk that has not finished its first read", e.host.readBytes)
	}
	slowRead()
	e.tick()
	if got := (e.sent(3) - 1) * storedBytes; got != 2*catchUpBytes {
		t.Fatalf("the follower got %d bytes, want the slow read and the next", got)
	}
}

func TestAFollowerThatNeedsAnUnreadableEntryIsSentMsgSnap(t *testing.T) {
	e := elect(t, 2000)
	e.host.unreadable = 100
	e.rejectProbe(3, 1)
	e.tick()
	e.acknowledge(3, e.sent(3))
	e.tick()
	e.deliver(3, e.sent(3), &pb.Message{Type: pb.MsgHeartbeatResp.Enum()})
	if e.sent(3) != e.host.unreadable-1 || e.host.msgSnaps == 0 {
		t.Fatalf("the follower got %d entries and %d MsgSnap messages", e.sent(3), e.host.msgSnaps)
	}
}

func TestALeaderKeepsMoreOfItsLogUntilAFollowerThatFetchesHasCaughtUp(t *testing.T) {
	e := elect(t, 2000)
	e.acknowledge(2, e.Position().Last.Index)
	keepsMore := func() bool {
		e.captured = &capturedCheckpoint{}
		e.flush()
		e.checkpointSaved(1000)
		return e.host.keptMore
	}
	before := keepsMore()
	e.rejectProbe(3, 1)
	during := keepsMore()
	e.acknowledge(3, e.Position().Last.Index)
	if after := keepsMore(); before || !during || after {
		t.Fatalf("the leader keeps more before the fetch: %t, during it: %t, after it: %t", before, during, after)
	}
}

func TestAPatientHandOverWaitsForASlowDiskButNotForEver(t *testing.T) {
	e := elect(t, 10)
	e.acknowledge(2, 9)
	e.peer(2).canLead = true
	e.ElectionTimeout = 120 * time.Millisecond
	e.links.ElectionTimeout = e.ElectionTimeout
	if err := e.HandOver("second", HandOverPatience); err != nil {
		t.Fatal(err)
	}
	began := e.now
	for e.raft.BasicStatus().LeadTransferee != 0 && e.now.Sub(began) < time.Minute {
		e.tick()
		e.deliver(2, 9, &pb.Message{Type: pb.MsgHeartbeatResp.Enum()})
	}
	if waited := e.now.Sub(began); waited < HandOverPatience || waited >= 3*time.Second {
		t.Fatalf("the leader waited for %v", waited)
	}
}

// The operator's command repeats its order until it is done.
func TestALeaderThatIsRemovedWaitsForASlowSuccessorOnce(t *testing.T) {
	e := elect(t, 10)
	for _, id := range []uint64{2, 3} {
		e.acknowledge(id, e.Position().Last.Index)
		e.peer(id).canLead, e.peer(id).isFit, e.peer(id).term, e.peer(id).suspect = true, true, e.Term(), false
	}
	e.ElectionTimeout = 120 * time.Millisecond
	e.links.ElectionTimeout = e.ElectionTimeout
	removal, began := Change{Remove, e.Self}, e.now
	if err := e.changeList(removal); err != nil {
		t.Fatal(err)
	}
	for e.raft.BasicStatus().LeadTransferee != 0 && e.now.Sub(began) < time.Minute {
		_ = e.changeList(removal) // It is refused while the leader hands over, or changes nothing.
		e.tick()
		e.deliver(2, 9, &pb.Message{Type: pb.MsgHeartbeatResp.Enum()})
		e.deliver(3, 9, &pb.Message{Type: pb.MsgHeartbeatResp.Enum()})
	}
	if waited := e.now.Sub(began); waited < HandOverPatience || waited >= 3*time.Second {
		t.Fatalf("the leader waited for %v", waited)
	}
}

func TestACatchUpYieldsToNewEntriesWhileTheLeadersLinkIsFull(t *testing.T) {
	for _, isFull := range []bool{false, true} {
		e := elect(t, 100_000)
		e.acknowledge(2, e.Position().Last.Index)
		// The followers are far away in both cases, but only a full link makes their round trips rise.
		roundTrip := 30 * time.Millisecond
		step := func() {
			e.tick()
			if clock := e.clock(); clock > roundTrip {
				echo := uint64((clock - roundTrip).Microseconds())
				e.Receive(e.now, "second", &protocol.Raft{Incarnation: 2, ToIncarnation: e.incarnation, Echo: echo})
				e.Receive(e.now, "third", &protocol.Raft{Incarnation: 3, ToIncarnation: e.incarnation, Echo: echo})
			}
		}
		for range 20 {
			step()
		}
		if isFull {
			roundTrip *= 2
		}
		for range 20 {
			step()
		}
		e.rejectProbe(3, 1)
		const ticks, newBytes = 100, 128 << 10
		for range ticks {
			step()
			e.Propose(make([]byte, newBytes))
			e.acknowledge(3, e.sent(3))
			e.acknowledge(2, e.Position().Last.Index)
		}
		got, grown := e.host.readBytes, ticks*newBytes
		if isFull && (got < grown*5/4 || got > 2*grown) || !isFull && got < (ticks-1)*catchUpBytes {
			t.Errorf("the link is full: %t; the follower got %d bytes while the log grew by %d", isFull, got, grown)
		}
	}
}
