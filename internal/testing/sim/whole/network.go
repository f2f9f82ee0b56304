package whole

import (
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/internal/testing/sim/kernel"
)

// A network is the nodes, each on a machine of its own.
type network struct {
	*config.Network
	story
	judge    *judge
	kernel   *kernel.Kernel
	keelhaul Command
	// desk is the machine of the operator and the clients. It has no faults, and holds the configuration.
	desk  *kernel.Machine
	nodes nodes
	// leavingID is that of the chain that the operator has begun to remove, and departed has its nodes once it has left.
	leavingID uint64
	departed  nodes
	// rosters says which replicas there were at each time, and retired has those that were removed.
	rosters []*roster
	retired nodes
	// incidents holds every fault so far.
	incidents []*incident
	// hasDamagedDisks is set once damage has hit a file of any node.
	hasDamagedDisks bool
	// distance is the delay of each link to and from the first chain.
	distance time.Duration
	// standbys is how many of the first chains have a standby.
	standbys int
	// prunes is set if the chains keep only their last few blocks. The record keeps all that a claim could need.
	prunes bool
	// isPublic is set unless this is a network for tests, on which every address has ether.
	isPublic bool
	// foundingChains is how many chains the first genesis has.
	foundingChains int
	// predecessors are the networks that this one has succeeded, and succeededAt is when the last of them ended.
	predecessors []*genesis.Genesis
	succeededAt  moment
}

func newNetwork(k *kernel.Kernel, keelhaul Command) *network {
	s := story{time.Now()}
	return &network{
		story: s, judge: newJudge(s), kernel: k, keelhaul: keelhaul,
		desk: k.AddMachine("desk", netip.MustParseAddr("192.0.2.1")),
	}
}

// create draws the network's shape, and writes its configuration. Blocks are often quicker than by default, and logs
// are smaller, so that a short story reaches deadlines and checkpoints.
func (n *network) create(random *rand.Rand, mayPrune bool) {
	g := genesis.Default(time.Now())
	g.Testing = true
	g.InitialBalance = genesis.Ether(userEther)
	g.Chains = g.Chains[:oneOf(random, 2, 2, 3)]
	g.SlotMs = oneOf[int64](random, 500, 1000, 2000)
	g.SettlementBlockMs = g.SlotMs / 2
	switch random.IntN(12) {
	case 0:
		g.SlotMs, g.SettlementBlockMs = 250, 3000
	case 1:
		g.TimeMs += 3000 // The nodes start before the launch.
	}
	g.Chains[1].OffsetMs = oneOf(random, 0, g.SlotMs/3)
	slotsMs := mixSlots(g, random)
	if !slices.ContainsFunc(g.Chains, func(c genesis.Chain) bool { return c.SlotMs != 0 }) && random.IntN(3) == 0 {
		g.Release = genesis.Release6
	}
	if n.foundingChains = len(g.Chains); n.isPublic {
		makePublic(g)
	}
	tuning := config.DefaultTuning()
	tuning.Limits = config.LoadTestLimits()
	tuning.Limits.Connections = maxConnections
	tuning.LogMiB = oneOf(random, 1, 4, tuning.LogMiB)
	if n.prunes = random.IntN(4) == 0 && mayPrune; n.prunes {
		tuning.RetainMiB, tuning.RetainFor = 1, 5*time.Second
	}
	counts := map[config.Role]int{
		config.Gateway: 2, config.Sequencer: oneOf(random, 3, 3, 3, 3, 3, 3, 3, 5), config.ChainRole: len(g.Chains),
		config.Settlement: 3, devnet.Standby: n.standbys, config.Oracle: oneOf(random, 1, 2),
	}
	hosts := map[config.Role][]string{}
	address := n.desk.Address
	for _, role := range append(slices.Clone(config.Roles), devnet.Standby) {
		for range counts[role] {
			address = address.Next()
			hosts[role] = append(hosts[role], address.String())
		}
	}
	placed := must(devnet.Place(g, hosts, devnet.DefaultPort))
	n.Network = must(config.Create("/desk/config", g, config.Topology{Tuning: tuning, Nodes: placed}))
	for _, listed := range placed {
		machine := n.kernel.AddMachine(listed.Name, netip.MustParseAddrPort(listed.HTTP).Addr())
		machine.Disk.SyncTime = between(random, 100*time.Microsecond, 4*time.Millisecond)
		n.nodes = append(n.nodes, &node{Node: listed, network: n, machine: machine})
	}
	n.beginRoster(n.nodes)
	// A chain may be far from the others, although well within tuning.lag_limit.
	n.distance = oneOf(random, 0, 5*time.Millisecond, 25*time.Millisecond)
	for _, link := range linksBetween(n.of(config.ChainRole)[:1], n.nodes) {
		link.Delay += n.distance
	}
	n.tell("nodes %v; slots of %d ms; logs of %d MiB; pruning: %t; public: %t; %s is %v away",
		n.nodes, slotsMs, tuning.LogMiB, n.prunes, n.isPublic, g.Chains[0].Name, n.distance)
}

func (n *network) of(role config.Role) nodes { return n.nodes.of(role) }

// everyNode also returns the chains and replicas that have left.
func (n *network) everyNode() nodes { return slices.Concat(n.nodes, n.departed, n.retired) }

// run runs one of the operator's commands, and returns what it printed.
func (n *network) run(arguments ...string) (string, error) {
	process, out := n.startCommand(arguments...)
	err := process.Wait()
	if err != nil {
		n.tell("the command failed: %v", err)
	}
	return out.printed.String(), err
}

