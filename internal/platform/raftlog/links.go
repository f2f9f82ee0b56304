package raftlog

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// A replica measures its links with the envelopes that it sends anyway. Each carries the sender's clock, and echoes the
// receiver's. That clock stands still while the replica does not run, because a replica's own pause is no evidence
// against a peer.

const (
	// heartbeatsPerElection is the number of heartbeat intervals in Config.ElectionTimeout. An interval ends only at a
	// tick, and so lasts a little longer: with the default timeout, 15 ms instead of 12.
	heartbeatsPerElection = 10
	// electionsUntilLost is the number of election timeouts after which a silent replica counts as out of reach.
	electionsUntilLost = 4
	// longSilence is the least silence of a peer that the operator is told of.
	longSilence = 2 * time.Second
	// never stands for the time in which too few replicas would answer.
	never = time.Hour
)

// A link is what a replica has measured of its connections with one incarnation of a peer. Its times are readings of
// Replica.clock.
type link struct {
	beat      uint64        // beat is the Beat of the peer's latest envelope.
	heardAt   time.Duration // heardAt is when that envelope arrived.
	sentAt    time.Duration // sentAt is when the peer was last sent an envelope.
	answered  time.Duration // answered is when the newest envelope left that the peer is known to have received.
	roundTrip time.Duration // roundTrip is the last one that was measured.
	writeTime time.Duration // writeTime is the peer's writeTimes.usual.
	isDeaf    bool          // isDeaf says that the peer has long had no envelope from this replica.
}

// linkTimes sums up the links of a replica.
type linkTimes struct {
	lastTick time.Time     // lastTick is when Tick last ran.
	ran      time.Duration // ran is the clock as of lastTick.
	// roundTrip is described at Timing.RoundTrip.
	roundTrip time.Duration
	// writeTime is described at Timing.WriteTime.
	writeTime time.Duration
	ownWrites writeTimes
	// jitter is described at Timing.Jitter.
	jitter time.Duration
	// lastSilence is for how long, as of lastTick, the replica had not heard from those whom it needs.
	lastSilence time.Duration
}

// writeTimes measures the replica's own disk.
type writeTimes struct {
	endedAt time.Time     // endedAt is when the last write ended.
	last    time.Duration // last is how long it took, without its wait for the write before.
	usual   time.Duration // usual is the shorter of the last two, because one stall says nothing about the next write.
}

func (w *writeTimes) add(queuedAt, now time.Time) {
	took := max(min(now.Sub(queuedAt), now.Sub(w.endedAt)), 0)
	*w = writeTimes{endedAt: now, last: took, usual: min(took, w.last)}
}

// heartbeatInterval returns how often a leader sends heartbeats.
func (r *Replica) heartbeatInterval() time.Duration {
	return min(r.ElectionTimeout/heartbeatsPerElection, r.statusInterval())
}

// statusInterval returns the longest time between two envelopes to a peer.
func (r *Replica) statusInterval() time.Duration { return r.TolerableDelay / heartbeatsPerElection }

// clock returns for how long the replica has run. The time since a tick counts as at most one heartbeat interval.
func (r *Replica) clock() time.Duration {
	return r.ran + min(max(r.now.Sub(r.lastTick), 0), r.heartbeatInterval())
}

// advanceClock begins a tick, and returns the time that the replica has run since the last.
func (r *Replica) advanceClock(leads bool) (passed time.Duration) {
	passed = r.clock() - r.ran
	pause := r.now.Sub(r.lastTick)
	r.ran, r.lastTick = r.ran+passed, r.now
	r.silence += passed
	for i := range r.peers {
		r.peers[i].silence += passed
	}

	silence := r.silence
	if leads {
		silence = r.majoritySilence()
	}
	if hasEnded := silence < r.lastSilence; hasEnded && r.lastSilence < r.timeout() {
		pause = max(pause, r.lastSilence)
	}
	r.lastSilence = silence
	r.followJitter(pause, passed)

	if measured := r.ofMajority(0, r.ifHeard(func(p *peer) time.Duration { return p.roundTrip })); measured != never {
		// The rise is gradual, because a peer that resumes from a pause answers old envelopes.
		r.roundTrip = min(measured, r.roundTrip+4*passed)
		r.writeTime = r.ofMajority(r.ownWrites.usual, r.ifHeard(func(p *peer) time.Duration { return p.writeTime }))
	}
	return passed
}

// ifHeard leaves the peers that have not been heard from lately out of a call of ofMajority.
func (r *Replica) ifHeard(timeOf func(*peer) time.Duration) func(*peer) time.Duration {
	return func(p *peer) time.Duration {
		if p.incarnation == 0 || p.silence >= r.timeout() {
			return never
		}
		return timeOf(p)
	}
}

// followJitter lengthens the timeout after a pause that has used over a third of it, and shortens it again at a tenth
// of the time that passes. One pause can double the timeout, and many can triple it.
func (r *Replica) followJitter(pause, passed time.Duration) {
	growth := min(max(3*pause-r.ElectionTimeout, 0), r.ElectionTimeout)
	r.jitter = min(max(r.jitter+growth-passed/10, 0), 2*r.ElectionTimeout)
}

