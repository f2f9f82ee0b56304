package restart

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/platform/raftlog/voting"
)

// This file has what replicas say to each other, apart from their votes.

// greet lets two processes exchange envelopes, and reports whether each takes the other for the process of its name.
// Whatever else they say follows that.
func (w *world) greet(a, b int) bool {
	if !w.hasRivals() {
		return true
	}
	w.hear(b, a)
	w.hear(a, b)
	return w.machines[a].role != down && w.machines[b].role != down
}

// hear gives a process the holders that another knows, and what that one last heard under the process's name.
func (w *world) hear(id, from int) {
	mc, sender := &w.machines[id], &w.machines[from]
	if sender.role == down {
		return
	}
	for name := range w.Voters {
		w.noteHolder(id, name, w.views[from][name].known)
	}
	known := &w.viewOf(id, from).known
	if w.Spare == Clone && sender.standing == voting.Trusted && known.holder == sender.incarnation {
		known.heard, known.writes = sender.incarnation, sender.anchor.lives[sender.incarnation]
		mc.sawLater = mc.sawLater || (sender.hasMovedOn && w.machines[w.Voters].anchor.lives[sender.incarnation] > 0)
	}

	holder, told := w.viewOf(id, id).known.holder, w.viewOf(from, id).known
	var buffer [len(mc.anchor.lives)]voting.Life
	lives := buffer[:0]
	for incarnation, writes := range mc.anchor.lives {
		if writes > 0 {
			lives = append(lives, voting.Life{Incarnation: uint64(incarnation), Writes: uint64(writes)})
		}
	}
	heard := voting.Life{Incarnation: uint64(told.heard), Writes: uint64(told.writes)}
	if mc.anchor.wasLost || !voting.Disowns(lives, uint64(holder), heard) {
		return
	}
	w.Tell("%d is disowned", id)
	if isOfRival := (holder > livesPerMachine) != (id == w.Voters); isOfRival {
		mc.faults |= replaced
	}
	mc.anchor.isMarked, mc.anchor.wasLost = w.Flaw != DisownsWithoutMark, w.Flaw != DisownedAnchorCounts
	if mc.standing == voting.Trusted {
		w.powerOff(id)
	} else if mc.standing == voting.Intact {
		mc.standing = voting.Suspect
		w.leaveOffice(id)
	}
}

// noteHolder keeps the later of two holders. A process that loses its name needs a later barrier.
func (w *world) noteHolder(id, name int, claim identity) {
	known, mc := &w.views[id][name].known, &w.machines[id]
	if !known.barrier.isBefore(claim.barrier) && (known.barrier != claim.barrier || known.holder >= claim.holder) {
		return
	}
	if name == w.nameOf(id) && known.holder != claim.holder && mc.standing != voting.Trusted {
		mc.heldSince = claim.barrier
	}
	known.holder, known.barrier = claim.holder, claim.barrier
}

// canTalk reports whether two machines run, under different names.
func (w *world) canTalk(a, b int) bool {
	return w.machines[a].role != down && w.machines[b].role != down && w.nameOf(a) != w.nameOf(b)
}

func (w *world) leaveOffice(id int) {
	w.machines[id].office = office{role: follower}
	for name := range w.Voters {
		w.views[id][name].peer = peer{}
	}
}

// reach makes a replica a follower in a later term.
func (w *world) reach(id int, term uint8) {
	if mc := &w.machines[id]; term > mc.term {
		mc.term, mc.hasVoted = term, false
		w.leaveOffice(id)
	}
}

// meet lets a leader learn of a process, and forget what the last one under that name has acknowledged. If it knows the
// process already, they only exchange envelopes.
func (w *world) meet(a, b int) bool {
	if w.machines[a].role != leader || !w.canTalk(a, b) {
		return false
	}
	if p := &w.viewOf(a, b).peer; w.greet(a, b) && w.machines[a].role == leader && p.machine != w.tagOf(b) {
		*p = peer{machine: w.tagOf(b)}
	}
	return true
}

// propose makes a leader append an entry, which is a barrier for each process that it knows and that needs one.
func (w *world) propose(a int) bool {
	mc := &w.machines[a]
	if mc.role != leader || (mc.length >= w.Entries && !w.isTrial) {
		return false
	}
	mc.length++
	mc.entries[mc.length] = entry(mc.term<<authorBits | mc.author)
	for id := range w.machineCount() {
		other := &w.machines[id]
		if other.role == down || other.standing == voting.Trusted || other.barriers[mc.term] != 0 || w.viewOf(a, id).machine != w.tagOf(id) {
			continue
		}
		if w.hasRivals() && !w.giveName(a, id) {
			continue
		}
		other.barriers[mc.term] = mc.length
		if p := &w.viewOf(a, id).peer; p.awaitsBarrier {
			p.awaitsBarrier, mc.awaitsAll = false, mc.length
		}
	}
	return true
}

// giveName makes a process the holder as of the leader's last entry, if it knows the holder that it succeeds.
func (w *world) giveName(a, id int) bool {
	claim := identity{holder: w.machines[id].incarnation, barrier: w.machines[a].end()}
	known := w.viewOf(a, id).known
	if known.holder != claim.holder && (w.viewOf(id, id).known.holder != known.holder || !known.barrier.isBefore(claim.barrier)) {
		return false
	}
	w.noteHolder(a, w.nameOf(id), claim)
	return true
}

