package admission

import (
	"cmp"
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
	// window is from the last entry that had a block window for the chain.
	window windowTerms
	// maxBlocksAhead caps a request's MaxBlocksAhead on this chain, and defaultBlocksAhead stands in for 0.
	maxBlocksAhead, defaultBlocksAhead promise.BlockNumber
	// accounts reflect every leg that has been closed.
	accounts *accounts.Table
	*openSums
	// blocks are the blocks that have open legs, in order.
	blocks       []*block
	recipientGas *recipientGas
	// arrivingTo sums Arriving by recipient. It is nil until a request needs it.
	arrivingTo map[common.Address]uint256.Int
}

// openSums sum up the open legs of a chain by address.
type openSums struct {
	// senders are the accounts that have open legs.
	senders flatmap.Map[common.Address, sender]
	// recovering lists the senders whose recovering flag is set, so that a checkpoint need not search for them.
	recovering map[common.Address]struct{}
	// credits sums the values of open legs by recipient, as far as block.summed says.
	credits flatmap.Map[common.Address, uint256.Int]
	// doubtfulCredits counts the open legs with a value whose sender is recovering, by recipient. It is nil until a query
	// needs it, and again once another sender is recovering, or none is.
	doubtfulCredits map[common.Address]int
}

// chainTotals are the values of a chain that a checkpoint stores as they are.
type chainTotals struct {
	// First is the first block whose cut-off has not passed. It never decreases.
	First promise.BlockNumber
	// Final is the chain's last block in the record.
	Final promise.BlockNumber
	// ImportAfter is, while Importing, the block as of which the accounts are imported, once it is final.
	ImportAfter promise.BlockNumber
	// Importing means that the book's accounts may be wrong. The chain gets no promises until its own accounts
	// have replaced them.
	Importing bool
	// Paused is set and cleared by the operator.
	Paused bool
	Budget budget
	// ImportRow is the row of the chain's own table with which the import goes on.
	ImportRow uint32 `rlp:"optional"`
	// Skipped is the last block that may hold a leg of an earlier log.
	Skipped promise.BlockNumber `rlp:"optional"`
	// Abandoned means that the chain has left, and that the book has the last of its final blocks.
	Abandoned bool `rlp:"optional"`
	// Arriving is the evm.Credits of that name in the latest settlement status.
	Arriving string `rlp:"optional"`
	// Dropped means that the book has forgotten the accounts of an abandoned chain.
	Dropped bool `rlp:"optional"`
}

// A sender sums up the open legs of one account on one chain.
type sender struct {
	nonce uint64 // the next nonce after the open legs
	debit amount
	legs  uint32
	// recovering means that one of the legs may have missed its block, in which case the later ones will fail too. The
	// sender gets no promise until all its legs are closed.
	recovering bool
}

// A block is a rollup block in which the book has promised positions. Once the block is final, the book closes its legs
// one by one: it applies each to the accounts, or drops it if it was not included.
type block struct {
	blockTotals
	legs legList
	used usage
	// summed is the position before which the open legs are counted in chain.credits.
	summed promise.Position
	// lastDeadline is the latest deadline of the block's promises. It is only a hint for the chain, which stores it. So
	// no checkpoint has it, and no decision may depend on it.
	lastDeadline uint64
}

// blockTotals are the values of a block that a checkpoint stores as they are.
type blockTotals struct {
	Number promise.BlockNumber
	// Completes counts the promises for which this block is the last to seal.
	Completes uint64
	// Exposure sums the penalties of the promises that have a leg in this block.
	Exposure exposure
	// Deadline is the earliest deadline of those promises.
	Deadline uint64
	// Unconfirmed counts the legs at the end of the block whose senders have been marked as recovering.
	Unconfirmed uint32
	// ResoldGas and ResoldBytes are the space of the legs that were sold as room left behind in the block before.
	ResoldGas, ResoldBytes uint64

	// The remaining fields are set once the block is final. The legs before IncludedEnd were included, except Voids.
	IncludedEnd promise.Position
	Voids       []promise.Position
	// Closed is the position of the next leg to close.
	Closed promise.Position
	// Late means that the block became final after Deadline, so all of Exposure counts as lost.
	Late bool
	// LastLost is the last promise that was counted as lost for a missed leg. It keeps a bundle from counting twice.
	LastLost promise.Sequence

	// Withdrawals counts the legs that take ether to the ledger, from Rules11 on.
	Withdrawals uint32 `rlp:"optional"`
}

