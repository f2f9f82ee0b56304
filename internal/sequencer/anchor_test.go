package sequencer

import (
	"encoding/binary"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/anchor"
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

// The sequencers go back to before their upgrade, when their logs had no anchors, and the chains forget too.
//
// Guarantees: G35.
func TestTheAnchorOfRelease5IsAWitness(t *testing.T) {
	for _, goesBack := range []bool{false, true} {
		c, _ := newOldCluster(t, genesis.Release5)
		c.run(100 * time.Millisecond)
		restore, earlier := c.backUp(), oldAnchorOf(c.leader())
		c.propose()
		if c.run(100 * time.Millisecond); !goesBack {
			restore = c.backUp()
		}
		written := oldAnchorOf(c.leader())
		restore(anchorsAreLost)
		c.replicas[1].witnesses.Remember(written)
		c.replicas[2].witnesses.Remember(earlier) // A follower of release 5 writes its anchor at leisure.
		c.voucher, c.eras.Held = nil, protocol.Held{}
		if c.run(2 * time.Second); c.serves() == goesBack {
			t.Errorf("the disks went back: %t, and a replica serves: %t", goesBack, c.serves())
		}
	}
}

// Release 1 wrote no anchor, and the next three none before the first promise. A backup from then looks the same.
//
// Guarantees: G35.
func TestSequencersNeedNoAnchorsUntilSettlementHasRulesUnderWhichTheyPromise(t *testing.T) {
	for _, founded := range []genesis.Release{0, genesis.Release4} {
		for _, isUpgraded := range []bool{false, true} {
			c, inForce := newOldCluster(t, founded)
			c.run(100 * time.Millisecond)
			restore := c.backUp()
			if isUpgraded {
				*inForce = genesis.Release5
			}
			restore(anchorsAreLost)
			c.run(4 * time.Second)
			if waits := strings.Contains(c.problems(), "have lost their anchors"); waits != isUpgraded || c.serves() == isUpgraded {
				t.Errorf("release %d, upgraded since: %t, a replica serves: %t, and they say %q", founded, isUpgraded, c.serves(), c.problems())
			}
		}
	}
}

// oldAnchorOf returns what release 5 would have written to a replica's anchor.
func oldAnchorOf(r *replica) (p anchor.Point) {
	p.Height = uint64(r.book.NextSequence() - 1)
	binary.BigEndian.PutUint64(p.Hash[:], r.book.Basis().Term)
	binary.BigEndian.PutUint64(p.Hash[8:], r.book.Basis().Index)
	return p
}
