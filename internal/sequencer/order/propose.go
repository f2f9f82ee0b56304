package order

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/internal/sequencer/book"
	"github.com/keelhaul/keelhaul/internal/sequencer/chains"
	"github.com/keelhaul/keelhaul/internal/sequencer/intake"
	"github.com/keelhaul/keelhaul/internal/sequencer/settle"
	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
)

const (
	// maxCommitMargin bounds the commit margin, which is the time by which cut-offs are moved earlier while commits are
	// slow. The rest of chains.MaxExtraMargin is left for a chain's backlog.
	maxCommitMargin = 1800 * time.Millisecond
	// verySlowCommit is the time of a commit, or the commit margin, above which the disks count as very slow.
	verySlowCommit = time.Second
	// closingCommitMargin exceeds chains.MaxExtraMargin, so as a commit margin it closes every block window, and
	// requests are refused.
	closingCommitMargin = chains.MaxExtraMargin + time.Millisecond
)

// A Proposer appends a leader's entries to the log, with block windows that allow for the time that commits take. It
// lasts for one term.
type Proposer struct {
	replica    *raftlog.Replica
	book       *book.View
	network    *config.Network
	settlement *settle.View
	chains     *chains.Monitor
	windows    *chains.WindowChooser
	pause      *LoopPause
	proposing  func() // is called just before each entry is proposed

	// accountedUntil is the local time from which the next entry's ElapsedMs is measured. The book reads no real clock.
	// The book's clock, Book.ClockMs, is the sum of the ElapsedMs of all decided entries.
	accountedUntil time.Time
	lastProposed   uint64          // the index of this leader's last entry
	lastDrop       uint64          // that of its last entry with DropsFrames
	lastRules      admission.Rules // the version of that entry
	uncommitted    []Proposal      // one for each entry that is proposed and not yet committed, oldest first
	entryBuffer    []byte          // the last entry, whose memory the next one reuses

	cache chains.WindowCache
	// bookKeepsWindows is set once an entry of this term has had every window, under rules that keep them.
	bookKeepsWindows bool

	// commitMargin is how much earlier blocks close because commits are slow. It is zero while commits are fast.
	commitMargin time.Duration
	// verySlowAt is when a very slow commit last ended.
	verySlowAt time.Time
	busy       busyMargin
}

// NewProposer returns the proposer of a term that begins now.
func NewProposer(
	now time.Time, replica *raftlog.Replica, book *book.View, network *config.Network,
	settlement *settle.View, chains *chains.Monitor, windows *chains.WindowChooser, pause *LoopPause,
	proposing func(),
) *Proposer {
	return &Proposer{
		accountedUntil: now, replica: replica, book: book, network: network, settlement: settlement, chains: chains,
		windows: windows, pause: pause, proposing: proposing,
	}
}

// A Proposal says when an entry's block windows were chosen, and how slow a commit they allow for.
type Proposal struct {
	at           time.Time
	commitMargin time.Duration // the time allowed beyond timing.CommitAllowance
	placesAnew   bool
	windows      admission.BlockWindows // of every chain
	checks       []*intake.Check        // of the entry's frames
	wasAlone     bool                   // no earlier entry was uncommitted
}

// isQuick reports whether the entry has so far taken no longer than its block windows allow for.
func (p *Proposal) isQuick(now time.Time) bool {
	return timing.Elapsed(p.at, now) <= timing.CommitAllowance+p.commitMargin
}

// MayPropose reports whether this replica leads, and may choose block windows. After a pause of its event loop, a
// leader must first give the chains time to answer its pings; see LoopPause.
func (p *Proposer) MayPropose(now time.Time) bool {
	return p.replica.Leading() && p.pause.isOver(now) && !p.wouldBlameAChainForAPause(now)
}

// wouldBlameAChainForAPause reports whether an entry would close an open chain as lagging, although that chain has had
// less than Tuning.LagLimit to answer since this replica's own pause. On a busy host, an answer takes that long.
func (p *Proposer) wouldBlameAChainForAPause(now time.Time) bool {
	lagLimit := p.network.Tuning.LagLimit
	if timing.Elapsed(p.pause.endedAt, now) >= lagLimit {
		return false
	}
	for chain, window := range p.cache.Windows().All {
		if window.First > 0 && p.chains.IsLagging(now, chain) {
			return true
		}
	}
	return false
}

