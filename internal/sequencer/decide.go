package sequencer

import (
	"slices"
	"time"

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
// Each replica keeps the last entry that its own book has decided in bookkeeper.decided. The leader passes that value on
// in two ways. Each new entry carries it in Entry.Decided. A protocol.Decided message carries it too
// (announcer.announced is the last one sent, and bookkeeper.leaderDecided the last one received).
//
// The book has a clock of its own, Book.ClockMs, which is the same on every replica. Each entry advances that clock by
// Entry.ElapsedMs, the time that the leader measured since its previous entry.

const (
	// lostBlockMargin is how long before its seal a block counts as lost, which means that the legs of an inherited
	// entry could no longer reach the block.
	lostBlockMargin = 50 * time.Millisecond
	// decidedBytesPerFlush is the size of the requests after which a leader leaves further entries to the next Flush.
	// After a stall, all that was in flight is due at once, and would hold the event loop for longer than an election.
	decidedBytesPerFlush = fullEntryBytes
)

// A decider chooses when a leader's book decides each held entry, and which entries are placed anew. It lasts for one
// term.
type decider struct {
	*environment
	keeper     *bookkeeper
	chains     *chainMonitor
	settlement *settlementView
	windows    *windowChooser
	announcer  *announcer
	counters   *counters
	proposer   *proposer
	permits    *permits

	term   uint64
	opened bool // the term's first entry has been proposed, or there was nothing to inherit
	// confirmed is the last entry that this leader has resolved to decide as it stands. The book may not be there yet.
	confirmed uint64
	// waitingSince is when this leader began to wait for the resignations of earlier leaders.
	waitingSince time.Time
}

// hasBacklog reports whether the book has yet to decide entries that are confirmed.
func (d *decider) hasBacklog() bool { return d.confirmed > d.keeper.decided.Index }

// finish decides all confirmed entries at once. A successor must keep their blocks, and might get to deliver their legs
// only after the seal.
func (d *decider) finish() { d.keeper.decideThrough(d.confirmed) }

// decide gives the book the held entries that are not late, and places the others anew.
func (d *decider) decide() {
	if !d.opened {
		d.openTerm()
	}
	for budget := decidedBytesPerFlush; len(d.keeper.held) > 0; {
		next := d.keeper.held[0]
		if next.at.Index > d.confirmed {
			d.confirmNext()
		}
		if next.at.Index > d.confirmed {
			return
		}
		if budget <= 0 {
			d.host.Wake()
			return
		}
		// A heartbeat costs the event loop system calls, which a leader that keeps up can save.
		if isBehind := elapsed(next.proposal.at, d.now) > commitAllowance; isBehind && budget < decidedBytesPerFlush {
			d.Replica.SendHeartbeats() // On a busy core, even a few entries may take as long as an election timeout.
		}
		if next.AccountsChunk != nil {
			budget -= len(next.AccountsChunk.Accounts)
		}
		for _, frame := range next.Frames {
			budget -= len(frame)
		}
		if next.windowSource == next {
			d.proposer.sharer.confirm(next.at)
		}
		d.keeper.decideThrough(next.at.Index)
	}
}

// confirmNext confirms the first held entry and those that share its block windows, if they are on time and the leader
// has a permit. Otherwise it asks for the permit, or places the held entries anew.
func (d *decider) confirmNext() {
	source := d.keeper.held[0].windowSource
	switch {
	case d.proposer.isPlacingAnew():
	case source.at.Term < d.term:
		if firstEntryCommitted := d.keeper.held[len(d.keeper.held)-1].at.Term == d.term; firstEntryCommitted {
			d.resolveInherited()
		}
	case d.isLate(source):
		d.proposer.adjustCommitMargin(source.proposal, true)
		d.proposer.allowForLinks()
		d.placeAnew()
	default:
		if !d.permits.cover(source.at.Index) {
			d.permits.askFor(d.lastOnTime())
		}
		if d.permits.cover(source.at.Index) {
			d.confirmIfChecked(source)
		}
	}
}

// confirmIfChecked confirms the held entries up to source, or has their frames dropped if one is false.
func (d *decider) confirmIfChecked(source *heldEntry) {
	switch falseEntry, isKnown := d.keeper.findFalseEntry(source.at.Index); {
	case !isKnown:
	case falseEntry == 0:
		d.proposer.adjustCommitMargin(source.proposal, false)
		d.confirmed = source.at.Index
	case d.proposer.mayPropose():
		entry := d.proposer.newPlacingEntry()
		entry.DropsFrames = true
		d.proposer.proposeEntry(entry)
	}
}

// lastOnTime returns the index of the last held entry before the first late one. A permit for a late entry would make a
// successor keep that entry's blocks.
func (d *decider) lastOnTime() (index uint64) {
	for _, held := range d.keeper.held {
		if d.isLate(held.windowSource) {
			break
		}
		index = held.at.Index
	}
	return index
}

// isLate reports whether the leader must not decide requests by the block windows of source, one of its own entries. An
// entry is late if its commit was slow, and one of its block windows that was open has since closed, moved on to a
// later block or become unhealthy, or one of its requests has since expired.
func (d *decider) isLate(source *heldEntry) bool {
	hasRequests := source.DecidesRequests() || source.PlacesAnew
	if !hasRequests || elapsed(source.proposal.at, d.now) <= commitAllowance+source.proposal.commitMargin {
		return false
	}
	for chain, proposed := range source.proposal.windows {
		// The entry keeps its allowance. Among many quick chains, some cut-off passes in every few milliseconds.
		current := d.windows.blockWindow(chain, -commitAllowance)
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
			d.keeper.book.HasExpiryIn(held.Entry, source.TimeMs, uint64(d.now.UnixMilli()))
	})
}

