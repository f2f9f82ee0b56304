package admission

import (
	"math"
	"math/bits"

	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/promise"
)

// Block space costs the base fee until it is in demand. Demand is measured as a load, where 1 is all that the base
// fee buys. Beyond that,
//
//	minimum price = baseFee * (1 + surcharge * (load - 1)^3)
//
// A chain's load is 1 at the end of its first open block, 2 at the end of the next, and so on. A recipient's load is 1
// at half its share of a block, and 2 at 70% of that share or more.
//
// The cube keeps a small excess nearly free, and makes whoever fills the space pay for it. A recipient's price stops
// rising because all wallets are told to pay it. journal/prices.md has the arithmetic behind the default surcharges.

// A load is counted in ten-thousandths.
type load uint64

const (
	fullLoad load = 10_000
	// headroom is the load that is added when a price is suggested.
	headroom = fullLoad / 2
)

// A usage is an amount of block space.
type usage struct {
	gas, bytes, positions uint64
	unpaidGas             uint64 // a part of gas; see chain.unpaidGas
}

func (u usage) plus(v usage) usage {
	return usage{u.gas + v.gas, u.bytes + v.bytes, u.positions + v.positions, u.unpaidGas + v.unpaidGas}
}

// weight returns the space in units of gas. Bytes count instead of gas if they take the larger part of a block.
func (u usage) weight() uint64 { return max(u.gas, u.bytes*genesis.GasPerByte) }

// holds reports whether one block has that much space.
func (c *chain) holds(u usage) bool { return c.Holds(u.gas, u.bytes, u.positions) }

// backlogLoad returns the chain's load if its last open block has that number and usage. The blocks before that one
// take no more legs, so they count as full.
func (c *chain) backlogLoad(block promise.BlockNumber, used usage) load {
	return load(block-c.First)*fullLoad + load(used.weight())*fullLoad/load(c.GasLimit)
}

// backlogPrice returns the minimum gas price for legs of that size, if their recipient is not in demand.
func (c *chain) backlogPrice(g *genesis.Genesis, space usage) uint64 {
	block, used := c.blockFor(space)
	if block == c.First || c.fitsRoomLeftBehind(space) {
		return c.BaseFee
	}
	return c.price(g.BacklogSurcharge, c.backlogLoad(block, used.plus(space)), space)
}

// fitsRoomLeftBehind reports whether the first open block would still hold legs of that size, had a larger request not
// spilled into the next block and so closed it. That room is sold at the base fee all the same, in the next block.
func (c *chain) fitsRoomLeftBehind(space usage) bool {
	n := len(c.blocks)
	if n < 2 || c.blocks[n-2].Number != c.First {
		return false
	}
	first, next := c.blocks[n-2], c.blocks[n-1]
	resold := usage{gas: next.ResoldGas, bytes: next.ResoldBytes}
	return c.holds(first.used.plus(resold).plus(space)) && c.holds(next.used.plus(space))
}

// recipientLoad returns the load of a recipient that uses that much gas in a block.
func (c *chain) recipientLoad(g *genesis.Genesis, gas uint64) load {
	part := load(gas) * fullLoad / load(max(g.RecipientShare(c.Chain), 1))
	// With this start and span, 50% of the share gives a load of 1, and 70% gives a load of 2.
	const start, span = fullLoad * 30 / 100, fullLoad * 20 / 100
	return (max(part, start) - start) * fullLoad / span
}

// recipientPrice returns the minimum gas price for a recipient with that load.
func (c *chain) recipientPrice(g *genesis.Genesis, at load) uint64 {
	return c.price(g.RecipientSurcharge, min(at, 2*fullLoad), plainTransfer)
}

// price returns the minimum gas price at a load, for transactions that take that space. Transactions that are heavy in
// bytes pay the surcharge on their weight, or else a block could be filled with zeros at a tenth of the price.
func (c *chain) price(surcharge uint64, at load, space usage) uint64 {
	if at <= fullLoad {
		return c.BaseFee
	}
	excess := uint64(at - fullLoad)
	price := uint256.NewInt(excess * excess * excess)
	price.Mul(price, uint256.NewInt(surcharge))
	price.Mul(price, uint256.NewInt(c.BaseFee))
	price.Mul(price, uint256.NewInt(space.weight()))
	price.Div(price, uint256.NewInt(uint64(fullLoad*fullLoad*fullLoad)))
	price.Div(price, uint256.NewInt(max(space.gas, 1)))
	price.AddUint64(price, c.BaseFee)
	if !price.IsUint64() {
		return math.MaxUint64
	}
	return price.Uint64()
}

// accountPrice returns the minimum gas price for adding an account to full tables, or 0 if no price is enough.
func (c *chain) accountPrice(e *Entry) uint64 {
	if overflow, price := bits.Mul64(uint64(e.AccountPrice), c.BaseFee); overflow == 0 {
		return price
	}
	return 0
}

// plainTransfer is the space of the transaction for which prices are quoted.
var plainTransfer = usage{gas: params.TxGas, positions: 1}

// minGasPrice returns what a plain transfer must offer now, if its recipient is not in demand.
func (c *chain) minGasPrice(g *genesis.Genesis) uint64 {
	return c.backlogPrice(g, plainTransfer)
}

// suggestedGasPrice returns a price that would still admit a plain transfer to any recipient, if demand rose somewhat.
// A wallet asks for a price before it names the recipient, so the most expensive recipient counts.
func (c *chain) suggestedGasPrice(g *genesis.Genesis) uint64 {
	block, used := c.blockFor(plainTransfer)
	suggested := c.BaseFee
	backlog := c.backlogLoad(block, used.plus(plainTransfer))
	if backlog >= fullLoad*9/10 {
		suggested = c.price(g.BacklogSurcharge, backlog+headroom, plainTransfer)
	}
	if c.IsEVM() {
		return c.suggestedOnEVM(g, used, suggested)
	}
	isBusy := func(gas uint64) bool { return c.recipientLoad(g, gas) >= fullLoad*3/4 } // 45% of the share
	if used.gas == 0 || !isBusy(c.recipientGas.highestBound()) {
		return suggested
	}
	if most := c.exactRecipientGas().most; isBusy(most) {
		suggested = max(suggested, c.recipientPrice(g, c.recipientLoad(g, most)+headroom))
	}
	return suggested
}
