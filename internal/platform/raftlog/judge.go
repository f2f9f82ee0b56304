package raftlog

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3"
)

// One rule decides whether a leader that still runs must make way. Every replica measures what it could deliver as the
// leader, its offer, and tells its peers. A leader makes way for a peer that has outbid it for a while.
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
)

// An offer is what a replica could deliver as the leader.
type offer struct {
	isFit    bool          // isFit is false if the replica could deliver nothing.
	gateways uint64        // gateways counts those whose requests would reach the replica.
	delay    time.Duration // delay is what the replica's links, disk and processors would add to each commit.
}

// A Reach is what only the state machine can measure of its replica's offer.
type Reach struct {
	// Gateways counts those whose requests would reach the replica.
	Gateways int
	// Delay is what the links from those gateways, and a shortage of processors, would add to each commit.
	Delay time.Duration
	// IsDamaged says that the replica may be unable to answer repeats, and should make way for an equal one that is sound.
	IsDamaged bool
}

// leaderJudge is the state of the rule.
type leaderJudge struct {
	reach Reach
	offer offer // offer is this replica's, as of the last tick.
	// outbidFor is the time that counts toward patience. It is negative after an attempt to make way.
	outbidFor time.Duration
}

// A bid is what a replica knows of one peer's offer.
type bid struct {
	offer      offer
	claimsMore bool          // claimsMore says that the peer itself finds that it outbids this replica.
	chosenAt   time.Duration // chosenAt is Replica.clock as of the last attempt to make way for the peer.
	// isOutbidUntil is the reading of that clock until which this replica claims to outbid the peer.
	isOutbidUntil time.Duration
}

// damageDelay returns the least delay that this replica offers. With damage, outbids finds it only just intolerable, for
// a leader and a challenger alike. So one more gateway outweighs it.
func (r *Replica) damageDelay(leads bool) time.Duration {
	ofChallenger := r.TolerableDelay * 101 / 200
	switch {
	case !r.reach.IsDamaged:
		return 0
	case leads:
		return 2 * ofChallenger
	}
	return ofChallenger
}

// outbids is the rule. It reports whether a challenger would deliver more than the leader, even with twice the delay
// that the challenger has measured.
func (r *Replica) outbids(challenger, leader offer) bool {
	challenger.delay *= 2
	return r.worth(challenger) > r.worth(leader)
}

// worth returns a number in proportion to the requests that an offer would answer in a second. Each gateway has a fixed
// number in flight. Delays within the tolerable one are all alike.
func (r *Replica) worth(o offer) float64 {
	const withoutGateways = 0.01 // Such a leader still serves the other nodes.
	if !o.isFit {
		return 0
	}
	return max(float64(o.gateways), withoutGateways) / max(o.delay, r.TolerableDelay).Seconds()
}

// updateOffer measures this replica's offer. A follower is judged by its recent worst, and a leader as it is now.
func (r *Replica) updateOffer(leads bool, passed time.Duration) {
	const writes = 2 // An entry waits for the write in progress, and then for its own.
	ownDisk := max(writes*r.ownWrites.usual, r.diskDelay())
	delay := min(max(r.answerTime(writes), ownDisk)+r.reach.Delay, never)
	if remembered := float64(r.offer.delay) * (1 - passed.Seconds()/offerMemory.Seconds()); !leads {
		delay = max(delay, time.Duration(remembered))
	}
	r.offer = offer{isFit: !r.advice.UnfitToLead, gateways: uint64(r.reach.Gateways), delay: max(delay, r.damageDelay(leads))}
}

// judgeLeader makes this leader give way if it has been outbid for long enough.
func (r *Replica) judgeLeader(passed time.Duration) {
	successor := r.bestBidder()
	if successor == raft.None && r.outbidFor >= 0 {
		r.outbidFor = max(r.outbidFor-passed/2, 0)
		return
	}
	if r.outbidFor += passed; r.outbidFor < patience || successor == raft.None {
		return
	}
	p := r.peer(successor)
	r.Log.Warn("handing over: another replica would deliver more; check this machine", "to", r.Members[successor-1],
		"fit", r.offer.isFit, "gateways", r.offer.gateways, "roundTrip", r.answerTime(0),
		"disk", max(r.ownWrites.usual, r.diskDelay()), "gatewaysAndProcessors", r.reach.Delay,
		"itsGateways", p.offer.gateways, "itsDelay", p.offer.delay)
	r.outbidFor = patience - handOverInterval
	p.chosenAt = r.clock()
	if r.answerTime(0) > r.TolerableDelay {
		r.stepDown() // A hand-over would wait for those slow links, and the others can elect without them.
	} else {
		r.startHandOver(successor, 0)
	}
}

// bestBidder returns a peer that outbids this leader and can take over, or raft.None. A hand-over may fail, so the peer
// that was chosen longest ago comes first, and then the one with the least delay.
func (r *Replica) bestBidder() (best uint64) {
	for i := range r.peers {
		id, p := uint64(i+1), &r.peers[i]
		if !p.claimsMore || !r.outbids(p.offer, r.offer) || !r.couldSucceed(id) {
			continue
		}
		if best == raft.None || cmp.Or(p.chosenAt-r.peer(best).chosenAt, p.offer.delay-r.peer(best).offer.delay) < 0 {
			best = id
		}
	}
	return best
}
