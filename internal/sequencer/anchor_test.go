package sequencer

import (
	"context"
	"errors"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/disk/memfs"
	"github.com/keelhaul/keelhaul/promise"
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
			anchored := c.replicas[witness].witnesses.anchor
			for i, r := range c.replicas {
				if goesBack {
					r.hardState, r.log = old[i].hardState, old[i].log
				}
				c.start(r)
			}
			c.inFlight = nil
			c.eras.Held = protocol.Held{} // Settlement would otherwise be a witness too.
			c.replicas[witness].witnesses.resumeAnchor(anchored)

			c.loses = func(e envelope) bool { // The votes arrive long before the anchor's answer.
				_, isAnswer := e.message.(*protocol.HighestSequence)
				return isAnswer && e.from == c.replicas[witness].name
			}
			c.run(2 * time.Second)
			c.loses = nil
			c.run(2 * time.Second)

			isElected := slices.ContainsFunc(c.replicas, func(r *replica) bool { return r.Replica.Leading() })
			warns := slices.ContainsFunc(c.replicas, func(r *replica) bool { return r.witnesses.problem() == laterPromiseWarning })
			if isElected == goesBack || warns != goesBack {
				t.Errorf("anchor %d, disks went back: %t, elected: %t, names the override: %t", witness, goesBack, isElected, warns)
			}
		}
	}
}

func TestAnAnchorKeepsTheLastPromiseThroughAPowerCutAndADamagedOneKnowsNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const path = "/anchors/a"
		check := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		open := func(fsys *memfs.FS) *anchorWriter {
			check(disk.MakeDir(fsys, "/data"))
			a, err := openAnchor(fsys, path, "/data")
			check(err)
			return a
		}
		fsys := memfs.New()
		a := open(fsys)
		ctx, stop := context.WithCancel(t.Context())
		ended := make(chan error)
		go func() { ended <- a.run(ctx, func() {}) }()
		var last protocol.HighestSequence
		for i := range uint64(100) {
			last = protocol.HighestSequence{Sequence: promise.Sequence(i + 1), Basis: protocol.Basis{Index: i + 5, Term: 3}}
			a.offer(last, false)
			time.Sleep(time.Millisecond)
		}
		time.Sleep(minAnchorPause)
		afterCut := fsys.PowerCut(0, 0)
		stop()
		check(<-ended)
		if got := open(afterCut).latest; got != last {
			t.Errorf("the anchor holds %+v, want %+v", got, last)
		}

		file, err := afterCut.OpenFile(path, os.O_WRONLY)
		check(err)
		_, err = file.WriteAt([]byte{0xff}, 0)
		check(errors.Join(err, file.Close()))
		if got := open(afterCut).latest; got != (protocol.HighestSequence{}) {
			t.Errorf("a damaged anchor holds %+v", got)
		}
	})
}

func TestNoReceiptLeavesBeforeSomeAnchorHasItsPromise(t *testing.T) {
	for first := range 3 {
		c := newCluster(t)
		for _, r := range c.replicas {
			r.anchorStalls = true
		}
		c.propose()
		if c.run(time.Second); len(c.parts) > 0 {
			t.Fatal("a receipt has left, which a rollback of all data directories would undo unnoticed")
		}
		c.replicas[first].anchorStalls = false
		if c.run(2 * heartbeatInterval); len(c.promisedBlocks()) != 1 {
			t.Errorf("the anchor of %s has released no receipt", c.replicas[first].name)
		}
	}
}
