package audit

import (
	"cmp"
	"iter"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/testing/history"
	"github.com/keelhaul/keelhaul/promise"
)

// An inclusion says whether a leg is at its promised block and position.
type inclusion uint8

const (
	unknown inclusion = iota // the leg's block is not in the history
	included
	missed
)

// A legOutcome says whether a leg was included, and when its block became final.
type legOutcome struct {
	inclusion inclusion
	finalAt   uint64 // the settlement height at which the block became final, or never
}

// never stands for the settlement height of an event that did not happen.
const never = ^uint64(0)

// A chain reads one rollup's final blocks in order, in step with the legs that were promised on that rollup.
type chain struct {
	*auditor
	genesis.Chain
	index  int
	pull   func() (*history.Block, bool)
	ahead  *history.Block // the next block, which has been read but not yet reached
	hashes map[promise.BlockNumber]common.Hash

	number promise.BlockNumber // the number of the current block
	block  *history.Block      // the current block, or nil if the history lacks it
	totals blockTotals
}

// blockTotals sums up the run's own legs in one block.
type blockTotals struct {
	legs, gas, bytes uint64
	asked            history.Time      // the sum of the legs' scheduled times
	byRecipient      map[uint32]uint64 // the gas promised to each recipient
	position         promise.Position  // the position of the last leg
	sequence         promise.Sequence  // the sequence number of the last leg
}

func newChain(a *auditor, index int, blocks iter.Seq[*history.Block]) *chain {
	c := &chain{auditor: a, Chain: a.Genesis.Chains[index], index: index, hashes: map[promise.BlockNumber]common.Hash{}}
	// The iterator needs no call of stop, because Check reads every stream to its end.
	c.pull, _ = iter.Pull(blocks)
	c.ahead, _ = c.pull()
	c.totals.byRecipient = map[uint32]uint64{}
	return c
}

// checkPosition checks a promised leg's position against the previous leg's (G3, G4), adds the leg to its block's
// totals, and returns the leg's outcome.
func (c *chain) checkPosition(r *history.Request, leg *history.Leg) legOutcome {
	sequence := r.Receipt.Sequence
	b := &c.totals
	c.advance(leg.Block)
	order := cmp.Or(cmp.Compare(leg.Block, c.number), cmp.Compare(leg.Position, b.position))
	switch {
	case order < 0:
		c.violate(PromiseOrder, "promise %d has %s block %d position %d, when block %d position %d had been reached",
			sequence, c.Name, leg.Block, leg.Position, c.number, b.position)
	case order == 0 && b.legs > 0:
		c.violate(UniquePosition, "promises %d and %d both have %s block %d position %d",
			b.sequence, sequence, c.Name, leg.Block, leg.Position)
	}
	f := legOutcome{finalAt: c.record.finalAt(c.index, leg.Block)}
	if leg.Block < c.number {
		return f
	}
	b.legs++
	b.gas += uint64(leg.Gas)
	b.bytes += uint64(leg.Bytes)
	b.asked += r.Scheduled
	b.position = leg.Position
	b.sequence = sequence
	b.byRecipient[leg.Recipient] += uint64(leg.Gas)
	c.checkRoom(r, leg)
	if c.block != nil {
		f.inclusion = c.findLeg(r, leg)
	}
	return f
}

// findLeg looks for a leg at its promised position in the current block. A leg that is not there must not be included
// anywhere else (G3).
func (c *chain) findLeg(r *history.Request, leg *history.Leg) inclusion {
	var found common.Hash
	if int(leg.Position) < len(c.block.Hashes) {
		found = c.block.Hashes[leg.Position]
	}
	if found == leg.Hash {
		return included
	}
	if found != (common.Hash{}) {
		c.violate(UniquePosition, "promise %d has %s block %d position %d, where %s was included",
			r.Receipt.Sequence, c.Name, leg.Block, leg.Position, found)
	}
	c.forbid(r, []history.Leg{*leg}, NoCarryOver)
	return missed
}

// advance makes number the current block, and finishes the checks of every block before it.
func (c *chain) advance(number promise.BlockNumber) {
	for c.number < number {
		c.finishBlock()
		c.number = number
		c.block = nil
		if c.ahead != nil && c.ahead.Header.Number <= number {
			c.number = c.ahead.Header.Number
			c.block = c.ahead
			c.ahead, _ = c.pull()
			c.checkHeader()
		}
	}
}

// checkHeader checks that the current block's hash covers its transactions, and that the block builds on its parent
// (G35).
func (c *chain) checkHeader() {
	header := &c.block.Header
	if protocol.TxRoot(c.block.Hashes) != header.TxRoot || header.Hash(c.Genesis) != c.block.Hash {
		c.violate(Finality, "the content of %s block %d does not have the block's hash", c.Name, c.number)
	}
	if parent, ok := c.hashes[c.number-1]; ok && parent != header.ParentHash {
		c.violate(Finality, "%s block %d does not build on the final block before it", c.Name, c.number)
	}
	c.hashes[c.number] = c.block.Hash
}

// finishBlock checks the current block's capacity (G9) and content, once all its promises are known.
func (c *chain) finishBlock() {
	b := &c.totals
	if c.block != nil {
		c.checkGasUsed()
		c.checkContent()
	}
	clear(b.byRecipient)
	*b = blockTotals{byRecipient: b.byRecipient}
}

// checkContent checks that the current block includes no forbidden transaction, and records how full the block is.
func (c *chain) checkContent() {
	for position, tx := range c.block.Hashes {
		if forbidden, ok := c.forbidden[tx]; ok {
			c.violate(forbidden.rule, "%s was included in %s block %d, at position %d", tx, c.Name, c.number, position)
		}
	}
	fill := Fill{Chain: c.index, GasUsed: c.block.Header.GasUsed, Asked: c.At(c.Genesis.SealMs(c.index, c.number))}
	if c.totals.legs > 0 {
		fill.Asked = c.totals.asked / history.Time(c.totals.legs)
	}
	c.Blocks = append(c.Blocks, fill)
}
