package sim

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// A link is the way from one node to another. In fair weather it keeps order, as TCP does.
type link struct {
	cuts    int
	lag     millis
	arrival millis // of the last message
}

// weather is the chance, in percent, of what may befall any message.
type weather struct{ loss, duplication, reordering int }

// maxDetour is how late a repeated or reordered message may be: long enough to outlast an election or a restart.
const maxDetour = 600

// Send is protocol.Sender. A message reaches whichever life of the node runs when it arrives.
func (n *node) Send(to string, message any) {
	if answer, ok := message.(*protocol.Answer); ok {
		n.judge.signed(answer)
	}
	e := event{node: n.byName[to], from: n, message: message}
	l := &n.links[e.node.index]
	if l.cuts > 0 || n.loss > 0 && chance(n.random, n.loss) {
		return
	}
	l.arrival = max(l.arrival, n.now+between(n.random, 1, 2)+l.lag)
	delay := l.arrival - n.now
	if n.duplication > 0 && chance(n.random, n.duplication) {
		n.schedule(delay+n.detour(), e)
	}
	if n.reordering > 0 && chance(n.random, n.reordering) {
		delay += n.detour()
	}
	n.schedule(delay, e)
}

func (n *node) detour() millis {
	return between(n.random, 0, pick[millis](n.random, 70, 20, maxDetour))
}

func (n *node) talksTo(peer *node) bool {
	return slices.ContainsFunc(protocol.Routes, func(r protocol.Route) bool { return r.Allows(n.Role, peer.Role) })
}

// fetch is a bulk transfer. If the peer can be reached, serve runs there and says whether it succeeded.
func (n *node) fetch(peer *node, serve func() bool, done func(ok bool)) {
	there, back := &n.links[peer.index], &peer.links[n.index]
	n.after(between(n.random, 1, 10)+there.lag, func() {
		ok := peer.running() && there.cuts == 0 && back.cuts == 0 && !chance(n.random, n.loss) && serve()
		delay := between(n.random, 1, 60) + back.lag + n.slowness
		if !ok {
			delay = between(n.random, 100, 400)
		}
		n.afterDisk(delay, func() { done(ok) })
	})
}
