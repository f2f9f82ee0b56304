package order

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/internal/sequencer/book"
	"github.com/keelhaul/keelhaul/internal/sequencer/chains"
	"github.com/keelhaul/keelhaul/internal/sequencer/epochs"
	"github.com/keelhaul/keelhaul/internal/sequencer/intake"
	"github.com/keelhaul/keelhaul/internal/sequencer/load"
	"github.com/keelhaul/keelhaul/internal/sequencer/settle"
)

const (
	// LongestGathering is for how long frames gather while the leader's disk is busy. The followers' disks may be quicker.
	LongestGathering = time.Millisecond
	// entriesPerRoundTrip bounds the small entries that are on their way to distant followers, and spreads them evenly.
	entriesPerRoundTrip = 32
	// loneEntryBytes replaces load.FullEntryBytes while the disks are so slow that only one entry is in flight.
	loneEntryBytes = 1 << 20
	// logBurst is the burst that the log's rate limit allows: the leader may propose at once as many bytes as the rate
	// allows in this time. See chargeLog.
	logBurst = 500 * time.Millisecond
	// minLogRate is the lowest value of the log's rate limit, in bytes a second.
	minLogRate = 32 << 20
)

// A Filler fills a leader's entries with the queued frames and the other work, and follows each frame until it is
// decided. It lasts while the leader serves, and for at most one epoch.
type Filler struct {
	replica    *raftlog.Replica
	book       *book.View
	queue      *intake.Queue
	importer   *chains.Importer
	settlement *settle.View
	eras       *epochs.View
	load       *load.Meter
	proposer   *Proposer
	decider    *Decider

	inFlight framesInFlight

	proposedAt time.Time // when the last entry was proposed
	reviewedAt time.Time // when the last entry that reviews the waiting requests was
	// logPaidUntil is when the frames so far would all have been proposed at the log's rate limit; see chargeLog.
	logPaidUntil time.Time
	// nextSettlementHeight is the lowest settlement height that has not been proposed.
	nextSettlementHeight uint64
	// mayProposeCleanup is set by each tick and cleared by each proposal, so cleanup and the closing of blocks get at
	// most one entry in a tick.
	mayProposeCleanup bool

	override *admission.Override // the one that waits to be proposed, or nil
	pauses   pauseQueue
}

// NewFiller returns the filler of a leader that begins to serve.
func NewFiller(
	queue *intake.Queue, importer *chains.Importer, settlement *settle.View, eras *epochs.View, load *load.Meter,
	proposer *Proposer, decider *Decider,
) *Filler {
	return &Filler{
		queue: queue, importer: importer, settlement: settlement, eras: eras, load: load, proposer: proposer,
		decider: decider, replica: proposer.replica, book: proposer.book,
	}
}

// Tick does the periodic work.
func (f *Filler) Tick() {
	f.mayProposeCleanup = true
	f.pauses.confirm(f.eras)
}

// NoteDecided is given each of these entries once the book has decided it.
func (f *Filler) NoteDecided(entry *admission.Entry) {
	f.pauses.noteDecided(len(entry.Pauses), f.book.RefusalBasis())
	if entry.AccountsChunk != nil {
		f.importer.NoteDecided(entry.AccountsChunk)
	}
}

// Propose appends entries to the log for as long as the log has room and there is something to put in them.
func (f *Filler) Propose(now time.Time) {
	for f.proposer.MayPropose(now) && f.logHasRoom(now) {
		proposed := f.proposeNext(now)
		if !proposed {
			return
		}
	}
}

// proposeNext proposes one entry, and reports whether there was a reason to: queued frames, a new settlement height, a
// request of the operator, or what the book does only when it gets an entry: cleanup, reviews and closing blocks.
func (f *Filler) proposeNext(now time.Time) bool {
	hasOperatorWork := f.override != nil || len(f.pauses.unproposed) > 0 || f.importer.HasChunk()
	needsSettlement := f.settlement.Status().Height >= f.nextSettlementHeight
	needsCleanup := f.mayProposeCleanup && f.queue.IsEmpty() && f.book.Undecided() == 0 &&
		(f.book.Busy() || f.proposer.hasBlockToClose(now))
	needsReview := f.needsReview(now)
	if f.queue.IsEmpty() && !needsSettlement && !needsCleanup && !needsReview && !hasOperatorWork {
		return false
	}
	entry := f.proposer.NewEntry(now)
	entry.Override, f.override = f.override, nil
	entry.Pauses = f.pauses.take()
	entry.AccountsChunk = f.importer.Take()
	if needsReview {
		entry.ReviewsWaiting, f.reviewedAt = true, now
	}
	if needsSettlement {
		entry.Settlement = f.book.StatusForLog(f.settlement.Status())
		f.nextSettlementHeight = f.settlement.Status().Height + 1
	}
	fullBytes := load.FullEntryBytes
	if f.proposer.disksAreVerySlow() {
		fullBytes = loneEntryBytes
	}
	frames := f.dequeue(now, f.replica.Position().Last.Index+1, fullBytes)
	f.chargeLog(now, frames)
	f.proposedAt = now
	f.mayProposeCleanup = false
	f.proposer.ProposeEntry(now, entry, frames...)
	return true
}

