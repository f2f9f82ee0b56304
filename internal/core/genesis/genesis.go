// Package genesis holds the public rules of a network: its chains, its timing, its collateral and its first signers.
// Every node and every auditor must use the same Genesis. Only the chains ever change, by the Registry in the record.
package genesis

import (
	"errors"
	"math"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/promise"
)

// MaxBlocksAhead caps a request's maxBlocksAhead, and a larger value is read as MaxBlocksAhead. The cap bounds how far
// apart the legs of one promise can be included, and so how many old blocks a verdict needs.
const MaxBlocksAhead = 8

// MaxPositions is the most positions that a chain's block can have, whatever its gas limit. Settlement accepts no
// longer block.
const MaxPositions = 1 << 20

// DefaultBlocksAhead is the maxBlocksAhead of a request that does not set one.
const DefaultBlocksAhead = 3

// defaultLargePenalty is the default of Genesis.LargePenalty.
const defaultLargePenalty = 0.05e18

// wholeBps is 100% in basis points.
const wholeBps = 10_000

// Genesis holds the rules of a network. Its hash is the salt of every signature. Amounts are in wei.
//
// The hash covers the JSON encoding, so the names and the order of the fields must not change.
//
// A Genesis that is in use never changes. For a later list of chains, With makes another, which has the same hash.
type Genesis struct {
	// SettlementChainID is the chain ID in the EIP-712 domain of receipts.
	SettlementChainID uint64 `json:"settlementChainId"`
	// TimeMs is the time of settlement block 0, in Unix milliseconds.
	TimeMs int64 `json:"genesisTimeMs"`
	// SlotMs is the time between two blocks of a chain that has no SlotMs of its own. See Slot.
	SlotMs int64 `json:"slotMs"`
	// SettlementBlockMs is the time between two settlement blocks.
	SettlementBlockMs int64 `json:"settlementBlockMs"`
	// Operator is the address that signed the first operator transactions. Operators has the later ones; see CurrentOperator.
	Operator  common.Address   `json:"operator"`
	Operators []OperatorChange `json:"operators,omitempty"`
	// Signers are the addresses whose receipts bind the operator at the start.
	Signers []common.Address `json:"signers"`
	// Escrow is the initial collateral from which penalties are paid.
	Escrow *uint256.Int `json:"escrow"`
	// Bond is the initial collateral that is slashed for conflicting promises, and that pays what the escrow cannot.
	Bond *uint256.Int `json:"bond"`
	// PenaltyMultiple is a promise's penalty as a multiple of its fees.
	PenaltyMultiple uint64 `json:"penaltyMultiple"`
	// MaxPenalty caps the penalty of one promise.
	MaxPenalty *uint256.Int `json:"maxPenalty"`
	// GraceBlocks is how many settlement blocks a promise's deadline allows for its blocks to become final.
	GraceBlocks uint64 `json:"graceBlocks"`
	// ClaimWindow is for how many settlement blocks after its deadline a promise can be claimed.
	ClaimWindow uint64 `json:"claimWindow"`
	// InitialBalance is the balance with which every address starts on every chain, unless Alloc lists it. It is zero
	// except on test networks, because fees deter nobody who gets ether with each new key.
	InitialBalance *uint256.Int `json:"initialBalance"`
	// Alloc gives some addresses their own balance at the start, on every chain.
	Alloc map[common.Address]*uint256.Int `json:"alloc,omitempty"`
	// Chains lists the rollups, those that have left included.
	Chains []Chain `json:"chains"`

	// ChainExposureBps bounds a chain's exposure, which is what the operator would pay if promises on that chain broke.
	// It is each chain's budget for penalties, in basis points of the escrow. See ChainBudget.
	ChainExposureBps uint64 `json:"chainExposureBps"`
	// BeneficiaryExposureBps caps the open penalties of one beneficiary, in basis points of the escrow.
	BeneficiaryExposureBps uint64 `json:"beneficiaryExposureBps"`
	// AccountGasShareBps is the part of a block's gas that one recipient may take, in basis points.
	AccountGasShareBps uint64 `json:"accountGasShareBps"`

	// LargePenalty is the threshold above which a penalty is large. The sequencer offers large penalties only for a
	// healthy chain.
	LargePenalty *uint256.Int `json:"largePenalty,omitzero"`
	// LossMemoryBlocks is for how many settlement blocks a chain must be healthy before a loss on that chain is
	// forgotten.
	LossMemoryBlocks uint64 `json:"lossMemoryBlocks,omitzero"`

	// BacklogSurcharge is the extra price of space at the end of the second open block, as a multiple of the base fee.
	BacklogSurcharge uint64 `json:"backlogSurcharge,omitzero"`
	// RecipientSurcharge is the extra price of the last 30% of one recipient's share of a block, as a multiple of the
	// base fee.
	RecipientSurcharge uint64 `json:"recipientSurcharge,omitzero"`

	// EthereumHashes says that a chain's block has the hash of its Ethereum header. It must be true, and is a field
	// because the hash of every genesis covers it.
	EthereumHashes bool `json:"ethereumHashes,omitzero"`

	// Testing lets anyone who can reach a node inject faults into the node, and gives the dashboard its buttons
	// (journal/dashboard.md). It is off by default because anyone could stop such a network. Turn it on only for a test
	// network.
	Testing bool `json:"testing"`

	// Succession is nil unless the network is a successor.
	Succession *Succession `json:"succession,omitzero"`

	// RegistryVersion is the Registry.Version of Chains.
	RegistryVersion uint64 `json:"-"`
	// founding is nil unless With made this Genesis.
	founding *Genesis
	// frozen is nil before Freeze.
	frozen *derived

	// Release is the release with which the network starts. The record says which one is in force later.
	Release Release `json:"release,omitzero"`
}

