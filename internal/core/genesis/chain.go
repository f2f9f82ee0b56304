package genesis

import (
	"cmp"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/promise"
)

// MaxChains is the most chains that a network can ever have had, those that have left included. The limit lets a chain's
// index be one byte.
const MaxChains = 256

// MaxRunningChains is the most chains that a network can have at one time.
const MaxRunningChains = 64

// These are the parameters of a chain whose operator chooses no others.
const (
	DefaultGasLimit = 2e9
	DefaultBaseFee  = 1e8
)

// An Engine says what executes a chain's transactions.
type Engine string

// These are the engines.
const (
	Simulated Engine = ""
	EVM       Engine = "evm"
)

// A Chain is one rollup. Messages between nodes identify a chain by its index in Genesis.Chains. Only GasLimit,
// FeeRecipient, Earlier, ClosedAt and RemovedAt ever change.
type Chain struct {
	// Name is also the name of the chain's node, and a part of the chain's URL at a gateway.
	Name string `json:"name" pb:"1"`
	// ChainID is the EIP-155 chain ID of the chain's transactions.
	ChainID uint64 `json:"chainId" pb:"2"`
	// GasLimit is the most gas that the sequencers now promise in one block.
	GasLimit uint64 `json:"gasLimit" pb:"3"`
	// BaseFee is the lowest price of gas, in wei.
	BaseFee uint64 `json:"baseFee" pb:"4"`
	// OffsetMs is how long after the start of each slot the chain seals its block.
	OffsetMs int64 `json:"offsetMs" pb:"5"`
	// SlotMs is the time between two blocks, or 0 for Genesis.SlotMs. Genesis.Slot reads it.
	SlotMs int64 `json:"slotMs,omitzero" pb:"6"`
	// StartMs is when the slot of block 0 starts, in Unix milliseconds, or 0 for Genesis.TimeMs. Genesis.SealMs reads it.
	StartMs int64  `json:"startMs,omitzero" pb:"7"`
	Engine  Engine `json:"engine,omitzero" pb:"8"`
	// FeeRecipient is the miner that the chain's new blocks name.
	FeeRecipient common.Address `json:"feeRecipient,omitzero" pb:"9"`
	// Unfunded says that no address starts with ether. It is set for a chain that joins a network that is not for testing.
	Unfunded bool `json:"unfunded,omitzero" pb:"131"`
	// GuardsVault says that the deposit vault has code which rejects contracts. It is set for an EVM chain that begins under
	// release 6 or later.
	GuardsVault bool `json:"guardsVault,omitzero" pb:"310"`
	// BroughtRoot is the state root of block 0 of an EVM chain that has joined with a state, and BroughtDigest that of its table of
	// accounts. Such a chain is Unfunded, since its ether is its own.
	BroughtRoot   common.Hash `json:"broughtRoot,omitzero" pb:"652"`
	BroughtDigest common.Hash `json:"broughtDigest,omitzero" pb:"653"`
	// BroughtNumber is the last block that such a chain had before, which here has that state in place of block 0. The network has
	// no earlier block.
	BroughtNumber promise.BlockNumber `json:"broughtNumber,omitzero" pb:"1481"`
	// FeeSharePercent is the fee recipient's share of the fees, or 0 for half.
	FeeSharePercent uint64 `json:"feeSharePercent,omitzero" pb:"654"`

	// Earlier has the parameters that the chain had before each change, oldest first.
	Earlier []Period `json:"earlier,omitempty" pb:"10"`
	// ClosedAt is the settlement block that ended the chain's promises, or 0.
	ClosedAt uint64 `json:"closedAt,omitzero" pb:"11"`
	// RemovedAt is the settlement block by which every promise on a closed chain had been judged, or 0.
	RemovedAt uint64 `json:"removedAt,omitzero" pb:"12"`
	// Gaps are the times for which the chain has no blocks, oldest first.
	Gaps []Gap `json:"gaps,omitempty" pb:"50"`
}

