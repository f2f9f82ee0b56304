package ethtx

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/batchcrypto/keccak"
	"github.com/keelhaul/keelhaul/internal/platform/batchcrypto/secp256k1"
)

var (
	curveOrder     = uint256.MustFromBig(crypto.S256().Params().N)
	halfCurveOrder = new(uint256.Int).Rsh(curveOrder, 1)
)

// Recover fills Hash and From. It costs about as much as all the other work for a request together.
func (tx *Tx) Recover() error {
	var errs [1]error
	RecoverAll([]*Tx{tx}, errs[:])
	return errs[0]
}

// RecoverAll recovers each transaction, and puts its error or nil in errs, which must be as long as txs. With SIMD
// instructions, that is several times cheaper than one by one: see secp256k1.BackendBatchSizes.
func RecoverAll(txs []*Tx, errs []error) {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	for group := range slices.Chunk(txs, groupSize) {
		w.recoverGroup(group, errs)
		errs = errs[len(group):]
	}
}

// groupSize is how many transactions are hashed together, so that short ones keep the other SIMD lanes busy while one
// lane hashes a long one.
const groupSize = 8 * secp256k1.Lanes

// A workspace is the reusable memory for recovering one group of transactions.
type workspace struct {
	inRange    [groupSize]int // the transactions whose signatures are in range
	sums       [2 * groupSize]common.Hash
	recoveries [groupSize]secp256k1.Recovery
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

// recoverGroup does RecoverAll's work for at most groupSize transactions.
func (w *workspace) recoverGroup(txs []*Tx, errs []error) {
	inRange := w.inRange[:0]
	for i, tx := range txs {
		if tx.readSignature(&w.recoveries[len(inRange)].Signature) {
			inRange = append(inRange, i)
		} else {
			errs[i] = refusal.BadSignature.Because("v, r or s is out of range")
		}
	}

	// A transaction needs two hashes: of the signed part, and of the whole. They take equally long, so they are
	// computed in neighbouring lanes.
	sums := w.sums[:2*len(inRange)]
	recoveries := w.recoveries[:len(inRange)]
	keccak.SumAll(sums, func(j int, b []byte) []byte {
		tx := txs[inRange[j/2]]
		if j%2 == 0 {
			return tx.appendSigned(b)
		}
		return append(b, tx.Raw...)
	})
	for j := range recoveries {
		recoveries[j].Digest = sums[2*j]
	}
	secp256k1.RecoverAll(recoveries)
	for j, i := range inRange {
		if recoveries[j].Valid {
			txs[i].Hash = sums[2*j+1]
		}
	}

	keyHashes := sums[:len(inRange)]
	keccak.SumAll(keyHashes, func(j int, b []byte) []byte { return append(b, recoveries[j].Key[:]...) })
	for j, i := range inRange {
		if recoveries[j].Valid {
			txs[i].From = common.Address(keyHashes[j][12:])
			errs[i] = nil
		} else {
			errs[i] = refusal.BadSignature.Because("no key made this signature")
		}
	}
}

// readSignature fills signature with r, s and the parity, and reports whether they are in the ranges that Ethereum
// allows.
func (tx *Tx) readSignature(signature *[65]byte) bool {
	var r, s uint256.Int
	r.SetBytes(tx.r).PutUint256(signature[:32])
	s.SetBytes(tx.s).PutUint256(signature[32:64])
	signature[64] = byte(tx.parity)
	return tx.parity <= 1 && !r.IsZero() && !s.IsZero() && r.Lt(curveOrder) && !s.Gt(halfCurveOrder)
}

// appendSigned appends the bytes whose hash the sender signed.
func (tx *Tx) appendSigned(b []byte) []byte {
	size := uint64(len(tx.unsigned))
	isLegacy := tx.kind == types.LegacyTxType
	if isLegacy { // EIP-155 adds the chain id and two empty fields.
		size += uint64(rlp.IntSize(tx.ChainID)) + 2
	} else {
		b = append(b, tx.kind)
	}
	// This is the RLP header of a list: one byte for a size below 56, and otherwise one byte and then the size.
	if size < 56 {
		b = append(b, 0xc0+byte(size))
	} else {
		var word [8]byte
		binary.BigEndian.PutUint64(word[:], size)
		length := word[bits.LeadingZeros64(size)/8:]
		b = append(append(b, 0xf7+byte(len(length))), length...)
	}
	b = append(b, tx.unsigned...)
	if isLegacy {
		b = append(rlp.AppendUint64(b, tx.ChainID), 0x80, 0x80)
	}
	return b
}