// minBudgetInPenalties is the smallest budget of a chain, as a multiple of MaxPenalty. With this minimum, a network
// with a small escrow can still offer the largest penalty to many users.
const minBudgetInPenalties = 100

// ChainBudget returns the most that one incident on one chain may cost in penalties, for the given escrow.
func (g *Genesis) ChainBudget(escrow *uint256.Int) uint256.Int {
	var share, floor uint256.Int
	share.Mul(escrow, uint256.NewInt(g.ChainExposureBps))
	share.Div(&share, uint256.NewInt(wholeBps))
	floor.Mul(g.MaxPenalty, uint256.NewInt(minBudgetInPenalties))
	if share.Lt(&floor) {
		return floor
	}
	return share
}

// Ether returns n ether in wei.
func Ether(n uint64) *uint256.Int {
	return new(uint256.Int).Mul(uint256.NewInt(n), uint256.NewInt(1e18))
}

// InEther converts wei to ether. The result is rounded, so it is only for display.
func InEther(wei uint256.Int) float64 {
	ether, _ := new(big.Rat).SetFrac(wei.ToBig(), big.NewInt(1e18)).Float64()
	return ether
}

// Default returns the documented defaults for a network that begins at start. It sets no operator and no signers, and
// gives every address ether, as a test network does.
func Default(start time.Time) *Genesis {
	const settlementChainID = 0x4273b8
	g := &Genesis{
		SettlementChainID:      settlementChainID,
		TimeMs:                 start.UnixMilli(),
		SlotMs:                 2000,
		SettlementBlockMs:      1000,
		Escrow:                 Ether(1_000_000),
		Bond:                   Ether(100_000),
		PenaltyMultiple:        10,
		MaxPenalty:             Ether(1),
		GraceBlocks:            30,
		ClaimWindow:            300,
		InitialBalance:         Ether(1000),
		ChainExposureBps:       20,
		BeneficiaryExposureBps: 100,
		AccountGasShareBps:     5000,
		LargePenalty:           uint256.NewInt(defaultLargePenalty),
		LossMemoryBlocks:       300,
		BacklogSurcharge:       48,
		RecipientSurcharge:     500,
		EthereumHashes:         true,
		Release:                LatestRelease,
	}
	for i, name := range []string{"ferrow", "almsgate", "brindle", "quay", "tallis", "otterby"} {
		chainID := settlementChainID + 1 + uint64(i)
		g.Chains = append(g.Chains, Chain{Name: name, ChainID: chainID, GasLimit: DefaultGasLimit, BaseFee: DefaultBaseFee})
	}
	return g
}

