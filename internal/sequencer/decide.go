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

// An entry's block windows say which blocks its requests may get. The leader chooses the windows before the fsync, and
// a disk may then stall for seconds. So a committed entry is held, and no replica decides the entry until the leader
// has checked the time:
//
//   - If the entry's blocks can still be reached, the leader decides the entry at once. The followers learn of that
//     from the leader's next entry, and from a protocol.Decided.
//   - If not, the entry is late. The leader proposes an entry that places it anew: all held entries then take the
//     windows of the new entry. The new entry may be late too, and is treated in the same way.
//   - A new leader cannot know what earlier leaders have signed. The new leader commits an empty entry, which shows its
//     own successors that it too may have decided something. Then the new leader decides all held entries unchanged,
//     unless their leaders have each said in a protocol.Resigned which entries they never decided. Those entries are
//     placed anew.
//
// The clock only chooses what the leader writes. The decisions follow from the log alone, so the replicas agree. A late
// entry has made no promise, so there is nothing to undo.

const (
	// commitAllowance is the part of the cut-off that an entry may spend on its commit, with no further check.
	commitAllowance = 50 * time.Millisecond
	// maxCommitLead is the most by which blocks close earlier because commits are slow. It is a part of maxLead.
	maxCommitLead = 1500 * time.Millisecond
	// closingCommitLead exceeds maxLead, so as a commit lead it closes every block window, and requests are refused.
	closingCommitLead = maxLead + time.Millisecond
	// lostBlockMargin is how long before its seal a block counts as lost, when a new leader inherits an entry for it.
	lostBlockMargin = 50 * time.Millisecond
)

// A heldEntry is an entry that is committed and not yet decided.
type heldEntry struct {
	at raftlog.EntryID
	*admission.Entry
	// placedBy is the entry whose block windows count: this entry, or the last entry that placed it anew.
	placedBy *heldEntry
	// proposal is zero unless this replica proposed the entry, in the term that the replica now leads.
	proposal proposalTime
}

// A proposalTime says when an entry's block windows were chosen, and how slow a commit they allow for.
type proposalTime struct {
	at         time.Time
	commitLead time.Duration // the time allowed beyond commitAllowance
}

// A leadership is the state of a replica for one term in which the replica leads. A leadership begins before the
// replica serves, because the entries of earlier leaders must be decided first. See leaderState for the rest.
type leadership struct {
	term uint64
	// accountedUntil is the time up to which the ElapsedMs of this leader's entries has advanced the book's clock.
	accountedUntil time.Time

	opened          bool           // the term's first entry has been proposed, or there was nothing to inherit
	declaredDecided uint64         // the highest Entry.Decided that this leader has proposed
	lastProposed    uint64         // the index of this leader's last entry
	uncommitted     []proposalTime // one for each entry that is proposed and not yet committed, oldest first
	placingAnew     bool           // one of the uncommitted entries places the held entries anew

	// waitingSince is when this leader began to wait for the resignations of earlier leaders.
	waitingSince time.Time

	// commitLead is how much earlier blocks close because commits are slow. It is zero while commits are fast.
	commitLead time.Duration
}

// Apply is part of raftlog.Machine. Apply holds a committed entry, and decides the earlier entries that the new entry
// declares to be decided.
func (s *Sequencer) Apply(at raftlog.EntryID, data []byte) {
	entry, err := admission.DecodeEntry(data)
	if err != nil {
		panic(err) // No later entry may be applied, let alone signed.
	}
	s.decideThrough(entry.Decided)
	held := &heldEntry{at: at, Entry: entry}
	held.placedBy = held
	if l := s.leadership; l != nil && l.term == at.Term {
		held.proposal = l.uncommitted[0]
		l.uncommitted = l.uncommitted[1:]
		l.placingAnew = l.placingAnew && !entry.PlacesAnew
	}
	s.held = append(s.held, held)
	if !entry.PlacesAnew {
		return
	}
	for i, late := range s.held {
		late.placedBy = held
		if i > 0 { // The book's clock must have passed the whole delay before the book dates these promises.
			s.held[0].ElapsedMs += late.ElapsedMs
			late.ElapsedMs = 0
		}
	}
}

// decide gives the book the held entries that may be decided now. A follower decides what the leader has decided. The
// leader decides the entries that are not late, and places the others anew.
func (s *Sequencer) decide() {
	s.followLeaderDecisions()
	l := s.leadership
	if l == nil {
		return
	}
	if !l.opened {
		s.openTerm()
	}
	if len(s.held) > 0 && !l.placingAnew {
		hasInherited := s.held[0].placedBy.at.Term < l.term
		firstEntryCommitted := s.held[len(s.held)-1].at.Term == l.term
		if hasInherited && firstEntryCommitted {
			s.resolveInherited()
		}
	}
	for !l.placingAnew && len(s.held) > 0 && s.held[0].placedBy.at.Term == l.term {
		placing := s.held[0].placedBy
		late := s.isLate(placing)
		l.adjustCommitLead(placing, elapsed(placing.proposal.at, s.now), late)
		if late {
			s.placeAnew(max(s.decided.Index, l.declaredDecided))
			return
		}
		s.decideThrough(placing.at.Index)
	}
}