// accepts reports whether the chain may get promises.
func (c *chain) accepts() bool {
	inService := c.window.First > 0 && c.IsOpen() && !c.Paused && c.hasTrueAccounts()
	return inService && len(c.blocks) < protocol.MaxInclusions
}

// blocksAhead returns how many blocks a request accepts, from the one that is open at its arrival.
func (c *chain) blocksAhead(r *protocol.Request, rules Rules) promise.BlockNumber {
	if r.MaxBlocksAhead == 0 && r.LastBlock != 0 && rules >= Rules10 {
		return max(c.defaultBlocksAhead, c.maxBlocksAhead)
	}
	return cmp.Or(promise.BlockNumber(r.MaxBlocksAhead), c.defaultBlocksAhead)
}

// nextNonce returns the nonce that an account must use next, counting its open legs.
func (c *chain) nextNonce(address common.Address) uint64 {
	if s, open := c.senders.Get(&address); open {
		return s.nonce
	}
	return c.accounts.Get(address).Nonce
}

// addsAccount reports whether a transaction has a sender, or a recipient of value, that has no final account. Unless
// admitsCalls is set, it is enough that a contract could pay one.
func (c *chain) addsAccount(tx *ethtx.Tx, admitsCalls bool) bool {
	paysNewAddress := !tx.Value.IsZero() && !c.accounts.Has(tx.To)
	return paysNewAddress || (c.mayPayStrangers(tx) && !admitsCalls) || !c.accounts.Has(tx.From)
}

// tail returns the earliest block that may take another leg, and the space used in it. Once a leg has spilled into a
// later block, the earlier ones take no more, so that positions rise with sequence numbers.
func (c *chain) tail() (number promise.BlockNumber, used usage) {
	if n := len(c.blocks); n > 0 && c.blocks[n-1].Number >= c.First {
		return c.blocks[n-1].Number, c.blocks[n-1].used
	}
	return c.First, usage{}
}

// blockFor returns the block that legs of that size would get, and the space used in it without them.
func (c *chain) blockFor(space usage) (number promise.BlockNumber, used usage) {
	number, used = c.tail()
	if !c.holds(used.plus(space)) {
		return number + 1, usage{}
	}
	return number, used
}

// openBlock returns the block with that number, and adds it if it is new. The number must not be below the last
// block's.
func (c *chain) openBlock(number promise.BlockNumber) *block {
	if n := len(c.blocks); n > 0 && c.blocks[n-1].Number == number {
		return c.blocks[n-1]
	}
	c.recipientGas.clear()
	fresh := &block{blockTotals: blockTotals{Number: number}}
	c.blocks = append(c.blocks, fresh)
	return fresh
}

// place gives tx the next position of block b, and adds it to s, the open legs of its sender.
func (c *chain) place(b *block, s *sender, l leg, tx *ethtx.Tx, debit *uint256.Int) {
	l.raw, l.from = tx.Raw, tx.From
	l.to, l.gas = tx.To, tx.Gas
	l.debit = amount(debit[:])
	l.value = amount(tx.Value[:])
	l.offset = b.used.bytes
	b.legs.add(l)
	b.used = b.used.plus(c.usageOf(tx))
	*c.recipientGas.bound(&tx.To) += tx.Gas
	s.nonce, s.legs = tx.Nonce+1, s.legs+1
	s.debit.add(l.debit)
}

func (c *chain) usageOf(tx *ethtx.Tx) usage {
	return usage{gas: tx.Gas, bytes: uint64(len(tx.Raw)), positions: 1, unpaidGas: c.unpaidGas(tx)}
}

// expose counts a promise's penalty against the chain, until the block that holds its legs is closed.
func (c *chain) expose(b *block, penalty *exposure, deadline uint64) {
	c.Budget.sell(penalty)
	b.Exposure.add(penalty)
	if b.Deadline == 0 || deadline < b.Deadline {
		b.Deadline = deadline
	}
	b.lastDeadline = max(b.lastDeadline, deadline)
}