func (n *network) startCommand(arguments ...string) (*kernel.Process, *output) {
	n.tell("keelhaul %s", strings.Join(arguments, " "))
	out := n.story.of("keelhaul")
	return n.desk.Start(out, func(ctx context.Context) error { return n.keelhaul(ctx, arguments) }), out
}

// A node is kept running on its machine, as systemd would keep it.
type node struct {
	config.Node
	network *network
	machine *kernel.Machine
	// process is the latest process, and output is what that has printed.
	process *kernel.Process
	output  *output
	// holds counts the faults that keep the node from being started.
	holds int
	// failure is the error with which the latest process that ended by itself did so, until the node is ready again.
	failure error
	// mayFail is set by a fault to which stopping is a right answer, now or later.
	mayFail bool
	// lostDataAt is when a fault last took synced data, or 0.
	lostDataAt moment
	// hasDamagedRecord is set if damage has hit a file of the node's settlement blocks.
	hasDamagedRecord bool
	// recoveredPayouts has, by chain ID, the payouts that keelhaul recover has put on the disk.
	recoveredPayouts map[uint64]uint64
	// powerCuts are the times at which the machine has lost power.
	powerCuts []time.Time
}

func (n *node) String() string { return n.Name }

func (n *node) hasLostData() bool { return n.lostDataAt > 0 }

func (n *node) dataDir() string { return "/" + n.Name + dataOnDisk }

// restartDelay is how long a node that has ended by itself stays down.
const restartDelay = time.Second

// start starts the node, unless it runs or is held down.
func (n *node) start() {
	if n.holds == 0 && (n.process == nil || n.process.HasEnded()) {
		n.startWith(n.network.Dir, n.dataDir())
	}
}

func (n *node) startWith(configDir, dataDir string) {
	arguments := devnet.NodeArgs(n.Node, configDir, dataDir)
	n.output = n.network.story.of(n.Name)
	if n.keepsPages() {
		n.network.watchPages(n)
	}
	process := n.machine.Start(n.output, func(ctx context.Context) error { return n.network.keelhaul(ctx, arguments) })
	n.process = process
	go func() {
		err := process.Wait()
		if err == nil || errors.Is(err, kernel.ErrKilled) || n.holds > 0 || n.endsAsRemoved(err) {
			return
		}
		n.network.tell("%s ends: %v", n, err)
		n.failure = err
		if !n.mayFail {
			n.network.judge.violate(staysUp, "%s ended: %v", n, err)
		}
		n.noteLateDamage()
		time.Sleep(restartDelay)
		n.start()
	}()
}

// noteLateDamage counts it as an incident if a node stops for damage that it has found after the network had settled.
func (n *node) noteLateDamage() {
	isUnsettled := func(i *incident) bool { return i.settled == never && slices.Contains(i.nodes, n) }
	if now := n.network.now(); n.hasLostData() && !slices.ContainsFunc(n.network.incidents, isUnsettled) {
		n.network.judge.counts["fault: late damage"]++
		n.network.incidents = append(n.network.incidents, &incident{
			fault: fault{name: "late damage", harm: lost}, nodes: nodes{n},
			began: now, healed: now + restartDelay, settled: never,
		})
	}
}

// hold keeps the node from being started, until release is called.
func (n *node) hold() (release func()) {
	n.holds++
	return func() {
		n.holds--
		n.start()
	}
}

// A status is the part of /status that the operator reads. It is zero if the node does not answer.
type status struct {
	Ready, Leader, DiskDamaged bool
	Signer                     string
}

func (n *node) status() (s status) {
	client := http.Client{Timeout: 200 * time.Millisecond}
	if response, err := client.Get(n.URL() + "/status"); err == nil {
		defer response.Body.Close()
		_ = json.NewDecoder(response.Body).Decode(&s) // An answer that is cut short says that the node is not ready.
	}
	return s
}

type nodes []*node

func (all nodes) where(keep func(*node) bool) nodes {
	return slices.DeleteFunc(slices.Clone(all), func(n *node) bool { return !keep(n) })
}

func (all nodes) of(role config.Role) nodes {
	return all.where(func(n *node) bool {
		return (n.Role == role && !n.IsStandby()) || (role == devnet.Standby && n.IsStandby())
	})
}

func (all nodes) without(some nodes) nodes {
	return all.where(func(n *node) bool { return !slices.Contains(some, n) })
}

// each calls f for all nodes at once, and waits for the calls.
func (all nodes) each(f func(*node)) {
	var calls sync.WaitGroup
	for _, n := range all {
		calls.Go(func() { f(n) })
	}
	calls.Wait()
}

// awaitReady waits until all the nodes are ready together. After the limit it returns those that are not.
func (all nodes) awaitReady(limit time.Duration) (unready nodes) {
	isUnready := func(n *node) bool { return !n.status().Ready }
	await(limit, func() bool {
		if unready = unready.where(isUnready); len(unready) == 0 {
			unready = all.where(isUnready)
		}
		return len(unready) == 0
	})
	return unready
}

// await polls until isDone returns true, and reports whether it did so within the limit.
func await(limit time.Duration, isDone func() bool) bool {
	for began := time.Now(); !isDone(); time.Sleep(200 * time.Millisecond) {
		if time.Since(began) > limit {
			return false
		}
	}
	return true
}

// linksFrom returns the links from each of some nodes to each of others.
func linksFrom(some, others nodes) (links []*kernel.Link) {
	for _, from := range some {
		for _, to := range others.without(nodes{from}) {
			links = append(links, from.machine.LinkTo(to.machine))
		}
	}
	return links
}

// linksBetween returns the links, both ways, between some nodes and those of others that are not among them.
func linksBetween(some, others nodes) []*kernel.Link {
	others = others.without(some)
	return append(linksFrom(some, others), linksFrom(others, some)...)
}
