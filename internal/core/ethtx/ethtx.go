// Package ethtx reads signed Ethereum transactions in place. Each transaction is read by a gateway, by every sequencer
// and by its chain. go-ethereum's decoder allocates for every field and encodes the transaction again to hash it, which
// would cost more than all the rest of admission. The tests check this reader against that decoder.
//
// ethtx.go parses a transaction and checks the rules that need no state. recover.go computes hashes and senders in
// batches, and parallel.go spreads that work over several cores. hint.go lets later nodes do it more cheaply.
package ethtx

import (
	"bytes"
	"math/bits"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
)

// MaxBytes and MaxGas limit the size and the gas of one transaction.
const (
	MaxBytes = 128 << 10
	MaxGas   = 1 << 24
)

// A Tx is a parsed transaction. Its slices point into Raw, which must not change. Parse fills every field but Hash and
// From, and Recover fills those two.
type Tx struct {
	Raw            []byte
	Hash           common.Hash
	From           common.Address
	ChainID        uint64
	Nonce, Gas     uint64
	TipCap, FeeCap uint256.Int
	Value          uint256.Int
	To             common.Address // the zero address for a creation
	Creation       bool
	// Hint is optional. Recovery uses it unless it is zero, and leaves the true hint, or zero, in its place.
	Hint *Hint

	kind             byte // the EIP-2718 transaction type
	data, accessList []byte
	unsigned         []byte // the fields before the signature
	parity           uint64
	r, s             []byte
}

// Decode parses raw, hashes it and recovers its sender.
func Decode(raw []byte) (tx Tx, err error) {
	if err = tx.Parse(raw); err == nil {
		err = tx.Recover()
	}
	return tx, err
}

// Parse reads raw, which must be canonical, with no cryptography and no allocation.
func (tx *Tx) Parse(raw []byte) error {
	if len(raw) > MaxBytes {
		return whyUnreadable(raw)
	}
	*tx = Tx{Raw: raw}
	outer := fields{rest: raw}
	if len(raw) > 0 && (raw[0] == types.AccessListTxType || raw[0] == types.DynamicFeeTxType) {
		tx.kind, outer.rest = raw[0], raw[1:]
	}
	all := outer.list()
	f := fields{rest: all}
	if tx.kind != types.LegacyTxType {
		tx.ChainID = f.uint()
	}
	tx.Nonce = f.uint()
	f.amount(&tx.TipCap)
	tx.FeeCap = tx.TipCap
	if tx.kind == types.DynamicFeeTxType {
		f.amount(&tx.FeeCap)
	}
	tx.Gas = f.uint()
	to := f.bytes()
	tx.Creation = len(to) == 0
	copy(tx.To[:], to)
	f.amount(&tx.Value)
	tx.data = f.bytes()
	if tx.kind != types.LegacyTxType {
		tx.accessList = f.list()
	}
	tx.unsigned = all[:len(all)-len(f.rest)]
	tx.parity = f.uint()
	tx.r = f.number(32)
	tx.s = f.number(32)
	validRecipient := tx.Creation || len(to) == common.AddressLength
	if !outer.done() || !f.done() || !validRecipient {
		return whyUnreadable(raw)
	}
	if tx.kind == types.LegacyTxType {
		// EIP-155 packs the chain ID and the parity into v = 2*chainID + 35 + parity.
		const eip155Offset = 35
		v := tx.parity
		if v < eip155Offset {
			// ethers searches for the first two words.
			return refusal.UnknownChain.Because("only replay-protected (EIP-155) transactions are allowed")
		}
		tx.ChainID = (v - eip155Offset) / 2
		tx.parity = (v - eip155Offset) % 2
	}
	return nil
}

// Check applies the rules that need no state, for a simulated chain with that base fee. The rules are Ethereum's, and
// one more: a transaction may not create a contract.
func (tx *Tx) Check(baseFee uint64) error {
	addresses, storageKeys, wellFormed := tx.countAccessList()
	leastGas := MinGas(tx.data, tx.Creation, addresses, storageKeys)
	switch {
	case !wellFormed:
		return refusal.Malformed.Because("the access list is not a list of addresses with storage keys")
	case tx.Gas > MaxGas:
		return refusal.TooLarge.Because("a transaction asks for %d gas", tx.Gas)
	case tx.Creation && len(tx.data) > params.MaxInitCodeSize:
		return refusal.TooLarge.Because("the init code has %d bytes", len(tx.data))
	case tx.Gas < leastGas:
		return refusal.GasTooLow.Because("the gas limit is %d, and the transaction needs %d", tx.Gas, leastGas)
	case tx.FeeCap.LtUint64(baseFee):
		return refusal.FeeTooLow.Because("the fee cap is %s wei, and the base fee %d", tx.FeeCap.Dec(), baseFee)
	case tx.TipCap.Gt(&tx.FeeCap):
		return refusal.Malformed.Because("maxPriorityFeePerGas exceeds maxFeePerGas")
	case tx.Creation:
		return ErrCreation
	}
	return nil
}

// ErrCreation refuses a transaction that would create a contract.
var ErrCreation = refusal.Unsupported.Because("the transaction creates a contract")

// GasPrice returns min(maxFeePerGas, baseFee + maxPriorityFeePerGas).
func (tx *Tx) GasPrice(baseFee uint64) (price uint256.Int) {
	_, overflow := price.AddOverflow(&tx.TipCap, uint256.NewInt(baseFee))
	if overflow || price.Gt(&tx.FeeCap) {
		return tx.FeeCap
	}
	return price
}

