package admission

import (
	"math"

	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
)

// The book executes no contract. On an EVM chain it charges each included leg the most that it can cost, and pays nobody
// but by the credits of a final block. evm.Credits explains why no balance in the book is then above the true one.

const (
	// slowestGasPerSecond is how fast the slowest contracts run; see journal/evm.md.
	slowestGasPerSecond = 17_000_000
	// fairGasMultiple is how many times its surely paid gas a leg may reserve without further ado. A token's transfer
	// asks for 2.4 times. The gas beyond that is unpaid.
	fairGasMultiple = 4
	// unpaidShareDivisor gives the part of a block that is sold as unpaid gas at the usual price.
	unpaidShareDivisor = 4
)

// mayPayStrangers reports whether a transaction has the gas to run a contract, which could pay any address.
func (c *chain) mayPayStrangers(tx *ethtx.Tx) bool { return c.IsEVM() && tx.Gas > params.TxGas }

// cost returns the fee that a leg surely pays, and the most that the leg can cost.
func (c *chain) cost(tx *ethtx.Tx) (fee, debit uint256.Int) {
	fee, debit = tx.Cost(c.HeaderBaseFee())
	if c.IsEVM() {
		fee.MulDivOverflow(&fee, uint256.NewInt(tx.PaidGas(c.Chain)), uint256.NewInt(tx.Gas))
	}
	return fee, debit
}

// unpaidGas returns how much gas a leg reserves beyond fairGasMultiple.
func (c *chain) unpaidGas(tx *ethtx.Tx) uint64 {
	if !c.IsEVM() {
		return 0
	}
	return tx.Gas - min(tx.Gas, fairGasMultiple*tx.PaidGas(c.Chain))
}

// priceOfUnpaidGas returns the minimum gas price of a leg, in a block whose legs then have that much unpaid gas. Once
// the block's share of such gas is gone, the price rises so that a leg surely pays for 1/fairGasMultiple of its limit.
func (c *chain) priceOfUnpaidGas(tx *ethtx.Tx, unpaidInBlock, usualPrice uint64) uint64 {
	if c.unpaidGas(tx) == 0 || unpaidInBlock <= c.GasLimit/unpaidShareDivisor {
		return usualPrice
	}
	price := uint256.NewInt(usualPrice)
	price.MulDivOverflow(price, uint256.NewInt(tx.Gas), uint256.NewInt(fairGasMultiple*tx.PaidGas(c.Chain)))
	if !price.IsUint64() {
		return math.MaxUint64
	}
	return price.Uint64()
}

// executesInTime reports whether the slowest contracts would get through the promised gas, and that much more, in two
// thirds of the grace period. If not, a user could make the chain miss its deadlines, and collect the penalties.
func (c *chain) executesInTime(g *genesis.Genesis, space usage) bool {
	gas := space.gas
	for _, b := range c.blocks {
		if b.Number > c.Final {
			gas += b.used.gas
		}
	}
	graceMs := g.GraceBlocks * uint64(g.SettlementBlockMs)
	return gas/(slowestGasPerSecond/1000) <= graceMs*2/3
}
