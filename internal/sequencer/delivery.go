package sequencer

import (
	"slices"
	"sort"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	streamBytes      = 512 << 10 // in one message, of which a chain that is behind gets one in each tick
	nearlyLevelBytes = 256 << 10 // the largest backlog that is sent at once, so that it precedes the receipts
	// maxNewLegMessages covers all that the log can have had in flight.
	maxNewLegMessages = 16
	maxPings          = 400 // unanswered: ten seconds, far beyond any delay that still gets promises
)

// A chainLink is what one replica sends a chain and knows of it.
type chainLink struct {
	name      string
	streaming bool
	streamed  protocol.Cursor
	behind    bool // the stream has been moved back, and has not yet reached its end again

	nextPing   uint64
	unanswered []ping // the ids up to nextPing
	last       *protocol.Pong
	answered   ping
	roundTrip  time.Duration
	clock      clockReading
	closedAt   time.Time // when the chain's connection to this replica last closed

	suggestion recentPeak // of the suggested gas price

	reports []report // by peer
}

// A clockReading is what a chain's clock read in a Pong that came promptly, and when it came.
type clockReading struct {
	chainMs uint64
	at      time.Time
}

type ping struct {
	sent  time.Time
	final promise.BlockNumber
}

type report struct {
	protocol.ChainStatus
	at time.Time
}

// startStreaming makes a new leader send each chain what it has not acknowledged. To wait for its Pull would leave
// the first receipts without their legs.
func (s *Sequencer) startStreaming() {
	for i := range s.chains {
		if c := &s.chains[i]; !c.streaming {
			c.streaming, c.streamed, c.behind = true, acknowledged(new(c.best(s.now))), false
		}
	}
}

func (s *Sequencer) stopStreaming() {
	for i := range s.chains {
		s.chains[i].streaming = false
	}
}

func (s *Sequencer) takePull(chain int, m *protocol.PullLegs) {
	c := &s.chains[chain]
	if m.Stop {
		c.streaming = s.leadership != nil
		return
	}
	// The next tick answers. So a chain that asks without end gets no more than one that is behind.
	c.streaming, c.streamed, c.behind = true, m.From, true
}

// streamNewLegs sends the legs that have just been decided, to each chain that is not behind. Before receipts leave,
// it also sends them to a chain that is nearly level.
func (s *Sequencer) streamNewLegs() {
	for chain := range s.chains {
		if !s.chains[chain].behind || len(s.replies) > 0 && s.isNearlyLevel(chain) {
			s.streamSome(chain, maxNewLegMessages)
		}
	}
}

// isNearlyLevel reports whether a chain's stream is so little behind that the rest can still leave before the receipts.
func (s *Sequencer) isNearlyLevel(chain int) bool {
	_, bytes := s.book.Backlog(chain, s.chains[chain].streamed)
	return bytes <= nearlyLevelBytes
}

// streamBacklogs sends one message to each chain that is behind.
func (s *Sequencer) streamBacklogs() {
	for chain := range s.chains {
		if s.chains[chain].behind {
			s.streamSome(chain, 1)
		}
	}
}

// streamSome sends a chain up to that many messages, and notes whether any legs are left.
func (s *Sequencer) streamSome(chain, messages int) {
	c := &s.chains[chain]
	// Until an override is in the book, its legs may contradict receipts that were lost with the other disks.
	if !c.streaming || !s.Replica.CaughtUp() || s.book.CommitCursor(chain).Compare(c.streamed) <= 0 || s.overriding() {
		c.behind = false
		return
	}
	for range messages {
		legs := s.book.Legs(chain, c.streamed, streamBytes)
		if legs == nil {
			c.behind = false
			return
		}
		legs.Leading = s.leadership != nil
		c.streamed = legs.End()
		s.host.SendLegs(c.name, legs)
	}
	c.behind = s.book.CommitCursor(chain).Compare(c.streamed) > 0
}

func (s *Sequencer) ping() {
	for i := range s.chains {
		c := &s.chains[i]
		m := &protocol.Ping{ID: c.nextPing, SentMs: uint64(s.now.UnixMilli()), CommitCursor: s.book.CommitCursor(i), Final: s.book.Final(i), Leading: s.leadership != nil}
		m.SuggestedGasPrice = s.slot(i).SuggestedGasPrice
		c.nextPing++
		c.unanswered = append(c.unanswered[max(0, len(c.unanswered)-maxPings):], ping{s.now, m.Final})
		s.host.Send(c.name, m)
	}
}

