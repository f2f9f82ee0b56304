package statecopy

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethdb"
	"github.com/ethereum/go-ethereum/ethdb/pebble"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/trie"
	"golang.org/x/sync/errgroup"

	"github.com/keelhaul/keelhaul/engine/pruning"
	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
)

// No honest copy's blocks exceed this.
const maxBlocksBytes = 256 << 20

// Create makes the database at path, which must not exist, from a copy. That takes effect at once and durably, or not at all.
func Create(path string, genesis *Genesis, from io.Reader) error {
	return create(path, func(db ethdb.Database) error {
		_, err := Import(db, genesis, from)
		return err
	})
}

func create(path string, fill func(ethdb.Database) error) error {
	const cacheMiB, handles = 512, 256
	draft := path + ".draft"
	if err := os.RemoveAll(draft); err != nil {
		return err
	}
	store, err := pebble.New(draft, cacheMiB, handles, "", false)
	if err != nil {
		return err
	}
	if err := cmp.Or(fill(rawdb.NewDatabase(store)), store.SyncKeyValue(), store.Close()); err != nil {
		return errors.Join(err, os.RemoveAll(draft))
	}
	if err := os.Rename(draft, path); err != nil {
		return err
	}
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// Import fills an empty database from a copy, and returns its head. The caller must know that block to be one of the genesis'
// chain. After an error the database is of no use.
func Import(db ethdb.Database, genesis *Genesis, from io.Reader) (*types.Header, error) {
	in := bufio.NewReaderSize(from, 1<<16)
	head, err := evm.PeekStateHead(in)
	if err != nil {
		return nil, err
	}
	var b blocks
	if err := cmp.Or(rlp.Decode(in, new(evm.StateHead)), rlp.NewStream(in, maxBlocksBytes).Decode(&b)); err != nil {
		return nil, fmt.Errorf("read the copy's block: %w", err)
	}
	if err := b.check(head.Hash); err != nil || b.Block.NumberU64() != head.Number {
		return nil, cmp.Or(err, errors.New("the copy's block has another number than the copy"))
	}
	if err := genesis.write(db); err != nil {
		return nil, err
	}
	w := newTrieBuilder(db)
	if err := cmp.Or(w.readAll(in), w.writers.Wait()); err != nil {
		return nil, fmt.Errorf("read the copy's state: %w", err)
	}
	if root := w.accounts.Hash(); root != b.Block.Root() {
		return nil, fmt.Errorf("the copy's state has the root %s, and its block %s", root, b.Block.Root())
	}
	b.write(w.batch)
	return b.Block.Header(), w.batch.Write()
}

// check returns an error unless all follows from the block's hash.
func (b *blocks) check(hash common.Hash) error {
	h := b.Block.Header()
	rootOf := func(list types.DerivableList) common.Hash { return types.DeriveSha(list, trie.NewStackTrie(nil)) }
	hasBody := rootOf(b.Block.Transactions()) == h.TxHash && len(b.Block.Uncles()) == 0 &&
		h.WithdrawalsHash != nil && rootOf(b.Block.Withdrawals()) == *h.WithdrawalsHash
	if h.Hash() != hash || !hasBody || rootOf(b.Receipts) != h.ReceiptHash {
		return errors.New("the copy's block does not match its hash")
	}
	if uint64(len(b.Ancestors)) != min(h.Number.Uint64(), pruning.VisibleHashes) {
		return errors.New("the copy has too few or too many headers")
	}
	for _, parent := range b.Ancestors {
		if parent.Hash() != h.ParentHash {
			return errors.New("the copy's headers do not lead to its block")
		}
		h = parent
	}
	return nil
}

// write makes the block the head of a database that has its state.
func (b *blocks) write(w ethdb.KeyValueWriter) {
	number := b.Block.NumberU64()
	rawdb.WriteCanonicalHash(w, common.Hash{}, 1) // Without this key, the library takes its old blocks to be in another directory.
	for _, h := range b.Ancestors {
		rawdb.WriteHeader(w, h)
		rawdb.WriteCanonicalHash(w, h.Hash(), h.Number.Uint64())
	}
	writeHead(w, b.Block, b.Receipts)
	rawdb.WriteTxIndexTail(w, 0) // No other transaction is left to index.
	pruning.WriteKept(w, engineapi.Kept{Blocks: number, States: number})

	// The library's flat copy of the state is complete.
	generator, _ := rlp.EncodeToBytes([]any{false, true, "", uint(0), uint(0), uint(0)})
	rawdb.WriteSnapshotGenerator(w, generator)
	rawdb.WriteSnapshotRoot(w, b.Block.Root())
}

func writeHead(w ethdb.KeyValueWriter, block *types.Block, receipts types.Receipts) {
	hash, number := block.Hash(), block.NumberU64()
	rawdb.WriteBlock(w, block)
	rawdb.WriteReceipts(w, hash, number, receipts)
	rawdb.WriteCanonicalHash(w, hash, number)
	rawdb.WriteTxLookupEntriesByBlock(w, block)
	rawdb.WriteHeadHeaderHash(w, hash)
	rawdb.WriteHeadFastBlockHash(w, hash)
	rawdb.WriteHeadBlockHash(w, hash)
}

// A trieBuilder builds the tries of a state, and its flat copy, from the entries.
type trieBuilder struct {
	db                ethdb.Database
	batch             ethdb.Batch
	writers           errgroup.Group // of the earlier batches
	accounts, storage *trie.StackTrie
	hasCode           map[common.Hash]bool
	// owner is the key of the last account. That must have the storage and the code of account.
	owner   common.Hash
	account *types.StateAccount
}

func newTrieBuilder(db ethdb.Database) *trieBuilder {
	w := &trieBuilder{db: db, batch: db.NewBatch(), hasCode: map[common.Hash]bool{types.EmptyCodeHash: true}, account: types.NewEmptyStateAccount()}
	w.writers.SetLimit(3) // Writing takes most of the time.
	w.accounts = trie.NewStackTrie(w.writeNode)
	w.storage = trie.NewStackTrie(w.writeNode)
	return w
}

func (w *trieBuilder) writeNode(_ []byte, hash common.Hash, encoded []byte) {
	rawdb.WriteLegacyTrieNode(w.batch, hash, encoded)
}

func (w *trieBuilder) readAll(in *bufio.Reader) error {
	for {
		kind, key, value, err := readEntry(in)
		if errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF
		}
		if err == nil {
			err = w.add(kind, key, value)
		}
		if err == nil && w.batch.ValueSize() >= 10*ethdb.IdealBatchSize {
			w.writers.Go(w.batch.Write)
			w.batch = w.db.NewBatch()
		}
		if err != nil {
			return err
		}
		if kind == evm.EndEntry {
			if _, err := in.Peek(1); !errors.Is(err, io.EOF) || key != (common.Hash{}) || len(value) > 0 {
				return cmp.Or(err, errors.New("something follows its end"))
			}
			return nil
		}
	}
}

