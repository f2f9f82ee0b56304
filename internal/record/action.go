package record

import (
	"bytes"
	"crypto/ecdsa"
	"errors"
	"math/big"
	"math/rand/v2"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/record/transit"
	"github.com/keelhaul/keelhaul/promise"
)

// MaxActionBytes limits an encoded action. It is enough for two receipts with the most legs and the longest proofs.
const MaxActionBytes = 8 << 10

// Hold is an action that only settlement itself puts in a block, which then carries out no withdrawal. It says that the
// record may lack promises that count on the escrow. No client can send it, because it does not decode as an Action.
const Hold = "hold"

// HoldsWithdrawals reports whether a block has a Hold.
func (b *Body) HoldsWithdrawals() bool {
	return slices.ContainsFunc(b.Actions, func(action []byte) bool { return string(action) == Hold })
}

// An Action is what anyone may put in the record. Exactly one pointer is set.
type Action struct {
	Claim      *promise.Receipt `rlp:"nil"`
	Conflict   *Conflict        `rlp:"nil"`
	OperatorTx *OperatorTx      `rlp:"nil"`
	Payout     *promise.Payout  `rlp:"optional,nil"`
	Split      *Split           `rlp:"optional,nil"`
	// Tag tells apart two callers that have signed equal payouts, of which only one takes effect. Only a payout has one,
	// from release 5 on. A payout without a tag counts as done if an equal one is, whatever its tag.
	Tag uint64 `rlp:"optional"`
	// Excerpts show the old blocks on which a late claim or split rests, from release 6 on.
	Excerpts []Excerpt `rlp:"optional"`
}

// NeedsRelease6 reports whether the action has a part that earlier releases cannot decode, and so skip.
func (a *Action) NeedsRelease6() bool {
	if tx := a.OperatorTx; tx != nil {
		return tx.IsOrder() || tx.KeyChange != 0 || len(tx.Accepted) > 0 || tx.Kind == SetOperator || tx.Kind == AllowWithdrawals
	}
	return a.Excerpts != nil || (a.Split != nil && a.Split.Replacement != nil)
}

// maxBytes limits the action's encoding.
func (a *Action) maxBytes() int {
	switch {
	case a.Split != nil && a.NeedsRelease6():
		return MaxLongActionBytes
	case a.Split != nil || (a.OperatorTx != nil && a.OperatorTx.Kind == ReturnBalances):
		return MaxSplitBytes
	case a.Excerpts != nil:
		return MaxActionBytes + MaxExcerptBytes
	}
	return MaxActionBytes
}

// CheckSize returns a refusal if the action is too long for a block.
func (a *Action) CheckSize() error {
	if len(a.Encode()) > a.maxBytes() {
		return errLongAction
	}
	return nil
}

// RulesOutOperatorTx is refusal.RulesOutAction for an operator transaction, which is malformed also for causes that pass.
func RulesOutOperatorTx(err error) bool {
	return errors.Is(err, refusal.NonceTooLow) || errors.Is(err, refusal.BadSignature)
}

// IsRuledOutBy calls whichever of those two applies.
func (a *Action) IsRuledOutBy(err error) bool {
	if a.OperatorTx != nil {
		return RulesOutOperatorTx(err)
	}
	return refusal.RulesOutAction(err)
}

// A Conflict offers two receipts as proof that one position or sequence number was promised twice.
type Conflict struct {
	A, B     promise.Receipt
	Reporter common.Address
}

// An OperatorTxKind says what an operator transaction does. The numbers are part of the record's format.
type OperatorTxKind uint8

// The first three kinds of operator transaction take an amount, and the next two a signer.
const (
	DepositEscrow OperatorTxKind = iota
	DepositBond
	Withdraw
	AddSigner
	RetireSigner
	// StartRelease puts the genesis.Release in force whose number is the amount.
	StartRelease
	// AddChain, SetChain and RemoveChain take ChainTerms.
	AddChain
	SetChain
	RemoveChain
	// DepositSurety takes an amount, and ChainTerms with only a name.
	DepositSurety
	// ReturnBalances takes Balances, and ChainTerms with only a name. An Amount is the highest supply for which it holds.
	ReturnBalances
	// Refund takes an amount, its owner as the Signer, and ChainTerms with only a name. See transit.Chain.Stray.
	Refund
	// SetOperator takes the new operator as the Signer, and Accepted.
	SetOperator
	// AllowWithdrawals takes an amount, which may be zero, and ChainTerms with only a name. See transit.Chain.Allow.
	AllowWithdrawals
)

// IsDeposit reports whether operator transactions of a kind bring ether into the ledger.
func (k OperatorTxKind) IsDeposit() bool { return k <= DepositBond || k == DepositSurety }

// ConcernsChain reports whether operator transactions of a kind take ChainTerms.
func (k OperatorTxKind) ConcernsChain() bool { return k >= AddChain && k <= RemoveChain }

