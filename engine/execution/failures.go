package execution

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethdb"

	"github.com/keelhaul/keelhaul/engine/pruning"
)

// A receipt does not say why its leg has failed, but a result does. So a seal stores a digest of each reason, after the block's hash.
// A block from a copy or an earlier release has none. Its marks then differ, and a reader gets its results once more.

const failureDigestBytes = 16

// digestFailure returns the digest of why a leg that has just run has failed, or nil if it has not.
func (o *outcome) digestFailure() []byte {
	if o.failure == nil {
		return nil
	}
	h := sha256.New()
	h.Write(binary.BigEndian.AppendUint64(nil, uint64(o.revertBytes)))
	h.Write(o.revertData)
	h.Write([]byte(o.failure.Error()))
	return h.Sum(nil)[:failureDigestBytes]
}

// writeFailures stores the digests of a block's failed legs, if it has any.
func writeFailures(w ethdb.KeyValueWriter, b *types.Block, outcomes []outcome) error {
	value := b.Hash().Bytes()
	for i := range outcomes {
		value = append(value, outcomes[i].failureDigest...)
	}
	if len(value) == common.HashLength {
		return nil
	}
	return w.Put(pruning.FailuresKey(b.NumberU64()), value)
}

// readFailures returns the joined digests of a block's failed legs, or nil if none are stored.
func readFailures(r ethdb.KeyValueReader, number uint64, hash common.Hash) ([]byte, error) {
	key := pruning.FailuresKey(number)
	isStored, err := r.Has(key)
	var value []byte
	if isStored {
		value, err = r.Get(key)
	}
	if err != nil {
		return nil, fmt.Errorf("read the failures of block %d: %w", number, err)
	}
	if digests, isOfBlock := bytes.CutPrefix(value, hash[:]); isOfBlock {
		return digests, nil
	}
	return nil, nil
}