// placeAnew proposes an entry whose block windows replace those of the held entries.
func (d *decider) placeAnew() {
	if !d.proposer.mayPropose() {
		return // The next Flush tries again, unless this replica is deposed first.
	}
	entry := d.proposer.newPlacingEntry()
	// The requests are refused if the book would back them with collateral that has long gone.
	entry.Stale = entry.Stale || d.settlement.bookCountsOnLostEscrow()
	d.proposer.proposeEntry(entry)
	d.counters.countPlacedAnew()
}

// openTerm proposes a new leader's first, empty entry, if the leader has inherited held entries. The comment at the top
// of this file explains why the entry is needed.
func (d *decider) openTerm() {
	if len(d.keeper.held) > 0 {
		if !d.proposer.mayPropose() {
			return
		}
		d.keeper.checkHeld()
		d.proposer.proposeEntry(&admission.Entry{Decided: d.keeper.decided.Index})
	}
	d.opened = true
}

// resolveInherited confirms the held entries that an earlier leader may have decided or, if there are none, places the
// held entries anew. This leader's first entry must be committed, and is the last held entry.
func (d *decider) resolveInherited() {
	if d.waitingSince.IsZero() {
		d.waitingSince = d.now
	}
	resigned, allResigned := d.announcer.decidedByResigned()
	bound := resigned
	if !allResigned {
		permitted, known := d.permits.permittedEarlier()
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
		if d.settlement.status != nil { // Without a status, every block window would be closed.
			d.placeAnew()
		}
	case !allResigned && d.chains.haveLostBlocks(mayBeDecided) && d.now.Sub(d.waitingSince) < d.network.Tuning.Election:
		// Deciding now would give promises for lost blocks, which are sure to break. So the leader waits for up to one
		// election timeout, in case resignations arrive that let it place the entries anew.
	default:
		last := mayBeDecided[len(mayBeDecided)-1].at.Index
		d.permits.askFor(last)
		if d.permits.cover(last) {
			d.confirmed = last
			// The inherited promises are only now stamped with Book.ClockMs, so the next entry's ElapsedMs starts here.
			// Otherwise the wait for this decision would shorten the time in which a repeat gets the same promise.
			d.proposer.restartClock()
		}
	}
}

// haveLostBlocks reports whether one of the entries has requests for a block that their legs could no longer reach.
func (cm *chainMonitor) haveLostBlocks(entries []*heldEntry) bool {
	firsts := make([]promise.BlockNumber, len(cm.links))
	for chain := range firsts {
		firsts[chain] = cm.keeper.book.WindowStart(chain)
	}
	for _, held := range entries {
		for chain, window := range held.windowSource.Windows.All {
			firsts[chain] = window.First
		}
		for chain, first := range firsts {
			if held.DecidesRequests() && first > 0 && cm.isLost(chain, first) {
				return true
			}
		}
	}
	return false
}

// isLost reports whether legs that are sent now could no longer reach a block.
func (cm *chainMonitor) isLost(chain int, block promise.BlockNumber) bool {
	status := cm.links[chain].bestStatus(cm.now)
	lastLost := cm.keeper.book.Genesis().BlockAt(chain, int64(status.ArrivalMs)+lostBlockMargin.Milliseconds())
	return status.Known && block <= lastLost
}
