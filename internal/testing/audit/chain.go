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

// A landing says whether a leg is at its place.
type landing uint8

const (
	unknown landing = iota // its block is not in the history
	landed
	missed
)

// A fate is what became of a leg.
type fate struct {
	landing landing
	finalAt uint64 // the settlement height, or never
}

const never = ^uint64(0)

// A chain walks along one rollup's final blocks, and along the legs promised on it.
type chain struct {
	*auditor
	genesis.Chain
	index  int
	pull   func() (*history.Block, bool)
	ahead  *history.Block // read, but not yet reached
	hashes map[promise.BlockNumber]common.Hash

	number promise.BlockNumber // of the block that has been reached
	block  *history.Block      // that block, if the history has it
	booked booking
}

// A booking sums up the run's own legs in one block.
type booking struct {
	legs, gas, bytes uint64
	asked            history.Time
	byRecipient      map[uint32]uint64
	position         promise.Position // of the last leg
	sequence         promise.Sequence
}

func newChain(a *auditor, index int, blocks iter.Seq[*history.Block]) *chain {
	c := &chain{auditor: a, Chain: a.Genesis.Chains[index], index: index, hashes: map[promise.BlockNumber]common.Hash{}}
	c.pull, _ = iter.Pull(blocks) // needs no stop: Check reads every stream to its end
	c.ahead, _ = c.pull()
	c.booked.byRecipient = map[uint32]uint64{}
	return c
}

// place books a promised leg, and finds out what became of it.
func (c *chain) place(r *history.Request, leg *history.Leg) fate {
	sequence, b := r.Receipt.Sequence, &c.booked
	c.advance(leg.Block)
	switch order := cmp.Or(cmp.Compare(leg.Block, c.number), cmp.Compare(leg.Position, b.position)); {
	case order < 0:
		c.violate(PromiseOrder, "promise %d has %s block %d position %d, when block %d position %d had been reached", sequence, c.Name, leg.Block, leg.Position, c.number, b.position)
	case order == 0 && b.legs > 0:
		c.violate(UniquePosition, "promises %d and %d both have %s block %d position %d", b.sequence, sequence, c.Name, leg.Block, leg.Position)
	}
	f := fate{finalAt: c.record.finalAt(c.index, leg.Block)}
	if leg.Block < c.number {
		return f
	}
	b.legs, b.gas, b.bytes, b.asked = b.legs+1, b.gas+uint64(leg.Gas), b.bytes+uint64(leg.Bytes), b.asked+r.Scheduled
	b.position, b.sequence = leg.Position, sequence
	b.byRecipient[leg.Recipient] += uint64(leg.Gas)
	if c.block != nil {
		f.landing = c.look(r, leg)
	}
	return f
}

func (c *chain) look(r *history.Request, leg *history.Leg) landing {
	var found common.Hash
	if int(leg.Position) < len(c.block.Hashes) {
		found = c.block.Hashes[leg.Position]
	}
	if found == leg.Hash {
		return landed
	}
	if found != (common.Hash{}) {
		c.violate(UniquePosition, "promise %d has %s block %d position %d, where %s landed", r.Receipt.Sequence, c.Name, leg.Block, leg.Position, found)
	}
	c.bar(r, []history.Leg{*leg}, NoCarryOver)
	return missed
}

// advance leaves every block before that number.
func (c *chain) advance(number promise.BlockNumber) {
	for c.number < number {
		c.leave()
		c.number, c.block = number, nil
		if c.ahead != nil && c.ahead.Header.Number <= number {
			c.number, c.block = c.ahead.Header.Number, c.ahead
			c.ahead, _ = c.pull()
			c.checkHeader()
		}
	}
}

// checkHeader ties the block's list of hashes to its hash, and that to its parent's.
func (c *chain) checkHeader() {
	header := &c.block.Header
	if protocol.TxRoot(c.block.Hashes) != header.TxRoot || header.Hash() != c.block.Hash {
		c.violate(Finality, "the content of %s block %d does not have the block's hash", c.Name, c.number)
	}
	if parent, ok := c.hashes[c.number-1]; ok && parent != header.ParentHash {
		c.violate(Finality, "%s block %d does not build on the final block before it", c.Name, c.number)
	}
	c.hashes[c.number] = c.block.Hash
}

// leave checks a block once all its promises are known.
func (c *chain) leave() {
	b, gas, busiest := &c.booked, c.booked.gas, uint64(0)
	if c.block != nil {
		gas = max(gas, c.block.Header.GasUsed)
		c.checkContent()
	}
	if gas > c.GasLimit || b.bytes > c.GasLimit/100 {
		c.violate(Capacity, "%s block %d has %d gas and %d bytes, and room for %d and %d", c.Name, c.number, gas, b.bytes, c.GasLimit, c.GasLimit/100)
	}
	for _, gas := range b.byRecipient {
		busiest = max(busiest, gas)
	}
	if busiest*10_000 > c.GasLimit*c.Genesis.AccountGasShareBps {
		c.violate(RecipientShare, "one recipient was promised %d of the %d gas of %s block %d", busiest, c.GasLimit, c.Name, c.number)
	}
	clear(b.byRecipient)
	*b = booking{byRecipient: b.byRecipient}
}

func (c *chain) checkContent() {
	for position, tx := range c.block.Hashes {
		if barred, ok := c.barred[tx]; ok {
			c.violate(barred.rule, "%s landed in %s block %d, at position %d", tx, c.Name, c.number, position)
		}
	}
	fill := Fill{Chain: c.index, GasUsed: c.block.Header.GasUsed, Asked: c.At(c.Genesis.SealMs(c.index, c.number))}
	if c.booked.legs > 0 {
		fill.Asked = c.booked.asked / history.Time(c.booked.legs)
	}
	c.Blocks = append(c.Blocks, fill)
}
