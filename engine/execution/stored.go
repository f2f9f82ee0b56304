package execution

import (
	"cmp"
	"fmt"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/holiman/uint256"
)

// The library reads a whole block for each receipt, and bounds its caches by a number of blocks, whatever their size. So clients'
// reads of transactions and receipts go through a cache of this package.

const (
	// storedBytes bounds that cache. It holds about 15 blocks of 10,000 token transfers.
	storedBytes = 256 << 20
	// A cached block takes about this much memory beside its encoded form, and each transaction the other.
	blockOverhead, txOverhead = 2 << 10, 1 << 10
)

// A storedBlock is a sealed block, in which any transaction or receipt can be found without the others.
type storedBlock struct {
	*types.Block
	signer    types.Signer
	positions map[common.Hash]int
	receipts  []storedReceipt
	failures  []byte // as readFailures returns them
	bytes     int    // in memory
	// outcomes have no receipts, legs or reasons for a failure.
	outcomes func() ([]outcome, error)
}

type storedReceipt struct {
	encoded        []byte
	gasUsed        uint64
	firstLog, logs int
}

// A blockCache has the storedBlocks that were last used.
type blockCache struct {
	mu     sync.Mutex
	blocks lru.BasicLRU[common.Hash, *storedBlock]
	bytes  int
}

func newBlockCache() *blockCache {
	return &blockCache{blocks: lru.NewBasicLRU[common.Hash, *storedBlock](storedBytes/blockOverhead + 1)}
}

func (c *blockCache) get(hash common.Hash) (*storedBlock, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.blocks.Get(hash)
}

func (c *blockCache) add(b *storedBlock) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.blocks.Contains(b.Hash()) {
		return
	}
	for c.bytes += b.bytes; c.bytes > storedBytes && c.blocks.Len() > 0; {
		_, oldest, _ := c.blocks.RemoveOldest()
		c.bytes -= oldest.bytes
	}
	c.blocks.Add(b.Hash(), b)
}

// storedBlock returns a block of the engine's chain. It is never nil without an error.
func (e *Engine) storedBlock(number uint64, hash common.Hash) (*storedBlock, error) {
	if b, isCached := e.stored.get(hash); isCached {
		return b, nil
	}
	b, err := e.loadBlock(number, hash)
	if err == nil {
		e.stored.add(b)
		return b, nil
	}
	if e.chain.GetCanonicalHash(number) == hash && number >= e.pruner.Kept().Blocks {
		err = e.damaged(err)
	}
	return nil, err
}

func (e *Engine) loadBlock(number uint64, hash common.Hash) (*storedBlock, error) {
	header := e.chain.GetHeader(hash, number)
	if header == nil {
		return nil, fmt.Errorf("the engine lacks block %d", number)
	}
	body, encodedReceipts := types.Body{Withdrawals: types.Withdrawals{}}, rlp.EmptyList
	b := &storedBlock{signer: types.LatestSigner(e.chain.Config()), positions: map[common.Hash]int{}, bytes: blockOverhead}
	if number > 0 { // Block 0 is empty, and its body is pruned with the other frozen ones.
		encodedBody := rawdb.ReadBodyRLP(e.db, hash, number)
		if err := rlp.DecodeBytes(encodedBody, &body); err != nil {
			return nil, fmt.Errorf("read the body of block %d: %w", number, err)
		}
		encodedReceipts = rawdb.ReadReceiptsRLP(e.db, hash, number)
		b.bytes += len(encodedBody) + len(encodedReceipts) + len(body.Transactions)*txOverhead
	}
	var err error
	if b.receipts, err = splitReceipts(encodedReceipts); err != nil || len(b.receipts) != len(body.Transactions) {
		return nil, fmt.Errorf("read the receipts of block %d: %w", number, cmp.Or(err, fmt.Errorf("it has %d", len(b.receipts))))
	}
	if b.failures, err = readFailures(e.db, number, hash); err != nil {
		return nil, err
	}
	b.bytes += len(b.failures)
	b.Block, b.outcomes = types.NewBlockWithHeader(header).WithBody(body), sync.OnceValues(b.markOutcomes)
	for position, tx := range body.Transactions {
		b.positions[tx.Hash()] = position
	}
	return b, nil
}

// splitReceipts takes the stored form of a block's receipts apart, and decodes no log.
func splitReceipts(encoded []byte) (receipts []storedReceipt, err error) {
	list, err := rlp.SplitListValues(encoded)
	var gas uint64
	var logs int
	for i := 0; i < len(list) && err == nil; i++ {
		var fields struct {
			Status        []byte
			CumulativeGas uint64
			Logs          []rlp.RawValue
		}
		err = rlp.DecodeBytes(list[i], &fields)
		receipts = append(receipts, storedReceipt{list[i], fields.CumulativeGas - gas, logs, len(fields.Logs)})
		gas, logs = fields.CumulativeGas, logs+len(fields.Logs)
	}
	return receipts, err
}

// receipt decodes the receipt at a position.
func (b *storedBlock) receipt(position int) (*types.Receipt, error) {
	stored, receipt := b.receipts[position], new(types.Receipt)
	if err := rlp.DecodeBytes(stored.encoded, (*types.ReceiptForStorage)(receipt)); err != nil {
		return nil, err
	}
	receipt.DeriveFields(b.signer, types.DeriveReceiptContext{
		BlockHash: b.Hash(), BlockNumber: b.NumberU64(), BlockTime: b.Time(), BaseFee: b.BaseFee(),
		GasUsed: stored.gasUsed, LogIndex: uint(stored.firstLog), Tx: b.Transactions()[position], TxIndex: uint(position),
	})
	return receipt, nil
}

func (b *storedBlock) markOutcomes() ([]outcome, error) {
	outcomes, failures := make([]outcome, len(b.receipts)), b.failures
	for i, tx := range b.Transactions() {
		receipt, err := b.receipt(i)
		if err != nil {
			return nil, err
		}
		o := outcome{receipt: receipt}
		if receipt.Status == types.ReceiptStatusFailed && len(failures) >= failureDigestBytes {
			o.failureDigest, failures = failures[:failureDigestBytes], failures[failureDigestBytes:]
		}
		mark := markAfter(outcomes[:i], &o, b.Time())
		outcomes[i] = outcome{tx: tx, gasPrice: uint256.MustFromBig(receipt.EffectiveGasPrice), mark: mark, storedIn: b}
	}
	return outcomes, nil
}
