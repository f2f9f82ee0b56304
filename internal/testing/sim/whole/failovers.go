package whole

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// absence keeps a follower away until the failover that needs it can still end within G17's time. Seals wait for such a
// failover, so the absence excuses no broken promise (G18).
var absence = fault{"absence through a failover", lost, (*world).pause}

// failOverWithoutAFollower loses the leader while a follower is paused, and lets that follower return a little later.
func (w *world) failOverWithoutAFollower() {
	sequencers := w.of(config.Sequencer)
	index := slices.IndexFunc(sequencers, func(n *node) bool { return n.status().Leader })
	if index < 0 {
		return
	}
	leader := sequencers[index : index+1]
	absent := w.inject(absence, nodes{oneOf(w.random, sequencers.without(leader)...)})
	time.Sleep(w.faultTime())
	loss := w.inject(oneOf(w.random, kill, powerCut, isolation), leader)
	time.Sleep(between(w.random, 500*time.Millisecond, 2*time.Second))
	w.heal(absent)
	time.Sleep(failoverGap)
	w.heal(loss)
}
