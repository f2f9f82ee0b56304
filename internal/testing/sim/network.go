package sim

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// A link carries messages in one direction between two nodes. Without messageFaults it keeps their order, as TCP does.
type link struct {
	cuts    int    // cuts counts the faults that drop all messages on the link.
	lag     millis // lag is added to the delay of every message.
	arrival millis // arrival is when the last message that was sent arrives.
}

// messageFaults holds the probabilities, in percent, that any message is lost, duplicated or reordered.
type messageFaults struct{ loss, duplication, reordering int }

// maxExtraDelay is how late a duplicated or reordered message may be. It is longer than an election or a restart.
const maxExtraDelay = 600

// Send implements protocol.Sender. A message reaches whichever incarnation of its target runs when it arrives.
func (n *node) Send(to string, message any) {
	if answer, ok := message.(*protocol.Answer); ok {
		n.judge.signed(answer)
	}
	e := event{node: n.byName[to], from: n, message: message}
	l := &n.links[e.node.index]
	if l.cuts > 0 {
		return
	}
	if n.loss > 0 && chance(n.random, n.loss) {
		return
	}
	l.arrival = max(l.arrival, n.now+between(n.random, 1, 2)+l.lag)
	delay := l.arrival - n.now
	if n.duplication > 0 && chance(n.random, n.duplication) {
		n.schedule(delay+n.extraDelay(), e)
	}
	if n.reordering > 0 && chance(n.random, n.reordering) {
		delay += n.extraDelay()
	}
	n.schedule(delay, e)
}

// extraDelay draws the delay of a duplicated or reordered message. Most such delays are short.
func (n *node) extraDelay() millis {
	return between(n.random, 0, pick[millis](n.random, 70, 20, maxExtraDelay))
}

// talksTo reports whether the node's role sends messages to the peer's role.
func (n *node) talksTo(peer *node) bool {
	return slices.ContainsFunc(protocol.Routes, func(r protocol.Route) bool { return r.Allows(n.Role, peer.Role) })
}

// fetch simulates a bulk transfer. If the peer can be reached, serve runs there and reports whether it succeeded. Then
// done runs on the fetching node, later if the transfer failed.
func (n *node) fetch(peer *node, serve func() bool, done func(ok bool)) {
	there, back := &n.links[peer.index], &peer.links[n.index]
	n.after(between(n.random, 1, 10)+there.lag, func() {
		reachable := peer.running() && there.cuts == 0 && back.cuts == 0
		ok := reachable && !chance(n.random, n.loss) && serve()
		delay := between(n.random, 1, 60) + back.lag + n.diskLatency
		if !ok {
			delay = between(n.random, 100, 400)
		}
		n.afterDisk(delay, func() { done(ok) })
	})
}
