package chain

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

const (
	// patience is how long the chain may be left behind before it turns to another replica. It doubles with each
	// pull that brings nothing, because on a slow link the answer is merely on its way, and asking again would
	// only queue the same legs behind it.
	patience     = 50 * time.Millisecond
	maxDoublings = 4
	// A replica is out of the running once it has been silent for this much longer than another: four Pings.
	silence = 100 * time.Millisecond
	// rewindEvery is how often the leader is asked to move its stream back, while another replica is the source.
	rewindEvery = 500 * time.Millisecond
	// A source that keeps delivering, but is this far behind another replica, is left too. It may be the chain that is
	// slow, and then a change only makes it verify some legs twice, so that is tried seldom.
	trickle, trickleRest = 150 * time.Millisecond, 5 * time.Second
	// maxPings covers 6 s of Pings. Forgetting the oldest costs nothing, as a Pong answers all earlier ones.
	maxPings = 256
)

// A feed is what the chain knows of the sequencers, and which of them it pulls from.
type feed struct {
	replicas  []*replica
	source    *replica
	pulled    time.Time // when the source was last asked
	fruitless int       // pulls since the source last delivered, or nothing was owed
	behind    time.Time // since when a replica has been ahead, with no leg taken; zero if none is
	outrun    time.Time // when a source was last left for trickling
}

type replica struct {
	name        string
	heard       time.Time // zero after a hangup
	last        protocol.Ping
	waiting     []waitingPing
	satisfiedMs int64 // the Ping.SentMs last answered
	stopped     time.Time
	rewound     time.Time // when it was last asked to move its stream back, as the leader
}

type waitingPing struct {
	protocol.Ping
	since time.Time
}

func (f *feed) replica(name string) *replica {
	if i := slices.IndexFunc(f.replicas, func(r *replica) bool { return r.name == name }); i >= 0 {
		return f.replicas[i]
	}
	return nil
}

func (f *feed) patience() time.Duration { return patience << min(max(f.fruitless-1, 0), maxDoublings) }

// live compares replicas with each other and not with the clock, so that a pause or a lag condemns none of them.
func (f *feed) live(r *replica) bool {
	return !r.heard.IsZero() && !slices.ContainsFunc(f.replicas, func(other *replica) bool { return other.heard.Sub(r.heard) > silence })
}

// best returns the live replica of the highest rank, or nil. Among equals it takes the first after the source.
func (f *feed) best(rank func(*replica) uint64) (best *replica) {
	after := slices.Index(f.replicas, f.source) + 1
	for i := range f.replicas {
		if r := f.replicas[(after+i)%len(f.replicas)]; f.live(r) && (best == nil || rank(r) > rank(best)) {
			best = r
		}
	}
	return best
}

// suggestedTip returns the highest gas price that a live replica suggests, less the base fee.
func (f *feed) suggestedTip(baseFee uint64) uint64 {
	price := baseFee
	for _, r := range f.replicas {
		if f.live(r) {
			price = max(price, r.last.SuggestedGasPrice)
		}
	}
	return price - baseFee
}

// caughtUp reports whether the chain holds what was committed at that time. One replica's word is not enough: it
// may be cut off from the others, and ask for too little.
func (f *feed) caughtUp(since time.Time) bool {
	satisfied := 0
	for _, r := range f.replicas {
		if r.satisfiedMs > since.UnixMilli() {
			satisfied++
		}
	}
	return 2*satisfied > len(f.replicas)
}

func (c *Chain) ahead(r *replica) bool { return r.last.CommitCursor.Compare(c.state.Cursor()) > 0 }

// isBehind reports whether a live replica has legs that the chain lacks.
func (c *Chain) isBehind() bool {
	return slices.ContainsFunc(c.feed.replicas, func(r *replica) bool { return c.ahead(r) && c.feed.live(r) })
}

func (c *Chain) onPing(now time.Time, r *replica, ping *protocol.Ping) {
	r.heard, r.last = now, *ping
	c.suggestedTip.Store(c.feed.suggestedTip(c.state.rules().BaseFee))
	if len(r.waiting) == maxPings {
		r.waiting = r.waiting[1:]
	}
	r.waiting = append(r.waiting, waitingPing{*ping, now})
}

func (c *Chain) onHangup(now time.Time, r *replica) {
	*r = replica{name: r.name}
	if c.feed.source == r { // which only a trusted chain has
		c.feed.source = nil
		c.tendFeed(now)
	}
}

