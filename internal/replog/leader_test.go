package replog

import (
	"log/slog"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/internal/protocol"
)

// An elected is replica 1 of three. It has just restarted and won term 2, and has applied none of its old entries.
type elected struct {
	*Replica
	t    *testing.T
	host *recorder
}

// A recorder is a host with a log of term 1. It notes whom the replica tells to take over.
type recorder struct {
	sink
	heir string
}

func (h *recorder) Read(index uint64) (*pb.Entry, error) {
	return &pb.Entry{Index: &index, Term: new(uint64(1)), Data: make([]byte, 8<<10)}, nil
}

func (h *recorder) Send(to string, message any) {
	m := new(pb.Message)
	if err := proto.Unmarshal(message.(*protocol.Raft).Message, m); err != nil {
		panic(err)
	}
	if m.GetType() == pb.MsgTimeoutNow {
		h.heir = to
	}
}

func elect(t *testing.T) elected {
	host := new(recorder)
	c := Config{Members: []string{"leader", "second", "third"}, Self: "leader", Election: time.Second, CheckpointBytes: 1 << 40, Log: slog.New(slog.DiscardHandler)}
	r, err := New(time.Unix(0, 0), c, Stored{First: 1, Next: 4 * fitBacklog}, host, host)
	if err != nil {
		t.Fatal(err)
	}
	e := elected{r, t, host}
	r.Receive(r.now, "second", &protocol.Raft{Boot: 2})
	r.Receive(r.now, "third", &protocol.Raft{Boot: 3})
	if err := r.raft.Campaign(); err != nil {
		t.Fatal(err)
	}
	e.flush()
	for _, kind := range []pb.MessageType{pb.MsgPreVoteResp, pb.MsgVoteResp} {
		e.hear(2, false, &pb.Message{Type: &kind})
		e.hear(3, false, &pb.Message{Type: &kind})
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
	m.From, m.To, m.Term = &from, &e.id, new(uint64(2))
	message, err := proto.Marshal(m)
	if err != nil {
		e.t.Fatal(err)
	}
	e.Receive(e.now, e.Members[from-1], &protocol.Raft{Boot: from, ToBoot: e.boot, Fit: fit, Message: message})
	e.flush()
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
		e := elect(t)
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
