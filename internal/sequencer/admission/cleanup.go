package admission

import (
	"slices"

	"github.com/keelhaul/keelhaul/promise"
)

// Each entry does a limited number of steps of each cleanup task. An entry with requests does cleanupStepsPerEntry,
// plus one and a half steps for each of its legs, so that the cleanup keeps up with admission. If it went faster, the
// 52,000 legs that become final together each second would delay the requests behind them.
const (
	cleanupStepsPerEntry = 8
	cleanupStepsWhenIdle = 512
)

// retryWindowMs is how long a repeated request gets the same promise: the documented minute (G6), plus the time that an
// answer may take.
const retryWindowMs = 70_000

// cleanupSteps returns the steps of an entry that has decided that many legs.
func cleanupSteps(e *Entry, legs int) int {
	if len(e.Frames) == 0 {
		return cleanupStepsWhenIdle
	}
	return cleanupStepsPerEntry + legs*3/2
}

// startCleanup allows that many steps of each cleanup task.
func (b *Book) startCleanup(steps int) {
	b.cleanupBudget = steps
	if b.chooseRuns(steps); b.shared != nil {
		b.shareSums()
	}
}

// FinishEntry does the cleanup that Decide has left to the book's goroutine, if any. No answer depends on the cleanup, so
// a leader can send its legs and receipts first. The next Decide, Checkpoint or Fingerprint calls FinishEntry anyway, so
// replicas stay identical whenever they call it. Until then, queries see fewer final legs closed.
func (b *Book) FinishEntry() {
	steps := b.cleanupBudget
	if steps == 0 {
		return
	}
	b.cleanupBudget = 0
	began, isShared := b.Stopwatch.read(), b.shared != nil
	if !isShared {
		applyRuns(b.takeUnsummed(), (*legRun).addCredits)
	}
	applyRuns(b.runs, func(run *legRun) {
		if b.closeRun(run); !isShared {
			run.updateAccounts()
			run.updateSums()
		}
	})
	b.sweep(steps)
	b.broken.forgetExpired(b.ClockMs, steps)
	if b.cleanupTook = b.Stopwatch.read() - began; !isShared {
		b.accountCount = b.accounts.Count()
		b.work.Busy += b.passTook + b.cleanupTook
	}
}

// closeRun closes the next legs of a chain. It releases the penalty of a recorded promise with the promise's last leg.
func (b *Book) closeRun(run *legRun) {
	c := run.chain
	b.prefetchPromises(run.legs)
	for range run.legs {
		b.countLoss(c)
		l := c.closeLeg()
		i, openLegs := b.promiseOf(l)
		if openLegs == nil {
			continue
		}
		*openLegs--
		if *openLegs == 0 && l.sequence <= b.Recorded {
			b.release(l.batch, i)
		}
	}
	if !c.closing() {
		b.closing.Remove(b.indexOf(c.ChainID))
	}
}

// countLoss charges the chain's budget if the leg that is about to be closed has broken its promise.
func (b *Book) countLoss(c *chain) {
	block := c.blocks[0]
	b.countOwed(c, block)
	if block.Late && block.Closed == block.legs.count-1 {
		b.lose(c, &block.Exposure)
	}
	l := block.legs.at(block.Closed)
	if block.included(block.Closed) || l.sequence == block.LastLost {
		return
	}
	i, openLegs := b.promiseOf(l)
	if openLegs == nil { // The sweep noted the promise as broken at its deadline.
		return
	}
	block.LastLost = l.sequence
	b.noteBroken(l.batch, i)
	if !block.Late {
		l.batch.Promise(i, &b.plan.promise)
		b.lose(c, new(exposureOf(b.genesis, &b.plan.promise.Penalty)))
	}
}

// noteBroken adds the request of promise i to the broken requests, unless the promise is from before the last override.
func (b *Book) noteBroken(batch *Batch, i int) {
	if batch.First < b.Fence {
		return
	}
	var p promise.Promise
	batch.Promise(i, &p)
	request := brokenRequest{ID: p.RequestID, Sequence: p.Sequence, ExpiresMs: batch.clockMs + retryWindowMs}
	if b.Rules >= Rules6 && len(p.Legs) == 1 {
		request.PromiseHash = p.Hash()
	}
	b.broken.add(request)
	b.early.noteBroken(&p)
	if b.UnbrokenSinceMs > 0 {
		b.UnbrokenSinceMs = max(b.UnbrokenSinceMs, b.latestMs+1)
	}
}

// sweep passes up to that many promises in sequence order, releases the penalties that closeLegs has not, and drops
// each batch that it finishes. It catches the promises that were recorded only after their legs were closed, or whose
// chain has halted.
func (b *Book) sweep(steps int) {
	for ; steps > 0 && b.sweepable(); steps-- {
		batch := b.batches[0]
		i := batch.sweptCount
		if openLegs := b.openLegs.of(batch, i); openLegs != nil {
			if *openLegs > 0 {
				b.noteBroken(batch, i)
			}
			b.release(batch, i)
		}
		batch.sweptCount++
		if batch.sweptCount == batch.Count() {
			b.openLegs.drop(batch)
			b.batches[0] = nil
			b.batches = b.batches[1:]
		}
	}
}

// sweepable reports whether the oracles have judged the next promise of the sweep. They judge a recorded promise once
// its blocks are final or its deadline has come.
func (b *Book) sweepable() bool {
	if len(b.batches) == 0 {
		return false
	}
	batch := b.batches[0]
	i := batch.sweptCount
	if batch.First+promise.Sequence(i) > b.Recorded {
		return false
	}
	if openLegs := b.openLegs.of(batch, i); openLegs == nil || *openLegs == 0 {
		return true
	}
	batch.Promise(i, &b.plan.promise)
	return b.plan.promise.Deadline <= b.Height && !b.awaitsClosing(&b.plan.promise)
}

// awaitsClosing reports whether a leg of the promise lies in a final block that closeLegs has not finished. The sweep
// must not overtake closeLegs there, or countLoss would miss the promise.
func (b *Book) awaitsClosing(p *promise.Promise) bool {
	return slices.ContainsFunc(p.Legs, func(l promise.Leg) bool {
		c := b.chains[b.indexOf(l.ChainID)]
		return l.BlockNumber <= c.lastSettled() && c.block(l.BlockNumber) != nil
	})
}

// release frees the reserved penalty of promise i of a batch.
func (b *Book) release(batch *Batch, i int) {
	beneficiary, penalty := batch.reservation(i)
	b.collateral.release(&beneficiary, &penalty)
	*b.openLegs.of(batch, i) = released
}
