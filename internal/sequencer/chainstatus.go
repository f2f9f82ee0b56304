package sequencer

import (
	"slices"
	"sort"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

// Every replica pings every chain to measure the chain's delay, and reports the resulting chain status to its peers. A
// chain can pull its legs from any replica, so the leader chooses block windows by the best status of all replicas.

const (
	// historyLength bounds the unanswered pings and the samples of progress, which both grow by one in each heartbeat
	// interval. The bound amounts to ten seconds, far beyond any delay at which a chain still gets promises.
	historyLength = 400
	// normalPingAge is how old the newest answered ping may be when nothing is wrong: one heartbeat interval until the
	// next ping is sent, and one more for a late tick and the answer. Any further age counts as delay.
	normalPingAge = 2 * heartbeatInterval
	// promptRoundTrip is the longest round trip of a ping whose answer is taken as a reading of the chain's clock.
	promptRoundTrip = 2 * heartbeatInterval
	// reportTransit allows for the time that a peer's report is in transit, which makes a ping look newer than it is.
	reportTransit = 10 * time.Millisecond
)

// A chainLink holds what one replica has sent to a chain, and what the replica knows of the chain.
type chainLink struct {
	name string
	legStream
	ack protocol.Cursor // the furthest that the chain has reported in a LegsAck

	nextPing   uint64         // the ID of the next ping
	unanswered []ping         // the pings with the IDs just before nextPing, oldest first
	lastPong   *protocol.Pong // the newest answer, or nil before the first
	answered   ping           // the ping that lastPong answers
	roundTrip  time.Duration  // of that ping
	pongAt     time.Time      // when lastPong came
	clock      clockReading   // zero if no prompt answer has come since the connection last closed
	closedAt   time.Time      // when the chain's connection to this replica last closed

	gasPricePeak recentPeak // of the suggested gas price

	reports []report // the newest report of each peer, in the order of Sequencer.peers
}

// A clockReading is the chain's clock as given in a prompt Pong, and the local time at which the Pong came.
type clockReading struct {
	chainMs uint64
	at      time.Time
}

// A ping is what a replica remembers of a protocol.Ping that it has sent.
type ping struct {
	sent  time.Time
	final promise.BlockNumber
}

// A report is a peer's status of one chain, and the local time at which the status came.
type report struct {
	protocol.ChainStatus
	at time.Time
}

// A progress is the next sequence number of this replica's book at one heartbeat.
type progress struct {
	next promise.Sequence
	at   time.Time
}

// mayLackSignedLegs reports whether the book may lack legs whose receipts have been signed. Besides a replica that is
// not current, that holds for one with inherited entries, which an earlier leader may have decided.
func (s *Sequencer) mayLackSignedLegs() bool {
	hasInherited := s.decided.Term < s.Replica.Term() && s.undecided() > 0
	return hasInherited || !s.Replica.Current()
}

func (s *Sequencer) pingChains() {
	for i := range s.chains {
		c := &s.chains[i]
		m := &protocol.Ping{
			ID:                c.nextPing,
			SentMs:            uint64(s.now.UnixMilli()),
			CommitCursor:      s.book.CommitCursor(i),
			Final:             s.book.Final(i),
			Leading:           s.leadership != nil,
			SuggestedGasPrice: s.openSlot(i).SuggestedGasPrice,
			Skipped:           max(s.book.Fence, 1) - 1,
			Behind:            s.mayLackSignedLegs(),
			Basis:             s.refusalBasis,
		}
		c.nextPing++
		c.unanswered = append(c.unanswered[max(0, len(c.unanswered)-historyLength):], ping{s.now, m.Final})
		s.host.Send(c.name, m)
	}
}

// reportChainStatus sends this replica's status of every chain to the leader. All peers get the report if toAll is set,
// or if there is no leader, because any of them may then have to choose block windows soon.
func (s *Sequencer) reportChainStatus(toAll bool) {
	s.progress = append(s.progress[max(0, len(s.progress)-historyLength):], progress{s.book.NextSequence, s.now})
	// The pings of a replica that is behind ask too little of a chain to say anything about the chain's delay.
	if !s.Replica.Current() {
		return
	}
	report := &protocol.ChainStatusReport{
		Next: s.book.NextSequence, Gateways: s.reach.quickGateways(), StolenPercent: s.starvation.stolenPercent,
		HasUsefulGateway: s.reach.hasUsefulLink(heartbeatsUntilUnreached),
	}
	for i := range s.chains {
		report.Chains = append(report.Chains, s.chains[i].ownStatus(s.now))
	}
	leader := s.Replica.Leader()
	for _, peer := range s.peers {
		if toAll || leader == "" || leader == peer {
			s.host.Send(peer, report)
		}
	}
}

// handleReport keeps a peer's report, and adds to the reported delays the time by which the peer's book trails this
// book. A peer whose log arrives late cannot know that, and a chain that pulls from that peer answers the peer's pings
// at once, however late the legs are.
func (s *Sequencer) handleReport(from string, m *protocol.ChainStatusReport) {
	var lagMs uint64
	firstAhead := sort.Search(len(s.progress), func(i int) bool { return s.progress[i].next > m.Next })
	if firstAhead < len(s.progress) {
		lagMs = millis(s.now.Sub(s.progress[firstAhead].at))
	}
	for i, status := range m.Chains[:min(len(m.Chains), len(s.chains))] {
		status.DelayMs += lagMs
		status.ArrivalMs += lagMs
		s.chains[i].reports[slices.Index(s.peers, from)] = report{status, s.now}
	}
}

// handlePong measures the round trip of the ping that m answers, and forgets that ping and all earlier ones.
func (c *chainLink) handlePong(now time.Time, m *protocol.Pong) {
	oldestID := c.nextPing - uint64(len(c.unanswered))
	i := m.ID - oldestID // An ID before oldestID wraps around, and so is out of range too.
	if i >= uint64(len(c.unanswered)) {
		return
	}
	c.lastPong = m
	c.pongAt = now
	c.answered = c.unanswered[i]
	c.roundTrip = elapsed(c.answered.sent, now)
	c.unanswered = c.unanswered[i+1:]
	if c.roundTrip <= promptRoundTrip {
		c.clock = clockReading{m.ChainMs, now}
	}
}

func (c *chainLink) handleAck(m *protocol.LegsAck) {
	if m.Cursor.Compare(c.ack) > 0 {
		c.ack = m.Cursor
	}
}

// handleDisconnect notes that the chain's connection has closed.
func (c *chainLink) handleDisconnect(now time.Time) {
	c.closedAt = now
	c.clock = clockReading{} // The chain's clock may be set while the chain is down.
}

// ownStatus returns the chain's status as this replica has measured it. The status rests on the chain's clock and on
// elapsed time only, so it does not matter what this replica's clock reads (G29).
//
// ArrivalMs less DelayMs must not be ahead of the chain's clock, because the blocks before that time close for good.
// Time that only the wall clock shows may be a suspension, or a mere step of that clock, so it counts as delay.
func (c *chainLink) ownStatus(now time.Time) protocol.ChainStatus {
	if c.lastPong == nil {
		return protocol.ChainStatus{}
	}
	pingAge := elapsed(c.answered.sent, now)
	// A replica that has stalled has sent no pings, and knows as little as a replica whose pings went unanswered.
	delay := max(c.roundTrip, pingAge-normalPingAge)
	if len(c.unanswered) > 0 {
		delay = max(delay, elapsed(c.unanswered[0].sent, now))
	}
	// The answered ping arrived at lastPong.ChainMs. A leg that is sent now leaves pingAge after that ping, and is
	// slower by as much as the delay has grown since.
	arrivalMs := c.lastPong.ChainMs + millis(pingAge+delay-c.roundTrip)
	unsureAge := max(0, pingAge-c.roundTrip-surelyElapsed(c.pongAt, now))
	return protocol.ChainStatus{
		Known:     true,
		DelayMs:   millis(delay + unsureAge),
		ArrivalMs: arrivalMs,
		SilentMs:  millis(pingAge),
		Final:     max(c.answered.final, c.lastPong.Forgotten),
		Held:      c.lastPong.Held,
		Sealed:    c.lastPong.Sealed,
		Sequence:  c.lastPong.Sequence,
	}
}

// bestStatus returns the chain's status as measured by the replica that reaches the chain fastest. The age of a peer's
// report counts as delay, because the peer may have lost the chain just after reporting.
func (c *chainLink) bestStatus(now time.Time) protocol.ChainStatus {
	best := c.ownStatus(now)
	for _, r := range c.reports {
		if !r.Known {
			continue
		}
		ageMs, sureAgeMs := c.reportAgeMs(&r, now, elapsed), c.reportAgeMs(&r, now, surelyElapsed)
		if best.Known && r.DelayMs+ageMs >= best.DelayMs {
			continue
		}
		// The age moves the arrival twice: a leg that is sent now leaves that much later, and is that much slower.
		// As in ownStatus, the part of the age that may be a step of the clock counts only as delay.
		laterStartMs, extraDelayMs := sureAgeMs, 2*ageMs-sureAgeMs
		best = r.ChainStatus
		best.DelayMs += extraDelayMs
		best.ArrivalMs += laterStartMs + extraDelayMs
	}
	return best
}

// reportAgeMs returns how old a peer's report is. A report that waited in a socket while this replica was stalled looks
// new by the local clock, and shows its age only by the chain's clock.
func (c *chainLink) reportAgeMs(r *report, now time.Time, between func(from, to time.Time) time.Duration) uint64 {
	ageMs := millis(between(r.at, now))
	if c.clock.at.IsZero() {
		return ageMs
	}
	chainMs := c.clock.chainMs + millis(between(c.clock.at, now))
	return max(ageMs, chainMs-min(chainMs, r.ArrivalMs))
}

// lastAlive returns the latest time at which any replica knows the chain to have been running. That is the time at
// which the newest answered ping was sent.
func (c *chainLink) lastAlive() time.Time {
	alive := c.answered.sent
	for _, r := range c.reports {
		sent := r.at.Add(-time.Duration(r.SilentMs) * time.Millisecond)
		if r.Known && sent.After(alive) {
			alive = sent
		}
	}
	return alive
}

// disconnected reports whether the chain has closed its connection, and has answered no replica since.
func (c *chainLink) disconnected() bool {
	return !c.closedAt.IsZero() && c.lastAlive().Before(c.closedAt.Add(reportTransit))
}

// millis returns a duration in whole milliseconds, or 0 if the duration is negative.
func millis(d time.Duration) uint64 { return uint64(max(0, d.Milliseconds())) }
