package admission

import (
	"bufio"
	"bytes"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/accounts"
	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/flatmap"
	"github.com/keelhaul/keelhaul/promise"
)

// A chain is the book's part for one rollup: its final accounts, and the promised legs on top of them.
type chain struct {
	*genesis.Chain
	chainTotals
	accounts *accounts.Table
	senders  flatmap.Map[common.Address, sender] // those with open legs
	marked   map[common.Address]struct{}         // those of them that are recovering
	blocks   []*block                            // those with open legs, in order
	busy     flatmap.Map[common.Address, uint64] // the gas of each recipient in the last block
	busiest  uint64                              // the most of those
}

type chainTotals struct {
	First    promise.BlockNumber // the first block whose cut-off has not passed; it never goes back
	Final    promise.BlockNumber
	Closed   promise.BlockNumber // while Adopting, the last block that may hold a leg
	Adopting bool                // the accounts cannot be trusted: no promises until the chain's own have replaced them
	Paused   bool                // by the operator
	Budget   budget
}

type sender struct {
	nonce      uint64 // after its open legs
	debit      uint256.Int
	legs       uint32
	recovering bool // one of them may have missed, and then the later ones will too
}

type block struct {
	blockTotals
	legs legList
	used usage
}

type blockTotals struct {
	Number    promise.BlockNumber
	Completes uint64   // promises that have no later seal to wait for
	Exposure  exposure // the penalties of the promises that have a leg here
	Deadline  uint64   // the earliest of their deadlines
	Doubted   uint32   // how many legs, from the end, have had their senders marked as recovering

	// Once the block is final:
	Landed   promise.Position
	Voids    []promise.Position
	Closed   promise.Position // legs that have been applied to the accounts, or dropped
	Late     bool             // the block may have become final after Deadline, so all of Exposure counts as lost
	LastLost promise.Sequence // the last promise that was counted as lost for a missed leg
}

func (c *chain) accepts(gate *BlockWindow) bool {
	return gate.First > 0 && !c.Paused && !c.Adopting && len(c.blocks) < protocol.MaxInclusions
}

func (c *chain) nextNonce(address common.Address) uint64 {
	if s, open := c.senders.Get(&address); open {
		return s.nonce
	}
	return c.accounts.Get(address).Nonce
}

// tail returns the only block that may take the next leg without a spill, and what it holds. Earlier ones are closed.
func (c *chain) tail() (number promise.BlockNumber, used usage) {
	if n := len(c.blocks); n > 0 && c.blocks[n-1].Number >= c.First {
		return c.blocks[n-1].Number, c.blocks[n-1].used
	}
	return c.First, usage{}
}

// fit returns the block that legs of that size would go to, and what it holds without them.
func (c *chain) fit(space usage) (number promise.BlockNumber, used usage) {
	number, used = c.tail()
	if !c.holds(used.plus(space)) {
		return number + 1, usage{}
	}
	return number, used
}

// open returns the block with that number, which must not be before the last.
func (c *chain) open(number promise.BlockNumber) *block {
	if n := len(c.blocks); n > 0 && c.blocks[n-1].Number == number {
		return c.blocks[n-1]
	}
	c.busy.Clear()
	c.busiest = 0
	fresh := &block{blockTotals: blockTotals{Number: number}}
	c.blocks = append(c.blocks, fresh)
	return fresh
}

func (c *chain) place(b *block, l leg, tx *ethtx.Tx, debit *uint256.Int) {
	l.raw, l.from = tx.Raw, tx.From
	l.to, l.debit, l.value = tx.To, [2]uint64(debit[:]), [2]uint64(tx.Value[:])
	l.offset = b.used.bytes
	b.legs.add(l)
	b.used = b.used.plus(usageOf(tx))
	recipientGas := c.busy.Open(&tx.To)
	*recipientGas += tx.Gas
	c.busiest = max(c.busiest, *recipientGas)
	s := c.senders.Open(&l.from)
	s.nonce, s.legs = tx.Nonce+1, s.legs+1
	s.debit.Add(&s.debit, debit)
}

func usageOf(tx *ethtx.Tx) usage { return usage{gas: tx.Gas, bytes: uint64(len(tx.Raw))} }

