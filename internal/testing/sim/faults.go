package sim

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

const maxSkew = 3000

// A fault strikes a node, and heals by itself after a time.
type fault struct {
	name   string
	roles  []config.Role // of its target, each as often as it should be drawn
	harms  bool          // a disk
	strike func(w *world, n *node, lasts millis)
}

var (
	anyRole    = []config.Role{config.Sequencer, config.Sequencer, config.Sequencer, config.ChainRole, config.Settlement, config.Gateway, config.Oracle}
	replicated = []config.Role{config.Sequencer, config.Sequencer, config.Settlement}
	rollups    = []config.Role{config.ChainRole}
)

// singleFaults are those that must break no promise when they strike one sequencer.
var singleFaults = []fault{
	{"kill", anyRole, false, func(w *world, n *node, lasts millis) { w.outage(n, true, lasts) }},
	{"power loss", anyRole, false, func(w *world, n *node, lasts millis) { w.outage(n, false, lasts) }},
	{"pause", anyRole, false, (*world).pause},
	{"isolate", anyRole, false, (*world).isolate},
	{"cut from the chains", replicated, false, func(w *world, n *node, lasts millis) { w.part([]*node{n}, w.of(config.ChainRole), lasts) }},
	{"slow disk", anyRole, false, (*world).slowDisk},
	{"lose a disk", anyRole, true, (*world).loseDisk},
	{"hand over", replicated, false, (*world).handOver},
	{"retire", replicated, false, (*world).retire},
}

var allFaults = append([]fault{
	{"deaf", anyRole, false, func(w *world, n *node, lasts millis) { w.cut(w.nodes, []*node{n}, lasts) }},
	{"mute", anyRole, false, func(w *world, n *node, lasts millis) { w.cut([]*node{n}, w.nodes, lasts) }},
	{"partition", anyRole, false, (*world).partition},
	{"lag", anyRole, false, (*world).lag},
	{"chain lag", rollups, false, (*world).lag},
	{"chain halt", rollups, false, func(w *world, n *node, _ millis) { w.outage(n, true, between(w.plot, 2000, horizon)) }},
	{"bad weather", anyRole, false, (*world).badWeather},
	{"skew", anyRole, false, (*world).skewClock},
	{"kill all of a role", replicated, false, func(w *world, n *node, lasts millis) { w.killAll(w.of(n.Role), lasts) }},
	{"kill everything", anyRole, false, func(w *world, _ *node, lasts millis) { w.killAll(w.nodes, lasts) }},
	{"tempt a stale replica", replicated, true, (*world).temptStale},
	{"leave one copy", replicated, true, (*world).leaveOneCopy},
}, singleFaults...)

func (w *world) of(role config.Role) []*node {
	return slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n.Role != role })
}

// replicas returns those of a role's log, or none.
func (w *world) replicas(role config.Role) (list []*replica) {
	for _, n := range w.of(role) {
		switch p := n.program.(type) {
		case *sequencerNode:
			list = append(list, p.replica)
		case *memberNode:
			list = append(list, p.replica)
		}
	}
	return list
}

// leader returns the replica that leads in the highest term that any has reached, or nil.
func (w *world) leader(role config.Role) *replica {
	all := w.replicas(role)
	for _, r := range all {
		if r.running() && r.log.Leading() && !slices.ContainsFunc(all, func(other *replica) bool { return other.log.Term() > r.log.Term() }) {
			return r
		}
	}
	return nil
}

func (w *world) inject(f fault, role config.Role) {
	n, lasts := oneOf(w.plot, w.of(role)), between(w.plot, 1, pick[millis](w.plot, 40, 300, 2000))
	if leader := w.leader(role); chance(w.plot, 50) && leader != nil {
		n = leader.node
	}
	w.note("fault: "+f.name, "node", n.Name, "lasts", lasts)
	f.strike(w, n, lasts)
}

// undo ends a fault after a time.
func (w *world) undo(lasts millis, heal func()) {
	w.faults++
	w.later(lasts, func() {
		w.faults--
		heal()
	})
}

func raise[N ~int](w *world, level *N, by N, lasts millis) {
	*level += by
	w.undo(lasts, func() { *level -= by })
}

func (w *world) outage(n *node, hangUp bool, lasts millis) {
	n.kill(hangUp)
	w.undo(lasts, n.revive)
}

func (w *world) killAll(nodes []*node, lasts millis) {
	for _, n := range nodes {
		w.outage(n, false, between(w.plot, 1, lasts))
	}
}

func (w *world) pause(n *node, lasts millis) { raise(w, &n.paused, 1, lasts) }

// slowDisk ends with the last write that it delayed.
func (w *world) slowDisk(n *node, lasts millis) {
	by := between(w.plot, 20, 1500)
	raise(w, &n.slowness, by, lasts)
	w.undo(lasts+by, func() {})
}

