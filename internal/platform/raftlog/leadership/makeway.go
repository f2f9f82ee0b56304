package leadership

import (
	"cmp"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// Every replica measures what it could deliver as the leader, its offer, and tells its peers. A leader makes way for a peer
// that has outbid it for a while. This file has the rule for a leader that fails its clients, which acts within a failover's
// time. quickest.go has the rule for one that is merely slower.
//
// Both of them must find that the peer outbids the leader. Each compares its own newest offer with an older one of the
// other's. So trouble that strikes all replicas at once, or that leaves them all at once, misleads only one of the two,
// however late the messages are.
//
// An offer leaves out the time for which requests queue, because that would be as long at any other leader (G16).

const (
	// patience is for how long a leader may be outbid. Time in which it is not outbid counts against that by half, so
	// trouble that keeps coming back adds up. A gateway that starts or dies makes the offers differ for less than this.
	patience = 150 * time.Millisecond
	// handOverInterval is the least time between two attempts to make way, since nothing is proposed during one.
	handOverInterval = time.Second
	// offerMemory is about how long a follower's offer takes to recover, so that one good moment does not win the lead.
	// A follower remembers a leader's bad moment for as long.
	offerMemory = time.Second
	// writesPerCommit counts the write in progress, for which an entry waits, and the entry's own.
	writesPerCommit = 2
)

// An offer is what a replica could deliver as the leader.
type offer struct {
	isFit    bool          // isFit is false if the replica could deliver nothing.
	gateways uint64        // gateways counts those whose requests would reach the replica.
	delay    time.Duration // delay is what the replica's links, disk and processors would add to each commit.
	// receipt is what a receipt would usually take. It is zero if the replica does not compete by that.
	receipt    time.Duration
	toGateways time.Duration // toGateways is Reach.RoundTrip, which is a part of receipt.
	isFavored  bool          // isFavored is Reach.IsFavored.
}

// A Reach is what only the state machine can measure of its replica's offer.
type Reach struct {
	// Gateways counts those whose requests would reach the replica.
	Gateways int
	// Delay is what the links from those gateways, and a shortage of processors, would add to each commit.
	Delay time.Duration
	// IsDamaged says that the replica may be unable to answer repeats, and should make way for an equal one that is sound.
	IsDamaged bool
	// RoundTrip is the usual one to the gateways, and Stall is for how long the process is usually kept from running.
	RoundTrip, Stall time.Duration
	// IsOverloaded says that requests wait for this leader in such numbers that its links and its disk seem slow.
	IsOverloaded bool
	// IsFavored says that the operator wants this replica to lead.
	IsFavored bool
}

// A Judge is the state of the rule at one replica.
type Judge struct {
	links   *Links
	reach   Reach
	isUnfit bool
	offer   offer // offer is this replica's, as of the last tick.
	// diskDelay is for how long the oldest pending write had waited by then.
	diskDelay time.Duration
	// outbidFor is the time that counts toward patience. It is negative after an attempt to make way.
	outbidFor time.Duration
	// competes says that receipts wait for this log, so that the quickest replica should lead it.
	competes bool
	race
}

// NewJudge returns the Judge of a replica that is fit to lead, and has a nil Reach.
func NewJudge(links *Links) *Judge {
	j := &Judge{links: links}
	j.Advise(nil, false)
	return j
}

// Advise gives the state machine's part of the replica's offer. A nil Reach stands for one gateway that adds no delay.
func (j *Judge) Advise(reach *Reach, isUnfit bool) {
	j.reach, j.isUnfit, j.competes = Reach{Gateways: 1}, isUnfit, reach != nil
	if reach != nil {
		j.reach = *reach
	}
}

// A bid is what a replica knows of one peer's offer.
type bid struct {
	offer      offer
	claimsMore bool          // claimsMore says that the peer itself finds that it outbids this replica.
	chosenAt   time.Duration // chosenAt is Links.Clock as of the last attempt to make way for the peer.
	// isOutbidUntil is the reading of that clock until which this replica claims to outbid the peer.
	isOutbidUntil time.Duration
	// aheadFor is the time that counts toward the peer's winning the lead by being quicker.
	aheadFor time.Duration
}

// damageDelay returns the least delay that this replica offers. With damage, outbids finds it only just intolerable, for
// a leader and a challenger alike. So one more gateway outweighs it.
func (j *Judge) damageDelay(leads bool) time.Duration {
	ofChallenger := j.links.TolerableDelay * 101 / 200
	switch {
	case !j.reach.IsDamaged:
		return 0
	case leads:
		return 2 * ofChallenger
	}
	return ofChallenger
}

// outbids is the rule. It reports whether a challenger would deliver more than the leader, even with twice the delay
// that the challenger has measured.
func (j *Judge) outbids(challenger, leader offer) bool {
	challenger.delay *= 2
	return j.worth(challenger) > j.worth(leader)
}

// worth returns a number in proportion to the requests that an offer would answer in a second. Each gateway has a fixed
// number in flight. Delays within the tolerable one are all alike.
func (j *Judge) worth(o offer) float64 {
	const withoutGateways = 0.01 // Such a leader still serves the other nodes.
	if !o.isFit {
		return 0
	}
	return max(float64(o.gateways), withoutGateways) / max(o.delay, j.links.TolerableDelay).Seconds()
}

// UpdateOffer measures this replica's offer, once in each tick. A follower is judged by its recent worst, and a leader as
// it is now. diskDelay is for how long the oldest pending write has waited.
func (j *Judge) UpdateOffer(leads bool, diskDelay, passed time.Duration) {
	ownDisk := max(writesPerCommit*j.links.ownWrites.usual, diskDelay)
	delay := min(max(j.links.answerTime(writesPerCommit), ownDisk)+j.reach.Delay, never)
	if remembered := float64(j.offer.delay) * (1 - passed.Seconds()/offerMemory.Seconds()); !leads {
		delay = max(delay, time.Duration(remembered))
		j.outbidFor = 0
	}
	j.offer = offer{isFit: !j.isUnfit, gateways: uint64(j.reach.Gateways), delay: max(delay, j.damageDelay(leads))}
	j.offer.toGateways, j.offer.isFavored = j.reach.RoundTrip, j.reach.IsFavored
	j.offer.receipt = j.bidReceipt(leads)
	j.diskDelay = diskDelay
}

// Stamp adds this replica's offer to an envelope that Links.Stamp has just completed.
func (j *Judge) Stamp(p *Link, envelope *protocol.Raft) {
	envelope.Gateways, envelope.DelayUs = j.offer.gateways, max(micros(j.offer.delay), 1)
	envelope.ReceiptUs, envelope.ToGatewaysUs, envelope.Favored = micros(j.offer.receipt), micros(j.offer.toGateways), j.offer.isFavored
	envelope.Outbids = envelope.Unheard || p.sentAt < p.isOutbidUntil
}

// Hear records the offer in an envelope that Links.Hear has just been given.
func (j *Judge) Hear(p *Link, envelope *protocol.Raft) {
	p.offer = offer{isFit: envelope.CanLead, gateways: envelope.Gateways, delay: fromMicros(envelope.DelayUs)}
	p.offer.receipt, p.offer.toGateways = fromMicros(envelope.ReceiptUs), fromMicros(envelope.ToGatewaysUs)
	p.offer.isFavored, p.claimsMore = envelope.Favored, envelope.Outbids
	if envelope.Leading && j.outbids(j.offer, p.offer) {
		p.isOutbidUntil = p.heardAt + offerMemory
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

// Rule returns a Ruling if this leader has been outbid for long enough, or else nil. It follows UpdateOffer. couldSucceed
// reports whether a peer could take over at once.
func (j *Judge) Rule(passed time.Duration, couldSucceed func(id uint64) bool) *Ruling {
	ruling := j.ruleOnFailure(passed, couldSucceed)
	if ruling == nil {
		ruling = j.ruleOnSpeed(passed, couldSucceed)
	}
	if ruling != nil {
		ruling.StepsDown = j.links.answerTime(0) > j.links.TolerableDelay
	}
	return ruling
}

func (j *Judge) ruleOnFailure(passed time.Duration, couldSucceed func(id uint64) bool) *Ruling {
	id, p := j.bestBidder(couldSucceed)
	if p == nil && j.outbidFor >= 0 {
		j.outbidFor = max(j.outbidFor-passed/2, 0)
		return nil
	}
	if j.outbidFor += passed; j.outbidFor < patience || p == nil {
		return nil
	}
	j.outbidFor = patience - handOverInterval
	p.chosenAt = j.links.ran
	if j.reach.Delay > j.links.TolerableDelay/2 { // A shortage of processors does not show in what a follower's receipt would take.
		j.takeHandicap(j.reach.Delay)
	}
	return &Ruling{Successor: id, Evidence: []any{
		"fit", j.offer.isFit, "gateways", j.offer.gateways, "roundTrip", j.links.answerTime(0),
		"disk", max(j.links.ownWrites.usual, j.diskDelay), "gatewaysAndProcessors", j.reach.Delay,
		"itsGateways", p.offer.gateways, "itsDelay", p.offer.delay,
	}}
}

// bestBidder returns a peer that outbids this leader and can take over, or a nil link. A hand-over may fail, so the peer
// that was chosen longest ago comes first, and then the one with the least delay.
func (j *Judge) bestBidder(couldSucceed func(id uint64) bool) (bestID uint64, best *Link) {
	for i, p := range j.links.all {
		id := uint64(i + 1)
		if !p.claimsMore || !j.outbids(p.offer, j.offer) || !couldSucceed(id) {
			continue
		}
		if best == nil || cmp.Or(p.chosenAt-best.chosenAt, p.offer.delay-best.offer.delay) < 0 {
			bestID, best = id, p
		}
	}
	return bestID, best
}
