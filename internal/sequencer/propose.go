package sequencer

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
)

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
)

// A proposer appends a leader's entries to the log, with block windows that allow for the time that commits take. It
// lasts for one term.
type proposer struct {
	*environment
	keeper     *bookkeeper
	settlement *settlementView
	windows    *windowChooser
	pause      *loopPause
	sharer     *workSharer

	// accountedUntil is the local time from which the next entry's ElapsedMs is measured. The book reads no real clock.
	// The book's clock, Book.ClockMs, is the sum of the ElapsedMs of all decided entries.
	accountedUntil time.Time
	lastProposed   uint64          // the index of this leader's last entry
	lastDrop       uint64          // that of its last entry with DropsFrames
	lastRules      admission.Rules // the version of that entry
	uncommitted    []proposal      // one for each entry that is proposed and not yet committed, oldest first
	entryBuffer    []byte          // the last entry, whose memory the next one reuses

	cache windowCache
	// bookKeepsWindows is set once an entry of this term has had every window, under rules that keep them.
	bookKeepsWindows bool

	// commitMargin is how much earlier blocks close because commits are slow. It is zero while commits are fast.
	commitMargin time.Duration
	// verySlowAt is when a very slow commit last ended.
	verySlowAt time.Time
}

// A proposal says when an entry's block windows were chosen, and how slow a commit they allow for.
type proposal struct {
	at           time.Time
	commitMargin time.Duration // the time allowed beyond commitAllowance
	placesAnew   bool
	windows      admission.BlockWindows // of every chain
	checks       []*Check               // of the entry's frames
}

// mayPropose reports whether this replica leads, and may choose block windows. After a pause of its event loop, a
// leader must first give the chains time to answer its pings; see loopPause.
func (p *proposer) mayPropose() bool {
	return p.Replica.Leading() && p.pause.isOver(p.now) && !p.wouldBlameAChainForAPause()
}

// wouldBlameAChainForAPause reports whether an entry would close an open chain as lagging, although that chain has had
// less than Tuning.LagLimit to answer since this replica's own pause. On a busy host, an answer takes that long.
func (p *proposer) wouldBlameAChainForAPause() bool {
	lagLimit := p.network.Tuning.LagLimit
	if elapsed(p.pause.endedAt, p.now) >= lagLimit {
		return false
	}
	for chain, window := range p.cache.windows.All {
		link := &p.windows.chains.links[chain]
		if window.First > 0 && link.bestStatus(p.now).DelayMs > millis(lagLimit) && !link.disconnected() {
			return true
		}
	}
	return false
}

// hasBlockToClose reports whether an entry would close a block. A chain seals only what the decided log has closed,
// since a leader that went by its clock might have been deposed without knowing.
func (p *proposer) hasBlockToClose() bool {
	for chain := range p.keeper.book.Genesis().Running {
		if chain >= len(p.cache.windows) {
			continue
		}
		window := p.windows.blockWindow(chain, p.commitMargin)
		if window.FirstOpen() > max(p.keeper.book.FirstOpen(chain), p.cache.windows[chain].FirstOpen()) {
			return true
		}
	}
	return false
}

// newEntry returns an entry without requests, which has the time since the last entry and the current block windows.
func (p *proposer) newEntry() *admission.Entry {
	passed := p.now.Sub(p.accountedUntil).Truncate(time.Millisecond)
	p.accountedUntil = p.accountedUntil.Add(passed)
	entry := &admission.Entry{
		Rules:     p.rules(),
		ElapsedMs: millis(passed),
		TimeMs:    uint64(p.now.UnixMilli()),
		Stale:     p.settlement.isStale(),
		Decided:   p.keeper.decided.Index,
	}
	entry.LimitAccounts(p.keeper.book.Accounts(), p.network.Tuning.MaxAccounts)
	// The book has every earlier window of this term before it decides the entry, unless the entry is placed anew.
	entry.Windows = p.cache.update(p.windows, p.commitMargin)
	if !p.bookKeepsWindows {
		entry.Windows = p.cache.windows
	}
	p.bookKeepsWindows = entry.Rules >= admission.Rules7
	if g := p.network.Current(); g.RegistryVersion > p.keeper.book.Genesis().RegistryVersion {
		entry.Registry = g.Registry()
	}
	entry.Restarting = p.windows.restarting(p.cache.windows)
	return entry
}

// newPlacingEntry returns an entry whose block windows replace those of the held entries.
func (p *proposer) newPlacingEntry() *admission.Entry {
	entry := p.newEntry()
	entry.PlacesAnew, entry.Windows = true, p.cache.windows
	return entry
}

// rules returns the version under which to write. New rules start once settlement has put their release in force.
func (p *proposer) rules() admission.Rules {
	release := p.network.Genesis.FirstRelease()
	if status := p.settlement.status; status != nil {
		release = max(release, status.Release)
	}
	if p.network.Current().RegistryVersion > 0 { // The news of a chain may come before the status.
		release = max(release, genesis.Release2)
	}
	p.lastRules = max(p.lastRules, p.keeper.book.Rules, admission.RulesOf(release))
	return p.lastRules
}

// restartClock leaves the time until now out of the next entry's ElapsedMs.
func (p *proposer) restartClock() { p.accountedUntil = p.now }

