package whole

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/promise"
)

const droppedByAnOverride = "undelivered legs that an override has dropped"

// judgeMisses finds the broken promises that no fault excuses.
func (w *world) judgeMisses(final *outcome) {
	for _, p := range final.promises {
		for _, index := range p.verdict.MissedLegs {
			switch leg := p.Legs[index]; {
			case slices.Contains(w.relayedLegs, leg):
				w.judge.violate(noNeedlessLoss, "promise %d missed %+v, which a member could have relayed", p.Sequence, leg)
			case w.mayMiss(p, leg) || w.mayLoseBlock(leg, final):
			case !final.holds(leg) && w.mayHaveUndone(leg):
				w.judge.expect(noCopyIsLeft, nothingLost, "a successor has undone %+v", leg)
			case !final.holds(leg) && w.wasDropped(p, int(index)):
				w.judge.counts[droppedByAnOverride]++
			default:
				w.judge.violate(noNeedlessLoss, "promise %d, asked for at %v and held from %v, missed %+v, due at %v",
					p.Sequence, p.request.sent, p.held.got, leg, w.sealOf(leg))
			}
		}
	}
}

// isMajority reports whether some nodes leave the others of a role without a majority.
func (w *world) isMajority(some nodes, role config.Role) bool {
	return 2*len(some.of(role)) >= len(w.of(role))
}

// hitMajority reports whether some incidents left the replicas that a role had at their time without a majority.
func (w *world) hitMajority(incidents []*incident, role config.Role) bool {
	victims := w.victimsOf(incidents)
	return slices.ContainsFunc(w.rosters, func(r *roster) bool {
		wasInForce := func(i *incident) bool { return r.from <= i.settled && i.began <= r.until }
		voters := r.nodes.of(role)
		return slices.ContainsFunc(incidents, wasInForce) && 2*len(voters.without(victims)) <= len(voters)
	})
}

// during returns the incidents from which the network had not settled at some time in a period.
func (n *network) during(from, until moment) []*incident {
	return slices.DeleteFunc(slices.Clone(n.incidents), func(i *incident) bool {
		return i.began > until || i.settled < from
	})
}

// victimsOf returns the nodes that any of the incidents hit.
func (w *world) victimsOf(incidents []*incident) nodes {
	return w.everyNode().where(func(n *node) bool { return n.isVictim(incidents) })
}

// openFor returns the longest time from a promise in the first open block to its seal.
func (w *world) openFor() time.Duration {
	return w.Tuning.Cutoff + time.Duration(w.Genesis.LongestSlot())*time.Millisecond
}

func (w *world) sealOf(leg promise.Leg) moment {
	g := w.Current() // Without the gap, a later seal would seem to fall into the stop that left it.
	return time.UnixMilli(g.SealMs(g.ChainByID(leg.ChainID), leg.BlockNumber)).Sub(w.began)
}

// deliveryTime is how soon after its receipt a leg has reached its chain, if no sequencer has a fault.
const deliveryTime = 50 * time.Millisecond

// mayMiss reports whether a guarantee allows a leg to miss its place.
func (w *world) mayMiss(p *judgedPromise, leg promise.Leg) bool {
	chain, seal := w.nodeOfChain(leg.ChainID), w.sealOf(leg)
	// A leg that is missed voids its sender's later legs (G3), so a fault counts for as long as a block is open.
	openFor := w.Tuning.Cutoff + time.Duration(w.Genesis.Slot(w.Genesis.ChainByID(leg.ChainID)))*time.Millisecond
	incidents := slices.DeleteFunc(w.during(p.request.sent-openFor, seal), func(i *incident) bool {
		return i.harm == paused || i.name == absence.name || isSplit(i)
	})
	victims := w.victimsOf(incidents)
	hasHarm := func(harms ...harm) bool {
		return slices.ContainsFunc(incidents, func(i *incident) bool {
			return slices.Contains(harms, i.harm) && len(i.nodes.of(config.Sequencer)) > 0
		})
	}
	switch {
	case slices.Contains(victims, chain): // G26
		return true
	case hasHarm(misled): // G29
		return true
	case !w.hitMajority(incidents, config.Sequencer): // G18, G21, G28
		return false
	case !hasHarm(ordered) && w.sequencersBackAt(seal) < seal+w.longestHold(): // The block waits for them (G19, G22).
		return false
	case hasHarm(impaired) ||
		slices.ContainsFunc(incidents, func(i *incident) bool { return i.name == isolation.name }):
		return true // The chain may have been out of every sequencer's reach (G22, G26).
	}
	// A stall breaks nothing (G19). A death breaks only the last receipts, and none that waited for its delivery (G22).
	deliveredAt, wasDelivered := w.users.deliveredAt[p.Hash()]
	signedAt, wasHeld := w.users.signedAt[p.Hash()]
	hadTimeToArrive := wasHeld && !slices.ContainsFunc(w.during(signedAt, signedAt+deliveryTime), func(i *incident) bool {
		return len(i.nodes.of(config.Sequencer)) > 0
	})
	wasHeldInTime := wasDelivered && deliveredAt < seal-w.Tuning.LagLimit || hadTimeToArrive && signedAt < seal-w.Tuning.LagLimit
	return hasHarm(lost, ordered) && !wasHeldInTime
}

// sequencersBackAt returns when the faults of sequencers that a seal fell into, and those that followed without a break,
// had settled.
func (w *world) sequencersBackAt(seal moment) moment {
	for _, i := range w.incidents {
		if i.began <= seal && len(i.nodes.of(config.Sequencer)) > 0 {
			seal = max(seal, i.settled)
		}
	}
	return seal
}

// mayLoseBlock reports whether a fault after the seal may have cost a leg its block, or made that block final too late.
func (w *world) mayLoseBlock(leg promise.Leg, final *outcome) bool {
	chain, seal := w.nodeOfChain(leg.ChainID), w.sealOf(leg)
	incidents := slices.DeleteFunc(w.during(seal, w.finalBy(seal)), isSplit)
	victims := w.victimsOf(incidents)
	if final.holds(leg) {
		return slices.Contains(victims, chain) || w.hitMajority(incidents, config.Settlement)
	}
	return slices.Contains(victims, chain) &&
		(chain.chainHasLostData() || slices.Contains(w.victimsOf(w.during(seal, seal+lossGap)), chain))
}

// finalBy returns when a block is surely final. That takes two settlement blocks, unless faults are in the way.
func (w *world) finalBy(seal moment) moment {
	delay := 2 * time.Duration(w.Genesis.SettlementBlockMs) * time.Millisecond
	finalBy := seal + delay
	for _, i := range w.incidents {
		if i.began <= finalBy {
			finalBy = max(finalBy, i.settled+delay)
		}
	}
	return finalBy
}
