package sim

import (
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// millis is virtual time, since the genesis.
type millis int

func (m millis) duration() time.Duration { return time.Duration(m) * time.Millisecond }

const (
	horizon = 4096 // only later schedules this far ahead
	// patience is for each thing that must happen once the faults have healed. The slowest takes about 15 s: an
	// override closes fifteen slots.
	patience millis = 30_000
	// More events than this in one millisecond mean that messages breed.
	maxEvents = 100_000
)

// errGaveUp ends a run whose violation leaves nothing more to learn.
var errGaveUp = errors.New("gave up")

// A world is the nodes, the time and the network between them.
type world struct {
	*config.Network
	script script
	// faultless leaves the standstills out of their scripts, to show that the rushes of requests alone break no rule.
	faultless bool
	// The plot draws the network and the faults, and random all the small things. So a change to the system, which
	// changes what it sends, leaves a seed's story much as it was.
	plot, random *rand.Rand

	now    millis
	wheel  [horizon][]event
	spare  [][]event
	faults int // that have yet to be undone
	weather

	nodes  []*node
	byName map[string]*node

	gateways   []*gatewayNode
	sequencers []*sequencerNode
	chains     []*chainNode
	members    []*memberNode
	oracles    []*oracleNode
	clients    *clients
	judge      *judge

	logger     *slog.Logger
	violations []Violation
	counts     map[string]int
	trace      uint64
}

// An event is a message for a node, or a function for one life of a node, or for the world if there is no node.
type event struct {
	node, from *node
	message    any
	life       int
	run        func()
}

func newWorld(seed uint64, story io.Writer) *world {
	return newWorldOf([]script{failovers, storm, storm, storm, disaster}, seed, story)
}

// newWorldOf draws one of scripts, and a network for it.
func newWorldOf(scripts []script, seed uint64, story io.Writer) *world {
	w := &world{plot: rand.New(rand.NewPCG(seed, 1)), random: rand.New(rand.NewPCG(seed, 2)), byName: map[string]*node{}, counts: map[string]int{}}
	w.script = oneOf(w.plot, scripts)
	w.Network = drawNetwork(w.plot, w.script)
	w.logger = slog.New(slog.DiscardHandler)
	if story != nil {
		w.logger = slog.New(slog.NewTextHandler(story, &slog.HandlerOptions{ReplaceAttr: w.stamp}))
	}
	w.judge, w.clients = newJudge(w), newClients(w)
	for i, c := range w.Nodes {
		n := &node{world: w, Node: c, index: i, links: make([]link, len(w.Nodes))}
		w.nodes, w.byName[c.Name] = append(w.nodes, n), n
		switch c.Role {
		case config.Gateway:
			w.gateways = enrol(w.gateways, n, &gatewayNode{node: n})
		case config.Sequencer:
			w.sequencers = enrol(w.sequencers, n, newSequencerNode(n))
		case config.ChainRole:
			w.chains = enrol(w.chains, n, &chainNode{node: n, chain: len(w.chains)})
		case config.Settlement:
			w.members = enrol(w.members, n, &memberNode{replica: newReplica(n, 0), follower: follower{owner: n}})
		case config.Oracle:
			w.oracles = enrol(w.oracles, n, &oracleNode{node: n, follower: follower{owner: n}})
		}
	}
	return w
}

func enrol[P program](list []P, n *node, p P) []P {
	n.program = p
	return append(list, p)
}

func (w *world) stamp(_ []string, a slog.Attr) slog.Attr {
	if a.Key == slog.TimeKey {
		return slog.Int("ms", int(w.now))
	}
	return a
}

// note counts something that happened, and adds it to the story.
func (w *world) note(what string, details ...any) {
	w.counts[what]++
	w.logger.Info(what, details...)
}

func (w *world) mix(n uint64) { w.trace = (w.trace ^ n) * 0x100000001b3 }

func (w *world) schedule(delay millis, e event) {
	slot := &w.wheel[(w.now+min(max(delay, 1), horizon-1))%horizon]
	if last := len(w.spare) - 1; *slot == nil && last >= 0 {
		*slot, w.spare = w.spare[last], w.spare[:last]
	}
	*slot = append(*slot, e)
}

// later runs f whatever becomes of any node.
func (w *world) later(delay millis, f func()) {
	if delay > horizon {
		w.later(horizon/2, func() { w.later(delay-horizon/2, f) })
		return
	}
	w.schedule(delay, event{run: f})
}

// step runs one millisecond: each node takes its burst of events, ticks if that is due, and flushes.
func (w *world) step() {
	w.now++
	if events := w.wheel[w.now%horizon]; events != nil {
		if len(events) > maxEvents {
			w.giveUp("%d events in one millisecond", len(events))
		}
		for i := range events {
			if e := &events[i]; e.node == nil {
				e.run()
			} else {
				e.node.handle(e)
			}
		}
		w.wheel[w.now%horizon], w.spare = nil, append(w.spare, events[:0])
	}
	w.clients.step()
	for _, n := range w.nodes {
		n.step()
	}
	w.judge.step()
}

func (w *world) runFor(d millis) {
	for range d {
		w.step()
	}
}

// await runs until lacking, which says what is still missing, returns "".
func (w *world) await(lacking func() string) {
	start := w.now
	for what := lacking(); what != ""; what = lacking() {
		if w.now-start > patience {
			w.giveUp("after %v, %s", patience.duration(), what)
		}
		w.runFor(50)
	}
}

func (w *world) giveUp(format string, args ...any) {
	w.violate(Liveness, format, args...)
	panic(errGaveUp)
}

// unhealthy names a node that has not recovered.
func (w *world) unhealthy() string {
	if w.faults > 0 {
		return "a fault has not ended"
	}
	for _, n := range w.nodes {
		if !n.running() || !n.program.ready() {
			return n.Name + " is not ready"
		}
	}
	return ""
}
