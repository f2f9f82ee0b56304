package whole

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// playDisasters takes synced data from many nodes. The network may then stay down until the operator acts, but it must
// never tell two histories.
func (w *world) playDisasters() {
	w.nodes.each(func(n *node) { n.mayFail = true })
	for range oneOf(w.random, 1, 2) {
		if w.random.IntN(3) == 0 {
			w.backUp()
		}
		w.outdateSnapshots()
		oneOf(w.random, w.loseDisks, w.loseDisks, w.loseDisksInAStorm, w.overrideRashly, w.recoverRashly)()
		w.followRunbook()
		if !w.settle() {
			return
		}
		w.rest()
	}
}

// outdateSnapshots waits until the record has a promise that no snapshot knows. Nobody can notice a rollback that
// takes every trace of what it undoes, so the guarantees leave that out.
func (w *world) outdateSnapshots() {
	w.awaitFreshVerdict()
	time.Sleep(between(w.random, 50*time.Millisecond, time.Second))
}

func (w *world) loseDisks() {
	victims := oneOf(w.random, w.drawVictims(), w.drawSubset(), w.nodes,
		w.of(config.Sequencer)[w.random.IntN(2):], w.of(config.Settlement)[w.random.IntN(2):])
	i := w.inject(oneOf(w.random, diskLosses...), victims)
	time.Sleep(between(w.random, 20*time.Millisecond, 3*time.Second))
	w.heal(i)
}

func (w *world) loseDisksInAStorm() {
	w.storm(append(slices.Clone(diskLosses), oneOf(w.random, passingFaults...), oneOf(w.random, passingFaults...)),
		2+w.random.IntN(5))
}

// overrideRashly overrides sequencers that still have their disks, of which some may be out of reach, or failing.
func (w *world) overrideRashly() {
	i := w.inject(oneOf(w.random, passingFaults...), w.drawVictims())
	length := w.faultTime()
	done := make(chan struct{})
	go func() {
		time.Sleep(length)
		w.heal(i)
		close(done)
	}()
	w.users.hurry()
	w.override()
	<-done
}

// recoverRashly recovers a network that has lost nothing.
func (w *world) recoverRashly() { w.recover(w.random.IntN(2) == 0) }
