package sequencer

import (
	"maps"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/promise"
)

// An entry's gates say which blocks its requests may have. They are chosen before the fsync, and a disk may then stand
// still for seconds. So a committed entry is held, and no replica decides it until the leader has looked at the clock:
//
//   - If the entry's blocks can still be reached, the leader decides it at once. It tells the others in its next entry,
//     and in a protocol.Decided.
//   - If not, the entry is late. The leader proposes one that places it anew: all held entries then take that one's gates.
//     That entry may be late too, and is treated in the same way.
//   - A new leader cannot know what earlier ones have signed. It commits an empty entry, which tells its own successors that
//     it too may have decided something. Then it decides all held entries as they stand, unless their leaders have said in a
//     protocol.Resigned which of them they never decided. Those it places anew.
//
// The clock only chooses what the leader writes. What an entry comes to follows from the log alone, so replicas agree.
// A late entry has made no promise, so there is nothing to undo.

const (
	// commitAllowance is the part of the cut-off that an entry may spend on its commit, with no further check.
	commitAllowance = 50 * time.Millisecond
	// maxCommitLead is the most by which blocks close earlier because commits are slow. It is a part of maxLead.
	maxCommitLead = 1500 * time.Millisecond
	// leastReach is how long before its seal a block counts as lost, when a new leader inherits an entry for it.
	leastReach = 50 * time.Millisecond
)

// A heldEntry is committed, and not yet decided.
type heldEntry struct {
	at raftlog.EntryID
	*admission.Entry
	placedBy *heldEntry // whose gates count: itself, or the last entry that placed it anew
	stamp    stamp      // zero unless this replica proposed it, in the term that it leads
}

// A stamp is when an entry's gates were chosen, and how long a commit they allow for beyond commitAllowance.
type stamp struct {
	at   time.Time
	lead time.Duration
}

// leadership is the state of a replica for one term in which it leads. It begins before the replica serves.
type leadership struct {
	term  uint64
	clock time.Time // up to which entries have accounted for elapsed time

	opened       bool    // its first entry has been proposed, or there was nothing to inherit
	declared     uint64  // the highest Decided of its entries
	lastProposed uint64  // the index of its last entry
	stamps       []stamp // of its entries that are not yet committed
	placingAnew  bool    // such an entry is among those

	waitingSince time.Time // for the resignations of earlier leaders

	// commitLead is how much earlier blocks close, because commits are slow. It is zero while they are not.
	commitLead time.Duration
}

// Apply is part of raftlog.Machine.
func (s *Sequencer) Apply(at raftlog.EntryID, data []byte) {
	entry, err := admission.DecodeEntry(data)
	if err != nil {
		panic(err) // No later entry may be applied, let alone signed.
	}
	s.decideThrough(entry.Decided)
	held := &heldEntry{at: at, Entry: entry}
	held.placedBy = held
	if l := s.leadership; l != nil && l.term == at.Term {
		held.stamp, l.stamps = l.stamps[0], l.stamps[1:]
		l.placingAnew = l.placingAnew && !entry.PlacesAnew
	}
	s.held = append(s.held, held)
	if !entry.PlacesAnew {
		return
	}
	for i, late := range s.held {
		late.placedBy = held
		if i > 0 { // The book's clock must have passed the whole delay before it dates these promises.
			s.held[0].ElapsedMs += late.ElapsedMs
			late.ElapsedMs = 0
		}
	}
}

// decideThrough gives the book the held entries up to an index, and keeps the replies to this leader's own.
//
// Entries that were placed anew are decided together, and may be all that was in flight. On a busy core that takes
// longer than an election timeout, so a leader sends heartbeats between them. See journal/overload.md.
func (s *Sequencer) decideThrough(index uint64) {
	for count := 0; len(s.held) > 0 && s.held[0].at.Index <= index; count++ {
		if count > 0 {
			s.Replica.SendHeartbeats()
		}
		held := s.held[0]
		s.held[0] = nil
		s.held = s.held[1:]
		held.Windows, held.Stale = held.placedBy.Windows, held.placedBy.Stale
		s.decided = held.at
		s.noteEpoch(promise.Epoch(held.at.Term))

		r := s.serving
		own := r != nil && uint64(r.epoch) == held.at.Term
		s.book.Decide(held.at, held.Entry, func(decisions *admission.Decisions) {
			if own {
				reply := r.takeProposed()
				reply.Decisions, reply.Committed = decisions, s.now
				s.replies = append(s.replies, reply)
			}
		})
		if own {
			r.confirm(len(held.Pauses))
		}
		s.host.Decided(held.at)
	}
}

