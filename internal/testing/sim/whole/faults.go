package whole

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/sim/kernel"
)

// A fault is something that can happen to any set of nodes.
type fault struct {
	name string
	harm harm
	// begin injects the fault, and tells the incident how to undo it.
	begin func(w *world, i *incident)
}

// A harm is a class of faults, for which the guarantees say the same.
type harm int

const (
	// lost nodes are plainly gone.
	lost harm = iota
	// impaired nodes work badly, or reach only some of the others.
	impaired
	// stalled nodes wait for their disks.
	stalled
	// misled nodes have wrong clocks.
	misled
	// paused chains get no promises, by the operator's order.
	paused
	// ordered harm is that of an override or a recovery.
	ordered
)

// An incident is a fault that has hit some nodes.
type incident struct {
	fault
	nodes nodes
	// detail says how strong the fault is.
	detail string
	// healed is when the fault was undone, and settled is when all nodes were ready again. Both are never until then.
	began, healed, settled moment
	undo                   []func()
	// receivedLegs has, for an override or a recovery, the bytes that each chain's nodes then had in their logs of legs.
	receivedLegs map[uint64][]byte
}

const never moment = 1000 * time.Hour

func (i *incident) String() string { return fmt.Sprintf("%s%s of %v", i.name, i.detail, i.nodes) }

func (i *incident) atEnd(undo func()) { i.undo = append(i.undo, undo) }

// inject begins a fault while requests are in flight.
func (w *world) inject(f fault, victims nodes) *incident {
	w.users.hurry()
	time.Sleep(between(w.random, 200*time.Microsecond, 80*time.Millisecond))
	i := &incident{fault: f, nodes: victims, began: w.now(), healed: never, settled: never}
	w.incidents = append(w.incidents, i)
	w.judge.counts["fault: "+f.name]++
	if f.harm == ordered {
		i.receivedLegs = w.readReceivedLegs()
	}
	f.begin(w, i)
	w.tell("BEGIN %v", i)
	return i
}

func (w *world) heal(i *incident) {
	w.tell("END %v", i)
	for _, undo := range i.undo {
		undo()
	}
	i.healed = w.now()
}

var (
	kill      = fault{"kill", lost, (*world).kill}
	powerCut  = fault{"power cut", lost, (*world).cutPower}
	stop      = fault{"orderly stop", lost, (*world).stop}
	diskStall = fault{"disk stall", stalled, (*world).stallDisks}
	muteness  = fault{"muteness", impaired, func(w *world, i *incident) { i.cut(linksFrom(i.nodes, w.nodes)) }}
	isolation = fault{"isolation", lost, func(w *world, i *incident) { i.cut(linksBetween(i.nodes, w.nodes)) }}
)

// passingFaults leave every disk with all that was synced. So the network must get over any mix of them by itself.
var passingFaults = []fault{
	kill, powerCut, powerCut, stop, isolation, diskStall,
	{"power cut amid writes", lost, (*world).cutPowerAmidWrites},
	{"pause", lost, (*world).pause},
	{"deafness", impaired, func(w *world, i *incident) { i.cut(linksFrom(w.nodes, i.nodes)) }},
	muteness,
	{"partial cut", impaired, func(w *world, i *incident) { i.cut(w.drawLinks(i)) }},
	{"delay", impaired, (*world).delay},
	{"narrow links", impaired, (*world).narrow},
	{"packet loss", impaired, (*world).losePackets},
	{"connection resets", impaired, (*world).resetConnections},
	{"slow disk", stalled, (*world).slowDisks},
	{"failing disk", impaired, (*world).failDisks},
	{"wrong clock", misled, (*world).skewClocks},
}

func (w *world) kill(i *incident) {
	for _, n := range i.nodes {
		i.atEnd(n.hold())
		n.process.Kill()
	}
}

// stopLimit is how long systemd waits before it kills a node that it has asked to stop.
const stopLimit = 10 * time.Second

func (w *world) stop(i *incident) {
	i.nodes.each(func(n *node) {
		i.atEnd(n.hold())
		n.process.Terminate()
		defer time.AfterFunc(stopLimit, n.process.Kill).Stop()
		_ = n.process.Wait() // Another fault may end the process first.
	})
}

func (w *world) cutPower(i *incident) {
	for _, n := range i.nodes {
		i.atEnd(n.hold())
		n.machine.CutPower(oneOf(w.random, 0, 0.5, 0.9))
		n.powerCuts = append(n.powerCuts, time.Now())
	}
}

// cutPowerAmidWrites cuts the power between two changes of a disk, and sometimes again while the node starts.
func (w *world) cutPowerAmidWrites(i *incident) {
	w.awaitChanges(i.nodes[0], 1+w.random.IntN(40), func() { w.cutPower(i) })
	if w.random.IntN(2) == 0 {
		for _, undo := range i.undo {
			undo()
		}
		i.undo, i.detail = nil, ", twice,"
		w.awaitChanges(i.nodes[0], 1+w.random.IntN(40), func() { w.cutPower(i) })
	}
}

// awaitChanges calls f just before the node's disk is changed for the count-th time, or else after a second.
func (w *world) awaitChanges(n *node, count int, f func()) {
	done := make(chan struct{})
	n.machine.Disk.BeforeChange = func() {
		if count--; count == 0 {
			f()
			close(done)
		}
	}
	select {
	case <-done:
	case <-time.After(time.Second):
		if count > 0 {
			count = 0
			f()
		}
	}
}

