package witnesses

import (
	"crypto/ecdsa"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

// A VoucherKey makes and checks the tags of one sequencer's protocol.Vouchers. A zero secret makes none.
//
// A tag is a MAC, because a signature for each message of legs would cost a hundred times as much. So the sequencers tell
// each other their keys, and store them, since a voucher's maker may be absent when it matters.
type VoucherKey struct {
	secret common.Hash
	mac    hash.Hash
}

// NewVoucherKey returns the key that has that secret.
func NewVoucherKey(secret common.Hash) VoucherKey {
	return VoucherKey{secret, hmac.New(sha256.New, secret[:])}
}

// DeriveVoucherKey returns a key that outlasts the loss of a disk, and reveals nothing of the signing key.
func DeriveVoucherKey(signingKey *ecdsa.PrivateKey, network common.Hash) VoucherKey {
	mac := hmac.New(sha256.New, crypto.FromECDSA(signingKey))
	mac.Write(append([]byte("keelhaul voucher key"), network[:]...))
	return NewVoucherKey(common.Hash(mac.Sum(nil)))
}

// Tag returns the tag of a voucher, or nil if the key makes none.
func (k *VoucherKey) Tag(sequence promise.Sequence, basis protocol.Basis) []byte {
	if k.secret == (common.Hash{}) {
		return nil
	}
	text := make([]byte, 0, sha256.Size)
	for _, number := range []uint64{uint64(sequence), basis.Term, basis.Index} {
		text = binary.BigEndian.AppendUint64(text, number)
	}
	k.mac.Reset()
	k.mac.Write(text)
	return k.mac.Sum(text[:0])[:protocol.VoucherTagBytes]
}

func (k *VoucherKey) hasMade(v *protocol.Voucher) bool {
	return len(v.Tag) > 0 && hmac.Equal(v.Tag, k.Tag(v.Sequence, v.Basis))
}
