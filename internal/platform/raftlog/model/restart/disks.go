package restart

import "github.com/keelhaul/keelhaul/internal/platform/raftlog/voting"

// This file has what one machine does alone: its writes, its crashes, the faults of its disks, and its start.

func (w *world) mayCrash() bool { return !w.isTrial && w.crashes < w.Crashes }

// partOfWrite returns a directory whose write has been cut short, or has just ended. The hard state is written first, then
// the log is truncated, and then each entry is appended.
func (w *world) partOfWrite(from, to memory) memory {
	stages := append(make([]memory, 0, maxEntries+3), from)
	add := func(m memory) {
		if m != stages[len(stages)-1] {
			stages = append(stages, m)
		}
	}
	add(memory{to.term, to.hasVoted, from.log})
	for length := from.shared(&to.log); length <= to.length; length++ {
		add(memory{to.term, to.hasVoted, to.upTo(length)})
	}
	done := w.Pick(len(stages))
	w.Tell("the directory has %d of %d writes", done, len(stages)-1)
	return stages[done]
}

// stored returns what a machine has made durable.
func (w *world) stored(mc *machine) memory {
	if w.Design == Tail {
		return mc.anchor.memory
	}
	return mc.directory
}

// write makes a process's memory durable, and then calls respond. The power may be cut before, or right after.
func (w *world) write(id int, respond func()) {
	mc := &w.machines[id]
	old := w.stored(mc)
	if old == mc.memory {
		respond()
		return
	}
	design := w.Design
	if design == Mixed && w.Maybe(!w.isTrial) {
		design = Serial
	}
	kept := old.shared(&mc.log)
	lowered := mc.anchor
	if kept < old.length && kept < lowered.length && w.Flaw != NeverLowers {
		lowered.log, lowered.base = lowered.upTo(kept), min(lowered.base, kept)
	}
	next := lowered
	next.memory, next.base = mc.memory, mc.length
	switch design {
	case Carried, Mixed:
		next.base = kept
	case Tail:
		next.base = min(lowered.base, kept)
	case Behind:
		next.log, next.base = mc.upTo(kept), kept
	}

	if w.Maybe(w.mayCrash()) {
		w.Tell("the power of %d is cut", id)
		if design != Tail {
			mc.directory = w.partOfWrite(old, mc.memory)
		}
		if hasBegun := w.stored(mc) != old; hasBegun || w.Maybe(lowered != mc.anchor) {
			mc.anchor = lowered
		}
		if w.Maybe(design != Serial || mc.directory == mc.memory) {
			w.Tell("the anchor has its write")
			w.writeAnchor(id, next)
		}
		w.crash(id, false)
		return
	}
	if design != Tail {
		mc.directory = mc.memory
	}
	w.writeAnchor(id, next)
	respond()
	if w.Maybe(w.mayCrash() && w.cutAnchors < w.CutAnchors) {
		w.Tell("%d crashes, and its anchor loses that write", id)
		w.cutAnchors++
		mc.anchor.memory, mc.anchor.base = lowered.memory, lowered.base
		mc.faults |= anchorCut
		w.crash(id, true)
	}
}

// writeAnchor replaces an anchor. Each write takes along what the process knows of all names.
func (w *world) writeAnchor(id int, next anchor) {
	mc := &w.machines[id]
	mc.anchor = next
	for name := range w.Voters {
		w.views[id][name].anchored = w.views[id][name].known
	}
	mc.sawLaterDurably = mc.sawLater
	// Counts are only ever compared with a copy's, so it is enough to count the first write after the copying.
	if w.Spare == Clone && mc.isCopied && !mc.hasMovedOn && w.machines[w.Voters].anchor.lives[mc.incarnation] > 0 {
		mc.anchor.lives[mc.incarnation]++
		mc.hasMovedOn = true
	}
}

// spill brings the directory of the Tail design up to date, and then shortens the tail.
func (w *world) spill(id int) bool {
	mc := &w.machines[id]
	if w.Design != Tail || mc.role == down || (mc.directory == mc.anchor.memory && mc.anchor.base == mc.anchor.length) {
		return false
	}
	if w.Maybe(w.mayCrash()) {
		w.Tell("its power is cut")
		mc.directory = w.partOfWrite(mc.directory, mc.anchor.memory)
		w.crash(id, false)
		return true
	}
	mc.directory, mc.anchor.base = mc.anchor.memory, mc.anchor.length
	return true
}

// stop crashes a machine between two writes.
func (w *world) stop(id int) bool {
	if !w.mayCrash() || !w.machines[id].anchor.exists || (id == w.Voters && w.machines[id].starts == 0) {
		return false
	}
	w.crash(id, false)
	return true
}

// crash ends a process, lets faults strike its disks, and starts the next. To stay down is to take no step.
func (w *world) crash(id int, isAnchorCut bool) {
	w.crashes++
	w.powerOff(id)
	if !isAnchorCut { // With a fault of the directory too, both would have gone back together.
		w.strike(id)
	}
	w.start(id)
}

func (w *world) powerOff(id int) {
	mc := &w.machines[id]
	mc.process, mc.sawLater = process{}, mc.sawLaterDurably
	for name := range w.Voters {
		w.views[id][name] = view{anchored: w.views[id][name].anchored}
	}
	for other := range w.machineCount() {
		if p := &w.viewOf(other, id).peer; p.machine == w.tagOf(id) {
			p.machine = 0
		}
	}
}

