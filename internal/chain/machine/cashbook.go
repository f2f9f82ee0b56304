package machine

import "time"

// A chain seals no payout before its disk has the pages of the cashbook that made it. They come long before the payout is due,
// unless something fails. A lone node then puts the payout off. One with a twin first waits, so that both seal the same block.
// So does one with an EVM, since it may have given results that rest on the payout, and then have restarted or lost its disk.

// mostPageWait is how long such a node waits for pages, and at most a quarter of the grace period. To differ from the
// twin costs a rebuild, and to wait on would break promises.
const mostPageWait = 5 * time.Second

// booking says which payouts the disk's cashbook has.
type booking struct {
	count func() uint64 // nil in a simulation
	// waited is how long the next block has waited for a page, as of lookedAt. That is zero unless it lacks one.
	waited   time.Duration
	lookedAt time.Time
}

// UseCashbook makes a new chain seal only as many payouts as count returns.
func (c *Chain) UseCashbook(count func() uint64) { c.booking.count = count }

// noteBooked holds back the payouts that the cashbook lacks, and reports whether the next block should wait for them.
func (c *Chain) noteBooked() (mustWait bool) {
	s, b := c.state, &c.booking
	if c.readCashbook() {
		b.waited, b.lookedAt = 0, time.Time{}
		return false
	}
	// A node that is cut off from settlement gets no page, and makes no block final either. So that time does not count.
	isCutOff := !c.finality.hearsLeader(c.tickedAt) && !c.finality.hearsRelay(c.tickedAt)
	if isFree := isCutOff && c.HasTwin() && !c.mustSealForASuccessor(); !isFree && !b.lookedAt.IsZero() {
		b.waited += c.tickedAt.Sub(b.lookedAt).Abs()
	}
	b.lookedAt = c.tickedAt
	grace := time.Duration(int64(s.genesis.GraceBlocks)*s.genesis.SettlementBlockMs) * time.Millisecond
	return (c.HasTwin() || s.Rules().IsEVM()) && b.waited < min(mostPageWait, grace/4)
}

// readCashbook tells the state how many payouts are booked by now, and reports whether those are all of the next block.
func (c *Chain) readCashbook() (hasAll bool) {
	s := c.state
	if c.booking.count == nil {
		return true
	}
	s.bookedPayouts = new(c.booking.count())
	due := s.payoutsDueIn(s.Head().Header.Number + 1)
	return len(s.booked(due)) == len(due)
}
