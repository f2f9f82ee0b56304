package sim

import (
	"io"
	"math"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/promise"
)

// RunStalls plays a seed of the scenarios with interruptions. In an interruption, all sequencers stall, pause or die at
// once. Every scenario but the last has two interruptions, each at any phase of the slot, during a burst of requests,
// and with all other nodes healthy.
//
//   - Stalled disks: no sequencer's disk ends any work for 50 ms to 30 s, once or twice in quick succession. No
//     promise may break, and a request that is made after the stall must have its receipt within 1 s of the end.
//   - Slow disks: each fsync takes 100 to 1,200 ms. No promise may break.
//   - Stall and new leader: the leader hands over or retires before, during or just after a stall, or it is paused or
//     cut off from its peers, and is back before the stall ends. No promise may break.
//   - Stall and dead leader: the leader is killed during a stall. No promise may break, unless the leader dies in the
//     stall's first moments, and then only what was in flight or undelivered.
//   - All killed, for 0.2 to 5 s: only what was in flight or undelivered may break, and only near the grace period. A
//     third death follows, at the worst moment and for all of that period.
//   - All paused, for 0.2 to 5 s: only what was decided and undelivered may break, and only near the grace period.
//   - Storm with stalls: a storm, under its usual rules, with stalls among its faults.
func RunStalls(seed uint64, logOutput io.Writer) Result {
	return newWorldOf(stallScenarios, seed, logOutput).play()
}

// stallScenarios lists the scenarios of RunStalls. A scenario that is listed twice is twice as likely.
var stallScenarios = []scenario{
	stalledDisks, stalledDisks, slowDisks, stallAndNewLeader, stallAndNewLeader, stallAndNewLeader,
	stallAndDeadLeader, allKilled, allPaused, stormWithStalls, stormWithStalls, stormWithStalls,
}

// isInterruption reports whether the scenario's only faults are those of playInterruptions.
func (s scenario) isInterruption() bool { return stalledDisks <= s && s <= allPaused }

const (
	// burstGasFactor multiplies the gas limit of blocks, so that a lack of receipts is never due to full blocks.
	burstGasFactor = 50
	// burstBefore is how long before an interruption the burst of requests begins.
	burstBefore millis = 40
	// burstAfter is how long the burst continues after the interruption has begun.
	burstAfter millis = 60

	// lastDecisionsWithin is the time into a stall by which the leader has decided all that was fsynced before, and has
	// sent the legs.
	lastDecisionsWithin = 10 + gatheringTime

	// resumeWithin is the time after a stall's end within which G19 requires a new receipt.
	resumeWithin millis = 1000
)

var sequencersOnly = []config.Role{config.Sequencer}

// stallFaults are the faults that every storm with stalls includes.
var stallFaults = []fault{
	{"stall a disk", sequencersOnly, false, (*world).stallDisk},
	{"stall all disks", sequencersOnly, false, (*world).stallDuringBurst},
	{"stall all disks and add a fault", sequencersOnly, false, (*world).stallAndAddFault},
}

func (w *world) stallDisk(n *node, lasts millis) { raiseFor(w, &n.stalls, 1, lasts) }

// stallDuringBurst starts a burst of requests, and stalls all sequencers' disks in the middle of the burst.
func (w *world) stallDuringBurst(_ *node, lasts millis) {
	w.clients.burst(burstBefore + burstAfter)
	w.healAfter(burstBefore, func() { w.stallAll(lasts) })
}

// stallAndAddFault stalls all disks, and adds a fault at about the stall's end, when the replicas decide the late
// entries.
func (w *world) stallAndAddFault(n *node, lasts millis) {
	w.stallDuringBurst(n, lasts)
	f := oneOf(w.planRand, singleFaults)
	faultLasts := between(w.planRand, 1, 1000)
	if f.harms {
		return
	}
	w.healAfter(burstBefore+lasts+between(w.planRand, -20, 20), func() {
		w.note("fault: "+f.name, "node", n.Name, "lasts", faultLasts)
		f.apply(w, n, faultLasts)
	})
}

