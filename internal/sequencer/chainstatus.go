package sequencer

import (
	"slices"
	"sort"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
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
	// idlePingRounds is in how many heartbeat intervals an idle chain gets one ping from a follower. After four, a chain
	// would take the follower for dead.
	idlePingRounds = 3
	// distantRoundTrip takes its place while no answer is prompt. Without any reading, an old report would pass for new.
	distantRoundTrip = 300 * time.Millisecond
	// reportTransit allows for the time that a peer's report is in transit, which makes a ping look newer than it is.
	reportTransit = 10 * time.Millisecond
)

// A chainMonitor knows how far away each chain is, and which legs the chain holds.
type chainMonitor struct {
	*environment
	keeper *bookkeeper

	links    []chainLink           // one for each of the book's chains
	topology *config.Topology      // the last that setNodes got
	nodes    map[string]*chainPeer // the links' nodes, by name
	progress []progress            // where the book stood at each recent heartbeat, oldest first

	offer protocol.ChainStatusReport // the last report, without its chains

	firstPing      uint64 // the ID of each link's first ping
	rounds         int    // counts the calls of ping
	disconnections uint64 // counts the news of chains' connections that have closed
}

func newChainMonitor(env *environment, keeper *bookkeeper, seed uint64) *chainMonitor {
	// The top bit of firstPing is clear, so ping IDs never overflow.
	return &chainMonitor{environment: env, keeper: keeper, topology: &env.network.Topology, firstPing: seed >> 1}
}

// addChain adds a link to the book's next chain.
func (cm *chainMonitor) addChain(name string) {
	cm.links = append(cm.links, chainLink{name: name})
	cm.setNodes(cm.topology)
}

// handleDisconnect notes that a node's connection has closed. The leader is told at once, because only its followers can
// tell it whether the chain has died or one link was reset.
func (cm *chainMonitor) handleDisconnect(node string) {
	if peer := cm.link(node); peer != nil {
		cm.disconnections++
		peer.handleDisconnect(cm.now)
		cm.sendReport(new(cm.offer), false)
	}
}

// allKnown reports whether each chain but the given ones has answered some replica.
func (cm *chainMonitor) allKnown(except admission.ChainSet) bool {
	for chain := range cm.keeper.book.Genesis().Running {
		if !except.Has(chain) && !cm.links[chain].bestStatus(cm.now).Known {
			return false
		}
	}
	return true
}

// A chainLink holds what one replica knows of a chain.
type chainLink struct {
	name    string
	ack     protocol.Cursor // the furthest that every node has reported in a LegsAck
	nodes   []*nodeLink     // the chain's own node, and then its standby if it has one
	reports []report        // the newest report of each peer
}

