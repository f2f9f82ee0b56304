package client

import (
	"context"
	"errors"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/promise"
)

// A Network holds the rules by which receipts are checked. Amounts are in wei.
type Network struct {
	Domain          promise.Domain
	Signers         []common.Address
	GenesisTime     time.Time
	Slot            time.Duration
	PenaltyMultiple uint64
	MaxPenalty      *big.Int
	GraceBlocks     uint64
	ClaimWindow     uint64
	Chains          []Chain
}

// A Chain is one rollup. Its block n seals at GenesisTime + Offset + n * Slot.
type Chain struct {
	Name                       string
	ChainID, GasLimit, BaseFee uint64
	Offset                     time.Duration
}

// Chain finds a chain by its name, in lower case.
func (n *Network) Chain(name string) (Chain, bool) {
	if i := slices.IndexFunc(n.Chains, func(c Chain) bool { return c.Name == name }); i >= 0 {
		return n.Chains[i], true
	}
	return Chain{}, false
}

// Network returns the network as the gateways last described it. Do not change it. To trust no gateway, compare
// its Domain and Signers with ones that you know.
func (c *Client) Network() *Network { return c.network.Load() }

func (c *Client) refresh(ctx context.Context) error {
	var in struct {
		Domain                                                           promise.Domain
		Signers                                                          []common.Address
		GenesisTimeMs, SlotMs, PenaltyMultiple, GraceBlocks, ClaimWindow hexutil.Uint64
		MaxPenalty                                                       hexutil.Big
		Chains                                                           []struct {
			Name                                 string
			ChainID, GasLimit, BaseFee, OffsetMs hexutil.Uint64
		}
	}
	if err := c.read(ctx, &in, "keelhaul_network"); err != nil {
		return err
	}
	if known := c.Network(); known != nil && known.Domain != in.Domain {
		return errors.New("the gateways now describe another network; check their URLs, and dial again")
	}
	n := &Network{
		Domain: in.Domain, Signers: in.Signers,
		GenesisTime: time.UnixMilli(int64(in.GenesisTimeMs)), Slot: time.Duration(in.SlotMs) * time.Millisecond,
		PenaltyMultiple: uint64(in.PenaltyMultiple), MaxPenalty: in.MaxPenalty.ToInt(),
		GraceBlocks: uint64(in.GraceBlocks), ClaimWindow: uint64(in.ClaimWindow),
	}
	for _, chain := range in.Chains {
		n.Chains = append(n.Chains, Chain{
			Name: chain.Name, ChainID: uint64(chain.ChainID), GasLimit: uint64(chain.GasLimit), BaseFee: uint64(chain.BaseFee),
			Offset: time.Duration(chain.OffsetMs) * time.Millisecond,
		})
	}
	c.network.Store(n)
	return nil
}

// A Slot is a chain's open block.
type Slot struct {
	ChainID, OpenBlock, GasLeft uint64
	Accepting                   bool
}

// Slots returns each chain's open block.
func (c *Client) Slots(ctx context.Context) (slots []Slot, err error) {
	var in []struct {
		ChainID, OpenBlock, GasLeft hexutil.Uint64
		Accepting                   bool
	}
	err = c.read(ctx, &in, "keelhaul_slots")
	for _, s := range in {
		slots = append(slots, Slot{uint64(s.ChainID), uint64(s.OpenBlock), uint64(s.GasLeft), s.Accepting})
	}
	return slots, err
}
