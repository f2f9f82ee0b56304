package whole

import (
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk/memfs"
)

// These bugs explain no violation. They only name scripts.
const (
	suretyPaysForOutage   = 1508
	legsAreDropped        = 1523
	chainIsCutOff         = 1576
	etherIsMisplaced      = 1597
	deadNodeIsAwaited     = 24
	newcomerIsAwaited     = 1850
	witnessesAreAwaited   = 1852
	expiryIsInDoubt       = 1902
	removedChainIsAwaited = 1941
	muteChainLeaves       = 1942
	resendFindsDamage     = 1943
	unfitMembersRemain    = 1302
	readsStayDown         = 1384
	coldGatewayCollapses  = 3440
	cutPrecedesADeath     = 4016
	chainsClockSteps      = 4100
	hostsClockSteps       = 323
	rolesClocksStep       = 4812
)

// pinned has a script for each bug that seeds have shown. Its faults are fixed, so no change of code reshuffles them.
var pinned = map[knownBug]script{
	suretyPaysForOutage:   {"legs die with the sequencers, and then with their chain", (*world).missLegsInBothWays, true},
	cutPrecedesADeath:     {"a chain is cut from the sequencers, which then die", (*world).cutAChainBeforeADeath, true},
	chainIsCutOff:         {"chains reach settlement, and no sequencer", (*world).cutChainsFromSequencers, true},
	etherIsMisplaced:      {"the record forgets a penalty that was paid out", (*world).forgetAPenalty, false},
	noCopyIsLeft:          {"a chain and all members lose their disks", (*world).loseEveryCopy, false},
	newcomerIsAwaited:     {"the members restart before an added chain has run", (*world).restartBeforeAFirstStart, true},
	deadNodeIsAwaited:     {"all restart but one node of each role", (*world).restartBesideDeadNodes, true},
	removedChainIsAwaited: {"the members lose power after a chain has left", (*world).cutPowerAfterARemoval, true},
	muteChainLeaves:       {"a chain leaves before its last blocks are final", (*world).removeAMuteChain, true},
	resendFindsDamage:     {"the leader's old promises are damaged", (*world).damageOldPromises, true},
	senderInDoubt:         {"a chain's disk stalls across a seal", (*world).stallAChainAcrossASeal, true},
	slowNonceCheck:        {"a wallet has a stale nonce on a distant chain", (*world).payWithStaleNonces, true},
	legsAreDropped:        {"all sequencers lose legs that they could not send", (*world).loseUnsentLegs, false},
	expiryIsInDoubt:       {"requests expire after an override", (*world).expireAfterAnOverride, false},
	witnessesAreAwaited:   {"the members restart without their witnesses", (*world).electWithoutWitnesses, true},
	unfitMembersRemain:    {"a member is to leave beside two that a chain does not feed", (*world).addAndRemoveBesideUnfedMembers, true},
	readsStayDown:         {"a gateway is asked for more reads than it can relay", (*world).floodReads, true},
	coldGatewayCollapses:  {"such a flood finds the gateway without connections", (*world).floodReadsWithoutConnections, true},
	chainsClockSteps:      {"a chain's clock steps by up to a year", (*world).stepAChainsClock, true},
	hostsClockSteps:       {"a host's clock steps by up to a year", (*world).stepAHostsClock, true},
	rolesClocksStep:       {"the clocks of each role step by up to a year", (*world).stepEachRolesClocks, true},
	slowAfterSettling:     {"all clocks go back", (*world).setClocksBack, true},
}

// pin replaces a seed's script. The seed still draws the network's shape and the requests.
func (w *world) pin(bug knownBug) {
	w.script, w.changesReplicas, w.isPinned = pinned[bug], false, true
	if bug != chainIsCutOff && bug != rolesClocksStep {
		w.standbys = 0
	}
}

func (w *world) forgetAPenalty() {
	w.nodes.each(func(n *node) { n.mayFail = true })
	time.Sleep(10 * time.Second) // The payee pays out.
	beforeTheClaim := replacement("rollback", func(n *node) *memfs.FS { return w.snapshots[0][n.machine.Disk].Restart() })
	i := w.inject(beforeTheClaim, slices.Concat(w.of(config.Settlement), w.of(config.Oracle)))
	w.recover(true)
	w.heal(i)
	w.settle()
}

