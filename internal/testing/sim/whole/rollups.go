package whole

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk/memfs"
	"github.com/keelhaul/keelhaul/internal/platform/registry"
)

// A rollup may join before any script, and then meets the same faults as the others. Any may leave afterwards.

const newcomer, newcomerHost = "skerry", "192.0.2.177"

// amidFault runs a command, often while a fault lasts. If it fails then, it must work once the fault is over.
func (w *world) amidFault(arguments ...string) {
	if w.random.IntN(3) == 0 {
		w.users.hurry()
		w.order(arguments...)
		return
	}
	var err error
	var command sync.WaitGroup
	f, victims, length := oneOf(w.random, passingFaults...), w.drawVictims(), w.faultTime()
	delay := between(w.random, time.Millisecond, time.Second)
	command.Go(func() {
		time.Sleep(delay)
		_, err = w.run(append(arguments, "--config", w.Dir)...)
	})
	time.Sleep(between(w.random, time.Millisecond, 2*time.Second))
	i := w.inject(f, victims)
	time.Sleep(length)
	w.heal(i)
	command.Wait()
	if slices.Contains(arguments, "add-chain") {
		w.awaitReadyWithoutNewcomer()
	}
	if err != nil {
		w.of(config.Settlement).awaitReady(settleLimit)
		time.Sleep(failoverGap) // A member is still ready for a moment after it has lost its leader.
		w.order(arguments...)
	}
}

// awaitReadyWithoutNewcomer gives the nodes their usual time to be ready, while an added chain has yet to start.
func (w *world) awaitReadyWithoutNewcomer() {
	if unready := w.nodes.awaitReady(settleLimit); len(unready) > 0 {
		w.judge.violate(comesBack, "%v are not ready before the first start of %s", unready, newcomer)
	}
}

// learnChains gives the judge and the users the present list of chains.
func (w *world) learnChains() {
	w.insist(comesBack, w.of(config.Settlement)[0], "the chains", func() error {
		return registry.Fetch(context.Background(), w.Network)
	})
	w.reloadTopology()
}

// reloadTopology reads network.toml again, and keeps the present list of chains, which no file has.
func (w *world) reloadTopology() {
	rules := w.Current()
	w.Network = must(config.Load(w.Dir))
	w.Genesis = rules
}

// joinLimit is how soon a new chain gives its first promise (G46).
const joinLimit = 15 * time.Second

// addChain adds a chain, and reports whether the story can go on.
func (w *world) addChain() bool {
	w.judge.counts["chains added"]++
	w.amidFault(addNewcomer(oneOf(w.random, 200, 250, w.Genesis.SlotMs))...)
	return w.startNewcomer()
}

func addNewcomer(slotMs int64) []string {
	return []string{"admin", "add-chain", newcomer, "--chain-id", "7007", "--slot-ms", fmt.Sprint(slotMs), "--host", newcomerHost, "--own-host"}
}

// startNewcomer starts the node of an added chain, and reports whether the story can go on.
func (w *world) startNewcomer() bool {
	address := netip.MustParseAddr(newcomerHost)
	if w.learnChains(); !w.settle() {
		return false
	}
	listed, _ := w.Node(newcomer)
	added := &node{Node: listed, network: w.network, machine: w.kernel.AddMachine(newcomer, address)}
	for _, earlier := range w.snapshots {
		earlier[added.machine.Disk], earlier[added.machine.Home] = memfs.New(), memfs.New()
	}
	absence := w.inject(fault{"first start", lost, func(*world, *incident) { added.start() }}, nodes{added})
	if w.isPublic {
		w.fundNewcomer(added)
	}
	w.nodes = append(w.nodes, added)
	began := w.now()
	if _, err := w.users.obtain(w.users.all[0], nodes{added}, func() bool { return w.now()-began > joinLimit }); err != nil {
		w.judge.violate(service, "a new chain gives no promise: %v", err)
	}
	w.heal(absence)
	w.readers.finish()
	w.readers.start()
	return w.settle()
}

