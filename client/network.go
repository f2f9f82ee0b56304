package client

import (
	"cmp"
	"encoding/json"
	"errors"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/promise"
)

// A Network holds the rules that receipts are checked against. It is the result of keelhaul_network. Amounts are in
// wei.
type Network struct {
	// Domain ties signatures to this network.
	Domain promise.Domain
	// Operator is the key that changes the signers and moves the collateral. It is zero at a gateway of release 5.
	Operator common.Address
	// Signers are the keys whose signatures bind the operator.
	Signers []common.Address
	// RetiredSigners are the keys that were retired. Their old receipts stay valid after they have left Signers.
	RetiredSigners []RetiredSigner
	// Predecessors are the networks whose receipts this one pays, if they are claimed by the block OldClaimsUntil.
	Predecessors   []Predecessor
	OldClaimsUntil uint64
	// GenesisTime is the time from which all block times are counted.
	GenesisTime time.Time
	// Slot is the time between two blocks of a chain that has no Slot of its own.
	Slot time.Duration
	// PenaltyMultiple is how many times its fees a broken promise pays, up to MaxPenalty.
	PenaltyMultiple uint64
	MaxPenalty      *big.Int
	// LargePenalty is the size above which a penalty may not be on sale.
	LargePenalty *big.Int
	// GraceBlocks is the number of settlement blocks between the seal of a promise's last block and its deadline.
	GraceBlocks uint64
	// ClaimWindow is for how many settlement blocks after its deadline a promise can be claimed.
	ClaimWindow uint64
	// Chains are the chains that take promises. RemovedChains take none any more, but their receipts stay valid.
	Chains, RemovedChains []Chain
	// Gateways holds the URLs of the gateways, if the operator lists them.
	Gateways []string

	// SettlementBlock is the time between two settlement blocks.
	SettlementBlock time.Duration
	// Settlement is a settlement block, from which Check estimates a fair deadline. Check always catches a deadline
	// that is too late. It catches one that is too early only if Settlement is recent, because settlement may have been
	// down since an old block.
	Settlement SettlementHead

	// listedAt is a settlement block that Signers is no older than. A gateway states it also if Settlement is zero.
	listedAt uint64
}

// A RetiredSigner is a key whose receipts are valid if their deadline is at most LastDeadline.
type RetiredSigner struct {
	Address      common.Address
	LastDeadline hexutil.Uint64
}

// A Chain is one rollup. Its block n seals at GenesisTime + Offset + n * Slot.
type Chain struct {
	Name                       string
	ChainID, GasLimit, BaseFee uint64
	// Offset includes the time from the genesis to the start of a chain that was added later. It also includes
	// the gaps that long stops have left in the slots, so use Network.Seal for an old block.
	Offset time.Duration
	// Slot is the time between two blocks. If it is 0, the network's Slot applies.
	Slot         time.Duration
	FeeRecipient common.Address
	// EVM is set if the chain runs contracts. Its blocks then show a base fee of 7 wei, and the rest of BaseFee is paid as a
	// tip. Unused gas is refunded there, and buys no penalty.
	EVM bool
	// BroughtState is set if the chain has joined with a state. It knows nothing of the transactions before that.
	BroughtState bool
	// FirstBlock is the block with which it has joined, if it has kept its numbers, and otherwise 0.
	FirstBlock uint64

	gaps *[]gap // a pointer, so that chains can be compared
}

// A gap is a time in which a chain sealed no blocks.
type gap struct{ BeforeBlock, LengthMs hexutil.Uint64 }

// offsetOf returns Offset without the gaps that came after a block.
func (c *Chain) offsetOf(block promise.BlockNumber) time.Duration {
	offset := c.Offset
	if c.gaps == nil {
		return offset
	}
	for _, gap := range *c.gaps {
		if uint64(block) < uint64(gap.BeforeBlock) {
			offset -= millis(gap.LengthMs)
		}
	}
	return offset
}

// A SettlementHead is the number and the timestamp of a settlement block.
type SettlementHead struct {
	Number uint64
	Time   time.Time
}

// Chain finds a chain that takes promises by its name, in lower case.
func (n *Network) Chain(name string) (Chain, bool) {
	return findChain(func(c Chain) bool { return c.Name == name }, n.Chains)
}

// ChainByID finds a chain by its ID, also if the chain has been removed.
func (n *Network) ChainByID(id uint64) (Chain, bool) {
	return findChain(func(c Chain) bool { return c.ChainID == id }, n.Chains, n.RemovedChains)
}

func findChain(match func(Chain) bool, lists ...[]Chain) (Chain, bool) {
	for _, chains := range lists {
		if i := slices.IndexFunc(chains, match); i >= 0 {
			return chains[i], true
		}
	}
	return Chain{}, false
}

// lacksChain reports whether no chain, removed or not, has an ID.
func (n *Network) lacksChain(id uint64) bool {
	_, known := n.ChainByID(id)
	return !known
}

// slotOf returns the time between two blocks of a chain.
func (n *Network) slotOf(chainID uint64) time.Duration {
	chain, _ := n.ChainByID(chainID)
	return cmp.Or(chain.Slot, n.Slot)
}

// longestSlot returns the longest slot of the legs' chains, and at least the network's.
func (n *Network) longestSlot(legs []promise.Leg) time.Duration {
	longest := n.Slot
	for _, leg := range legs {
		longest = max(longest, n.slotOf(leg.ChainID))
	}
	return longest
}

