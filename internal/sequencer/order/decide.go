package order

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/internal/sequencer/book"
	"github.com/keelhaul/keelhaul/internal/sequencer/chains"
	"github.com/keelhaul/keelhaul/internal/sequencer/load"
	"github.com/keelhaul/keelhaul/internal/sequencer/settle"
	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
	"github.com/keelhaul/keelhaul/promise"
)

// An entry's block windows say which blocks its requests may get. The leader chooses the windows before the fsync, and
// a disk may then stall for seconds. So a committed entry is held, and no replica decides the entry until the leader
// has checked the time:
//
//   - If the entry's blocks can still be reached, and the leader has a permit (permits.go), it decides the entry. The
//     permit usually comes with the commit; if not, the leader asks for one, and checks the time again. The followers
//     learn of the decision from the leader's next entry, and from a protocol.Decided.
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
// Each replica keeps the last entry that its own book has decided in book.State.Decided. The leader passes that value on
// in two ways. Each new entry carries it in Entry.Decided. A protocol.Decided message carries it too
// (Announcer.announced is the last one sent, and Keeper.leaderDecided the last one received).
//
// The book has a clock of its own, Book.ClockMs, which is the same on every replica. Each entry advances that clock by
// Entry.ElapsedMs, the time that the leader measured since its previous entry.

const (
	// DecidedBytesPerFlush is the size of the requests after which a leader leaves further entries to the next Flush.
	// After a stall, all that was in flight is due at once, and would hold the event loop for longer than an election.
	DecidedBytesPerFlush = load.FullEntryBytes
)

// A Decider chooses when a leader's book decides each held entry, and which entries are placed anew. It lasts for one
// term.
type Decider struct {
	replica    *raftlog.Replica
	book       *book.View
	keeper     *Keeper
	tuning     *config.Tuning
	chains     *chains.Monitor
	settlement *settle.View
	windows    *chains.WindowChooser
	announcer  *Announcer
	proposer   *Proposer
	permits    *Permits
	wake       func() // asks for another Flush soon
	placedAnew func() // is told each time that late entries are placed anew

	term   uint64
	opened bool // the term's first entry has been proposed, or there was nothing to inherit
	// confirmed is the last entry that this leader has resolved to decide as it stands. The book may not be there yet.
	confirmed uint64
	// waitingSince is when this leader began to wait for the resignations of earlier leaders.
	waitingSince time.Time
}

// NewDecider returns the decider of the present term.
func NewDecider(
	keeper *Keeper, tuning *config.Tuning, chains *chains.Monitor, settlement *settle.View,
	windows *chains.WindowChooser, announcer *Announcer, proposer *Proposer,
	permits *Permits, wake func(), placedAnew func(),
) *Decider {
	return &Decider{
		keeper: keeper, tuning: tuning, chains: chains, settlement: settlement, windows: windows,
		announcer: announcer, proposer: proposer, permits: permits, wake: wake,
		placedAnew: placedAnew, replica: keeper.replica, book: keeper.book, term: keeper.replica.Term(),
	}
}

// hasBacklog reports whether the book has yet to decide entries that are confirmed.
func (d *Decider) hasBacklog() bool { return d.confirmed > d.book.Decided().Index }

// HasResolvedInherited reports whether the book has decided all that earlier leaders may have, and the other inherited
// entries are placed anew, or about to be.
func (d *Decider) HasResolvedInherited() bool {
	return d.opened && (!d.keeper.holdsInherited() || d.proposer.isPlacingAnew())
}

// Finish decides all confirmed entries at once. A successor must keep their blocks, and might get to deliver their legs
// only after the seal.
func (d *Decider) Finish() { d.keeper.decideThrough(d.confirmed) }

