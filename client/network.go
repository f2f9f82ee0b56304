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

	"github.com/keelhaul/keelhaul/promise"
)

// A Network holds the rules that receipts are checked against. It is the result of keelhaul_network. Amounts are in
// wei.
type Network struct {
	// Domain ties signatures to this network.
	Domain promise.Domain
	// Signers are the keys whose signatures bind the operator.
	Signers []common.Address
	// RetiredSigners are the keys that were retired. Their old receipts stay valid after they have left Signers.
	RetiredSigners []RetiredSigner
	// Predecessors are the networks whose receipts this one pays, if they are claimed by the block OldClaimsUntil.
	Predecessors   []Predecessor
	OldClaimsUntil uint64
	// GenesisTime is the time from which all block times are counted.
	GenesisTime time.Time
	// Slot is the time between two blocks of a chain.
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
	Chains      []Chain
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
	Offset                     time.Duration
}

// A SettlementHead is the number and the timestamp of a settlement block.
type SettlementHead struct {
	Number uint64
	Time   time.Time
}

// Chain finds a chain by its name, in lower case.
func (n *Network) Chain(name string) (Chain, bool) {
	return n.find(func(c Chain) bool { return c.Name == name })
}

// ChainByID finds a chain by its ID.
func (n *Network) ChainByID(id uint64) (Chain, bool) {
	return n.find(func(c Chain) bool { return c.ChainID == id })
}

func (n *Network) find(match func(Chain) bool) (Chain, bool) {
	if i := slices.IndexFunc(n.Chains, match); i >= 0 {
		return n.Chains[i], true
	}
	return Chain{}, false
}

func (n *Network) chainNames() (names []string) {
	for _, chain := range n.Chains {
		names = append(names, chain.Name)
	}
	return names
}

// isSameNetwork reports whether other has the same domain and the same chains, which never change.
func (n *Network) isSameNetwork(other *Network) bool {
	return n.Domain == other.Domain && slices.Equal(n.Chains, other.Chains)
}

// Seal returns when a leg's block seals.
func (n *Network) Seal(leg promise.Leg) time.Time {
	chain, _ := n.ChainByID(leg.ChainID)
	return n.GenesisTime.Add(chain.Offset + time.Duration(leg.BlockNumber)*n.Slot)
}

// UnmarshalJSON reads the result of keelhaul_network.
func (n *Network) UnmarshalJSON(text []byte) error {
	var in struct {
		Domain                                    promise.Domain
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
		Chains                                    []struct {
			Name                                 string
			ChainID, GasLimit, BaseFee, OffsetMs hexutil.Uint64
		}
	}
	if err := json.Unmarshal(text, &in); err != nil {
		return err
	}
	millis := func(ms hexutil.Uint64) time.Duration { return time.Duration(ms) * time.Millisecond }
	*n = Network{
		Domain:          in.Domain,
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
	for _, chain := range in.Chains {
		n.Chains = append(n.Chains, Chain{
			Name:     chain.Name,
			ChainID:  uint64(chain.ChainID),
			GasLimit: uint64(chain.GasLimit),
			BaseFee:  uint64(chain.BaseFee),
			Offset:   millis(chain.OffsetMs),
		})
	}
	if len(n.Chains) == 0 || n.Slot <= 0 || n.SettlementBlock <= 0 {
		return errors.New("the network has no chains, no slotMs or no settlementBlockMs")
	}
	if slices.ContainsFunc(n.Chains, func(c Chain) bool { return c.ChainID == 0 }) {
		return errors.New("the network has a chain with the ID 0")
	}
	return nil
}