func (c *Chain) onLegs(now time.Time, r *replica, legs *Verified) {
	f, s := &c.feed, c.state
	if r != f.source && !legs.Leading && now.Sub(r.stopped) >= silence {
		c.stop(now, r)
	}
	if !c.trusted() {
		return
	}
	before := s.Cursor()
	if before.Compare(legs.After) < 0 {
		switch {
		case r == f.source && now.Sub(f.pulled) >= f.patience():
			c.pull(now, r)
		case r != f.source && legs.Leading && now.Sub(r.rewound) >= rewindEvery:
			r.rewound = now
			c.net.Send(r.name, &protocol.PullLegs{From: before})
		}
		return
	}
	if r == f.source {
		f.fruitless = 0
	}
	// No honest promise is this far ahead, and taking one would close every block before it.
	if legs.Block > s.genesis.BlockAt(s.chain, now.UnixMilli())+protocol.MaxInclusions {
		c.Counts.Rejected += uint64(len(legs.Txs))
		return
	}
	s.take(legs, c.store, &c.Counts)
	if s.Cursor() == before {
		return
	}
	f.behind = time.Time{}
	// The leader sends legs before it signs their receipts, so it is the source whenever it keeps up.
	if legs.Leading && r != f.source {
		if f.source != nil {
			c.stop(now, f.source)
		}
		f.source, f.fruitless, r.rewound = r, 0, time.Time{}
	}
}

// tendFeed finds a source when there is none, or when the present one leaves the chain behind.
func (c *Chain) tendFeed(now time.Time) {
	f := &c.feed
	if !c.isBehind() {
		// Nothing is on its way. A backoff that was kept could outlast the cut-off, for every leg to come.
		f.behind, f.fruitless = time.Time{}, 0
	} else if f.behind.IsZero() {
		f.behind = now
	}
	if f.source != nil && (f.behind.IsZero() || now.Sub(f.behind) < f.patience()) && !c.trickling(now) {
		return
	}
	next := f.best(func(r *replica) (rank uint64) {
		for _, merit := range []bool{c.ahead(r), f.outruns(now, r), r != f.source, r.last.Leading} { // weightiest first
			if rank *= 2; merit {
				rank++
			}
		}
		return rank
	})
	if next != nil {
		c.pull(now, next)
	}
}

// outruns reports whether r has had, for a while, legs that the source lacks.
func (f *feed) outruns(now time.Time, r *replica) bool {
	return f.source != nil && f.live(r) && len(r.waiting) > 0 && now.Sub(r.waiting[0].since) >= trickle && f.source.last.CommitCursor.Compare(r.waiting[0].CommitCursor) < 0
}

// trickling reports whether it is time to give up on a source that is outrun.
func (c *Chain) trickling(now time.Time) bool {
	f := &c.feed
	outruns := func(r *replica) bool { return f.outruns(now, r) }
	if now.Sub(f.outrun) < trickleRest || now.Sub(f.pulled) < trickle || !slices.ContainsFunc(f.replicas, outruns) {
		return false
	}
	f.outrun = now
	return true
}

func (c *Chain) pull(now time.Time, r *replica) {
	f := &c.feed
	if f.source != nil && f.source != r {
		c.stop(now, f.source)
	}
	f.source, f.pulled, f.behind = r, now, time.Time{}
	f.fruitless++
	c.Counts.Pulls++
	c.net.Send(r.name, &protocol.PullLegs{From: c.state.Cursor()})
}

func (c *Chain) stop(now time.Time, r *replica) {
	r.stopped = now
	c.net.Send(r.name, &protocol.PullLegs{Stop: true})
}

// pong answers the last of r's Pings that the cursor has reached.
func (c *Chain) pong(now time.Time, r *replica) {
	s, reached := c.state, 0
	for reached < len(r.waiting) && r.waiting[reached].CommitCursor.Compare(s.Cursor()) <= 0 {
		reached++
	}
	if reached == 0 {
		return
	}
	ping := r.waiting[reached-1]
	r.waiting = r.waiting[reached:]
	r.satisfiedMs = int64(ping.SentMs)
	c.net.Send(r.name, &protocol.Pong{
		ID: ping.ID, ChainMs: uint64(now.UnixMilli()), Held: s.held(ping.Final), Sealed: s.head().Header.Number, Sequence: s.sequence,
	})
}
