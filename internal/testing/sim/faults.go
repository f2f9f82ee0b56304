package sim

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// maxSkew is how far a clock may be ahead or behind, in milliseconds.
const maxSkew = 3000

// A fault is a kind of failure that is applied to a node, and heals by itself after a time.
type fault struct {
	name  string
	roles []config.Role // roles has the possible roles of the target. A role that is listed twice is twice as likely.
	harms bool          // harms means that the fault may make a disk lose data.
	apply func(w *world, n *node, lasts millis)
}

// These lists are the values of fault.roles.
var (
	anyRole = []config.Role{
		config.Sequencer, config.Sequencer, config.Sequencer,
		config.ChainRole, config.Settlement, config.Gateway, config.Oracle,
	}
	replicated = []config.Role{config.Sequencer, config.Sequencer, config.Settlement}
	chainsOnly = []config.Role{config.ChainRole}
)

// singleFaults are the faults that must break no promise when they hit one sequencer (G18). playFailovers relies on the
// first two being the ways to die.
var singleFaults = []fault{
	{"kill", anyRole, false, func(w *world, n *node, lasts millis) { w.outage(n, true, lasts) }},
	{"power loss", anyRole, false, func(w *world, n *node, lasts millis) { w.outage(n, false, lasts) }},
	{"pause", anyRole, false, (*world).pause},
	{"isolate", anyRole, false, (*world).isolate},
	{"disconnect from the chains", replicated, false, func(w *world, n *node, lasts millis) {
		w.disconnect([]*node{n}, w.nodesOf(config.ChainRole), lasts)
	}},
	{"slow disk", anyRole, false, (*world).slowDisk},
	{"lose a disk", anyRole, true, (*world).loseDisk},
	{"hand over", replicated, false, (*world).handOver},
	{"retire", replicated, false, (*world).retire},
}

// allFaults are the faults of a storm. A change to their order changes what every seed plays.
var allFaults = append([]fault{
	{"drop incoming messages", anyRole, false, func(w *world, n *node, lasts millis) {
		w.dropMessages(w.nodes, []*node{n}, lasts)
	}},
	{"drop outgoing messages", anyRole, false, func(w *world, n *node, lasts millis) {
		w.dropMessages([]*node{n}, w.nodes, lasts)
	}},
	{"partition", anyRole, false, (*world).partition},
	{"lag", anyRole, false, (*world).lag},
	{"chain lag", chainsOnly, false, (*world).lag},
	{"chain halt", chainsOnly, false, func(w *world, n *node, _ millis) {
		w.outage(n, true, between(w.planRand, 2000, wheelSize))
	}},
	{"unreliable network", anyRole, false, (*world).unreliableNetwork},
	{"skew", anyRole, false, (*world).skewClock},
	{"kill all of a role", replicated, false, func(w *world, n *node, lasts millis) {
		w.killAll(w.nodesOf(n.Role), lasts)
	}},
	{"kill everything", anyRole, false, func(w *world, _ *node, lasts millis) { w.killAll(w.nodes, lasts) }},
	{"offer votes to a stale replica", replicated, true, (*world).offerVotesToStale},
	{"leave one copy", replicated, true, (*world).leaveOneCopy},
}, singleFaults...)

// nodesOf returns a new slice of the nodes that have a role.
func (w *world) nodesOf(role config.Role) []*node {
	return slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n.Role != role })
}

// replicas returns the replicas of a role's Raft log, or nil if the role has no such log.
func (w *world) replicas(role config.Role) (list []*replica) {
	for _, n := range w.nodesOf(role) {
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
		if !r.running() || !r.log.Leading() {
			continue
		}
		deposed := slices.ContainsFunc(all, func(other *replica) bool { return other.log.Term() > r.log.Term() })
		if !deposed {
			return r
		}
	}
	return nil
}

// inject applies a fault, for a random time, to a random node of a role. Half of the time it prefers the leader.
func (w *world) inject(f fault, role config.Role) {
	n := oneOf(w.planRand, w.nodesOf(role))
	lasts := between(w.planRand, 1, pick[millis](w.planRand, 40, 300, 2000))
	if leader := w.leader(role); chance(w.planRand, 50) && leader != nil {
		n = leader.node
	}
	w.note("fault: "+f.name, "node", n.Name, "lasts", lasts)
	f.apply(w, n, lasts)
}

// healAfter calls heal after a time, and counts a fault as active until then.
func (w *world) healAfter(lasts millis, heal func()) {
	w.activeFaults++
	w.scheduleFunc(lasts, func() {
		w.activeFaults--
		heal()
	})
}

// raiseFor adds to a level for a time.
func raiseFor[N ~int](w *world, level *N, by N, lasts millis) {
	*level += by
	w.healAfter(lasts, func() { *level -= by })
}

// outage kills a node's process, and starts it again after a time.
func (w *world) outage(n *node, closeConnections bool, lasts millis) {
	n.kill(closeConnections)
	w.healAfter(lasts, n.revive)
}

// killAll cuts the power of several nodes. Each node returns at its own random time, after lasts at the latest.
func (w *world) killAll(nodes []*node, lasts millis) {
	for _, n := range nodes {
		w.outage(n, false, between(w.planRand, 1, lasts))
	}
}

func (w *world) pause(n *node, lasts millis) { raiseFor(w, &n.paused, 1, lasts) }

