package sequencer

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
	"github.com/keelhaul/keelhaul/internal/sequencer/witnesses"
)

// The chains and settlement remember no promise, as if their disks had gone back too. So have all anchors but one.
//
// Guarantees: G4, G35.
func TestAnyOneAnchorKeepsSequencersDownWhoseDisksAllWentBack(t *testing.T) {
	for _, goesBack := range []bool{false, true} {
		for witness := range 3 {
			c, restore := loseSecondPromise(t)
			c.propose() // An anchor knows that an entry is committed from its next write on.
			c.run(100 * time.Millisecond)
			if !goesBack {
				restore = c.backUp()
			}
			kept := c.replicas[witness].anchor
			restore(anchorsGoBack)
			c.replicas[witness].anchor = kept
			c.start(c.replicas[witness])
			c.voucher, c.eras.Held = nil, protocol.Held{}
			c.run(4 * time.Second)

			isElected := slices.ContainsFunc(c.replicas, func(r *replica) bool { return r.Replica.Leading() })
			warns := strings.Contains(c.problems(), witnesses.LaterPromiseWarning)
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
