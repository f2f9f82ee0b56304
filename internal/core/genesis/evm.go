package genesis

import (
	"maps"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/holiman/uint256"
)

const (
	// DefaultEVMGasLimit holds 10,000 transfers of a token to new holders, with room to spare.
	DefaultEVMGasLimit = MaxEVMGasLimit
	// MaxEVMGasLimit keeps a block within Ethereum's 8 MiB, even if fillers take the place of its smallest legs.
	MaxEVMGasLimit = 700e6
	// MaxEVMGasLimitOfRelease5 is the most that the nodes of that release accept.
	MaxEVMGasLimitOfRelease5 = 500e6
	// EVMBaseFee is the base fee in the headers of an EVM chain, in wei. EIP-1559 never lowers a base fee of 7 wei, and
	// never raises it while blocks are at most half full. So no promised leg can come to offer too little.
	EVMBaseFee = 7
	// minEVMSlotMs follows from Ethereum's timestamps, which are whole seconds and must rise.
	minEVMSlotMs = 1000
)

// Filler is the account that fills the void positions of an EVM chain. Its key is public. But no table of accounts
// ever gives it any ether, so it cannot get a promise.
var Filler = common.HexToAddress("0x007919681dE02B090436736c68335d904D9295B2")

// testAccounts are the first accounts of the mnemonic "test test test test test test test test test test test junk".
var testAccounts = [...]string{
	"0xf39Fd6e51aad88F6F4ce6aB8827279cffFb92266", "0x70997970C51812dc3A010C7d01b50e0d17dc79C8",
	"0x3C44CdDdB6a900fa2b585dd299e03d12FA4293BC", "0x90F79bf6EB2c4f870365E785982E1f101E93b906",
	"0x15d34AAf54267DB7D7c367839AAf71A00a2C6A65", "0x9965507D1a55bcC2695C58ba16FB37d819B0A4dc",
	"0x976EA74026E726554dB657fA54763abd0C3a0aa9", "0x14dC79964da2C08b23698B3D3cc7Ca32193d9955",
	"0x23618e81E3f5cdF7f54C3d65f7FBc0aBf5B21E8f", "0xa0Ee7A142d267C1f36714E4a8F75612F20a79720",
}

// IsEVM reports whether the chain runs contracts.
func (c *Chain) IsEVM() bool { return c.Engine == EVM }

// HasUsualContracts reports whether the chain begins with Multicall3 and the like. They came with the same release as the vault's code.
func (c *Chain) HasUsualContracts() bool { return c.GuardsVault }

// HasBroughtState reports whether the chain has joined with a state, and with ether that the ledger knows nothing of.
func (c *Chain) HasBroughtState() bool { return c.BroughtRoot != common.Hash{} }

// SlowestGasPerSecond is how fast the slowest contracts run; see journal/evm.md.
const SlowestGasPerSecond = 17_000_000

// SealSpeedup is how many times as fast as the slowest contracts a seal gets through gas, if all of that has written slots.
const SealSpeedup = 8

// BlocksToSeal returns how many settlement blocks an engine may take to seal legs with that much gas, which have run, to the nearest.
func (g *Genesis) BlocksToSeal(gas uint64) uint64 {
	gasPerBlock := SealSpeedup * SlowestGasPerSecond / 1000 * uint64(g.SettlementBlockMs)
	return (gas + gasPerBlock/2) / gasPerBlock
}

// UseEVM makes a new chain an EVM chain, with the gas limit that suits one.
func (c *Chain) UseEVM() {
	if !c.IsEVM() && c.GasLimit == DefaultGasLimit {
		c.GasLimit = DefaultEVMGasLimit
	}
	c.Engine, c.GuardsVault = EVM, true
}

// HeaderBaseFee returns the base fee that the chain's blocks show. On an EVM chain that is far below BaseFee, and a
// transaction must offer the rest as its tip.
func (c *Chain) HeaderBaseFee() uint64 {
	if c.IsEVM() {
		return EVMBaseFee
	}
	return c.BaseFee
}

// FundingOf returns the balances with which a chain starts. Ethereum's state cannot give ether to every address, so on
// an EVM chain InitialBalance goes to ten well-known accounts.
func (g *Genesis) FundingOf(chain int) Funding {
	if g.Chains[chain].Unfunded {
		return Funding{}
	}
	if !g.Chains[chain].IsEVM() {
		return g.Funding()
	}
	return g.derived().evmFunding()
}

func (g *Genesis) evmFunding() Funding {
	alloc := map[common.Address]*uint256.Int{}
	for _, account := range testAccounts {
		alloc[common.HexToAddress(account)] = g.InitialBalance
	}
	maps.Copy(alloc, g.Alloc)
	maps.DeleteFunc(alloc, func(a common.Address, balance *uint256.Int) bool { return a == Filler || balance.IsZero() })
	return Funding{Alloc: alloc}
}

// validateEVM is the part of Validate that concerns an EVM chain.
func (g *Genesis) validateEVM(p *problems, chain int) {
	c := &g.Chains[chain]
	p.require(g.Slot(chain) >= minEVMSlotMs, "set the slotMs of the EVM chain %s to at least %d", c.Name, minEVMSlotMs)
	p.require(c.PeakGasLimit() <= MaxEVMGasLimit,
		"set the gasLimit of the EVM chain %s to at most %d", c.Name, int(MaxEVMGasLimit))
	p.require(c.BaseFee > EVMBaseFee, "set the baseFee of the EVM chain %s above %d", c.Name, EVMBaseFee)
	p.require(g.Release >= Release2 || c.StartMs != 0, "set release to %d, since %s is an EVM chain", Release2, c.Name)
}

// An EncodedHeader is the RLP of an Ethereum header. It is a string so that the structs which hold it can be compared.
type EncodedHeader string

// MarshalText implements encoding.TextMarshaler.
func (h EncodedHeader) MarshalText() ([]byte, error) { return hexutil.Bytes(h).MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *EncodedHeader) UnmarshalText(text []byte) error {
	decoded, err := hexutil.Decode(string(text))
	*h = EncodedHeader(decoded)
	return err
}