// slowDisk adds latency to a disk for a time. The fault stays active until the last write that it delayed has ended.
func (w *world) slowDisk(n *node, lasts millis) {
	by := between(w.planRand, 20, 1500)
	raiseFor(w, &n.diskLatency, by, lasts)
	w.healAfter(lasts+by, func() {})
}

// dropMessages drops, for a time, all that some nodes send to others.
func (w *world) dropMessages(from, to []*node, lasts millis) {
	for _, a := range from {
		for _, b := range to {
			raiseFor(w, &a.links[b.index].cuts, 1, lasts)
		}
	}
}

// disconnect drops, for a time, the messages in both directions between two groups of nodes.
func (w *world) disconnect(some, others []*node, lasts millis) {
	w.dropMessages(some, others, lasts)
	w.dropMessages(others, some, lasts)
}

// isolate disconnects a node from all other nodes for a time.
func (w *world) isolate(n *node, lasts millis) { w.disconnect([]*node{n}, w.nodes, lasts) }

// partition draws two sides, and drops the messages between them in one direction or in both. A node that is on neither
// side reaches both sides.
func (w *world) partition(_ *node, lasts millis) {
	var sides [3][]*node
	for _, n := range w.nodes {
		side := w.planRand.IntN(pick(w.planRand, 50, 2, 3))
		sides[side] = append(sides[side], n)
	}
	pick(w.planRand, 50, w.dropMessages, w.disconnect)(sides[0], sides[1], lasts)
}

// lag delays a node's incoming messages, its outgoing messages, or both.
func (w *world) lag(n *node, lasts millis) {
	const incoming, outgoing = 1, 2
	by := between(w.planRand, 10, pick[millis](w.planRand, 50, 300, 1500))
	directions := 1 + w.planRand.IntN(incoming|outgoing)
	for _, peer := range w.nodes {
		if directions&incoming != 0 {
			raiseFor(w, &peer.links[n.index].lag, by, lasts)
		}
		if directions&outgoing != 0 {
			raiseFor(w, &n.links[peer.index].lag, by, lasts)
		}
	}
}

// unreliableNetwork makes all links lose, duplicate and reorder messages for a time.
func (w *world) unreliableNetwork(_ *node, lasts millis) {
	for _, level := range []*int{&w.loss, &w.duplication, &w.reordering} {
		raiseFor(w, level, oneOf(w.planRand, []int{0, 2, 10, 25}), 2*lasts)
	}
}

// skewClock sets a node's clock wrong for the rest of the run. A process measures elapsed time on a monotonic clock, so
// the jump comes with a restart.
func (w *world) skewClock(n *node, lasts millis) {
	w.outage(n, true, lasts)
	n.skew = between(w.planRand, -maxSkew, maxSkew)
}

// handOver asks the leader of a node's log to hand over. The leader may refuse.
func (w *world) handOver(n *node, _ millis) {
	if leader := w.leader(n.Role); leader != nil {
		leader.after(1, func() { _ = leader.log.HandOver("", 0) })
	}
}

// retire simulates SIGTERM, after which a real node waits for at most 3 s.
func (w *world) retire(n *node, lasts millis) { w.retireWithin(3000, n, lasts) }

// retireWithin ends a process once its replica is ready to stop, or after limit at the latest.
func (w *world) retireWithin(limit millis, n *node, lasts millis) {
	r := w.replicaOn(n)
	since := w.now
	mayGo := func() bool {
		if s, ok := n.program.(*sequencerNode); ok {
			return s.core.PrepareToStop()
		}
		return r.log.PrepareToStop()
	}
	var poll func()
	poll = func() {
		if n.running() && !mayGo() && w.now-since < limit {
			w.healAfter(tickEvery, poll)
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
		n.diskCopies[0]()
	case 1:
		w.note("disk rolled back", "node", n.Name)
		oneOf(w.random, n.diskCopies[max(0, len(n.diskCopies)-4):])()
	default:
		w.note("disk damaged", "node", n.Name)
		n.program.damage()
	}
}

// harmedPeers counts the other replicas of a node's log that have not recovered from the loss of data.
func (w *world) harmedPeers(n *node) (count int) {
	for _, r := range w.replicas(n.Role) {
		if r.harmed && r.node != n {
			count++
		}
	}
	return count
}

// loseDisk kills a node and harms its disk. It leaves the disk intact if a majority of disks would then be harmed.
func (w *world) loseDisk(n *node, lasts millis) {
	w.outage(n, chance(w.planRand, 50), lasts)
	if replicas := len(w.replicas(n.Role)); replicas == 0 || w.harmedPeers(n) < replicas/2 {
		w.harm(n)
	}
}

// offerVotesToStale lets a minority of replicas fall behind. It then pauses the leader and harms the other replicas'
// disks, so that the stale minority would win an election if those replicas voted (G23).
func (w *world) offerVotesToStale(n *node, lasts millis) {
	leader := w.leader(n.Role)
	if leader == nil {
		return
	}
	others := slices.DeleteFunc(w.nodesOf(n.Role), func(n *node) bool { return n == leader.node })
	behind := between(w.planRand, 100, 600)
	for _, stale := range others[:len(others)/2] {
		w.isolate(stale, behind)
	}
	w.healAfter(behind, func() {
		w.pause(leader.node, lasts)
		for _, wiped := range others[len(others)/2:] {
			w.loseDisk(wiped, 20)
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
	for _, other := range w.nodesOf(n.Role) {
		if other != leader.node {
			w.outage(other, true, between(w.planRand, 1, lasts))
			w.harm(other)
		}
	}
}
