package audit

import (
	"math"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/testing/history"
)

const (
	// gasPerByte relates a block's two limits: a block holds one byte of transactions for each 100 of its gas limit.
	gasPerByte = 100
	// basisPoints is the number of basis points in a whole.
	basisPoints = 10_000
	// changeNoticeMs is the least time from a change of a gas limit to the first block that shows it.
	changeNoticeMs = 3000
)

// gasLimitDuring returns the highest gas limit under which the sequencers may have promised between two Unix times.
//
// They use a new limit as soon as they hear of it. The record names only the last block that shows the old one. They
// hear no sooner than the notice before that block's seal, and no later than the next seal.
func (c *chain) gasLimitDuring(fromMs, untilMs int64) (limit uint64) {
	noticeMs := max(changeNoticeMs, int64(protocol.NoticeMs(c.Genesis)))
	var beginsMs int64 = math.MinInt64
	for _, period := range c.Earlier {
		if beginsMs <= untilMs && fromMs <= c.Genesis.SealMs(c.index, period.Last+1) {
			limit = max(limit, period.GasLimit)
		}
		beginsMs = c.Genesis.SealMs(c.index, period.Last) - noticeMs
	}
	if beginsMs <= untilMs {
		limit = max(limit, c.GasLimit)
	}
	return limit
}

// checkRoom checks that a leg, which is in the block's totals, fitted under the limits in force at its promise (G9).
func (c *chain) checkRoom(r *history.Request, leg *history.Leg) {
	b := &c.totals
	unixMs := func(t history.Time) int64 { return c.Run.StartMs + t.Duration().Milliseconds() }
	limit := c.gasLimitDuring(unixMs(r.Scheduled), unixMs(r.Done()))
	if maxBytes := limit / gasPerByte; b.gas > limit || b.bytes > maxBytes {
		c.violate(Capacity, "with promise %d, %s block %d has %d gas and %d bytes, and room for %d and %d",
			r.Receipt.Sequence, c.Name, c.number, b.gas, b.bytes, limit, maxBytes)
	}
	if gas := b.byRecipient[leg.Recipient]; !c.IsEVM() && gas*basisPoints > limit*c.Genesis.AccountGasShareBps {
		c.violate(RecipientShare, "one recipient was promised %d of the %d gas of %s block %d", gas, limit, c.Name, c.number)
	}
}

// checkGasUsed checks the whole block, with other clients' legs, by the limits in force while it could be promised.
func (c *chain) checkGasUsed() {
	sealMs := c.Genesis.SealMs(c.index, c.number)
	window := min(c.number, protocol.LastPromisable(c.Genesis, c.index, 0))
	limit := c.gasLimitDuring(c.Genesis.SealMs(c.index, c.number-window), sealMs)
	if used := c.block.Header.GasUsed; used > limit {
		c.violate(Capacity, "%s block %d has used %d gas, and has room for %d", c.Name, c.number, used, limit)
	}
}