// report shares this replica's sightings with whoever may have to decide by them soon, or else with all.
func (s *Sequencer) report(toAll bool) {
	s.progress = append(s.progress[max(0, len(s.progress)-maxPings):], progress{s.book.NextSequence, s.now})
	// The pings of a replica that is behind ask too little of a chain to say anything about its delay.
	if !s.Replica.Current() {
		return
	}
	report := &protocol.ChainStatusReport{Next: s.book.NextSequence}
	for i := range s.chains {
		report.Chains = append(report.Chains, s.chains[i].own(s.now))
	}
	leader := s.Replica.Leader()
	for _, peer := range s.peers {
		if toAll || leader == "" || leader == peer {
			s.host.Send(peer, report)
		}
	}
}

// progress is where this replica's book stood at one beat.
type progress struct {
	next promise.Sequence
	at   time.Time
}

// takeReport adds to a peer's delays the time by which its book trails this one. A replica whose log arrives late
// cannot know that, and a chain that pulls from it answers its pings at once, however late the legs are.
func (s *Sequencer) takeReport(from string, m *protocol.ChainStatusReport) {
	var lag time.Duration
	if i := sort.Search(len(s.progress), func(i int) bool { return s.progress[i].next > m.Next }); i < len(s.progress) {
		lag = s.now.Sub(s.progress[i].at)
	}
	for i, sighting := range m.Chains[:min(len(m.Chains), len(s.chains))] {
		sighting.DelayMs, sighting.ArrivalMs = sighting.DelayMs+millis(lag), sighting.ArrivalMs+millis(lag)
		s.chains[i].reports[slices.Index(s.peers, from)] = report{sighting, s.now}
		s.witness = max(s.witness, sighting.Sequence)
	}
}

func (c *chainLink) pong(now time.Time, m *protocol.Pong) {
	if i := m.ID - (c.nextPing - uint64(len(c.unanswered))); i < uint64(len(c.unanswered)) {
		c.last, c.answered, c.roundTrip = m, c.unanswered[i], elapsed(c.unanswered[i].sent, now)
		c.unanswered = c.unanswered[i+1:]
		if c.roundTrip <= 2*beatEvery {
			c.clock = clockReading{m.ChainMs, now}
		}
	}
}

// own works on the chain's clock and on elapsed time, so it does not matter what this replica's clock reads.
func (c *chainLink) own(now time.Time) protocol.ChainStatus {
	if c.last == nil {
		return protocol.ChainStatus{}
	}
	// A replica that has stood still has sent no pings, and knows as little as one whose pings went unanswered.
	delay := max(c.roundTrip, elapsed(c.answered.sent, now)-2*beatEvery)
	if len(c.unanswered) > 0 {
		delay = max(delay, elapsed(c.unanswered[0].sent, now))
	}
	return protocol.ChainStatus{
		Known: true, DelayMs: millis(delay), ArrivalMs: c.last.ChainMs + millis(elapsed(c.answered.sent, now)+delay-c.roundTrip),
		SilentMs: millis(elapsed(c.answered.sent, now)),
		Final:    c.answered.final, Held: c.last.Held, Sealed: c.last.Sealed, Sequence: c.last.Sequence,
	}
}

// best returns the sighting of the replica that reaches the chain fastest. A report counts as that much slower
// as it is old.
func (c *chainLink) best(now time.Time) protocol.ChainStatus {
	best := c.own(now)
	for _, r := range c.reports {
		if age := c.ageMs(&r, now); r.Known && (!best.Known || r.DelayMs+age < best.DelayMs) {
			best = r.ChainStatus
			best.DelayMs, best.ArrivalMs = r.DelayMs+age, r.ArrivalMs+2*age
		}
	}
	return best
}

// ageMs returns how old a report is. One that has waited in a socket, while this replica stood still, shows its age only
// by the chain's clock.
func (c *chainLink) ageMs(r *report, now time.Time) uint64 {
	age := millis(elapsed(r.at, now))
	if c.clock.at.IsZero() {
		return age
	}
	chainMs := c.clock.chainMs + millis(elapsed(c.clock.at, now))
	return max(age, chainMs-min(chainMs, r.ArrivalMs))
}

// lastAlive returns the latest time at which any replica knows the chain to have been running: when that replica sent
// the newest Ping that was answered.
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

// disconnected reports whether the chain has closed its connection, with no sign of life since.
func (c *chainLink) disconnected() bool {
	const reportTransit = 10 * time.Millisecond // by which a peer's report may make a Ping look newer than it is
	return !c.closedAt.IsZero() && c.lastAlive().Before(c.closedAt.Add(reportTransit))
}

func millis(d time.Duration) uint64 { return uint64(max(0, d.Milliseconds())) }
