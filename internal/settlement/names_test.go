package settlement

import (
	"log/slog"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/storage"
)

// An idleHost sends and writes nothing.
type idleHost struct{ raftlog.Host }

func (idleHost) Send(string, any)    {}
func (idleHost) Write(storage.Write) {}
func (idleHost) Wake()               {}

func TestAMovedMembersOldProcessHasNoPartInAnElection(t *testing.T) {
	const old, successor = 11, 13
	c := raftlog.Config{Members: []string{"a", "moved", "c"}, Self: "a", ElectionTimeout: time.Second, Log: slog.New(slog.DiscardHandler)}
	log, err := raftlog.New(time.Now(), c, storage.Stored{First: 1, Next: 1}, idleHost{}, nil)
	must(t, err)
	e := &electorate{name: c.Self, log: log}
	receive := func(message any) {
		e.receive("moved", message)
		log.Receive(time.Now(), "moved", message)
	}
	holder := protocol.Holder{Name: "moved", Incarnation: successor, Barrier: protocol.Basis{Term: 2, Index: 9}}
	receive(&protocol.Raft{Incarnation: successor, Suspect: true, HoldersDigest: 1, Holders: []protocol.Holder{holder}})
	ofEmptyDisk := &protocol.DiskReport{Incarnation: successor, IsEmpty: true}
	receive(ofEmptyDisk)
	log.Receive(time.Now(), "c", &protocol.Raft{Incarnation: 21, Suspect: true, HoldersDigest: 1})
	ticket := log.Trust().Incarnations

	receive(&protocol.Raft{Incarnation: old, HoldersDigest: 1})
	receive(&protocol.DiskReport{Incarnation: old, IsIntact: true})
	if got := e.peers[0].report; got != ofEmptyDisk {
		t.Errorf("the vote of an empty disk counts with the report %+v", got)
	}
	if now := log.Trust().Incarnations; now != ticket || now == 0 {
		t.Errorf("the witnesses and the waiver are forgotten, since the ticket %d has become %d", ticket, now)
	}
}
