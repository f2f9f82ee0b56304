package whole

import (
	"cmp"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// lossGap is the longest wait for a promise if the only fault is that some nodes are plainly gone (G18).
	lossGap = 500 * time.Millisecond
	// failoverGap is the longest wait while a majority works, and after a majority is back (G17, G22).
	failoverGap = 3 * time.Second
	// nonceWait is how long a wallet's transaction waits for the nonces before its own.
	nonceWait = 3 * time.Second
	// reopenLimit is how long chains may stay closed after an override.
	reopenLimit = 45 * time.Second
)

// judgeProgress finds the waits and the broken promises that no fault excuses.
func (w *world) judgeProgress(final *outcome) {
	w.judgeGaps()
	for _, waited := range w.users.waits {
		w.judgeWait(waited, final)
		if waited.obstacle != nil && w.wasCalm(waited) {
			w.judge.violate(service, "at %v, long after any fault, a user got: %v", waited.from, waited.obstacle)
		}
	}
	for _, p := range final.promises {
		for _, index := range p.verdict.MissedLegs {
			if leg := p.Legs[index]; !w.mayMiss(p, leg) && !w.mayLoseBlock(leg, final) {
				w.judge.violate(noNeedlessLoss, "promise %d, asked for at %v and held from %v, missed %+v, due at %v",
					p.Sequence, p.request.sent, p.held.got, leg, w.sealOf(leg))
			}
		}
	}
}

// wasCalm reports whether every block that a fault could have touched was final before a wait.
func (w *world) wasCalm(waited wait) bool {
	return !slices.ContainsFunc(w.incidents, func(i *incident) bool {
		return i.began <= waited.until && waited.from <= w.finalBy(i.settled+failoverGap)
	})
}

// isMajority reports whether some nodes leave the others of a role without a majority.
func (w *world) isMajority(some nodes, role config.Role) bool {
	return 2*len(some.of(role)) >= len(w.of(role))
}

// hitMajority reports whether some incidents left a role without a majority.
func (w *world) hitMajority(incidents []*incident, role config.Role) bool {
	return w.isMajority(w.victimsOf(incidents), role) || slices.ContainsFunc(incidents, func(i *incident) bool {
		return len(i.among) > 0 && 2*len(i.nodes.of(role)) >= len(i.among.of(role))
	})
}

// during returns the incidents from which the network had not settled at some time in a period.
func (w *world) during(from, until moment) []*incident {
	return slices.DeleteFunc(slices.Clone(w.incidents), func(i *incident) bool {
		return i.began > until || i.settled < from
	})
}

// victimsOf returns the nodes that any of the incidents hit.
func (w *world) victimsOf(incidents []*incident) nodes {
	return slices.Concat(w.nodes, w.departed).where(func(n *node) bool { return n.isVictim(incidents) })
}

// stopsService reports whether some incidents leave a user with no claim to be served.
func (w *world) stopsService(incidents []*incident, needed nodes) bool {
	return w.hitMajority(incidents, config.Sequencer) || w.hitMajority(incidents, config.Settlement) ||
		len(needed.without(w.victimsOf(incidents))) < len(needed)
}

