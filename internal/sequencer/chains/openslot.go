package chains

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

// OpenSlot returns the block, prices and limits that a request on a chain would meet now.
func (w *WindowChooser) OpenSlot(now time.Time, chain int, commitMargin time.Duration, logIsStalled bool) protocol.OpenSlot {
	window, _, closure := w.chooseWindow(now, chain, commitMargin)
	slot := w.book.Slot(chain, &window)
	slot.Accepting = slot.Accepting && !w.settlement.IsStale(now) && !logIsStalled && !w.book.NeedsUpgrade()
	slot.Restarting = !w.book.Paused(chain) && w.chains.links[chain].isRestarting(now, w.network.Tuning.LagLimit, &window)
	if !slot.Accepting {
		slot.MaxPenalty.Clear()
		slot.Closure = w.firstClosure(now, chain, closure, logIsStalled)
	}
	slot.SuggestedGasPrice = w.gasPricePeaks[chain].observe(now, slot.SuggestedGasPrice)
	closedUntilMs := now.Add(w.network.Tuning.Cutoff).UnixMilli()
	leastClosedUntilMs := closedUntilMs // as if there were no delay, backlog or margin
	if window.First > 0 {
		status := w.chains.links[chain].bestStatus(now)
		leastClosedUntilMs = int64(status.ArrivalMs-status.DelayMs) + w.network.Tuning.Cutoff.Milliseconds()
		slot.ChainLeadMs = clockLeadMs(now, &status)
		lastClosedMs := w.book.Genesis().SealMs(chain, max(w.book.FirstOpen(chain), window.First)-1)
		closedUntilMs = max(lastClosedMs, w.closedUntilMs(&status, w.backlogTime(chain, &status), commitMargin))
	}
	slot.TimeMs, slot.ClosedUntilMs = uint64(now.UnixMilli()), uint64(closedUntilMs)
	if block := w.book.Genesis().BlockAt(chain, closedUntilMs); block != w.lastClosed[chain].block {
		closedForMs := max(0, leastClosedUntilMs-w.book.Genesis().SealMs(chain, block))
		w.lastClosed[chain] = closing{block, slot.TimeMs - uint64(closedForMs)}
	}
	slot.OpenSinceMs = w.lastClosed[chain].byMs
	return slot
}

// firstClosure returns why a slot is not accepting, given the closure of its window. A cause that the chain's own trouble may only
// follow from comes first.
func (w *WindowChooser) firstClosure(now time.Time, chain int, ofWindow protocol.Closure, logIsStalled bool) protocol.Closure {
	switch {
	case w.book.Paused(chain):
		return protocol.PausedByOperator
	case logIsStalled:
		return protocol.LogIsStalled
	case w.settlement.IsStale(now):
		return protocol.SettlementIsSilent
	case ofWindow != protocol.NotClosed:
		return ofWindow
	case w.book.Exhausted(chain):
		return protocol.CollateralIsExhausted
	}
	return protocol.BookIsNotReady
}

// A closing says that a block had closed by a time. The cut-off moves, so the present one does not tell a client which
// block was open at its call.
type closing struct {
	block promise.BlockNumber
	byMs  uint64
}