// A nodeLink holds what one replica knows of one of a chain's nodes.
type nodeLink struct {
	name   string
	stream legStream       // Only legStreams uses it.
	acked  protocol.Cursor // the furthest that the node has reported in a LegsAck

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

// A progress is the next sequence number of this replica's book at one heartbeat.
type progress struct {
	next promise.Sequence
	at   time.Time
}

// ping sends each chain a Ping. A follower lets the idle chains take turns. The leader cannot, because it would see
// trouble later, and sell large penalties meanwhile (G14).
func (cm *chainMonitor) ping(leading bool, settlementHeight uint64, openSlot func(chain int) protocol.OpenSlot) {
	cm.rounds++
	for i := range cm.keeper.book.Genesis().Running {
		c := &cm.links[i]
		if !leading && (cm.rounds+i)%idlePingRounds != 0 && cm.isIdle(i) {
			for _, n := range c.nodes {
				n.skipped += heartbeatInterval
			}
			continue
		}
		m := protocol.Ping{
			SentMs:            uint64(cm.now.UnixMilli()),
			CommitCursor:      cm.keeper.book.CommitCursor(i),
			Final:             cm.keeper.book.Final(i),
			Closed:            max(cm.keeper.book.FirstOpen(i), 1) - 1,
			Leading:           leading,
			SuggestedGasPrice: openSlot(i).SuggestedGasPrice,
			Skipped:           max(cm.keeper.book.Fence, 1) - 1,
			Behind:            cm.keeper.mayLackSignedLegs(),
			Sequencers:        cm.sequencers(),
			SettlementHeight:  settlementHeight,
		}
		for _, n := range c.nodes {
			m.ID = n.nextPing
			n.nextPing++
			n.unanswered = append(n.unanswered[max(0, len(n.unanswered)-historyLength):], ping{cm.now, m.Final})
			cm.host.Send(n.name, new(m))
		}
	}
}

// isIdle reports whether a chain has no open leg, can inherit none in a failover, and has answered every ping promptly.
func (cm *chainMonitor) isIdle(chain int) bool {
	isLate := func(n *nodeLink) bool {
		return len(n.unanswered) > 0 || elapsed(n.clock.at, cm.now) >= idlePingRounds*heartbeatInterval
	}
	mayInherit := cm.Replica.Leader() == "" || cm.keeper.mayLackSignedLegs()
	hasLegs := cm.keeper.book.CommitCursor(chain) != protocol.Cursor{}
	return !hasLegs && !mayInherit && !slices.ContainsFunc(cm.links[chain].nodes, isLate)
}

// sendReport adds this replica's status of every chain to a report, and sends it to the leader. All peers get it if
// toAll is set, or if there is no leader, because any of them may then have to choose block windows soon.
func (cm *chainMonitor) sendReport(report *protocol.ChainStatusReport, toAll bool) {
	cm.offer = *report
	cm.progress = append(cm.progress[max(0, len(cm.progress)-historyLength):], progress{cm.keeper.book.NextSequence, cm.now})
	// The pings of a replica that is behind ask too little of a chain to say anything about the chain's delay.
	if !cm.Replica.Current() {
		return
	}
	report.Next = cm.keeper.book.NextSequence
	for i := range cm.links {
		status := cm.links[i].ownStatus(cm.now)
		_, status.Disconnected = cm.links[i].closedAt()
		report.Chains = append(report.Chains, status)
	}
	leader := cm.Replica.Leader()
	for _, peer := range cm.peers {
		if toAll || leader == "" || leader == peer {
			cm.host.Send(peer, report)
		}
	}
}

// handleReport keeps a peer's report, and adds to the reported delays the time by which the peer's book trails this
// book. A peer whose log arrives late cannot know that, and a chain that pulls from that peer answers the peer's pings
// at once, however late the legs are.
func (cm *chainMonitor) handleReport(from string, m *protocol.ChainStatusReport) {
	var lagMs uint64
	firstAhead := sort.Search(len(cm.progress), func(i int) bool { return cm.progress[i].next > m.Next })
	if firstAhead < len(cm.progress) {
		lagMs = millis(cm.now.Sub(cm.progress[firstAhead].at))
	}
	for i, status := range m.Chains[:min(len(m.Chains), len(cm.links))] {
		status.DelayMs += lagMs
		status.ArrivalMs += lagMs
		if status.Disconnected {
			cm.disconnections++
		}
		cm.links[i].keepReport(report{ChainStatus: status, at: cm.now, from: from})
	}
}

// handlePong measures the round trip of the ping that m answers, and forgets that ping and all earlier ones.
func (c *nodeLink) handlePong(now time.Time, m *protocol.Pong) {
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
	c.roundTrip = elapsed(c.answered.sent, now)
	c.unanswered = c.unanswered[i+1:]
	lacksReading := elapsed(c.clock.at, now) > time.Second
	if c.roundTrip <= promptRoundTrip || (lacksReading && c.roundTrip <= distantRoundTrip) {
		c.clock = clockReading{m.ChainMs, now}
	}
}

// isPlausible reports whether a sound chain could have sent a Pong. Its contents go into the log and into reports, which
// all chains share, so a faulty chain must not be able to make them large, or to overflow the arithmetic of times.
func isPlausible(m *protocol.Pong) bool {
	const maxMs, maxBlock = 1 << 43, 1 << 40 // The time is in the year 2248.
	return len(m.Held) <= 2*protocol.MaxInclusions && m.ChainMs < maxMs && max(m.Sealed, m.Forgotten) < maxBlock
}

func (c *chainPeer) handleAck(m *protocol.LegsAck) {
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
	pingAge := elapsed(c.answered.sent, now)
	// A replica that has stalled has sent no pings, and knows as little as a replica whose pings went unanswered.
	delay := max(c.roundTrip, pingAge-c.skipped-normalPingAge)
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
		Stalled:   c.lastPong.Stalled,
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
	// The report may be of either node, and their clocks may differ.
	var chainMs uint64
	for _, n := range c.nodes {
		if nodeMs := n.clock.chainMs + millis(between(n.clock.at, now)); n.knowsClock(now) && (chainMs == 0 || nodeMs < chainMs) {
			chainMs = nodeMs
		}
	}
	return max(ageMs, chainMs-min(chainMs, r.ArrivalMs))
}

// knowsClock reports whether the last reading of the node's clock still counts. That clock may be set while the node is
// down. But a stall of this replica closes the connection too, and the old reports that it then reads must show their age.
func (c *nodeLink) knowsClock(now time.Time) bool {
	return !c.clock.at.IsZero() && (c.clock.at.After(c.closedAt) || elapsed(c.closedAt, now) < time.Second)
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
		if !r.Known || closedAt.Sub(r.at)+time.Duration(r.DelayMs)*time.Millisecond > slowHeartbeatInterval {
			continue
		}
		if r.Disconnected {
			return true
		}
		isReached = true
	}
	return !isReached
}
