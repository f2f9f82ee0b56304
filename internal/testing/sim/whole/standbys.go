package whole

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk/memfs"
)

// A chain's own node stands for the chain, among the users' legs and in the judge. So nodes.of leaves the standbys out of
// the role chain, and lists them under devnet.Standby.

// standbysOf returns how many of a seed's chains begin with a standby. The period is prime to the number of scripts.
func standbysOf(seed uint64) int { return []int{0, 1, 0, 0, 2, 0, 2}[seed%7] }

// twins returns the nodes of a node's chain, of which the chain's own is the first.
func (n *node) twins() nodes {
	return slices.Concat(n.network.nodes, n.network.departed).where(func(other *node) bool {
		return other == n || (n.ChainName() != "" && other.ChainName() == n.ChainName())
	})
}

func (n *node) chainHasLostData() bool {
	return slices.ContainsFunc(n.twins(), (*node).hasLostData)
}

// isVictim reports whether the incidents excuse a node from its duties. A chain with a standby is excused only if both
// nodes were hit, or one's clock (G26, G29).
func (n *node) isVictim(incidents []*incident) bool {
	hit := n.twins().where(func(twin *node) bool {
		return slices.ContainsFunc(incidents, twin.wasHitBy)
	})
	isMisled := slices.ContainsFunc(incidents, func(i *incident) bool {
		return i.harm == misled && slices.ContainsFunc(hit, func(twin *node) bool { return twin.wasHitBy(i) })
	})
	return !n.IsStandby() && (len(hit) == len(n.twins()) || isMisled)
}

// wasHitBy reports whether an incident hit the node, or the standby that it has replaced.
func (n *node) wasHitBy(i *incident) bool {
	return slices.ContainsFunc(i.nodes, func(hit *node) bool {
		return hit == n || (n.IsStandby() && hit.IsStandby() && hit.ChainName() == n.ChainName())
	})
}

// longestHold returns for how long a node holds back a block that it does not know to be complete.
func (w *world) longestHold() time.Duration {
	return time.Duration(int64(w.Genesis.GraceBlocks-5)*w.Genesis.SettlementBlockMs) * time.Millisecond
}

// shortSplit leaves one node of a chain without the sequencers, and the other without settlement. It ends within
// longestHold, so it excuses no broken promise (G28).
var shortSplit = fault{"short split of a chain", impaired, func(w *world, i *incident) {
	withSettlement := nodes{oneOf(w.random, i.nodes...)}
	withSequencers := i.nodes.without(withSettlement)
	i.cut(linksBetween(withSettlement, slices.Concat(withSequencers, w.of(config.Sequencer))))
	i.cut(linksBetween(withSequencers, w.of(config.Settlement)))
}}

// splitChain plays a shortSplit, which is sometimes part of a partition between the sequencers and settlement.
func (w *world) splitChain(twins nodes) {
	const reconnection = 3 * time.Second
	incidents := []*incident{w.inject(shortSplit, twins)}
	if w.random.IntN(2) == 0 {
		cut := func(w *world, i *incident) { i.cut(linksBetween(i.nodes, w.of(config.Sequencer))) }
		incidents = append(incidents, w.inject(fault{shortSplit.name, impaired, cut}, w.of(config.Settlement)))
	}
	time.Sleep(between(w.random, 2*time.Second, w.longestHold()-reconnection))
	for _, i := range incidents {
		w.heal(i)
	}
}

func isSplit(i *incident) bool { return i.name == shortSplit.name || i.name == longSplit.name }

// replaceStandby removes the first chain's standby, and gives the chain a new one on an empty machine.
func (w *world) replaceStandby() {
	twins := w.of(config.ChainRole)[0].twins()
	chain, old := twins[0], twins[1]
	defer func(killed moment) { w.replacements = append(w.replacements, period{killed, w.now()}) }(w.now())
	old.hold()
	old.process.Kill()
	w.nodes = w.nodes.without(nodes{old})
	w.order("admin", "remove-standby", chain.Name)
	w.rest()

	w.judge.counts["command: add-standby"]++
	address := netip.MustParseAddr(fmt.Sprintf("192.0.2.%d", 200+w.judge.counts["command: add-standby"]))
	w.order("admin", "add-standby", chain.Name, "--host", address.String())
	w.reloadTopology()
	for _, name := range w.NodesOfChain(chain.Name)[1:] {
		added := &node{Node: w.Locate(name), network: w.network, machine: w.kernel.AddMachine(name, address)}
		for _, earlier := range w.snapshots {
			earlier[added.machine.Disk], earlier[added.machine.Home] = memfs.New(), memfs.New()
		}
		added.start()
		w.nodes = append(slices.Clone(w.nodes), added)
	}
}

// restartLoneChain restarts a chain that has no standby, without a pause. No promise may break, and the gateways must
// hold its requests, so that none is refused (G30).
func (w *world) restartLoneChain(chain *node) {
	i := w.inject(fault{"restart of a lone chain", paused, (*world).stop}, nodes{chain})
	wasCalm := !slices.ContainsFunc(w.incidents, func(other *incident) bool {
		return other != i && i.began <= other.settled+failoverGap+w.openFor()
	})
	time.Sleep(between(w.random, 20*time.Millisecond, 2*time.Second))
	w.heal(i)
	if !w.settle() || !wasCalm {
		return
	}
	for _, waited := range w.users.waits {
		if waited.until >= i.began && waited.obstacle != nil {
			w.judge.violate(service, "at %v, during the restart of %s, a user got: %v", waited.from, chain, waited.obstacle)
		}
	}
}
