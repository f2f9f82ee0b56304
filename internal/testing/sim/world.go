package sim

import (
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// millis is virtual time in milliseconds: either a duration, or the time since the genesis.
type millis int

func (m millis) duration() time.Duration { return time.Duration(m) * time.Millisecond }

const (
	// wheelSize is the number of milliseconds in the timing wheel. Only scheduleFunc can schedule further ahead.
	wheelSize = 4096
	// recoveryTimeout limits each thing that must happen once the faults have healed. The slowest is the reopening of
	// the chains after an override (G33).
	recoveryTimeout millis = 30_000
	// maxEvents limits the events of one millisecond. More events mean that messages multiply without bound.
	maxEvents = 100_000
)

// errGaveUp is the panic that ends a run after a violation that leaves nothing more to learn.
var errGaveUp = errors.New("gave up")

// A world is one simulated network: its nodes, its clients, its judge and its virtual time.
type world struct {
	*config.Network
	scenario scenario
	// skipInterruptions leaves the interruptions out of their scenarios, to show that bursts of requests alone break no
	// rule.
	skipInterruptions bool
	// hasAnchors gives the replicas anchors. Without them they are as after the loss of all, and never intact.
	hasAnchors bool
	// hasLostUnwitnessed says that most sequencers have lost their disks, at a moment when only they may have known a promise.
	hasLostUnwitnessed bool
	// planRand draws the network and the faults, and random draws everything else. A change to the system changes what
	// the nodes send, but with two sources it leaves a seed's faults much as they were.
	planRand, random *rand.Rand

	now millis
	// wheel holds the future events, at the index of their time modulo wheelSize.
	wheel [wheelSize][]event
	// freeSlices holds emptied slices of the wheel, for reuse.
	freeSlices [][]event
	// activeFaults counts the faults that have not healed yet.
	activeFaults int
	messageFaults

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

// An event is a message for a node, a function for one incarnation of a node, or a function for the world.
type event struct {
	node    *node // node is the target, or nil if the event is for the world.
	from    *node // from is the sender of message.
	message any
	start   int    // start is the value that node.starts must have for run to be called.
	run     func() // run is nil if the event is a message.
}

// newWorld returns the world that Run plays for a seed.
func newWorld(seed uint64, logOutput io.Writer) *world {
	return newWorldOf([]scenario{failovers, storm, storm, storm, disaster}, seed, logOutput)
}

// newWorldOf returns a world with one of the scenarios, and a random network for that scenario.
func newWorldOf(scenarios []scenario, seed uint64, logOutput io.Writer) *world {
	w := newEmptyWorld(seed)
	w.scenario, w.hasAnchors = oneOf(w.planRand, scenarios), seed%4 != 0
	w.populate(drawNetwork(w.planRand, w.scenario), logOutput)
	return w
}

// newEmptyWorld returns a world that has no scenario and no nodes yet.
func newEmptyWorld(seed uint64) *world {
	return &world{
		planRand: rand.New(rand.NewPCG(seed, 1)),
		random:   rand.New(rand.NewPCG(seed, 2)),
		byName:   map[string]*node{},
		counts:   map[string]int{},
	}
}

// populate creates the judge, the clients and the nodes of a network. It does not start the nodes.
func (w *world) populate(network *config.Network, logOutput io.Writer) {
	w.Network = network
	w.logger = slog.New(slog.DiscardHandler)
	if logOutput != nil {
		w.logger = slog.New(slog.NewTextHandler(logOutput, &slog.HandlerOptions{ReplaceAttr: w.virtualTimestamp}))
	}
	w.judge = newJudge(w)
	w.clients = newClients(w)
	for i, c := range w.Nodes {
		n := &node{world: w, Node: c, index: i, links: make([]link, len(w.Nodes))}
		w.nodes = append(w.nodes, n)
		w.byName[c.Name] = n
		switch c.Role {
		case config.Gateway:
			w.gateways = register(w.gateways, n, &gatewayNode{node: n})
		case config.Sequencer:
			w.sequencers = register(w.sequencers, n, newSequencerNode(n))
		case config.ChainRole:
			w.chains = register(w.chains, n, &chainNode{node: n, chain: len(w.chains)})
		case config.Settlement:
			w.members = register(w.members, n, &memberNode{replica: newReplica(n, 0), follower: follower{owner: n}})
		case config.Oracle:
			w.oracles = register(w.oracles, n, &oracleNode{node: n, follower: follower{owner: n}})
		}
	}
}

// register makes p the program of n, and appends p to list.
func register[P program](list []P, n *node, p P) []P {
	n.program = p
	return append(list, p)
}

// virtualTimestamp replaces the wall-clock time of a log line with the virtual time.
func (w *world) virtualTimestamp(_ []string, a slog.Attr) slog.Attr {
	if a.Key == slog.TimeKey {
		return slog.Int("ms", int(w.now))
	}
	return a
}

// note counts an event in Result.Counts, and logs it.
func (w *world) note(what string, details ...any) {
	w.counts[what]++
	w.logger.Info(what, details...)
}

// addToTrace mixes n into Result.Trace, with the prime of the 64-bit FNV hash.
func (w *world) addToTrace(n uint64) { w.trace = (w.trace ^ n) * 0x100000001b3 }

// schedule adds an event to the wheel. The delay is clamped to at least 1 ms and less than wheelSize.
func (w *world) schedule(delay millis, e event) {
	slot := &w.wheel[(w.now+min(max(delay, 1), wheelSize-1))%wheelSize]
	if last := len(w.freeSlices) - 1; *slot == nil && last >= 0 {
		*slot = w.freeSlices[last]
		w.freeSlices = w.freeSlices[:last]
	}
	*slot = append(*slot, e)
}

// scheduleFunc runs f after a delay, whatever happens to any node.
func (w *world) scheduleFunc(delay millis, f func()) {
	if delay > wheelSize {
		w.scheduleFunc(wheelSize/2, func() { w.scheduleFunc(delay-wheelSize/2, f) })
		return
	}
	w.schedule(delay, event{run: f})
}

// step runs one millisecond: each node handles its events, ticks if a tick is due, and flushes.
func (w *world) step() {
	w.now++
	if events := w.wheel[w.now%wheelSize]; events != nil {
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
		w.wheel[w.now%wheelSize] = nil
		w.freeSlices = append(w.freeSlices, events[:0])
	}
	w.clients.step()
	for _, n := range w.nodes {
		n.step()
	}
	w.judge.step()
}

// runFor advances the simulation by d, one millisecond at a time.
func (w *world) runFor(d millis) {
	for range d {
		w.step()
	}
}

// await runs until missing, which describes what has not happened yet, returns "". It gives up after recoveryTimeout.
func (w *world) await(missing func() string) {
	start := w.now
	for what := missing(); what != ""; what = missing() {
		if w.now-start > recoveryTimeout {
			w.giveUp("after %v, %s", recoveryTimeout.duration(), what)
		}
		w.runFor(50)
	}
}

// giveUp reports a violation of Liveness, and ends the run.
func (w *world) giveUp(format string, args ...any) {
	w.violate(Liveness, format, args...)
	panic(errGaveUp)
}

// unhealthy describes a fault that has not ended or a node that has not recovered. It returns "" if there is none.
func (w *world) unhealthy() string {
	if w.activeFaults > 0 {
		return "a fault has not ended"
	}
	for _, n := range w.nodes {
		if !n.running() || !n.program.ready() {
			return n.Name + " is not ready"
		}
	}
	return ""
}
