package restart

import (
	"fmt"
	"math/bits"

	"github.com/keelhaul/keelhaul/internal/platform/raftlog/model/explore"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/voting"
)

// trials cuts the power of all machines in a state, and restarts some of them.
type trials struct {
	hasher
	passed map[uint64]struct{} // passed has the hashes of the disks that have been tried.
}

// check restarts each majority alone, and all voters together. None may break a promise. A majority without faults must come
// to commit, and so must all voters if they have lost nothing but anchors.
func (t *trials) check(s *state) error {
	if s.isExcused {
		return nil
	}
	off := *s
	w := &world{Model: t.Model, state: &off, Choices: new(explore.Choices), isTrial: true}
	off.crashes, off.damage, off.lostAnchors, off.cutAnchors, off.rollbacks = 0, 0, 0, 0, 0
	machines := w.Voters
	if w.hasRivals() && off.machines[w.Voters].starts > 0 {
		machines++
	}
	for id := range machines {
		w.powerOff(id)
	}
	key := t.hash(&off)
	if _, hasPassed := t.passed[key]; hasPassed {
		return nil
	}
	t.passed[key] = struct{}{}

	for set := range uint(1) << machines {
		size := bits.OnesCount(set)
		hasNameTwice := set>>w.Voters == 1 && set>>off.spareName&1 == 1
		if hasNameTwice || (size != w.Voters/2+1 && size != w.Voters) {
			continue
		}
		var ids []int
		for id := range machines {
			if set>>id&1 == 1 {
				ids = append(ids, id)
			}
		}
		if v := w.try(off, ids); v != 0 {
			return fmt.Errorf("%w, if all lose power and %v restart", v, ids)
		}
	}
	return nil
}

// try restarts some machines. A majority does without the last witness, which is first silent and then lies.
func (w *world) try(off state, ids []int) Violation {
	isAll := len(ids) == w.Voters
	for _, w.lastWitnessLies = range []bool{false, true} {
		if w.lastWitnessLies && (isAll || w.Witnesses == 0) {
			break
		}
		*w.state = off
		mustServe := true
		for _, id := range ids {
			faults := w.machines[id].faults
			mustServe = mustServe && (faults == 0 || (isAll && faults&^anchorLost == 0)) && !w.isReplaced(id, ids)
		}
		if !w.restart(ids, isAll) && mustServe {
			w.violate(StaysDown)
		}
		if w.violation != 0 {
			break
		}
	}
	v := w.violation
	*w.state = off
	return v
}

// isReplaced reports whether the latest holder of a machine's name in some anchors is a process of another machine.
func (w *world) isReplaced(id int, ids []int) bool {
	var latest identity
	for _, other := range ids {
		if known := w.viewOf(other, id).anchored; !known.barrier.isBefore(latest.barrier) {
			latest = known
		}
	}
	return (latest.holder > livesPerMachine) != (id == w.Voters)
}

// restart starts some machines, lets the one with the best log campaign, and reports whether all come to be trusted.
func (w *world) restart(ids []int, hearsAll bool) bool {
	best, term := ids[0], uint8(0)
	for _, id := range ids {
		w.start(id)
		if term = max(term, w.machines[id].term); w.machines[best].end().isBefore(w.machines[id].end()) {
			best = id
		}
	}
	for range 2 { // The second round spreads what the first has gathered.
		for _, id := range ids {
			w.greet(best, id)
		}
	}
	w.reach(best, term)
	w.campaign(best)
	for witness := range w.Witnesses {
		if witness < w.Witnesses-1 || hearsAll || w.lastWitnessLies {
			w.consult(best, witness)
		}
	}
	for _, id := range ids {
		w.ask(best, id)
	}
	for _, id := range ids {
		w.meet(best, id)
	}
	w.propose(best)
	w.flush(best)
	for range 3 { // The rounds commit the barriers, bring late voters up to date, and tell all.
		for _, id := range ids {
			w.replicate(best, id)
		}
	}
	for _, id := range ids {
		if w.machines[id].standing != voting.Trusted {
			return false
		}
	}
	return true
}
