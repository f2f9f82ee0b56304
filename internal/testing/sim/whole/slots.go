package whole

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/chain/machine"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/registry"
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

const restartsBesideDeadNodes = "restarts beside dead nodes"

// restartBesideDeadNodes loses one node of each role for long. Then one more sequencer or member restarts, or all other nodes
// do. They must serve the other chains with no operator (G17, G22, G26).
func (w *world) restartBesideDeadNodes() {
	var dead nodes
	for _, role := range []config.Role{config.Sequencer, config.Settlement, config.Oracle, config.ChainRole} {
		dead = append(dead, oneOf(w.random, w.of(role)...))
	}
	absence := w.inject(oneOf(w.random, kill, powerCut), dead)
	time.Sleep(between(w.random, time.Millisecond, 3*time.Second))
	rest := w.nodes.without(dead)
	victims := oneOf(w.random, rest, rest, rest.of(config.Sequencer)[:1], rest.of(config.Settlement)[:1])
	w.heal(w.inject(oneOf(w.random, kill, powerCut, stop), victims))
	began := w.now()
	givesUp := func() bool { return w.now()-began > restartLimit }
	hasLeader := func() bool {
		return slices.ContainsFunc(rest.of(config.Settlement), func(n *node) bool { return n.status().Leader })
	}
	if _, err := w.users.obtain(w.users.all[0], rest.of(config.ChainRole), givesUp); err != nil || !await(restartLimit, hasLeader) {
		w.judge.violate(comesBack, "%v have restarted while %v are down, and do not serve: %v", victims, dead, err)
	}
	w.judge.counts[restartsBesideDeadNodes]++
	w.heal(absence)
}

// resumeLimit is how soon a network serves after a stop of any length. A chain's overdue blocks are final within
// resumeBlocks settlement blocks more.
const resumeLimit, resumeBlocks = 5 * time.Second, 3

// stopForLong stops every node for many minutes. The time until they serve again must not grow with that.
func (w *world) stopForLong() {
	w.users.stop()
	w.readers.finish()
	outage := w.inject(oneOf(w.random, kill, powerCut), w.nodes)
	length := oneOf(w.random, 4*time.Minute, 8*time.Minute, 55*time.Minute)
	time.Sleep(length)
	w.heal(outage)
	limit := resumeLimit + resumeBlocks*time.Duration(w.Genesis.SettlementBlockMs)*time.Millisecond
	if err := w.users.awaitService(limit); err != nil {
		w.judge.violate(comesBack, "%v after a long stop: %v", limit, err)
	}
	if err := registry.Fetch(context.Background(), w.Network); err != nil {
		w.judge.violate(comesBack, "no member lists the chains: %v", err)
	}
	for i, c := range w.Current().Running {
		if hasGap := len(c.Gaps) > 0; hasGap != (length.Milliseconds() > machine.MaxBacklogMs(w.Current(), i)) {
			w.judge.violate(comesBack, "after a stop of %v, %s has the gaps %v", length, c.Name, c.Gaps)
		}
	}
	w.judge.counts["long stops"]++
	w.users.isStopped = false
	w.users.start()
	w.readers.start()
	w.rest()
	w.heal(w.inject(oneOf(w.random, kill, diskLosses[0]), nodes{oneOf(w.random, w.of(config.ChainRole)...)}))
}
