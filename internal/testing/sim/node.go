package sim

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	shell "github.com/keelhaul/keelhaul/internal/platform/node"
)

const (
	tickEvery = millis(shell.TickEvery / time.Millisecond)
	copyEvery = 700
)

// A program is one role's host: its disk, which lasts, and its real core, which each start makes anew.
type program interface {
	// boot reads the disk, and returns the actor of a new life.
	boot() shell.Actor
	// ready is the node's /readyz.
	ready() bool
	// crash decides how much of what was not synced is on the disk.
	crash()
	// copyDisk returns a function that puts the disk back as it is now.
	copyDisk() (restore func())
	// damage loses some part of the disk, as a failed checksum does.
	damage()
}

// A node is a machine and the process on it. Faults may overlap, so they are counted.
type node struct {
	*world
	config.Node
	index   int
	program program
	links   []link // to each node

	actor        shell.Actor // nil while the process is dead
	life         int
	down, paused int
	held         []event // during a pause
	dirty        bool    // a Flush is due
	tickedAt     millis

	skew     millis
	slowness millis   // added to all work on the disk
	stalls   int      // while there are any, no work on the disk ends
	copies   []func() // of the disk; the first is empty
	harmed   bool     // the disk has lost something, and the node has not been ready since
}

func (n *node) clock() time.Time { return genesisTime.Add((n.now + n.skew).duration()) }

func (n *node) running() bool { return n.actor != nil && n.paused == 0 }

// after runs f on the node's loop, unless the process dies first.
func (n *node) after(delay millis, f func()) { n.schedule(delay, event{node: n, life: n.life, run: f}) }

// afterDisk is after, for work that cannot end while the disk stands still.
func (n *node) afterDisk(delay millis, f func()) {
	n.after(delay, func() {
		if n.stalls > 0 {
			n.afterDisk(1, f)
		} else {
			f()
		}
	})
}

func (n *node) diskDelay() millis { return between(n.random, 1, 4) + n.slowness }

func (n *node) keepCopy() { n.copies = append(n.copies, n.program.copyDisk()) }

func (n *node) start() {
	n.life++
	n.actor = n.program.boot()
}

// kill ends the process. Its peers notice only if the machine lives on to close its connections.
func (n *node) kill(hangUp bool) {
	if n.down++; n.actor == nil {
		return
	}
	n.actor, n.held = nil, nil
	n.program.crash()
	for _, peer := range n.nodes {
		if hangUp && peer != n && n.talksTo(peer) {
			n.Send(peer.Name, &protocol.Disconnected{})
		}
	}
}

func (n *node) revive() {
	if n.down--; n.down == 0 {
		n.start()
	}
}

func (n *node) handle(e *event) {
	switch {
	case n.actor == nil || e.run != nil && e.life != n.life:
	case n.paused > 0 || len(n.held) > 0:
		n.held = append(n.held, *e)
	case e.run != nil:
		n.dirty = true
		e.run()
	default:
		n.dirty = true
		n.mix(uint64(n.now)<<16 | uint64(e.from.index)<<8 | uint64(n.index))
		n.actor.Receive(n.clock(), e.from.Name, e.message)
	}
}

func (n *node) step() {
	turn := n.now + millis(n.index)
	if turn%copyEvery == 0 {
		n.keepCopy()
	}
	if !n.running() {
		return
	}
	if since := n.now - n.tickedAt; n.dirty && since >= tickEvery || since.duration() >= shell.IdleTickInterval(n.Role) {
		n.actor.Tick(n.clock())
		n.tickedAt, n.dirty, n.harmed = n.now, true, n.harmed && !n.program.ready()
	}
	if held := n.held; len(held) > 0 {
		n.held = nil
		for i := range held {
			n.handle(&held[i])
		}
	}
	if n.dirty && n.actor != nil {
		n.dirty = false
		n.actor.Flush(n.clock())
	}
}
