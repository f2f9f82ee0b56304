package admission

import (
	"bufio"
	"errors"
	"fmt"
	"slices"

	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/accounts"
	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/ethtx"
	"github.com/keelhaul/keelhaul/internal/wire"
	"github.com/keelhaul/keelhaul/promise"
)

// Restore reads a checkpoint from a checked file, or from a peer's stream, which may break off.
func Restore(g *config.Genesis, in *bufio.Reader) (*Book, error) {
	var head savedHead
	if err := wire.ReadRLP(in, &head); err != nil || head.Version != rulesVersion || len(head.Chains) != len(g.Chains) {
		return nil, errors.Join(fmt.Errorf("not a checkpoint under rules %d; run the version that wrote it", rulesVersion), err)
	}
	b := New(g)
	b.totals, b.swept = head.Totals, int(head.Swept)
	b.limits = newBudgetLimits(g, &b.Escrow)
	err := b.restoreBatches(in, &head)
	for i, c := range b.chains {
		if err == nil {
			err = b.restoreBlocks(in, c, &head.Chains[i])
		}
	}
	for _, c := range b.chains {
		if err == nil {
			c.accounts, err = accounts.Load(in, g.InitialBalance)
		}
	}
	return b, err
}

func (b *Book) restoreBatches(in *bufio.Reader, head *savedHead) error {
	open, p := wire.Reader{Rest: head.Open}, &b.plan.promise
	for i := range head.Batches {
		var saved savedBatch
		if err := wire.ReadRLP(in, &saved); err != nil {
			return err
		}
		batch := &Batch{Epoch: saved.Epoch, First: saved.First, clockMs: saved.ClockMs, statements: saved.Statements}
		for run := (wire.Reader{Rest: saved.Statements}); run.More(); {
			start := uint32(len(saved.Statements) - len(run.Rest))
			run.Statement(p, batch.next())
			state := []byte{released}
			if i >= head.Swept {
				state = open.Take(1)
			}
			if slices.ContainsFunc(p.Legs, func(leg promise.Leg) bool { return b.genesis.ChainByID(leg.ChainID) < 0 }) {
				run.Fail()
			}
			if err := errors.Join(run.Err, open.Err); err != nil {
				return err
			}
			batch.starts, batch.open = append(batch.starts, start), append(batch.open, state...)
			if p.Sequence >= b.Fence {
				*b.requests.Open(keyOf(&p.RequestID)) = p.Sequence
			}
			if state[0] != released {
				b.collateral.reserve(p)
			}
		}
		if i == head.Swept {
			batch.sweptCount = int(head.SweptCount)
		}
		b.batches = append(b.batches, batch)
	}
	return nil
}

func (b *Book) restoreBlocks(in *bufio.Reader, c *chain, saved *savedChain) error {
	c.chainTotals = saved.Totals
	for _, totals := range saved.Blocks {
		block := c.open(totals.Number)
		block.blockTotals = totals
		var count uint64
		err := wire.ReadRLP(in, &count)
		for position := uint64(0); position < count && err == nil; position++ {
			var s savedLeg
			err = wire.ReadRLP(in, &s)
			l := leg{raw: s.Raw, from: s.From, sequence: s.Sequence, batch: b.batchOf(s.Sequence)}
			if position < uint64(totals.Closed) {
				block.legs = append(block.legs, l)
			} else {
				tx, debit := c.read(&l)
				c.place(block, l, &tx, &debit)
			}
		}
		if err != nil {
			return err
		}
	}
	for _, address := range saved.Recovering {
		c.doubt(address)
	}
	return nil
}

// read parses a leg again. It was parsed when it was admitted.
func (c *chain) read(l *leg) (tx ethtx.Tx, debit uint256.Int) {
	if tx.Parse(l.raw) == nil {
		_, debit = tx.Cost(c.BaseFee)
	}
	return tx, debit
}
