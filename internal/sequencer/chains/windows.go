package chains

import (
	"cmp"
	"math"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/internal/sequencer/book"
	"github.com/keelhaul/keelhaul/internal/sequencer/settle"
	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// MaxExtraMargin bounds the time by which a block's cut-off is moved earlier, for the chain's backlog and the
	// commit margin together. A chain that would need more gets no promises.
	MaxExtraMargin = 2 * time.Second
)

// A WindowChooser chooses the blocks that new requests may get.
type WindowChooser struct {
	replica    Replica
	book       *book.View
	network    *config.Network
	chains     *Monitor
	settlement *settle.View

	// bookIsComplete is set while the book has decided every promise that was ever sent, as a serving leader's has.
	bookIsComplete bool
	gasPricePeaks  []recentPeak // of each chain's suggested gas price
	lastClosed     []closing    // by chain
	slowSaves      []slowSave   // by chain
	// firstProposed has, by chain, the furthest first open block that an undecided entry of this replica may bring.
	firstProposed []promise.BlockNumber
	// allFinalAt has, by chain, when an overdue block last waited for the log, with all earlier ones final.
	allFinalAt []time.Time
}

// NewWindowChooser returns a chooser that has no chains yet.
func NewWindowChooser(
	replica Replica, book *book.View, network *config.Network, chains *Monitor,
	settlement *settle.View,
) *WindowChooser {
	return &WindowChooser{
		replica: replica, book: book, network: network, chains: chains, settlement: settlement,
	}
}

// AddChain makes room for the book's next chain.
func (w *WindowChooser) AddChain() {
	w.gasPricePeaks = append(w.gasPricePeaks, recentPeak{})
	w.slowSaves = append(w.slowSaves, slowSave{})
	w.lastClosed = append(w.lastClosed, closing{})
	w.firstProposed = append(w.firstProposed, 0)
	w.allFinalAt = append(w.allFinalAt, time.Time{})
}

// SetBookIsComplete says whether the book has decided every promise that was ever sent.
func (w *WindowChooser) SetBookIsComplete(isComplete bool) { w.bookIsComplete = isComplete }

// BlockWindow returns which of a chain's blocks may be promised by an entry whose commit takes commitMargin longer than
// usual. The window is closed, and its First is 0, if the chain may get no promises now.
func (w *WindowChooser) BlockWindow(now time.Time, chain int, commitMargin time.Duration) admission.BlockWindow {
	window, _, _ := w.chooseWindow(now, chain, commitMargin)
	return window
}

