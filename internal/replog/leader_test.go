package replog

import (
	"log/slog"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/internal/protocol"
)

const storedBytes = 8 << 10 // of each old entry

// An elected is replica 1 of three or more. It has just restarted and won term 2, and has applied none of its old entries.
type elected struct {
	*Replica
	t    *testing.T
	host *recorder
}

// A recorder is a host with a log of term 1. It notes whom the replica tells to take over, and what it sends.
type recorder struct {
	sink
	heir string
	read int                 // bytes
	ends map[string][]uint64 // by peer, the last index of each message with entries
}

func (h *recorder) Read(index uint64) (*pb.Entry, error) {
	h.read += storedBytes
	return &pb.Entry{Index: &index, Term: new(uint64(1)), Data: make([]byte, storedBytes)}, nil
}

func (h *recorder) Send(to string, message any) {
	m := new(pb.Message)
	if err := proto.Unmarshal(message.(*protocol.Raft).Message, m); err != nil {
		panic(err)
	}
	if m.GetType() == pb.MsgTimeoutNow {
		h.heir = to
	}
	if entries := message.(*protocol.Raft).Entries; len(entries) > 0 {
		h.ends[to] = append(h.ends[to], m.GetIndex()+uint64(len(entries)))
	}
}

func elect(t *testing.T, next uint64, more ...string) elected {
	host := &recorder{ends: map[string][]uint64{}}
	c := Config{Members: append([]string{"leader", "second", "third"}, more...), Self: "leader", Election: time.Second, CheckpointBytes: 1 << 40, Log: slog.New(slog.DiscardHandler)}
	r, err := New(time.Unix(0, 0), c, Stored{First: 1, Next: next}, host, host)
	if err != nil {
		t.Fatal(err)
	}
	e := elected{r, t, host}
	for i, name := range c.Members[1:] {
		r.Receive(r.now, name, &protocol.Raft{Boot: uint64(i + 2)})
	}
	if err := r.raft.Campaign(); err != nil {
		t.Fatal(err)
	}
	e.flush()
	for _, kind := range []pb.MessageType{pb.MsgPreVoteResp, pb.MsgVoteResp} {
		for i := range c.Members[1:] {
			e.hear(uint64(i+2), false, &pb.Message{Type: &kind})
		}
	}
	return e
}

func (e elected) flush() {
	for e.Flush(e.now); e.host.writes > 0; e.Flush(e.now) {
		writes := e.host.writes
		e.host.writes = 0
		e.Synced(e.now, writes)
	}
}

func (e elected) hear(from uint64, fit bool, m *pb.Message) {
	e.Receive(e.now, e.Members[from-1], e.envelope(from, fit, m))
	e.flush()
}

func (e elected) envelope(from uint64, fit bool, m *pb.Message) *protocol.Raft {
	m.From, m.To, m.Term = &from, &e.id, new(uint64(2))
	message, err := proto.Marshal(m)
	if err != nil {
		e.t.Fatal(err)
	}
	return &protocol.Raft{Boot: from, ToBoot: e.boot, Fit: fit, Message: message}
}

func TestALeaderThatMustReplayHandsOverToOneThatNeedNot(t *testing.T) {
	const marker = 4*fitBacklog + 1 // the leader's, after the old entries and raft's own
	for name, c := range map[string]struct {
		fit, replayed bool
		acked         uint64
		heir          string
	}{
		"the other has the state": {true, false, marker, "second"},
		"the other replays too":   {false, false, marker, ""},
		"the replay is over":      {true, true, marker, ""},
		"its vote does not count": {true, false, marker - 1, ""},
	} {
		e := elect(t, 4*fitBacklog)
		e.hear(2, c.fit, &pb.Message{Type: pb.MsgAppResp.Enum(), Index: &c.acked})
		for c.replayed && e.Pending() > 0 {
			e.flush()
		}
		e.Tick(e.now.Add(e.Election / beatsPerElection))
		e.flush()
		if passing := e.raft.BasicStatus().LeadTransferee != 0; e.host.heir != c.heir || passing != (c.heir != "") {
			t.Errorf("%s: handing over is %v, to %q; want %q", name, passing, e.host.heir, c.heir)
		}
	}
}

