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

func fields(namesAndTypes ...string) (list []apitypes.Type) {
	for pair := range slices.Chunk(namesAndTypes, 2) {
		list = append(list, apitypes.Type{Name: pair[0], Type: pair[1]})
	}
	return list
}

var eip712 = apitypes.Types{
	"EIP712Domain": fields("name", "string", "version", "string", "chainId", "uint256", "salt", "bytes32"),
	"Leg":          fields("chainId", "uint64", "blockNumber", "uint64", "position", "uint32", "txHash", "bytes32"),
	"Promise":      fields("sequence", "uint64", "requestId", "bytes32", "beneficiary", "address", "penalty", "uint256", "deadline", "uint64", "legs", "Leg[]"),
	"Batch":        fields("epoch", "uint64", "firstSequence", "uint64", "count", "uint32", "root", "bytes32"),
}

type message = apitypes.TypedDataMessage

func requestID(r Request) common.Hash {
	var hashes []byte
	for _, raw := range r.Txs {
		hashes = append(hashes, crypto.Keccak256(raw)...)
	}
	return crypto.Keccak256Hash(hashes, r.Salt[:])
}

func promiseHash(r *Receipt) (common.Hash, error) {
	p := &r.Promise
	if p.Penalty == nil {
		return common.Hash{}, errors.New("it has no penalty")
	}
	var legs []any
	for _, l := range p.Legs {
		legs = append(legs, message{"chainId": l.ChainID.String(), "blockNumber": l.BlockNumber.String(), "position": l.Position.String(), "txHash": l.TxHash.Hex()})
	}
	// The library wants some domain, though a struct's hash has none.
	typed := apitypes.TypedData{Types: eip712, Domain: apitypes.TypedDataDomain{Name: "any"}}
	hash, err := typed.HashStruct("Promise", message{
		"sequence": p.Sequence.String(), "requestId": p.RequestID.Hex(), "beneficiary": p.Beneficiary.Hex(),
		"penalty": p.Penalty.String(), "deadline": p.Deadline.String(), "legs": legs,
	})
	return common.BytesToHash(hash), err
}

func (n *Network) batchDigest(r *Receipt) ([]byte, error) {
	b := &r.Batch
	digest, _, err := apitypes.TypedDataAndHash(apitypes.TypedData{Types: eip712, PrimaryType: "Batch", Domain: n.Domain, Message: message{
		"epoch": b.Epoch.String(), "firstSequence": b.FirstSequence.String(), "count": b.Count.String(), "root": b.Root.Hex(),
	}})
	return digest, err
}

// verify returns the hash of the promise, and an error unless one of the network's signers has signed it.
func (n *Network) verify(r *Receipt) (common.Hash, error) {
	hash, err := promiseHash(r)
	if err != nil {
		return hash, err
	}
	root, b := hash, &r.Batch
	for _, sibling := range r.Proof {
		if bytes.Compare(root[:], sibling[:]) > 0 {
			root, sibling = sibling, root
		}
		root = crypto.Keccak256Hash(root[:], sibling[:])
	}
	if root != b.Root || r.Promise.Sequence-b.FirstSequence >= b.Count {
		return hash, errors.New("it is not in its batch")
	}
	digest, err := n.batchDigest(r)
	if err != nil {
		return hash, err
	}
	s := r.Signature
	if len(s) != 65 || !crypto.ValidateSignatureValues(s[64]-27, new(big.Int).SetBytes(s[:32]), new(big.Int).SetBytes(s[32:64]), true) {
		return hash, errors.New("its signature is malformed")
	}
	key, err := crypto.SigToPub(digest, append(slices.Clone(s[:64]), s[64]-27))
	if err == nil && !slices.Contains(n.Signers, crypto.PubkeyToAddress(*key)) {
		err = fmt.Errorf("%s has signed it", crypto.PubkeyToAddress(*key))
	}
	return hash, err
}
