package evm

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/wire"
)

// Credits is all that a table of accounts must learn of a block's execution.
//
// An account without code loses ether only through its own transactions. So a table first takes from each sender the
// most that its leg can cost, which is the value and the whole gas limit, and pays nobody. A credit is what an address
// has beyond that once the block has run: unused gas, the value of a call that reverted, and whatever it was paid.
// Credits only add, so a table that gets them late is too low meanwhile, and never too high.
//
// Each credit is encoded as an address and the two low words of the amount.
type Credits []byte

// A credit takes at most MaxCreditBytes, and a contract needs over 5,000 gas to cause one.
const (
	MaxCreditBytes      = 40
	MinGasPerCreditByte = 5000 / MaxCreditBytes
)

// Append adds a credit. No chain has 2^128 wei.
func (c Credits) Append(address common.Address, amount *uint256.Int) Credits {
	return wire.AppendUint(wire.AppendUint(append(c, address[:]...), amount[0]), amount[1])
}

// All yields the credits, up to the first that is malformed or pays the filler.
func (c Credits) All(yield func(common.Address, uint256.Int) bool) {
	for in := (wire.Reader{Rest: c}); in.More(); {
		address, amount := in.Address(), uint256.Int{in.Uint(), in.Uint()}
		if in.Err != nil || address == genesis.Filler || !yield(address, amount) {
			return
		}
	}
}

// A Body is what the record holds of a block, beside its header and its hashes.
type Body struct {
	// Txs has the signed transaction of each position, fillers included.
	Txs     [][]byte
	Credits Credits
}

// Encode returns the body's RLP.
func (b *Body) Encode() []byte { return encode(b) }