// hasBlockToClose reports whether an entry would close a block. A chain seals only what the decided log has closed,
// since a leader that went by its clock might have been deposed without knowing.
func (p *Proposer) hasBlockToClose(now time.Time) bool {
	for chain := range p.book.Genesis().Running {
		if chain >= len(p.cache.Windows()) {
			continue
		}
		window := p.windows.BlockWindow(now, chain, p.commitMargin)
		if window.FirstOpen() > max(p.book.FirstOpen(chain), p.cache.Windows()[chain].FirstOpen()) {
			return true
		}
	}
	return false
}

// NewEntry returns an entry without requests, which has the time since the last entry and the current block windows.
func (p *Proposer) NewEntry(now time.Time) *admission.Entry {
	passed := now.Sub(p.accountedUntil).Truncate(time.Millisecond)
	p.accountedUntil = p.accountedUntil.Add(passed)
	entry := &admission.Entry{
		Rules:     p.rules(),
		ElapsedMs: timing.Millis(passed),
		TimeMs:    uint64(now.UnixMilli()),
		// A late entry takes Stale from the entry that places it anew, and keeps its rules. So the book's rules count.
		Stale:   p.settlement.IsStale(now) || p.book.NeedsUpgrade(),
		Decided: p.book.Decided().Index,
	}
	entry.LimitAccounts(p.book.Accounts(), p.network.Tuning.MaxAccounts)
	// The book has every earlier window of this term before it decides the entry, unless the entry is placed anew.
	entry.Windows = p.cache.Update(now, p.windows, p.commitMargin)
	if !p.bookKeepsWindows {
		entry.Windows = p.cache.Windows()
	}
	p.bookKeepsWindows = entry.Rules >= admission.Rules7
	if g := p.network.Current(); g.RegistryVersion > p.book.Genesis().RegistryVersion {
		entry.Registry = g.Registry()
	}
	entry.Restarting = p.windows.Restarting(now, p.cache.Windows())
	if entry.Rules >= admission.Rules11 {
		entry.ClockLeads = p.windows.ClockLeads(now, p.cache.Windows())
	}
	return entry
}

// newPlacingEntry returns an entry whose block windows replace those of the held entries.
func (p *Proposer) newPlacingEntry(now time.Time) *admission.Entry {
	entry := p.NewEntry(now)
	entry.PlacesAnew, entry.Windows = true, p.cache.Windows()
	return entry
}

// rules returns the version under which to write. New rules start once settlement has put their release in force.
func (p *Proposer) rules() admission.Rules {
	release := p.network.Genesis.FirstRelease()
	if status := p.settlement.Status(); status != nil {
		release = max(release, status.Release)
	}
	if p.network.Current().RegistryVersion > 0 { // The news of a chain may come before the status.
		release = max(release, genesis.Release2)
	}
	p.lastRules = max(p.lastRules, p.book.Rules(), admission.RulesOf(release))
	return p.lastRules
}

// restartClock leaves the time until now out of the next entry's ElapsedMs.
func (p *Proposer) restartClock(now time.Time) { p.accountedUntil = now }

// ProposeEntry appends an entry to the log, with the gateways' frames in it. The caller must have checked MayPropose.
func (p *Proposer) ProposeEntry(now time.Time, entry *admission.Entry, frames ...intake.Frame) {
	p.proposing()
	entry.Rules = p.rules()
	p.entryBuffer = entry.Append(p.entryBuffer[:0])
	var checks []*intake.Check
	for i := range frames {
		p.entryBuffer = admission.AppendFrame(p.entryBuffer, frames[i].Pieces...)
		checks = append(checks, frames[i].Checks...)
	}
	if accepted := p.replica.Propose(p.entryBuffer); !accepted {
		panic("a leader could not propose") // The frames in flight would no longer match the log.
	}
	p.uncommitted = append(p.uncommitted, Proposal{now, p.commitMargin, entry.PlacesAnew, p.cache.Windows(), checks, len(p.uncommitted) == 0})
	p.windows.NoteProposed(entry.Windows)
	p.lastProposed, p.pause.hasProposed = p.replica.Position().Last.Index, true
	if entry.DropsFrames {
		p.lastDrop = p.lastProposed
	}
}

