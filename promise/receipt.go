package promise

import (
	"crypto/ecdsa"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
)

// ErrInvalidReceipt is wrapped by every error that says a receipt does not bind the operator.
var ErrInvalidReceipt = errors.New("invalid receipt")

// MaxProofLength is the most hashes that a verifier accepts in a proof, and is enough for the largest batch that
// Batch.Count can describe. The sequencers sign smaller batches, whose proofs have at most 8 hashes.
const MaxProofLength = 32

// A Signature is a secp256k1 signature in the form r, s, v. The value s must be in the lower half of the curve's order,
// and v must be 27 or 28.
type Signature [65]byte

// recoveryIDOffset is what Ethereum adds to a recovery ID of 0 or 1 to get a signature's v.
const recoveryIDOffset = 27

// A Receipt proves, without any other data, that a signer made a promise. Proof is the Merkle path from the promise's
// hash to Batch.Root, and Signature is over the digest of Batch.
type Receipt struct {
	Promise   Promise
	Batch     Batch
	Proof     []common.Hash
	Signature Signature
}

// Verify checks that one of signers made the promise on the network d.
func (r *Receipt) Verify(d Domain, signers []common.Address) error {
	if err := r.VerifyProof(); err != nil {
		return err
	}
	signer, err := d.Signer(r.Batch, r.Signature)
	if err != nil {
		return err
	}
	if !slices.Contains(signers, signer) {
		return fmt.Errorf("%w: not signed by a signer of this network", ErrInvalidReceipt)
	}
	return nil
}

// VerifyProof checks that the promise belongs to the batch. It is Verify without the check of the signature, for
// callers who have already checked the batch's signature for another receipt.
func (r *Receipt) VerifyProof() error {
	return r.verifyProof(func() common.Hash { return ProcessProof(r.Promise.Hash(), r.Proof) })
}

// VerifyProofs returns the result of VerifyProof for each receipt. On a processor with AVX2 or AVX-512 it computes
// several hashes at once, which is several times faster. The proofs of one batch share most of their hashes.
func VerifyProofs(receipts []Receipt) []error {
	promises, climbing := make([]Promise, len(receipts)), make([]int, len(receipts))
	for i := range receipts {
		promises[i], climbing[i] = receipts[i].Promise, i
	}
	nodes := HashAll(promises)
	var pairs pairSet
	for level := 0; level < MaxProofLength && len(climbing) > 0; level++ {
		climbing = slices.DeleteFunc(climbing, func(i int) bool { return len(receipts[i].Proof) == level })
		pairs.reset(len(climbing))
		for _, i := range climbing {
			pairs.add(&nodes[i], &receipts[i].Proof[level])
		}
		pairs.hash(func(j int, parent *common.Hash) { nodes[climbing[j]] = *parent })
	}
	errs := make([]error, len(receipts))
	for i := range receipts {
		errs[i] = receipts[i].verifyProof(func() common.Hash { return nodes[i] })
	}
	return errs
}

// verifyProof is VerifyProof, given a function for the root that the proof leads to.
func (r *Receipt) verifyProof(root func() common.Hash) error {
	p := &r.Promise
	b := r.Batch
	switch {
	case len(p.Legs) == 0 || len(p.Legs) > MaxLegs:
		return fmt.Errorf("%w: a promise has 1 to %d legs, not %d", ErrInvalidReceipt, MaxLegs, len(p.Legs))
	case p.Sequence < b.FirstSequence || uint64(p.Sequence-b.FirstSequence) >= uint64(b.Count):
		return fmt.Errorf("%w: sequence %d lies outside its batch", ErrInvalidReceipt, p.Sequence)
	case len(r.Proof) > MaxProofLength || root() != b.Root:
		return fmt.Errorf("%w: the proof does not lead from the promise to the batch's root", ErrInvalidReceipt)
	}
	return nil
}

// Sign signs b for the network d.
func (d Domain) Sign(b Batch, key *ecdsa.PrivateKey) (Signature, error) {
	return sign(d.Digest(b), key)
}

func sign(digest common.Hash, key *ecdsa.PrivateKey) (Signature, error) {
	sig, err := crypto.Sign(digest[:], key)
	if err != nil {
		return Signature{}, err
	}
	sig[64] += recoveryIDOffset
	return Signature(sig), nil
}

// Signer returns the address that signed b. Every well-formed signature yields some address, so the caller must check
// that the address is one of the network's signers.
func (d Domain) Signer(b Batch, sig Signature) (common.Address, error) {
	return recoverSigner(d.Digest(b), sig)
}

func recoverSigner(digest common.Hash, sig Signature) (common.Address, error) {
	sig[64] -= recoveryIDOffset
	r := new(big.Int).SetBytes(sig[:32])
	s := new(big.Int).SetBytes(sig[32:64])
	const requireLowS = true
	if !crypto.ValidateSignatureValues(sig[64], r, s, requireLowS) {
		return common.Address{}, fmt.Errorf("%w: a signature needs a low s, and v 27 or 28", ErrInvalidReceipt)
	}
	key, err := crypto.Ecrecover(digest[:], sig[:])
	if err != nil {
		return common.Address{}, fmt.Errorf("%w: %w", ErrInvalidReceipt, err)
	}
	return common.BytesToAddress(crypto.Keccak256(key[1:])), nil
}
