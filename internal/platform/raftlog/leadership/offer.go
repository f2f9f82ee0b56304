package leadership

import (
	"fmt"
	"time"
)

// Every replica works out what a receipt would take if it led, and tells its peers. That is its offer, and the one measure by
// which a leader is judged. It leaves out the time for which requests queue, because that would be as long at any other
// leader (G16). See journal/quickest-leads.md.

const (
	// writesPerCommit counts the write in progress, for which an entry waits, and the entry's own.
	writesPerCommit = 2
	// stallsPerReceipt is how often a request needs the leader to run: when it arrives, and when it is committed.
	stallsPerReceipt = 2
	// noiseAllowance is by how much a busy host may lengthen one commit. Beyond that, the latest times count, and not
	// their floors, which show nothing of a disk or a link that has stopped.
	noiseAllowance = 200 * time.Millisecond

	// flawDelay stands for damage, and for a leader's shortage of processors. gatewayDelay stands for reaching fewer
	// gateways than another replica. No flaw is worth a gateway, and either outweighs the largest handicap.
	flawDelay, gatewayDelay = 500 * time.Millisecond, 900 * time.Millisecond
)

// An offer is what a replica could deliver as the leader.
type offer struct {
	isFit    bool          // isFit is false if the replica could deliver nothing.
	gateways uint64        // gateways counts those whose requests would reach the replica.
	delay    time.Duration // delay is what a receipt would take.
	// The other fields are those of the replica's Reach. toGateways is a part of delay.
	toGateways                time.Duration
	isFavored, isShortOfCores bool
}

// delayBeside returns the offer's delay, with what it lacks beside another offer.
func (o offer) delayBeside(other offer) time.Duration {
	switch {
	case !o.isFit || (o.gateways == 0 && other.gateways > 0):
		return never
	case o.gateways < other.gateways:
		return min(o.delay+gatewayDelay, never)
	}
	return o.delay
}

// A Reach is what only the state machine can measure of its replica's offer.
type Reach struct {
	// Gateways counts those whose requests would reach the replica.
	Gateways int
	// RoundTrip is the usual one to the gateways, and Stall is for how long the process is usually kept from running.
	RoundTrip, Stall time.Duration
	// IsDamaged says that the replica may be unable to answer repeats, and should make way for an equal one that is sound.
	IsDamaged bool
	// IsShortOfCores says that a leader uses nearly all the cores that it can have, or that a follower has not many more.
	IsShortOfCores bool
	// IsOverloaded says that requests wait for this leader in such numbers that its links and its disk seem slow.
	IsOverloaded bool
	// IsFavored says that the operator wants this replica to lead.
	IsFavored bool
}

// Advise gives the state machine's part of the replica's offer. A nil Reach stands for one gateway that adds no delay.
func (j *Judge) Advise(reach *Reach, isUnfit bool) {
	j.reach, j.isUnfit = Reach{Gateways: 1}, isUnfit
	if reach != nil {
		j.reach = *reach
	}
}

// UpdateOffer measures this replica's offer, once in each tick. diskDelay is for how long the oldest pending write has waited.
//
// A leader commits without its own disk, but only with all the more of its followers, and it needs that disk for checkpoints.
// So a replica counts as no quicker than its disk.
func (j *Judge) UpdateOffer(leads bool, diskDelay, passed time.Duration) {
	l := j.links
	usual := max(l.usualAnswerTime(writesPerCommit), writesPerCommit*l.usualWrite.Value())
	latest := max(l.answerTime(writesPerCommit), writesPerCommit*l.ownWrites.usual, diskDelay)
	if !leads && j.latestCommit > noiseAllowance { // One good moment must not win the lead after real trouble.
		latest = max(latest, time.Duration(float64(j.latestCommit)*(1-passed.Seconds()/offerMemory.Seconds())))
	}
	j.latestCommit = latest
	delay := j.reach.RoundTrip + max(usual, latest-noiseAllowance) + stallsPerReceipt*j.reach.Stall
	if j.reach.IsDamaged {
		delay += flawDelay
	}
	if !leads {
		j.forgetBids()
		delay = max(delay, j.handicap.at(l.ran, delay))
	} else if j.reach.IsShortOfCores {
		delay += flawDelay
	}
	j.offer = offer{
		isFit: !j.isUnfit, gateways: uint64(j.reach.Gateways), delay: min(delay, never),
		toGateways: j.reach.RoundTrip, isFavored: j.reach.IsFavored, isShortOfCores: j.reach.IsShortOfCores,
	}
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
		case j.links.TolerableDelay > 0: // Such a log's heartbeats are too far apart to measure short times.
		case isClearlyQuicker(p.offer.delay, stallsPerReceipt*j.reach.Stall):
			return fmt.Sprintf("it is kept from running for %v at a time", ms(j.reach.Stall))
		case isClearlyQuicker(p.offer.delay, roundTrip):
			return fmt.Sprintf("a round trip to the others takes %v", ms(roundTrip))
		}
	}
	return ""
}
