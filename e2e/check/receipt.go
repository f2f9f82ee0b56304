package main

import (
	"bytes"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/signer/core/apitypes"
)

// fields builds the members of an EIP-712 type from alternating names and types.
func fields(namesAndTypes ...string) (list []apitypes.Type) {
	for pair := range slices.Chunk(namesAndTypes, 2) {
		list = append(list, apitypes.Type{Name: pair[0], Type: pair[1]})
	}
	return list
}

// eip712 holds the EIP-712 types of a receipt and of a payout, as docs/api.md and docs/money.md define them.
var eip712 = apitypes.Types{
	"EIP712Domain": fields("name", "string", "version", "string", "chainId", "uint256", "salt", "bytes32"),
	"Leg":          fields("chainId", "uint64", "blockNumber", "uint64", "position", "uint32", "txHash", "bytes32"),
	"Promise": fields("sequence", "uint64", "requestId", "bytes32", "beneficiary", "address",
		"penalty", "uint256", "deadline", "uint64", "legs", "Leg[]"),
	"Batch":  fields("epoch", "uint64", "firstSequence", "uint64", "count", "uint32", "root", "bytes32"),
	"Payout": fields("account", "address", "nonce", "uint64", "chainId", "uint64", "to", "address", "amount", "uint256"),
}

type message = apitypes.TypedDataMessage

// requestID returns the Keccak hash of the request's transaction hashes and its salt.
func requestID(r Request) common.Hash {
	var hashes []byte
	for _, raw := range r.Txs {
		hashes = append(hashes, crypto.Keccak256(raw)...)
	}
	return crypto.Keccak256Hash(hashes, r.Salt[:])
}

// promiseHash returns the EIP-712 struct hash of a receipt's promise, which is a leaf of the batch's Merkle tree.
func promiseHash(r *Receipt) (common.Hash, error) {
	p := &r.Promise
	if p.Penalty == nil {
		return common.Hash{}, errors.New("the promise has no penalty")
	}
	var legs []any
	for _, l := range p.Legs {
		legs = append(legs, message{
			"chainId": l.ChainID.String(), "blockNumber": l.BlockNumber.String(),
			"position": l.Position.String(), "txHash": l.TxHash.Hex(),
		})
	}
	// The library requires a domain, although a struct hash does not depend on one.
	typed := apitypes.TypedData{Types: eip712, Domain: apitypes.TypedDataDomain{Name: "any"}}
	hash, err := typed.HashStruct("Promise", message{
		"sequence": p.Sequence.String(), "requestId": p.RequestID.Hex(), "beneficiary": p.Beneficiary.Hex(),
		"penalty": p.Penalty.String(), "deadline": p.Deadline.String(), "legs": legs,
	})
	return common.BytesToHash(hash), err
}

// batchDigest returns the EIP-712 digest that a receipt's signature signs.
func (n *Network) batchDigest(r *Receipt) ([]byte, error) {
	b := &r.Batch
	typed := apitypes.TypedData{Types: eip712, PrimaryType: "Batch", Domain: n.Domain, Message: message{
		"epoch": b.Epoch.String(), "firstSequence": b.FirstSequence.String(),
		"count": b.Count.String(), "root": b.Root.Hex(),
	}}
	digest, _, err := apitypes.TypedDataAndHash(typed)
	return digest, err
}

// signatureVBase is what Ethereum adds to the recovery ID in the last byte of a signature.
const signatureVBase = 27

// verify returns the hash of a receipt's promise. It returns an error unless the promise is in its batch, and one of
// the network's signers has signed that batch.
func (n *Network) verify(r *Receipt) (common.Hash, error) {
	hash, err := promiseHash(r)
	if err != nil {
		return hash, err
	}
	root := hash
	for _, sibling := range r.Proof {
		if bytes.Compare(root[:], sibling[:]) > 0 {
			root, sibling = sibling, root
		}
		root = crypto.Keccak256Hash(root[:], sibling[:])
	}
	// The subtraction wraps around for a sequence number below the batch's first, so one comparison covers both ends.
	if root != r.Batch.Root || r.Promise.Sequence-r.Batch.FirstSequence >= r.Batch.Count {
		return hash, errors.New("the promise is not in its batch")
	}
	digest, err := n.batchDigest(r)
	if err != nil {
		return hash, err
	}
	signer, err := recoverSigner(digest, r.Signature)
	if err == nil && !n.maySign(signer, r.Promise.Deadline) {
		err = fmt.Errorf("the batch is signed by %s, which is not a signer for its deadline", signer)
	}
	return hash, err
}

// recoverSigner returns the address that has signed a digest.
func recoverSigner(digest, signature []byte) (signer common.Address, err error) {
	if len(signature) != crypto.SignatureLength {
		return signer, errors.New("the signature has the wrong length")
	}
	signature = slices.Clone(signature)
	signature[crypto.RecoveryIDOffset] -= signatureVBase
	sigR := new(big.Int).SetBytes(signature[:32])
	sigS := new(big.Int).SetBytes(signature[32:64])
	const requireLowS = true
	if !crypto.ValidateSignatureValues(signature[crypto.RecoveryIDOffset], sigR, sigS, requireLowS) {
		return signer, errors.New("the signature is malformed")
	}
	key, err := crypto.SigToPub(digest, signature)
	if err != nil {
		return signer, err
	}
	return crypto.PubkeyToAddress(*key), nil
}
