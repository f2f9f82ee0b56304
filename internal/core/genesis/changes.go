package genesis

import (
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/promise"
)

// The methods here make the next Registry. They are part of the rules of the record, so what they accept and what they
// return must stay the same for every block that exists.

// AddChain returns g with another chain, whose first block lies in the slot of timeMs. Slots count from the genesis, so
// chains with equal slots and offsets seal together.
func (g *Genesis) AddChain(c Chain, timeMs int64) (*Genesis, error) {
	if i := g.ChainByID(c.ChainID); i >= 0 {
		return nil, fmt.Errorf("chain ID %d is or was %s's, and no ID is used twice", c.ChainID, g.Chains[i].Name)
	}
	if g.ChainByName(c.Name) >= 0 {
		return nil, fmt.Errorf("there is or was a chain named %s, and no name is used twice", c.Name)
	}
	if c.ChainID == g.SettlementChainID {
		return nil, fmt.Errorf("chain ID %d is settlement's", c.ChainID)
	}
	next := g.next()
	next.Chains = append(next.Chains, c)
	index := len(g.Chains)
	var p problems
	next.validateChains(&p)
	if next.findChainMistakes(&p, &c); len(p) > 0 {
		return nil, errors.Join(p...)
	}
	age := min(max(timeMs, g.TimeMs), maxTimeMs-1) - g.TimeMs
	next.Chains[index].StartMs = g.TimeMs + age - age%next.Slot(index) - int64(c.BroughtNumber)*next.Slot(index)
	return next, nil
}

// LastBeforeChange returns the last block of a chain that seals within noticeMs of a settlement block's time.
func (g *Genesis) LastBeforeChange(chain int, timeMs, noticeMs int64) promise.BlockNumber {
	return g.BlockAt(chain, min(timeMs, maxTimeMs)+noticeMs)
}

// SetChain returns g with other parameters for an open chain, in its blocks after last.
func (g *Genesis) SetChain(
	chain int, gasLimit uint64, feeRecipient common.Address, last promise.BlockNumber,
) (*Genesis, error) {
	next := g.next()
	c := &next.Chains[chain]
	c.Earlier = append(slices.Clone(c.Earlier), Period{last, c.GasLimit, c.FeeRecipient})
	c.GasLimit, c.FeeRecipient = gasLimit, feeRecipient
	var p problems
	if next.validateChains(&p); len(p) > 0 {
		return nil, errors.Join(p...)
	}
	return next, nil
}

// CloseChain returns g with an open chain closed by the settlement block height.
func (g *Genesis) CloseChain(chain int, height uint64) (*Genesis, error) {
	if g.count((*Chain).IsOpen) == 1 {
		return nil, fmt.Errorf("%s is the last chain; add another first", g.Chains[chain].Name)
	}
	next := g.next()
	next.Chains[chain].ClosedAt = height
	return next, nil
}

// RemoveChain returns g after a closed chain has left, with the settlement block height.
func (g *Genesis) RemoveChain(chain int, height uint64) *Genesis {
	next := g.next()
	next.Chains[chain].RemovedAt = height
	return next
}

// OpenChain returns the index of the open chain with a name.
func (g *Genesis) OpenChain(name string) (int, error) {
	chain := g.ChainByName(name)
	switch {
	case chain < 0:
		return -1, fmt.Errorf("there is no chain named %q", name)
	case !g.Chains[chain].IsOpen():
		return -1, fmt.Errorf("%s was removed by settlement block %d", name, g.Chains[chain].ClosedAt)
	}
	return chain, nil
}

// next returns a copy of g with the next version, whose list of chains the caller may change.
func (g *Genesis) next() *Genesis {
	return g.With(&Registry{Version: g.RegistryVersion + 1, Chains: slices.Clone(g.Chains)})
}

// Refounded returns the genesis of a new network that has g's present chains. A chain that was leaving has left there.
func (g *Genesis) Refounded() *Genesis {
	fresh := g.next()
	fresh.founding, fresh.RegistryVersion = nil, 0
	for i := range fresh.Chains {
		c := &fresh.Chains[i]
		c.RemovedAt = max(c.RemovedAt, c.ClosedAt)
	}
	return fresh
}
