// Package statecopy writes the state after a block as one stream, and makes a database of go-ethereum from such a copy.
//
// A copy has these parts, in this order:
//
//   - an evm.StateHead, in RLP, which names the block;
//   - evm.StateBlocks, in RLP: the block with its receipts, and the headers that BLOCKHASH can see from it;
//   - entries, each with a kind, a key of 32 bytes, the length of its value as a varint, and that value. Accounts are in the
//     order of their hashed addresses. Each is followed by its code, unless an earlier one has that, and by its slots in order;
//   - an entry of the kind evm.EndEntry.
//
// Every byte is checked against the block's hash, so a copy may come from anywhere.
package statecopy

import (
	"context"
	"fmt"
	"io"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethdb"
	"github.com/ethereum/go-ethereum/triedb"

	"github.com/keelhaul/keelhaul/engine/pruning"
	"github.com/keelhaul/keelhaul/engine/triewalk"
	"github.com/keelhaul/keelhaul/internal/core/evm"
)

// blocks adds to a copy's second item what needs the library's tries.
type blocks evm.StateBlocks

// Export writes a copy of the state after a block. nodes is the database of tries in db.
func Export(ctx context.Context, db ethdb.Database, nodes *triedb.Database, hash common.Hash, to io.Writer) error {
	b, err := readBlocks(db, hash)
	if err != nil {
		return err
	}
	w, readCode := evm.NewStateWriter(to, (*evm.StateBlocks)(b)), func(hash common.Hash) []byte { return rawdb.ReadCode(db, hash) }
	writeAccount := func(key common.Hash, a *types.StateAccount) error { return w.Account(key, a, readCode) }
	if err := triewalk.State(ctx, nodes, b.Block.Root(), triewalk.Visitor{Account: writeAccount, Slot: w.Slot}); err != nil {
		return err
	}
	return w.Close()
}

func readBlocks(db ethdb.Database, hash common.Hash) (*blocks, error) {
	number, isKnown := rawdb.ReadHeaderNumber(db, hash)
	b := &blocks{Block: rawdb.ReadBlock(db, hash, number), Receipts: rawdb.ReadRawReceipts(db, hash, number)}
	if !isKnown || b.Block == nil || len(b.Receipts) != len(b.Block.Transactions()) {
		return nil, fmt.Errorf("the engine lacks the block %s", hash)
	}
	for i, receipt := range b.Receipts {
		receipt.Type, receipt.Bloom = b.Block.Transactions()[i].Type(), types.CreateBloom(receipt)
	}
	for h := b.Block.Header(); h.Number.Sign() > 0 && len(b.Ancestors) < pruning.VisibleHashes; {
		if h = rawdb.ReadHeader(db, h.ParentHash, h.Number.Uint64()-1); h == nil {
			return nil, fmt.Errorf("the engine lacks an ancestor of block %d", number)
		}
		b.Ancestors = append(b.Ancestors, h)
	}
	return b, b.check(hash)
}