// Cost returns the fee, which is for the whole gas limit, and the debit, which is the fee plus the value.
func (tx *Tx) Cost(baseFee uint64) (fee, debit uint256.Int) { return tx.costAt(tx.GasPrice(baseFee)) }

// MaxCost returns what the sender's balance must cover: the gas limit at maxFeePerGas, plus the value.
func (tx *Tx) MaxCost() uint256.Int {
	_, debit := tx.costAt(tx.FeeCap)
	return debit
}

// maxCostBits bounds the price and the value that costAt computes with. A balance has at most 128 bits, so none covers
// 2^maxCostBits. With 64 bits of gas, the costs of a whole bundle still cannot overflow 256 bits.
const maxCostBits = 160

// costAt returns the fee and the debit at a gas price. Both are 2^maxCostBits if the price or the value is too large.
func (tx *Tx) costAt(price uint256.Int) (fee, debit uint256.Int) {
	if price.BitLen() > maxCostBits || tx.Value.BitLen() > maxCostBits {
		fee.Lsh(uint256.NewInt(1), maxCostBits)
		return fee, fee
	}
	if price.IsUint64() {
		fee[1], fee[0] = bits.Mul64(price[0], tx.Gas)
	} else {
		fee.Mul(&price, uint256.NewInt(tx.Gas))
	}
	debit.Add(&fee, &tx.Value)
	return fee, debit
}

// countAccessList counts the addresses and storage keys of the access list, which Parse does not look into.
func (tx *Tx) countAccessList() (addresses, storageKeys int, wellFormed bool) {
	list := fields{rest: tx.accessList}
	for len(list.rest) > 0 {
		tuple := fields{rest: list.list()}
		address := tuple.bytes()
		keys := fields{rest: tuple.list()}
		addresses++
		for len(keys.rest) > 0 {
			if len(keys.bytes()) != common.HashLength {
				return 0, 0, false
			}
			storageKeys++
		}
		if len(address) != common.AddressLength || !tuple.done() {
			return 0, 0, false
		}
	}
	return addresses, storageKeys, list.done()
}

// MinGas returns the lowest gas limit that Ethereum accepts for a transaction whose access list has that many
// addresses and storage keys. It is the intrinsic gas (EIP-2028, EIP-2930 and EIP-3860), or the floor that EIP-7623
// sets for the data if that is more.
func MinGas(data []byte, creation bool, addresses, storageKeys int) uint64 {
	return max(gasBeforeCode(data, creation, addresses, storageKeys), floorGas(data))
}

// GasForCode returns how much of the gas limit is left for the recipient's code.
func (tx *Tx) GasForCode() uint64 {
	addresses, storageKeys, _ := tx.countAccessList()
	return tx.Gas - min(tx.Gas, gasBeforeCode(tx.data, tx.Creation, addresses, storageKeys))
}

// gasBeforeCode returns the intrinsic gas, without the floor.
func gasBeforeCode(data []byte, creation bool, addresses, storageKeys int) uint64 {
	size := uint64(len(data))
	zeros := uint64(bytes.Count(data, []byte{0}))
	intrinsic := params.TxGas
	if creation {
		intrinsic = params.TxGasContractCreation + (size+31)/32*params.InitCodeWordGas
	}
	intrinsic += zeros*params.TxDataZeroGas + (size-zeros)*params.TxDataNonZeroGasEIP2028
	intrinsic += uint64(addresses)*params.TxAccessListAddressGas + uint64(storageKeys)*params.TxAccessListStorageKeyGas
	return intrinsic
}

// IntrinsicGas is MinGas for a transaction with no access list.
func IntrinsicGas(data []byte, creation bool) uint64 { return MinGas(data, creation, 0, 0) }

// fields reads the items of an RLP list in turn, and remembers a failure.
type fields struct {
	rest []byte
	bad  bool
}

// done reports whether every item has been read without a failure.
func (f *fields) done() bool { return !f.bad && len(f.rest) == 0 }

func (f *fields) advance(rest []byte, err error) {
	f.rest = rest
	if err != nil {
		f.rest, f.bad = nil, true
	}
}

func (f *fields) list() []byte {
	content, rest, err := rlp.SplitList(f.rest)
	f.advance(rest, err)
	return content
}

func (f *fields) bytes() []byte {
	// Most fields are strings of 2 to 55 bytes, for which every encoding is canonical.
	if len(f.rest) > 0 {
		if size := int(f.rest[0]) - 0x80; size >= 2 && size <= 55 && size < len(f.rest) {
			content := f.rest[1 : 1+size]
			f.rest = f.rest[1+size:]
			return content
		}
	}
	content, rest, err := rlp.SplitString(f.rest)
	f.advance(rest, err)
	return content
}

// number returns the big-endian bytes of a number. It fails on a leading zero, or on more than maxBytes.
func (f *fields) number(maxBytes int) []byte {
	b := f.bytes()
	leadingZero := len(b) > 0 && b[0] == 0
	if len(b) > maxBytes || leadingZero {
		f.advance(nil, rlp.ErrCanonInt)
		return nil
	}
	return b
}

func (f *fields) uint() (n uint64) {
	for _, b := range f.number(8) {
		n = n<<8 | uint64(b)
	}
	return n
}

func (f *fields) amount(n *uint256.Int) { n.SetBytes(f.number(32)) }
