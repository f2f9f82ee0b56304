package raftlog

import (
	"math/rand/v2"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// randomEnvelope returns an envelope for r with a message of any type, whose numbers are small or extreme.
func randomEnvelope(random *rand.Rand, r *Replica, from uint64) *protocol.Raft {
	number := func() *uint64 {
		if random.IntN(20) == 0 {
			return new(^uint64(0) >> random.IntN(4))
		}
		return new(random.Uint64N(6))
	}
	m := &pb.Message{
		Type: pb.MessageType(random.IntN(24)).Enum(), From: &from, To: &r.id, Reject: new(random.IntN(3) == 0),
		Term: number(), Index: number(), LogTerm: number(), Commit: number(), RejectHint: number(),
	}
	if random.IntN(2) == 0 {
		m.Term = new(r.Term())
	}
	if random.IntN(2) == 0 {
		m.Snapshot = &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: number(), Term: number()}}
	}
	if random.IntN(10) == 0 {
		m.Context = []byte{1}
	}
	message, err := proto.Marshal(m)
	if err != nil {
		panic(err)
	}
	envelope := &protocol.Raft{
		Incarnation: from, ToIncarnation: r.incarnation, Leading: true, Message: message,
		Term: *number(), Commit: *number(), DurableIndex: *number(), DurableTerm: *number(),
	}
	for range random.IntN(3) {
		envelope.Entries = append(envelope.Entries, protocol.Entry{Term: *number()})
	}
	return envelope
}

func TestNoMessageOfAPeerMakesAReplicaPanic(t *testing.T) {
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 0))
		leader, follower := elect(t, 3), newFollower(t)
		for range 40 {
			leader.Receive(leader.now, "third", randomEnvelope(random, leader.Replica, 3))
			leader.tick()
			follower.Receive(follower.now, "third", randomEnvelope(random, follower.Replica, 3))
			follower.sync()
		}
	}
}

func TestAFollowerWhoseDiskStallsTakesOnlySoManyEntries(t *testing.T) {
	f := newFollower(t)
	entry := protocol.Entry{Term: 1, Data: make([]byte, 1<<20)}
	for range 100 {
		last := f.Position().Last
		f.deliver(1, 1, &pb.Message{Type: pb.MsgApp.Enum(), Index: &last.Index, LogTerm: &last.Term}, entry)
		f.Flush(f.now)
	}
	if held := f.Position().Last.Index; held > 32 {
		t.Fatalf("the follower holds %d MiB that are not on its disk", held)
	}
}

func TestALeaderSendsNoOldEntriesToAFollowerThatHasYetToWriteTheLastOnes(t *testing.T) {
	e := elect(t, 20_000)
	e.rejectProbe(3, 1)
	for range 5 * e.catchUpTimeout() / tick {
		e.tick()
		message, err := proto.Marshal(&pb.Message{
			Type: pb.MsgHeartbeatResp.Enum(), From: new(uint64(3)), To: &e.id, Term: new(uint64(2)),
		})
		if err != nil {
			t.Fatal(err)
		}
		e.Receive(e.now, "third", &protocol.Raft{
			Incarnation: 3, ToIncarnation: e.incarnation, Message: message,
			Commit: e.sent(3), DurableIndex: 1, DurableTerm: 1,
		})
	}
	if e.host.readBytes > inflightBytes {
		t.Fatalf("a follower whose disk has stalled was sent %d bytes", e.host.readBytes)
	}
}
