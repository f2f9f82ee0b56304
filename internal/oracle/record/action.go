package record

import (
	"crypto/ecdsa"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/promise"
)

// MaxActionBytes holds two receipts with the most legs and the longest proofs.
const MaxActionBytes = 8 << 10

// An Action is what anyone may put in the record. Exactly one field is set.
type Action struct {
	Claim      *promise.Receipt `rlp:"nil"`
	Conflict   *Conflict        `rlp:"nil"`
	OperatorTx *OperatorTx      `rlp:"nil"`
}

// A Conflict offers two receipts as proof of a lie.
type Conflict struct {
	A, B     promise.Receipt
	Reporter common.Address
}

// A OperatorTxKind is something that only the operator may do.
type OperatorTxKind uint8

// The kinds of move. The first three take an amount, and the others a signer.
const (
	DepositEscrow OperatorTxKind = iota
	DepositBond
	Withdraw
	AddSigner
	RetireSigner
)

// A OperatorTx is an order of the operator. Nonces count the moves that took effect, from 0, so none can be replayed.
type OperatorTx struct {
	Kind      OperatorTxKind
	Nonce     uint64
	Amount    uint256.Int
	Signer    common.Address
	Signature [65]byte // of Digest: r ‖ s ‖ v, with low s, and v 0 or 1
}

// Encode returns the action as a block holds it.
func (a *Action) Encode() []byte { return Encode(a) }

// DecodeAction reads what Encode wrote.
func DecodeAction(encoded []byte) (*Action, error) {
	if len(encoded) > MaxActionBytes {
		return nil, refusal.Malformed.Because("an action takes at most %d bytes", MaxActionBytes)
	}
	a := new(Action)
	if err := rlp.DecodeBytes(encoded, a); err != nil {
		return nil, refusal.Malformed.Because("not an action: %v", err)
	}
	set := 0
	for _, present := range []bool{a.Claim != nil, a.Conflict != nil, a.OperatorTx != nil} {
		if present {
			set++
		}
	}
	if set != 1 {
		return nil, refusal.Malformed.Because("an action is one claim, conflict or move")
	}
	return a, nil
}

// Digest returns what the operator signs for m on the network with that genesis hash.
func (m *OperatorTx) Digest(genesis common.Hash) common.Hash {
	return crypto.Keccak256Hash(Encode([]any{"Keelhaul move", genesis, m.Kind, m.Nonce, &m.Amount, m.Signer}))
}

// Sign sets m's signature.
func (m *OperatorTx) Sign(genesis common.Hash, key *ecdsa.PrivateKey) error {
	signature, err := crypto.Sign(m.Digest(genesis).Bytes(), key)
	copy(m.Signature[:], signature)
	return err
}

// SignedBy reports whether operator signed m.
func (m *OperatorTx) SignedBy(genesis common.Hash, operator common.Address) bool {
	sig := m.Signature[:]
	if !crypto.ValidateSignatureValues(sig[64], new(big.Int).SetBytes(sig[:32]), new(big.Int).SetBytes(sig[32:64]), true) {
		return false
	}
	key, err := crypto.SigToPub(m.Digest(genesis).Bytes(), sig)
	return err == nil && crypto.PubkeyToAddress(*key) == operator
}
