package admission

// Each entry does some steps of each chore, half again as many as its own legs will cause. Any faster, and the
// 52,000 legs that become final at once each second would hold up the requests behind them.
const (
	choresPerEntry = 8
	choresWhenIdle = 512
)

// A request gets the same promise for this long: the documented minute, and the time that an answer may take.
const rememberMs = 70_000

// doChores does up to that many steps of each chore.
func (b *Book) doChores(steps int) {
	b.closeLegs(steps)
	b.sweep(steps)
	b.forget(steps)
}

func (b *Book) closeLegs(steps int) {
	for _, c := range b.chains {
		for ; steps > 0 && c.closing(); steps-- {
			b.warmLegs(c, c.blocks[0].legs[c.blocks[0].Closed:])
			b.countLoss(c)
			l := c.closeLeg()
			if l.batch == nil {
				continue
			}
			if i := int(l.sequence - l.batch.First); l.batch.open[i] != released {
				if l.batch.open[i]--; l.batch.open[i] == 0 && l.sequence <= b.Recorded {
					b.release(l.batch, i)
				}
			}
		}
	}
}

// countLoss charges the chain's budget for the leg that is about to be closed, if that has broken its promise.
func (b *Book) countLoss(c *chain) {
	block := c.blocks[0]
	l := &block.legs[block.Closed]
	switch {
	case block.Late:
		if int(block.Closed) == len(block.legs)-1 {
			c.Budget.lose(b.genesis, &b.limits, &block.Exposure)
		}
	case block.landed(block.Closed), l.sequence == block.LastLost, l.batch == nil:
	default:
		block.LastLost = l.sequence
		l.batch.Promise(int(l.sequence-l.batch.First), &b.plan.promise)
		c.Budget.lose(b.genesis, &b.limits, new(exposureOf(b.genesis, &b.plan.promise.Penalty)))
	}
}

func (b *Book) sweep(steps int) {
	for ; steps > 0 && b.sweepable(); steps-- {
		batch := b.batches[b.swept]
		if batch.open[batch.sweptCount] != released {
			b.release(batch, batch.sweptCount)
		}
		if batch.sweptCount++; batch.sweptCount == batch.Count() {
			b.swept++
		}
	}
}

func (b *Book) forget(steps int) {
	for steps > 0 && b.forgettable() {
		batch := b.batches[0]
		for i := range batch.Count() {
			b.requests.Prefetch(batch.key(i))
		}
		for i := 0; i < batch.Count() && batch.First >= b.Fence; i++ {
			b.requests.Delete(batch.key(i))
		}
		b.batches, b.swept, steps = b.batches[1:], b.swept-1, steps-batch.Count()
	}
}

// The oracle judges a recorded promise when its blocks are final or its deadline has come. Most are released as
// their last leg closes. The sweep follows in sequence order for the rest: those recorded late, or on a halted chain.
func (b *Book) sweepable() bool {
	if b.swept == len(b.batches) {
		return false
	}
	batch := b.batches[b.swept]
	i := batch.sweptCount
	if batch.First+uint64(i) > b.Recorded {
		return false
	}
	if batch.open[i] == 0 || batch.open[i] == released {
		return true
	}
	batch.Promise(i, &b.plan.promise)
	return b.plan.promise.Deadline <= b.Height
}

func (b *Book) forgettable() bool { return b.swept > 0 && b.batches[0].clockMs+rememberMs <= b.ClockMs }

func (b *Book) release(batch *Batch, i int) {
	batch.Promise(i, &b.plan.promise)
	b.collateral.release(&b.plan.promise)
	batch.open[i] = released
}