// followLeaderDecisions decides up to the entry that the newest protocol.Decided names, if that very entry is held.
func (s *Sequencer) followLeaderDecisions() {
	last := s.leaderDecided
	if len(s.held) == 0 || last.Index < s.held[0].at.Index {
		return
	}
	if slices.ContainsFunc(s.held, func(held *heldEntry) bool { return held.at == last }) {
		s.decideThrough(last.Index)
	}
}

// decideThrough gives the book the held entries up to an index.
//
// Entries that were placed anew are decided together, and may be all that was in flight. On a busy core that takes
// longer than an election timeout, so a leader sends Raft heartbeats between the entries. See journal/overload.md.
func (s *Sequencer) decideThrough(index uint64) {
	for count := 0; len(s.held) > 0 && s.held[0].at.Index <= index; count++ {
		if count > 0 {
			s.Replica.SendHeartbeats()
		}
		held := s.held[0]
		s.held[0] = nil
		s.held = s.held[1:]
		s.decideEntry(held)
	}
}

// decideEntry gives the book one entry. If this replica proposed the entry and still serves, the reply of each frame
// gets the frame's decisions, and then waits in s.replies to be signed.
func (s *Sequencer) decideEntry(held *heldEntry) {
	held.Windows = held.placedBy.Windows
	held.Stale = held.placedBy.Stale
	s.decided = held.at
	s.countLeaderChange(promise.Epoch(held.at.Term))

	serving := s.serving
	isOwn := serving != nil && uint64(serving.epoch) == held.at.Term
	frame := 0
	s.book.Decide(held.at, held.Entry, func(decisions *admission.Decisions) {
		if !isOwn {
			return
		}
		reply := serving.takeReply(loggedFrame{entry: held.at.Index, frame: frame, bytes: len(held.Frames[frame])})
		reply.Decisions = decisions
		reply.Committed = s.now
		s.replies = append(s.replies, reply)
		frame++
	})
	if isOwn {
		serving.confirmPauses(len(held.Pauses))
	}
	s.host.Decided(held.at)
}

// isLate reports whether the leader must not decide requests by the block windows of one of its own entries. An entry
// is late if its commit was slow, and one of its open windows has since closed, moved on or become unhealthy.
func (s *Sequencer) isLate(placing *heldEntry) bool {
	placesRequests := len(placing.Frames) > 0 || placing.PlacesAnew
	if !placesRequests || elapsed(placing.proposal.at, s.now) <= commitAllowance+placing.proposal.commitLead {
		return false
	}
	for chain, proposed := range placing.Windows {
		current := s.blockWindow(chain, 0)
		wasOpen := proposed.First > 0
		blockHasClosed := current.First == 0 || current.First > proposed.First
		becameUnhealthy := proposed.Healthy && !current.Healthy
		outdated := blockHasClosed || becameUnhealthy
		if wasOpen && outdated {
			return true
		}
	}
	return false
}

// adjustCommitLead makes the commit lead follow the time that commits take. One stall says nothing about the next
// commit, so one late entry never raises the lead. But if the entry that places others anew is late too, the disks are
// slow, and without a lead no entry would ever be on time.
func (l *leadership) adjustCommitLead(placing *heldEntry, took time.Duration, late bool) {
	allowedCommit := took * 3 / 2 // The next commit may take half as long again as this one.
	enough := max(allowedCommit-commitAllowance, 0)
	switch {
	case !late || !placing.PlacesAnew:
		l.commitLead = min(l.commitLead, enough)
	case placing.proposal.commitLead < maxCommitLead:
		l.commitLead = min(enough, maxCommitLead)
	default:
		l.commitLead = closingCommitLead
	}
}

// placeAnew proposes an entry whose block windows count for the held entries after the index decided.
func (s *Sequencer) placeAnew(decided uint64) {
	if !s.mayPropose() {
		return // The next Flush tries again, unless this replica is deposed first.
	}
	entry := s.newEntry()
	entry.Decided = decided
	entry.PlacesAnew = true
	s.proposeEntry(entry)
	s.leadership.placingAnew = true
	s.placedAnew++
}

// openTerm proposes a new leader's first, empty entry, if the leader has inherited held entries.
func (s *Sequencer) openTerm() {
	if len(s.held) > 0 {
		if !s.mayPropose() {
			return
		}
		s.proposeEntry(&admission.Entry{Decided: s.decided.Index})
	}
	s.leadership.opened = true
}