// stallAll stalls every sequencer's disk for at least lasts, and returns how long it is until the last one resumes.
func (w *world) stallAll(lasts millis) (longest millis) {
	spread := oneOf(w.planRand, []millis{0, 0, 10, 100})
	w.note("all disks stall", "lasts", lasts, "spread", spread)
	for _, s := range w.sequencers {
		own := lasts + between(w.planRand, 0, spread)
		w.stallDisk(s.node, own)
		longest = max(longest, own)
	}
	leader := w.leader(config.Sequencer)
	if leader != nil && leader.log.Position().Pending > 0 && lasts > millisOf(w.Tuning.Cutoff) {
		w.note("an entry in flight is stalled beyond the cut-off")
	}
	return longest
}

func millisOf(d time.Duration) millis { return millis(d.Milliseconds()) }

// playInterruptions plays two interruptions, and lets the network recover after each.
func (w *world) playInterruptions() {
	for range 2 {
		w.awaitReceipt()
		w.runFor(between(w.planRand, 0, millis(w.Genesis.LongestSlot())))
		w.clients.burst(burstBefore + burstAfter)
		w.runFor(burstBefore)
		leader := w.leader(config.Sequencer)
		switch {
		case w.skipInterruptions:
			w.runFor(between(w.planRand, 50, 2000))
			w.expectReceipts()
		case leader == nil:
			w.note("no leader to interrupt")
		default:
			w.interrupt(leader)
		}
		w.await(w.unhealthy)
	}
	if w.scenario == allKilled {
		w.playWorstDeath()
	}
}

// playWorstDeath kills all sequencers just as a receipt has left, for the whole grace period. Few drawn deaths break a receipt.
func (w *world) playWorstDeath() {
	var first promise.Sequence // This death excuses no promise that the recovery from the one before has left without a receipt.
	for _, s := range w.sequencers {
		first = max(first, s.core.Book().NextSequence)
	}
	w.awaitReceipt()
	for signed, start := len(w.judge.signatures), w.now; len(w.judge.signatures) == signed && w.now-start < resumeWithin; {
		w.clients.burst(2)
		w.step()
	}
	w.killSequencers(millis(w.Genesis.GraceBlocks)*millis(w.Genesis.SettlementBlockMs), 0, first)
	w.await(w.unhealthy)
}

// interrupt plays one interruption of the kind that the world's scenario names.
func (w *world) interrupt(leader *replica) {
	switch w.scenario {
	case stalledDisks:
		w.playStalledDisks()
	case slowDisks:
		w.playSlowDisks()
	case stallAndNewLeader:
		w.playNewLeader(leader)
	case stallAndDeadLeader:
		w.playDeadLeader(leader)
	case allKilled:
		w.playAllKilled()
	case allPaused:
		w.playAllPaused()
	}
}

// awaitReceipt runs until a request that is made from now on has its receipt.
func (w *world) awaitReceipt() {
	start := w.now
	w.await(func() string {
		if w.judge.newestServed > start {
			return ""
		}
		return "no new request has a receipt"
	})
}

// expectReceipts checks Resumes (G19) at the end of a stall. The clients send a burst, because many of them must first
// correct their nonces.
func (w *world) expectReceipts() {
	start := w.now
	for w.judge.newestServed <= start {
		if w.now-start >= resumeWithin {
			w.violate(Resumes, "no request since the stall's end at %d ms has a receipt", start)
			return
		}
		w.clients.burst(2)
		w.step()
	}
	w.note("receipts resumed in time", "after", w.now-start)
}

// drawStall draws the length of a stall. It favors the lengths at which a block's seal is only just missed or met.
func (w *world) drawStall() millis {
	critical := millisOf(w.Tuning.Cutoff) + millis(w.Genesis.LongestSlot()) + 200
	return between(w.planRand, 50, pick(w.planRand, 65, critical, pick[millis](w.planRand, 75, 6000, 30_000)))
}