func readEntry(in *bufio.Reader) (kind byte, key common.Hash, value []byte, err error) {
	var start [1 + common.HashLength]byte
	if _, err = io.ReadFull(in, start[:]); err != nil {
		return 0, key, nil, err
	}
	length, err := binary.ReadUvarint(in)
	if err != nil || length > evm.MaxEntryBytes {
		return 0, key, nil, cmp.Or(err, errors.New("an entry is too long"))
	}
	value = make([]byte, length) // The tries keep it.
	_, err = io.ReadFull(in, value)
	return start[0], common.Hash(start[1:]), value, err
}

func (w *trieBuilder) add(kind byte, key common.Hash, value []byte) (err error) {
	switch kind {
	case evm.AccountEntry:
		if err := w.endAccount(); err != nil {
			return err
		}
		if w.account, err = types.FullAccount(value); err != nil {
			return err
		}
		w.owner = key
		rawdb.WriteAccountSnapshot(w.batch, key, value)
		full, err := rlp.EncodeToBytes(w.account)
		return cmp.Or(err, w.accounts.Update(key[:], full))
	case evm.CodeEntry:
		if crypto.Keccak256Hash(value) != key || !bytes.Equal(key[:], w.account.CodeHash) {
			return fmt.Errorf("the account with the hash %s has other code", w.owner)
		}
		rawdb.WriteCode(w.batch, key, value)
		w.hasCode[key] = true
		return nil
	case evm.SlotEntry:
		rawdb.WriteStorageSnapshot(w.batch, w.owner, key, value)
		return w.storage.Update(key[:], value)
	case evm.EndEntry:
		return w.endAccount()
	}
	return fmt.Errorf("an entry has the unknown kind %d", kind)
}

// endAccount returns an error unless the last account has got its code and all its slots.
func (w *trieBuilder) endAccount() error {
	defer w.storage.Reset()
	if w.storage.Hash() != w.account.Root || !w.hasCode[common.BytesToHash(w.account.CodeHash)] {
		return fmt.Errorf("the account with the hash %s has other slots, or lacks its code", w.owner)
	}
	return nil
}