func TestAFollowerWithALongRoundTripGainsOnTheLogInSmallSteps(t *testing.T) {
	const next, tick, roundTrip, designLoad = 20_000, 5 * time.Millisecond, 100 * time.Millisecond, 27 << 20
	e := elect(t, next)
	e.hear(2, false, &pb.Message{Type: pb.MsgAppResp.Enum(), Index: new(uint64(next + 1))}) // so the leader has entries to apply
	e.hear(3, false, &pb.Message{Type: pb.MsgAppResp.Enum(), Index: new(uint64(1))})
	var acked uint64
	for range time.Second / roundTrip {
		ends, read := e.host.ends["third"], e.host.read
		e.host.ends["third"] = nil
		for _, end := range ends {
			if end < next { // not the first probes
				acked = end
				e.Receive(e.now, "third", e.envelope(3, false, &pb.Message{Type: pb.MsgAppResp.Enum(), Index: &end}))
			}
		}
		if e.host.read > read {
			t.Fatalf("acknowledgements made the leader read %d bytes, unpaced", e.host.read-read)
		}
		for range roundTrip / tick {
			before := e.host.read
			if e.Tick(e.now.Add(tick)); e.host.read-before > 1<<20 {
				t.Fatalf("the leader's loop read %d bytes in one tick", e.host.read-before)
			}
			e.flush()
		}
	}
	if got := acked * storedBytes; got < 2*designLoad {
		t.Fatalf("the follower got %d bytes in a second, in which the log grows by %d", got, designLoad)
	}
}

func TestProposalsDoNotHurryAFollowerThatIsBehindUnlessTheQuorumNeedsIt(t *testing.T) {
	const entries, tick = 2000, 5 * time.Millisecond // all in the leader's memory
	e := elect(t, 2)
	ack := func(from, index uint64) { e.hear(from, true, &pb.Message{Type: pb.MsgAppResp.Enum(), Index: &index}) }
	sent := func() int {
		ends := e.host.ends["third"]
		return int(ends[len(ends)-1]) * storedBytes
	}
	propose := func() {
		if e.flush(); !e.Propose(make([]byte, storedBytes)) {
			t.Fatal("the leader takes no proposal")
		}
		e.flush()
	}
	ack(2, e.Last().Index)
	for range entries {
		propose()
		ack(2, e.Last().Index)
	}
	ack(3, 2)
	e.Tick(e.now.Add(tick))
	for range 100 {
		propose()
	}
	if got := sent(); got < messageBytes || got > 1<<20 {
		t.Fatalf("the follower got %d bytes in one tick", got)
	}
	if ends := e.host.ends["second"]; ends[len(ends)-1] != e.Last().Index {
		t.Fatalf("the other follower got %d entries of %d", ends[len(ends)-1], e.Last().Index)
	}
	e.Tick(e.now.Add(e.Election / 5))
	if e.flush(); sent() < inflightBytes {
		t.Fatalf("with no commit for a while, the follower got only %d bytes", sent())
	}
	if ack(3, uint64(sent()/storedBytes)); sent() < 2*inflightBytes {
		t.Fatalf("its acknowledgement brought it only to %d bytes", sent())
	}
}

func TestFollowersThatAreBehindDoNotShareARation(t *testing.T) {
	const next, tick, ticks = 20_000, 5 * time.Millisecond, 10
	e := elect(t, next, "fourth", "fifth")
	starts := map[uint64]uint64{2: next + 1, 3: next + 1, 4: 1, 5: next / 2}
	for from := uint64(2); from <= 5; from++ {
		if starts[from] < next {
			e.hear(from, false, &pb.Message{Type: pb.MsgAppResp.Enum(), Reject: new(true), Index: new(uint64(next - 1)), RejectHint: new(starts[from])})
		}
		e.hear(from, false, &pb.Message{Type: pb.MsgAppResp.Enum(), Index: new(starts[from])})
	}
	for range ticks {
		e.Tick(e.now.Add(tick))
		e.flush()
	}
	for _, from := range []uint64{4, 5} {
		ends := e.host.ends[e.Members[from-1]]
		got, due := int(ends[len(ends)-1]-starts[from])*storedBytes, int(catchUpBytes*ticks*tick/time.Second)
		if got < due || got > due+2*messageBytes {
			t.Errorf("follower %d got %d bytes, want about %d", from, got, due)
		}
	}
}
