package leadership

import (
	"fmt"
	"time"
)

// The quickest replica leads. Each one works out what a receipt would usually take if it led: the round trip to the gateways,
// the commit, and the stalls of its process. It uses floors, so noise and the leader's own load count for little. See
// journal/quickest-leads.md.

const (
	// A receipt is clearly quicker than another if it takes under four fifths of that one's time, less leastGain.
	leastGain = 4 * time.Millisecond
	// speedPatience is for how long a peer must be clearly quicker. Time in which it is not counts against that twice.
	speedPatience = 1250 * time.Millisecond
	// favorPatience takes its place for a favored peer that is only as quick.
	favorPatience = 8 * speedPatience
	// stallsPerReceipt is how often a request needs the leader to run: when it arrives, and when it is committed.
	stallsPerReceipt = 2
	// queueAllowance is how much of an overloaded leader's round trips and writes is put down to queues, which any leader
	// would have. The rest counts, since a leader that is slow enough backs its gateways up at an ordinary load.
	queueAllowance = 100 * time.Millisecond

	// A replica that has made way goes on offering what it delivered as the leader for shortHandicap, so that trouble which
	// comes and goes does not pull the lead back and forth. If it has recovered within quickRecovery, then leading itself
	// has made it slow, and would make the others slow too. The handicap then lasts for longHandicap.
	shortHandicap, longHandicap = 10 * time.Second, time.Minute
	quickRecovery               = 600 * time.Millisecond
)

// A race is what a replica remembers of the last time that it made way for a quicker one. Its times are readings of Links.Clock.
type race struct {
	handicap                time.Duration // handicap is what a receipt took then.
	madeWayAt, handicapEnds time.Duration
}

func (j *Judge) takeHandicap(receipt time.Duration) {
	j.race = race{handicap: receipt, madeWayAt: j.links.ran, handicapEnds: j.links.ran + shortHandicap}
}

func isClearlyQuicker(quick, slow time.Duration) bool { return quick < slow*4/5-leastGain }

// receiptTime is the measure. A leader commits without its own disk, but only with all the more of its followers, and it
// needs that disk for checkpoints. So a replica counts as no quicker than its disk.
func (j *Judge) receiptTime() time.Duration {
	commit := max(j.links.usualAnswerTime(writesPerCommit), writesPerCommit*j.links.usualWrite.Value())
	return min(j.reach.RoundTrip+commit+stallsPerReceipt*j.reach.Stall, never)
}

// bidReceipt returns offer.receipt.
func (j *Judge) bidReceipt(leads bool) time.Duration {
	now, receipt := j.links.ran, j.receiptTime()
	switch {
	case !j.competes || j.reach.IsDamaged:
		return 0
	case leads:
		return max(receipt, time.Microsecond)
	}
	for _, p := range j.links.all {
		p.aheadFor = 0
	}
	if now-j.madeWayAt < quickRecovery && isClearlyQuicker(receipt, j.handicap) {
		j.handicapEnds = j.madeWayAt + longHandicap
	}
	if now < j.handicapEnds {
		receipt = max(receipt, j.handicap)
	}
	return max(receipt, time.Microsecond)
}

// receiptBeside returns this leader's offer.receipt, for a comparison with a peer's. No gateway is further away than it is by
// way of the peer. The rest is the wait behind the gateway's own frames.
func (j *Judge) receiptBeside(p *Link) time.Duration {
	return j.offer.receipt - max(j.offer.toGateways-p.offer.toGateways-p.usualTrip.Value(), 0)
}

// patienceWith returns for how long a peer must keep its present offer to win the lead, or 0 if that offer wins nothing.
func (j *Judge) patienceWith(p *Link) time.Duration {
	own, peer := j.offer, p.offer
	if own.receipt = j.receiptBeside(p); j.reach.IsOverloaded && own.receipt > 0 {
		own.receipt = max(own.receipt-queueAllowance, stallsPerReceipt*j.reach.Stall, time.Microsecond)
	}
	switch {
	case peer.receipt == 0 || own.receipt <= 0 || peer.gateways < own.gateways:
		return 0
	case isClearlyQuicker(peer.receipt, own.receipt):
		return speedPatience
	case peer.isFavored && !own.isFavored && peer.receipt < own.receipt*9/8+leastGain/2:
		return favorPatience // Half of the margin is left, so that the lead does not come back.
	}
	return 0
}

// ruleOnSpeed returns a Ruling once a peer has been ahead for long enough. The successor is the best of those that are
// ahead at that time, so that the lead moves only once.
func (j *Judge) ruleOnSpeed(passed time.Duration, couldSucceed func(id uint64) bool) *Ruling {
	var best *Link
	var bestID uint64
	isDue := false
	for i, p := range j.links.all {
		patience := j.patienceWith(p)
		if patience == 0 || !couldSucceed(uint64(i+1)) {
			p.aheadFor = max(p.aheadFor-2*passed, 0)
			continue
		}
		p.aheadFor += passed / (patience / speedPatience)
		// The peer's offer is half a round trip old, and may not show yet that all links have become slow.
		isDue = isDue || p.aheadFor >= speedPatience+p.usualTrip.Value()
		if best == nil || p.offer.isBetterThan(best.offer) {
			best, bestID = p, uint64(i+1)
		}
	}
	if !isDue {
		return nil
	}
	for _, p := range j.links.all {
		p.aheadFor = min(p.aheadFor, speedPatience-handOverInterval)
	}
	j.takeHandicap(j.receiptBeside(best))
	return &Ruling{Successor: bestID, IsByOrder: j.patienceWith(best) == favorPatience, Evidence: []any{
		"receipt", j.offer.receipt, "itsReceipt", best.offer.receipt, "roundTrip", j.links.usualAnswerTime(0),
		"disk", j.links.usualWrite.Value(), "toGateways", j.reach.RoundTrip, "stalls", j.reach.Stall,
	}}
}

// isBetterThan orders two successors.
func (o offer) isBetterThan(other offer) bool {
	switch {
	case o.isFavored == other.isFavored:
		return o.receipt < other.receipt
	case o.isFavored:
		return !isClearlyQuicker(other.receipt, o.receipt)
	}
	return isClearlyQuicker(o.receipt, other.receipt)
}

// Slowness says in which way this replica is clearly slower than a peer, or returns "".
func (j *Judge) Slowness() string {
	ms := func(d time.Duration) time.Duration { return d.Round(time.Millisecond / 10) }
	write, roundTrip := j.links.usualWrite.Value(), j.links.usualAnswerTime(0)
	for _, p := range j.links.all {
		switch {
		case !p.isKnown || p.Silence >= j.links.LostAfter():
		case isClearlyQuicker(writesPerCommit*p.usualWrite, writesPerCommit*write):
			return fmt.Sprintf("its disk takes %v for a write, and another's %v", ms(write), ms(p.usualWrite))
		case p.offer.receipt == 0:
		case isClearlyQuicker(p.offer.receipt, stallsPerReceipt*j.reach.Stall):
			return fmt.Sprintf("it is kept from running for %v at a time", ms(j.reach.Stall))
		case roundTrip < never && isClearlyQuicker(p.offer.receipt, roundTrip):
			return fmt.Sprintf("a round trip to the others takes %v", ms(roundTrip))
		}
	}
	return ""
}
