package sequencer

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/overdue"
)

// Under heavy load, a follower streams each chain's node its legs in the leader's place. The node acknowledges them to
// the leader, so a receipt waits for just what it waits for otherwise (G22). If acknowledgements stop, the stream moves
// to another follower, and then to the leader. If they are only late, it tries another follower and not the leader,
// because in overload every stream is late, and the leader has the least room.

const (
	// delivererRest is how long a stream stays where it has been moved because legs were overdue.
	delivererRest = 500 * time.Millisecond
	// dutyLife is how long a follower streams without word from the leader that it should.
	dutyLife = 4 * slowHeartbeatInterval
)

// deliverers chooses who streams to each node. It lasts for one term.
type deliverers struct {
	*environment
	streams *legStreams

	term        uint64
	nodes       map[string]*deliveryWatch
	announcedAt time.Time
}

// A deliveryWatch is what a leader knows of the timeliness of one node's legs.
type deliveryWatch struct {
	legs      overdue.Watch[protocol.Cursor] // times the legs from their decision to their acknowledgement
	progress  overdue.Watch[protocol.Cursor] // times the wait for any acknowledgement
	slack     overdue.Slack
	restUntil time.Time
}

// update moves the streams that are overdue, or that a better replica can take, and tells the followers.
func (d *deliverers) update(followers []string, level sharingLevel, passed time.Duration) {
	var changed []string
	for chain, n := range d.streams.nodes {
		current := n.stream.deliverer
		if len(followers) == 0 && current == "" {
			continue
		}
		if next := d.choose(chain, n, followers, passed); next != current {
			d.streams.leaveTo(next, chain, n)
			changed = append(changed, current, next)
		}
	}
	if level > sharesNothing && d.now.Sub(d.announcedAt) >= heartbeatInterval {
		d.announcedAt = d.now
		changed = d.peers
	}
	for _, peer := range d.peers {
		if slices.Contains(changed, peer) {
			d.announce(peer, level)
		}
	}
}

// choose returns the follower that should stream to a node, or "" for the leader.
func (d *deliverers) choose(chain int, n *nodeLink, followers []string, passed time.Duration) string {
	if d.nodes[n.name] == nil {
		d.nodes[n.name] = &deliveryWatch{}
	}
	watch, current, end := d.nodes[n.name], n.stream.deliverer, d.streams.keeper.book.CommitCursor(chain)
	watch.slack.Fade(passed)
	patience := d.Replica.Timing().Patience + watch.slack.Duration
	received := n.received(d.now)
	isMet := received.Compare(watch.legs.Goal) >= 0
	delay := watch.legs.Observe(passed, isMet, end)
	silence := watch.progress.Observe(passed, isMet || received != watch.progress.Goal, received)
	isUrgent := delay > max(d.network.Tuning.LagLimit/2, patience) // Soon the chain would get no promises.
	isOverdue := silence > patience || isUrgent
	isResting := d.now.Before(watch.restUntil)

	link := &d.streams.chains.links[chain]
	isFit := func(follower string) bool { return follower != current && link.isNear(follower, d.now, patience) }
	spare := ""
	if i := slices.IndexFunc(followers, isFit); i >= 0 {
		spare = followers[i]
	}
	isUnfit := current != "" && !slices.Contains(followers, current)
	mayTrySpare := delay > patience && !isResting && spare != "" && current == link.usualDeliverer(chain, n, followers)
	switch {
	case current == "" && (isOverdue || n.stream.behind):
		watch.restUntil = d.now.Add(delivererRest)
	case isOverdue || isUnfit || mayTrySpare:
		watch.progress.Observe(0, true, received)
		watch.slack.Grow(patience)
		watch.restUntil = d.now.Add(delivererRest)
		if isUrgent || (isOverdue && isResting) {
			return ""
		}
		return spare
	case isResting || !isMet:
	case isFit(link.usualDeliverer(chain, n, followers)):
		return link.usualDeliverer(chain, n, followers)
	case current == "":
		return spare
	}
	return current
}

// usualDeliverer gives the followers the chains in turn, and the two nodes of one chain to different followers.
func (c *chainLink) usualDeliverer(chain int, n *nodeLink, followers []string) string {
	return followers[(chain+slices.Index(c.nodes, n))%len(followers)]
}

// isNear reports whether a follower has lately found the chain to be at most so much further away than this replica does.
func (c *chainLink) isNear(follower string, now time.Time, further time.Duration) bool {
	return slices.ContainsFunc(c.reports, func(r report) bool {
		isRecent := r.from == follower && r.Known && !r.Disconnected && now.Sub(r.at) < slowHeartbeatInterval
		return isRecent && r.DelayMs <= c.ownStatus(now).DelayMs+millis(further)
	})
}

// noteAck ignores an acknowledgement of legs that a former deliverer has sent late.
func (s *legStream) noteAck(m *protocol.LegsAck) {
	if m.Cursor.Compare(s.acked) > 0 {
		s.acked = m.Cursor
	}
}

// received returns how far the node has told this replica that it holds legs.
func (c *nodeLink) received(now time.Time) protocol.Cursor {
	status := c.ownStatus(now)
	return slices.MaxFunc([]protocol.Cursor{c.stream.acked, acknowledged(&status)}, protocol.Cursor.Compare)
}

// announce tells a follower all the nodes that it streams to.
func (d *deliverers) announce(follower string, level sharingLevel) {
	m := &protocol.Deliveries{Term: d.term, Level: uint8(level)}
	for _, n := range d.streams.nodes {
		if n.stream.deliverer == follower {
			m.Nodes = append(m.Nodes, protocol.Delivery{Node: n.name, From: n.received(d.now)})
		}
	}
	d.host.Send(follower, m)
}

// leaveTo makes a leader leave a node's stream to a follower or, for "", send all unacknowledged legs itself.
func (ls *legStreams) leaveTo(follower string, chain int, n *nodeLink) {
	n.stream = legStream{streaming: follower == "", streamed: n.received(ls.now), acked: n.stream.acked, deliverer: follower}
	ls.streamLegs(chain, n, maxNewLegMessages)
}

// A duty says for whom a follower streams legs.
type duty struct {
	leader  string
	term    uint64
	heardAt time.Time
}

// handleDeliveries starts and ends the streams that this follower runs for the leader.
func (ls *legStreams) handleDeliveries(leader string, m *protocol.Deliveries) {
	if m.Term == ls.Replica.Term() && !ls.leading {
		ls.duty = duty{leader, m.Term, ls.now}
		ls.setDuties(m.Nodes)
	}
}

// endStaleDuties ends the streams that this replica runs for a leader that has been replaced, or is long silent.
func (ls *legStreams) endStaleDuties() {
	if ls.duty.leader != "" && (ls.duty.term != ls.Replica.Term() || ls.now.Sub(ls.duty.heardAt) > dutyLife) {
		ls.duty = duty{}
		ls.setDuties(nil)
	}
}

func (ls *legStreams) setDuties(duties []protocol.Delivery) {
	for chain, n := range ls.nodes {
		i := slices.IndexFunc(duties, func(d protocol.Delivery) bool { return d.Node == n.name })
		switch {
		case i < 0 && n.stream.isDuty:
			n.stream.isDuty, n.stream.streaming = false, ls.leading
		case i >= 0 && !n.stream.isDuty:
			n.stream = legStream{streaming: true, streamed: duties[i].From, isDuty: true}
			ls.streamLegs(chain, n, maxNewLegMessages)
		}
	}
}
