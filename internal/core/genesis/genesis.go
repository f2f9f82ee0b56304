// Package genesis holds the rules of a network that are public and never change: its chains, its timing, its
// collateral and its first signers. Every node and every auditor must use the same Genesis.
package genesis

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/promise"
)

// MaxChains lets a set of chains be a 16-bit mask.
const MaxChains = 16

// MaxBlocksAhead caps a request's maxBlocksAhead; a larger one is read as this. It bounds how far apart the legs
// of one promise can land, and so how much history a verdict needs.
const MaxBlocksAhead = 8

// DefaultBlocksAhead is the maxBlocksAhead of a request that names none.
const DefaultBlocksAhead = 3

// Genesis holds the rules of a network. Its hash salts every signature. Amounts are in wei.
type Genesis struct {
	SettlementChainID uint64           `json:"settlementChainId"`
	TimeMs            int64            `json:"genesisTimeMs"`
	SlotMs            int64            `json:"slotMs"`
	SettlementBlockMs int64            `json:"settlementBlockMs"`
	Operator          common.Address   `json:"operator"` // signs deposits, withdrawals and changes of signer
	Signers           []common.Address `json:"signers"`
	Escrow            *uint256.Int     `json:"escrow"`
	Bond              *uint256.Int     `json:"bond"`
	PenaltyMultiple   uint64           `json:"penaltyMultiple"`
	MaxPenalty        *uint256.Int     `json:"maxPenalty"`
	GraceBlocks       uint64           `json:"graceBlocks"`
	ClaimWindow       uint64           `json:"claimWindow"`
	InitialBalance    *uint256.Int     `json:"initialBalance"` // of every address on every chain
	Chains            []Chain          `json:"chains"`

	// ChainExposureBps is each chain's budget for penalties, in basis points of the escrow. See ChainBudget.
	ChainExposureBps uint64 `json:"chainExposureBps"`
	// BeneficiaryExposureBps caps the open penalties of one beneficiary, in basis points of the escrow.
	BeneficiaryExposureBps uint64 `json:"beneficiaryExposureBps"`
	// AccountGasShareBps is the part of a block's gas that one recipient may take, in basis points.
	AccountGasShareBps uint64 `json:"accountGasShareBps"`

	// LargePenalty is the threshold above which a penalty is large. Only a healthy chain sells large penalties.
	LargePenalty *uint256.Int `json:"largePenalty,omitzero"`
	// LossMemoryBlocks is how many settlement blocks of good health a chain needs to put a loss behind it.
	LossMemoryBlocks uint64 `json:"lossMemoryBlocks,omitzero"`

	// BacklogSurcharge is what space costs at the end of the second open block, in base fees on top of the base fee.
	BacklogSurcharge uint64 `json:"backlogSurcharge,omitzero"`
	// RecipientSurcharge is the same for the last 30% of one recipient's share of a block.
	RecipientSurcharge uint64 `json:"recipientSurcharge,omitzero"`

	// Testing lets anyone who can reach a node inject faults into it.
	Testing bool `json:"testing"`
}

// A Chain is one rollup. Between nodes it is known by its index in Genesis.Chains.
type Chain struct {
	Name     string `json:"name"`
	ChainID  uint64 `json:"chainId"`
	GasLimit uint64 `json:"gasLimit"`
	BaseFee  uint64 `json:"baseFee"`
	OffsetMs int64  `json:"offsetMs"`
}

// GasPerByte is how much of a block's gas limit stands for one byte of its size limit.
const GasPerByte = 100

// ByteLimit returns how many bytes of transactions a block holds.
func (c *Chain) ByteLimit() uint64 { return c.GasLimit / GasPerByte }

// ChainBudget returns the most that one incident on one chain may cost in penalties, when the escrow holds that much.
// It is never under 100 times MaxPenalty, so that a small escrow still sells the largest penalty to many users.
func (g *Genesis) ChainBudget(escrow *uint256.Int) uint256.Int {
	var share, least uint256.Int
	share.Mul(escrow, uint256.NewInt(g.ChainExposureBps))
	share.Div(&share, uint256.NewInt(10_000))
	least.Mul(g.MaxPenalty, uint256.NewInt(100))
	if share.Lt(&least) {
		return least
	}
	return share
}

// Ether returns n ether in wei.
func Ether(n uint64) *uint256.Int {
	return new(uint256.Int).Mul(uint256.NewInt(n), uint256.NewInt(1e18))
}

// InEther returns an amount of wei roughly, for showing it.
func InEther(wei uint256.Int) float64 {
	ether, _ := new(big.Rat).SetFrac(wei.ToBig(), big.NewInt(1e18)).Float64()
	return ether
}

