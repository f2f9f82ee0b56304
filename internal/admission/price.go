package admission

import (
	"math"

	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/config"
)

// Block space costs the base fee until it is in demand. Demand is measured as a load, where 1 is all that the base
// fee buys: the first open block, or half of one recipient's share of a block. Beyond that,
//
//	minimum price = baseFee * (1 + surcharge * (load - 1)^3)
//
// The cube keeps a small spill nearly free, and makes whoever fills the space pay for it. journal/prices.md has the
// arithmetic behind the default surcharges.

// A load is counted in ten-thousandths.
type load uint64

const (
	fullLoad load = 10_000
	// nearlyFull is the load from which the suggested price is above the base fee.
	nearlyFull = fullLoad * 9 / 10
	// The suggested price is that of a load which is higher by this much.
	backlogHeadroom   = fullLoad / 2
	recipientHeadroom = fullLoad / 4
)

// A usage is an amount of block space.
type usage struct{ gas, bytes uint64 }

func (u usage) plus(v usage) usage { return usage{u.gas + v.gas, u.bytes + v.bytes} }

// weight returns the space in gas, by whichever of a block's two limits it takes more of.
func (u usage) weight() uint64 { return max(u.gas, u.bytes*config.GasPerByte) }

func (c *chain) holds(u usage) bool { return u.gas <= c.GasLimit && u.bytes <= c.ByteLimit() }

// backlogLoad returns the chain's load if its last open block has that number and usage. The blocks before it are
// closed, so they count as full.
func (c *chain) backlogLoad(block uint64, used usage) load {
	return load(block-c.First)*fullLoad + load(used.weight())*fullLoad/load(c.GasLimit)
}

// recipientShare returns how much of a block's gas one recipient may take.
func (c *chain) recipientShare(g *config.Genesis) uint64 {
	return c.GasLimit * g.AccountGasShareBps / 10_000
}

func (c *chain) recipientLoad(g *config.Genesis, gas uint64) load {
	return 2 * load(gas) * fullLoad / load(max(c.recipientShare(g), 1))
}

// price returns the minimum gas price at a load, for transactions that take that space. Those that are heavy in bytes
// pay the surcharge on their weight, or else a block could be filled with zeros at a tenth of the price.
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

// plainTransfer is the space of the transaction for which prices are quoted.
var plainTransfer = usage{gas: params.TxGas}

// minGasPrice returns what a plain transfer must offer now, if its recipient is not in demand.
func (c *chain) minGasPrice(g *config.Genesis) uint64 {
	block, used := c.fit(plainTransfer)
	return c.price(g.BacklogSurcharge, c.backlogLoad(block, used.plus(plainTransfer)), plainTransfer)
}

// suggestedGasPrice returns a price that would still admit a plain transfer to any recipient, if demand rose somewhat.
// A wallet asks for a price before it names the recipient, so the dearest recipient counts.
func (c *chain) suggestedGasPrice(g *config.Genesis) uint64 {
	block, used := c.fit(plainTransfer)
	suggested := c.BaseFee
	backlog := c.backlogLoad(block, used.plus(plainTransfer))
	if backlog >= nearlyFull {
		suggested = c.price(g.BacklogSurcharge, backlog+backlogHeadroom, plainTransfer)
	}
	busiest := c.recipientLoad(g, c.busiest)
	if used.gas > 0 && busiest >= nearlyFull {
		const wholeShare = 2 * fullLoad
		suggested = max(suggested, c.price(g.RecipientSurcharge, min(busiest+recipientHeadroom, wholeShare), plainTransfer))
	}
	return suggested
}