// strike lets any faults befall a machine that is down.
func (w *world) strike(id int) {
	mc := &w.machines[id]
	if w.Maybe(w.rollbacks < w.Rollbacks) {
		w.Tell("its directory and its anchor go back to the beginning")
		w.rollbacks++
		first := w.initial().machines[0]
		mc.directory, mc.anchor = first.directory, first.anchor
		w.noteWentBack(id)
		return
	}
	if w.Maybe(w.lostAnchors < w.LostAnchors) {
		w.Tell("its anchor is lost")
		w.lostAnchors++
		mc.anchor, w.views[id] = anchor{}, [maxVoters]view{}
		mc.faults |= anchorLost
		mc.sawLater, mc.sawLaterDurably = false, false
	}
	if !w.Maybe(w.damage < w.Damage) {
		return
	}
	w.damage++
	mc.faults |= damaged
	if w.Spare == Backup && w.spareName == id {
		w.Tell("its backup is put back")
		mc.directory = w.machines[w.Voters].directory
		return
	}
	left := mc.directory.upTo(uint8(w.Pick(int(mc.directory.length) + 1)))
	w.Tell("its directory has no vote and %d entries", int(left.length))
	mc.directory = memory{term: left.end().term, log: left}
}

// noteWentBack records what so many witnesses know that no election can miss them all.
func (w *world) noteWentBack(id int) {
	mc := &w.machines[id]
	mc.faults |= wentBack
	for _, length := range w.witnessed[:w.Witnesses] {
		knowing := 0
		for _, other := range w.witnessed[:w.Witnesses] {
			if other >= length {
				knowing++
			}
		}
		if isMost := 2*knowing > w.Witnesses; isMost && w.Witnesses > 1 {
			mc.vouched = max(mc.vouched, length)
		}
	}
}

// copyToSpare gives the spare a machine's name, and a copy of its disks.
func (w *world) copyToSpare(id int) bool {
	if w.Spare == NoSpare || w.spareName >= 0 || id == w.Voters {
		return false
	}
	mc, spare := &w.machines[id], &w.machines[w.Voters]
	w.spareName, mc.isCopied = id, true
	spare.directory = mc.directory
	switch w.Spare {
	case Move:
		if w.Maybe(true) {
			w.Tell("the copy is empty")
			spare.directory = memory{}
		}
		spare.faults = damaged | anchorLost
		w.start(w.Voters)
	case Clone:
		spare.anchor = mc.anchor
		for name := range w.Voters {
			w.views[w.Voters][name].anchored = w.views[id][name].anchored
		}
	}
	return true
}

// boot starts a clone.
func (w *world) boot(id int) bool {
	if w.Spare != Clone || id != w.Voters || w.spareName < 0 || w.machines[id].starts > 0 {
		return false
	}
	w.noteWentBack(id)
	w.start(id)
	return true
}

// start reads a machine's disks, completes the last write, and anchors the new process before that speaks.
func (w *world) start(id int) {
	mc := &w.machines[id]
	found := voting.Anchor{IsLost: !mc.anchor.exists, IsMarked: mc.anchor.isMarked, End: mc.anchor.end().basis()}
	m := mc.directory
	if w.Flaw != AnchorsNoVote {
		m.takeLaterVote(&mc.anchor.memory)
	}
	holdsBase := m.shared(&mc.anchor.log) >= mc.anchor.base
	if found.Redoes(m.end().basis(), holdsBase) || (w.Flaw == CutsLogToAnchor && holdsBase) {
		m.log = mc.anchor.log
	}
	switch w.Flaw {
	case IgnoresAnchorsEnd:
		found.End = m.end().basis()
	case TrustsLostAnchor:
		found.IsLost = false
	case LeavesNoMark:
		found.IsMarked = false
	}
	standing := found.Standing(m.end().basis())

	next := mc.anchor
	next.exists, next.isMarked, next.wasLost = true, standing == voting.Suspect, next.wasLost || found.IsLost
	if m.end().isBefore(next.end()) && next.owed.isBefore(next.end()) {
		next.owed = next.end()
	}
	next.memory, next.base = m, m.length
	if w.Maybe(w.mayCrash() && m != mc.directory) {
		w.Tell("its power is cut again as it starts")
		if mc.directory = w.partOfWrite(mc.directory, m); w.Flaw == AnchorsBeforeRedo {
			mc.anchor = next
		}
		w.crash(id, false)
		return
	}
	mc.directory = m
	mc.process = process{memory: m, standing: standing, office: office{role: follower}}
	w.recall(id, &next)
	mc.anchor = next
	w.lastEra = w.highestTerm
	for other := range w.machineCount() {
		if asker := &w.machines[other]; asker.answers != [maxWitnesses]uint8{} {
			w.viewOf(other, id).isNewerThanAnswers = true
		}
	}
	w.Tell([...]string{"%d starts as suspect", "%d starts as intact"}[standing], id)
}

// recall gives a new process its incarnation, and what its anchor has about the names.
func (w *world) recall(id int, next *anchor) {
	if !w.hasRivals() {
		return
	}
	mc := &w.machines[id]
	mc.starts++
	mc.incarnation = mc.starts + (w.tagOf(id)-1)*livesPerMachine
	for name := range w.Voters {
		v := &w.views[id][name]
		v.known = v.anchored
		switch w.Flaw {
		case AnchorsNoHolders:
			v.known.holder, v.known.barrier = 0, position{}
		case AnchorsNoWrites:
			v.known.heard, v.known.writes = 0, 0
		}
	}
	if w.Flaw == KeepsOneLife {
		clear(next.lives[:])
	}
	next.lives[mc.incarnation] = 1
}
