package raftlog

import (
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

func TestEntriesFromMemoryYieldWhileTheLeadersLinkIsFull(t *testing.T) {
	const entries, entryBytes = 100, 128 << 10
	e := elect(t, 100_000)
	e.MemoryBytes = 2 * entries * entryBytes
	first := e.Position().Last.Index
	e.acknowledge(2, first)
	for i := range entries { // The third replica takes none of them, and the round trips then rise.
		roundTrip := 30 * time.Millisecond
		if i >= entries-20 {
			roundTrip *= 2
		}
		if e.tick(); e.clock() > roundTrip {
			echo := uint64((e.clock() - roundTrip).Microseconds())
			e.Receive(e.now, "second", &protocol.Raft{Incarnation: 2, ToIncarnation: e.incarnation, Echo: echo})
			e.Receive(e.now, "third", &protocol.Raft{Incarnation: 3, ToIncarnation: e.incarnation, Echo: echo})
		}
		e.Propose(make([]byte, entryBytes))
		e.flush()
		e.acknowledge(2, e.Position().Last.Index)
	}
	if e.Timing().Queueing < fullLinkQueueing || e.awaitsCatchUp() {
		t.Fatalf("the link queues for %v, and commits need the third replica: %t", e.Timing().Queueing, e.awaitsCatchUp())
	}
	e.acknowledge(3, first)
	knownbug.Expect(t, 4553, func() error {
		if sent := (max(e.sent(3), first) - first) * entryBytes; sent > 2*catchUpBytes {
			return fmt.Errorf("the follower is sent %d bytes at once (G16)", sent)
		}
		return nil
	})
}

// Two copies of an entry alone exceed the 1,200 bytes for a request that journal/the-leaders-link.md aims at.
func TestTheLeadersLinkCarriesAnEntryOnce(t *testing.T) {
	e := elect(t, 100)
	e.acknowledge(2, e.Position().Last.Index)
	e.acknowledge(3, e.Position().Last.Index)
	e.Propose(make([]byte, 690))
	e.flush()
	e.tick()
	last := e.Position().Last.Index
	copies := countIf(e.sent(2) == last) + countIf(e.sent(3) == last)
	if copies == 0 {
		t.Fatal("no follower is sent the entry")
	}
	knownbug.Expect(t, 3240, func() error {
		if copies > 1 {
			return fmt.Errorf("the leader sends %d copies", copies)
		}
		return nil
	})
}
