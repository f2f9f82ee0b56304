package machine

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// baseSourceTimeout is how long the chain may be behind, without getting a leg, before it pulls from another
	// replica. The timeout doubles with each further pull that brings nothing, at most maxDoublings times. On a slow
	// link the answer is still in transit, and asking again would only queue the same legs behind it.
	baseSourceTimeout = 50 * time.Millisecond
	maxDoublings      = 4
	// silenceLimit is the time of four Pings. A replica stops counting as live once it has been silent for this much
	// longer than another replica. silenceLimit is also how often an unwanted stream is told to stop.
	silenceLimit = 100 * time.Millisecond
	// pingLifetime is how long a replica counts as heard after its last Ping.
	pingLifetime = 5 * time.Second
	// rewindInterval is how often the leader may be asked to rewind its stream while another replica is the source.
	rewindInterval = 500 * time.Millisecond

	// slowSourceLag is how far a source may lag behind another replica before it is replaced, even though it delivers.
	slowSourceLag = 150 * time.Millisecond
	// slowSourceInterval is the least time between two replacements of a slow source. It is long because the chain
	// itself may be what is slow, and then a new source only makes the chain verify some legs twice.
	slowSourceInterval = 5 * time.Second
	// maxPings is how many unanswered Pings are kept for each replica, which is 6 s of Pings. Dropping the oldest costs
	// nothing, because a Pong also answers all earlier Pings.
	maxPings = 256
)

// legSources is what the chain knows about the sequencers. The source is the one sequencer from which the chain pulls
// legs. The leader streams even when it is not the source.
type legSources struct {
	replicas       []*replica
	source         *replica  // nil if there is none, as always while Chain.checked is false
	pulledAt       time.Time // when the source was last asked for legs
	emptyPulls     int       // the pulls since a source last delivered, or since the chain was last up to date
	behindSince    time.Time // since when the chain has been behind without getting a leg; zero if it is not behind
	replacedSlowAt time.Time // when a source was last replaced for being slow
	pingedAt       time.Time // when the last Ping of any replica arrived
}

// A replica is what the chain knows about one sequencer.
type replica struct {
	name       string
	lastPingAt time.Time // when the last Ping arrived; zero before the first Ping and after a disconnect
	lastPing   protocol.Ping
	unanswered []unansweredPing // oldest first
	stoppedAt  time.Time        // when the replica was last told to stop its stream
	rewoundAt  time.Time        // when the replica, as the leader, was last asked to rewind its stream
}

// An unansweredPing is a Ping whose commit cursor the chain has not reached yet.
type unansweredPing struct {
	protocol.Ping
	receivedAt time.Time
}

// replicaNamed returns the sequencer with the given name, or nil if there is none.
func (ls *legSources) replicaNamed(name string) *replica {
	if i := slices.IndexFunc(ls.replicas, func(r *replica) bool { return r.name == name }); i >= 0 {
		return ls.replicas[i]
	}
	return nil
}

// sourceTimeout returns baseSourceTimeout, doubled for each empty pull after the first.
func (ls *legSources) sourceTimeout() time.Duration {
	return baseSourceTimeout << min(max(ls.emptyPulls-1, 0), maxDoublings)
}

// isLive reports whether r has sent a Ping about as recently as every other replica. It compares the replicas with each
// other and not with the clock, so that a pause or a lag of the chain itself makes none of them look dead.
func (ls *legSources) isLive(r *replica) bool {
	isMuchMoreRecent := func(other *replica) bool { return other.lastPingAt.Sub(r.lastPingAt) > silenceLimit }
	return !r.lastPingAt.IsZero() && !slices.ContainsFunc(ls.replicas, isMuchMoreRecent)
}

// best returns the live replica with the highest rank, or nil if none is live. Among equals it takes the first after
// the current source, so that repeated choices rotate through the replicas.
func (ls *legSources) best(rank func(*replica) uint64) (best *replica) {
	after := slices.Index(ls.replicas, ls.source) + 1
	for i := range ls.replicas {
		r := ls.replicas[(after+i)%len(ls.replicas)]
		if !ls.isLive(r) {
			continue
		}
		if best == nil || rank(r) > rank(best) {
			best = r
		}
	}
	return best
}

// suggestedTip returns the highest gas price that a live replica suggests, less the base fee.
func (ls *legSources) suggestedTip(baseFee uint64) uint64 {
	price := baseFee
	for _, r := range ls.replicas {
		if ls.isLive(r) {
			price = max(price, r.lastPing.SuggestedGasPrice)
		}
	}
	return price - baseFee
}

// hearsCurrent reports whether some replica is current, and has pinged lately.
func (ls *legSources) hearsCurrent(now time.Time) bool {
	return slices.ContainsFunc(ls.replicas, func(r *replica) bool {
		return r.isCurrent() && now.Sub(r.lastPingAt) <= pingLifetime
	})
}

// isHeard reports whether the replica has sent a Ping on its present connection.
func (r *replica) isHeard() bool { return !r.lastPingAt.IsZero() }

