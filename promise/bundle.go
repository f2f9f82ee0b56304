package promise

import (
	"encoding/binary"
	"fmt"
	"slices"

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

// UnpackBundle reads what AppendPacked wrote.
func UnpackBundle(packed []byte) (*Bundle, error) {
	const termsBytes, legBytes = 92, 68
	legs := (len(packed) - termsBytes) / legBytes
	if legs < 1 || legs > MaxLegs || len(packed) != termsBytes+legs*legBytes {
		return nil, fmt.Errorf("a bundle has %d bytes of terms, and %d for each of 1 to %d legs", termsBytes, legBytes, MaxLegs)
	}
	b := &Bundle{Beneficiary: common.Address(packed), ExpiresAtMs: binary.BigEndian.Uint64(packed[84:])}
	b.Penalty.SetBytes32(packed[20:])
	b.MinPenalty.SetBytes32(packed[52:])
	for leg := range slices.Chunk(packed[termsBytes:], legBytes) {
		first, last := binary.BigEndian.Uint64(leg[52:]), binary.BigEndian.Uint64(leg[60:])
		b.Legs = append(b.Legs, BundleLeg{common.Address(leg), common.Hash(leg[20:]), BlockNumber(first), BlockNumber(last)})
	}
	return b, nil
}

// HasLegOn reports whether the promise has a leg on that chain.
func (p *Promise) HasLegOn(chainID uint64) bool {
	return slices.ContainsFunc(p.Legs, func(leg Leg) bool { return leg.ChainID == chainID })
}

// LegsFollow reports whether the promise's legs on each chain have consecutive positions in one block.
func (p *Promise) LegsFollow() bool {
	lastOnChain := map[uint64]Leg{}
	for _, leg := range p.Legs {
		last, hasLast := lastOnChain[leg.ChainID]
		follows := leg.BlockNumber == last.BlockNumber && uint64(leg.Position) == uint64(last.Position)+1
		if hasLast && !follows {
			return false
		}
		lastOnChain[leg.ChainID] = leg
	}
	return true
}
