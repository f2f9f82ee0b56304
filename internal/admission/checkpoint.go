package admission

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/accounts"
	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/wire"
	"github.com/keelhaul/keelhaul/promise"
)

// A checkpoint is a run of RLP values: the head, each batch, each block's legs; and then each chain's accounts.
// What can be derived is left out: the request index, the senders and the collateral.
type savedHead struct {
	Version        uint64
	Totals         totals
	Batches, Swept uint64
	SweptCount     uint64 // of batch Swept
	Open           []byte // of the batches from Swept on
	Chains         []savedChain
}

type savedChain struct {
	Totals     chainTotals
	Blocks     []blockTotals
	Recovering []common.Address
}

type savedBatch struct {
	Epoch, First, ClockMs uint64
	Statements            []byte
}

type savedLeg struct {
	Sequence uint64
	From     common.Address
	Raw      []byte
}

// Checkpoint captures the book without copying anything large. The result writes it, on any goroutine, once.
func (b *Book) Checkpoint() func(io.Writer) error {
	batches := b.batches
	head := savedHead{Version: rulesVersion, Totals: b.totals, Batches: uint64(len(batches)), Swept: uint64(b.swept)}
	for i, batch := range batches[b.swept:] {
		if head.Open = append(head.Open, batch.open...); i == 0 {
			head.SweptCount = uint64(batch.sweptCount)
		}
	}
	var legs [][]leg
	var tables []*accounts.Snapshot
	for _, c := range b.chains {
		saved := savedChain{Totals: c.chainTotals, Recovering: c.recovering()}
		for _, block := range c.blocks {
			saved.Blocks, legs = append(saved.Blocks, block.blockTotals), append(legs, block.legs)
		}
		head.Chains, tables = append(head.Chains, saved), append(tables, c.accounts.Snapshot())
	}
	return func(w io.Writer) error {
		var err error
		put := func(value any) {
			if err == nil {
				err = rlp.Encode(w, value)
			}
		}
		put(&head)
		for _, batch := range batches {
			put(&savedBatch{batch.Epoch, batch.First, batch.clockMs, batch.statements})
		}
		for _, block := range legs {
			put(uint64(len(block)))
			for _, l := range block {
				put(&savedLeg{l.sequence, l.from, l.raw})
			}
		}
		for _, table := range tables {
			err = errors.Join(err, table.Write(w))
		}
		return err
	}
}

// recovering lists the marked senders in a fixed order. A mark can outlive the leg that caused it, so it is saved.
func (c *chain) recovering() (list []common.Address) {
	if c.marked == 0 {
		return nil
	}
	for address, s := range c.senders.All() {
		if s.recovering {
			list = append(list, address)
		}
	}
	slices.SortFunc(list, common.Address.Cmp)
	return list
}

// Restore reads a checkpoint that has passed its checksum.
func Restore(g *config.Genesis, in *bufio.Reader) (*Book, error) {
	var head savedHead
	if err := wire.ReadRLP(in, &head); err != nil || head.Version != rulesVersion || len(head.Chains) != len(g.Chains) {
		return nil, errors.Join(fmt.Errorf("not a checkpoint under rules %d; run the version that wrote it", rulesVersion), err)
	}
	b := New(g)
	b.totals, b.swept = head.Totals, int(head.Swept)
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
				b.collateral.reserve(b.genesis, p)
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
