// Package statecopy writes the state after a block as one stream, and makes a database of go-ethereum from such a copy.
//
// A copy has these parts, in this order:
//
//   - an evm.StateHead, in RLP, which names the block;
//   - the block with its receipts, and the headers that BLOCKHASH can see from it, in RLP;
//   - entries, each with a kind, a key of 32 bytes, the length of its value as a varint, and that value. Accounts are in the
//     order of their hashed addresses. Each is followed by its code, unless an earlier one has that, and by its slots in order;
//   - an entry of the kind endEntry.
//
// Every byte is checked against the block's hash, so a copy may come from anywhere.
package statecopy

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethdb"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/triedb"

	"github.com/keelhaul/keelhaul/engine/pruning"
	"github.com/keelhaul/keelhaul/engine/triewalk"
	"github.com/keelhaul/keelhaul/internal/core/evm"
)

// The kinds of entries.
const (
	accountEntry byte = iota + 1 // the hash of an address, and the account in the library's slim RLP
	codeEntry                    // the hash of some code, and that code
	slotEntry                    // the hash of a slot's key, and the RLP of its value
	endEntry
)

// blocks is the second part of a copy.
type blocks struct {
	Block    *types.Block
	Receipts types.Receipts
	// Ancestors has the block's parent, then that one's, and so on.
	Ancestors []*types.Header
}

// Export writes a copy of the state after a block. nodes is the database of tries in db.
func Export(ctx context.Context, db ethdb.Database, nodes *triedb.Database, hash common.Hash, to io.Writer) error {
	b, err := readBlocks(db, hash)
	if err != nil {
		return err
	}
	w := bufio.NewWriterSize(to, 1<<16) // It keeps its first error.
	if err := cmp.Or(rlp.Encode(w, evm.StateHead{Version: evm.StateVersion, Number: b.Block.NumberU64(), Hash: hash}), rlp.Encode(w, b)); err != nil {
		return err
	}
	var entry []byte
	write := func(kind byte, key common.Hash, value []byte) error {
		entry = append(binary.AppendUvarint(append(append(entry[:0], kind), key[:]...), uint64(len(value))), value...)
		_, err := w.Write(entry)
		return err
	}
	hasCode := map[common.Hash]bool{types.EmptyCodeHash: true}
	err = triewalk.State(ctx, nodes, b.Block.Root(), triewalk.Visitor{
		Account: func(key common.Hash, a *types.StateAccount) error {
			codeHash := common.BytesToHash(a.CodeHash)
			if err := write(accountEntry, key, types.SlimAccountRLP(*a)); err != nil || hasCode[codeHash] {
				return err
			}
			code := rawdb.ReadCode(db, codeHash)
			if hasCode[codeHash] = true; len(code) == 0 {
				return fmt.Errorf("the code %s cannot be read", codeHash)
			}
			return write(codeEntry, codeHash, code)
		},
		Slot: func(key common.Hash, value []byte) error { return write(slotEntry, key, value) },
	})
	if err != nil {
		return err
	}
	return cmp.Or(write(endEntry, common.Hash{}, nil), w.Flush())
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
