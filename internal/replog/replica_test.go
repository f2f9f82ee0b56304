package replog

import (
	"encoding/binary"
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
