package chains

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
	"github.com/keelhaul/keelhaul/promise"
)

// A chainLink holds what one replica knows of a chain.
type chainLink struct {
	name    string
	ack     protocol.Cursor // the furthest that every node has reported in a LegsAck
	nodes   []*nodeLink     // the chain's own node, and then its standby if it has one
	reports []report        // the newest report of each peer
}

// A nodeLink holds what one replica knows of one of a chain's nodes.
type nodeLink struct {
	name  string
	acked protocol.Cursor // the furthest that the node has reported in a LegsAck

	nextPing   uint64         // the ID of the next ping
	unanswered []ping         // the pings with the IDs just before nextPing, oldest first
	lastPong   *protocol.Pong // the newest answer, or nil before the first
	answered   ping           // the ping that lastPong answers
	roundTrip  time.Duration  // of that ping
	skipped    time.Duration  // for how long after that ping no other was sent, because the chain was idle
	pongAt     time.Time      // when lastPong came
	clock      clockReading   // zero until the first prompt answer
	absence    absence
	closedAt   time.Time // when the chain's connection to this replica last closed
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
	at   time.Time
	from string
}

// keepReport keeps a report in place of the last one from the same peer.
func (c *chainLink) keepReport(newest report) {
	if i := slices.IndexFunc(c.reports, func(r report) bool { return r.from == newest.from }); i >= 0 {
		c.reports[i] = newest
	} else {
		c.reports = append(c.reports, newest)
	}
}

// HandlePong measures the round trip of the ping that m answers, and forgets that ping and all earlier ones.
func (c *nodeLink) HandlePong(now time.Time, m *protocol.Pong) {
	oldestID := c.nextPing - uint64(len(c.unanswered))
	i := m.ID - oldestID // An ID before oldestID wraps around, and so is out of range too.
	if i >= uint64(len(c.unanswered)) || !isPlausible(m) {
		return
	}
	c.lastPong = m
	c.pongAt = now
	c.absence.notePong(now, m.Intent)
	c.skipped = 0
	c.answered = c.unanswered[i]
	c.roundTrip = timing.Elapsed(c.answered.sent, now)
	c.unanswered = c.unanswered[i+1:]
	lacksReading := timing.Elapsed(c.clock.at, now) > time.Second
	if c.roundTrip <= promptRoundTrip || (lacksReading && c.roundTrip <= distantRoundTrip) {
		c.clock = clockReading{m.ChainMs, now}
	}
}

// isPlausible reports whether a sound chain could have sent a Pong. Its contents go into the log and into reports, which
// all chains share, so a faulty chain must not be able to make them large, or to overflow the arithmetic of times.
func isPlausible(m *protocol.Pong) bool {
	const maxMs, maxBlock = 1 << 43, 1 << 40 // The time is in the year 2248.
	if m.Credited != nil && len(m.Credited.Sums) > protocol.MaxCreditedSenders*evm.MaxCreditBytes {
		return false
	}
	return len(m.Held) <= 2*protocol.MaxInclusions && m.ChainMs < maxMs && max(m.Sealed, m.Forgotten) < maxBlock
}

// credited returns the Credited of the chain's newest Pong, or zero.
func (c *chainLink) credited() protocol.Credited {
	newest := slices.MaxFunc(c.nodes, func(a, b *nodeLink) int { return a.pongAt.Compare(b.pongAt) }).lastPong
	if newest == nil || newest.Credited == nil {
		return protocol.Credited{}
	}
	return *newest.Credited
}

// HandleAck notes that the node holds legs.
func (c *Node) HandleAck(m *protocol.LegsAck) {
	c.acked = later(c.acked, m.Cursor)
	byAll := c.acked
	for _, n := range c.nodes {
		byAll = earlier(byAll, n.acked)
	}
	c.ack = later(c.ack, byAll)
}

// handleDisconnect notes that the chain's connection has closed.
func (c *nodeLink) handleDisconnect(now time.Time) { c.closedAt = now }

