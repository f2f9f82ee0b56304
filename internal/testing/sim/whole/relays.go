package whole

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/promise"
)

const keptByRelay = "promises made after their chain was cut from the sequencers"

// longSplit leaves a chain without a node that reaches both the sequencers and settlement. The members relay its legs, so it
// excuses no broken promise, however long it lasts (G26, G28).
var longSplit = fault{"long split of a chain", impaired, func(w *world, i *incident) {
	if len(i.nodes) > 1 {
		shortSplit.begin(w, i)
	} else {
		i.cut(linksBetween(i.nodes, w.of(config.Sequencer)))
	}
}}

// splitChainForLong plays a longSplit until after the deadlines.
func (w *world) splitChainForLong(twins nodes) {
	i := w.inject(longSplit, twins)
	w.users.hurry()
	time.Sleep(time.Duration(int64(w.Genesis.GraceBlocks+10)*w.Genesis.SettlementBlockMs) * time.Millisecond)
	isOnChain := func(leg promise.Leg) bool { return leg.ChainID == twins[0].chainID() }
	for _, r := range w.users.requests {
		if r.sent >= i.began && len(r.receipts) > 0 && slices.ContainsFunc(r.receipts[0].Promise.Legs, isOnChain) {
			w.judge.counts[keptByRelay]++
		}
	}
	w.heal(i)
}

func (w *world) cutChainsFromSequencers() { w.splitChainForLong(w.of(config.ChainRole)[0].twins()) }

const relayedBeforeADeath = "legs that were relayed before the sequencers died"

// cutAChainBeforeADeath lets the sequencers outlive their last promises for a chain by the second after which the record takes
// those legs as delivered, and by no more.
func (w *world) cutAChainBeforeADeath() {
	chain := w.of(config.ChainRole)[0]
	if members := w.of(config.Settlement); len(members) >= 3 { // The chain would ask this one first.
		defer w.heal(w.inject(isolation, members[:1]))
		time.Sleep(failoverGap)
	}
	cut := w.inject(longSplit, nodes{chain})
	w.users.hurry()
	time.Sleep(w.Tuning.LagLimit + time.Second)
	death := w.inject(powerCut, w.of(config.Sequencer))
	time.Sleep(w.untilDeadlines())
	for _, r := range w.users.requests {
		for i := 0; r.sent >= cut.began && len(r.receipts) > 0 && i < len(r.receipts[0].Promise.Legs); i++ {
			if leg := r.receipts[0].Promise.Legs[i]; leg.ChainID == chain.chainID() {
				w.relayedLegs = append(w.relayedLegs, leg)
			}
		}
	}
	w.judge.counts[relayedBeforeADeath] += len(w.relayedLegs)
	w.heal(cut)
	w.heal(death)
}
