package sim

import (
	"io"
	"math"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/promise"
)

// RunStalls plays a seed of the scripts in which all sequencers stand still or die at once. All but the last have
// two such standstills, each at any phase of the slot, during a rush of requests, and with all else healthy.
//
//   - Stalled disks: no sequencer's disk ends any work for 50 ms to 30 s, once or twice in quick succession. No
//     promise may break, and a request that is made after the stall must have its receipt within 1 s of the end.
//   - Slow disks: each fsync takes 100 to 1,200 ms. No promise may break.
//   - Stall and new leader: the leader hands over or retires before, during or just after a stall, or it is paused or
//     cut off from its peers, and is back before the stall ends. No promise may break.
//   - Stall and dead leader: the leader is killed during a stall. Only what was in flight and unsigned may break.
//   - All killed, for 0.2 to 5 s: the same.
//   - All paused, for as long: no promise may break.
//   - Storm with stalls: a storm, under its usual rules, with stalls among its faults.
func RunStalls(seed uint64, story io.Writer) Result {
	return newWorldOf(stallScripts, seed, story).play()
}

var stallScripts = []script{
	stalledDisks, stalledDisks, slowDisks, stallAndNewLeader, stallAndNewLeader, stallAndNewLeader,
	stallAndDeadLeader, allKilled, allPaused, stormWithStalls, stormWithStalls, stormWithStalls,
}

// isStandstill reports whether the script's only faults are those of playStandstills.
func (s script) isStandstill() bool { return stalledDisks <= s && s <= allPaused }

const (
	// roomForRushes multiplies the size of blocks, so that a lack of receipts is never due to full ones.
	roomForRushes = 50
	// rushAhead is how long before a standstill the rush begins, and rushInto how long it goes on.
	rushAhead millis = 40
	rushInto  millis = 60

	resumeWithin millis = 1000
)

var sequencersOnly = []config.Role{config.Sequencer}

// stallFaults are the favorites of a storm with stalls.
var stallFaults = []fault{
	{"stall a disk", sequencersOnly, false, (*world).stallDisk},
	{"stall all disks", sequencersOnly, false, (*world).stallInRush},
	{"stall all disks and strike one sequencer", sequencersOnly, false, (*world).stallAndStrike},
}

func (w *world) stallDisk(n *node, lasts millis) { raise(w, &n.stalls, 1, lasts) }

func (w *world) stallInRush(_ *node, lasts millis) {
	w.clients.rush(rushAhead + rushInto)
	w.undo(rushAhead, func() { w.stallAll(lasts) })
}

// stallAndStrike adds a fault at about the stall's end, when replicas decide about the entries that it delayed.
func (w *world) stallAndStrike(n *node, lasts millis) {
	w.stallInRush(n, lasts)
	f, strikeLasts := oneOf(w.plot, singleFaults), between(w.plot, 1, 1000)
	if f.harms {
		return
	}
	w.undo(rushAhead+lasts+between(w.plot, -20, 20), func() {
		w.note("fault: "+f.name, "node", n.Name, "lasts", strikeLasts)
		f.strike(w, n, strikeLasts)
	})
}

// stallAll stalls every sequencer's disk for at least lasts, and returns how long it is until the last one resumes.
func (w *world) stallAll(lasts millis) (longest millis) {
	spread := oneOf(w.plot, []millis{0, 0, 10, 100})
	w.note("all disks stall", "lasts", lasts, "spread", spread)
	for _, s := range w.sequencers {
		own := lasts + between(w.plot, 0, spread)
		w.stallDisk(s.node, own)
		longest = max(longest, own)
	}
	leader := w.leader(config.Sequencer)
	if leader != nil && leader.log.Pending() > 0 && lasts > millisOf(w.Tuning.Cutoff) {
		w.note("an entry in flight is stalled beyond the cut-off")
	}
	return longest
}

func millisOf(d time.Duration) millis { return millis(d.Milliseconds()) }