// judgeWait takes out of a wait the times in which no service was owed, and checks the longest part that is left.
func (w *world) judgeWait(waited wait, final *outcome) {
	type period struct{ from, until moment }
	outages := []period{{waited.until, waited.until}}
	limit := lossGap
	incidents := w.during(waited.from, waited.until)
	// Connections that a fault has silenced can take a little longer to come back than the nodes do.
	for _, i := range w.incidents {
		if i.healed < waited.from && waited.from < i.healed+failoverGap && (len(i.nodes) > 1 || i.harm != lost) {
			limit = failoverGap
		}
		// A chain that is back has yet to make the blocks final in which a sender's leg may have missed (G13).
		hitItsChain := slices.ContainsFunc(waited.needed.of(config.ChainRole), func(chain *node) bool {
			return len(i.nodes.without(chain.twins())) < len(i.nodes) && chain.isVictim(w.during(i.began, i.settled))
		})
		if hitItsChain && i.settled < waited.from && refusalIn(waited.obstacle).Reason == "sender_recovering" {
			outages = append(outages, period{i.began, w.finalBy(i.settled)})
		}
	}
	for _, i := range incidents {
		together := w.during(i.began, i.began)
		if len(together) > 1 || len(i.nodes) > 1 || i.harm != lost {
			limit = failoverGap
		}
		if w.stopsService(together, waited.needed) || i.harm == misled {
			limit = failoverGap
			until := i.healed
			isTimed := len(together) == 1 && (i.harm == stalled || i.name == kill.name || i.name == powerCut.name)
			if !isTimed || len(i.nodes.of(config.Sequencer)) < len(i.nodes) {
				until = i.settled // No guarantee says how soon, so only settleLimit does.
			}
			if refusalIn(waited.obstacle).Reason == "sender_recovering" {
				until = w.finalBy(i.settled) // The fault left it open whether a leg has missed (G13).
			}
			if len(i.nodes.of(config.Gateway)) > 0 {
				until = max(until, i.healed+callTimeout) // A user cannot tell that a gateway has vanished.
			}
			outages = append(outages, period{i.began, until})
		}
	}
	if waited.request.isFromWallet && waited.hadWrongNonce {
		limit = failoverGap + nonceWait
	}
	// After a missed leg, its sender is refused until that block is final (G13).
	for _, p := range final.promises {
		for _, index := range p.verdict.MissedLegs {
			if p.request.sender == waited.request.sender && p.request.sent < waited.until {
				outages = append(outages, period{p.request.sent, w.finalBy(w.sealOf(p.Legs[index]))})
			}
		}
		for _, leg := range p.Legs {
			if p.request.sender == waited.request.sender && w.wasLeftInDoubt(p, leg, waited) {
				outages = append(outages, period{w.sealOf(leg), w.finalBy(w.sealOf(leg))})
			}
		}
	}
	slices.SortFunc(outages, func(a, b period) int { return cmp.Compare(a.from, b.from) })
	owedFrom := waited.from
	for _, outage := range outages {
		if gap := outage.from - owedFrom; gap > limit {
			w.judge.violate(service, "a user of %v waited for %v from %v on, during %v; the last error: %v",
				waited.needed, gap, owedFrom, incidents, waited.obstacle)
		}
		owedFrom = max(owedFrom, outage.until)
	}
}

// acknowledgementDelay is how much later than a receipt the leader may count its legs as delivered. That takes a
// heartbeat interval and a round trip to the furthest chain.
const acknowledgementDelay = 75 * time.Millisecond

// wasLeftInDoubt reports whether a wait was for a leg that a slow failover had yet to deliver when its block was due.
// Its sender is then refused (G13), even if the chain holds back the seal, and the leg lands.
func (w *world) wasLeftInDoubt(p *judgedPromise, leg promise.Leg, waited wait) bool {
	if refusalIn(waited.obstacle).Reason != "sender_recovering" || !slices.Contains(waited.needed, w.nodeOfChain(leg.ChainID)) {
		return false
	}
	seal := w.sealOf(leg)
	wasLate := p.held.Receipt == nil || p.held.got > seal-acknowledgementDelay
	return wasLate && seal < waited.until && len(w.victimsOf(w.during(p.request.sent, seal)).of(config.Sequencer)) > 0
}

// openFor returns the longest time from a promise in the first open block to its seal.
func (w *world) openFor() time.Duration {
	return w.Tuning.Cutoff + time.Duration(w.Genesis.LongestSlot())*time.Millisecond
}

func (w *world) sealOf(leg promise.Leg) moment {
	g := w.Current() // Without the gap, a later seal would seem to fall into the stop that left it.
	return time.UnixMilli(g.SealMs(g.ChainByID(leg.ChainID), leg.BlockNumber)).Sub(w.began)
}

// mayMiss reports whether a guarantee allows a leg to miss its place.
func (w *world) mayMiss(p *judgedPromise, leg promise.Leg) bool {
	chain, seal := w.nodeOfChain(leg.ChainID), w.sealOf(leg)
	// A leg that is missed voids its sender's later legs (G3), so a fault counts for as long as a block is open.
	openFor := w.Tuning.Cutoff + time.Duration(w.Genesis.Slot(w.Genesis.ChainByID(leg.ChainID)))*time.Millisecond
	incidents := slices.DeleteFunc(w.during(p.request.sent-openFor, seal), func(i *incident) bool {
		return i.harm == paused || i.name == absence.name || isShortSplit(i)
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
	// A stall breaks nothing (G19), and a death only what no user held (G22).
	signedAt, wasHeld := w.users.signedAt[p.Hash()]
	wasHeldInTime := wasHeld && signedAt < seal-w.Tuning.LagLimit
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
	if chain.chainHasLostData() && w.mostMembersHaveLostData() && seal < w.succeededAt && !final.holds(leg) {
		return true // The successor may have found no copy of the block.
	}
	victims := w.victimsOf(slices.DeleteFunc(w.during(seal, w.finalBy(seal)), isShortSplit))
	if final.holds(leg) {
		return slices.Contains(victims, chain) || w.isMajority(victims, config.Settlement)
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