func (w *world) pause(i *incident) {
	for _, n := range i.nodes {
		process := n.process
		process.SetPaused(true)
		i.atEnd(func() { process.SetPaused(false) })
	}
}

// drawLinks returns the links between the victims and all other nodes, one role, or one node.
func (w *world) drawLinks(i *incident) []*kernel.Link {
	one := oneOf(w.random, w.nodes...)
	others := oneOf(w.random, w.nodes, w.of(i.nodes[0].Role), w.of(one.Role), nodes{one})
	if len(others) < len(w.nodes) {
		i.detail = fmt.Sprintf(" toward %v", others)
	}
	return linksBetween(i.nodes, others)
}

func (i *incident) cut(links []*kernel.Link) {
	for _, link := range links {
		link.Cuts++
		i.atEnd(func() { link.Cuts-- })
	}
}

func (w *world) delay(i *incident) {
	delay := between(w.random, 5*time.Millisecond, time.Second)
	for _, link := range w.drawLinks(i) {
		link.Delay += delay
		i.atEnd(func() { link.Delay -= delay })
	}
	i.detail += fmt.Sprintf(" (%v)", delay)
}

func (w *world) narrow(i *incident) {
	rate := oneOf[int64](w.random, 32<<10, 256<<10, 2<<20)
	links := w.drawLinks(i)
	for _, link := range links {
		link.BytesPerSecond = rate
	}
	i.atEnd(func() {
		var backlog time.Duration
		for _, link := range links {
			link.BytesPerSecond, backlog = kernel.DefaultBytesPerSecond, max(backlog, link.Backlog())
		}
		time.Sleep(backlog) // Until then, some link is as narrow as before.
	})
	i.detail += fmt.Sprintf(" (%d KiB/s)", rate>>10)
}

func (w *world) losePackets(i *incident) {
	loss := oneOf(w.random, 0.01, 0.05, 0.1)
	for _, link := range w.drawLinks(i) {
		link.Loss = loss
		i.atEnd(func() { link.Loss = 0 })
	}
	i.detail += fmt.Sprintf(" (%v)", loss)
}

func (w *world) resetConnections(i *incident) {
	share := oneOf(w.random, 0.002, 0.02, 0.1)
	for _, link := range w.drawLinks(i) {
		link.Resets = share
		i.atEnd(func() { link.Resets = 0 })
	}
	i.detail += fmt.Sprintf(" (%v)", share)
}

func (w *world) stallDisks(i *incident) {
	for _, n := range i.nodes {
		n.machine.Disk.IsStalled = true
		i.atEnd(func() { n.machine.Disk.IsStalled = false })
	}
}

func (w *world) slowDisks(i *incident) {
	extra := between(w.random, 10*time.Millisecond, 400*time.Millisecond)
	for _, n := range i.nodes {
		n.machine.Disk.SyncTime += extra
		i.atEnd(func() { n.machine.Disk.SyncTime -= extra })
	}
	i.detail = fmt.Sprintf(" (%v)", extra)
}

func (w *world) failDisks(i *incident) {
	for _, n := range i.nodes {
		n.mayFail = true
		n.machine.Disk.Failure = oneOf(w.random, unix.ENOSPC, unix.EIO)
		i.atEnd(func() { n.machine.Disk.Failure = 0 })
	}
}

const maxClockSkew = 5 * time.Second

func (w *world) skewClocks(i *incident) {
	i.setClocks(between(w.random, 50*time.Millisecond, maxClockSkew) * oneOf[time.Duration](w.random, -1, 1))
}

func (i *incident) setClocks(offset time.Duration) {
	for _, n := range i.nodes {
		n.machine.SetClock(offset)
		i.atEnd(func() { n.machine.SetClock(0) })
	}
	i.detail = fmt.Sprintf(" (%v)", offset)
}

// between draws a duration, with each order of magnitude as likely as the next.
func between(random *rand.Rand, least, most time.Duration) time.Duration {
	factor := math.Pow(float64(most)/float64(least), random.Float64())
	return time.Duration(float64(least) * factor).Round(time.Microsecond)
}

// drawNode prefers the leaders, and then the other replicas.
func (w *world) drawNode() *node {
	candidates := oneOf(w.random, w.nodes, w.of(config.Sequencer), w.of(config.Sequencer), w.of(config.Settlement),
		oneOf(w.random, w.of(config.ChainRole)...).twins())
	if w.focus != nil {
		candidates = w.focus
	}
	drawn := oneOf(w.random, candidates...)
	if w.random.IntN(2) == 0 {
		peers := w.of(drawn.Role)
		if leader := slices.IndexFunc(peers, func(n *node) bool { return n.status().Leader }); leader >= 0 {
			return peers[leader]
		}
	}
	return drawn
}

// drawVictims returns one node, a role, a role but for one node, all nodes, or any set.
func (w *world) drawVictims() nodes {
	one := w.drawNode()
	role := w.of(one.Role)
	switch w.random.IntN(10) {
	case 0, 1:
		return role
	case 2:
		return append(nodes{one}, role.without(nodes{one, oneOf(w.random, role...)})...)
	case 3:
		return w.nodes
	case 4:
		return w.drawSubset()
	}
	if len(one.twins()) > 1 && w.random.IntN(5) == 0 {
		return one.twins()
	}
	return nodes{one}
}

func (w *world) drawSubset() nodes {
	one, share := w.drawNode(), oneOf(w.random, 0.2, 0.6)
	return w.nodes.where(func(n *node) bool { return w.random.Float64() < share || n == one })
}