func (n *Network) chainNames() (names []string) {
	for _, chain := range n.Chains {
		names = append(names, chain.Name)
	}
	return names
}

// isSameNetwork reports whether other has the same domain, and agrees on all that never changes of a chain that both have.
func (n *Network) isSameNetwork(other *Network) bool {
	contradicts := func(own Chain) bool {
		_, found := findChain(func(c Chain) bool {
			isSame := c.Name == own.Name && c.ChainID == own.ChainID && c.BaseFee == own.BaseFee &&
				c.offsetOf(0) == own.offsetOf(0) &&
				c.EVM == own.EVM && cmp.Or(c.Slot, other.Slot) == cmp.Or(own.Slot, n.Slot)
			return (c.Name == own.Name || c.ChainID == own.ChainID) && !isSame
		}, other.Chains, other.RemovedChains)
		return found
	}
	return n.Domain == other.Domain && !slices.ContainsFunc(slices.Concat(n.Chains, n.RemovedChains), contradicts)
}

// keepChainsOf adds the chains that only an earlier answer has, because a gateway may not have heard of the newest.
func (n *Network) keepChainsOf(earlier *Network) {
	isListed := func(c Chain) bool { return !n.lacksChain(c.ChainID) }
	n.Chains = append(n.Chains, slices.DeleteFunc(slices.Clone(earlier.Chains), isListed)...)
	n.RemovedChains = append(n.RemovedChains, slices.DeleteFunc(slices.Clone(earlier.RemovedChains), isListed)...)
}

// Seal returns when a leg's block seals.
func (n *Network) Seal(leg promise.Leg) time.Time {
	chain, _ := n.ChainByID(leg.ChainID)
	return n.GenesisTime.Add(chain.offsetOf(leg.BlockNumber) + time.Duration(leg.BlockNumber)*cmp.Or(chain.Slot, n.Slot))
}

// UnmarshalJSON reads the result of keelhaul_network.
func (n *Network) UnmarshalJSON(text []byte) error {
	var in struct {
		Domain                                    promise.Domain
		Operator                                  common.Address
		Signers                                   []common.Address
		RetiredSigners                            []RetiredSigner
		Predecessors                              []Predecessor
		OldClaimsUntil                            hexutil.Uint64
		GenesisTimeMs, SlotMs, SettlementBlockMs  hexutil.Uint64
		PenaltyMultiple, GraceBlocks, ClaimWindow hexutil.Uint64
		ListedAt                                  hexutil.Uint64
		MaxPenalty, LargePenalty                  *hexutil.Big
		Gateways                                  []string
		Settlement                                *struct{ Number, TimeMs hexutil.Uint64 }
		Chains, RemovedChains                     []describedChain
	}
	if err := json.Unmarshal(text, &in); err != nil {
		return err
	}
	*n = Network{
		Domain:          in.Domain,
		Operator:        in.Operator,
		Signers:         in.Signers,
		RetiredSigners:  in.RetiredSigners,
		Predecessors:    in.Predecessors,
		OldClaimsUntil:  uint64(in.OldClaimsUntil),
		Gateways:        in.Gateways,
		GenesisTime:     time.UnixMilli(int64(in.GenesisTimeMs)),
		Slot:            millis(in.SlotMs),
		SettlementBlock: millis(in.SettlementBlockMs),
		PenaltyMultiple: uint64(in.PenaltyMultiple),
		MaxPenalty:      cmp.Or(in.MaxPenalty.ToInt(), new(big.Int)),
		LargePenalty:    in.LargePenalty.ToInt(),
		GraceBlocks:     uint64(in.GraceBlocks),
		ClaimWindow:     uint64(in.ClaimWindow),
		listedAt:        uint64(in.ListedAt),
	}
	if in.Settlement != nil {
		n.Settlement = SettlementHead{uint64(in.Settlement.Number), time.UnixMilli(int64(in.Settlement.TimeMs))}
	}
	n.Chains, n.RemovedChains = readChains(in.Chains), readChains(in.RemovedChains)
	if len(n.Chains) == 0 || n.Slot <= 0 || n.SettlementBlock <= 0 {
		return errors.New("the network has no chains, no slotMs or no settlementBlockMs")
	}
	if slices.ContainsFunc(n.Chains, func(c Chain) bool { return c.ChainID == 0 }) {
		return errors.New("the network has a chain with the ID 0")
	}
	return nil
}

// A describedChain is a Chain as keelhaul_network gives it.
type describedChain struct {
	Name                                         string
	Engine                                       genesis.Engine
	ChainID, GasLimit, BaseFee, OffsetMs, SlotMs hexutil.Uint64
	FirstBlock                                   hexutil.Uint64
	Gaps                                         *[]gap
	FeeRecipient                                 common.Address
	BroughtState                                 bool
}

func readChains(described []describedChain) (chains []Chain) {
	for _, c := range described {
		chains = append(chains, Chain{
			Name: c.Name, ChainID: uint64(c.ChainID), GasLimit: uint64(c.GasLimit), BaseFee: uint64(c.BaseFee),
			Offset: millis(c.OffsetMs) - millis(c.FirstBlock*c.SlotMs), gaps: c.Gaps, Slot: millis(c.SlotMs), FeeRecipient: c.FeeRecipient, EVM: c.Engine == genesis.EVM,
			BroughtState: c.BroughtState, FirstBlock: uint64(c.FirstBlock),
		})
	}
	return chains
}

func millis(ms hexutil.Uint64) time.Duration { return time.Duration(ms) * time.Millisecond }