// decideHeld decides what may be decided: as a follower, what the leader has; as the leader, what is not late.
func (s *Sequencer) decideHeld() {
	if claim := s.claim; len(s.held) > 0 && claim.Index >= s.held[0].at.Index {
		if slices.ContainsFunc(s.held, func(held *heldEntry) bool { return held.at == claim }) {
			s.decideThrough(claim.Index)
		}
	}
	l := s.leadership
	if l == nil {
		return
	}
	if !l.opened {
		s.open()
	}
	inherits := len(s.held) > 0 && s.held[0].placedBy.at.Term < l.term
	if inherits && !l.placingAnew && s.held[len(s.held)-1].at.Term == l.term {
		s.settleInherited()
	}
	for !l.placingAnew && len(s.held) > 0 && s.held[0].placedBy.at.Term == l.term {
		placing := s.held[0].placedBy
		late := s.isLate(placing)
		l.adjustLead(placing, elapsed(placing.stamp.at, s.now), late)
		if late {
			s.placeAnew(max(s.decided.Index, l.declared))
			return
		}
		s.decideThrough(placing.at.Index)
	}
}

// isLate reports whether the leader must not decide requests by the gates of one of its own entries.
func (s *Sequencer) isLate(placing *heldEntry) bool {
	placesRequests := len(placing.Frames) > 0 || placing.PlacesAnew
	if !placesRequests || elapsed(placing.stamp.at, s.now) <= commitAllowance+placing.stamp.lead {
		return false
	}
	for chain, was := range placing.Windows {
		is := s.gate(chain, 0)
		changed := is.First == 0 || is.First > was.First || was.Healthy && !is.Healthy
		if was.First > 0 && changed {
			return true
		}
	}
	return false
}

// adjustLead follows the time that commits take. One stall says nothing about the next commit. But if the entry that
// places others anew is late too, the disks are slow, and without a lead no entry would ever be on time.
func (l *leadership) adjustLead(placing *heldEntry, took time.Duration, late bool) {
	enough := max(took*3/2-commitAllowance, 0)
	switch {
	case !late || !placing.PlacesAnew:
		l.commitLead = min(l.commitLead, enough)
	case placing.stamp.lead < maxCommitLead:
		l.commitLead = min(enough, maxCommitLead)
	default: // This closes every gate, so that the requests are refused.
		l.commitLead = maxLead + time.Millisecond
	}
}

// placeAnew proposes an entry whose gates count for the held entries after an index.
func (s *Sequencer) placeAnew(decided uint64) {
	if !s.mayPropose() {
		return // It is tried again, unless this replica is deposed first.
	}
	entry := s.newEntry()
	entry.Decided, entry.PlacesAnew = decided, true
	s.proposeEntry(entry)
	s.leadership.placingAnew = true
	s.placedAnew++
}

// open proposes a leader's first entry, if it has inherited any that are held.
func (s *Sequencer) open() {
	if len(s.held) > 0 {
		if !s.mayPropose() {
			return
		}
		s.proposeEntry(&admission.Entry{Decided: s.decided.Index})
	}
	s.leadership.opened = true
}

