package admission

import (
	"errors"
	"io"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/accounts"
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