// chooseWindow is BlockWindow. For an open window it also returns the time until the chain's next cut-off or seal, and for
// a closed one the cause.
func (w *WindowChooser) chooseWindow(
	now time.Time, chain int, commitMargin time.Duration,
) (admission.BlockWindow, time.Duration, protocol.Closure) {
	g := w.network.Current() // The status may show a gap in the chain's slots that the book has yet to hear of.
	tuning := &w.network.Tuning
	link := &w.chains.links[chain]
	status := link.bestStatus(now)
	if !w.settlement.Knows(chain) {
		return admission.BlockWindow{}, 0, protocol.UnknownToSettlement
	}
	if w.bookIsComplete {
		w.settlement.NoteSilence()
	}
	if !status.Known {
		return w.windowWithoutStatus(now, chain), 0, protocol.NeverHeard
	}
	chainMs := int64(status.ArrivalMs - status.DelayMs) // a lower bound for the chain's clock now
	// No block beyond LastOpenable is closed for good, because the chain may lie, or resume its slots after a gap.
	due := min(max(g.BlockAt(chain, chainMs), status.Sealed), w.settlement.LastOpenable(chain))
	isAway := link.isAway(now, tuning.LagLimit)
	if isAway { // It seals nothing while it is down, and fetches its legs first when it is back. So none has missed.
		due = min(due, status.Sealed)
	}
	window := admission.BlockWindow{Due: due}
	sealed := w.lastPerhapsSealed(chain, &status, due)
	window.HeldAfter, window.Held = w.heldLegs(chain, &status, sealed)
	for waiting := sealed + 1; waiting <= due; waiting++ { // Such a block will get all its legs, so none stops its sender.
		window.Held = append(window.Held, protocol.Cursor{Block: waiting, Next: math.MaxUint32})
	}
	// A chain whose blocks do not reach settlement would miss its deadlines, however quickly the chain takes legs.
	firstUnfinal := w.settlement.Status().Chains[chain].Final + 1
	finalityLag := time.Duration(chainMs-g.SealMs(chain, firstUnfinal)) * time.Millisecond
	switch {
	case link.disconnected() && !isAway: // The requests that were on their way when a restart began are still served.
		return window, 0, protocol.NodeIsGone
	case status.DelayMs > timing.Millis(tuning.LagLimit):
		return window, 0, protocol.LegsAreLate
	case finalityLag > w.settlement.HalfGrace():
		return window, 0, cmp.Or(status.StalledBy, protocol.FinalityIsLate)
	}
	bearsItsOwnMisses := g.Chains[chain].HasBroughtState() && w.book.Rules() >= admission.Rules12 // See penalty.Bearers.
	mayBeExcused := w.settlement.Status().Chains[chain].Surety != nil && !bearsItsOwnMisses
	if mayBeExcused && w.settlement.MayBeInOutage(now) {
		return window, 0, protocol.SettlementInOutage
	}
	if status.Stalled { // Users can see that, and could buy promises that are likely to break.
		return window, 0, cmp.Or(status.StalledBy, protocol.ChainIsStalled)
	}
	if chainMs < max(g.TimeMs, g.Chains[chain].StartMs) { // Before the launch, even the first block may be further ahead than any request allows.
		return window, 0, protocol.NotLaunched
	}

	// A leader that serves has decided every promise that was ever sent. So a chain that knows a later one is faulty,
	// or has heard of an override that this leader has missed.
	if w.bookIsComplete && status.Sequence >= w.book.NextSequence() {
		return window, 0, protocol.KnowsLaterPromises
	}

	// The measured delay is that of earlier legs. A burst that was admitted since then has yet to show in the delay.
	backlog := w.backlogTime(chain, &status)
	if backlog+commitMargin > MaxExtraMargin {
		return window, 0, protocol.BacklogTooLong
	}
	closedUntilMs := w.closedUntilMs(&status, backlog, commitMargin)
	if closedUntilMs-chainMs > protocol.MaxCutoff.Milliseconds() {
		return window, 0, protocol.BacklogTooLong
	}
	lastClosed := max(g.BlockAt(chain, closedUntilMs), window.Due)
	// A closed block never opens again. So after the chain's clock was set back, the first open block may be further
	// ahead than any promise may be.
	if max(lastClosed+1, w.firstOpen(chain)) > g.BlockAt(chain, chainMs+protocol.MaxCutoff.Milliseconds())+1 {
		return window, 0, protocol.ClockWentBack
	}
	window.First = lastClosed + 1
	if status.Executed != nil && w.book.Rules() >= admission.Rules11 {
		window.Executed = *status.Executed
	}
	if status.Executed != nil && w.book.Rules() >= admission.Rules12 {
		window.Credited = link.credited()
	}

	untilSealMs := g.SealMs(chain, window.First) - chainMs
	statusAgeMs := now.Sub(w.settlement.StatusAt()).Milliseconds()
	window.SealHeight = w.settlement.Status().Height + uint64((statusAgeMs+untilSealMs)/g.SettlementBlockMs)
	window.SealHeight += w.slowSaves[chain].blocksToSeal(now, g, chain, status.Saved)

	silence := timing.Elapsed(link.lastAlive(), now)
	delay := max(silence, backlog+commitMargin, time.Duration(status.DelayMs)*time.Millisecond)
	if firstUnfinal >= w.book.FirstOpen(chain) && finalityLag > tuning.LagLimit {
		w.allFinalAt[chain] = now
	}
	ownLag := min(finalityLag, timing.Elapsed(w.allFinalAt[chain], now)) // To wait for the log is no trouble of the chain.
	window.Healthy = delay <= tuning.SilenceLimit && ownLag <= tuning.FinalityLimit && !link.disconnected()
	lifetimeMs := min(g.SealMs(chain, window.First)-closedUntilMs, g.SealMs(chain, window.Due+1)-chainMs)
	return window, time.Duration(max(lifetimeMs, 1)) * time.Millisecond, protocol.NotClosed
}

