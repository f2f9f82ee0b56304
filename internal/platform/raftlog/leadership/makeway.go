package leadership

import (
	"cmp"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// A leader makes way for a peer whose offer is clearly quicker, and the more that would gain, the sooner.
//
// Both of them must find that the peer is quicker. Each compares its own newest offer with an older one of the other's. So
// trouble that strikes all replicas at once, or that leaves them all at once, misleads only one of the two, however late the
// messages are.

const (
	// A receipt is clearly quicker than another if it takes under four fifths of that one's time, less leastGain.
	leastGain = 4 * time.Millisecond

	// A peer must be ahead for longestPatience if it would gain up to smallGain. With twice the gain half of the time is
	// enough, and so on, down to shortestPatience. A gateway that starts or dies makes the offers differ for less than that.
	longestPatience, shortestPatience = 1250 * time.Millisecond, 150 * time.Millisecond
	smallGain                         = 48 * time.Millisecond
	// noisyGain is one that a busy leader's own load gives its followers now and then.
	noisyGain = 4 * leastGain
	// largestStallGain keeps the patience for stalls at half a second or more, since a noisy host has long ones too.
	largestStallGain = 120 * time.Millisecond
	// favorPatience is for a favored peer that is only as quick.
	favorPatience = 8 * longestPatience

	// queueAllowance is how much of an overloaded leader's round trips and writes is put down to queues, which any leader
	// would have. The rest counts, since a leader that is slow enough backs its gateways up at an ordinary load.
	queueAllowance = 100 * time.Millisecond
	// handOverInterval is the least time between two attempts to make way, since nothing is proposed during one.
	handOverInterval = time.Second
	// offerMemory is about how long a follower remembers its own bad moments, and its leader's.
	offerMemory = time.Second
	// slowestHandOver is the round trip above which a leader steps down instead, unless its log tolerates that delay.
	slowestHandOver = 250 * time.Millisecond
)

func isClearlyQuicker(quick, slow time.Duration) bool { return quick < slow*4/5-leastGain }

// A Judge is the state of the rule at one replica. Its times are readings of Links.Clock.
type Judge struct {
	links   *Links
	reach   Reach
	isUnfit bool

	offer        offer         // offer is this replica's, as of the last tick.
	latestCommit time.Duration // latestCommit is what a commit would take by the latest times.
	handicap     handicap
	nextAttempt  time.Duration // nextAttempt is the earliest time for another Ruling.
	wasOutbid    bool          // wasOutbid says that a peer was ahead at the last call of Rule.
}

// NewJudge returns the Judge of a replica that is fit to lead, and has a nil Reach.
func NewJudge(links *Links) *Judge {
	j := &Judge{links: links}
	j.Advise(nil, false)
	return j
}

// A bid is what a replica knows of one peer's offer.
type bid struct {
	offer         offer
	claimsMore    bool          // claimsMore says that the peer itself finds that it is quicker than this replica.
	isOutbidUntil time.Duration // isOutbidUntil is the time until which this replica claims to be quicker than the peer.
	chosenAt      time.Duration // chosenAt is the time of the last attempt to make way for the peer.

	progress float64       // progress is the share of this leader's patience that the peer has used up.
	aheadAt  time.Duration // aheadAt is when the peer was last ahead.
	patience time.Duration // patience is what it was then.
	clearAt  time.Duration // clearAt is when it was last ahead by noisyGain or more.
}

func (j *Judge) forgetBids() {
	j.nextAttempt, j.wasOutbid = 0, false
	for _, p := range j.links.all {
		p.progress = 0
	}
}

// Stamp adds this replica's offer to an envelope that Links.Stamp has just completed.
func (j *Judge) Stamp(p *Link, envelope *protocol.Raft) {
	envelope.Gateways, envelope.DelayUs, envelope.ToGatewaysUs = j.offer.gateways, max(micros(j.offer.delay), 1), micros(j.offer.toGateways)
	envelope.Favored, envelope.ShortOfCores = j.offer.isFavored, j.offer.isShortOfCores
	envelope.Outbids = envelope.Unheard || p.sentAt < p.isOutbidUntil
}

// Hear records the offer in an envelope that Links.Hear has just been given.
func (j *Judge) Hear(p *Link, envelope *protocol.Raft) {
	p.offer = offer{
		isFit: envelope.CanLead, gateways: envelope.Gateways, delay: fromMicros(envelope.DelayUs),
		toGateways: fromMicros(envelope.ToGatewaysUs), isFavored: envelope.Favored, isShortOfCores: envelope.ShortOfCores,
	}
	p.claimsMore = envelope.Outbids
	if !envelope.Leading {
		return
	}
	j.handicap.hearLeader(p.heardAt, p.offer.delay)
	own := j.offer
	own.delay = max(own.delay, j.latestCommit) // Floors rise late, and not at the same moment at all replicas.
	if j.gain(own, p.offer) > 0 {
		p.isOutbidUntil = p.heardAt + offerMemory
	}
}

// gain returns by how much a challenger's receipts would be quicker than the leader's, or 0 if that is not clear.
func (j *Judge) gain(challenger, leader offer) time.Duration {
	quick, slow := challenger.delayBeside(leader), leader.delayBeside(challenger)
	if slow <= j.links.TolerableDelay || !isClearlyQuicker(quick, slow) {
		return 0
	}
	return slow - quick
}

// offerBeside returns this leader's offer without what a peer would suffer too, once it led.
func (j *Judge) offerBeside(p *Link) offer {
	own := j.offer
	// No gateway is further away than it is by way of the peer. The rest is the wait behind the gateway's own frames.
	own.delay -= max(own.toGateways-p.offer.toGateways-p.usualTrip.Value(), 0)
	var flaw time.Duration // No queue explains it.
	if own.isShortOfCores {
		own.delay, flaw = own.delay-flawDelay, flawDelay
	}
	if j.reach.IsOverloaded {
		own.delay = max(own.delay-queueAllowance, stallsPerReceipt*j.reach.Stall)
	}
	if !p.offer.isShortOfCores {
		own.delay += flaw
	}
	return own
}

// patienceWith returns for how long a peer must keep its present offer to win the lead, or 0 if that offer wins nothing.
func (j *Judge) patienceWith(p *Link) time.Duration {
	own, peer := j.offerBeside(p), p.offer
	if gain := j.gain(peer, own); gain > 0 && p.claimsMore {
		stalls := stallsPerReceipt * j.reach.Stall
		if gain = max(gain-stalls, 0); j.reach.IsOverloaded {
			stalls *= 3 // Its queue grows with every stall.
		}
		gain = max(gain+min(stalls, largestStallGain), smallGain)
		return max(time.Duration(float64(longestPatience)*float64(smallGain)/float64(gain)), shortestPatience)
	}
	// Half of the margin is left, so that the lead does not come back.
	if peer.isFavored && !own.isFavored && peer.delayBeside(own) < own.delay*9/8+leastGain/2 {
		return favorPatience
	}
	return 0
}

// advance lets time pass in which a peer is ahead with the given patience, or is not if that is 0. One quick sample holds a
// floor down for floorMemory, so only a longer time counts against the peer, and trouble that keeps coming back adds up. A
// gain that may be noise gets no such benefit, and the time without it counts twice.
func (j *Judge) advance(p *Link, passed, patience time.Duration) {
	switch now := j.links.ran; {
	case patience > 0:
		p.aheadAt, p.patience = now, patience
		if j.gain(p.offer, j.offerBeside(p)) >= noisyGain {
			p.clearAt = now
		}
		p.progress = min(p.progress+float64(passed)/float64(patience), 1)
	case p.progress == 0:
	case p.aheadAt-p.clearAt > floorSlot: // The floors fall one by one, so even a clear gain may end as a small one.
		p.progress = max(p.progress-2*float64(passed)/float64(longestPatience), 0)
	case now-p.aheadAt > min(floorMemory, p.patience):
		p.progress = max(p.progress-float64(passed)/float64(p.patience), 0)
	}
}

// A Ruling makes a leader give way.
type Ruling struct {
	Successor uint64
	// IsByOrder says that nothing is wrong with the leader, and that the operator favors the successor.
	IsByOrder bool
	// StepsDown says that the leader's links are slow. A hand-over would wait for them, and the others can elect without.
	StepsDown bool
	// Evidence has both offers, as alternating keys and values for a log line.
	Evidence []any
}

// Rule returns a Ruling once a peer has been ahead of this leader for long enough, or else nil. It follows UpdateOffer.
// couldSucceed reports whether a peer could take over at once. The successor is the best of those that are ahead at that
// time, so that the lead moves only once.
func (j *Judge) Rule(passed time.Duration, couldSucceed func(id uint64) bool) *Ruling {
	l := j.links
	if j.reach.Stall > 0 && j.wasOutbid { // Its clock stands still in each stall, and its clients' does not.
		passed = max(passed, l.lastPause)
	}
	var best *Link
	var bestID uint64
	isDue := false
	for i, p := range l.all {
		id, patience := uint64(i+1), j.patienceWith(p)
		if patience > 0 && !couldSucceed(id) {
			patience = 0
		}
		if j.advance(p, passed, patience); patience == 0 {
			continue
		}
		isDue = isDue || p.progress == 1
		if best == nil || j.prefers(&p.bid, &best.bid) {
			best, bestID = p, id
		}
	}
	j.wasOutbid = best != nil
	if !isDue || l.ran < j.nextAttempt {
		return nil
	}
	j.nextAttempt, best.chosenAt = l.ran+handOverInterval, l.ran
	j.handicap.take(l.ran, j.offerBeside(best).delay)
	return &Ruling{
		Successor: bestID, IsByOrder: best.patience == favorPatience,
		StepsDown: l.answerTime(0) > max(slowestHandOver, l.TolerableDelay),
		Evidence: []any{
			"receipt", j.offer.delay, "itsReceipt", best.offer.delay, "fit", j.offer.isFit,
			"gateways", j.offer.gateways, "itsGateways", best.offer.gateways, "toGateways", j.reach.RoundTrip,
			"roundTrip", l.answerTime(0), "disk", l.usualWrite.Value(), "lastCommit", j.latestCommit,
			"stalls", j.reach.Stall, "shortOfCores", j.reach.IsShortOfCores, "damaged", j.reach.IsDamaged,
		},
	}
}

// IsOutbid reports whether a quicker peer is using up this leader's patience.
func (j *Judge) IsOutbid() bool {
	return slices.ContainsFunc(j.links.all, func(p *Link) bool {
		return p.aheadAt == j.links.ran && p.progress > 0 && p.progress < 1 && p.patience < favorPatience
	})
}

// prefers orders two successors. A hand-over may fail, so one that has just been tried comes last.
func (j *Judge) prefers(b, other *bid) bool {
	lastTry := func(b *bid) time.Duration { return max(b.chosenAt, j.links.ran-shortHandicap, 0) }
	delay, otherDelay := b.offer.delayBeside(other.offer), other.offer.delayBeside(b.offer)
	switch order := cmp.Compare(lastTry(b), lastTry(other)); {
	case order != 0:
		return order < 0
	case b.offer.isFavored == other.offer.isFavored:
		return delay < otherDelay
	case b.offer.isFavored:
		return !isClearlyQuicker(otherDelay, delay)
	}
	return isClearlyQuicker(delay, otherDelay)
}
