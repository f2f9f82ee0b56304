package sequencer

import (
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
	"github.com/keelhaul/keelhaul/internal/sequencer/witnesses"
)

// This cluster's chains and settlement remember no promise, as if their disks had gone back too.
func TestAnyOneAnchorKeepsSequencersDownWhoseDisksAllWentBack(t *testing.T) {
	for _, goesBack := range []bool{false, true} {
		for witness := range 3 {
			c := newCluster(t)
			var old []replica
			for _, r := range c.replicas {
				old = append(old, replica{hardState: r.hardState, log: slices.Clone(r.log)})
			}
			c.propose()
			c.run(100 * time.Millisecond)
			anchored := c.replicas[witness].witnesses.Anchor()
			for i, r := range c.replicas {
				if goesBack {
					r.hardState, r.log = old[i].hardState, old[i].log
				}
				c.start(r)
			}
			c.inFlight = nil
			c.eras.Held = protocol.Held{} // Settlement would otherwise be a witness too.
			c.replicas[witness].witnesses.ResumeAnchor(anchored)

			c.loses = func(e envelope) bool { // The votes arrive long before the anchor's answer.
				_, isAnswer := e.message.(*protocol.HighestSequence)
				return isAnswer && e.from == c.replicas[witness].name
			}
			c.run(2 * time.Second)
			c.loses = nil
			c.run(2 * time.Second)

			isElected := slices.ContainsFunc(c.replicas, func(r *replica) bool { return r.Replica.Leading() })
			warns := slices.ContainsFunc(c.replicas, func(r *replica) bool { return r.witnesses.Problem(r.now) == witnesses.LaterPromiseWarning })
			if isElected == goesBack || warns != goesBack {
				t.Errorf("anchor %d, disks went back: %t, elected: %t, names the override: %t", witness, goesBack, isElected, warns)
			}
		}
	}
}

func TestNoReceiptLeavesBeforeSomeAnchorHasItsPromise(t *testing.T) {
	for first := range 3 {
		c := newCluster(t)
		for _, r := range c.replicas {
			r.anchorStalls = true
		}
		c.propose()
		if c.run(time.Second); len(c.replies) > 0 {
			t.Fatal("a receipt has left, which a rollback of all data directories would undo unnoticed")
		}
		c.replicas[first].anchorStalls = false
		if c.run(2 * timing.HeartbeatInterval); len(c.promisedBlocks()) != 1 {
			t.Errorf("the anchor of %s has released no receipt", c.replicas[first].name)
		}
	}
}