// Decide gives the book the held entries that are not late, and places the others anew.
func (d *Decider) Decide(now time.Time) {
	if !d.opened {
		d.openTerm(now)
	}
	d.permits.giveBackUnused(now)
	d.dropFalseFrames(now)
	for budget := DecidedBytesPerFlush; len(d.keeper.held) > 0; {
		next := d.keeper.held[0]
		if next.at.Index > d.confirmed {
			d.confirmNext(now)
		}
		if next.at.Index > d.confirmed {
			return
		}
		if budget <= 0 {
			d.wake()
			return
		}
		// A heartbeat costs the event loop system calls, which a leader that keeps up can save.
		if isBehind := timing.Elapsed(next.proposal.at, now) > timing.CommitAllowance; isBehind && budget < DecidedBytesPerFlush {
			d.replica.SendHeartbeats() // On a busy core, even a few entries may take as long as an election timeout.
		}
		if next.AccountsChunk != nil {
			budget -= len(next.AccountsChunk.Accounts)
		}
		for _, frame := range next.Frames {
			budget -= len(frame)
		}
		d.keeper.decideThrough(next.at.Index)
	}
}

// confirmNext confirms the first held entry and those that share its block windows, if they are on time and the leader
// has a permit. Otherwise it asks for the permit, or places the held entries anew.
func (d *Decider) confirmNext(now time.Time) {
	source := d.keeper.held[0].windowSource
	switch {
	case d.proposer.isPlacingAnew():
	case source.at.Term < d.term:
		if firstEntryCommitted := d.keeper.held[len(d.keeper.held)-1].at.Term == d.term; firstEntryCommitted {
			d.resolveInherited(now)
		}
	case d.isLate(now, source):
		d.proposer.adjustCommitMargin(now, source.proposal, true)
		d.proposer.AllowForLinks()
		d.permits.endRound(now)
		if !d.replica.IsRoundTripRising() { // With too small a margin, the new entry would be late too.
			d.placeAnew(now)
		}
	default:
		if !d.permits.Cover(source.at.Index) {
			d.permits.want(now, d.lastOnTime(now))
		}
		if d.permits.Cover(source.at.Index) {
			d.confirmIfChecked(now, source)
		}
	}
}

// confirmIfChecked confirms the held entries up to source, once their frames have passed their checks.
func (d *Decider) confirmIfChecked(now time.Time, source *heldEntry) {
	if falseEntry, isKnown := d.keeper.findFalseEntry(source.at.Index); !isKnown || falseEntry > 0 {
		return
	}
	d.proposer.adjustCommitMargin(now, source.proposal, false)
	d.confirmed = source.at.Index
	if source.proposal.isQuick(now) { // The entries after it are younger still.
		d.permits.openRound(now)
	}
}

// dropFalseFrames proposes an entry that drops the frames of all undecided entries, as soon as one is known to be false.
// It does not wait for that frame's commit, which may take long. No entry may be among them that is, or may have been, decided.
func (d *Decider) dropFalseFrames(now time.Time) {
	hasFalseFrame := d.proposer.hasFalseFrame() || d.keeper.holdsFalseFrame()
	if !hasFalseFrame || d.proposer.isDroppingFrames() {
		return
	}
	if d.HasResolvedInherited() && !d.hasBacklog() && d.proposer.MayPropose(now) {
		entry := d.proposer.newPlacingEntry(now)
		entry.DropsFrames = true
		d.proposer.ProposeEntry(now, entry)
	}
}

// lastOnTime returns the index of the last held entry before the first late one. A permit for a late entry would make a
// successor keep that entry's blocks.
func (d *Decider) lastOnTime(now time.Time) (index uint64) {
	for _, held := range d.keeper.held {
		if d.isLate(now, held.windowSource) {
			break
		}
		index = held.at.Index
	}
	return index
}

// isLate reports whether the leader must not decide requests by the block windows of source, one of its own entries. An
// entry is late if its commit was slow, and one of its block windows that was open has since closed, moved on to a
// later block or become unhealthy, or one of its requests has since expired.
func (d *Decider) isLate(now time.Time, source *heldEntry) bool {
	hasRequests := source.DecidesRequests() || source.PlacesAnew
	if !hasRequests || source.proposal.isQuick(now) {
		return false
	}
	for chain, proposed := range source.proposal.windows {
		// The entry keeps its allowance. Among many quick chains, some cut-off passes in every few milliseconds.
		current := d.windows.BlockWindow(now, chain, -timing.CommitAllowance)
		wasOpen := proposed.First > 0 // A closed block window has First == 0.
		blockHasClosed := current.First == 0 || current.First > proposed.First
		becameUnhealthy := proposed.Healthy && !current.Healthy
		outdated := blockHasClosed || becameUnhealthy
		if wasOpen && outdated {
			return true
		}
	}
	return slices.ContainsFunc(d.keeper.held, func(held *heldEntry) bool {
		return held.windowSource == source &&
			d.book.HasExpiryIn(held.Entry, source.TimeMs, uint64(now.UnixMilli()), source.ClockLeads...)
	})
}