// closedUntilMs returns the time, on a chain's clock, up to which the seals of its blocks are too near for new legs.
func (w *WindowChooser) closedUntilMs(status *protocol.ChainStatus, backlog, commitMargin time.Duration) int64 {
	chainMs := int64(status.ArrivalMs - status.DelayMs)
	arrivalMs := max(int64(status.ArrivalMs), chainMs+backlog.Milliseconds())
	margin := commitMargin + w.network.Tuning.Cutoff
	return arrivalMs + margin.Milliseconds()
}

// windowWithoutStatus returns the closed window of a chain from which no replica has heard since its start. Once the
// chain has been halted for long, the window says so, for package witnesses. Only this replica's clock can tell, so Due
// goes no further than it must: a clock that is far ahead would otherwise close the chain for as long.
func (w *WindowChooser) windowWithoutStatus(now time.Time, chain int) admission.BlockWindow {
	if last := w.settlement.LastOpenable(chain); w.book.Genesis().BlockAt(chain, now.UnixMilli()) >= last {
		return admission.BlockWindow{Due: last}
	}
	return admission.BlockWindow{}
}

// NoteProposed notes the block windows of an entry that this replica has proposed.
func (w *WindowChooser) NoteProposed(windows admission.BlockWindows) {
	for chain, window := range windows.All {
		w.firstProposed[chain] = max(w.firstProposed[chain], window.FirstOpen())
	}
}

// firstOpen returns a bound on the book's first open block of a chain, once all that was proposed is decided.
func (w *WindowChooser) firstOpen(chain int) promise.BlockNumber {
	if w.book.Undecided() == 0 {
		w.firstProposed[chain] = 0
	}
	return max(w.book.FirstOpen(chain), w.firstProposed[chain])
}

// lastPerhapsSealed returns the last of the due blocks that a chain may have sealed. It waits for a block's legs for over
// half the grace period.
func (w *WindowChooser) lastPerhapsSealed(chain int, status *protocol.ChainStatus, due promise.BlockNumber) promise.BlockNumber {
	longOverdue := w.network.Current().BlockAt(chain, int64(status.ArrivalMs-status.DelayMs)-w.settlement.HalfGrace().Milliseconds())
	return min(due, max(status.Sealed, status.Final, w.settlement.Status().Chains[chain].Final, longOverdue))
}

// heldLegs returns BlockWindow.HeldAfter and BlockWindow.Held. After a long stall, the chain has forgotten blocks that
// the book does not know to be final, and the book learns that only after it has decided the held entries. So the
// settlement status stands in for the chain. One that lacks those blocks is stale, or is about to be replaced.
func (w *WindowChooser) heldLegs(
	chain int, status *protocol.ChainStatus, sealed promise.BlockNumber,
) (after promise.BlockNumber, held []protocol.Cursor) {
	after = status.Final
	finality := &w.settlement.Status().Chains[chain]
	if finality.Final >= after {
		after = min(after, w.book.Final(chain))
	}
	for _, inclusion := range finality.Inclusions {
		if after < inclusion.Block && inclusion.Block <= status.Final {
			held = append(held, protocol.Cursor{Block: inclusion.Block, Next: inclusion.End})
		}
	}
	for _, cursor := range status.Held {
		if cursor.Block <= sealed {
			held = append(held, cursor)
		}
	}
	return after, held
}

// backlogTime returns how long a chain may need for the legs that the chain has not acknowledged.
func (w *WindowChooser) backlogTime(chain int, status *protocol.ChainStatus) time.Duration {
	legs, bytes := w.book.Backlog(chain, acknowledged(status))
	tuning := &w.network.Tuning
	forLegs := time.Duration(legs) * time.Second / time.Duration(tuning.ChainLegsPerSecond)
	// Counting in KiB keeps the product with time.Second from overflowing.
	forBytes := time.Duration(bytes>>10) * time.Second / time.Duration(tuning.ChainMiBPerSecond<<10)
	return max(forLegs, forBytes)
}