// ownStatus returns the chain's status as this replica has measured it. The status rests on the chain's clock and on
// elapsed time only, so it does not matter what this replica's clock reads (G29).
//
// ArrivalMs less DelayMs must not be ahead of the chain's clock, because the blocks before that time close for good.
// Time that only the wall clock shows may be a suspension, or a mere step of that clock, so it counts as delay.
func (c *nodeLink) ownStatus(now time.Time) protocol.ChainStatus {
	if c.lastPong == nil {
		return protocol.ChainStatus{}
	}
	pingAge := timing.Elapsed(c.answered.sent, now)
	// A replica that has stalled has sent no pings, and knows as little as a replica whose pings went unanswered.
	delay := max(c.roundTrip, pingAge-c.skipped-normalPingAge)
	if len(c.unanswered) > 0 {
		delay = max(delay, timing.Elapsed(c.unanswered[0].sent, now))
	}
	// The answered ping arrived at lastPong.ChainMs. A leg that is sent now leaves pingAge after that ping, and is
	// slower by as much as the delay has grown since.
	arrivalMs := c.lastPong.ChainMs + timing.Millis(pingAge+delay-c.roundTrip)
	unsureAge := max(0, pingAge-c.roundTrip-timing.SurelyElapsed(c.pongAt, now))
	return protocol.ChainStatus{
		Known:     true,
		DelayMs:   timing.Millis(delay + unsureAge),
		ArrivalMs: arrivalMs,
		SilentMs:  timing.Millis(pingAge),
		Final:     max(c.answered.final, c.lastPong.Forgotten),
		Held:      c.lastPong.Held,
		Sealed:    c.lastPong.Sealed,
		Sequence:  c.lastPong.Sequence,
		Stalled:   c.lastPong.Stalled,
		StalledBy: c.lastPong.StalledBy,
		Saved:     c.lastPong.Saved,
		Executed:  c.lastPong.Executed,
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
		ageMs, sureAgeMs := c.reportAgeMs(&r, now, timing.Elapsed), c.reportAgeMs(&r, now, timing.SurelyElapsed)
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
	ageMs := timing.Millis(between(r.at, now))
	// The report may be of either node, and their clocks may differ.
	var chainMs uint64
	for _, n := range c.nodes {
		if nodeMs := n.clock.chainMs + timing.Millis(between(n.clock.at, now)); n.knowsClock(now) && (chainMs == 0 || nodeMs < chainMs) {
			chainMs = nodeMs
		}
	}
	return max(ageMs, chainMs-min(chainMs, r.ArrivalMs))
}

// knowsClock reports whether the last reading of the node's clock still counts. That clock may be set while the node is
// down. But a stall of this replica closes the connection too, and the old reports that it then reads must show their age.
func (c *nodeLink) knowsClock(now time.Time) bool {
	return !c.clock.at.IsZero() && (c.clock.at.After(c.closedAt) || timing.Elapsed(c.closedAt, now) < time.Second)
}

// lastAlive returns the latest time at which any replica knows the chain to have been running. That is the time at
// which the newest answered ping was sent.
func (c *chainLink) lastAlive() time.Time {
	var alive time.Time
	for _, n := range c.nodes {
		if n.answered.sent.After(alive) {
			alive = n.answered.sent
		}
	}
	for _, r := range c.reports {
		sent := r.at.Add(-time.Duration(r.SilentMs) * time.Millisecond)
		if r.Known && sent.After(alive) {
			alive = sent
		}
	}
	return alive
}

// closedAt reports whether each of the chain's nodes has closed its connection to this replica, and when the last did.
func (c *chainLink) closedAt() (at time.Time, isClosed bool) {
	for _, n := range c.nodes {
		if !n.isGone() {
			return at, false
		} else if n.closedAt.After(at) {
			at = n.closedAt
		}
	}
	return at, true
}

// disconnected reports whether the chain seems to have died: it has closed its connections, and has answered no replica
// since. If the peers that have reported lately all still have theirs, only this replica's link was reset.
func (c *chainLink) disconnected() bool {
	closedAt, isClosed := c.closedAt()
	if !isClosed || !c.lastAlive().Before(closedAt.Add(reportTransit)) {
		return false
	}
	isReached := false
	for _, r := range c.reports {
		if !r.Known || closedAt.Sub(r.at)+time.Duration(r.DelayMs)*time.Millisecond > timing.SlowHeartbeatInterval {
			continue
		}
		if r.Disconnected {
			return true
		}
		isReached = true
	}
	return !isReached
}