// Default returns the documented defaults, without keys, for a network whose blocks 0 stand at start.
func Default(start time.Time) *Genesis {
	const settlementChainID = 0x4273b8
	g := &Genesis{
		SettlementChainID: settlementChainID, TimeMs: start.UnixMilli(), SlotMs: 2000, SettlementBlockMs: 1000,
		Escrow: Ether(1_000_000), Bond: Ether(100_000), PenaltyMultiple: 10, MaxPenalty: Ether(1),
		GraceBlocks: 30, ClaimWindow: 300, InitialBalance: Ether(1000),
		ChainExposureBps: 20, BeneficiaryExposureBps: 100, AccountGasShareBps: 5000,
		LargePenalty: uint256.NewInt(0.05e18), LossMemoryBlocks: 300,
		BacklogSurcharge: 48, RecipientSurcharge: 500,
	}
	for i, name := range []string{"ferrow", "almsgate", "brindle", "quay", "tallis", "otterby"} {
		g.Chains = append(g.Chains, Chain{Name: name, ChainID: settlementChainID + 1 + uint64(i), GasLimit: 2e9, BaseFee: 1e8})
	}
	return g
}

// Hash identifies the network. It covers the values, not the layout of the file.
func (g *Genesis) Hash() common.Hash {
	canonical, _ := json.Marshal(g) // has no field that can fail
	return crypto.Keccak256Hash(canonical)
}

// Domain returns the EIP-712 domain of the network's receipts.
func (g *Genesis) Domain() promise.Domain {
	return promise.Domain{ChainID: g.SettlementChainID, Salt: g.Hash()}
}

// ChainByID returns the index of the chain with that id, or -1.
func (g *Genesis) ChainByID(id uint64) int {
	for i := range g.Chains {
		if g.Chains[i].ChainID == id {
			return i
		}
	}
	return -1
}

// ChainByName returns the index of the chain with that name, or -1.
func (g *Genesis) ChainByName(name string) int {
	return slices.IndexFunc(g.Chains, func(c Chain) bool { return c.Name == name })
}

// SealMs returns when a block seals, in Unix milliseconds. Block 0 is the empty genesis block.
func (g *Genesis) SealMs(chain int, block promise.BlockNumber) int64 {
	return g.TimeMs + g.Chains[chain].OffsetMs + int64(block)*g.SlotMs
}

// BlockAt returns the last block whose seal is due at that time.
func (g *Genesis) BlockAt(chain int, unixMs int64) promise.BlockNumber {
	return promise.BlockNumber(max(0, unixMs-g.SealMs(chain, 0)) / g.SlotMs)
}

// Validate reports every value that a network could not run with.
func (g *Genesis) Validate() error {
	var problems []error
	need := func(ok bool, format string, args ...any) {
		if !ok {
			problems = append(problems, fmt.Errorf(format, args...))
		}
	}
	amount := func(name string, n *uint256.Int, bits int) {
		need(n != nil && n.BitLen() <= bits, "set %s to a number of wei below 2^%d, as a decimal string", name, bits)
	}
	share := func(name string, bps uint64) { need(bps > 0 && bps <= 10_000, "set %s to between 1 and 10000", name) }
	need(g.SettlementChainID > 0 && g.TimeMs > 0, "set settlementChainId and genesisTimeMs")
	need(g.SlotMs >= 100 && g.SettlementBlockMs >= 50, "set slotMs to at least 100, and settlementBlockMs to at least 50")
	need(len(g.Signers) > 0, "list the sequencers' addresses in signers")
	need(g.PenaltyMultiple > 0 && g.GraceBlocks >= 4 && g.ClaimWindow > 0, "set penaltyMultiple and claimWindow above 0, and graceBlocks to at least 4")
	amount("escrow", g.Escrow, 120)
	amount("bond", g.Bond, 120)
	amount("maxPenalty", g.MaxPenalty, 96)
	amount("largePenalty", g.LargePenalty, 96)
	need(g.LossMemoryBlocks > 0, "set lossMemoryBlocks above 0")
	amount("initialBalance", g.InitialBalance, 96)
	share("chainExposureBps", g.ChainExposureBps)
	share("beneficiaryExposureBps", g.BeneficiaryExposureBps)
	share("accountGasShareBps", g.AccountGasShareBps)
	need(len(g.Chains) > 0 && len(g.Chains) <= MaxChains, "list 1 to %d chains", MaxChains)
	for i, c := range g.Chains {
		need(c.Name != "" && g.ChainByName(c.Name) == i, "give chain %d a name of its own", i)
		need(c.ChainID > 0 && c.ChainID < 1<<53 && g.ChainByID(c.ChainID) == i, "give %s a chainId of its own, below 2^53", c.Name)
		need(c.GasLimit >= 21_000 && c.GasLimit < 1<<40, "set %s's gasLimit to between 21000 and 2^40", c.Name)
		need(c.OffsetMs >= 0 && c.OffsetMs < g.SlotMs, "set %s's offsetMs to between 0 and slotMs", c.Name)
	}
	return errors.Join(problems...)
}
