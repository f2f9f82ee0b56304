package pruning

import (
	"encoding/binary"
	"time"

	"github.com/ethereum/go-ethereum/core/rawdb"
)

// FailuresKey returns the key under which a seal stores why a block's legs have failed. It is deleted with the block.
func FailuresKey(number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte("keelhaul-failures-"), number)
}

// deleteBlocks deletes the blocks from one number up to another, with their receipts and the index of their transactions.
//
// The library moves blocks into append-only files once they are 90,000 blocks old, unless some are missing by then. Of those files,
// only the bodies and receipts can be deleted. Each block's hash stays too, since the library starts only if it has the one that
// follows those files.
func (p *Pruner) deleteBlocks(from, end uint64) error {
	const blocksPerRest = 16
	began := time.Now()
	for number := max(from, 1); number < end; number++ {
		if err := p.deleteBlock(number); err != nil {
			return err
		}
		if number%blocksPerRest == 0 {
			rest(began)
			began = time.Now()
		}
		if err := p.ctx.Err(); err != nil {
			return err
		}
	}
	if frozen, _ := p.db.Ancients(); frozen > 0 { // A database without such files has an error, and 0.
		_, err := p.db.TruncateTail(rawdb.ChainFreezerBlockDataGroup, min(end, frozen))
		return err
	}
	return nil
}

func (p *Pruner) deleteBlock(number uint64) error {
	batch := p.db.NewBatch()
	defer batch.Close()
	if body := rawdb.ReadBody(p.db, rawdb.ReadCanonicalHash(p.db, number), number); body != nil {
		for _, tx := range body.Transactions {
			rawdb.DeleteTxLookupEntry(batch, tx.Hash())
		}
	}
	for _, hash := range append(rawdb.ReadAllHashes(p.db, number), rawdb.ReadCanonicalHash(p.db, number)) {
		rawdb.DeleteBlock(batch, hash, number)
	}
	if err := batch.Delete(FailuresKey(number)); err != nil {
		return err
	}
	if err := batch.Write(); err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.Deleted = number + 1
	return nil
}