// changeChain gives a chain other parameters, under which every request of the users still fits.
func (w *world) changeChain() {
	w.judge.counts["chains changed"]++
	chain, recipient := oneOf(w.random, w.of(config.ChainRole)...), oneOf(w.random, w.users.all...).address
	if w.isPublic && chain != w.money.guaranteed { // Another recipient would need a surety.
		recipient = w.Genesis.Operator
	}
	w.amidFault("admin", "set-chain", chain.ChainName(), "--gas-limit", oneOf(w.random, "1000000000", "3000000000"),
		"--fee-recipient", recipient.Hex())
}

// removeChain removes any chain. The rest must go on without it, also after a restart.
func (w *world) removeChain() {
	if w.removeChainBy(w.amidFault); w.settle() {
		w.heal(w.inject(oneOf(w.random, kill, powerCut), w.of(w.drawNode().Role)))
	}
}

// removeChainBy has run remove any chain. Every promise on it must have its verdict by then.
func (w *world) removeChainBy(run func(arguments ...string)) {
	w.judge.counts["chains removed"]++
	name := oneOf(w.random, w.of(config.ChainRole)...).ChainName()
	leaving := w.nodes.where(func(n *node) bool { return n.ChainName() == name })
	w.leavingID = leaving[0].chainID()
	run("admin", "remove-chain", name, "--no-backup")
	w.nodes, w.departed = w.nodes.without(leaving), leaving
	for _, n := range leaving {
		n.hold()
		n.process.Kill()
	}
	for _, r := range w.users.requests {
		for i := 0; i < len(r.receipts) && w.isLeaving(r); i++ {
			member, p := w.of(config.Settlement)[0], &r.receipts[i].Promise
			w.insist(rightVerdict, member, "a verdict", func() error {
				v, err := w.readers.verdict(member, p)
				if err == nil && !v.isJudged() {
					w.judge.violate(rightVerdict, "%s has left, and its promise %d is %s", name, p.Sequence, v.Status)
				}
				return err
			})
		}
	}
}

// isLeaving reports whether a request has a leg on the chain that the operator has begun to remove.
func (n *network) isLeaving(r *request) bool {
	return slices.ContainsFunc(r.txs, func(tx *types.Transaction) bool { return tx.ChainId().Uint64() == n.leavingID })
}

// endsAsRemoved reports whether a fault has restarted a chain's node after its removal, which the node must refuse.
func (n *node) endsAsRemoved(err error) bool {
	return strings.Contains(err.Error(), "has no chain named") && n.chainID() == n.network.leavingID
}

// nodeOfChain returns a chain's first node, also if the chain has left.
func (n *network) nodeOfChain(chainID uint64) *node {
	name := n.Genesis.Chains[n.Genesis.ChainByID(chainID)].Name
	return slices.Concat(n.nodes, n.departed).where(func(candidate *node) bool { return candidate.Name == name })[0]
}

// followFromOutside derives a chain's state from what a gateway shows to anyone.
func (w *world) followFromOutside() {
	w.judge.counts["chains followed"]++
	name := oneOf(w.random, w.of(config.ChainRole)...).ChainName()
	printed, err := w.run("follow", "chain", name, "--once", "--url", w.anyGateway().URL())
	if err != nil || !strings.Contains(printed, "is final") {
		w.judge.violate(commandsWork, "an outsider cannot follow %s: %v", name, err)
	}
}

// playWithRollups plays the script, and around it the coming and going of chains.
func (w *world) playWithRollups() {
	staysFunded := !w.isPublic || w.script.keepsRecord // A successor may undo the payouts to an added chain.
	if w.random.IntN(3) == 0 && staysFunded && !w.addChain() {
		return
	}
	if w.random.IntN(4) == 0 {
		if w.changeChain(); !w.settle() {
			return
		}
	}
	w.script.play(w)
	if w.random.IntN(3) == 0 && w.script.keepsRecord && w.settle() { // The judge reads its blocks from the record.
		w.removeChain()
	}
	if w.random.IntN(4) == 0 && w.settle() {
		w.followFromOutside()
	}
}
