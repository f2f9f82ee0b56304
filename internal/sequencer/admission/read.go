package admission

import (
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/accounts"
	"github.com/keelhaul/keelhaul/internal/core/penalty"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

// Nothing in this file changes what the book decides.

// Busy reports whether cleanup is pending. Only an entry advances the cleanup, so an idle leader must append some.
func (b *Book) Busy() bool {
	return b.closing != ChainSet{} || b.sweepable()
}

// Final returns a chain's last final block.
func (b *Book) Final(chain int) promise.BlockNumber { return b.chains[chain].Final }

// FirstOpen returns a chain's first block whose cut-off has not passed.
func (b *Book) FirstOpen(chain int) promise.BlockNumber { return b.chains[chain].First }

// WindowStart returns the First of a chain's last block window.
func (b *Book) WindowStart(chain int) promise.BlockNumber { return b.chains[chain].window.First }

// Paused reports whether the operator has paused a chain.
func (b *Book) Paused(chain int) bool { return b.chains[chain].Paused }

// Accounts counts the final accounts of all chains.
func (b *Book) Accounts() int64 { return b.accountCount }

// Reserved returns the sum of the open penalties.
func (b *Book) Reserved() uint256.Int { return b.collateral.reserved }

// Outstanding counts the promises whose blocks have not all sealed at that time.
func (b *Book) Outstanding(unixMs int64) (count uint64) {
	for i, c := range b.chains {
		for _, block := range c.blocks {
			if b.genesis.SealMs(i, block.Number) > unixMs {
				count += block.Completes
			}
		}
	}
	return count
}

// Slot returns the block, the prices and the largest penalty that a chain would offer under that block window.
func (b *Book) Slot(chain int, window *BlockWindow) protocol.OpenSlot {
	c := *b.chains[chain]
	c.window = window.terms()
	c.First = max(c.First, window.First, window.Due+1)
	tail, used := c.tail()
	return protocol.OpenSlot{
		OpenBlock:         tail,
		GasLeft:           c.GasLimit - min(used.gas, c.GasLimit),
		Accepting:         c.accepts() && !b.Exhausted(chain),
		MinGasPrice:       c.minGasPrice(b.genesis),
		SuggestedGasPrice: c.suggestedGasPrice(b.genesis),
		MaxPenalty:        b.maxPenalty(chain, window.Healthy),
		CommitCursor:      b.CommitCursor(chain),
		FinalBlock:        c.Final,
		LastLostBlock:     b.lastLostBlock(&c),
	}
}

// maxPenalty returns the largest penalty that a chain would sell to a beneficiary who has no open promise.
func (b *Book) maxPenalty(chain int, healthy bool) uint256.Int {
	collateral := least(minus(b.Escrow, &b.collateral.reserved), b.limits.beneficiary)
	return least(b.chains[chain].Budget.maxPenalty(b.genesis, &b.limits, healthy), collateral)
}

// Exhausted reports whether too little is left of the escrow, or of a chain's budget, to back even a plain transfer at
// the base fee.
func (b *Book) Exhausted(chain int) bool {
	cheapest := b.limits.rates.Bought(penalty.Fee(params.TxGas, uint256.Int{b.genesis.Chains[chain].BaseFee}))
	available := b.maxPenalty(chain, true)
	return available.Lt(&cheapest)
}

// BudgetUse shows how much of a chain's budget for penalties is used, in wei.
type BudgetUse struct {
	Ordinary, OrdinaryLimit uint256.Int // Ordinary includes recent losses
	Large, LargeLimit       uint256.Int
	CoolingDown             bool // large penalties are off sale after a large loss
}

// BudgetUse returns how much of a chain's budget is used.
func (b *Book) BudgetUse(chain int) BudgetUse {
	budget := &b.chains[chain].Budget
	use := BudgetUse{
		OrdinaryLimit: b.limits.ordinary,
		Large:         budget.Open.Large,
		LargeLimit:    b.limits.large,
		CoolingDown:   budget.Cooldown > 0,
	}
	use.Ordinary.Add(&budget.Open.Ordinary, &budget.Lost)
	return use
}

// Backlog returns the number and the size of a chain's legs after a cursor, in blocks that are not final.
func (b *Book) Backlog(chain int, after protocol.Cursor) (legs, bytes uint64) {
	c := b.chains[chain]
	for _, block := range c.blocks {
		var first promise.Position
		if block.Number == after.Block {
			first = after.Next
		}
		if block.Number >= after.Block && block.Number > c.Final && first < block.legs.count {
			legs += uint64(block.legs.count - first)
			bytes += block.used.bytes - block.legs.at(first).offset
		}
	}
	return legs, bytes
}

// CommitCursor returns the end of a chain's stream of legs.
func (b *Book) CommitCursor(chain int) protocol.Cursor {
	blocks := b.chains[chain].blocks
	if len(blocks) == 0 {
		return protocol.Cursor{}
	}
	last := blocks[len(blocks)-1]
	return protocol.Cursor{Block: last.Number, Next: last.legs.count}
}

// Legs returns about maxBytes of a chain's legs after a cursor, all of one block, or nil if there are none.
func (b *Book) Legs(chain int, after protocol.Cursor, maxBytes int) *protocol.Legs {
	c := b.chains[chain]
	for _, block := range c.blocks {
		m := protocol.Legs{After: after, Block: block.Number, Deadline: block.Deadline, LastDeadline: block.lastDeadline}
		m.PeakGasLimit = c.PeakGasLimit()
		if block.Number == after.Block {
			m.First = after.Next
		}
		if block.Number < after.Block || block.Number <= c.Final || m.First >= block.legs.count {
			continue
		}
		const maxPreallocated = 1024
		m.Txs = make([][]byte, 0, min(uint32(block.legs.count-m.First), maxPreallocated))
		for position := m.First; position < block.legs.count && maxBytes > 0; position++ {
			l := block.legs.at(position)
			m.Txs, m.Sequence = append(m.Txs, l.raw), l.sequence
			maxBytes -= len(l.raw)
		}
		return &m
	}
	return nil
}

// Statements returns about maxBytes of the promise log from a sequence number on, or nil if there is none.
//
// The log includes the promises from before an override, because clients hold receipts for them. Its very end may come
// from a deposed leader, and never have been signed. Such a statement can cost its penalty, but harms no lost receipt:
// that can still be claimed, and only two signed receipts make a conflict.
func (b *Book) Statements(from promise.Sequence, maxBytes int) *protocol.Statements {
	batches := batchesFrom(b.batches, from)
	// A recorded promise may have been dropped from the book, and that gap must not be reported as a jump.
	if len(batches) == 0 || from <= b.Recorded {
		return nil
	}
	m := &protocol.Statements{First: max(from, batches[0].First), Jump: from < batches[0].First}
	next := m.First
	for _, batch := range batches {
		if batch.First > next || maxBytes <= 0 {
			break
		}
		run := batch.statements[batch.starts[next-batch.First]:]
		m.Runs, next = append(m.Runs, run), batch.next()
		maxBytes -= len(run)
	}
	return m
}

// AwaitsJump reports whether a promise log that needs the given number next has every statement from before the last
// override, and has yet to skip to the first number after it.
func (b *Book) AwaitsJump(next promise.Sequence) bool {
	return b.Recorded < next && b.LastStatement() < next && next < b.Fence
}

// LastStatement returns the last sequence number that Statements can give, or 0 if it has none.
func (b *Book) LastStatement() promise.Sequence {
	if len(b.batches) == 0 {
		return 0
	}
	return b.batches[len(b.batches)-1].next() - 1
}

// FinalAccounts captures a chain's accounts as of its last final block. It returns nil for the short time in which that
// block's legs are being closed. During an import the accounts may be wrong, but they may also be the only ones left,
// and the chain checks them against the digest in its final block.
func (b *Book) FinalAccounts(chain int) (block promise.BlockNumber, snapshot *accounts.Snapshot) {
	if c := b.chains[chain]; !c.closing() {
		b.settle()
		return c.Final, c.accounts.Snapshot()
	}
	return 0, nil
}
