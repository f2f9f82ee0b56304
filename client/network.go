package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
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

	SettlementBlock time.Duration
	// Settlement is a recent block, from which Check reckons deadlines. If it is zero, only a late one is caught.
	Settlement SettlementHead
}

// A Chain is one rollup. Its block n seals at GenesisTime + Offset + n * Slot.
type Chain struct {
	Name                       string
	ChainID, GasLimit, BaseFee uint64
	Offset                     time.Duration
}

// A SettlementHead is a settlement block, with the time at which it was cut.
type SettlementHead struct {
	Number uint64
	Time   time.Time
}

// Chain finds a chain by its name, in lower case.
func (n *Network) Chain(name string) (Chain, bool) {
	return n.find(func(c Chain) bool { return c.Name == name })
}

// ChainByID finds a chain by its id.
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
		GenesisTimeMs, SlotMs, SettlementBlockMs  hexutil.Uint64
		PenaltyMultiple, GraceBlocks, ClaimWindow hexutil.Uint64
		MaxPenalty                                hexutil.Big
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
		Domain: in.Domain, Signers: in.Signers,
		GenesisTime: time.UnixMilli(int64(in.GenesisTimeMs)), Slot: millis(in.SlotMs), SettlementBlock: millis(in.SettlementBlockMs),
		PenaltyMultiple: uint64(in.PenaltyMultiple), MaxPenalty: in.MaxPenalty.ToInt(),
		GraceBlocks: uint64(in.GraceBlocks), ClaimWindow: uint64(in.ClaimWindow),
	}
	if in.Settlement != nil {
		n.Settlement = SettlementHead{uint64(in.Settlement.Number), time.UnixMilli(int64(in.Settlement.TimeMs))}
	}
	for _, chain := range in.Chains {
		n.Chains = append(n.Chains, Chain{
			Name: chain.Name, ChainID: uint64(chain.ChainID), GasLimit: uint64(chain.GasLimit), BaseFee: uint64(chain.BaseFee), Offset: millis(chain.OffsetMs),
		})
	}
	if len(n.Chains) == 0 || n.SettlementBlock <= 0 {
		return errors.New("it has no chains, or no settlementBlockMs")
	}
	return nil
}

// Network returns the network as the gateways last described it. Do not change it. To trust no gateway, check each
// receipt with a Network of your own too.
func (c *Client) Network() *Network { return c.network.Load() }

// networkLife is how long a list of signers is believed. A key that has left the list binds for another 30 s. A
// gateway's list may be 10 s old, and the call that follows may take 10 more.
const networkLife = 10 * time.Second

// renew comes before a receipt is asked for, so that none is accepted from a retired key, and a failure loses none.
func (c *Client) renew(ctx context.Context) error {
	if time.Since(time.UnixMilli(c.askedMs.Load())).Abs() < networkLife {
		return nil
	}
	select {
	case shared := <-c.renewals.DoChan("", func() (any, error) { return nil, c.refresh(context.WithoutCancel(ctx)) }):
		return shared.Err
	case <-ctx.Done():
		return fmt.Errorf("%w: gave up on keelhaul_network (%w)", ErrUnavailable, ctx.Err())
	}
}

func (c *Client) refresh(ctx context.Context) error {
	n, asked := new(Network), time.Now()
	if err := c.gateways.read(ctx, n, "keelhaul_network"); err != nil {
		return err
	}
	if known := c.Network(); known != nil && known.Domain != n.Domain {
		return errors.New("the gateways now describe another network; check their URLs, and dial again")
	}
	c.network.Store(n)
	c.askedMs.Store(asked.UnixMilli())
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
	err = c.gateways.read(ctx, &in, "keelhaul_slots")
	for _, s := range in {
		slots = append(slots, Slot{uint64(s.ChainID), uint64(s.OpenBlock), uint64(s.GasLeft), s.Accepting})
	}
	return slots, err
}
