package leadership

import (
	"cmp"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

const (
	// HeartbeatsPerElection is the number of heartbeat intervals in an election timeout. An interval ends only at a
	// tick, and so lasts a little longer: with the default timeout, 15 ms instead of 12.
	HeartbeatsPerElection = 10
	// electionsUntilLost is the number of election timeouts after which a silent replica counts as out of reach.
	electionsUntilLost = 4
	// quickStatusInterval is that of a log which tolerates no delay. It gives a Floor two samples in each slot.
	quickStatusInterval = 45 * time.Millisecond
	// leastTripRise divides the time that passes, to give by how much the least round trip may rise. So it follows a longer route.
	leastTripRise = 1000
	// never stands for the time in which too few replicas would answer.
	never = time.Hour
)

// Limits are the two settings from which all other times follow. raftlog.Config describes them.
type Limits struct{ ElectionTimeout, TolerableDelay time.Duration }

// HeartbeatInterval returns how often a leader sends heartbeats.
func (l Limits) HeartbeatInterval() time.Duration {
	return min(l.ElectionTimeout/HeartbeatsPerElection, l.statusInterval())
}

// statusInterval returns the longest time between two envelopes to a peer.
func (l Limits) statusInterval() time.Duration {
	return cmp.Or(l.TolerableDelay/HeartbeatsPerElection, quickStatusInterval)
}

// LostAfter returns the silence after which a replica counts as out of reach.
func (l Limits) LostAfter() time.Duration { return electionsUntilLost * l.ElectionTimeout }

// A Link is what a replica has measured of its connections with one incarnation of a peer. Its times are readings of
// Links.Clock. The zero value is that of an incarnation which has yet to be heard.
type Link struct {
	// Silence is the time since the peer's latest envelope.
	Silence time.Duration

	isKnown    bool          // isKnown says that the incarnation has been heard.
	knownSince time.Duration // knownSince is when it was first heard.
	beat       uint64        // beat is the Beat of the peer's latest envelope.
	heardAt    time.Duration // heardAt is when that envelope arrived.
	sentAt     time.Duration // sentAt is when the peer was last sent an envelope.
	answered   time.Duration // answered is when the newest envelope left that the peer is known to have received.
	roundTrip  time.Duration // roundTrip is the last one that was measured.
	writeTime  time.Duration // writeTime is the peer's writeTimes.usual.
	stalled    time.Duration // stalled is the peer's protocol.Raft.StalledUs.
	isDeaf     bool          // isDeaf says that the peer has long had no envelope from this replica.
	usualTrip  Floor         // usualTrip is the floor of roundTrip.
	usualWrite time.Duration // usualWrite is the floor of the peer's writes.
	bid
}

// Links measures all links of one replica. Each envelope carries the sender's clock, and echoes the receiver's. That clock
// stands still while the replica does not run, because a replica's own pause is no evidence against a peer.
type Links struct {
	Limits
	self   uint64
	all    []*Link // all is indexed by a replica's number minus one, and includes this replica.
	voters []uint64

	lastTick  time.Time     // lastTick is when Advance last ran.
	lastPause time.Duration // lastPause is the time between its last two runs.
	ran       time.Duration // ran is the clock as of lastTick.
	// lastSilence is for how long, as of lastTick, the replica had not heard from those whom it needs.
	lastSilence time.Duration
	ownWrites   writeTimes
	usualWrite  Floor // usualWrite is the floor of this replica's writes.

	roundTrip, writeTime, jitter time.Duration // These are described at Timing.
	leastTrip                    time.Duration // leastTrip is about the least recent roundTrip, or 0 before the first.
}

// writeTimes measures the replica's own disk.
type writeTimes struct {
	endedAt time.Time     // endedAt is when the last write ended.
	last    time.Duration // last is how long it took, without its wait for the write before.
	usual   time.Duration // usual is the shorter of the last two, because one stall says nothing about the next write.
}

// NewLinks returns the Links of the replica with the number self. The caller must Add every replica, that one too.
func NewLinks(now time.Time, limits Limits, self uint64) *Links {
	return &Links{Limits: limits, self: self, lastTick: now}
}

// Add returns the link to the replica with the next number.
func (l *Links) Add() *Link {
	l.all = append(l.all, new(Link))
	return l.all[len(l.all)-1]
}

// SetVoters gives the numbers of the replicas that count toward a majority.
func (l *Links) SetVoters(voters []uint64) { l.voters = voters }

// NoteWrite measures a write of the replica's own disk that has just ended. Its parts were queued from queuedAt to lastQueuedAt.
func (l *Links) NoteWrite(queuedAt, lastQueuedAt, now time.Time) {
	w := l.ownWrites
	took := max(min(now.Sub(queuedAt), now.Sub(w.endedAt)), 0)
	l.ownWrites = writeTimes{endedAt: now, last: took, usual: min(took, w.last)}
	l.usualWrite.Add(l.Clock(now), now.Sub(lastQueuedAt)) // took is too short if the last write was reported late.
}

// Clock returns for how long the replica has run. The time since a tick counts as at most one heartbeat interval.
func (l *Links) Clock(now time.Time) time.Duration {
	return l.ran + min(max(now.Sub(l.lastTick), 0), l.HeartbeatInterval())
}

// Advance begins a tick, and returns the time that the replica has run since the last. Measure must follow.
func (l *Links) Advance(now time.Time) (passed time.Duration) {
	passed = l.Clock(now) - l.ran
	l.ran, l.lastPause, l.lastTick = l.ran+passed, now.Sub(l.lastTick), now
	for _, link := range l.all {
		link.Silence += passed
	}
	return passed
}

// Measure updates the Timing. silence is for how long the replica has not heard from those whom it needs: its leader, or
// as the leader a majority.
func (l *Links) Measure(silence, passed time.Duration) {
	pause := l.lastPause
	if hasEnded := silence < l.lastSilence; hasEnded && l.lastSilence < l.Timeout() {
		pause = max(pause, l.lastSilence)
	}
	l.lastSilence = silence
	l.followJitter(pause, passed)

	if measured := l.ofMajority(0, l.ifHeard(func(p *Link) time.Duration { return p.roundTrip })); measured != never {
		// The rise is gradual, because a peer that resumes from a pause answers old envelopes.
		l.roundTrip = min(measured, l.roundTrip+4*passed)
		l.leastTrip = min(cmp.Or(l.leastTrip, measured)+passed/leastTripRise, measured)
		l.writeTime = l.ofMajority(l.ownWrites.usual, l.ifHeard(func(p *Link) time.Duration { return p.writeTime }))
	}
}

// IsRoundTripRising reports whether Timing.RoundTrip is still far below the latest round trips. That ends within a quarter
// of one, or with the next quick answer.
func (l *Links) IsRoundTripRising() bool {
	return l.answerTime(0) > l.roundTrip*5/4+l.HeartbeatInterval()
}

// ifHeard leaves the peers that have not been heard from lately out of a call of ofMajority.
func (l *Links) ifHeard(timeOf func(*Link) time.Duration) func(uint64, *Link) time.Duration {
	return func(_ uint64, p *Link) time.Duration {
		if !p.isKnown || p.Silence >= l.Timeout() {
			return never
		}
		return timeOf(p)
	}
}

// followJitter lengthens the timeout after a pause that has used over a third of it, and shortens it again at a tenth
// of the time that passes. One pause can double the timeout, and many can triple it.
func (l *Links) followJitter(pause, passed time.Duration) {
	growth := min(max(3*pause-l.ElectionTimeout, 0), l.ElectionTimeout)
	l.jitter = min(max(l.jitter+growth-passed/10, 0), 2*l.ElectionTimeout)
}

// Timeout returns how long a follower now goes without a message from the leader before it campaigns.
func (l *Links) Timeout() time.Duration { return l.ElectionTimeout + l.jitter }

// A Timing is what a replica has lately measured.
type Timing struct {
	// Jitter is by how much timeouts are lengthened because this replica, or the messages that it needs, have been held up
	// and have then gone on. Overload does that to every replica, and no election would help.
	Jitter time.Duration
	// RoundTrip is the time in which a majority has answered this replica, not counting their disks.
	RoundTrip time.Duration
	// Queueing is the part of RoundTrip by which it exceeds the least of about the last minute, as it does on a full link.
	Queueing time.Duration
	// WriteTime is the time in which the disks of a majority have finished a write.
	WriteTime time.Duration
}

// Timing returns the present Timing.
func (l *Links) Timing() Timing {
	return Timing{Jitter: l.jitter, RoundTrip: l.roundTrip, Queueing: max(l.roundTrip-l.leastTrip, 0), WriteTime: l.writeTime}
}

// ofMajority returns the least time within which a majority of the voters lie, given this replica's own.
func (l *Links) ofMajority(own time.Duration, timeOf func(id uint64, p *Link) time.Duration) time.Duration {
	times := make([]time.Duration, 0, 8) // The capacity keeps the slice off the heap.
	for _, id := range l.voters {
		if id == l.self {
			times = append(times, own)
		} else {
			times = append(times, min(timeOf(id, l.all[id-1]), never))
		}
	}
	slices.Sort(times)
	return times[len(times)/2]
}

// MajoritySilence returns for how long a leader has not heard from a majority that could commit its entries. counts
// reports whether a peer's acknowledgements do.
func (l *Links) MajoritySilence(counts func(id uint64) bool) time.Duration {
	return l.ofMajority(0, func(id uint64, p *Link) time.Duration {
		if p.isDeaf || !counts(id) {
			return never
		}
		return p.Silence
	})
}

// JudgeSilence says what a MajoritySilence means. A leader that hears no majority cannot tell a cut from a sudden delay.
// So at first it only releases its followers, and later it ends its term.
func (l *Links) JudgeSilence(silence time.Duration) (releasesFollowers, endsTerm bool) {
	releasesFollowers = silence >= max(l.Timeout(), 2*l.ElectionTimeout)
	// A follower that gets no heartbeat speaks one status interval later.
	return releasesFollowers, silence-l.jitter-l.statusInterval() >= l.LostAfter()
}

// answerTime returns the time in which a majority answers, if each peer first makes that many writes. The round trip is
// the last one, or the wait for an answer so far if that is longer. It is as of the last tick.
func (l *Links) answerTime(writes time.Duration) time.Duration {
	overdue := l.ran - 2*l.statusInterval()
	return l.ofMajority(0, func(_ uint64, p *Link) time.Duration {
		return max(p.roundTrip, overdue-p.answered) + writes*p.writeTime
	})
}

// usualAnswerTime is answerTime by the floors of the peers that are heard, or 0 if those are too few.
func (l *Links) usualAnswerTime(writes time.Duration) time.Duration {
	usual := l.ofMajority(0, l.ifHeard(func(p *Link) time.Duration { return p.usualTrip.Value() + writes*p.usualWrite }))
	if usual == never {
		return 0
	}
	return usual
}

// CanAcknowledge reports whether a peer that is heard is of use to a majority: it hears this replica, and its disk is not far
// slower than this one's. ownStall is for how long this replica's oldest write has waited.
func (l *Links) CanAcknowledge(p *Link, ownStall time.Duration) bool {
	ownWrite, itsWrite := max(l.ownWrites.usual, ownStall), max(p.writeTime, p.stalled)
	return !p.isDeaf && itsWrite < l.LostAfter()+2*ownWrite
}

// IsStatusDue reports whether a peer has gone without an envelope for as long as it may.
func (l *Links) IsStatusDue(now time.Time, p *Link) bool {
	return l.Clock(now)-p.sentAt >= l.statusInterval()
}

// Stamp completes an envelope to a peer with the times of the link.
func (l *Links) Stamp(now time.Time, p *Link, envelope *protocol.Raft, ownStall time.Duration) {
	if ownStall >= l.ElectionTimeout {
		envelope.StalledUs = micros(ownStall)
	}
	p.sentAt = l.Clock(now)
	envelope.Beat, envelope.Echo, envelope.HeldUs = micros(p.sentAt), p.beat, micros(p.sentAt-p.heardAt)
	envelope.Unheard, envelope.WriteUs = p.Silence >= l.LostAfter(), micros(l.ownWrites.usual)
	envelope.UsualWriteUs = micros(l.usualWrite.Value())
}

// Hear records the times in a peer's envelope. knowsThisStart says that it was made for this replica's incarnation.
func (l *Links) Hear(now time.Time, p *Link, envelope *protocol.Raft, knowsThisStart bool) {
	if !p.isKnown {
		p.knownSince = l.Clock(now)
	}
	p.isKnown, p.Silence, p.stalled = true, 0, fromMicros(envelope.StalledUs)
	p.beat, p.heardAt, p.writeTime = envelope.Beat, l.Clock(now), fromMicros(envelope.WriteUs)
	hadTimeToHear := knowsThisStart || p.heardAt-p.knownSince >= l.LostAfter()
	p.isDeaf, p.usualWrite = envelope.Unheard && hadTimeToHear, fromMicros(envelope.UsualWriteUs)
	if sent := time.Duration(envelope.Echo) * time.Microsecond; knowsThisStart && p.answered <= sent && sent <= p.heardAt {
		p.answered = sent
		p.roundTrip = max(p.heardAt-sent-fromMicros(envelope.HeldUs), 0)
		p.usualTrip.Add(p.heardAt, p.roundTrip)
	}
}

func micros(d time.Duration) uint64 { return uint64(max(d.Microseconds(), 0)) }

func fromMicros(us uint64) time.Duration {
	return time.Duration(min(us, micros(never))) * time.Microsecond
}
