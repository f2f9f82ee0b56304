package promise

import (
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"
)

// BindingAddress marks the entry of an access list that binds a transaction to a Bundle. The entry's one storage key
// is the bundle's Hash. The address spells "Keelhaul.BoundBundle", so nobody has its key.
var BindingAddress = common.Address([]byte("Keelhaul.BoundBundle"))

// BindingGas is what Ethereum charges for that entry.
const BindingGas = params.TxAccessListAddressGas + params.TxAccessListStorageKeyGas

// A Bundle is what a bound transaction commits to: all the legs of its request, and the terms. Such a transaction is
// admitted only in that request.
type Bundle struct {
	// Beneficiary is who is paid. If the request names nobody, it is the first leg's sender.
	Beneficiary common.Address
	// Penalty is the cover that the request names, or zero. MinPenalty is its minPenalty, or else Penalty.
	Penalty, MinPenalty uint256.Int
	// ExpiresAtMs is zero if the request does not expire.
	ExpiresAtMs uint64
	Legs        []BundleLeg
}

// A BundleLeg is one transaction of a Bundle.
type BundleLeg struct {
	Sender common.Address
	// Digest is the hash that the sender signs, but with zeros in place of the bundle's hash if the leg is bound.
	Digest common.Hash
	// MinBlock and MaxBlock are the request's limits for the leg's chain. Zero is no limit.
	MinBlock, MaxBlock BlockNumber
}

// Hash returns the storage key with which a transaction commits to b.
func (b *Bundle) Hash() common.Hash { return crypto.Keccak256Hash(b.AppendPacked(nil)) }

// AppendPacked appends the bytes of which Hash is the Keccak hash.
func (b *Bundle) AppendPacked(out []byte) []byte {
	penalty, minPenalty := b.Penalty.Bytes32(), b.MinPenalty.Bytes32()
	out = append(append(append(out, b.Beneficiary[:]...), penalty[:]...), minPenalty[:]...)
	out = binary.BigEndian.AppendUint64(out, b.ExpiresAtMs)
	for i := range b.Legs {
		leg := &b.Legs[i]
		out = append(append(out, leg.Sender[:]...), leg.Digest[:]...)
		out = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(out, uint64(leg.MinBlock)), uint64(leg.MaxBlock))
	}
	return out
}