// proposeEntry appends an entry to the log. The caller must have checked mayPropose.
func (p *proposer) proposeEntry(entry *admission.Entry, checks ...*Check) {
	entry.Rules = p.rules()
	p.entryBuffer = entry.Append(p.entryBuffer[:0])
	at := raftlog.EntryID{Index: p.Replica.Position().Last.Index + 1, Term: p.Replica.Term()}
	p.host.Proposing(at, p.entryBuffer, checks)
	p.sharer.assignChecks(at.Index, checks)
	if accepted := p.Replica.Propose(p.entryBuffer); !accepted {
		panic("a leader could not propose") // The waiting replies would no longer match the log.
	}
	p.uncommitted = append(p.uncommitted, proposal{p.now, p.commitMargin, entry.PlacesAnew, p.cache.windows, checks})
	p.windows.noteProposed(entry.Windows)
	p.lastProposed, p.pause.hasProposed = p.Replica.Position().Last.Index, true
	if entry.DropsFrames {
		p.lastDrop = p.lastProposed
	}
}

// takeCommitted returns the proposal of the entry that has just been committed.
func (p *proposer) takeCommitted() proposal {
	oldest := p.uncommitted[0]
	p.uncommitted = p.uncommitted[1:]
	return oldest
}

// isPlacingAnew reports whether one of the uncommitted entries places the held entries anew.
func (p *proposer) isPlacingAnew() bool {
	return slices.ContainsFunc(p.uncommitted, func(proposed proposal) bool { return proposed.placesAnew })
}

// logIsStalled reports whether this leader has waited for a commit for longer than any block window allows, as it does
// while the sequencers' disks stall. Requests then wait too, so no chain is accepting them.
func (p *proposer) logIsStalled() bool {
	return len(p.uncommitted) > 0 && elapsed(p.uncommitted[0].at, p.now) > maxExtraMargin
}

// disksAreVerySlow reports whether commit after commit takes over verySlowCommit, and not for its links.
func (p *proposer) disksAreVerySlow() bool { return p.commitMargin-p.marginForLinks() > verySlowCommit }

// adjustCommitMargin makes the commit margin follow the time that commits take. One stall says nothing about the next
// commit, so one late entry never raises the margin. But if the entry that places others anew is late too, the disks
// are slow, and without a margin no entry would ever be on time. The same holds if one very slow commit follows
// another, even with quick ones between them.
func (p *proposer) adjustCommitMargin(source proposal, late bool) {
	took := elapsed(source.at, p.now)
	pause := source.at.Sub(p.verySlowAt)
	followsVerySlow := pause >= 0 && pause < verySlowCommit
	isVerySlow := took > verySlowCommit
	if isVerySlow {
		p.verySlowAt = p.now
	}
	staysSlow := source.placesAnew || (isVerySlow && followsVerySlow)
	allowedCommit := took * 3 / 2 // The next commit may take 1.5 times as long as this one.
	enough := max(allowedCommit-commitAllowance, 0)
	if took <= maxCommitMargin {
		enough = min(enough, maxCommitMargin) // Block windows that were closed open again.
	}
	switch {
	case !isVerySlow && followsVerySlow && p.disksAreVerySlow():
		// One quick commit does not show that the disks have recovered.
		p.commitMargin = min(p.commitMargin, maxCommitMargin)
	case !late || !staysSlow:
		// The commit was on time, or was a single stall, so the margin can only shrink.
		p.commitMargin = min(p.commitMargin, enough)
	case source.commitMargin < maxCommitMargin:
		p.commitMargin = min(enough, maxCommitMargin)
	default:
		// Even the largest margin was too small. The next entry closes every block window. Such an entry cannot be
		// late, so the held requests are refused instead of being placed anew for ever.
		p.commitMargin = closingCommitMargin
	}
}

// allowForLinks raises the commit margin at once to what slow links need, and slow disks for the write in progress and
// the entry's own. To learn that from late entries would take several more commits.
func (p *proposer) allowForLinks() {
	forDisks := max(2*p.Replica.Timing().WriteTime-commitAllowance, 0)
	p.commitMargin = max(p.commitMargin, min(p.marginForLinks()+forDisks, maxCommitMargin))
}

// marginForLinks returns the commit margin that leaves a round trip for the commit, one for the permit, and one to spare.
func (p *proposer) marginForLinks() time.Duration {
	return min(max(3*p.Replica.Timing().RoundTrip-commitAllowance, 0), maxCommitMargin)
}

// shortestPause is the time between two flushes beyond which the event loop counts as having paused. It is far
// longer than the time between two ticks.
const shortestPause = 80 * time.Millisecond

// A loopPause notices that the event loop has paused. This replica's knowledge of the chains is then as old as the
// pause, so proposals wait one heartbeat interval for new answers.
type loopPause struct {
	lastFlush time.Time
	resumeAt  time.Time
	// endedAt is when a pause last ended. Of several between two entries, only the first counts.
	endedAt     time.Time
	hasProposed bool // since endedAt
}

// observe is given the time of each Flush. A pause within the wait does not begin another, or a process that runs only
// in short turns would never propose.
func (p *loopPause) observe(now time.Time) {
	if elapsed(p.lastFlush, now) > shortestPause && p.isOver(p.lastFlush) {
		p.resumeAt = now.Add(heartbeatInterval)
		if p.hasProposed {
			p.endedAt, p.hasProposed = now, false
		}
	}
	p.lastFlush = now
}

func (p *loopPause) isOver(now time.Time) bool { return !now.Before(p.resumeAt) }