// placeAnew proposes an entry whose block windows replace those of the held entries.
func (d *Decider) placeAnew(now time.Time) {
	if !d.proposer.MayPropose(now) {
		return // The next Flush tries again, unless this replica is deposed first.
	}
	entry := d.proposer.newPlacingEntry(now)
	// The requests are refused if the book would back them with collateral that has long gone.
	entry.Stale = entry.Stale || d.settlement.BookCountsOnLostEscrow()
	d.proposer.ProposeEntry(now, entry)
	d.placedAnew()
}

// openTerm proposes a new leader's first, empty entry, if the leader has inherited held entries. The comment at the top
// of this file explains why the entry is needed.
func (d *Decider) openTerm(now time.Time) {
	if len(d.keeper.held) > 0 {
		if !d.proposer.MayPropose(now) {
			return
		}
		d.keeper.checkHeld()
		d.proposer.ProposeEntry(now, &admission.Entry{Decided: d.book.Decided().Index})
	}
	d.opened = true
}

// resolveInherited confirms the held entries that an earlier leader may have decided or, if there are none, places the
// held entries anew. This leader's first entry must be committed, and is the last held entry.
func (d *Decider) resolveInherited(now time.Time) {
	if d.waitingSince.IsZero() {
		d.waitingSince = now
	}
	resigned, allResigned := d.announcer.decidedByResigned(d.keeper.held[:len(d.keeper.held)-1])
	bound := resigned
	if !allResigned {
		permitted, known := d.permits.PermittedEarlier()
		if !known {
			return
		}
		bound = max(bound, permitted)
	}
	if falseEntry, isKnown := d.keeper.findFalseEntry(bound); !isKnown {
		return
	} else if falseEntry > 0 {
		bound = falseEntry - 1
	}
	// An entry that was placed anew can only have been decided together with the entry that did so.
	mayBeDecided := d.keeper.held[:len(d.keeper.held)-1]
	if i := slices.IndexFunc(mayBeDecided, func(h *heldEntry) bool { return h.windowSource.at.Index > bound }); i >= 0 {
		mayBeDecided = mayBeDecided[:i]
	}
	switch {
	case len(mayBeDecided) == 0:
		if d.settlement.Status() != nil { // Without a status, every block window would be closed.
			d.placeAnew(now)
		}
	case !allResigned && d.haveLostBlocks(now, mayBeDecided) && now.Sub(d.waitingSince) < d.tuning.Election:
		// Deciding now would give promises for lost blocks, which are sure to break. So the leader waits for up to one
		// election timeout, in case resignations arrive that let it place the entries anew.
	default:
		last := mayBeDecided[len(mayBeDecided)-1].at.Index
		d.permits.want(now, last)
		if d.permits.Cover(last) {
			d.confirmed = last
			// The inherited promises are only now stamped with Book.ClockMs, so the next entry's ElapsedMs starts here.
			// Otherwise the wait for this decision would shorten the time in which a repeat gets the same promise.
			d.proposer.restartClock(now)
		}
	}
}

// haveLostBlocks reports whether one of the entries has requests for a block that their legs could no longer reach.
func (d *Decider) haveLostBlocks(now time.Time, entries []*heldEntry) bool {
	firsts := make([]promise.BlockNumber, d.chains.Count())
	for chain := range firsts {
		firsts[chain] = d.book.WindowStart(chain)
	}
	for _, held := range entries {
		for chain, window := range held.windowSource.Windows.All {
			firsts[chain] = window.First
		}
		for chain, first := range firsts {
			if held.DecidesRequests() && first > 0 && d.chains.IsLost(now, chain, first) {
				return true
			}
		}
	}
	return false
}
