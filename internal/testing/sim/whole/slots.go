package whole

import (
	"math/rand/v2"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// mixSlots gives the chains of every second network slots of their own.
func mixSlots(g *genesis.Genesis, random *rand.Rand) (slotsMs []int64) {
	mixes := random.IntN(2) == 0
	for i := range g.Chains {
		if c := &g.Chains[i]; mixes {
			c.SlotMs = oneOf(random, 0, 200, 250, 2*g.SlotMs, min(6*g.SlotMs, 6000))
			c.OffsetMs = random.Int64N(g.Slot(i))
		}
		slotsMs = append(slotsMs, g.Slot(i))
	}
	return slotsMs
}

// restartLimit is how soon restarted sequencers serve (G22), with a second for the user's pauses between attempts.
const restartLimit = 4 * time.Second

// restartSequencersWithoutAChain loses a chain together with all sequencers. Only those come back at first, and must
// serve the other chains (G26).
func (w *world) restartSequencersWithoutAChain() {
	chains := w.of(config.ChainRole)
	lost := nodes{oneOf(w.random, chains...)}
	absence := w.inject(oneOf(w.random, kill, powerCut), lost)
	w.heal(w.inject(oneOf(w.random, kill, powerCut), w.of(config.Sequencer)))
	began := w.now()
	givesUp := func() bool { return w.now()-began > restartLimit }
	if _, err := w.users.obtain(w.users.all[0], chains.without(lost), givesUp); err != nil {
		w.judge.violate(comesBack, "restarted sequencers serve no chain while %v is down: %v", lost, err)
	}
	w.heal(absence)
}
