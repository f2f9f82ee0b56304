package whole

import (
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk/memfs"
)

// playDisasters takes synced data from many nodes at once. The network may then stay down until the operator acts, but
// it must never tell two histories.
func (w *world) playDisasters() {
	for range oneOf(w.random, 1, 1, 2) {
		for _, n := range w.nodes {
			n.mayFail = true
		}
		victims := w.of(config.Sequencer)[w.random.IntN(2):]
		f := oneOf(w.random, diskLosses...)
		f.harm = ruined
		i := w.inject(f, victims)
		time.Sleep(between(w.random, 20*time.Millisecond, 3*time.Second))
		w.heal(i)
		w.followRunbook()
		if !w.settle() {
			return
		}
		w.rest()
	}
}

// operatorPatience is how long the operator waits for nodes before each step of the runbook.
const operatorPatience = 8 * time.Second

func (w *world) followRunbook() {
	for range 4 {
		unready := w.nodes.awaitReady(operatorPatience)
		asksForEmptyDisk := unready.where(func(n *node) bool {
			return n.failure != nil && strings.Contains(n.failure.Error(), "empty")
		})
		switch {
		case len(unready) == 0:
			return
		case len(asksForEmptyDisk) > 0:
			for _, n := range asksForEmptyDisk {
				w.tell("the operator empties the disk of %s", n)
				n.machine.CutPower(0)
				n.machine.Disk.FS, n.failure = memfs.New(), nil
				n.start()
			}
		case w.isMajority(unready, config.Sequencer):
			w.override()
		}
	}
}

func (w *world) override() {
	w.judge.counts["command: admin override"]++
	w.users.noteOverride()
	_, _ = w.run("admin", "override", "--accept-lost-promises", "--config", w.Dir) // The runbook repeats it.
	w.users.noteOverride()
}
