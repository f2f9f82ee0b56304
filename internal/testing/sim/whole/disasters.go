package whole

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk/memfs"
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
		oneOf(w.random,
			w.loseDisks, w.loseDisks, w.loseDisksInAStorm, w.rollBackSequencers, w.overrideRashly, w.recoverRashly,
			w.rollBackBesideOneWitness, w.rollBackSequencersBesideOneChain,
		)()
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

// rollBackSequencers takes from all sequencers the promises of the last moment, of which only the chains may know. The
// chains may be silent at first. Sometimes the newer disks turn up again, and then no override is needed.
func (w *world) rollBackSequencers() {
	sequencers, chains := w.of(config.Sequencer), w.of(config.ChainRole)
	unheard := w.inject(isolation, w.of(config.Settlement))
	w.takeSnapshot()
	w.users.hurry()
	time.Sleep(between(w.random, 100*time.Millisecond, time.Second))
	older := w.snapshots[len(w.snapshots)-1]
	newer := map[*node]*memfs.FS{}
	rollback := w.inject(replacement("rollback", func(n *node) *memfs.FS {
		newer[n] = n.machine.Disk.FS
		return older[n.machine.Disk].Restart()
	}), sequencers)
	silence := w.inject(isolation, chains[w.random.IntN(len(chains)):])
	w.heal(unheard)
	w.heal(rollback)
	time.Sleep(w.faultTime())
	w.heal(silence)
	if w.random.IntN(2) == 0 && w.users.awaitService(operatorPatience) != nil {
		w.heal(w.inject(replacement("newer disk", func(n *node) *memfs.FS { return newer[n] }), sequencers))
		w.settle()
	}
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
