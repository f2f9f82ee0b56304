package whole

import (
	"regexp"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk/memfs"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/voting"
)

const (
	// witnessPatience is how long members that must elect no leader are watched.
	witnessPatience = 22 * time.Second
	// hearingTime is how long restarted replicas have to hear a witness, before the others return or are waived.
	hearingTime = 5 * time.Second
)

// rollBackBesideOneWitness takes the members back with their anchors, while only one chain or one oracle knows better.
// The other chains and oracles return or are waived once it has been heard, and stay silent if it is down. The members must elect
// no leader until their newer disks turn up again (G35).
func (w *world) rollBackBesideOneWitness() {
	members, chains := w.of(config.Settlement), w.of(config.ChainRole)
	if voting.VoicesNeeded(len(chains), len(w.of(config.Oracle))) < 1 {
		return
	}
	witness := oneOf(w.random, slices.Concat(chains, w.of(config.Oracle))...)
	w.takeSnapshot()
	disks := w.snapshots[len(w.snapshots)-1]
	time.Sleep(4*time.Duration(w.Genesis.SettlementBlockMs)*time.Millisecond + time.Second + w.openFor())

	goBack, newer := withAnchors("rollback with anchors", disks)
	victims := slices.Concat(members, chains).without(nodes{witness})
	absence := w.inject(powerCut, w.nodes.without(slices.Concat(victims, w.of(config.Gateway), nodes{witness})))
	rollback := w.inject(goBack, victims)
	otherChains := w.inject(isolation, victims.without(members))
	waived, isDown := absence.nodes, false
	switch w.random.IntN(3) {
	case 0:
		w.heal(w.inject(kill, nodes{witness}))
	case 1:
		defer w.heal(w.inject(kill, nodes{witness}))
		waived, isDown = w.of(config.Sequencer), true
	}
	w.heal(rollback)
	if time.Sleep(hearingTime); isDown {
		defer w.heal(otherChains)
	} else {
		w.heal(otherChains)
	}
	if w.electWithout(waived, members, witnessPatience) {
		w.judge.violate(oneHistory, "the members have elected a leader, although %s knows later blocks", witness)
	}
	comeBack, _ := withAnchors("newer disk", newer)
	w.heal(w.inject(comeBack, victims))
	w.heal(absence)
}

// electWithoutWitnesses is the control of the rollbacks: if no witness knows better, the same waivers let members elect.
func (w *world) electWithoutWitnesses() {
	members := w.of(config.Settlement)
	absence := w.inject(powerCut, slices.Concat(w.of(config.Oracle), w.of(config.Sequencer), w.of(config.ChainRole)))
	w.heal(w.inject(powerCut, members))
	if !w.electWithout(absence.nodes, members, witnessPatience) {
		w.judge.violate(comesBack, "the members elect no leader, although %v are waived", absence.nodes)
	}
	w.heal(absence)
}

// stillWaits matches the errors of a waiver that has reached the replicas, and has not been enough.
var stillWaits = regexp.MustCompile(" has the waiver|a waiver changes nothing")

// electWithout reports whether replicas elect a leader within a time, for all of which the operator waives the absent
// nodes. So only the other witnesses can stop them.
func (w *world) electWithout(absent, replicas nodes, patience time.Duration) bool {
	const renewal = 4 * time.Second
	arguments := []string{"admin", "waive", "--accept-fork", "--config", w.Dir}
	for _, n := range absent {
		arguments = append(arguments, n.Name)
	}
	hasLeader := func() bool { return slices.ContainsFunc(replicas, func(n *node) bool { return n.status().Leader }) }
	for began := w.now(); w.now()-began < patience; {
		w.insist(commandsWork, replicas[0], "a waiver", func() error {
			if len(absent) == 0 {
				return nil
			}
			if _, err := w.run(arguments...); err != nil && !stillWaits.MatchString(err.Error()) {
				return err
			}
			return nil
		})
		if await(renewal, hasLeader) {
			return true
		}
	}
	return false
}

// withAnchors returns a fault that gives nodes the disks and anchors of a snapshot, and where it keeps those it takes.
func withAnchors(name string, disks snapshot) (_ fault, replaced snapshot) {
	replaced = snapshot{}
	return replacement(name, func(n *node) *memfs.FS {
		data, home := disks[n.machine.Disk].Restart(), disks[n.machine.Home].Restart()
		replaced[n.machine.Disk], replaced[n.machine.Home] = n.machine.Disk.FS, n.machine.Home.FS
		n.machine.Home.FS = home
		return data
	}), replaced
}