// A Period holds the parameters of a chain's blocks up to Last.
type Period struct {
	Last         promise.BlockNumber `json:"last" pb:"1"`
	GasLimit     uint64              `json:"gasLimit" pb:"2"`
	FeeRecipient common.Address      `json:"feeRecipient,omitzero" pb:"3"`
}

// ParametersAt returns the parameters that a block should show.
func (c *Chain) ParametersAt(block promise.BlockNumber) (gasLimit uint64, feeRecipient common.Address) {
	for _, period := range c.Earlier {
		if block <= period.Last {
			return period.GasLimit, period.FeeRecipient
		}
	}
	return c.GasLimit, c.FeeRecipient
}

// IsOpen reports whether the chain may get new promises.
func (c *Chain) IsOpen() bool { return c.ClosedAt == 0 }

// HasLeft reports whether the network needs nothing more from the chain. Its node may be gone.
func (c *Chain) HasLeft() bool { return c.RemovedAt != 0 }

// IsLeaving reports whether the chain is closed, but may still have promises to keep.
func (c *Chain) IsLeaving() bool { return !c.IsOpen() && !c.HasLeft() }

// FirstGasLimit returns the gas limit with which the chain began.
func (c *Chain) FirstGasLimit() uint64 {
	limit, _ := c.ParametersAt(0)
	return limit
}

// PeakGasLimit returns the highest gas limit that the chain has ever had. The chain accepts legs up to this limit,
// because it cannot know under which one they were promised.
func (c *Chain) PeakGasLimit() uint64 {
	peak := c.GasLimit
	for i := range c.Earlier {
		peak = max(peak, c.Earlier[i].GasLimit)
	}
	return peak
}

// GasPerByte is the ratio of a block's gas limit to its size limit in bytes.
const GasPerByte = 100

// ByteLimit returns how many bytes of transactions the sequencers now promise in one block.
func (c *Chain) ByteLimit() uint64 { return c.GasLimit / GasPerByte }

// Holds reports whether one of the chain's blocks has that much space.
func (c *Chain) Holds(gas, bytes, positions uint64) bool {
	return gas <= c.GasLimit && bytes <= c.ByteLimit() && positions <= MaxPositions
}

// PeakByteLimit returns how many bytes of transactions any of the chain's blocks can hold.
func (c *Chain) PeakByteLimit() uint64 { return c.PeakGasLimit() / GasPerByte }

// RecipientShare returns how much of a block's gas one recipient may take on the chain c.
func (g *Genesis) RecipientShare(c *Chain) uint64 {
	return c.GasLimit * g.AccountGasShareBps / wholeBps
}

// ChainByID returns the index of the chain with the given chain ID, or -1. It also finds a chain that has left.
func (g *Genesis) ChainByID(id uint64) int {
	for i := range g.Chains {
		if g.Chains[i].ChainID == id {
			return i
		}
	}
	return -1
}

// ChainByName returns the index of the chain with the given name, or -1. It also finds a chain that has left.
func (g *Genesis) ChainByName(name string) int {
	for i := range g.Chains {
		if g.Chains[i].Name == name {
			return i
		}
	}
	return -1
}

// Running yields the chains that have not left, with their indexes. The caller must not change them.
func (g *Genesis) Running(yield func(index int, c *Chain) bool) {
	for i := range g.Chains {
		if c := &g.Chains[i]; !c.HasLeft() && !yield(i, c) {
			return
		}
	}
}

// count returns how many of the chains have a property.
func (g *Genesis) count(has func(*Chain) bool) int {
	return len(slices.DeleteFunc(slices.Clone(g.Chains), func(c Chain) bool { return !has(&c) }))
}

// Slot returns the time between two blocks of a chain, in milliseconds.
func (g *Genesis) Slot(chain int) int64 { return cmp.Or(g.Chains[chain].SlotMs, g.SlotMs) }