// TakeCommitted returns the proposal of the entry that has just been committed.
func (p *Proposer) TakeCommitted() Proposal {
	oldest := p.uncommitted[0]
	p.uncommitted = p.uncommitted[1:]
	return oldest
}

// LastProposed returns the index of this leader's last entry.
func (p *Proposer) LastProposed() uint64 { return p.lastProposed }

// OpenSlot returns the block, prices and limits that a request on a chain would meet in the next entry.
func (p *Proposer) OpenSlot(now time.Time, chain int) protocol.OpenSlot {
	return p.windows.OpenSlot(now, chain, p.commitMargin, p.logIsStalled(now))
}

// isPlacingAnew reports whether one of the uncommitted entries places the held entries anew.
func (p *Proposer) isPlacingAnew() bool {
	return slices.ContainsFunc(p.uncommitted, func(proposed Proposal) bool { return proposed.placesAnew })
}

// logIsStalled reports whether this leader has waited for a commit for longer than any block window allows, as it does
// while the sequencers' disks stall. Requests then wait too, so no chain is accepting them.
func (p *Proposer) logIsStalled(now time.Time) bool {
	return len(p.uncommitted) > 0 && timing.Elapsed(p.uncommitted[0].at, now) > chains.MaxExtraMargin
}

// disksAreVerySlow reports whether commit after commit takes over verySlowCommit, and not for its links.
func (p *Proposer) disksAreVerySlow() bool { return p.commitMargin-p.marginForLinks() > verySlowCommit }

// adjustCommitMargin makes the commit margin follow the time that commits take. One stall says nothing about the next
// commit, so one late entry never raises the margin. But if the entry that places others anew is late too, the disks
// are slow, and without a margin no entry would ever be on time. The same holds if one very slow commit follows
// another, even with quick ones between them. Late entries that recur keep the margin up too; see busyMargin.
func (p *Proposer) adjustCommitMargin(now time.Time, source Proposal, late bool) {
	took := timing.Elapsed(source.at, now)
	pause := source.at.Sub(p.verySlowAt)
	followsVerySlow := pause >= 0 && pause < verySlowCommit
	isVerySlow := took > verySlowCommit
	if isVerySlow {
		p.verySlowAt = now
	}
	staysSlow := source.placesAnew || (isVerySlow && followsVerySlow)
	// This commit may have found the disks idle, and the next may wait for the write before it.
	enough := max(marginAfter(took), min(p.marginForDisks(), maxCommitMargin))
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
	case source.commitMargin < maxCommitMargin || !source.wasAlone: // The next entry will wait for no other write.
		p.commitMargin = min(enough, maxCommitMargin)
	default:
		// Even the largest margin was too small. The next entry closes every block window. Such an entry cannot be
		// late, so the held requests are refused instead of being placed anew for ever.
		p.commitMargin = closingCommitMargin
	}
	p.commitMargin = max(p.commitMargin, p.busy.follow(now, source.at, late))
}

// AllowForLinks raises the commit margin at once to what slow links need, and slow disks for the write in progress and
// the entry's own. To learn that from late entries would take several more commits.
func (p *Proposer) AllowForLinks() {
	p.commitMargin = max(p.commitMargin, min(p.marginForLinks()+p.marginForDisks(), maxCommitMargin))
}

// marginForDisks returns the commit margin that leaves time for the write in progress, the entry's own, and a quarter
// of one to spare.
func (p *Proposer) marginForDisks() time.Duration {
	return max(p.replica.Timing().WriteTime*9/4-timing.CommitAllowance, 0)
}

// marginForLinks returns the commit margin that leaves a round trip for the commit, one for the permit, and one to spare.
func (p *Proposer) marginForLinks() time.Duration {
	return min(max(3*p.replica.Timing().RoundTrip-timing.CommitAllowance, 0), maxCommitMargin)
}

// hasFalseFrame reports whether a frame of an uncommitted entry has failed its check.
func (p *Proposer) hasFalseFrame() bool {
	return slices.ContainsFunc(p.uncommitted, func(proposed Proposal) bool { return intake.AnyHasFailed(proposed.checks) })
}

// isDroppingFrames reports whether an uncommitted entry drops frames. No later frame may be proposed meanwhile.
func (p *Proposer) isDroppingFrames() bool { return p.lastDrop > p.replica.Position().Applied.Index }
