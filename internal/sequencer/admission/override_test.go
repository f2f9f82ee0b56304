package admission

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/accounts"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
	"github.com/keelhaul/keelhaul/promise"
)

// chunkOf returns one row of Ferrow's accounts.
func (r *rig) chunkOf(table *accounts.Table, row uint32) *AccountsChunk {
	chunk, next := table.Chunk(row, 1)
	return &AccountsChunk{
		Chain: ferrow, First: row == 0, Last: next == 0, Accounts: chunk,
		Block: r.chains[ferrow].ImportAfter, Row: row, NextRow: next, Total: uint64(table.Rows()),
	}
}

func TestAnImportGoesOnFromItsRowAndStartsAgainIfTheChainHasRenumberedItsRows(t *testing.T) {
	r := newRig(t)
	tableOf := func(senders ...byte) *accounts.Table {
		table := accounts.New(r.genesis.Funding())
		for _, sender := range senders {
			table.Transfer(common.Address{sender}, common.Address{}, uint256.NewInt(1), new(uint256.Int))
		}
		return table
	}
	before, after := tableOf(1, 2, 3), tableOf(3, 2, 1)
	r.apply(Entry{Override: &Override{NextSequence: 1000, Closed: []promise.BlockNumber{0, 0}}})
	for i, step := range []struct {
		table        *accounts.Table
		row, wantRow uint32
	}{
		{before, 0, 1}, {before, 0, 1}, {before, 2, 1}, {before, 1, 2}, {after, 2, 0}, {after, 0, 1}, {after, 1, 2},
	} {
		r.apply(Entry{AccountsChunk: r.chunkOf(step.table, step.row)})
		if want, isWanted := r.AccountsWanted(ferrow); !isWanted || want.Row != step.wantRow {
			t.Fatalf("after step %d the book wants row %d (%t), not %d", i, want.Row, isWanted, step.wantRow)
		}
	}
	r.apply(Entry{AccountsChunk: r.chunkOf(after, 2)})
	if c := r.chains[ferrow]; c.Importing || c.accounts.Digest() != after.Digest() {
		t.Error("the book does not have the chain's accounts")
	}
}

func TestNoPromiseHasANumberWithWhichTheNextLogMayStart(t *testing.T) {
	r := newRig(t)
	r.NextSequence = protocol.MaxUnrecorded
	r.promised(spend{from: 1})
	r.refused(refusal.Unavailable, r.request(spend{from: 2}))
	r.status.Recorded = 1
	r.apply(Entry{Settlement: &r.status})
	r.promised(spend{from: 3})
}

func TestALegInASkippedBlockStartsTheImportAgain(t *testing.T) {
	for _, holdsLeg := range []bool{false, true} {
		r := newRig(t)
		r.apply(Entry{Override: &Override{NextSequence: 1000, Closed: []promise.BlockNumber{7, 0}}})
		r.importAccounts(1)
		r.refused(refusal.ChainLagging, r.request(spend{from: 2}))
		if holdsLeg {
			r.finalize(ferrow, protocol.Inclusion{Block: 7, End: 1})
			r.importAccounts(1, 2)
			r.refused(refusal.NonceTooLow, r.request(spend{from: 2}))
		} else {
			r.status.Chains[ferrow].Final = 7
			r.apply(Entry{Settlement: &r.status})
		}
		r.at(r.promised(spend{from: 1, nonce: 1}).Legs[0], 8, 0)
	}
}

func TestASenderNeedNotWaitForTheImportOfAllOtherAccounts(t *testing.T) {
	r := newRig(t)
	table := accounts.New(r.genesis.Funding())
	for sender := range byte(10) {
		table.Transfer(common.Address{sender + 1}, common.Address{}, uint256.NewInt(1), new(uint256.Int))
	}
	r.apply(Entry{Override: &Override{NextSequence: 1000, Closed: []promise.BlockNumber{0, 0}}})
	last := uint32(table.Rows()) - 1
	for row := range last {
		r.apply(Entry{AccountsChunk: r.chunkOf(table, row)})
	}
	knownbug.Expect(t, 1527, func() error {
		if d := r.applyWithAccounts(0, spend{from: 1, nonce: 1}); d.Refusal != refusal.None {
			return d.Refusal
		}
		return nil
	})
	r.apply(Entry{AccountsChunk: r.chunkOf(table, last)})
	r.promised(spend{from: 2, nonce: 1})
}
