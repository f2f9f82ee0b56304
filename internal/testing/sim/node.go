package sim

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	shell "github.com/keelhaul/keelhaul/internal/platform/node"
)

const (
	// tickEvery is the interval between the ticks of a busy node, as in the real event loop.
	tickEvery = millis(shell.TickEvery / time.Millisecond)
	// diskCopyInterval is the time between the copies of a disk to which a fault can roll it back.
	diskCopyInterval = 700
)

// A program hosts one role. It holds the disk, which survives a restart, and the real core, which does not.
type program interface {
	// startCore reads the disk, and returns the core of a new incarnation.
	startCore() shell.Actor
	// ready reports what the node's /readyz would.
	ready() bool
	// crash decides at random which of the unsynced writes reached the disk.
	crash()
	// copyDisk returns a function that puts the disk back as it is now.
	copyDisk() (restore func())
	// damage loses some part of the disk, as a failed checksum does.
	damage()
}

// A node is a machine and the process on it. Faults may overlap, so a node counts them and does not flag them.
type node struct {
	*world
	config.Node
	index   int // index is the node's place in world.nodes.
	program program
	links   []link // links has the link to each node, by that node's index.

	actor    shell.Actor // actor is the running core, or nil while the process is dead.
	starts   int         // starts counts the starts of the process.
	down     int         // down counts the faults that keep the process dead.
	paused   int         // paused counts the faults that keep the process paused.
	deferred []event     // deferred holds the events that arrived during a pause.
	dirty    bool        // dirty means that a Flush is due.
	tickedAt millis

	skew        millis   // skew is how far the node's clock is ahead.
	diskLatency millis   // diskLatency is added to all work on the disk.
	stalls      int      // stalls counts the faults that keep all work on the disk from finishing.
	diskCopies  []func() // diskCopies each restore an earlier state of the disk. The first state is the empty disk.
	harmed      bool     // harmed means that the disk has lost data, and that the node has not been ready since.
}

// clock returns the time by the node's own clock.
func (n *node) clock() time.Time { return genesisTime.Add((n.now + n.skew).duration()) }

// running reports whether the node is up and not paused.
func (n *node) running() bool { return n.actor != nil && n.paused == 0 }

// after runs f on the node's event loop after a delay, unless the process dies first.
func (n *node) after(delay millis, f func()) {
	n.schedule(delay, event{node: n, start: n.starts, run: f})
}

// afterDisk is like after, but f also waits until the disk is no longer stalled.
func (n *node) afterDisk(delay millis, f func()) {
	n.after(delay, func() {
		if n.stalls > 0 {
			n.afterDisk(1, f)
		} else {
			f()
		}
	})
}

// diskDelay draws the duration of one read or fsync.
func (n *node) diskDelay() millis { return between(n.random, 1, 4) + n.diskLatency }

// saveDiskCopy keeps a copy of the node's disk, which a fault can restore later.
func (n *node) saveDiskCopy() { n.diskCopies = append(n.diskCopies, n.program.copyDisk()) }

func (n *node) start() {
	n.starts++
	n.actor = n.program.startCore()
}

// kill ends the process. Its peers notice only if closeConnections is set, as when the machine stays up.
func (n *node) kill(closeConnections bool) {
	n.down++
	if n.actor == nil {
		return
	}
	n.actor = nil
	n.deferred = nil
	n.program.crash()
	for _, peer := range n.nodes {
		if closeConnections && peer != n && n.talksTo(peer) {
			n.Send(peer.Name, &protocol.Disconnected{})
		}
	}
}

// revive undoes one kill, and starts the process if no other fault keeps it dead.
func (n *node) revive() {
	n.down--
	if n.down == 0 {
		n.start()
	}
}

// handle delivers an event to the node, defers the event during a pause, or drops it if its target has died.
func (n *node) handle(e *event) {
	forEarlierStart := e.run != nil && e.start != n.starts
	switch {
	case n.actor == nil || forEarlierStart:
	case n.paused > 0 || len(n.deferred) > 0:
		n.deferred = append(n.deferred, *e)
	case e.run != nil:
		n.dirty = true
		e.run()
	default:
		n.dirty = true
		n.addToTrace(uint64(n.now)<<16 | uint64(e.from.index)<<8 | uint64(n.index))
		n.actor.Receive(n.clock(), e.from.Name, e.message)
	}
}

// step does what the real event loop does after a group of events: it ticks if a tick is due, and flushes.
func (n *node) step() {
	// The node's index is added so that the nodes copy their disks at different times.
	phase := n.now + millis(n.index)
	if phase%diskCopyInterval == 0 {
		n.saveDiskCopy()
	}
	if !n.running() {
		return
	}
	sinceTick := n.now - n.tickedAt
	busyTickDue := n.dirty && sinceTick >= tickEvery
	idleTickDue := sinceTick.duration() >= shell.IdleTickInterval(n.Role)
	if busyTickDue || idleTickDue {
		n.actor.Tick(n.clock())
		n.tickedAt = n.now
		n.dirty = true
		n.harmed = n.harmed && !n.program.ready()
	}
	if held := n.deferred; len(held) > 0 {
		n.deferred = nil
		for i := range held {
			n.handle(&held[i])
		}
	}
	if n.dirty && n.actor != nil {
		n.dirty = false
		n.actor.Flush(n.clock())
	}
}