// playStalledDisks stalls all sequencers' disks, in 40% of cases a second time shortly afterwards, and checks that
// receipts resume.
func (w *world) playStalledDisks() {
	lasts := w.drawStall()
	if lasts > 10_000 {
		w.note("a stall lasts more than 10 s")
	}
	w.runFor(w.stallAll(lasts))
	if chance(w.planRand, 40) {
		// The shorter gaps stall the first entries after the first stall while they are being replicated.
		gap := between(w.planRand, 1, pick[millis](w.planRand, 60, 12, 300))
		w.clients.burst(gap)
		w.runFor(gap)
		w.note("a second stall follows at once")
		w.runFor(w.stallAll(w.drawStall()))
	}
	w.expectReceipts()
}

// playSlowDisks changes the disks' latency a few times. Either all disks have one latency, or each has its own.
func (w *world) playSlowDisks() {
	const fastest, slowest = 100, 1200
	for range between(w.planRand, 1, 4) {
		lasts := between(w.planRand, 300, 2000)
		latency := between(w.planRand, fastest, slowest)
		alike := chance(w.planRand, 50)
		for _, s := range w.sequencers {
			if !alike {
				latency = between(w.planRand, fastest, slowest)
			}
			w.note("a disk is slow", "node", s.Name, "fsync", latency, "lasts", lasts)
			raiseFor(w, &s.diskLatency, latency, lasts)
		}
		w.runFor(lasts)
	}
	// The last slow fsync must end too.
	w.runFor(slowest)
}

// playNewLeader replaces a leader that stays alive, and whose messages reach its peers when the stall ends.
func (w *world) playNewLeader(leader *replica) {
	term := leader.log.Term()
	how := oneOf(w.planRand, []string{"hands over", "retires", "is paused", "is cut off"})
	switch how {
	case "hands over":
		w.stallAround(how, func() { w.handOver(leader.node, 0) })
	case "retires":
		downFor := between(w.planRand, 1, 2000)
		w.stallAround(how, func() { w.retireWithin(math.MaxInt, leader.node, downFor) })
	case "is paused":
		w.stallWhileAway(how, func(lasts millis) { w.pause(leader.node, lasts) })
	case "is cut off":
		w.stallWhileAway(how, func(lasts millis) {
			w.disconnect([]*node{leader.node}, w.nodesOf(config.Sequencer), lasts)
		})
	}
	w.await(w.unhealthy)
	w.awaitReceipt()
	successor := w.leader(config.Sequencer)
	if successor != nil && successor != leader && successor.log.Term() > term {
		w.note("a successor leads after a stall in which the leader " + how)
	}
}

// stallAround stalls all disks, and calls ask, which tells the leader to step down, just before, during or just after
// the stall.
func (w *world) stallAround(how string, ask func()) {
	// near is about the time in milliseconds that a hand-over takes.
	const near = 15
	lasts := w.drawStall()
	when := oneOf(w.planRand, []string{"before", "during", "after"})
	// askAt is counted from the start of the stall.
	var askAt millis
	switch when {
	case "before":
		askAt = -between(w.planRand, 0, near)
	case "during":
		askAt = between(w.planRand, 1, lasts)
	case "after":
		askAt = lasts + between(w.planRand, 0, near)
	}
	w.clients.burst(near + burstAfter)
	w.healAfter(near+1, func() { w.stallAll(lasts) })
	w.runFor(near + 1 + askAt)
	w.note("the leader " + how + " " + when + " a stall")
	ask()
	w.runFor(lasts - askAt)
}

// stallWhileAway keeps the leader away for long enough to be deposed, and stalls all disks until the leader is back.
// The stall begins either first, or so late that the election may be under way or over.
func (w *world) stallWhileAway(how string, keepAway func(lasts millis)) {
	// minDeliveryTime is the time in milliseconds that the returning leader's messages need to reach its peers.
	const minDeliveryTime = 5
	election := millisOf(w.Tuning.Election)
	away := between(w.planRand, election*3/2, 8*election)
	backFor := between(w.planRand, minDeliveryTime, pick[millis](w.planRand, 50, 100, 2000))
	if chance(w.planRand, 60) {
		ahead := between(w.planRand, 0, pick[millis](w.planRand, 50, 10, 1000))
		w.stallAll(ahead + away + backFor)
		w.runFor(ahead)
		w.note("the leader "+how+" during a stall", "lasts", away)
		keepAway(away)
		w.runFor(away + backFor)
		return
	}
	w.note("the leader "+how+" before a stall", "lasts", away)
	keepAway(away)
	ahead := between(w.planRand, 0, election*5/4)
	w.runFor(ahead)
	w.runFor(w.stallAll(away - ahead + backFor))
}

