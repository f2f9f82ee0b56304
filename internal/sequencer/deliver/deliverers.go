package deliver

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/overdue"
	"github.com/keelhaul/keelhaul/internal/sequencer/load"
	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
)

// Under heavy load, a follower streams each chain's node its legs in the leader's place. The node acknowledges them to
// the leader, so a receipt waits for just what it waits for otherwise (G22). If acknowledgements stop, the stream moves
// to another follower, and then to the leader. If they are only late, it tries another follower and not the leader,
// because in overload every stream is late, and the leader has the least room.

const (
	// delivererRest is how long a stream stays where it has been moved because legs were overdue.
	delivererRest = 500 * time.Millisecond
	// dutyLife is how long a follower streams without word from the leader that it should.
	dutyLife = 4 * timing.SlowHeartbeatInterval
)

// Deliverers chooses who streams to each node. It lasts for one term.
type Deliverers struct {
	streams *Streams
	tuning  *config.Tuning
	sender  protocol.Sender
	peers   func() []string // the names of the other sequencers

	term        uint64
	nodes       map[string]*deliveryWatch
	announcedAt time.Time
}

// NewDeliverers returns the deliverers of the present term.
func NewDeliverers(
	streams *Streams, tuning *config.Tuning, sender protocol.Sender, peers func() []string,
) *Deliverers {
	return &Deliverers{
		streams: streams, tuning: tuning, sender: sender, peers: peers, term: streams.replica.Term(),
		nodes: map[string]*deliveryWatch{},
	}
}

// A deliveryWatch is what a leader knows of the timeliness of one node's legs.
type deliveryWatch struct {
	legs      overdue.Watch[protocol.Cursor] // times the legs from their decision to their acknowledgement
	progress  overdue.Watch[protocol.Cursor] // times the wait for any acknowledgement
	slack     overdue.Slack
	restUntil time.Time
}

// Update moves the streams that are overdue, or that a better replica can take, and tells the followers.
func (d *Deliverers) Update(now time.Time, followers []string, level load.Level, passed time.Duration) {
	var changed []string
	for chain, n := range d.streams.nodes {
		current := n.stream.deliverer
		if len(followers) == 0 && current == "" {
			continue
		}
		if next := d.choose(now, chain, n, followers, passed); next != current {
			d.streams.leaveTo(now, next, chain, n)
			changed = append(changed, current, next)
		}
	}
	if level > load.SharesNothing && now.Sub(d.announcedAt) >= timing.HeartbeatInterval {
		d.announcedAt = now
		changed = d.peers()
	}
	for _, peer := range d.peers() {
		if slices.Contains(changed, peer) {
			d.announce(now, peer, level)
		}
	}
}

// choose returns the follower that should stream to a node, or "" for the leader.
func (d *Deliverers) choose(now time.Time, chain int, n *nodeStream, followers []string, passed time.Duration) string {
	if d.nodes[n.node.Name()] == nil {
		d.nodes[n.node.Name()] = &deliveryWatch{}
	}
	watch, current, end := d.nodes[n.node.Name()], n.stream.deliverer, d.streams.book.CommitCursor(chain)
	watch.slack.Fade(passed)
	patience := d.streams.replica.Timing().Patience + watch.slack.Duration
	received := n.received(now)
	isMet := received.Compare(watch.legs.Goal) >= 0
	delay := watch.legs.Observe(passed, isMet, end)
	silence := watch.progress.Observe(passed, isMet || received != watch.progress.Goal, received)
	isUrgent := delay > max(d.tuning.LagLimit/2, patience) // Soon the chain would get no promises.
	isOverdue := silence > patience || isUrgent
	isResting := now.Before(watch.restUntil)

	isFit := func(follower string) bool { return follower != current && n.node.IsNear(now, follower, patience) }
	spare := ""
	if i := slices.IndexFunc(followers, isFit); i >= 0 {
		spare = followers[i]
	}
	isUnfit := current != "" && !slices.Contains(followers, current)
	mayTrySpare := delay > patience && !isResting && spare != "" && current == n.usualDeliverer(followers)
	switch {
	case current == "" && (isOverdue || n.stream.behind):
		watch.restUntil = now.Add(delivererRest)
	case isOverdue || isUnfit || mayTrySpare:
		watch.progress.Observe(0, true, received)
		watch.slack.Grow(patience)
		watch.restUntil = now.Add(delivererRest)
		if isUrgent || (isOverdue && isResting) {
			return ""
		}
		return spare
	case isResting || !isMet:
	case isFit(n.usualDeliverer(followers)):
		return n.usualDeliverer(followers)
	case current == "":
		return spare
	}
	return current
}

// usualDeliverer gives the followers the chains in turn, and the two nodes of one chain to different followers.
func (n *nodeStream) usualDeliverer(followers []string) string {
	return followers[(n.node.Chain()+n.place)%len(followers)]
}

// announce tells a follower all the nodes that it streams to.
func (d *Deliverers) announce(now time.Time, follower string, level load.Level) {
	m := &protocol.Deliveries{Term: d.term, Level: uint8(level)}
	for _, n := range d.streams.nodes {
		if n.stream.deliverer == follower {
			m.Nodes = append(m.Nodes, protocol.Delivery{Node: n.node.Name(), From: n.received(now)})
		}
	}
	d.sender.Send(follower, m)
}

// leaveTo makes a leader leave a node's stream to a follower or, for "", send all unacknowledged legs itself.
func (ls *Streams) leaveTo(now time.Time, follower string, chain int, n *nodeStream) {
	n.stream = legStream{streaming: follower == "", streamed: n.received(now), acked: n.stream.acked, deliverer: follower}
	ls.streamLegs(chain, n, maxNewLegMessages)
}

// A duty says for whom a follower streams legs.
type duty struct {
	leader  string
	term    uint64
	heardAt time.Time
}

// HandleDeliveries starts and ends the streams that this follower runs for the leader.
func (ls *Streams) HandleDeliveries(now time.Time, leader string, m *protocol.Deliveries) {
	if m.Term == ls.replica.Term() && !ls.leading {
		ls.duty = duty{leader, m.Term, now}
		ls.setDuties(m.Nodes)
	}
}

// EndStaleDuties ends the streams that this replica runs for a leader that has been replaced, or is long silent.
func (ls *Streams) EndStaleDuties(now time.Time) {
	if ls.duty.leader != "" && (ls.duty.term != ls.replica.Term() || now.Sub(ls.duty.heardAt) > dutyLife) {
		ls.duty = duty{}
		ls.setDuties(nil)
	}
}

func (ls *Streams) setDuties(duties []protocol.Delivery) {
	for chain, n := range ls.nodes {
		i := slices.IndexFunc(duties, func(d protocol.Delivery) bool { return d.Node == n.node.Name() })
		switch {
		case i < 0 && n.stream.isDuty:
			n.stream.isDuty, n.stream.streaming = false, ls.leading
		case i >= 0 && !n.stream.isDuty:
			n.stream = legStream{streaming: true, streamed: duties[i].From, isDuty: true}
			ls.streamLegs(chain, n, maxNewLegMessages)
		}
	}
}
