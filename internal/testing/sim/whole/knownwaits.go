package whole

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/promise"
)

// allowanceFor returns what a known bug may add to the terms of a wait.
func (w *world) allowanceFor(bug knownBug, waited wait, final *outcome) (limit time.Duration, outages []period) {
	switch bug {
	case walletIsNotTold:
		if w.hasMissedBefore(waited.request.sender, waited.until, final) {
			outages = waited.refusalsOfWallets("nonce_too_high", nonceWait)
		}
	case slowNonceCheck:
		const heartbeats, roundTrips = 100 * time.Millisecond, 12
		outages = waited.refusalsOfWallets("nonce_too_low", heartbeats+roundTrips*2*w.distance)
	case senderInDoubt:
		if w.mayBeInDoubt(waited, final) {
			outages = w.doubtsOf(waited, final)
		}
	case slowAfterSettling:
		if slices.ContainsFunc(w.incidents, func(i *incident) bool {
			return i.healed < waited.from && waited.from < i.healed+failoverGap && (len(i.nodes) > 1 || i.harm != lost)
		}) {
			limit = failoverGap
		}
		outages = w.closuresAfterLongFaults(waited)
	}
	return limit, outages
}

// refusalsOfWallets returns the beginnings of the attempts in which a wallet was refused for a reason.
func (waited wait) refusalsOfWallets(reason string, longest time.Duration) (beginnings []period) {
	for _, a := range waited.attempts {
		if a.isFromWallet && refusalIn(a.err).Reason == reason {
			beginnings = append(beginnings, period{a.from, min(a.until, a.from+longest)})
		}
	}
	return beginnings
}

// refusedUntil returns when the user asked again after the last refusal for a reason, or 0.
func (waited wait) refusedUntil(reason string) (until moment) {
	for _, a := range waited.attempts {
		if refusalIn(a.err).Reason == reason {
			until = a.until + pauseAfter(a.until-waited.from)
		}
	}
	return until
}

// closuresAfterLongFaults returns the times in which a user got chain_lagging, after a fault had kept the blocks of one of
// its chains from becoming final for about half the grace period. That chain is closed until they are.
func (w *world) closuresAfterLongFaults(waited wait) (closures []period) {
	for _, i := range w.incidents {
		together := w.during(i.began, i.began)
		heldUpItsBlocks := w.hitMajority(together, config.Settlement) || w.hitMajority(together, config.Sequencer) ||
			slices.ContainsFunc(waited.needed.of(config.ChainRole), func(chain *node) bool { return chain.isVictim(together) })
		twoBlocksLater := i.settled + 2*time.Duration(w.Genesis.SettlementBlockMs)*time.Millisecond
		until := min(waited.refusedUntil("chain_lagging"), twoBlocksLater)
		if heldUpItsBlocks && w.wasLong(i) && until > i.settled {
			closures = append(closures, period{i.settled, until})
		}
	}
	return closures
}

// wasLong reports whether an incident lasted for about half the grace period, or longer.
func (w *world) wasLong(i *incident) bool {
	return i.settled-i.began > time.Duration(int64(w.Genesis.GraceBlocks/2-3)*w.Genesis.SettlementBlockMs)*time.Millisecond
}

// mayBeInDoubt reports whether a wait began after a miss of its sender, or in the wake of a long fault.
func (w *world) mayBeInDoubt(waited wait, final *outcome) bool {
	return w.hasMissedBefore(waited.request.sender, waited.until, final) ||
		slices.ContainsFunc(w.incidents, func(i *incident) bool {
			return w.wasLong(i) && i.began < waited.until && waited.from < w.finalBy(i.settled)
		})
}

// hasMissedBefore reports whether a promise that a sender had asked for by some time has broken, or may have been lost.
func (w *world) hasMissedBefore(sender *user, by moment, final *outcome) bool {
	return w.users.wasOverriddenSince(0) || slices.ContainsFunc(final.promises, func(p *judgedPromise) bool {
		return p.request.sender == sender && p.request.sent < by && len(p.verdict.MissedLegs) > 0
	})
}

// doubtsOf returns the times in which a user got sender_recovering, after a fault had left it open whether a leg would
// land. Each ends when the blocks in question are final, or when the user asks again after the last such refusal.
func (w *world) doubtsOf(waited wait, final *outcome) (doubts []period) {
	refusedUntil := waited.refusedUntil("sender_recovering")
	doubt := func(from, lastSeal moment) {
		if from < refusedUntil {
			doubts = append(doubts, period{from, min(refusedUntil, w.finalBy(lastSeal))})
		}
	}
	for _, i := range w.incidents {
		hitItsChain := slices.ContainsFunc(waited.needed.of(config.ChainRole), func(chain *node) bool {
			return len(i.nodes.without(chain.twins())) < len(i.nodes) && chain.isVictim(w.during(i.began, i.settled))
		})
		if isOver := i.settled < waited.from; (isOver && hitItsChain) || (!isOver && w.isOutage(i, waited)) {
			doubt(i.began, i.settled)
		}
	}
	for _, p := range final.promises {
		for _, leg := range p.Legs {
			if refusedUntil > 0 && p.request.sender == waited.request.sender && w.wasLeftInDoubt(p, leg, waited) {
				doubt(w.sealOf(leg), w.sealOf(leg))
			}
		}
	}
	return doubts
}

// acknowledgementDelay is how much later than a receipt the leader may count its legs as delivered. That takes a
// heartbeat interval and a round trip to the furthest chain.
const acknowledgementDelay = 75 * time.Millisecond

// wasLeftInDoubt reports whether a wait was for a leg that a slow failover had yet to deliver when its block was due.
// Its sender is then refused, even if the chain holds back the seal, and the leg lands.
func (w *world) wasLeftInDoubt(p *judgedPromise, leg promise.Leg, waited wait) bool {
	if !slices.Contains(waited.needed, w.nodeOfChain(leg.ChainID)) {
		return false
	}
	seal := w.sealOf(leg)
	wasLate := p.held.Receipt == nil || p.held.got > seal-acknowledgementDelay
	return wasLate && seal < waited.until && len(w.victimsOf(w.during(p.request.sent, seal)).of(config.Sequencer)) > 0
}