// logHasRoom reports whether the log should take another entry of requests now.
func (f *Filler) logHasRoom(now time.Time) bool {
	// An entry that followed late ones, or a backlog of confirmed ones, would have to wait with them. In a stall, its
	// ElapsedMs would also use up the time in which the promises before it answer repeats, before they are even signed.
	placesLateAnew := f.proposer.isPlacingAnew() && f.decider.keeper.holdsRequests() && !f.decider.keeper.holdsInherited()
	heldUp := placesLateAnew || f.proposer.isDroppingFrames() || f.decider.hasBacklog() || f.proposer.logIsStalled(now)
	if heldUp || f.logPaidUntil.Sub(now) > logBurst || f.replica.Position().Backlogged {
		return false
	}
	inFlight := f.book.Undecided()
	if inFlight == 0 {
		return true
	}
	if f.proposer.disksAreVerySlow() {
		return false // An entry that waited for the write before it would take twice as long, and be late.
	}
	travelling := min(int(f.replica.Timing().RoundTrip/LongestGathering), entriesPerRoundTrip)
	return f.hasGathered(now) && !f.load.FillsWindow(inFlight-travelling, f.inFlight.bytes)
}

// hasGathered reports whether the queued frames should leave, although entries are in flight. An entry that left while the
// disks were writing would only wait for them there, and each entry costs processor time. So the next one leaves when the
// leader's own write ends, or the followers commit without it. Both cause a Flush, so this needs no timer.
func (f *Filler) hasGathered(now time.Time) bool {
	log, waited := f.replica.Position(), now.Sub(f.proposedAt)
	disksAreFree := log.Durable == log.Last || log.Pending == 0 || waited >= LongestGathering
	isSpread := waited >= f.replica.Timing().RoundTrip/entriesPerRoundTrip
	return disksAreFree && isSpread || f.queue.Bytes() >= load.FullEntryBytes
}

// chargeLog counts frames against the log's rate limit. Requests that the book will refuse cost their clients nothing,
// and take up the log like any others. So the log takes requests no faster than the chains' blocks could hold them, or
// than minLogRate if that is higher. Above minLogRate it also takes them no faster than a follower that a successor would need.
func (f *Filler) chargeLog(now time.Time, frames []intake.Frame) {
	bytesPerSecond := min(float64(max(f.book.BytesPerSecond(), minLogRate)), f.replica.SustainableGrowth(minLogRate))
	if f.logPaidUntil.Before(now) {
		f.logPaidUntil = now
	}
	for _, frame := range frames {
		cost := time.Duration(frame.Bytes) * time.Second / time.Duration(bytesPerSecond)
		f.logPaidUntil = f.logPaidUntil.Add(cost)
	}
}

// dequeue returns the frames for the entry that will get the given index. They are in flight until it is decided.
func (f *Filler) dequeue(now time.Time, entry uint64, fullBytes int) (frames []intake.Frame) {
	for entryBytes := 0; !f.queue.IsEmpty() && entryBytes < fullBytes; {
		frame := f.queue.Take()
		f.inFlight.add(now, frame, LoggedFrame{entry: entry, frame: len(frames), bytes: frame.Bytes})
		frames = append(frames, frame)
		entryBytes += frame.Bytes
	}
	return frames
}

// NoteCommitted notes the time for the frames of an entry.
func (f *Filler) NoteCommitted(now time.Time, entry uint64) { f.inFlight.noteCommitted(now, entry) }

// DropFrames forgets all frames, because an entry has dropped the proposed ones, which the queued ones must not overtake.
func (f *Filler) DropFrames() {
	f.inFlight = framesInFlight{}
	f.queue.DropAll()
}

// Frames yields the frames that are proposed and not yet decided, in log order.
func (f *Filler) Frames(yield func(*intake.Frame) bool) {
	for i := 0; i < len(f.inFlight.list) && yield(&f.inFlight.list[i].frame); i++ {
	}
}

// reviewInterval is how often the leader has the book look at its waiting requests.
const reviewInterval = 25 * time.Millisecond

// needsReview reports whether the next entry should have the book look at its waiting requests.
func (f *Filler) needsReview(now time.Time) bool {
	count, anyIsReady := f.book.Waiting()
	isDue := now.Sub(f.reviewedAt) >= reviewInterval
	// A review gets an entry of its own only if none is in flight, so that it takes no place from frames on a slow disk.
	isIdle := f.book.Undecided() == 0
	return count > 0 && (isDue && !f.queue.IsEmpty() || isIdle && (isDue || anyIsReady))
}

// BeginWithOverride makes the next entry skip the override's numbers and blocks, and pause what the old log had paused.
func (f *Filler) BeginWithOverride(g *genesis.Genesis) {
	known := f.eras.Known()
	f.override = &admission.Override{NextSequence: known.Override.NextSequence, Closed: known.Override.Closed}
	for _, id := range known.Held.Paused {
		if chain := g.ChainByID(id); chain >= 0 {
			f.pauses.add(admission.Pause{Chain: uint8(chain), Paused: true}, func() {})
		}
	}
}