// included reports whether a final block holds the leg that was promised that position.
func (b *block) included(position promise.Position) bool {
	_, void := slices.BinarySearch(b.Voids, position)
	return position < b.IncludedEnd && !void
}

// applyWindow advances the chain to an entry's block window. A leg that is unacknowledged at its seal stops its sender
// at once. Otherwise a sender who saw the miss before the book did could buy promises that are sure to break.
func (c *chain) applyWindow(window *BlockWindow) {
	c.First = max(c.First, window.First, window.Due+1, c.Final+1)
	for _, b := range c.blocks {
		if b.Number > max(window.HeldAfter, c.Final) && b.Number <= window.Due {
			var held promise.Position
			if i := slices.IndexFunc(window.Held, func(h protocol.Cursor) bool { return h.Block == b.Number }); i >= 0 {
				held = window.Held[i].Next
			}
			c.markRecoveringFrom(b, held)
		}
	}
}

// markRecoveringFrom marks the senders of a block's legs, from that position to the end.
func (c *chain) markRecoveringFrom(b *block, position promise.Position) {
	for count := b.legs.count; count-promise.Position(b.Unconfirmed) > position; b.Unconfirmed++ {
		c.markRecovering(b.legs.at(count - promise.Position(b.Unconfirmed) - 1).from)
	}
}

// markRecovering stops a sender from getting promises until its open legs are closed.
func (c *chain) markRecovering(address common.Address) {
	if s := c.senders.Open(&address); !s.recovering {
		s.recovering = true
		c.recovering[address] = struct{}{}
		c.doubtfulCredits = nil
	}
}

func (c *chain) endRecovery(address common.Address) {
	delete(c.recovering, address)
	if len(c.recovering) == 0 {
		c.doubtfulCredits = nil
	}
}

func (c *chain) isRecovering(address common.Address) bool {
	_, found := c.recovering[address]
	return found
}

// applyFinality records which legs of the newly final blocks were included. The cleanup closes the legs later.
func (c *chain) applyFinality(status *ChainFinality, height uint64) {
	c.Arriving, c.arrivingTo = status.Arriving, nil
	c.Budget.Surety.update(status.Surety)
	c.importIfCreditsAreLost(status)
	for _, inclusion := range status.Inclusions {
		if inclusion.Block <= c.Final {
			continue
		}
		b := c.block(inclusion.Block)
		if inclusion.End == 0 {
			c.applyEmptyBlock(&inclusion)
		} else if b == nil || inclusion.End > b.legs.count {
			// The block holds legs that this book did not promise, so promises have been lost. See Override.
			tail, _ := c.tail()
			c.importAfter(max(inclusion.Block, tail))
		} else {
			b.IncludedEnd = inclusion.End
			b.Voids = inclusion.Voids
			c.applyCredits(inclusion.Credits)
			b.Late = inclusion.FinalAt > b.Deadline
		}
	}
	for _, b := range c.blocks {
		if b.Number > c.Final && b.Number <= status.Final {
			if b.IncludedEnd == 0 {
				// The status does not say when an empty block became final, but all its penalties are lost either way.
				b.Late = height > b.Deadline
			}
			c.markRecoveringFrom(b, b.IncludedEnd)
			for _, position := range b.Voids {
				c.markRecovering(b.legs.at(position).from)
			}
		}
	}
	c.Final = max(c.Final, status.Final)
	c.First = max(c.First, c.Final+1)
}

// block returns the block with that number, or nil if it has no open legs.
func (c *chain) block(number promise.BlockNumber) *block {
	if i := slices.IndexFunc(c.blocks, func(b *block) bool { return b.Number == number }); i >= 0 {
		return c.blocks[i]
	}
	return nil
}

// closing reports whether a final block still has open legs.
func (c *chain) closing() bool { return len(c.blocks) > 0 && c.blocks[0].Number <= c.lastSettled() }

// closeLeg passes the oldest leg of a final block, and returns it. closing.go applies the leg to the tables.
func (c *chain) closeLeg() *leg {
	b := c.blocks[0]
	l := b.legs.at(b.Closed)
	b.Closed++
	if b.Closed == b.legs.count {
		c.Budget.Open.subtract(&b.Exposure)
		c.blocks = slices.Delete(c.blocks, 0, 1)
	}
	return l
}