// isCurrent reports whether the replica's last Ping says how far the committed legs go. A replica that has restarted
// holds its last entries, but their legs count only once a new leader has decided them again.
func (r *replica) isCurrent() bool { return r.isHeard() && !r.lastPing.Behind }

// isAhead reports whether r's last Ping shows legs that the chain lacks.
func (c *Chain) isAhead(r *replica) bool {
	return r.lastPing.CommitCursor.Compare(c.state.Cursor()) > 0
}

// isBehind reports whether a live replica has legs that the chain lacks.
func (c *Chain) isBehind() bool {
	return slices.ContainsFunc(c.sources.replicas, func(r *replica) bool { return c.isAhead(r) && c.sources.isLive(r) })
}

// onPing notes a replica's progress, and queues the Ping for Flush to answer.
func (c *Chain) onPing(now time.Time, r *replica, ping *protocol.Ping) {
	r.lastPingAt, c.sources.pingedAt = now, now
	r.lastPing = *ping
	if f := &c.finality; ping.SettlementHeight > f.height && f.behindSince.IsZero() {
		f.behindSince = now
	}
	if f := &c.finality; ping.SettlementHeight > f.heightInPings {
		f.heightInPings, f.heightInPingsAt = ping.SettlementHeight, now
	}
	// The book has dropped the legs of final blocks, which a trailing node may lack.
	if afterFinal := (protocol.Cursor{Block: ping.Final + 1}); ping.CommitCursor.Compare(afterFinal) < 0 {
		r.lastPing.CommitCursor = afterFinal
	}
	c.suggestedTip.Store(c.sources.suggestedTip(c.state.Rules().BaseFee))
	if len(r.unanswered) == maxPings {
		r.unanswered = r.unanswered[1:]
	}
	r.unanswered = append(r.unanswered, unansweredPing{r.lastPing, now})
}

// onDisconnect forgets all about r, and replaces r at once if r was the source.
func (c *Chain) onDisconnect(now time.Time, r *replica) {
	*r = replica{name: r.name}
	// chooseSource needs a state that has been checked against settlement. A chain that has a source has such a state.
	if c.sources.source == r {
		c.sources.source = nil
		c.chooseSource(now)
	}
}

// onLegs accepts legs from any replica if they continue the stream, and asks for the missing legs if there is a gap. It
// also tells a follower that is not the source to stop its stream.
func (c *Chain) onLegs(now time.Time, r *replica, legs *VerifiedLegs) {
	ls, s := &c.sources, c.state
	isUnwanted := r != ls.source && !legs.Leading
	if isUnwanted && now.Sub(r.stoppedAt) >= silenceLimit {
		c.stopStream(now, r)
	}
	if !c.checked() {
		return
	}
	before := s.Cursor()
	if before.Compare(legs.After) < 0 {
		// Earlier legs were lost, so the replica must restart its stream at the chain's cursor.
		switch {
		case r == ls.source && now.Sub(ls.pulledAt) >= ls.sourceTimeout():
			c.pull(now, r)
		case r != ls.source && legs.Leading && now.Sub(r.rewoundAt) >= rewindInterval:
			r.rewoundAt = now
			c.net.Send(r.name, &protocol.PullLegs{From: before})
		}
		return
	}
	if r == ls.source {
		ls.emptyPulls = 0
	}
	c.takeLegs(now, legs)
	if s.Cursor() == before {
		return
	}
	ls.behindSince = time.Time{}
	// The leader is the first to know legs, so it becomes the source whenever it brings new ones.
	if legs.Leading && r != ls.source {
		if ls.source != nil {
			c.stopStream(now, ls.source)
		}
		ls.source = r
		ls.emptyPulls = 0
		r.rewoundAt = time.Time{}
	}
}

// takeLegs gives the state legs whose After its cursor has reached.
func (c *Chain) takeLegs(now time.Time, legs *VerifiedLegs) {
	s := c.state
	if isTooFarAhead(legs.Legs, s.genesis.BlockAt(s.chain, c.clock.ms(now))) {
		c.Counts.Rejected += uint64(len(legs.Txs))
		return
	}
	c.acknowledged.note(legs.Legs)
	c.saving.isAwaited = c.saving.isAwaited || !legs.IsUnawaited
	s.acceptLegs(legs, c.store, &c.Counts)
}

// PingedAt returns when the chain last heard a sequencer.
func (c *Chain) PingedAt() time.Time { return c.sources.pingedAt }

// ReceiveRelayed takes a protocol.OverdueLegs that a sequencer has signed.
func (c *Chain) ReceiveRelayed(now time.Time, list []*VerifiedLegs, end protocol.Cursor, closed promise.BlockNumber) {
	hasReached := func(cursor protocol.Cursor) bool { return c.checked() && c.state.Cursor().Compare(cursor) >= 0 }
	for _, legs := range list {
		if hasReached(legs.After) {
			c.takeLegs(now, legs)
		}
		legs.release()
	}
	if hasReached(end) {
		c.closedByLog = max(c.closedByLog, closed)
	}
}