// expose counts a promise's penalty against the chain, until the block that holds its legs is closed.
func (c *chain) expose(b *block, penalty *exposure, deadline uint64) {
	c.Budget.sell(penalty)
	b.Exposure.add(penalty)
	if b.Deadline == 0 || deadline < b.Deadline {
		b.Deadline = deadline
	}
}

// landed reports whether a final block holds the leg that was promised a position.
func (b *block) landed(position promise.Position) bool {
	_, void := slices.BinarySearch(b.Voids, position)
	return position < b.Landed && !void
}

// pass takes the leader's word on the chain. A leg that is unacknowledged at its seal stops its sender at once:
// whoever saw the miss before the book did could otherwise buy promises that are sure to break.
func (c *chain) pass(gate *BlockWindow) {
	c.First = max(c.First, gate.First, gate.Due+1, c.Final+1)
	for _, b := range c.blocks {
		if b.Number > max(gate.Known, c.Final) && b.Number <= gate.Due {
			var held promise.Position
			if i := slices.IndexFunc(gate.Held, func(h protocol.Cursor) bool { return h.Block == b.Number }); i >= 0 {
				held = gate.Held[i].Next
			}
			c.doubtFrom(b, held)
		}
	}
}

func (c *chain) doubtFrom(b *block, position promise.Position) {
	for count := b.legs.count; count-promise.Position(b.Doubted) > position; b.Doubted++ {
		c.doubt(b.legs.at(count - promise.Position(b.Doubted) - 1).from)
	}
}

func (c *chain) doubt(address common.Address) {
	if s := c.senders.Open(&address); !s.recovering {
		s.recovering = true
		c.marked[address] = struct{}{}
	}
}

// settle notes which legs of the newly final blocks landed. Closing them is left to the chores.
func (c *chain) settle(view *protocol.ChainFinality, height uint64) {
	for _, landing := range view.Inclusions {
		if landing.Block <= c.Final {
			continue
		}
		b := c.block(landing.Block)
		if b == nil || landing.End > b.legs.count { // Someone else has written there: see Override.
			tail, _ := c.tail()
			c.Adopting, c.Closed = true, max(c.Closed, landing.Block, tail)
		} else {
			b.Landed, b.Voids = landing.End, landing.Voids
		}
	}
	for _, b := range c.blocks {
		if b.Number > c.Final && b.Number <= view.Final {
			b.Late = height > b.Deadline
			c.doubtFrom(b, b.Landed)
			for _, position := range b.Voids {
				c.doubt(b.legs.at(position).from)
			}
		}
	}
	c.Final = max(c.Final, view.Final)
}

func (c *chain) block(number promise.BlockNumber) *block {
	if i := slices.IndexFunc(c.blocks, func(b *block) bool { return b.Number == number }); i >= 0 {
		return c.blocks[i]
	}
	return nil
}

func (c *chain) readyToAdopt() bool { return c.Adopting && c.Final >= c.Closed && len(c.blocks) == 0 }

func (c *chain) adopt(a *AccountsChunk) {
	if !c.readyToAdopt() {
		return
	}
	if a.First {
		c.accounts.Clear()
	}
	if c.accounts.Merge(bufio.NewReader(bytes.NewReader(a.Accounts))) == nil && a.Last {
		c.Adopting = false
	}
}

// closing reports whether a final block still has open legs.
func (c *chain) closing() bool { return len(c.blocks) > 0 && c.blocks[0].Number <= c.Final }

// closeLeg applies or drops the oldest leg of a final block, and returns it.
func (c *chain) closeLeg() *leg {
	b := c.blocks[0]
	l := b.legs.at(b.Closed)
	debit, value := uint256.Int{l.debit[0], l.debit[1]}, uint256.Int{l.value[0], l.value[1]}
	if b.landed(b.Closed) {
		c.accounts.Transfer(l.from, l.to, &debit, &value)
	}
	if s := c.senders.Open(&l.from); s.legs == 1 {
		if s.recovering {
			delete(c.marked, l.from)
		}
		c.senders.Delete(&l.from)
	} else {
		s.legs--
		s.debit.Sub(&s.debit, &debit)
	}
	b.Closed++
	if b.Closed == b.legs.count {
		c.Budget.Open.subtract(&b.Exposure)
		c.blocks = slices.Delete(c.blocks, 0, 1)
	}
	return l
}
