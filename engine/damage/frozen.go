package damage

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethdb"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/trie"
)

// The library freezes old blocks: it moves them into append-only files, which have no checksums. So each item that is read from
// those is checked against its block's hash.

// A frozenItem is what one table has of one block.
type frozenItem struct {
	table  string
	number uint64
	data   []byte
}

// A frozenReader notes the items that it has read.
type frozenReader struct {
	ethdb.AncientReaderOp
	watcher *Watcher
	items   []frozenItem
}

// unlessThawed returns nil for the error of an item that is not frozen, or is pruned. The library does not export those.
func unlessThawed(err error) error {
	if err != nil && (err.Error() == "out of bounds" || err.Error() == "closed") {
		return nil
	}
	return err
}

func (r *frozenReader) Ancient(table string, number uint64) (data []byte, err error) {
	r.watcher.insist(func() error {
		data, err = r.AncientReaderOp.Ancient(table, number)
		return unlessThawed(err)
	})
	if err == nil && data != nil {
		r.items = append(r.items, frozenItem{table, number, data})
	}
	return data, err
}

func (r *frozenReader) AncientRange(table string, first, count, maxBytes uint64) (list [][]byte, err error) {
	r.watcher.insist(func() error {
		list, err = r.AncientReaderOp.AncientRange(table, first, count, maxBytes)
		return unlessThawed(err)
	})
	for i, data := range list {
		r.items = append(r.items, frozenItem{table, first + uint64(i), data})
	}
	return list, err
}

// ReadAncients checks the items only after read has returned, since that holds a lock for which the seals wait.
func (db *database) ReadAncients(read func(ethdb.AncientReaderOp) error) error {
	defer db.watcher.Catch()
	reader := &frozenReader{watcher: db.watcher}
	err := db.Database.ReadAncients(func(files ethdb.AncientReaderOp) error {
		reader.AncientReaderOp = files
		return read(reader)
	})
	for _, item := range reader.items {
		if !db.isTrue(item) {
			db.watcher.Stop(fmt.Errorf("%w: the %s of the frozen block %d", ErrCorrupt, item.table, item.number))
		}
	}
	return err
}

func (db *database) Ancient(table string, number uint64) (data []byte, err error) {
	err = db.ReadAncients(func(r ethdb.AncientReaderOp) error {
		data, err = r.Ancient(table, number)
		return err
	})
	return data, err
}

func (db *database) AncientRange(table string, first, count, maxBytes uint64) (list [][]byte, err error) {
	err = db.ReadAncients(func(r ethdb.AncientReaderOp) error {
		list, err = r.AncientRange(table, first, count, maxBytes)
		return err
	})
	return list, err
}

// isTrue reports whether an item follows from its block's hash.
func (db *database) isTrue(item frozenItem) bool {
	read := func(table string) []byte {
		if table == item.table {
			return item.data
		}
		data, _ := (&frozenReader{AncientReaderOp: db.Database, watcher: db.watcher}).Ancient(table, item.number) // It may be pruned.
		return data
	}
	encodedHeader := read(rawdb.ChainFreezerHeaderTable)
	if !bytes.Equal(crypto.Keccak256(encodedHeader), read(rawdb.ChainFreezerHashTable)) {
		return false
	}
	if item.table != rawdb.ChainFreezerBodiesTable && item.table != rawdb.ChainFreezerReceiptTable {
		return true
	}
	encodedBody := read(rawdb.ChainFreezerBodiesTable)
	if encodedBody == nil { // The block has just been pruned, so its reader discards the receipts.
		return true
	}
	var header types.Header
	var body types.Body
	if cmp.Or(rlp.DecodeBytes(encodedHeader, &header), rlp.DecodeBytes(encodedBody, &body)) != nil {
		return false
	}
	if item.table == rawdb.ChainFreezerBodiesTable {
		return isBodyOf(&header, &body)
	}
	return areReceiptsOf(&header, &body, item.data)
}

func isBodyOf(header *types.Header, body *types.Body) bool {
	hasWithdrawals := header.WithdrawalsHash == nil || *header.WithdrawalsHash == types.DeriveSha(types.Withdrawals(body.Withdrawals), trie.NewStackTrie(nil))
	return hasWithdrawals && len(body.Uncles) == 0 && header.TxHash == types.DeriveSha(types.Transactions(body.Transactions), trie.NewStackTrie(nil))
}

func areReceiptsOf(header *types.Header, body *types.Body, encoded []byte) bool {
	var stored []*types.ReceiptForStorage
	if rlp.DecodeBytes(encoded, &stored) != nil || len(stored) != len(body.Transactions) {
		return false
	}
	receipts := make(types.Receipts, len(stored))
	for i := range stored {
		receipts[i] = (*types.Receipt)(stored[i])
		receipts[i].Type, receipts[i].Bloom = body.Transactions[i].Type(), types.CreateBloom(receipts[i])
	}
	return header.ReceiptHash == types.DeriveSha(receipts, trie.NewStackTrie(nil))
}