// flush makes a leader's own entries durable, and so lets it count itself.
func (w *world) flush(a int) bool {
	mc := &w.machines[a]
	if mc.role != leader || w.viewOf(a, a).match == mc.length {
		return false
	}
	w.write(a, func() { w.acknowledge(a, a, mc.length) })
	return true
}

// replicate makes a leader bring another replica's log up to some index, and receive the acknowledgement.
func (w *world) replicate(a, b int) bool {
	mc, to := &w.machines[a], &w.machines[b]
	if mc.role != leader || !w.canTalk(a, b) {
		return false
	}
	p := &w.viewOf(a, b).peer
	if p.machine != w.tagOf(b) || to.term > mc.term || (to.standing != voting.Trusted && !p.isCleared) {
		return false
	}
	if !w.greet(a, b) || mc.role != leader {
		return true
	}
	index := mc.length
	if !w.isTrial {
		index -= uint8(w.Pick(int(mc.length-max(p.match, 1)) + 1))
	}
	w.Tell("up to %d", int(index))
	w.reach(b, mc.term)
	w.leaveOffice(b)
	if kept := to.shared(&mc.log); kept < index {
		to.log = to.upTo(kept)
		copy(to.entries[kept+1:], mc.entries[kept+1:index+1])
		to.length = index
	}
	w.require(to.holds(&mc.log, index), LogsDiffer)
	w.write(b, func() {
		w.checkTrust(b, min(index, mc.commit))
		w.acknowledge(a, b, index)
	})
	return true
}

// checkTrust makes a process trusted if its barrier is among the first entries, which are committed and on its disk. It
// clears the anchor's mark first.
func (w *world) checkTrust(id int, commit uint8) {
	mc := &w.machines[id]
	if mc.standing == voting.Trusted || w.viewOf(id, id).known.holder != mc.incarnation {
		return
	}
	for index := uint8(1); index <= commit; index++ {
		if at := mc.at(index); mc.barriers[at.term] == index && !at.isBefore(mc.heldSince) {
			w.require(!w.hasForgotten(id), CountedTooEarly)
			next := mc.anchor
			next.isMarked, next.wasLost, next.owed = false, false, position{}
			if w.hasRivals() && w.Flaw != KeepsEveryLife {
				clear(next.lives[:])
				next.lives[mc.incarnation] = mc.anchor.lives[mc.incarnation]
			}
			w.writeAnchor(id, next)
			mc.standing, mc.barriers, mc.heldSince = voting.Trusted, [maxTerms + 1]uint8{}, position{}
			mc.faults, mc.vouched = 0, 0
			return
		}
	}
}

// hasForgotten reports whether a process lacks a committed entry that was acknowledged under its name.
func (w *world) hasForgotten(id int) bool {
	return !w.machines[id].holds(&w.committed, w.machines[w.nameOf(id)].acknowledged)
}

// acknowledge gives leader a the acknowledgement of b, and lets it commit.
func (w *world) acknowledge(a, b int, index uint8) {
	mc := &w.machines[a]
	w.viewOf(a, b).match = index
	if rival := w.Voters + w.spareName - b; w.hasRivals() && w.nameOf(b) == w.spareName && w.machines[rival].starts > 0 {
		w.machines[rival].faults |= replaced
	}
	var buffer [maxVoters]uint8
	matches := buffer[:w.Voters]
	lacksBarrier := false
	for name := range matches {
		matches[name], lacksBarrier = w.views[a][name].match, lacksBarrier || w.views[a][name].awaitsBarrier
	}
	slices.Sort(matches)
	reached := matches[(w.Voters-1)/2]
	if !lacksBarrier && matches[0] >= mc.awaitsAll && reached > mc.commit && mc.at(reached).term == mc.term {
		w.commitUpTo(a, reached)
	}
	w.checkTrust(a, min(mc.commit, w.viewOf(a, a).match))
}

// commitUpTo commits a leader's first entries. It may sign them at once.
func (w *world) commitUpTo(a int, index uint8) {
	mc := &w.machines[a]
	mc.commit, mc.awaitsAll = index, 0
	w.Tell("%d commits entry %d", a, int(index))
	agrees := mc.holds(&w.committed, min(index, w.committed.length))
	w.require(agrees, SignedTwice)
	if agrees && index > w.committed.length {
		w.committed, w.committedIn = mc.upTo(index), mc.term
	}
	for id := range w.machineCount() {
		other := &w.machines[id]
		if id < w.Voters && agrees {
			other.acknowledged = max(other.acknowledged, min(index, w.views[a][id].match))
		}
		if barrier := other.barriers[mc.term]; barrier != 0 && barrier <= index && w.viewOf(a, id).machine == w.tagOf(id) {
			w.viewOf(a, id).isCleared = true
		}
	}
	w.confront(a)
}

// learn lets a witness see all that is committed.
func (w *world) learn(witness int) bool {
	isNews := w.witnessed[witness] < w.committed.length && !w.isExcused
	w.witnessed[witness] = w.committed.length
	return isNews
}

// confront lets each witness return to a leader that has just committed. It must stop the leader exactly if their histories
// differ. Members have no eras, and compare hashes, which cannot go wrong.
func (w *world) confront(a int) {
	if !w.HasEras {
		return
	}
	mc := &w.machines[a]
	termAt := func(index uint64) uint64 { return uint64(mc.at(uint8(index)).term) }
	for _, length := range w.witnessed[:w.Witnesses] {
		differs := !mc.holds(&w.committed, min(length, mc.commit))
		if voting.Contradicts(w.committed.at(length).basis(), mc.at(mc.commit).basis(), termAt) != differs {
			w.violate(MisjudgedFork)
		}
	}
}
