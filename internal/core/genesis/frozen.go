package genesis

import (
	"encoding/json"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"
)

// derived has the values that take a pass over Alloc, which may list millions of addresses.
type derived struct {
	// of is the Genesis that they describe. A copy of it may have been changed.
	of         *Genesis
	hash       func() common.Hash
	evmFunding func() Funding
	// allocated and evmAllocated sum the Alloc of a simulated chain's Funding, and of an EVM chain's.
	allocated, evmAllocated func() uint256.Int
	// firstRoots has a func() common.Hash for each firstState.
	firstRoots sync.Map
}

// A firstState is all, beside the founding genesis, that the state of an EVM chain's block 0 depends on.
type firstState struct{ isUnfunded, guardsVault, hasUsualContracts bool }

// FirstRoot returns the root of an EVM chain's first state, unless the chain has brought one. It calls compute if need be.
func (g *Genesis) FirstRoot(chain int, compute func() common.Hash) common.Hash {
	c := &g.Chains[chain]
	root, _ := g.derived().firstRoots.LoadOrStore(firstState{c.Unfunded, c.GuardsVault, c.HasUsualContracts()}, sync.OnceValue(compute))
	return root.(func() common.Hash)()
}

// Freeze says that g will not change any more, so that what follows from its Alloc is worked out only once.
func (g *Genesis) Freeze() {
	g.frozen = g.derived()
	g.Hash() // No later caller, which may have a deadline, waits for it.
}

func (g *Genesis) derived() *derived {
	if g = g.Founding(); g.frozen != nil && g.frozen.of == g {
		return g.frozen
	}
	d := &derived{of: g, evmFunding: sync.OnceValue(g.evmFunding)}
	d.hash = sync.OnceValue(func() common.Hash {
		canonical, _ := json.Marshal(d.of) // A Genesis has no field that can fail to encode.
		return crypto.Keccak256Hash(canonical)
	})
	d.allocated = sync.OnceValue(func() uint256.Int { return sumOf(d.of.Alloc) })
	d.evmAllocated = sync.OnceValue(func() uint256.Int { return sumOf(d.evmFunding().Alloc) })
	return d
}

func sumOf(alloc map[common.Address]*uint256.Int) (sum uint256.Int) {
	for _, balance := range alloc {
		sum.Add(&sum, balance)
	}
	return sum
}

// Allocated sums the balances that the genesis gives to named addresses on a chain.
func (g *Genesis) Allocated(chain int) uint256.Int {
	switch c := &g.Chains[chain]; {
	case c.Unfunded:
		return uint256.Int{}
	case c.IsEVM():
		return g.derived().evmAllocated()
	}
	return g.derived().allocated()
}
