package ethtx

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/lanes/keccak"
	"github.com/keelhaul/keelhaul/internal/lanes/secp256k1"
	"github.com/keelhaul/keelhaul/internal/refusal"
)

var (
	curveOrder     = uint256.MustFromBig(crypto.S256().Params().N)
	halfCurveOrder = new(uint256.Int).Rsh(curveOrder, 1)
)

// Recover fills Hash and From. It is the expensive step: about as much as everything else that a request needs.
func (tx *Tx) Recover() error {
	var errs [1]error
	RecoverAll([]*Tx{tx}, errs[:])
	return errs[0]
}

// RecoverAll recovers each transaction, and puts its error or nil in errs, which is as long as txs. On a processor
// with lanes, that is several times cheaper than one by one: see secp256k1.Pace.
func RecoverAll(txs []*Tx, errs []error) {
	inRange := make([]int, 0, len(txs))
	for i, tx := range txs {
		if tx.parity > 1 || tx.r.IsZero() || tx.s.IsZero() || !tx.r.Lt(curveOrder) || tx.s.Gt(halfCurveOrder) {
			errs[i] = refusal.BadSignature.Because("v, r or s is out of range")
		} else {
			inRange = append(inRange, i)
		}
	}

	n := len(inRange)
	sums, recoveries := make([]common.Hash, 2*n), make([]secp256k1.Recovery, n)
	digests, hashes := sums[:n], sums[n:]
	keccak.SumAll(sums, func(j int, b []byte) []byte {
		if j < n {
			return txs[inRange[j]].appendSigned(b)
		}
		return append(b, txs[inRange[j-n]].Raw...)
	})
	for j, i := range inRange {
		tx, r := txs[i], &recoveries[j]
		tx.r.PutUint256(r.Signature[:32])
		tx.s.PutUint256(r.Signature[32:64])
		r.Digest, r.Signature[64] = digests[j], byte(tx.parity)
	}
	secp256k1.RecoverAll(recoveries)

	keyHashes := digests // which have served
	keccak.SumAll(keyHashes, func(j int, b []byte) []byte { return append(b, recoveries[j].Key[:]...) })
	for j, i := range inRange {
		if recoveries[j].Valid {
			txs[i].Hash, txs[i].From, errs[i] = hashes[j], common.Address(keyHashes[j][12:]), nil
		} else {
			errs[i] = refusal.BadSignature.Because("no key made this signature")
		}
	}
}

// appendSigned appends what the sender hashed and signed.
func (tx *Tx) appendSigned(b []byte) []byte {
	var tail []byte
	if tx.kind == types.LegacyTxType {
		tail = append(rlp.AppendUint64(nil, tx.ChainID), 0x80, 0x80)
	} else {
		b = append(b, tx.kind)
	}
	size := uint64(len(tx.unsigned) + len(tail))
	if size < 56 {
		b = append(b, 0xc0+byte(size))
	} else {
		length := uint256.NewInt(size).Bytes()
		b = append(append(b, 0xf7+byte(len(length))), length...)
	}
	return append(append(b, tx.unsigned...), tail...)
}
