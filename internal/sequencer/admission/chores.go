package admission

import "github.com/keelhaul/keelhaul/promise"

// Each entry does some steps of each chore, half again as many as its own legs will cause. Any faster, and the
// 52,000 legs that become final at once each second would hold up the requests behind them.
const (
	choresPerEntry = 8
	choresWhenIdle = 512
)

// A request gets the same promise for this long: the documented minute, and the time that an answer may take.
const rememberMs = 70_000

// FinishEntry does the chores that Decide has left, if there are any. No answer depends on them, so a leader can send its
// legs and receipts first. The next Decide, Checkpoint or Fingerprint calls it anyway, so replicas stay identical whenever
// they call it. Until then the book reads as if it had closed fewer of its final legs.
func (b *Book) FinishEntry() {
	b.cleanUp(b.cleanupBudget)
	b.cleanupBudget = 0
}

// cleanUp does up to that many steps of each chore.
func (b *Book) cleanUp(steps int) {
	b.closeLegs(steps)
	b.sweep(steps)
	b.broken.forgetExpired(b.ClockMs, steps)
}

func (b *Book) closeLegs(steps int) {
	for _, c := range b.chains {
		for ; steps > 0 && c.closing(); steps-- {
			b.warmLegs(c, c.blocks[0])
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
	}
}

// countLoss takes note of the leg that is about to be closed, if that has broken its promise.
func (b *Book) countLoss(c *chain) {
	block := c.blocks[0]
	if block.Late && block.Closed == block.legs.count-1 {
		c.Budget.lose(b.genesis, &b.limits, &block.Exposure)
	}
	l := block.legs.at(block.Closed)
	if block.landed(block.Closed) || l.sequence == block.LastLost {
		return
	}
	i, openLegs := b.promiseOf(l)
	if openLegs == nil { // The sweep has noted it, at its deadline.
		return
	}
	block.LastLost = l.sequence
	b.noteBroken(l.batch, i)
	if !block.Late {
		l.batch.Promise(i, &b.plan.promise)
		c.Budget.lose(b.genesis, &b.limits, new(exposureOf(b.genesis, &b.plan.promise.Penalty)))
	}
}

func (b *Book) noteBroken(batch *Batch, i int) {
	if batch.First >= b.Fence {
		b.broken.add(brokenRequest{ID: batch.RequestID(i), Sequence: batch.First + promise.Sequence(i), ExpiresMs: batch.clockMs + rememberMs})
	}
}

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

// The oracle judges a recorded promise when its blocks are final or its deadline has come. Most are released as
// their last leg closes. The sweep follows in sequence order for the rest: those recorded late, or on a halted chain.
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
	return b.plan.promise.Deadline <= b.Height
}

func (b *Book) release(batch *Batch, i int) {
	beneficiary, penalty := batch.reservation(i)
	b.collateral.release(&beneficiary, &penalty)
	*b.openLegs.of(batch, i) = released
}