// timeout returns how long a follower now goes without a message from the leader before it campaigns.
func (r *Replica) timeout() time.Duration { return r.ElectionTimeout + r.jitter }

const (
	// roundTripsPerFailover counts the pre-vote, the vote, a new leader's two first entries, a permit, and one to spare.
	roundTripsPerFailover = 6
	// writesPerFailover counts the write in progress, the vote, and those two entries.
	writesPerFailover = 4
)

// A Timing is what a replica has lately measured, and the waits that follow from it.
type Timing struct {
	// Jitter is by how much timeouts are lengthened because this replica, or the messages that it needs, have been held up
	// and have then gone on. Overload does that to every replica, and no election would help.
	Jitter time.Duration
	// RoundTrip is the time in which a majority has answered this replica, not counting their disks.
	RoundTrip time.Duration
	// WriteTime is the time in which the disks of a majority have finished a write.
	WriteTime time.Duration
	// FailoverTime is how long it would take from a leader's falling silent until its successor has decided the entries
	// that it inherits. Half of the timeout is added for the successor's own work.
	FailoverTime time.Duration
	// Patience is how long a leader waits for work that it has left to a follower, on a calm network.
	Patience time.Duration
}

// Timing returns the replica's present Timing.
func (r *Replica) Timing() Timing {
	return Timing{
		Jitter: r.jitter, RoundTrip: r.roundTrip, WriteTime: r.writeTime,
		FailoverTime: r.timeout() + r.ElectionTimeout/2 + roundTripsPerFailover*r.roundTrip + writesPerFailover*r.writeTime,
		Patience:     r.heartbeatInterval() + min(2*r.roundTrip, r.ElectionTimeout/4),
	}
}

// ofMajority returns the least time within which a majority of the voters lie, given this replica's own.
func (r *Replica) ofMajority(own time.Duration, timeOf func(*peer) time.Duration) time.Duration {
	times := make([]time.Duration, 0, 8) // The capacity keeps the slice off the heap.
	for i := range r.peers {
		if id := uint64(i + 1); id == r.id && r.isVoter(id) {
			times = append(times, own)
		} else if r.isVoter(id) {
			times = append(times, min(timeOf(&r.peers[i]), never))
		}
	}
	if len(times) < r.list.Majority() {
		return never
	}
	slices.Sort(times)
	return times[r.list.Majority()-1]
}

// majoritySilence returns for how long this leader has not heard from a majority that could commit its entries.
func (r *Replica) majoritySilence() time.Duration {
	term := r.Term()
	return r.ofMajority(0, func(p *peer) time.Duration {
		if p.isDeaf || !r.mayReplicate(p, term) {
			return never
		}
		return p.silence
	})
}

// answerTime returns the time in which a majority answers, if each peer first makes that many writes. The round trip is
// the last one, or the wait for an answer so far if that is longer.
func (r *Replica) answerTime(writes time.Duration) time.Duration {
	overdue := r.clock() - 2*r.statusInterval()
	return r.ofMajority(0, func(p *peer) time.Duration { return max(p.roundTrip, overdue-p.answered) + writes*p.writeTime })
}

// isLost reports whether a replica that has been silent for so long counts as out of reach.
func (r *Replica) isLost(silence time.Duration) bool {
	return silence >= electionsUntilLost*r.ElectionTimeout
}

// addMeasurements completes an envelope to a peer with the times of the link, and with this replica's offer.
func (r *Replica) addMeasurements(p *peer, envelope *protocol.Raft) *protocol.Raft {
	p.sentAt = r.clock()
	envelope.Beat, envelope.Echo, envelope.HeldUs = micros(p.sentAt), p.beat, micros(p.sentAt-p.heardAt)
	envelope.Unheard, envelope.WriteUs = r.isLost(p.silence), micros(r.ownWrites.usual)
	envelope.Gateways, envelope.DelayUs = r.offer.gateways, max(micros(r.offer.delay), 1)
	envelope.Outbids = envelope.Unheard || p.sentAt < p.isOutbidUntil
	return envelope
}

// takeMeasurements records the times and the offer in a peer's envelope.
func (r *Replica) takeMeasurements(p *peer, envelope *protocol.Raft) {
	p.beat, p.heardAt, p.writeTime = envelope.Beat, r.clock(), fromMicros(envelope.WriteUs)
	knowsThisStart := envelope.ToIncarnation == r.incarnation
	p.isDeaf = envelope.Unheard && knowsThisStart
	if sent := time.Duration(envelope.Echo) * time.Microsecond; knowsThisStart && p.answered <= sent && sent <= p.heardAt {
		p.answered = sent
		p.roundTrip = max(p.heardAt-sent-fromMicros(envelope.HeldUs), 0)
	}
	p.offer = offer{isFit: envelope.CanLead, gateways: envelope.Gateways, delay: fromMicros(envelope.DelayUs)}
	p.claimsMore = envelope.Outbids
	if envelope.Leading && r.outbids(r.offer, p.offer) {
		p.isOutbidUntil = p.heardAt + offerMemory
	}
}

func micros(d time.Duration) uint64 { return uint64(max(d.Microseconds(), 0)) }

func fromMicros(us uint64) time.Duration {
	return time.Duration(min(us, micros(never))) * time.Microsecond
}