// An OperatorTx is an operator transaction: a signed deposit, withdrawal, or change of signers or chains. Nonces count
// the operator transactions that took effect, from 0, so none can be replayed.
type OperatorTx struct {
	Kind      OperatorTxKind
	Nonce     uint64
	Amount    uint256.Int
	Signer    common.Address
	Signature [65]byte // of Digest: r ‖ s ‖ v, with low s, and v 0 or 1; or of Order
	// Tag tells apart two commands that chose the same nonce for equal transactions, of which only one takes effect.
	// Each command draws its own. A transaction without a tag counts as done if an equal one is, whatever its tag.
	Tag   uint64      `rlp:"optional"`
	Chain *ChainTerms `rlp:"optional,nil"`
	// Funding is the signed transaction that pays a deposit's amount to payments.DepositVault on some chain.
	Funding []byte `rlp:"optional"`
	// Balances has the next balances of a closed chain, as evm.Credits. See transit.Exit.
	Balances string `rlp:"optional"`
	// KeyChange is that of Order, and Accepted the new operator's signature of Acceptance.
	KeyChange uint64 `rlp:"optional"`
	Accepted  []byte `rlp:"optional"`
}

// Purpose returns what a deposit is for.
func (tx *OperatorTx) Purpose() transit.Purpose {
	switch tx.Kind {
	case DepositSurety:
		return transit.ForSurety(tx.Chain.Name)
	case DepositBond:
		return transit.ForBond
	}
	return transit.ForEscrow
}

// NewTag draws the tag of a command or a call. It is never 0.
func NewTag() uint64 { return rand.Uint64() | 1 }

// Encode returns the action as a block holds it.
func (a *Action) Encode() []byte { return Encode(a) }

var errLongAction = refusal.Malformed.Because("an action takes at most %d bytes, a split %d, and excerpts %d more",
	MaxActionBytes, MaxSplitBytes, MaxExcerptBytes)

// DecodeAction reads what Encode wrote.
func DecodeAction(encoded []byte) (*Action, error) {
	if len(encoded) > MaxLongActionBytes {
		return nil, errLongAction
	}
	a := new(Action)
	if err := rlp.DecodeBytes(encoded, a); err != nil {
		return nil, refusal.Malformed.Because("not an action: %v", err)
	}
	if len(encoded) > a.maxBytes() {
		return nil, errLongAction
	}
	set := 0
	for _, present := range []bool{a.Claim != nil, a.Conflict != nil, a.OperatorTx != nil, a.Payout != nil, a.Split != nil} {
		if present {
			set++
		}
	}
	if set != 1 || (a.Tag != 0 && a.Payout == nil) || (a.Excerpts != nil && a.Claim == nil && a.Split == nil) {
		return nil, refusal.Malformed.Because("an action is one claim, conflict, payout, split or operator transaction")
	}
	return a, nil
}

// Digest returns what the operator signs for tx on the network with that genesis hash.
func (tx *OperatorTx) Digest(genesis common.Hash) common.Hash {
	fields := []any{"Keelhaul move", genesis, tx.Kind, tx.Nonce, &tx.Amount, tx.Signer}
	if tx.Tag != 0 {
		fields = append(fields, tx.Tag)
	}
	if tx.Chain != nil {
		fields = append(fields, tx.Chain)
	}
	if len(tx.Funding) > 0 {
		fields = append(fields, tx.Funding)
	}
	if tx.Balances != "" {
		fields = append(fields, []string{tx.Balances}) // As a list, it cannot pass for Funding.
	}
	return crypto.Keccak256Hash(Encode(fields))
}

// Repeats reports whether tx asks for the earlier transaction again.
func (tx *OperatorTx) Repeats(earlier *OperatorTx) bool {
	sameEffect := tx.Kind == earlier.Kind && tx.Amount == earlier.Amount && tx.Signer == earlier.Signer
	sameCommand := tx.Tag == earlier.Tag || tx.Tag == 0
	sameChain := bytes.Equal(Encode(tx.Chain), Encode(earlier.Chain))
	return tx.Nonce == earlier.Nonce && sameEffect && sameChain && sameCommand
}

// Sign sets tx's signature.
func (tx *OperatorTx) Sign(genesis common.Hash, key *ecdsa.PrivateKey) error {
	signature, err := crypto.Sign(tx.Digest(genesis).Bytes(), key)
	copy(tx.Signature[:], signature)
	return err
}

// SignedBy reports whether operator signed tx.
func (tx *OperatorTx) SignedBy(genesis common.Hash, operator common.Address) bool {
	sig := tx.Signature[:]
	r, s, v := new(big.Int).SetBytes(sig[:32]), new(big.Int).SetBytes(sig[32:64]), sig[64]
	const requireLowS = true
	if !crypto.ValidateSignatureValues(v, r, s, requireLowS) {
		return false
	}
	key, err := crypto.SigToPub(tx.Digest(genesis).Bytes(), sig)
	return err == nil && crypto.PubkeyToAddress(*key) == operator
}

// Snapshot is an action that, like Hold, only settlement itself puts in a block. From release 6 on, that block yields a page with
// every row of the cashbook.
const Snapshot = "snapshot"

// AsksForSnapshot reports whether a block has a Snapshot.
func (b *Body) AsksForSnapshot() bool {
	return slices.ContainsFunc(b.Actions, func(action []byte) bool { return string(action) == Snapshot })
}