// cut loses what some nodes send to others.
func (w *world) cut(from, to []*node, lasts millis) {
	for _, a := range from {
		for _, b := range to {
			raise(w, &a.links[b.index].cuts, 1, lasts)
		}
	}
}

func (w *world) part(some, others []*node, lasts millis) {
	w.cut(some, others, lasts)
	w.cut(others, some, lasts)
}

func (w *world) isolate(n *node, lasts millis) { w.part([]*node{n}, w.nodes, lasts) }

// partition draws two sides. The nodes on neither reach both.
func (w *world) partition(_ *node, lasts millis) {
	var sides [3][]*node
	for _, n := range w.nodes {
		side := w.plot.IntN(pick(w.plot, 50, 2, 3))
		sides[side] = append(sides[side], n)
	}
	pick(w.plot, 50, w.cut, w.part)(sides[0], sides[1], lasts)
}

func (w *world) lag(n *node, lasts millis) {
	by, ways := between(w.plot, 10, pick[millis](w.plot, 50, 300, 1500)), 1+w.plot.IntN(3)
	for _, peer := range w.nodes {
		if ways&1 != 0 {
			raise(w, &peer.links[n.index].lag, by, lasts)
		}
		if ways&2 != 0 {
			raise(w, &n.links[peer.index].lag, by, lasts)
		}
	}
}

func (w *world) badWeather(_ *node, lasts millis) {
	for _, level := range []*int{&w.loss, &w.duplication, &w.reordering} {
		raise(w, level, oneOf(w.plot, []int{0, 2, 10, 25}), 2*lasts)
	}
}

// skewClock is never undone. A process measures elapsed time on a monotonic clock, so the step comes with a restart.
func (w *world) skewClock(n *node, lasts millis) {
	w.outage(n, true, lasts)
	n.skew = between(w.plot, -maxSkew, maxSkew)
}

func (w *world) handOver(n *node, _ millis) {
	if leader := w.leader(n.Role); leader != nil {
		leader.after(1, func() { _ = leader.log.HandOver("") }) // It may refuse.
	}
}

// retire is SIGTERM.
func (w *world) retire(n *node, lasts millis) { w.retireWithin(3000, n, lasts) }

// retireWithin ends the process once its replica says that it may go, or else after limit.
func (w *world) retireWithin(limit millis, n *node, lasts millis) {
	r, since := w.replicas(n.Role)[slices.Index(w.of(n.Role), n)], w.now
	mayGo := func() bool {
		if s, ok := n.program.(*sequencerNode); ok {
			return s.core.Retire()
		}
		return r.log.Retire()
	}
	var poll func()
	poll = func() {
		if n.running() && !mayGo() && w.now-since < limit {
			w.undo(tickEvery, poll)
		} else {
			w.outage(n, true, lasts)
		}
	}
	poll()
}

// harm leaves the disk of a dead node empty, old or damaged.
func (w *world) harm(n *node) {
	n.harmed = true
	switch w.random.IntN(3) {
	case 0:
		w.note("disk emptied", "node", n.Name)
		n.copies[0]()
	case 1:
		w.note("disk rolled back", "node", n.Name)
		oneOf(w.random, n.copies[max(0, len(n.copies)-4):])()
	default:
		w.note("disk damaged", "node", n.Name)
		n.program.damage()
	}
}

// harmedPeers counts the other replicas of n's log that have not made up for a lost disk.
func (w *world) harmedPeers(n *node) (count int) {
	for _, r := range w.replicas(n.Role) {
		if r.harmed && r.node != n {
			count++
		}
	}
	return count
}

// loseDisk spares the disk if that would make a majority.
func (w *world) loseDisk(n *node, lasts millis) {
	w.outage(n, chance(w.plot, 50), lasts)
	if replicas := len(w.replicas(n.Role)); replicas == 0 || w.harmedPeers(n) < replicas/2 {
		w.harm(n)
	}
}

// temptStale lets a minority fall behind, and then offers it the votes of replicas that have lost their disks.
func (w *world) temptStale(n *node, lasts millis) {
	leader := w.leader(n.Role)
	if leader == nil {
		return
	}
	others := slices.DeleteFunc(w.of(n.Role), func(n *node) bool { return n == leader.node })
	behind := between(w.plot, 100, 600)
	for _, stale := range others[:len(others)/2] {
		w.isolate(stale, behind)
	}
	w.undo(behind, func() {
		w.pause(leader.node, lasts)
		for _, forgetful := range others[len(others)/2:] {
			w.loseDisk(forgetful, 20)
		}
	})
}

// leaveOneCopy pauses a leader whose disk has its whole log, and harms every other disk.
func (w *world) leaveOneCopy(n *node, lasts millis) {
	leader := w.leader(n.Role)
	if leader == nil || len(leader.queue) > 0 || leader.harmed {
		return
	}
	w.pause(leader.node, lasts)
	for _, other := range w.of(n.Role) {
		if other != leader.node {
			w.outage(other, true, between(w.plot, 1, lasts))
			w.harm(other)
		}
	}
}
