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
	// fairGasMultiple is how many times its surely paid gas a leg may reserve without further ado. A token's transfer
	// asks for 2.4 times. The gas beyond that is unpaid.
	fairGasMultiple = 4
	// unpaidShareDivisor gives the part of a block that is sold as unpaid gas at the usual price.
	unpaidShareDivisor = 4
	// suggestedCallGas is the largest gas limit whose unpaid gas the suggested price always buys. All wallets pay that
	// price, so a wallet's larger call waits for the next block's share instead.
	suggestedCallGas = 1_000_000

	// Gas that has yet to be executed has a bound, which anyone can reach with limits that cost little. Beyond it lies a reserve of
	// 1/reserveDivisor of that, for legs with at most maxTransferGas, which can run next to no code. Its price rises as that
	// of a backlog does, and all of it costs 21 ether at the default base fee.
	reserveDivisor   = 16
	maxTransferGas   = params.TxGas * 3 / 2 // Some wallets add half to an estimate.
	reserveSurcharge = 40_000
	reserveHeadroom  = fullLoad / 16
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
	if c.unpaidGas(tx) == 0 || unpaidInBlock <= c.unpaidShare() {
		return usualPrice
	}
	return priceOfLimit(usualPrice, tx.Gas, tx.PaidGas(c.Chain))
}

// mayExceedShare reports whether a leg, as part of legs that take that space, may exceed the share of unpaid gas. It may if no
// block's share could hold it, and little other unpaid gas is open. Small blocks would otherwise never take a large call at
// the suggested price.
func (c *chain) mayExceedShare(tx *ethtx.Tx, space usage) bool {
	if space.unpaidGas != c.unpaidGas(tx) || space.unpaidGas <= c.unpaidShare() {
		return false
	}
	var others uint64
	for _, b := range c.blocks {
		if b.Number > c.Final {
			others += b.used.unpaidGas
		}
	}
	return others <= c.unpaidShare()/2
}

// priceOfLimit returns the price at which paidGas costs as much as 1/fairGasMultiple of a gas limit usually does.
func priceOfLimit(usualPrice, gas, paidGas uint64) uint64 {
	price := uint256.NewInt(usualPrice)
	price.MulDivOverflow(price, uint256.NewInt(gas), uint256.NewInt(fairGasMultiple*paidGas))
	if !price.IsUint64() {
		return math.MaxUint64
	}
	return price.Uint64()
}

// hasShareInNextBlock reports whether the price of a request's legs on this chain is too low only for their unpaid gas in
// the planned block.
func (c *chain) hasShareInNextBlock(txs []ethtx.Tx) bool {
	var space usage
	for i := range txs {
		if txs[i].ChainID == c.ChainID {
			space = space.plus(c.usageOf(&txs[i]))
		}
	}
	_, used := c.blockFor(space)
	return space.unpaidGas > 0 && space.unpaidGas <= c.unpaidShare() && used.unpaidGas+space.unpaidGas > c.unpaidShare()
}

func (c *chain) unpaidShare() uint64 { return c.GasLimit / unpaidShareDivisor }

// maxOpenGas returns the gas that the slowest contracts get through in two thirds of the grace period, to the millisecond.
// With more, a user could make the chain miss its deadlines, and collect the penalties.
func maxOpenGas(g *genesis.Genesis) uint64 {
	graceMs := g.GraceBlocks * uint64(g.SettlementBlockMs)
	return (graceMs*2/3+1)*(genesis.SlowestGasPerSecond/1000) - 1
}

// reserveLoad returns the load of that much open gas, which is 1 where the reserve begins, and 2 where it ends.
func reserveLoad(g *genesis.Genesis, gas uint64) load {
	limit := maxOpenGas(g)
	return fullLoad + load(gas-min(gas, limit))*reserveDivisor*fullLoad/load(limit)
}

// priceOfExecution returns the minimum gas price at which a leg gets geth's time, as part of legs that take that space.
// isForSale is false if they might not be executed in time.
func (b *Book) priceOfExecution(c *chain, tx *ethtx.Tx, space usage) (price uint64, isForSale bool) {
	gas := c.gasToExecute() + space.gas
	if gas <= maxOpenGas(b.genesis) {
		return c.BaseFee, true
	}
	at := reserveLoad(b.genesis, gas)
	if b.Rules < Rules10 || at > 2*fullLoad || space.gas > space.positions*maxTransferGas {
		return 0, false
	}
	return c.reservePrice(at, tx.Gas), true
}

// reservePrice returns the minimum gas price in the reserve, at which a leg surely pays the surcharge on all its gas limit.
func (c *chain) reservePrice(at load, gas uint64) uint64 {
	return c.price(reserveSurcharge*gas/params.TxGas, at, plainTransfer)
}

// suggestedOnEVM raises a suggested price once the unpaid gas of a block, or the gas that may be open, is nearly gone.
func (c *chain) suggestedOnEVM(g *genesis.Genesis, used usage, usual uint64) uint64 {
	if used.unpaidGas >= c.unpaidShare()*3/4 {
		usual = priceOfLimit(usual, suggestedCallGas, params.TxGas)
	}
	if gas := c.gasToExecute(); gas >= maxOpenGas(g)/20*19 {
		return max(usual, c.reservePrice(reserveLoad(g, gas)+reserveHeadroom, maxTransferGas))
	}
	return usual
}
