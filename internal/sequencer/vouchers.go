package sequencer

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

// A voucherKey makes and checks the tags of one sequencer's protocol.Vouchers. A zero secret makes none.
//
// A tag is a MAC, because a signature for each message of legs would cost a hundred times as much. No key need be shared
// beforehand: vouchers matter only to an election for which every sequencer testifies, and each then sends its key.
type voucherKey struct {
	secret common.Hash
	mac    hash.Hash
}

func newVoucherKey(secret common.Hash) voucherKey {
	return voucherKey{secret, hmac.New(sha256.New, secret[:])}
}

// deriveVoucherKey returns a key that outlasts the loss of a disk, and reveals nothing of the signing key.
func deriveVoucherKey(signingKey *ecdsa.PrivateKey, network common.Hash) voucherKey {
	mac := hmac.New(sha256.New, crypto.FromECDSA(signingKey))
	mac.Write(append([]byte("keelhaul voucher key"), network[:]...))
	return newVoucherKey(common.Hash(mac.Sum(nil)))
}

func (k voucherKey) tag(sequence promise.Sequence, basis protocol.Basis) []byte {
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

func (k voucherKey) hasMade(v *protocol.Voucher) bool {
	return len(v.Tag) > 0 && hmac.Equal(v.Tag, k.tag(v.Sequence, v.Basis))
}
