package sequencer

import (
	"errors"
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
//   - If the entry's blocks can still be reached, the leader asks the replicas for a permit (permits.go), checks the
//     time again, and decides the entry. The followers learn of that from the leader's next entry, and from a
//     protocol.Decided.
//   - If not, the entry is late. The leader proposes an entry that places it anew: all held entries then take the
//     windows of the new entry. The new entry may be late too, and is treated in the same way.
//   - A new leader inherits the held entries of earlier leaders. Those that may have been decided and signed it must
//     decide unchanged, which yields the same promises again, and it places the others anew. The permits tell the two
//     kinds apart. So do resignations, more exactly, if there is one from the leader of every term among the entries.
//     A resignation (protocol.Resigned) names the last entry that a former leader decided.
//
// Before a new leader decides an inherited entry, it commits an empty entry of its own term, because deciding leaves no
// trace in the log. Suppose that leader B decided an entry of leader A unchanged, sent out its legs and died, with no
// entry of its own in the log. Leader C would find only A's term among the held entries. With A's resignation, C would
// place the entry anew, and give the same requests other positions than B did. B's empty entry prevents that: C finds
// B's term among the held entries too, and so also needs B's resignation.
//
// The clock only chooses what the leader writes. The decisions follow from the log alone, so the replicas agree. A late
// entry has made no promise, so there is nothing to undo.
//
// Each replica keeps the last entry that its own book has decided in Sequencer.decided. The leader passes that value on
// in two ways. Each new entry carries it in Entry.Decided. A protocol.Decided message carries it too
// (Sequencer.announced is the last one sent, and Sequencer.leaderDecided the last one received).
//
// The book has a clock of its own, Book.ClockMs, which is the same on every replica. Each entry advances that clock by
// Entry.ElapsedMs, the time that the leader measured since its previous entry.

const (
	// commitAllowance is how long a commit may take before isLate checks the entry's block windows. The allowance is a
	// part of Tuning.Cutoff, the time between a block's cut-off and its seal.
	commitAllowance = 50 * time.Millisecond
	// maxCommitMargin bounds the commit margin, which is the time by which cut-offs are moved earlier while commits are
	// slow. The rest of maxExtraMargin is left for a chain's backlog.
	maxCommitMargin = 1800 * time.Millisecond
	// verySlowCommit is the time of a commit, or the commit margin, above which the disks count as very slow.
	verySlowCommit = time.Second
	// closingCommitMargin exceeds maxExtraMargin, so as a commit margin it closes every block window, and requests are
	// refused.
	closingCommitMargin = maxExtraMargin + time.Millisecond
	// lostBlockMargin is how long before its seal a block counts as lost, which means that the legs of an inherited
	// entry could no longer reach the block.
	lostBlockMargin = 50 * time.Millisecond
	// decidedBytesPerFlush is the size of the requests after which a leader leaves further entries to the next Flush.
	// After a stall, all that was in flight is due at once, and would hold the event loop for longer than an election.
	decidedBytesPerFlush = fullEntryBytes
)

// A heldEntry is an entry that is committed and not yet decided.
type heldEntry struct {
	at raftlog.EntryID
	*admission.Entry
	// windowSource is the entry whose block windows count: this entry, or the last entry that placed it anew.
	windowSource *heldEntry
	// proposal is zero unless this replica proposed the entry, in the term that the replica now leads.
	proposal proposalTime
}

// A proposalTime says when an entry's block windows were chosen, and how slow a commit they allow for.
type proposalTime struct {
	at           time.Time
	commitMargin time.Duration // the time allowed beyond commitAllowance
}

// A leadership is what a replica needs to propose and decide entries in one term in which it is the Raft leader.
//
// Leading and serving are two stages. Sequencer.leadership is set as soon as the replica leads. Sequencer.serving,
// which holds the gateways' frames, is set only once the inherited entries are decided and the leader takes requests.
type leadership struct {
	term uint64
	// accountedUntil is the local time from which the next entry's ElapsedMs is measured. The book reads no real clock.
	// The book's clock, Book.ClockMs, is the sum of the ElapsedMs of all decided entries.
	accountedUntil time.Time

	opened       bool           // the term's first entry has been proposed, or there was nothing to inherit
	lastProposed uint64         // the index of this leader's last entry
	uncommitted  []proposalTime // one for each entry that is proposed and not yet committed, oldest first
	placingAnew  bool           // one of the uncommitted entries places the held entries anew

	permits permits
	// confirmed is the last entry that this leader has resolved to decide as it stands. The book may not be there yet.
	confirmed uint64

	// waitingSince is when this leader began to wait for the resignations of earlier leaders.
	waitingSince time.Time

	// commitMargin is how much earlier blocks close because commits are slow. It is zero while commits are fast.
	commitMargin time.Duration
	// verySlowAt is when a very slow commit last ended.
	verySlowAt time.Time
}

// disksAreVerySlow reports whether commit after commit takes over verySlowCommit.
func (leader *leadership) disksAreVerySlow() bool { return leader.commitMargin > verySlowCommit }

// Apply is part of raftlog.StateMachine. Apply holds a committed entry, and decides the earlier entries that the new
// entry declares to be decided.
func (s *Sequencer) Apply(at raftlog.EntryID, data []byte) {
	entry, err := admission.DecodeEntry(data)
	if err != nil {
		panic(err) // No later entry may be applied, let alone signed.
	}
	if entry.PlacesAnew && entry.Decided < s.decided.Index {
		s.diverged = true
		s.Replica.Abort(errors.New("this disk holds promises that an override gave up; keep a copy, empty the data directory and start again"))
	}
	if s.diverged {
		return
	}
	s.decideThrough(entry.Decided)
	held := &heldEntry{at: at, Entry: entry}
	held.windowSource = held
	if leader := s.leadership; leader != nil && leader.term == at.Term {
		held.proposal = leader.uncommitted[0]
		leader.uncommitted = leader.uncommitted[1:]
		leader.placingAnew = leader.placingAnew && !entry.PlacesAnew
	}
	s.held = append(s.held, held)
	if !entry.PlacesAnew {
		return
	}
	for i, late := range s.held {
		late.windowSource = held
		if i > 0 {
			// The book stamps each promise with Book.ClockMs, and answers repeats for a fixed time from that stamp. If
			// the stall advanced that clock after the stamp, the stall would use up some of that time before the
			// promise was even signed. So the ElapsedMs of all held entries move to the first, which is decided first.
			s.held[0].ElapsedMs += late.ElapsedMs
			late.ElapsedMs = 0
		}
	}
}

// decide gives the book the held entries that may be decided now. A follower decides what the leader has decided. The
// leader decides the entries that are not late, and places the others anew.
func (s *Sequencer) decide() {
	s.followLeaderDecisions()
	leader := s.leadership
	if leader == nil {
		return
	}
	if !leader.opened {
		s.openTerm()
	}
	for budget := decidedBytesPerFlush; len(s.held) > 0; {
		next := s.held[0]
		if next.at.Index > leader.confirmed {
			s.confirmNext()
		}
		if next.at.Index > leader.confirmed {
			return
		}
		if budget <= 0 {
			s.host.Wake()
			return
		}
		if budget < decidedBytesPerFlush {
			s.Replica.SendHeartbeats() // On a busy core, even a few entries may take as long as an election timeout.
		}
		for _, frame := range next.Frames {
			budget -= len(frame)
		}
		s.decideThrough(next.at.Index)
	}
}

// confirmNext confirms the first held entry and those that share its block windows, if they are on time and the leader
// has a permit. Otherwise it asks for the permit, or places the held entries anew.
func (s *Sequencer) confirmNext() {
	leader := s.leadership
	source := s.held[0].windowSource
	switch {
	case leader.placingAnew:
	case source.at.Term < leader.term:
		if firstEntryCommitted := s.held[len(s.held)-1].at.Term == leader.term; firstEntryCommitted {
			s.resolveInherited()
		}
	case s.isLate(source):
		leader.adjustCommitMargin(source, s.now, true)
		s.allowForLinks()
		s.placeAnew()
	default:
		s.askForPermits(s.lastOnTime())
		if s.hasPermit(source.at.Index) {
			leader.adjustCommitMargin(source, s.now, false)
			leader.confirmed = source.at.Index
		}
	}
}

// lastOnTime returns the index of the last held entry before the first late one. A permit for a late entry would make a
// successor keep that entry's blocks.
func (s *Sequencer) lastOnTime() (index uint64) {
	for _, held := range s.held {
		if s.isLate(held.windowSource) {
			break
		}
		index = held.at.Index
	}
	return index
}

// followLeaderDecisions decides up to the entry that the newest protocol.Decided names, if that very entry is held.
func (s *Sequencer) followLeaderDecisions() {
	last := raftlog.EntryID{Index: s.leaderDecided.Index, Term: s.leaderDecided.Term}
	if len(s.held) == 0 || last.Index < s.held[0].at.Index {
		return
	}
	if slices.ContainsFunc(s.held, func(held *heldEntry) bool { return held.at == last }) {
		s.decideThrough(last.Index)
	}
}

// decideThrough gives the book the held entries up to an index.
func (s *Sequencer) decideThrough(index uint64) {
	for len(s.held) > 0 && s.held[0].at.Index <= index {
		held := s.held[0]
		s.held[0] = nil
		s.held = s.held[1:]
		s.decideEntry(held)
	}
}

// decideEntry gives the book one entry. If this replica proposed the entry and still serves, the reply of each frame
// gets the frame's decisions, and then waits in s.replies to be signed.
func (s *Sequencer) decideEntry(held *heldEntry) {
	held.Windows = held.windowSource.Windows
	held.Stale = held.windowSource.Stale
	s.decided = held.at
	s.partlyDecided = held.windowSource != held
	s.countLeaderChange(promise.Epoch(held.at.Term))

	serving := s.serving
	isOwn := serving != nil && uint64(serving.epoch) == held.at.Term
	frame := 0
	firstSequence := s.book.NextSequence
	s.book.Decide(held.at, held.Entry, func(decisions *admission.Decisions) {
		if !isOwn {
			return
		}
		reply := serving.takeReply(loggedFrame{entry: held.at.Index, frame: frame, bytes: len(held.Frames[frame])})
		reply.Decisions = decisions
		reply.Decided = s.now
		reply.awaited = s.legsToAwait()
		s.replies = append(s.replies, reply)
		frame++
	})
	if s.book.NextSequence > firstSequence {
		s.basis = protocol.Basis(held.windowSource.at)
	}
	mayRefuseLogged := len(held.Frames) > 0 && (held.windowSource != held || held.at.Term > s.refusalBasis.Term)
	if mayRefuseLogged || len(held.Pauses) > 0 {
		s.refusalBasis = protocol.Basis(held.windowSource.at)
	}
	if isOwn {
		serving.confirmPauses(len(held.Pauses))
	}
	s.compareWithLeader()
	s.host.Decided(held.at)
}

// decidedMessage describes the book as of the last decided entry.
func (s *Sequencer) decidedMessage() protocol.Decided {
	at := s.decided
	return protocol.Decided{Index: at.Index, Term: at.Term, Next: s.book.NextSequence, ClockMs: s.book.ClockMs}
}

// handleDecided keeps an announcement of how far the leader has decided, or a voter's description of its book.
func (s *Sequencer) handleDecided(from string, m *protocol.Decided) {
	if from != s.Replica.Leader() {
		s.witnesses.votersBooks[from] = *m
		return
	}
	s.leaderDecided = *m
	if s.toCompare == nil || m.Index < s.toCompare.Index {
		s.toCompare = m
	}
	s.compareWithLeader()
}

// compareWithLeader stops the replica if its book differs from the leader's at the same entry. Disks that were restored
// from a backup can elect a leader in a term that the lost history had used too. Raft then takes the entries of the two
// histories for the same, should a disk of the lost one come back.
func (s *Sequencer) compareWithLeader() {
	own, leaders := s.decidedMessage(), s.toCompare
	if leaders == nil || own.Index < leaders.Index {
		return
	}
	s.toCompare = nil
	if own.Differs(*leaders) {
		s.diverged = true
		s.Replica.Abort(errors.New("this disk and the leader's hold two different histories; keep a copy of each, and see Disaster in docs/operating.md"))
	}
	// A book that is ahead of the leader's passes too: a new leader needs trusted followers before it can decide more.
	s.isCompared = s.isCompared || !s.diverged
}

// isLate reports whether the leader must not decide requests by the block windows of source, one of its own entries. An
// entry is late if its commit was slow, and one of its block windows that was open has since closed, moved on to a
// later block or become unhealthy.
func (s *Sequencer) isLate(source *heldEntry) bool {
	hasRequests := len(source.Frames) > 0 || source.PlacesAnew
	if !hasRequests || elapsed(source.proposal.at, s.now) <= commitAllowance+source.proposal.commitMargin {
		return false
	}
	for chain, proposed := range source.Windows {
		current := s.blockWindow(chain, 0)
		wasOpen := proposed.First > 0 // A closed block window has First == 0.
		blockHasClosed := current.First == 0 || current.First > proposed.First
		becameUnhealthy := proposed.Healthy && !current.Healthy
		outdated := blockHasClosed || becameUnhealthy
		if wasOpen && outdated {
			return true
		}
	}
	return false
}

// adjustCommitMargin makes the commit margin follow the time that commits take. One stall says nothing about the next
// commit, so one late entry never raises the margin. But if the entry that places others anew is late too, the disks
// are slow, and without a margin no entry would ever be on time. The same holds if one very slow commit follows
// another, even with quick ones between them.
func (leader *leadership) adjustCommitMargin(source *heldEntry, now time.Time, late bool) {
	took := elapsed(source.proposal.at, now)
	pause := source.proposal.at.Sub(leader.verySlowAt)
	followsVerySlow := pause >= 0 && pause < verySlowCommit
	isVerySlow := took > verySlowCommit
	if isVerySlow {
		leader.verySlowAt = now
	}
	staysSlow := source.PlacesAnew || (isVerySlow && followsVerySlow)
	allowedCommit := took * 3 / 2 // The next commit may take 1.5 times as long as this one.
	enough := max(allowedCommit-commitAllowance, 0)
	if took <= maxCommitMargin {
		enough = min(enough, maxCommitMargin) // Block windows that were closed open again.
	}
	switch {
	case !isVerySlow && followsVerySlow && leader.disksAreVerySlow():
		// One quick commit does not show that the disks have recovered.
		leader.commitMargin = min(leader.commitMargin, maxCommitMargin)
	case !late || !staysSlow:
		// The commit was on time, or was a single stall, so the margin can only shrink.
		leader.commitMargin = min(leader.commitMargin, enough)
	case source.proposal.commitMargin < maxCommitMargin:
		leader.commitMargin = min(enough, maxCommitMargin)
	default:
		// Even the largest margin was too small. The next entry closes every block window. Such an entry cannot be
		// late, so the held requests are refused instead of being placed anew for ever.
		leader.commitMargin = closingCommitMargin
	}
}

// allowForLinks raises the commit margin at once to what slow links between the replicas need, which is a round trip
// for the commit, one for the permit, and one to spare. To learn that from late entries would take several more.
func (s *Sequencer) allowForLinks() {
	needed := min(3*s.Replica.SlowRoundTrip(), maxCommitMargin)
	s.leadership.commitMargin = max(s.leadership.commitMargin, needed)
}

// placeAnew proposes an entry whose block windows replace those of the held entries.
func (s *Sequencer) placeAnew() {
	if !s.mayPropose() {
		return // The next Flush tries again, unless this replica is deposed first.
	}
	entry := s.newEntry()
	entry.PlacesAnew = true
	// The requests are refused while the next numbers may be those of lost promises, which an override has yet to skip,
	// or if the book would back them with collateral that has long gone.
	entry.Stale = entry.Stale || s.overridePending() || s.bookCountsOnLostEscrow()
	s.proposeEntry(entry)
	s.leadership.placingAnew = true
	s.placeAnewCount++
}

// openTerm proposes a new leader's first, empty entry, if the leader has inherited held entries. The comment at the top
// of this file explains why the entry is needed.
func (s *Sequencer) openTerm() {
	if len(s.held) > 0 {
		if !s.mayPropose() {
			return
		}
		s.proposeEntry(&admission.Entry{Decided: s.decided.Index})
	}
	s.leadership.opened = true
}

// resolveInherited confirms the held entries that an earlier leader may have decided or, if there are none, places the
// held entries anew. This leader's first entry must be committed, and is the last held entry.
func (s *Sequencer) resolveInherited() {
	leader := s.leadership
	if leader.waitingSince.IsZero() {
		leader.waitingSince = s.now
	}
	resigned, allResigned := s.decidedByResigned()
	bound := resigned
	if !allResigned {
		permitted, known := s.permittedEarlier()
		if !known {
			return
		}
		bound = max(bound, permitted)
	}
	if s.inheritsFromBeforeOverride() {
		awaitsAnswers := s.awaitsWitnesses() || s.awaitsGateways()
		if awaitsAnswers && s.now.Sub(leader.waitingSince) < testimonyLifetime {
			return
		}
		if s.lostLogWentOn() {
			// The lost log may have replaced these entries, or placed them anew, and signed other promises under their
			// numbers. So only what a book has decided stands.
			bound = max(resigned, leader.permits.decided)
		}
	}
	// An entry that was placed anew can only have been decided together with the entry that did so.
	mayBeDecided := s.held[:len(s.held)-1]
	if i := slices.IndexFunc(mayBeDecided, func(h *heldEntry) bool { return h.windowSource.at.Index > bound }); i >= 0 {
		mayBeDecided = mayBeDecided[:i]
	}
	switch {
	case len(mayBeDecided) == 0:
		if s.settlement != nil { // Without a status, every block window would be closed.
			s.placeAnew()
		}
	case !allResigned && s.haveLostBlocks(mayBeDecided) && s.now.Sub(leader.waitingSince) < s.network.Tuning.Election:
		// Deciding now would give promises for lost blocks, which are sure to break. So the leader waits for up to one
		// election timeout, in case resignations arrive that let it place the entries anew.
	default:
		last := mayBeDecided[len(mayBeDecided)-1].at.Index
		s.askForPermits(last)
		if s.hasPermit(last) {
			leader.confirmed = last
			// The inherited promises are only now stamped with Book.ClockMs, so the next entry's ElapsedMs starts here.
			// Otherwise the wait for this decision would shorten the time in which a repeat gets the same promise.
			leader.accountedUntil = s.now
		}
	}
}

// decidedByResigned returns how far the leaders of the inherited entries decided, of those that have resigned. A leader
// commits an entry of its own before it decides any entry. So the terms of the inherited entries name every leader that
// can have decided more than the log says.
func (s *Sequencer) decidedByResigned() (decided uint64, allResigned bool) {
	allResigned = true
	for _, held := range s.held[:len(s.held)-1] {
		index, resigned := s.resignations[held.at.Term]
		decided = max(decided, index)
		allResigned = allResigned && resigned
	}
	return decided, allResigned
}

// haveLostBlocks reports whether one of the entries has requests for a block that their legs could no longer reach.
func (s *Sequencer) haveLostBlocks(entries []*heldEntry) bool {
	for _, held := range entries {
		for chain, window := range held.windowSource.Windows {
			status := s.chains[chain].bestStatus(s.now)
			lastLost := s.network.Genesis.BlockAt(chain, int64(status.ArrivalMs)+lostBlockMargin.Milliseconds())
			hasRequests := len(held.Frames) > 0 && window.First > 0
			if hasRequests && status.Known && window.First <= lastLost {
				return true
			}
		}
	}
	return false
}

// updateLeadership notices that this replica has begun or ceased to lead. A replica that ceases to lead resigns.
func (s *Sequencer) updateLeadership() {
	if leader := s.leadership; leader != nil && !s.Replica.LeadsIn(leader.term) {
		// A successor must keep the blocks of what was confirmed, and might get to deliver it only after the seal.
		s.decideThrough(leader.confirmed)
		s.streamNewLegs()
		s.leadership = nil
		s.resigned = &resignation{
			Resigned:     protocol.Resigned{Term: leader.term, Decided: s.decided.Index},
			lastProposed: leader.lastProposed,
		}
		s.handleResignation(&s.resigned.Resigned)
		s.stopStreaming()
		s.announceDecisions()
	}
	if s.leadership == nil && s.Replica.Leading() {
		s.leadership = &leadership{term: s.Replica.Term(), accountedUntil: s.now, permits: newPermits()}
		s.allowForLinks()
		s.sendWantPermit() // The answers say how far earlier leaders can have decided.
		s.startStreaming()
	}
}

// A resignation says how far this replica decided in the last term that it led. The replica promised nothing beyond
// that index, so a successor may place the later entries anew.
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
		// A follower may hold a late entry without the one that places it anew, and would use the old block windows.
		if s.leadership != nil && !s.partlyDecided {
			s.host.Send(peer, new(s.decidedMessage()))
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

// PrepareToStop prepares the replica for a graceful shutdown: the replica takes no more requests, and hands over the
// leadership. PrepareToStop reports whether the replica may stop now. A leader or former leader may not stop while one
// of its entries may have to be placed anew.
func (s *Sequencer) PrepareToStop() bool {
	s.stopping = true
	mayStop := s.Replica.PrepareToStop() && s.allAnswered()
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

// surelyElapsed returns the time between two readings of the monotonic clock, which no step of the wall clock affects.
func surelyElapsed(from, to time.Time) time.Duration { return to.Sub(from) }
