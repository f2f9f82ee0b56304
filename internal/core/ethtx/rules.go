package ethtx

import (
	"bytes"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/penalty"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
)

// CheckFor applies the rules of a chain that need no state. They are those of Check, but an EVM chain allows creations,
// and needs its lowest price as a tip.
func (tx *Tx) CheckFor(c *genesis.Chain) error {
	err := tx.Check(c.BaseFee)
	if !c.IsEVM() || (err != nil && err != ErrCreation) {
		return err
	}
	if price := tx.GasPrice(genesis.EVMBaseFee); price.LtUint64(c.BaseFee) {
		return refusal.FeeTooLow.Because("maxPriorityFeePerGas is %s wei, and %s needs %d",
			tx.TipCap.Dec(), c.Name, c.BaseFee-genesis.EVMBaseFee)
	}
	return nil
}

// PaidGas returns the gas for which the transaction surely pays on a chain. The EVM refunds what a transaction does not
// use, down to the floor of EIP-7623.
func (tx *Tx) PaidGas(c *genesis.Chain) uint64 {
	if c.IsEVM() {
		return floorGas(tx.data)
	}
	return tx.Gas
}

// Fee returns the fee that the transaction surely pays on a chain, which buys its penalty.
func (tx *Tx) Fee(c *genesis.Chain) uint256.Int {
	return penalty.Fee(tx.PaidGas(c), tx.GasPrice(c.HeaderBaseFee()))
}

// BaseFee is Fee at the chain's base fee.
func (tx *Tx) BaseFee(c *genesis.Chain) uint256.Int {
	return penalty.Fee(tx.PaidGas(c), uint256.Int{c.BaseFee})
}

// floorGas returns the floor that EIP-7623 sets for a transaction with that data.
func floorGas(data []byte) uint64 {
	zeros := uint64(bytes.Count(data, []byte{0}))
	tokens := zeros + (uint64(len(data))-zeros)*params.TxTokenPerNonZeroByte
	return params.TxGas + tokens*params.TxCostFloorPerToken
}

// whyUnreadable returns the refusal for bytes that Parse cannot read.
func whyUnreadable(raw []byte) error {
	const kinds = "signed EIP-1559, EIP-2930 or legacy transaction"
	switch {
	case bytes.HasPrefix(raw, []byte{types.BlobTxType}):
		return refusal.Malformed.Because("no chain takes blob transactions (EIP-4844); send a " + kinds)
	case bytes.HasPrefix(raw, []byte{types.SetCodeTxType}):
		// Delegated code could spend an account's ether or nonces, and so break the promises of its own legs.
		return refusal.Malformed.Because("no chain takes set-code transactions (EIP-7702); send a " + kinds)
	case len(raw) > MaxBytes:
		return refusal.TooLarge.Because("a transaction has %d bytes", len(raw))
	}
	return refusal.Malformed.Because("not a " + kinds)
}

// Data returns the call data.
func (tx *Tx) Data() []byte { return tx.data }
