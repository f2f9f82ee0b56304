package sequencer

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

func TestAHeartbeatNamesAnEntryThatIsOnDiskAndNotCommitted(t *testing.T) {
	c := newCluster(t)
	leader := c.leader()
	var named protocol.Basis
	c.loses = func(e envelope) bool {
		if m, isHeartbeat := e.message.(*protocol.Heartbeat); isHeartbeat && e.from == leader.name {
			named = m.LogEnd
		}
		_, isRaft := e.message.(*protocol.Raft)
		return isRaft
	}
	c.propose()
	if c.run(100 * time.Millisecond); !protocol.Basis(leader.Replica.Position().Applied).Before(named) {
		t.Errorf("the heartbeat names the entry %v, and the disk ends with %v", named, leader.Replica.Position().Last)
	}
}

func TestAHeartbeatNamesNoEntryThatAPowerCutWouldTake(t *testing.T) {
	c := newCluster(t)
	leader := c.leader()
	c.stalled = true
	written := protocol.Basis(leader.Replica.Position().Last)
	var named protocol.Basis
	c.loses = func(e envelope) bool {
		if m, isHeartbeat := e.message.(*protocol.Heartbeat); isHeartbeat {
			named = named.Max(m.LogEnd)
		}
		return false
	}
	c.propose()
	if c.run(100 * time.Millisecond); !written.Before(protocol.Basis(leader.Replica.Position().Last)) {
		t.Fatal("no entry waits for the disks")
	}
	if written.Before(named) || named.Before(protocol.Basis(leader.Replica.Position().Applied)) {
		t.Errorf("the heartbeats name the entry %v, and the disks end with %v at most", named, written)
	}
}