// resolveInherited decides the held entries of earlier leaders, or places them anew. This leader's first entry must be
// committed, and is the last held entry.
func (s *Sequencer) resolveInherited() {
	l := s.leadership
	if l.waitingSince.IsZero() {
		l.waitingSince = s.now
	}
	inherited := s.held[:len(s.held)-1]
	last := inherited[len(inherited)-1].at.Index
	// Only the leader of one of the inherited entries can have decided more than the log says.
	decided := s.decided.Index
	allResigned := true
	for _, held := range inherited {
		index, resigned := s.resignations[held.at.Term]
		decided = max(decided, index)
		allResigned = allResigned && resigned
	}
	mayPlaceAnew := allResigned && s.settlement != nil
	switch {
	case mayPlaceAnew && decided < last:
		s.placeAnew(decided)
	case !mayPlaceAnew && s.holdsLostBlocks() && s.now.Sub(l.waitingSince) < s.network.Tuning.Election:
		// Promises for lost blocks would break anyway, so waiting for the resignations costs nothing.
	default:
		s.decideThrough(last)
		// The time for which the book remembers these promises must not include the wait for their decision.
		l.accountedUntil = s.now
	}
}

// holdsLostBlocks reports whether a held entry has requests for a block that their legs could no longer reach.
func (s *Sequencer) holdsLostBlocks() bool {
	for _, held := range s.held {
		for chain, window := range held.placedBy.Windows {
			status := s.chains[chain].bestStatus(s.now)
			lastLost := s.network.Genesis.BlockAt(chain, int64(status.ArrivalMs)+lostBlockMargin.Milliseconds())
			placesRequests := len(held.Frames) > 0 && window.First > 0
			if placesRequests && status.Known && window.First <= lastLost {
				return true
			}
		}
	}
	return false
}

// updateLeadership notices that this replica has begun or ceased to lead. A replica that ceases to lead resigns.
func (s *Sequencer) updateLeadership() {
	if l := s.leadership; l != nil && !s.Replica.LeadsIn(l.term) {
		s.leadership = nil
		s.resigned = &resignation{
			Resigned:     protocol.Resigned{Term: l.term, Decided: max(s.decided.Index, l.declaredDecided)},
			lastProposed: l.lastProposed,
		}
		s.handleResignation(&s.resigned.Resigned)
		s.stopStreaming()
		s.announceDecisions()
	}
	if s.leadership == nil && s.Replica.Leading() {
		s.leadership = &leadership{term: s.Replica.Term(), accountedUntil: s.now}
		s.startStreaming()
	}
}

// A resignation says how far this replica decided in the last term that it led. The replica signed nothing beyond that
// index, so a successor may place the later entries anew.
type resignation struct {
	protocol.Resigned
	lastProposed uint64 // the index of the last entry that the replica proposed in the term
}

// handleResignation keeps a resignation, and forgets those of the terms that are wholly decided.
func (s *Sequencer) handleResignation(m *protocol.Resigned) {
	maps.DeleteFunc(s.resignations, func(term, _ uint64) bool { return term < s.decided.Term })
	s.resignations[m.Term] = m.Decided
}

// owesResignation reports whether a later leader may still need this replica's resignation.
func (s *Sequencer) owesResignation() bool {
	return s.resigned != nil && s.decided.Term <= s.resigned.Term
}

// announceIfIdle announces the leader's new decisions at once if no entry is in flight that would carry them.
func (s *Sequencer) announceIfIdle() {
	if s.leadership != nil && s.undecided() == 0 && s.announced != s.decided {
		s.announceDecisions()
	}
}

// announceDecisions sends the other replicas how far this replica has decided, as the leader or as a former leader.
func (s *Sequencer) announceDecisions() {
	for _, peer := range s.peers {
		if s.leadership != nil {
			s.host.Send(peer, &protocol.Decided{Index: s.decided.Index, Term: s.decided.Term})
		}
		if !s.owesResignation() {
			continue
		}
		// One long stall can outlast several leaders, and the successor needs the resignation of each.
		for _, term := range slices.Sorted(maps.Keys(s.resignations)) {
			s.host.Send(peer, &protocol.Resigned{Term: term, Decided: s.resignations[term]})
		}
	}
	s.announced = s.decided
}

// undecided returns how many entries of the log the book has not decided.
func (s *Sequencer) undecided() int { return s.Replica.Pending() + len(s.held) }

// Retire prepares the replica to stop: the replica takes no more requests, and hands over the leadership. Retire
// reports whether the replica may stop now. A leader may not while one of its entries may have to be placed anew.
func (s *Sequencer) Retire() bool {
	s.retiring = true
	mayStop := s.Replica.Retire()
	switch {
	case s.leadership != nil:
		return mayStop && s.leadership.lastProposed <= s.decided.Index
	case s.owesResignation():
		return mayStop && s.resigned.lastProposed <= s.decided.Index
	}
	return mayStop
}

// elapsed returns the time between two readings of the clock. A monotonic clock may stop while its machine is
// suspended, and the wall clock does not, so the longer of their two differences counts.
func elapsed(from, to time.Time) time.Duration {
	return max(to.Sub(from), to.Round(0).Sub(from.Round(0)))
}