// settleInherited decides the held entries of earlier leaders, or places them anew. This leader's first is committed.
func (s *Sequencer) settleInherited() {
	l := s.leadership
	if l.waitingSince.IsZero() {
		l.waitingSince = s.now
	}
	inherited := s.held[:len(s.held)-1]
	last := inherited[len(inherited)-1].at.Index
	// Only the leader of one of these entries can have decided more than the log says.
	decided, allResigned := s.decided.Index, true
	for _, held := range inherited {
		index, resigned := s.resignations[held.at.Term]
		decided, allResigned = max(decided, index), allResigned && resigned
	}
	mayPlaceAnew := allResigned && s.view != nil
	switch {
	case mayPlaceAnew && decided < last:
		s.placeAnew(decided)
	case !mayPlaceAnew && s.holdsLostBlocks() && s.now.Sub(l.waitingSince) < s.network.Tuning.Election:
		// Those promises would break anyway, so it costs nothing to wait for word from their leader.
	default:
		s.decideThrough(last)
		l.clock = s.now // The time for which the book remembers these promises must not include the wait for them.
	}
}

// holdsLostBlocks reports whether a held entry has requests for a block that its legs could no longer reach.
func (s *Sequencer) holdsLostBlocks() bool {
	for _, held := range s.held {
		for chain, gate := range held.placedBy.Windows {
			sighting := s.chains[chain].best(s.now)
			lost := s.network.Genesis.BlockAt(chain, int64(sighting.ArrivalMs)+leastReach.Milliseconds())
			if len(held.Frames) > 0 && sighting.Known && gate.First > 0 && gate.First <= lost {
				return true
			}
		}
	}
	return false
}

// checkLeadership notices that this replica has begun or ceased to lead.
func (s *Sequencer) checkLeadership() {
	if l := s.leadership; l != nil && !s.Replica.LeadsIn(l.term) {
		s.leadership = nil
		s.resigned = &resignation{protocol.Resigned{Term: l.term, Decided: max(s.decided.Index, l.declared)}, l.lastProposed}
		s.takeResignation(&s.resigned.Resigned)
		s.stopStreaming()
		s.announceDecisions()
	}
	if s.leadership == nil && s.Replica.Leading() {
		s.leadership = &leadership{term: s.Replica.Term(), clock: s.now}
		s.startStreaming()
	}
}

// A resignation is what this replica says of the last term in which it led.
type resignation struct {
	protocol.Resigned
	lastProposed uint64
}

func (s *Sequencer) takeResignation(m *protocol.Resigned) {
	maps.DeleteFunc(s.resignations, func(term, _ uint64) bool { return term < s.decided.Term })
	s.resignations[m.Term] = m.Decided
}

// owesResignation reports whether a later leader may still need this replica's resignation.
func (s *Sequencer) owesResignation() bool {
	return s.resigned != nil && s.decided.Term <= s.resigned.Term
}

// announceDecisions tells the other replicas how far this one has decided, as the leader or as the last leader.
func (s *Sequencer) announceDecisions() {
	for _, peer := range s.peers {
		if s.leadership != nil {
			s.host.Send(peer, &protocol.Decided{Index: s.decided.Index, Term: s.decided.Term})
		}
		if !s.owesResignation() {
			continue
		}
		// One long stall can outlast several leaders, and the successor needs the word of each.
		for _, term := range slices.Sorted(maps.Keys(s.resignations)) {
			s.host.Send(peer, &protocol.Resigned{Term: term, Decided: s.resignations[term]})
		}
	}
	s.announced = s.decided
}

// undecided returns how many entries the log holds that the book has not seen.
func (s *Sequencer) undecided() int { return s.Replica.Pending() + len(s.held) }

// Retire is for a replica that is about to stop. It takes no more requests and hands over. It reports whether the replica
// can now go, which a leader cannot while one of its entries may still have to be placed anew.
func (s *Sequencer) Retire() bool {
	s.retiring = true
	mayGo := s.Replica.Retire()
	switch {
	case s.leadership != nil:
		return mayGo && s.leadership.lastProposed <= s.decided.Index
	case s.owesResignation():
		return mayGo && s.resigned.lastProposed <= s.decided.Index
	}
	return mayGo
}

// elapsed returns the time between two readings of the clock. A monotonic clock may stand still while its machine is
// suspended, and the wall clock does not, so the longer counts.
func elapsed(from, to time.Time) time.Duration {
	return max(to.Sub(from), to.Round(0).Sub(from.Round(0)))
}