func (w *world) playStandstills() {
	for range 2 {
		w.awaitReceipt()
		w.runFor(between(w.plot, 0, millis(w.Genesis.SlotMs)))
		w.clients.rush(rushAhead + rushInto)
		w.runFor(rushAhead)
		leader := w.leader(config.Sequencer)
		switch {
		case w.faultless:
			w.runFor(between(w.plot, 50, 2000))
			w.expectReceipts()
		case leader == nil:
			w.note("no leader to stand still")
		default:
			w.standStill(leader)
		}
		w.await(w.unhealthy)
	}
}

func (w *world) standStill(leader *replica) {
	switch w.script {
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

// expectReceipts is awaitReceipt for the end of a stall. The clients rush, since many have nonces to correct first.
func (w *world) expectReceipts() {
	start := w.now
	for w.judge.newestServed <= start {
		if w.now-start >= resumeWithin {
			w.violate(Resumes, "no request since the stall's end at %d ms has a receipt", start)
			return
		}
		w.clients.rush(2)
		w.step()
	}
	w.note("receipts resumed in time", "after", w.now-start)
}

// drawStall favors the lengths at which a block's seal is only just missed, or only just met.
func (w *world) drawStall() millis {
	critical := millisOf(w.Tuning.Cutoff) + millis(w.Genesis.SlotMs) + 200
	return between(w.plot, 50, pick(w.plot, 65, critical, pick[millis](w.plot, 75, 6000, 30_000)))
}

func (w *world) playStalledDisks() {
	lasts := w.drawStall()
	if lasts > 10_000 {
		w.note("a stall lasts more than 10 s")
	}
	w.runFor(w.stallAll(lasts))
	if chance(w.plot, 40) {
		// The shorter respites catch the first entries after the stall on their way.
		respite := between(w.plot, 1, pick[millis](w.plot, 60, 12, 300))
		w.clients.rush(respite)
		w.runFor(respite)
		w.note("a second stall follows at once")
		w.runFor(w.stallAll(w.drawStall()))
	}
	w.expectReceipts()
}

// playSlowDisks changes the disks' pace a few times. They have either one pace, or each its own.
func (w *world) playSlowDisks() {
	const fastest, slowest = 100, 1200
	for range between(w.plot, 1, 4) {
		lasts, pace, alike := between(w.plot, 300, 2000), between(w.plot, fastest, slowest), chance(w.plot, 50)
		for _, s := range w.sequencers {
			if !alike {
				pace = between(w.plot, fastest, slowest)
			}
			w.note("a disk is slow", "node", s.Name, "fsync", pace, "lasts", lasts)
			raise(w, &s.slowness, pace, lasts)
		}
		w.runFor(lasts)
	}
	w.runFor(slowest) // for the last slow fsync
}

// playNewLeader takes the lead from a leader that lives, and that can be heard when the stall ends.
func (w *world) playNewLeader(leader *replica) {
	term := leader.log.Term()
	how := oneOf(w.plot, []string{"hands over", "retires", "is paused", "is cut off"})
	switch how {
	case "hands over":
		w.stallAround(how, func() { w.handOver(leader.node, 0) })
	case "retires":
		downFor := between(w.plot, 1, 2000)
		w.stallAround(how, func() { w.retireWithin(math.MaxInt, leader.node, downFor) })
	case "is paused":
		w.stallBeyond(how, func(lasts millis) { w.pause(leader.node, lasts) })
	case "is cut off":
		w.stallBeyond(how, func(lasts millis) { w.part([]*node{leader.node}, w.of(config.Sequencer), lasts) })
	}
	w.await(w.unhealthy)
	w.awaitReceipt()
	successor := w.leader(config.Sequencer)
	if successor != nil && successor != leader && successor.log.Term() > term {
		w.note("a successor leads after a stall in which the leader " + how)
	}
}

// stallAround stalls all disks, and has the leader asked to go just before, during or just after the stall.
func (w *world) stallAround(how string, ask func()) {
	const near = 15 // about the time that a hand-over takes
	lasts := w.drawStall()
	when := oneOf(w.plot, []string{"before", "during", "after"})
	var askAt millis // from the start of the stall
	switch when {
	case "before":
		askAt = -between(w.plot, 0, near)
	case "during":
		askAt = between(w.plot, 1, lasts)
	case "after":
		askAt = lasts + between(w.plot, 0, near)
	}
	w.clients.rush(near + rushInto)
	w.undo(near+1, func() { w.stallAll(lasts) })
	w.runFor(near + 1 + askAt)
	w.note("the leader " + how + " " + when + " a stall")
	ask()
	w.runFor(lasts - askAt)
}

// stallBeyond keeps the leader away for long enough to be deposed, and stalls all disks until it is back. The stall
// begins either first, or so late that the election may be under way or over.
func (w *world) stallBeyond(how string, keepAway func(lasts millis)) {
	const timeToBeHeard = 5
	election := millisOf(w.Tuning.Election)
	away := between(w.plot, election*3/2, 8*election)
	backFor := between(w.plot, timeToBeHeard, pick[millis](w.plot, 50, 100, 2000))
	if chance(w.plot, 60) {
		ahead := between(w.plot, 0, pick[millis](w.plot, 50, 10, 1000))
		w.stallAll(ahead + away + backFor)
		w.runFor(ahead)
		w.note("the leader "+how+" during a stall", "lasts", away)
		keepAway(away)
		w.runFor(away + backFor)
		return
	}
	w.note("the leader "+how+" before a stall", "lasts", away)
	keepAway(away)
	ahead := between(w.plot, 0, election*5/4)
	w.runFor(ahead)
	w.runFor(w.stallAll(away - ahead + backFor))
}

func (w *world) playDeadLeader(leader *replica) {
	lasts := w.drawStall()
	longest := w.stallAll(lasts)
	// In the stall's first moments, the leader still commits and signs what was fsynced before.
	killAt := between(w.plot, 0, pick(w.plot, 40, 6, lasts-1))
	w.runFor(killAt)
	w.note("the leader is killed during a stall", "node", leader.Name)
	w.judge.died(leader.log.Term())
	w.outage(leader.node, true, between(w.plot, 1, 3000))
	w.runFor(longest - killAt)
}

func (w *world) playAllKilled() {
	lasts, spread := between(w.plot, 200, 5000), pick[millis](w.plot, 50, 0, 300)
	w.runToJustAfterDecision("all are killed")
	var term uint64
	for _, s := range w.sequencers {
		term = max(term, s.log.Term())
	}
	w.judge.died(term)
	for _, s := range w.sequencers {
		w.outage(s.node, true, lasts+between(w.plot, 0, spread))
	}
}

func (w *world) playAllPaused() {
	lasts, spread := between(w.plot, 200, 5000), pick[millis](w.plot, 50, 0, 10)
	w.runToJustAfterDecision("all are paused")
	for _, s := range w.sequencers {
		w.pause(s.node, lasts+between(w.plot, 0, spread))
	}
}

// runToJustAfterDecision runs until a book has made a new promise, and then for up to two ticks more. So what follows
// may fall between any two of the commit, the signature, the followers' commit and the sending of the legs.
func (w *world) runToJustAfterDecision(what string) {
	known := w.nextSequence()
	for start := w.now; w.nextSequence() == known && w.now-start < rushInto/2; {
		w.step()
	}
	w.runFor(between(w.plot, 0, pick(w.plot, 50, 1, 2*tickEvery)))
	w.note(what)
	newest, signed := w.judge.signatures[w.nextSequence()-1]
	switch {
	case !signed:
		w.note(what + " between a decision and its signature")
	case w.now-newest.at <= 1:
		w.note(what + " just after a signature")
	}
}

// nextSequence returns the next sequence number of the book that is furthest on.
func (w *world) nextSequence() (next promise.Sequence) {
	for _, s := range w.sequencers {
		next = max(next, s.core.Book().NextSequence)
	}
	return next
}