// playDeadLeader stalls all disks, and kills the leader during the stall.
func (w *world) playDeadLeader(leader *replica) {
	lasts := w.drawStall()
	longest := w.stallAll(lasts)
	// In the stall's first moments, the leader still commits and signs what was fsynced before.
	killAt := between(w.planRand, 0, pick(w.planRand, 40, 6, lasts-1))
	if killAt%3 == 0 { // These are the first moments at which a death must break nothing.
		killAt = min(between(w.planRand, lastDecisionsWithin, lastDecisionsWithin+6), lasts-1)
	}
	w.runFor(killAt)
	w.note("the leader is killed during a stall", "node", leader.Name)
	if killAt < lastDecisionsWithin && w.outlastsTheChainsWait(longest) {
		w.judge.recordDeath(leader.log.Term(), 0)
	}
	w.outage(leader.node, true, between(w.planRand, 1, 3000))
	w.runFor(longest - killAt)
}

// outlastsTheChainsWait reports whether an outage of the sequencers, with the election after it, can last until a chain
// must seal for the deadlines that it holds. A shorter one may break no promise.
func (w *world) outlastsTheChainsWait(outage millis) bool {
	const spareBlocks, election = 4, 500
	return outage+election > millis(w.Genesis.GraceBlocks-spareBlocks)*millis(w.Genesis.SettlementBlockMs)
}

// playAllKilled kills all sequencers just after a decision. They restart 0.2 to 5 s later, up to 300 ms apart.
func (w *world) playAllKilled() {
	lasts := between(w.planRand, 200, 5000)
	spread := pick[millis](w.planRand, 50, 0, 300)
	w.runToJustAfterDecision("all are killed")
	w.killSequencers(lasts, spread, 0)
}

// killSequencers kills all sequencers. Each restarts after lasts, and up to spread more. first is as in death.
func (w *world) killSequencers(lasts, spread millis, first promise.Sequence) {
	var term uint64
	for _, s := range w.sequencers {
		term = max(term, s.log.Term())
	}
	if w.outlastsTheChainsWait(lasts + spread) {
		w.judge.recordDeath(term, first)
	}
	for _, s := range w.sequencers {
		w.outage(s.node, true, lasts+between(w.planRand, 0, spread))
	}
}

// playAllPaused pauses all sequencers just after a decision. They resume 0.2 to 5 s later, up to 10 ms apart.
func (w *world) playAllPaused() {
	lasts := between(w.planRand, 200, 5000)
	spread := pick[millis](w.planRand, 50, 0, 10)
	w.runToJustAfterDecision("all are paused")
	if leader := w.leader(config.Sequencer); leader != nil && w.outlastsTheChainsWait(lasts) {
		w.judge.recordPause(leader)
	}
	for _, s := range w.sequencers {
		w.pause(s.node, lasts+between(w.planRand, 0, spread))
	}
}

// runToJustAfterDecision runs until a book has made a new promise, and then for up to two ticks more. So what follows
// may fall between any two of the commit, the signature, the followers' commit and the sending of the legs.
func (w *world) runToJustAfterDecision(what string) {
	known := w.nextSequence()
	for start := w.now; w.nextSequence() == known && w.now-start < burstAfter/2; {
		w.step()
	}
	w.runFor(between(w.planRand, 0, pick(w.planRand, 50, 1, 2*tickEvery)))
	w.note(what)
	newest, signed := w.judge.signatures[w.nextSequence()-1]
	switch {
	case !signed:
		w.note(what + " between a decision and its signature")
	case w.now-newest.at <= 1:
		w.note(what + " just after a signature")
	}
}

// nextSequence returns the highest next sequence number of any sequencer's book.
func (w *world) nextSequence() (next promise.Sequence) {
	for _, s := range w.sequencers {
		next = max(next, s.core.Book().NextSequence)
	}
	return next
}