func (w *world) loseEveryCopy() {
	w.nodes.each(func(n *node) { n.mayFail = true })
	w.outdateSnapshots()
	empty := replacement("new disk", func(*node) *memfs.FS { return memfs.New() })
	w.heal(w.inject(empty, slices.Concat(w.of(config.Settlement), w.of(config.ChainRole)[:1])))
	w.followRunbook()
	w.settle()
}

func (w *world) restartBeforeAFirstStart() {
	w.order(addNewcomer(w.Genesis.SlotMs)...)
	w.heal(w.inject(kill, w.of(config.Settlement)))
	w.awaitReadyWithoutNewcomer()
	w.startNewcomer()
}

func (w *world) cutPowerAfterARemoval() {
	w.removeChainBy(func(arguments ...string) { w.order(arguments...) })
	w.heal(w.inject(powerCut, w.of(config.Settlement)))
}

func (w *world) addAndRemoveBesideUnfedMembers() {
	if w.addReplica(config.Settlement, new(sync.WaitGroup)); w.settle() {
		w.removeBesideUnfedMembers()
	}
}

func (w *world) removeAMuteChain() {
	if w.isPublic { // The command would wait for the chain's balances.
		return
	}
	w.removeChainBy(func(arguments ...string) {
		i := w.inject(muteness, w.nodeOfChain(w.leavingID).twins())
		w.order(arguments...)
		w.heal(i)
	})
}

// damageOldPromises does damage that only the late resends find.
func (w *world) damageOldPromises() {
	time.Sleep(25 * time.Second) // The promises reach the disk.
	w.heal(w.inject(fault{"damage of old promises", impaired, func(w *world, i *incident) {
		for _, n := range i.nodes {
			n.mayFail, n.lostDataAt = true, w.now()
			for _, name := range filesIn(n.machine.Disk.FS, dataOnDisk+"/state-0/statements") {
				for range 20 {
					w.damageFile(n, name)
				}
			}
		}
	}}, w.of(config.Sequencer).where(func(n *node) bool { return n.status().Leader })))
}

func (w *world) stallAChainAcrossASeal() {
	w.playThenHurry(diskStall, w.of(config.ChainRole)[:1], w.openFor()+time.Second)
}

func (w *world) payWithStaleNonces() {
	const distance, payments = 40 * time.Millisecond, 15
	chain, sender := w.of(config.ChainRole)[:1], w.users.all[0]
	for _, link := range linksBetween(chain, w.nodes) {
		link.Delay += distance - w.distance
	}
	w.distance = distance
	w.judge.provoked = map[knownBug]int{slowNonceCheck: payments}
	for range payments {
		sender.nonces[chain[0].chainID()]--
		w.users.pay(sender, chain)
	}
}

func (w *world) loseUnsentLegs() {
	sequencers := w.of(config.Sequencer)
	w.heal(w.inject(fault{"new disk", lost, func(w *world, i *incident) {
		i.cut(linksFrom(sequencers, w.of(config.ChainRole)))
		w.users.hurry()
		time.Sleep(w.Tuning.LagLimit / 2) // Some promises may reach the record, and no chain counts as failing yet.
		w.replaceDisks(i, func(*node) *memfs.FS { return memfs.New() })
	}}, sequencers))
	time.Sleep(operatorPatience)
	w.override()
}

func (w *world) expireAfterAnOverride() {
	if w.loseUnsentLegs(); !w.settle() {
		return
	}
	sender, chain := w.users.all[0], w.of(config.ChainRole)[:1]
	w.users.pay(sender, chain)
	for _, isDated := range []bool{false, true} {
		r := w.users.compose(sender, chain, anyAmount())
		r.limits.ExpiresAtMs = hexutil.Uint64(time.Now().Add(-time.Second).UnixMilli())
		if isDated {
			r.limits.Blocks = []blockLimit{{ChainID: hexutil.Uint64(chain[0].chainID()), Max: 1 << 30}}
			r.date()
		}
		w.users.sendUntilDecided(r)
	}
}

func (w *world) setClocksBack() {
	ahead := fault{"wrong clock", misled, func(_ *world, i *incident) { i.setClocks(5 * time.Second) }}
	w.playThenHurry(ahead, w.nodes, 12*time.Second)
}

// playThenHurry plays one fault, and makes all users ask as soon as the network has settled.
func (w *world) playThenHurry(f fault, victims nodes, length time.Duration) {
	i := w.inject(f, victims)
	time.Sleep(length)
	if w.heal(i); w.settle() {
		w.users.hurry()
		time.Sleep(failoverGap)
	}
}