// chooseSource pulls from the best replica if the chain has no source, if the source has timed out, or if the source is
// slow.
func (c *Chain) chooseSource(now time.Time) {
	ls := &c.sources
	if !c.isBehind() {
		// No legs are outstanding, so the backoff is reset. A long timeout that was kept could exceed the cut-off
		// margin, and then endanger every later leg.
		ls.behindSince = time.Time{}
		ls.emptyPulls = 0
	} else if ls.behindSince.IsZero() {
		ls.behindSince = now
	}
	timedOut := !ls.behindSince.IsZero() && now.Sub(ls.behindSince) >= ls.sourceTimeout()
	if ls.source != nil && !timedOut {
		if !c.isSourceSlow(now) {
			return
		}
		ls.replacedSlowAt = now
	}
	next := ls.best(func(r *replica) uint64 { return c.sourceRank(now, r) })
	if next != nil {
		c.pull(now, next)
	}
}

// sourceRank rates r as the next source. Each criterion is one bit of the rank, and outweighs all those after it.
func (c *Chain) sourceRank(now time.Time, r *replica) (rank uint64) {
	ls := &c.sources
	for _, isMet := range []bool{c.isAhead(r), ls.isAheadOfSource(now, r), r != ls.source, r.lastPing.Leading} {
		rank *= 2
		if isMet {
			rank++
		}
	}
	return rank
}

// isAheadOfSource reports whether r has legs that the source lacks, and announced them at least slowSourceLag ago.
func (ls *legSources) isAheadOfSource(now time.Time, r *replica) bool {
	if ls.source == nil || !ls.isLive(r) || len(r.unanswered) == 0 {
		return false
	}
	oldest := &r.unanswered[0]
	sourceLacksLegs := ls.source.lastPing.CommitCursor.Compare(oldest.CommitCursor) < 0
	return sourceLacksLegs && now.Sub(oldest.receivedAt) >= slowSourceLag
}

// isSourceSlow reports whether the source should be replaced because it lags behind another replica. A new source first
// gets slowSourceLag to catch up.
func (c *Chain) isSourceSlow(now time.Time) bool {
	ls := &c.sources
	if now.Sub(ls.replacedSlowAt) < slowSourceInterval || now.Sub(ls.pulledAt) < slowSourceLag {
		return false
	}
	return slices.ContainsFunc(ls.replicas, func(r *replica) bool { return ls.isAheadOfSource(now, r) })
}

// pull makes r the source, and asks r to stream legs from the chain's cursor on.
func (c *Chain) pull(now time.Time, r *replica) {
	ls := &c.sources
	if c.HasTwin() && r.lastPing.Final >= c.state.Cursor().Block {
		return // Only the keepers have the next legs.
	}
	if ls.source != nil && ls.source != r {
		c.stopStream(now, ls.source)
	}
	ls.source = r
	ls.pulledAt = now
	ls.behindSince = time.Time{}
	ls.emptyPulls++
	c.Counts.Pulls++
	c.net.Send(r.name, &protocol.PullLegs{From: c.state.Cursor()})
}

// stopStream tells r to stop sending legs.
func (c *Chain) stopStream(now time.Time, r *replica) {
	r.stoppedAt = now
	c.net.Send(r.name, &protocol.PullLegs{Stop: true})
}

// sendPong answers the newest of r's Pings whose commit cursor the chain has reached, if there is one.
func (c *Chain) sendPong(now time.Time, r *replica) {
	s := c.state
	reached := 0
	for reached < len(r.unanswered) && r.unanswered[reached].CommitCursor.Compare(s.Cursor()) <= 0 {
		reached++
	}
	if reached == 0 {
		return
	}
	ping := r.unanswered[reached-1]
	r.unanswered = r.unanswered[reached:]
	c.departure.notePong(now, &ping.Ping)
	c.net.Send(r.name, &protocol.Pong{
		ID:        ping.ID,
		ChainMs:   uint64(c.clock.ms(now)),
		Held:      s.HeldAfter(ping.Final),
		Sealed:    s.closed,
		Saved:     c.describeSaved(now),
		Sequence:  c.highestSequence(),
		Intent:    c.intent(now),
		Stalled:   c.isStalled(now),
		StalledBy: c.stalledBy(now),
		CutOff:    c.isCutOff(now),
		Executed:  c.describeExecuted(),
		Credited:  s.describeCredited(ping.Unfunded),
		Forgotten: s.sealed[0].Header.Number,
	})
}

// isTooFarAhead reports whether no honest promise is as far beyond the block that is due. Accepting such legs would close
// every earlier block to further ones. MaxInclusions, the most blocks that may have open promises, is a generous limit.
func isTooFarAhead(legs *protocol.Legs, due promise.BlockNumber) bool {
	return legs.Block > due+protocol.MaxInclusions
}