// These are the limits on a chain's parameters.
const (
	chainIDCeiling  = 1 << 53 // A smaller chain ID is exact as a JavaScript number.
	minGasLimit     = 21_000  // A block must hold one plain transfer.
	gasLimitCeiling = 1 << 40

	// MinSlotMs and MaxSlotMs bound a chain's own SlotMs.
	MinSlotMs = 200
	MaxSlotMs = 12_000
	// minTestSlotMs bounds Genesis.SlotMs, which tests set lower.
	minTestSlotMs = 100
	// maxSlotRatio bounds a chain's slot as a multiple of Genesis.SlotMs. The rules expect a promised seal within 15 of
	// the latter, which thus hold two of any chain's blocks and a cut-off.
	maxSlotRatio = 6
)

// validateChains is the part of Validate that concerns the chains.
func (g *Genesis) validateChains(p *problems) {
	running := len(g.Chains) - g.count((*Chain).HasLeft)
	p.require(running > 0 && running <= MaxRunningChains, "list 1 to %d chains", MaxRunningChains)
	p.require(len(g.Chains) <= MaxChains, "a network has at most %d chains in its life, removed ones included", MaxChains)
	maxSlotMs := min(MaxSlotMs, maxSlotRatio*min(g.SlotMs, MaxSlotMs))
	for i, c := range g.Chains {
		p.require(c.Name != "" && g.ChainByName(c.Name) == i, "give chain %d a name of its own", i)
		p.require(c.ChainID > 0 && c.ChainID < chainIDCeiling && g.ChainByID(c.ChainID) == i,
			"give %s a chainId of its own, below 2^53", c.Name)
		p.require(c.GasLimit >= minGasLimit && c.PeakGasLimit() < gasLimitCeiling,
			"set %s's gasLimit to between 21000 and 2^40", c.Name)
		p.require(g.RecipientShare(&c) >= minGasLimit,
			"raise %s's gasLimit or accountGasShareBps, so that one recipient may take 21000 gas of a block", c.Name)
		p.require(c.SlotMs == 0 || (c.SlotMs >= MinSlotMs && c.SlotMs <= maxSlotMs),
			"set %s's slotMs to between %d and %d", c.Name, MinSlotMs, maxSlotMs)
		p.require(c.OffsetMs == 0 || (c.OffsetMs > 0 && c.OffsetMs < g.Slot(i)), "set %s's offsetMs to between 0 and slotMs", c.Name)
		p.require(c.StartMs == 0 || (c.StartMs > 0 && c.StartMs+int64(c.BroughtNumber)*g.Slot(i) >= g.TimeMs && c.StartMs < maxTimeMs), "remove %s's startMs", c.Name)
		// Its block 0 gets the time that it would have had, which must be after 1970.
		p.require(c.BroughtNumber == 0 || c.HasBroughtState() && uint64(c.BroughtNumber) < uint64(g.TimeMs/max(g.Slot(i), 1)),
			"only a chain that brings a state can bring a number, and with %s's slot that must be below %d", c.Name, g.TimeMs/max(g.Slot(i), 1))
		for j, gap := range c.Gaps {
			follows := j == 0 || (gap.From > c.Gaps[j-1].From && gap.DelayMs > c.Gaps[j-1].DelayMs)
			p.require(follows && gap.From > 0 && gap.DelayMs < maxTimeMs, "remove %s's gaps", c.Name)
		}
		p.require(c.Engine == Simulated || c.Engine == EVM, "remove %s's engine, or set it to %q", c.Name, EVM)
		p.require(!c.HasBroughtState() || c.IsEVM() && c.Unfunded, "only an unfunded EVM chain can bring a state, and %s is none", c.Name)
		// A recipient that got most of its own fees back could bet on outages for nothing, unless its surety pays each penalty.
		p.require(c.FeeSharePercent <= 50 || c.FeeSharePercent <= 100 && c.HasBroughtState(),
			"give %s at most 50%% of its fees, or 100%% if it brings its own ether", c.Name)
		if c.IsEVM() {
			g.validateEVM(p, i)
		}
	}
}