// Hash identifies the network. The hash covers the values, and not the layout of genesis.json.
func (g *Genesis) Hash() common.Hash { return g.derived().hash() }

// Domain returns the EIP-712 domain of the network's receipts.
func (g *Genesis) Domain() promise.Domain {
	return promise.Domain{ChainID: g.SettlementChainID, Salt: g.Hash()}
}

// These limits on amounts, in bits, leave room to add and multiply amounts without overflow.
const (
	maxCollateralBits = 120
	maxAmountBits     = 96
)

// These limits on periods, in settlement blocks, leave room to add them to a height without overflow.
const (
	graceCeiling       = 1 << 30 // The Go client also rejects a deadline beyond 2^31.
	claimWindowCeiling = 1 << 63
)

// maxGraceMs is the longest grace period that a time.Duration holds, which is 292 years.
const maxGraceMs = math.MaxInt64 / int64(time.Millisecond)

// Validate reports every value that a network could not run with.
func (g *Genesis) Validate() error {
	var problems problems
	require := problems.require
	requireAmount := func(name string, n *uint256.Int, bits int) {
		require(n != nil && n.BitLen() <= bits, "set %s to a number of wei below 2^%d, as a decimal string", name, bits)
	}
	requireShare := func(name string, bps uint64) {
		require(bps > 0 && bps <= wholeBps, "set %s to between 1 and 10000", name)
	}
	require(g.SettlementChainID > 0 && g.TimeMs > 0, "set settlementChainId and genesisTimeMs")
	require(g.SlotMs >= minTestSlotMs && g.SettlementBlockMs >= 50,
		"set slotMs to at least 100, and settlementBlockMs to at least 50")
	require(g.EthereumHashes, "set ethereumHashes to true; a network that has run without it needs its earlier release")
	require(g.Release <= LatestRelease, "set release to at most %d, or run a later release", LatestRelease)
	require(len(g.Signers) > 0, "list the sequencers' addresses in signers")
	require(g.PenaltyMultiple > 0, "set penaltyMultiple above 0")
	require(g.GraceBlocks >= 4 && g.GraceBlocks < graceCeiling, "set graceBlocks to between 4 and 2^30")
	require(g.GraceBlocks <= uint64(maxGraceMs/max(g.SettlementBlockMs, 1)),
		"lower graceBlocks or settlementBlockMs, so that the grace period is at most 292 years")
	require(g.ClaimWindow > 0 && g.ClaimWindow < claimWindowCeiling, "set claimWindow to between 1 and 2^63")
	requireAmount("escrow", g.Escrow, maxCollateralBits)
	requireAmount("bond", g.Bond, maxCollateralBits)
	requireAmount("maxPenalty", g.MaxPenalty, maxAmountBits)
	requireAmount("largePenalty", g.LargePenalty, maxAmountBits)
	require(g.LossMemoryBlocks > 0, "set lossMemoryBlocks above 0")
	requireAmount("initialBalance", g.InitialBalance, maxAmountBits)
	var misfunded []common.Address
	for address, balance := range g.Alloc {
		if balance == nil || balance.BitLen() > maxAmountBits {
			misfunded = append(misfunded, address)
		}
	}
	slices.SortFunc(misfunded, common.Address.Cmp)
	for _, address := range misfunded {
		requireAmount("the alloc of "+address.Hex(), g.Alloc[address], maxAmountBits)
	}
	requireShare("chainExposureBps", g.ChainExposureBps)
	requireShare("beneficiaryExposureBps", g.BeneficiaryExposureBps)
	requireShare("accountGasShareBps", g.AccountGasShareBps)
	g.validateChains(&problems)
	return errors.Join(append(problems, g.Succession.validate(g.Founding().Chains))...)
}
