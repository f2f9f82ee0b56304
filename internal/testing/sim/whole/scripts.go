package whole

import (
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// A script is a kind of story. Seeds take the scripts in turn.
type script struct {
	name string
	play func(*world)
	// keepsRecord is set if there is never a successor. The judge can then look up pruned blocks in the record.
	keepsRecord bool
}

var scripts = []script{
	{"one fault at a time", (*world).playSingleFaults, true},
	{"a storm", (*world).playStorm, true},
	{"upkeep", (*world).playUpkeep, true},
	{"disasters", (*world).playDisasters, false},
}

// settleLimit is how long nodes may take to be ready once every fault is over.
const settleLimit = 30 * time.Second

func (w *world) play() {
	w.tell("the script is %q", w.script.name)
	w.create(w.random, w.script.keepsRecord)
	w.nodes.each((*node).start)
	w.users = newUsers(w.network, w.random)
	w.readers = newReaders(w.network, w.users.promises)
	if !w.settle() {
		return
	}
	w.users.start()
	w.readers.start()
	w.rest()
	if !w.finishUpgrade() {
		return
	}
	w.startPayouts()
	if w.money.guaranteed != nil && !w.isPinned && w.standbys == 0 && anyOf(true, false) {
		if w.haltGuaranteedChain(); !w.settle() {
			return
		}
		w.rest()
	}
	if w.changesReplicas {
		if w.changeReplicas(); !w.settle() {
			return
		}
	}
	if w.standbys > 0 && w.random.IntN(3) == 0 {
		if w.replaceStandby(); !w.settle() {
			return
		}
	}
	if w.isPinned {
		w.script.play(w)
	} else {
		w.playWithRollups()
	}
	if !w.settle() {
		return
	}
	w.users.stop()
	w.nodes.where((*node).keepsPages).each(w.judgePages)
	for _, r := range w.users.requests {
		w.users.crySplit(r)
	}
	w.readers.awaitFeeds()
	w.readers.finish()
	final := w.readEverything()
	if final == nil {
		return
	}
	defer w.judgeCalledPaid(final)
	w.judgeLedger(final)
	w.judgeStatements(final)
	if final.lacksBlocks() {
		// A successor's record has no block of a chain that had left before.
		if _, isExplained := w.judge.expected[noCopyIsLeft]; !isExplained && (w.succeededAt == 0 || len(w.departed) == 0) {
			w.judge.violate(nothingLost, "a promised block is neither in the record nor at its chain")
		}
		w.judge.counts["stories that are judged only in part, because no disk has some block"]++
		return
	}
	w.judgeRecord(final)
	w.judgeWaits(final)
	w.judgeMisses(final)
	w.resendLate(final)
	w.claimLate(final)
	w.tellOutcome(final)
}

// rest lets the network work for a while, and takes a snapshot on the way.
func (w *world) rest() {
	time.Sleep(between(w.random, 50*time.Millisecond, time.Second))
	w.takeSnapshot()
	time.Sleep(between(w.random, 50*time.Millisecond, 2*time.Second))
}

// settle waits until every node is ready and every chain gets promises, and reports whether the story can go on.
func (w *world) settle() bool {
	if len(w.judge.violations) > 0 {
		return false
	}
	unready := w.nodes.awaitReady(settleLimit)
	if w.restartDamaged(unready) {
		unready = w.nodes.awaitReady(settleLimit)
	}
	if len(unready) > 0 {
		w.judge.violate(comesBack, "%v are not ready", unready)
	} else if problem := w.users.awaitService(reopenLimit); problem != nil {
		w.judge.violate(comesBack, "every node is ready, but: %v", problem)
	}
	for _, n := range w.nodes {
		n.failure = nil
	}
	w.users.overriddenAt = min(w.users.overriddenAt, w.now())
	for _, i := range w.incidents {
		i.settled = min(i.settled, w.now())
	}
	w.keepLiveness()
	return len(w.judge.violations) == 0
}

// faultTime draws how long a fault lasts. Some outlast every timeout of the nodes.
func (w *world) faultTime() time.Duration {
	if w.random.IntN(12) == 0 {
		return between(w.random, 8*time.Second, 25*time.Second)
	}
	return between(w.random, oneOf(w.random, 20*time.Millisecond, time.Second), 6*time.Second)
}

// playSingleFaults lets the network get over each fault before the next, so that every limit on time applies.
func (w *world) playSingleFaults() {
	for range 3 {
		f, victims, length := oneOf(w.random, passingFaults...), w.drawVictims(), w.faultTime()
		switch w.random.IntN(5) {
		case 0:
			f, victims = oneOf(w.random, diskLosses[:3]...), victims[:1]
		case 1: // The guarantees say most about these (G19, G22).
			f, victims = oneOf(w.random, powerCut, powerCut, kill, diskStall), w.of(config.Sequencer)
			length += oneOf(w.random, 0, w.openFor(), w.openFor())
		}
		i := w.inject(f, victims)
		time.Sleep(length)
		w.heal(i)
		if !w.settle() {
			return
		}
		w.rest()
	}
	oneOf(w.random, w.restartSequencersWithoutAChain, w.restartBesideDeadNodes, w.failOverWithoutAFollower, w.failOverWithoutAFollower)()
	if twins := w.of(config.ChainRole)[0].twins(); len(twins) > 1 && w.settle() {
		w.rest()
		w.playTwinsApart(twins)
	}
}

// playStorm overlaps faults. It draws them from a few kinds, and often aims them at one role, so that rare mixes are
// common in some seeds.
func (w *world) playStorm() {
	kinds := slices.Clone(passingFaults)
	w.random.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
	w.storm(kinds[:2+w.random.IntN(6)], 4+w.random.IntN(8))
	if w.random.IntN(2) == 0 && w.settle() {
		w.playDamagedPages()
	}
}

func (w *world) storm(kinds []fault, count int) {
	w.focus = oneOf(w.random, nil, w.of(config.Sequencer), w.of(config.Settlement), w.drawSubset())
	defer func() { w.focus = nil }()
	var lasting sync.WaitGroup
	for range count {
		i, length := w.inject(oneOf(w.random, kinds...), w.drawVictims()), w.faultTime()
		lasting.Go(func() {
			time.Sleep(length)
			w.heal(i)
		})
		time.Sleep(between(w.random, 10*time.Millisecond, 3*time.Second))
	}
	lasting.Wait()
}
