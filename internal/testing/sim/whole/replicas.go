package whole

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk/memfs"
)

// A roster is a set of nodes whose replicas may have been the voters in a period. During a change, two are in force.
type roster struct {
	period
	nodes nodes
}

func (n *network) beginRoster(all nodes) {
	n.rosters = append(n.rosters, &roster{period{n.now(), never}, all})
}

// finishChange ends the roster before the latest.
func (n *network) finishChange() { n.rosters[len(n.rosters)-2].until = n.now() }

// changeReplicas adds and removes sequencers or members before a script begins, so that the script's faults meet four
// voters, founders that have left, and snapshots from before the change.
func (w *world) changeReplicas() {
	role := oneOf(w.random, config.Sequencer, config.Settlement)
	isCalm := w.random.IntN(2) == 0
	for range 1 + w.random.IntN(5) {
		var faults sync.WaitGroup
		if !isCalm {
			faults.Go(func() { w.disturbReplicas(w.of(role)) })
		}
		if count := len(w.of(role)); count == 3 || (count == 4 && w.random.IntN(2) == 0) {
			w.addReplica(role, &faults)
			if faults.Wait(); role == config.Settlement && w.random.IntN(2) == 0 && w.settle() {
				w.removeBesideUnfedMembers()
			}
		} else {
			w.removeReplica(role, &faults)
		}
		if faults.Wait(); !w.settle() {
			return
		}
		w.takeSnapshot()
	}
	if w.random.IntN(4) == 0 {
		w.replaceCertificates()
	}
	w.rest()
}

// replaceCertificates gives the network a new authority, which replaces every connection between its nodes.
func (w *world) replaceCertificates() {
	for _, command := range []string{"authority", "certificate", "revoke"} {
		w.order("key", command)
	}
	time.Sleep(2 * time.Second)
}

// disturbReplicas lets a few faults hit some replicas, of which one may lose its disk.
func (w *world) disturbReplicas(replicas nodes) {
	for number := range 1 + w.random.IntN(3) {
		time.Sleep(between(w.random, 10*time.Millisecond, 4*time.Second))
		one := oneOf(w.random, replicas...)
		victims := oneOf(w.random, nodes{one}, nodes{one}, replicas.without(nodes{one}), replicas)
		f := oneOf(w.random, passingFaults...)
		if number == 0 && w.random.IntN(3) == 0 {
			f, victims = oneOf(w.random, diskLosses[:2]...), nodes{one}
		}
		i := w.inject(f, victims)
		time.Sleep(between(w.random, 20*time.Millisecond, 3*time.Second))
		w.heal(i)
	}
}

// orderUntil runs a command, which may be interrupted. It must print what is wanted, at the latest once the faults are over.
func (w *world) orderUntil(faults *sync.WaitGroup, wanted string, arguments ...string) bool {
	arguments = append([]string{"admin", "--config", w.Dir}, arguments...)
	incidents := len(w.incidents)
	printed, err := w.runWithInterruption(arguments...)
	if err != nil || !strings.Contains(printed, wanted) {
		if faults.Wait(); len(w.incidents) > incidents || len(w.during(w.now(), w.now())) > 0 {
			time.Sleep(operatorPatience)
			printed, err = w.run(arguments...)
		}
	}
	if err != nil || !strings.Contains(printed, wanted) {
		w.judge.violate(commandsWork, "%v: %v: %s", arguments, err, printed)
	}
	return err == nil
}

func commandFor(verb string, role config.Role) string {
	if role == config.Settlement {
		return verb + "-member"
	}
	return verb + "-sequencer"
}

func (w *world) addReplica(role config.Role, faults *sync.WaitGroup) {
	command, name := commandFor("add", role), w.NextName(role)
	w.judge.counts["command: "+command]++
	address := netip.MustParseAddr(fmt.Sprintf("192.0.2.%d", 100+w.judge.counts["command: "+command]))
	order := []string{command, "--host", address.String()}
	if !w.orderUntil(faults, "repeat this command", order...) {
		return
	}
	w.reloadTopology()
	if role == config.Sequencer {
		w.users.trustSigner(crypto.PubkeyToAddress(must(w.SigningKey(name)).PublicKey).Hex())
	}
	added := &node{Node: w.Locate(name), network: w.network, machine: w.kernel.AddMachine(name, address)}
	added.machine.Disk.SyncTime = between(w.random, 100*time.Microsecond, 4*time.Millisecond)
	for _, earlier := range w.snapshots {
		earlier[added.machine.Disk], earlier[added.machine.Home] = memfs.New(), memfs.New()
	}
	added.start()
	w.nodes = append(slices.Clone(w.nodes), added)
	w.beginRoster(w.nodes)
	w.orderUntil(faults, "Added "+name, order...)
	w.finishChange()
}

// removeReplica prefers the leader.
func (w *world) removeReplica(role config.Role, faults *sync.WaitGroup) {
	command := commandFor("remove", role)
	w.judge.counts["command: "+command]++
	leaders := w.of(role).where(func(n *node) bool { return n.status().Leader })
	leaving := oneOf(w.random, slices.Concat(w.of(role), leaders, leaders)...)
	leaving.mayFail = true // It cannot start again once it has lost its entry.
	w.beginRoster(w.nodes.without(nodes{leaving}))
	if w.orderUntil(faults, "Removed "+leaving.Name, command, leaving.Name) {
		w.finishChange()
		time.Sleep(between(w.random, time.Millisecond, 3*time.Second))
		faults.Wait()
		leaving.hold()
		leaving.process.Kill()
		w.nodes, w.retired = w.nodes.without(nodes{leaving}), append(w.retired, leaving)
		w.reloadTopology()
	}
}

const unsafeRemovals = "removals that would leave no majority with a chain's blocks"

// removeBesideUnfedMembers orders a removal while so many of the other members are cut from a chain that the rest would be
// no majority. Their log is whole, so only the command can refuse that (G31).
func (w *world) removeBesideUnfedMembers() {
	const untilNoticed = 6 * time.Second
	members, chain := w.of(config.Settlement), oneOf(w.random, w.of(config.ChainRole)...)
	leaving := oneOf(w.random, members...)
	rest := members.without(nodes{leaving})
	unfed := rest[len(rest)/2:]
	i := w.inject(fault{"partial cut", impaired, func(_ *world, i *incident) {
		i.cut(linksBetween(unfed, chain.twins()))
	}}, slices.Concat(unfed, chain.twins()))
	time.Sleep(untilNoticed)
	w.judge.counts[unsafeRemovals]++
	if printed, err := w.run("admin", "remove-member", leaving.Name, "--config", w.Dir); err == nil || !strings.Contains(err.Error(), "nothing was changed") {
		w.judge.violate(commandsWork, "%s is to leave while %v get no blocks of %s: %v: %s", leaving, unfed, chain, err, printed)
	}
	w.heal(i)
}
