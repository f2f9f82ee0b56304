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
	w.txs, w.places, w.recoveries = w.txs[:0], w.places[:0], w.recoveries[:0]
	w.take(txs, errs, true)
	hinted := len(w.txs)
	w.take(txs, errs, false)
	w.hashTransactions()
	if !secp256k1.ConfirmAll(w.recoveries[:hinted]) {
		hinted = 0
	}
	secp256k1.RecoverAll(w.recoveries[hinted:])
	w.nameSenders(errs)
	clear(w.txs)
}

// A workspace is the reusable memory of RecoverAll.
type workspace struct {
	// txs holds the transactions whose signatures are in range, places their indexes among all, and recoveries their
	// signatures.
	txs        []*Tx
	places     []int
	recoveries []secp256k1.Recovery
	sums       []common.Hash
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

// take adds the transactions that have a hint, or those that have none. It refuses signatures that are out of range.
func (w *workspace) take(txs []*Tx, errs []error, isHinted bool) {
	for i, tx := range txs {
		if tx.Hint.isGiven() != isHinted {
			continue
		}
		var r secp256k1.Recovery
		if !tx.readSignature(&r.Signature) {
			errs[i] = refusal.BadSignature.Because("v, r or s is out of range")
			continue
		}
		if isHinted {
			r.Key, r.PointY = [64]byte(tx.Hint[:]), [32]byte(tx.Hint[64:])
		}
		w.txs, w.places, w.recoveries = append(w.txs, tx), append(w.places, i), append(w.recoveries, r)
	}
}

// hashTransactions computes two hashes of each transaction: of the signed part, and of the whole. They take equally
// long, so they are computed in neighbouring lanes.
func (w *workspace) hashTransactions() {
	w.sums = slices.Grow(w.sums[:0], 3*len(w.txs))[:2*len(w.txs)]
	keccak.SumAll(w.sums, func(j int, b []byte) []byte {
		if j%2 == 0 {
			return w.txs[j/2].appendSigned(b)
		}
		return append(b, w.txs[j/2].Raw...)
	})
	for j := range w.recoveries {
		w.recoveries[j].Digest = w.sums[2*j]
	}
}

// nameSenders gives each transaction the result of its recovery.
func (w *workspace) nameSenders(errs []error) {
	keyHashes := w.sums[len(w.sums):][:len(w.txs)]
	keccak.SumAll(keyHashes, func(j int, b []byte) []byte { return append(b, w.recoveries[j].Key[:]...) })
	for j, tx := range w.txs {
		r := &w.recoveries[j]
		if tx.Hint != nil {
			copy(tx.Hint[copy(tx.Hint[:], r.Key[:]):], r.PointY[:])
		}
		if r.Valid {
			tx.Hash, tx.From, errs[w.places[j]] = w.sums[2*j+1], common.Address(keyHashes[j][12:]), nil
		} else {
			errs[w.places[j]] = refusal.BadSignature.Because("no key made this signature")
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
